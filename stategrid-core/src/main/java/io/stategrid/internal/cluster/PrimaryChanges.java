package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The primary changes of one plan, with their reasons. */
final class PrimaryChanges {
  /** Why a primary loses its role. */
  enum Reason {
    ACCUSED("its backups have lost contact with it"),
    DOWN("it is down"),
    SLOW_HOST("its host is slow"),
    FAILING_DISK("its disk is full or failing"),
    STALLED("its takeover makes no progress"),
    ACCEPTED_LOSS("an operator has accepted a loss"),
    LEAVING("it is leaving"),
    SATURATED("it is saturated"),
    PLACEMENT("the primaries are being rebalanced");

    private final String description;

    Reason(String description) {
      this.description = description;
    }
  }

  private record Change(long oldMemberId, long newMemberId, Reason reason) {}

  private final ClusterState state;
  private final Map<Integer, Change> changesByPartitionId = new LinkedHashMap<>();

  PrimaryChanges(ClusterState state) {
    this.state = state;
  }

  void addChange(int partitionId, ReplicaSet replaced, Member successor, Reason reason) {
    changesByPartitionId.put(
        partitionId, new Change(replaced.primary().memberId(), successor.memberId(), reason));
  }

  boolean isEmpty() {
    return changesByPartitionId.isEmpty();
  }

  /** The log's own thread calls this, so that no failover waits for it. */
  @Override
  public String toString() {
    Map<Change, List<Integer>> groups = new LinkedHashMap<>();
    changesByPartitionId.forEach(
        (id, change) -> groups.computeIfAbsent(change, _ -> new ArrayList<>()).add(id));
    return groups.keySet().stream()
        .map(change ->
            "%s is replaced by %s as the primary of partitionIds=%s, because %s"
                .formatted(
                    formatMember(change.oldMemberId()),
                    formatMember(change.newMemberId()),
                    groups.get(change),
                    change.reason().description))
        .collect(Collectors.joining("; "));
  }

  private String formatMember(long memberId) {
    Member member = state.findMember(memberId);
    return member == null ? "memberId=" + memberId : member.formatName();
  }
}
