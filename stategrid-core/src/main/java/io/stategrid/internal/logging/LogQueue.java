package io.stategrid.internal.logging;

import java.time.ZoneId;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes one member's log records to the application's handlers, on a thread of its own. A handler
 * may block on a full pipe or a slow disk; records that do not fit meanwhile are dropped.
 */
public final class LogQueue {
  private static final int CAPACITY = 1024;
  private static final long CLOSE_TIMEOUT_MS = 500;
  private static final long HEAP_RETRY_INTERVAL_NS = 100_000_000;
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final ThreadLocal<LogQueue> BOUND_QUEUE = new ThreadLocal<>();

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(CAPACITY),
          Thread.ofPlatform().name("stategrid-logger").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Starts the thread, which would otherwise inherit the core and the priority of the agent. */
  public void start() {
    executor.prestartCoreThread();
    // A formatter needs the time zones, whose file cannot be opened while descriptors are lacking.
    var _ = ZoneId.getAvailableZoneIds();
  }

  /** Makes every {@link MemberLogger} use this queue for the records of the current thread. */
  public void bindCurrentThread() {
    BOUND_QUEUE.set(this);
  }

  /** Drops later records, and waits briefly for the queued ones, since the JVM may exit next. */
  public void close() {
    executor.shutdown();
    try {
      var _ = executor.awaitTermination(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs {@code publication} at once, unless the current thread is bound to a queue. */
  static void publishRecord(Runnable publication) {
    LogQueue queue = BOUND_QUEUE.get();
    if (queue == null) {
      tryPublish(publication);
    } else {
      queue.executor.execute(() -> publishWithRetries(publication));
    }
  }

  /** The record of a heap exhaustion can be published only after that has ended. */
  private static void publishWithRetries(Runnable publication) {
    for (int count = 1; !tryPublish(publication) && count < MAX_ATTEMPT_COUNT; count++) {
      LockSupport.parkNanos(HEAP_RETRY_INTERVAL_NS);
    }
  }

  /** Returns false if the heap is exhausted. */
  private static boolean tryPublish(Runnable publication) {
    try {
      publication.run();
    } catch (OutOfMemoryError _) {
      return false;
    } catch (Throwable _) {
      // The application's handler is broken, so nothing is left to report that to.
    }
    return true;
  }
}
