package io.stategrid.internal.cluster;

/**
 * Detects that all replicas of a partition have restarted on old copies of their directories, while
 * the voters have kept the cluster's history. Their logs cannot show that within one epoch.
 */
final class OldDirectoryCheck {
  private OldDirectoryCheck() {}

  /** Returns {@code planned} as rolled back, or with the version that the replicas have synced. */
  static ClusterRecord applyCheck(
      ClusterRecord planned, ClusterState committed, FailureDetector detector) {
    ClusterState state = planned.state();
    Lineage lineage = planned.lineage();
    for (Assignment assignment : committed.assignments()) {
      ReplicaSet active = assignment.active();
      if (active != null
          && !state.isStopping()
          && active.getReplicas().stream()
              .allMatch(id -> hasRestartedBefore(lineage.savedVersion(), id, state, detector))) {
        // Without the version, the same directories do not count again once the loss is accepted.
        return planned.withLineage(
            lineage.withSavedVersion(0),
            state.isRolledBack() ? state : state.withRollbackSource("a voter"));
      }
    }
    return planned.withLineage(
        lineage.withSavedVersion(findSavedVersion(state, lineage.savedVersion(), detector)), state);
  }

  /**
   * A new replica may lower the version. A restarted process does not speak for its predecessor, so
   * the version does not rise while a set names that one.
   */
  private static long findSavedVersion(
      ClusterState state, long previousVersion, FailureDetector detector) {
    return state.assignments().stream()
        .flatMap(assignment -> assignment.getSetReplicas().stream())
        .map(replica -> detector.findHeartbeat(replica.memberId()))
        .mapToLong(heartbeat -> heartbeat == null ? previousVersion : heartbeat.savedVersion())
        .min()
        .orElse(0);
  }

  private static boolean hasRestartedBefore(
      long version, ReplicaId replica, ClusterState state, FailureDetector detector) {
    Member holder = state.findHolder(replica.nodeId());
    Heartbeat heartbeat =
        holder == null || holder.memberId() == replica.memberId()
            ? null
            : detector.findHeartbeat(holder.memberId());
    return heartbeat != null && heartbeat.startVersion() > 0 && heartbeat.startVersion() < version;
  }
}
