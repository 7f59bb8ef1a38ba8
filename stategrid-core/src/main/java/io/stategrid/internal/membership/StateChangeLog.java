package io.stategrid.internal.membership;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.EpochReason;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts and logs what changes between delivered states. The coordinator logs each change of a
 * primary at level INFO. Everything else has level DEBUG, so that a failover does not make every
 * process run its log handlers at once.
 */
final class StateChangeLog {
  private static final System.Logger LOGGER = MemberLogger.of(StateChangeLog.class);

  private record PrimaryChange(ReplicaId previous, ReplicaId next, EpochReason reason) {}

  private long stateCount;
  private long epochCount;
  private long primaryChangeCount;
  private long memberDownCount;

  void recordChanges(@Nullable ClusterState previous, ClusterState state, boolean isCoordinator) {
    stateCount++;
    if (previous == null) {
      return;
    }
    for (Member member : state.getMembers()) {
      Member before = previous.findMember(member.memberId());
      if (!member.equals(before)) {
        memberDownCount += before != null && before.isRunning() && !member.isRunning() ? 1 : 0;
        LOGGER.log(Level.DEBUG, () -> "version=" + state.getVersion() + ": " + member);
      }
    }
    Map<PrimaryChange, List<Integer>> partitionIdsByChange = new LinkedHashMap<>();
    for (int partitionId = 0; partitionId < state.getAssignments().size(); partitionId++) {
      Assignment assignment = state.getAssignments().get(partitionId);
      Assignment before = previous.getAssignments().get(partitionId);
      ReplicaSet newest = assignment.getNewest();
      ReplicaSet newestBefore = before.getNewest();
      if (newest != null && newestBefore != null) {
        epochCount += newest.epoch() - newestBefore.epoch();
        ReplicaId primary = newestBefore.primary();
        for (ReplicaSet set : assignment.getSets()) {
          if (set.epoch() > newestBefore.epoch() && !set.primary().equals(primary)) {
            primaryChangeCount++;
            partitionIdsByChange
                .computeIfAbsent(
                    new PrimaryChange(primary, set.primary(), set.reason()), _ -> new ArrayList<>())
                .add(partitionId);
            primary = set.primary();
          }
        }
      }
      if (LOGGER.isLoggable(Level.DEBUG) && !assignment.equals(before)) {
        LOGGER.log(
            Level.DEBUG,
            "version=" + state.getVersion() + ": partitionId=" + partitionId + " " + assignment);
      }
    }
    // The logger's thread formats the parameters.
    partitionIdsByChange.forEach((change, partitionIds) ->
        LOGGER.log(
            isCoordinator ? Level.INFO : Level.DEBUG,
            "the primary of partitionIds={0} changes from {1} to {2}: reason={3} ({4})",
            partitionIds,
            describeReplica(previous, change.previous()),
            describeReplica(state, change.next()),
            change.reason(),
            change.reason().getDescription()));
  }

  void collectCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("cluster_states", stateCount);
    consumer.accept("cluster_epoch_changes", epochCount);
    consumer.accept("cluster_primary_changes", primaryChangeCount);
    consumer.accept("cluster_members_marked_down", memberDownCount);
  }

  private static String describeReplica(ClusterState state, ReplicaId replica) {
    Member member = state.findMemberByNodeId(replica.nodeId());
    return member == null
        ? replica.toString()
        : String.join(" at ", member.hostName(), SettingParser.formatAddress(member.address()));
  }
}
