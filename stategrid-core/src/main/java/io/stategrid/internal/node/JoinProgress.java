package io.stategrid.internal.node;

import io.stategrid.internal.copy.PartitionView;

/**
 * Tells a slow join from a stuck one. Only a new maximum of the completed steps is progress, so a
 * join whose steps are repeatedly undone still times out. Agent thread only.
 */
public final class JoinProgress {
  private final Node node;
  private int maxStepCount;
  private long maxRestoredEntryCount;

  public JoinProgress(Node node) {
    this.node = node;
  }

  /** Returns whether the join has progressed since the previous call. */
  public boolean pollProgress() {
    int previousCount = maxStepCount;
    int stepCount = node.getClusterAgent().countJoinSteps() + node.getHostCopy().getReadableCount();
    maxStepCount = Math.max(maxStepCount, stepCount);
    long previousEntryCount = maxRestoredEntryCount;
    if (node.isRestoring()) {
      maxRestoredEntryCount = Math.max(maxRestoredEntryCount, countAppliedEntries());
    }
    return maxStepCount > previousCount || maxRestoredEntryCount > previousEntryCount;
  }

  /** A join waits for a restore, whose entries every member's copy follows. */
  private long countAppliedEntries() {
    long entryCount = 0;
    for (int partitionId = 0; partitionId < node.getPartitionCount(); partitionId++) {
      PartitionView view = node.getLocalReader().openView(partitionId);
      long index = view == null ? 0 : view.getAppliedIndex();
      entryCount += view != null && view.isValid() ? index : 0;
    }
    return entryCount;
  }
}
