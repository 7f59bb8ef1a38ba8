package io.stategrid.internal.node;

/**
 * Tells a slow join from a stuck one. Only a new maximum of the completed steps is progress, so a
 * join whose steps are repeatedly undone still times out. Agent thread only.
 */
public final class JoinProgress {
  private final Node node;
  private int maxStepCount;
  private long restoreStepCount;

  public JoinProgress(Node node) {
    this.node = node;
  }

  /** Returns whether the join has progressed since the previous call. */
  public boolean pollProgress() {
    int previousCount = maxStepCount;
    int stepCount = node.getClusterAgent().countJoinSteps() + node.getHostCopy().getReadableCount();
    maxStepCount = Math.max(maxStepCount, stepCount);
    long previousRestoreStepCount = restoreStepCount;
    restoreStepCount = node.getRestoreStepCount();
    return maxStepCount > previousCount || restoreStepCount > previousRestoreStepCount;
  }
}
