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
      };

  long getTimeNs();

  /** May return early. */
  void parkThread(long durationNs);

  /** The task may block. */
  void scheduleTask(long delayNs, Runnable task);
}
