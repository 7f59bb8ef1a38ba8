package io.stategrid.internal.caller;

import io.stategrid.Processor;
import io.stategrid.internal.cluster.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;

/**
 * The processors that every possible owner has in one cluster state. Immutable. A possible owner is
 * an admitted member with {@code own_partitions}; one that is down counts until it expires.
 */
final class ProcessorGate {
  /** One possible owner for each distinct set of processors. */
  private final List<Member> owners;

  private final IntHashSet callableIds = new IntHashSet();

  ProcessorGate(List<Member> members) {
    Map<List<Integer>, Member> ownersByProcessors = new LinkedHashMap<>();
    for (Member member : members) {
      if (member.ownPartitions() && member.hasCallerId()) {
        ownersByProcessors.putIfAbsent(member.processorIds(), member);
      }
    }
    owners = List.copyOf(ownersByProcessors.values());
    if (!owners.isEmpty()) {
      owners.getFirst().processorIds().stream()
          .filter(id -> owners.stream().allMatch(owner -> owner.processorIds().contains(id)))
          .forEach(callableIds::add);
    }
  }

  /**
   * Returns false if a possible owner lacks {@code processor}. While no owner is known, updates
   * wait for a primary as usual.
   */
  boolean isCallable(Processor<?, ?> processor) {
    return callableIds.contains(processor.getId()) || owners.isEmpty();
  }

  /** Names an owner that lacks {@code processor}, which is not callable. */
  String describeRefusal(Processor<?, ?> processor) {
    Member owner =
        owners.stream()
            .filter(member -> !member.processorIds().contains(processor.getId()))
            .findFirst()
            .orElseThrow();
    return "processor %s version %d is not registered at address=%s on host %s, which has own_partitions=true"
        .formatted(processor.getName(), processor.getVersion(), owner.address(), owner.hostName());
  }
}
