package io.stategrid.risk;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The clock and the waits of an {@link OrderChecker}, which a simulation replaces. */
interface Timer {
  Timer SYSTEM =
      new Timer() {
        @Override
        public long getTimeNs() {
          return System.nanoTime();
        }

        @Override
        public void parkThread(long durationNs) {
          LockSupport.parkNanos(durationNs);
        }

        @Override
        public void scheduleTask(long delayNs, Runnable task) {
          CompletableFuture.delayedExecutor(
                  delayNs, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
              .execute(task);
        }

        @Override
        public void startThread(String name, Runnable task) {
          Thread.ofPlatform().name(name).daemon().start(task);
        }
      };

  long getTimeNs();

  /** Returns the time since the Unix epoch. */
  default long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  /** May return early. */
  void parkThread(long durationNs);

  /** The task may block. */
  void scheduleTask(long delayNs, Runnable task);

  /** Starts a task that parks often, which costs a virtual thread several wake-ups each time. */
  default void startThread(String name, Runnable task) {
    scheduleTask(0, task);
  }
}
