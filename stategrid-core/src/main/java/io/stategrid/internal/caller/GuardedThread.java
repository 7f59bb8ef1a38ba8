package io.stategrid.internal.caller;

import io.stategrid.GridException;
import java.util.Arrays;

/**
 * Marks the threads that run entry processors. A call into the grid fails on them, instead of
 * blocking.
 */
public final class GuardedThread {
  /** One for each member of this process, so a scan is cheaper than a thread-local variable. */
  private static volatile long[] threadIds = {};

  private GuardedThread() {}

  /** Marks the current thread while it runs {@code task}. */
  public static void runGuarded(Runnable task) {
    long threadId = Thread.currentThread().threadId();
    addThread(threadId);
    try {
      task.run();
    } finally {
      removeThread(threadId);
    }
  }

  public static boolean isCurrentThread() {
    long currentId = Thread.currentThread().threadId();
    for (long threadId : threadIds) {
      if (threadId == currentId) {
        return true;
      }
    }
    return false;
  }

  /** Throws if the current thread is running an entry processor. */
  public static void checkCallingThread() {
    if (isCurrentThread()) {
      throw new GridException(
          "an entry processor must not call the grid; use its ProcessorContext instead");
    }
  }

  private static synchronized void addThread(long threadId) {
    long[] grown = Arrays.copyOf(threadIds, threadIds.length + 1);
    grown[grown.length - 1] = threadId;
    threadIds = grown;
  }

  private static synchronized void removeThread(long threadId) {
    threadIds = Arrays.stream(threadIds).filter(id -> id != threadId).toArray();
  }
}
