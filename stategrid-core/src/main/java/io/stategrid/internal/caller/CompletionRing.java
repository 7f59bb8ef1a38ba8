package io.stategrid.internal.caller;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Passes the indexes of a session's completed updates from the agent to the polling thread. The
 * agent publishes them once per duty cycle, so a poller that spins takes no cache line from it
 * meanwhile. The ring has room for every update of the session.
 */
final class CompletionRing {
  /** The distance of the counters: two cache lines, which the processor fetches as a pair. */
  private static final int STRIDE = 16;

  private static final int ADDED = STRIDE;
  private static final int PUBLISHED = 2 * STRIDE;
  private static final int REMOVED = 3 * STRIDE;

  /** Nothing wakes a second waiting thread, or tells any that the member has failed. */
  private static final long MAX_PARK_NS = 50_000_000;

  private static final long UNREGISTERED_PARK_NS = 1_000_000;

  private final CompletionPublisher publisher;
  private final int[] indexes;
  private final AtomicLongArray counts = new AtomicLongArray(4 * STRIDE);
  private final AtomicReference<@Nullable Thread> waiter = new AtomicReference<>();

  CompletionRing(CompletionPublisher publisher, int capacity) {
    this.publisher = publisher;
    indexes = new int[BitUtil.findNextPositivePowerOfTwo(capacity)];
  }

  /** Adds an index, which becomes visible with the next {@link #publish}. Agent only. */
  void add(int index) {
    long count = counts.getPlain(ADDED);
    if (count == counts.getPlain(PUBLISHED)) {
      publisher.addRing(this);
    }
    indexes[(int) count & (indexes.length - 1)] = index;
    counts.setPlain(ADDED, count + 1);
  }

  /** Makes the added indexes visible, and wakes the waiting thread. Agent only. */
  void publish() {
    counts.set(PUBLISHED, counts.getPlain(ADDED));
    LockSupport.unpark(waiter.get());
  }

  /** Returns how many indexes can be removed. Any thread may call this. */
  int getSize() {
    long removedCount = counts.getAcquire(REMOVED);
    return (int) (counts.get(PUBLISHED) - removedCount);
  }

  /** Removes the oldest index, which must exist. For one thread at a time. */
  int remove() {
    long count = counts.getPlain(REMOVED);
    counts.setRelease(REMOVED, count + 1);
    return indexes[(int) count & (indexes.length - 1)];
  }

  /**
   * Parks until an index is published, for at most {@code timeoutNs}. It may return earlier.
   * Returns the elapsed time.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  long awaitPublication(long timeoutNs) {
    long startNs = System.nanoTime();
    if (waiter.compareAndSet(null, Thread.currentThread())) {
      if (getSize() == 0) {
        LockSupport.parkNanos(this, Math.min(timeoutNs, MAX_PARK_NS));
      } else {
        Thread.yield(); // Another thread may be in the session, and may need this core.
      }
      waiter.setRelease(null);
    } else {
      LockSupport.parkNanos(this, Math.min(timeoutNs, UNREGISTERED_PARK_NS));
    }
    return System.nanoTime() - startNs;
  }
}
