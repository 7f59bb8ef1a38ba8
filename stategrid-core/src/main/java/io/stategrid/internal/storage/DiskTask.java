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
}
