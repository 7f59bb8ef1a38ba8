package io.stategrid.internal.caller;

import io.stategrid.GridException;

/** The thread that runs entry processors. A call into the grid fails on it, instead of blocking. */
public final class GuardedThread extends Thread {
  public GuardedThread(String name, Runnable task) {
    super(task, name);
    setDaemon(true);
  }

  /** Throws if the current thread is running an entry processor. */
  public static void checkCallingThread() {
    if (Thread.currentThread() instanceof GuardedThread) {
      throw new GridException(
          "an entry processor must not call the grid; use its ProcessorContext instead");
    }
  }
}
