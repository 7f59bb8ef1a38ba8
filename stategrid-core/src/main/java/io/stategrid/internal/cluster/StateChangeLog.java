package io.stategrid.internal.cluster;

import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts what changes between delivered states, and logs each change at level DEBUG. A higher level
 * would put a log handler's I/O on the agent thread during a failover.
 */
final class StateChangeLog {
  private static final System.Logger LOGGER = MemberLogger.of(StateChangeLog.class);

  private long stateCount;
  private long epochCount;
  private long primaryChangeCount;
  private long memberDownCount;

  void recordChanges(@Nullable ClusterState previous, ClusterState state) {
    stateCount++;
    if (previous == null) {
      return;
    }
    for (Member member : state.members()) {
      Member before = previous.findMember(member.memberId());
      if (!member.equals(before)) {
        memberDownCount += before != null && before.isRunning() && !member.isRunning() ? 1 : 0;
        LOGGER.log(Level.DEBUG, () -> "version=" + state.version() + ": " + member);
      }
    }
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      Assignment before = previous.assignments().get(partitionId);
      ReplicaSet newest = assignment.getNewest();
      ReplicaSet newestBefore = before.getNewest();
      if (newest != null && newestBefore != null) {
        // The epochs that a recovery of the voters skips do not count.
        epochCount += Math.max(0, newest.epoch() - state.skipLostIds(newestBefore.epoch() + 1) + 1);
        primaryChangeCount += newest.primary().equals(newestBefore.primary()) ? 0 : 1;
      }
      if (LOGGER.isLoggable(Level.DEBUG) && !assignment.equals(before)) {
        LOGGER.log(
            Level.DEBUG,
            "version=" + state.version() + ": partitionId=" + partitionId + " " + assignment);
      }
    }
  }

  void collectCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("cluster_states", stateCount);
    consumer.accept("cluster_epoch_changes", epochCount);
    consumer.accept("cluster_primary_changes", primaryChangeCount);
    consumer.accept("cluster_members_marked_down", memberDownCount);
  }
}
