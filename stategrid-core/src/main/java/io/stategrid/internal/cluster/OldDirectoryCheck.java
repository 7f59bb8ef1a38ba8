package io.stategrid.internal.cluster;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects that all replicas of a partition have restarted on old copies of their directories, while
 * the voters have kept the cluster's history. Their logs cannot show that within one epoch.
 */
final class OldDirectoryCheck {
  static final String ROLLBACK_SOURCE = "a voter";

  private OldDirectoryCheck() {}

  /** Returns {@code planned} as rolled back, or with the version that the replicas have synced. */
  static ClusterRecord applyCheck(
      ClusterRecord planned, ClusterState committed, FailureDetector detector) {
    ClusterState state = planned.state();
    Lineage lineage = planned.lineage();
    // The state keeps these, because a copy looks current once it has saved a new state.
    List<Long> restoredIds =
        committed.assignments().stream()
            .map(Assignment::active)
            .filter(Objects::nonNull)
            .flatMap(active -> active.getReplicas().stream())
            .filter(id ->
                lineage.restoredMemberIds().contains(id.memberId())
                    || hasRestartedOnOldCopy(id, lineage, state, detector))
            .map(ReplicaId::memberId)
            .distinct()
            .toList();
    if (!restoredIds.isEmpty()
        && !state.isStopping()
        && committed.assignments().stream()
            .anyMatch(row -> areAllReplicasOld(row, id -> restoredIds.contains(id.memberId())))) {
      // Without the version, the same directories do not count again once the loss is accepted.
      return planned.withLineage(
          lineage.withDirectories(0, List.of()),
          state.isRolledBack() ? state : state.withRollbackSource(ROLLBACK_SOURCE));
    }
    long savedVersion = findSavedVersion(state, lineage.savedVersion(), detector);
    return planned.withLineage(lineage.withDirectories(savedVersion, restoredIds), state);
  }

  static boolean areAllReplicasOld(Assignment assignment, Predicate<ReplicaId> isOld) {
    ReplicaSet active = assignment.active();
    return active != null && active.getReplicas().stream().allMatch(isOld);
  }

  /**
   * A restarted process does not speak for its predecessor, so the version does not rise while a
   * set names that one.
   */
  private static long findSavedVersion(
      ClusterState state, long previousVersion, FailureDetector detector) {
    return state.assignments().stream()
        .flatMap(assignment -> assignment.getSetReplicas().stream())
        .map(replica ->
            findSuccessor(replica, state) == null
                ? detector.findHeartbeat(replica.memberId())
                : null)
        .mapToLong(heartbeat ->
            heartbeat == null ? previousVersion : getSavedVersion(heartbeat, previousVersion))
        .min()
        .orElse(0);
  }

  /**
   * A new replica may lower the version, but not before its first save: an old or empty directory
   * would hide the old copies that start after it.
   */
  private static long getSavedVersion(Heartbeat heartbeat, long previousVersion) {
    return heartbeat.savedVersion() == heartbeat.startVersion()
        ? previousVersion
        : heartbeat.savedVersion();
  }

  private static boolean hasRestartedOnOldCopy(
      ReplicaId replica, Lineage lineage, ClusterState state, FailureDetector detector) {
    Member successor = findSuccessor(replica, state);
    Heartbeat heartbeat = successor == null ? null : detector.findHeartbeat(successor.memberId());
    // An absent replica of any partition keeps the lineage's savedVersion from rising.
    // That version is 0 once a restore has been detected.
    Heartbeat predecessor = detector.findHeartbeat(replica.memberId());
    long reportedVersion =
        predecessor == null || lineage.savedVersion() == 0 ? 0 : predecessor.savedVersion();
    return heartbeat != null && lineage.isOldCopy(heartbeat.startVersion(), reportedVersion);
  }

  /** Returns the later process that runs on the directory of {@code replica}, at any address. */
  private static @Nullable Member findSuccessor(ReplicaId replica, ClusterState state) {
    Member holder = state.findHolder(replica.nodeId());
    return holder == null || holder.memberId() == replica.memberId() ? null : holder;
  }
}
