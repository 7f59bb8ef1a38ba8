package io.stategrid.internal.platform;

/** Background work on {@link StreamSocket}s. It may block on a {@link Disk}. */
public interface StreamTask {
  /** The result of the last step. */
  long DONE = -1;

  /** The delay that suspends a task until a socket is ready or its worker is woken. */
  long UNTIL_WOKEN = Long.MAX_VALUE;

  /** Returns the delay in nanoseconds until the next step, which may also run earlier. */
  long runStep(StreamWorker worker);

  /** Called once, when no step will run any more. */
  void onStop();
}
