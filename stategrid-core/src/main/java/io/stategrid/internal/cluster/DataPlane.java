package io.stategrid.internal.cluster;

import java.util.List;

/** The part of a member that holds replicas and copies. Called on the agent thread. */
public interface DataPlane {
  /** Delivers a committed state. Versions rise, and some may be skipped. */
  void onClusterState(ClusterState state);

  /** Returns the ids of the application's tables of which the recovered replicas hold rows. */
  List<Integer> findStoredTableIds();

  /** Returns the partitions whose logs in the data directory may lack saved entries. */
  List<Integer> findIncompletePartitionIds();

  /** Returns whether this member is admitted and can read every partition. */
  boolean isReady();

  /** Returns a count that rises while the snapshots progress that a leave may wait for. */
  default long getHandoverProgressCount() {
    return 0;
  }

  /** Returns whether this member writes its host's shared copy or the standby. */
  default boolean isWritingSharedCopy() {
    return false;
  }

  /** Hands the host's copy over for a leave, and returns true once nothing is left to wait for. */
  default boolean handOverCopy() {
    return true;
  }

  /** Adds every condition that holds now. Reports are level-triggered: repeat them on each call. */
  void collectReports(ReportSink sink);
}
