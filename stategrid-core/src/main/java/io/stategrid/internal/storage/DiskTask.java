package io.stategrid.internal.storage;

/** Background work that may block on a {@link Disk}. */
public interface DiskTask {
  /** The delay that suspends a task until {@link DiskWorker#wake}. */
  long UNTIL_WOKEN = Long.MAX_VALUE;

  /**
   * Does the pending work.
   *
   * @param nowNs a monotonic time, comparable only with this task's other calls
   * @return the delay in nanoseconds until the next step, which may also run earlier
   */
  long runStep(long nowNs);

  /** Returns a value that a step changes if it saves something for which the agent may wait. */
  default long getSaveProgress() {
    return 0;
  }

  /** Runs {@link #runStep}, and then {@code saveListener} if the step has saved something. */
  default long runStep(long nowNs, Runnable saveListener) {
    long progress = getSaveProgress();
    long delayNs = runStep(nowNs);
    if (getSaveProgress() != progress) {
      saveListener.run();
    }
    return delayNs;
  }
}
