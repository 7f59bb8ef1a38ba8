package io.stategrid.internal.platform;

import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Runs a member's start-up on a thread that has the cores, scheduling policy and niceness of the
 * process. A thread inherits these from its creator, and an application may join from a thread that
 * it has pinned. See journal/decisions/thread-scheduling.md.
 */
public final class StartupThread {
  private static final Logger LOGGER = MemberLogger.of(StartupThread.class);

  /** In a container, the JVM answers every thread from one cache that lasts 20 ms. */
  private static final long PROCESSOR_CACHE_NS = 25_000_000;

  private StartupThread() {}

  /**
   * Returns the result of {@code task}, or throws its exception. An interrupt is passed on to the
   * task, which is still awaited, and stays set.
   */
  public static <T> T runTask(Supplier<T> task) {
    return runWithProcessCores(() -> {
      if (!ThreadScheduling.adoptProcessPriority()) {
        LOGGER.log(
            Logger.Level.WARNING,
            "the threads of this member inherit a lower priority than that of the process"
                + " (niceness={0}), which only a privileged process can undo; call Grid.join before"
                + " lowering the priority of the calling thread",
            ThreadScheduling.getNiceness());
      }
      return task.get();
    });
  }

  /** Returns how many cores the process may use, within its container's CPU quota. */
  static int countProcessCores() {
    return runWithProcessCores(() -> {
      int coreCount = Runtime.getRuntime().availableProcessors();
      if (coreCount < ThreadScheduling.getAllowedCores().size()) {
        LockSupport.parkNanos(PROCESSOR_CACHE_NS);
        return Math.max(coreCount, Runtime.getRuntime().availableProcessors());
      }
      return coreCount;
    });
  }

  @SuppressWarnings("ThreadPriorityCheck") // Undoes the inherited priority.
  private static <T> T runWithProcessCores(Supplier<T> task) {
    FutureTask<T> result =
        new FutureTask<>(() -> {
          ThreadScheduling.adoptProcessCores();
          return task.get();
        });
    Thread thread =
        Thread.ofPlatform()
            .name("stategrid-startup")
            .priority(Thread.NORM_PRIORITY)
            .daemon()
            .start(result);
    boolean isInterrupted = false;
    try {
      while (true) {
        try {
          thread.join();
          return result.get();
        } catch (InterruptedException _) {
          isInterrupted = true;
          thread.interrupt();
        }
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("the start-up failed", failure);
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
