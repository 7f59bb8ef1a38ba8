package io.stategrid.internal.storage;

import java.util.concurrent.TimeUnit;

/** Tells when a background worker that has work to do stops making progress. */
final class ProgressTimer {
  static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private long observedProgress;
  private long progressTimeNs;
  private boolean isOverdue;

  /** Records {@code progress}, a value that changes whenever the worker completes a step. */
  void observeProgress(long progress, boolean hasWork, long nowNs) {
    if (!hasWork || progress != observedProgress || progressTimeNs == 0) {
      observedProgress = progress;
      progressTimeNs = nowNs;
    }
    isOverdue = nowNs - progressTimeNs > TIMEOUT_NS;
  }

  boolean isOverdue() {
    return isOverdue;
  }
}
