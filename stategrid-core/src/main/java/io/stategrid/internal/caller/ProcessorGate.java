package io.stategrid.internal.caller;

import io.stategrid.MemberProblem;
import io.stategrid.Processor;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.ProblemSource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets through the calls of processors that the catalog allows and that every owner has. An owner
 * that is down counts until it expires. Any thread may call {@link #isCallable}.
 */
final class ProcessorGate implements ProblemSource {
  /** A refused call is reported as a problem for this long, unless its cause ends earlier. */
  private static final long PROBLEM_DURATION_NS = 10_000_000_000L;

  /** One owner for each distinct set of processors, and the ids that they all have. */
  private record Owners(List<Member> members, IntHashSet sharedIds) {}

  private final MemberContext context;
  private final DeclarationGate declarations;
  private volatile Owners owners = new Owners(List.of(), new IntHashSet());
  private @Nullable Processor<?, ?> lastRefused;
  private long lastRefusalNs;

  ProcessorGate(MemberContext context) {
    this.context = context;
    declarations = context.getDeclarationGate();
    context.addProblemSource(this);
  }

  void setMembers(List<Member> members) {
    Map<List<Integer>, Member> ownersByProcessors = new LinkedHashMap<>();
    for (Member member : members) {
      if (member.ownPartitions() && member.hasCallerId()) {
        ownersByProcessors.putIfAbsent(member.processorIds(), member);
      }
    }
    List<Member> distinct = List.copyOf(ownersByProcessors.values());
    IntHashSet sharedIds = new IntHashSet();
    if (!distinct.isEmpty()) {
      sharedIds.addAll(distinct.getFirst().processorIds());
      distinct.forEach(owner -> sharedIds.retainAll(new HashSet<>(owner.processorIds())));
    }
    owners = new Owners(distinct, sharedIds);
  }

  boolean isCallable(Processor<?, ?> processor) {
    return findError(processor) == null;
  }

  /** Returns why a call of {@code processor} is refused, or null. Agent thread only. */
  @Nullable String checkCall(Processor<?, ?> processor) {
    String error = findError(processor);
    if (error != null) {
      lastRefused = processor;
      lastRefusalNs = context.getNowNs();
    }
    return error;
  }

  @Override
  public void collectProblems(Consumer<MemberProblem> consumer) {
    String error =
        lastRefused != null && context.getNowNs() - lastRefusalNs < PROBLEM_DURATION_NS
            ? findError(lastRefused)
            : null;
    if (error != null) {
      consumer.accept(
          MemberProblem.createFailure(
              MemberProblem.Kind.PROCESSOR_MISSING, "its calls end as NOT_APPLIED: " + error));
    }
  }

  /** While no owner is known, updates wait for a primary as usual. */
  private @Nullable String findError(Processor<?, ?> processor) {
    String error = declarations.findError(processor);
    Owners current = owners;
    if (error != null || current.sharedIds().contains(processor.getId())) {
      return error;
    }
    for (Member owner : current.members()) {
      if (!owner.processorIds().contains(processor.getId())) {
        return "processor %s version %d is not registered at address=%s on host %s, which has own_partitions=true"
            .formatted(
                processor.getName(), processor.getVersion(), owner.address(), owner.hostName());
      }
    }
    return null;
  }
}
