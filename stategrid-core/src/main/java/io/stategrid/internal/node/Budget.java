package io.stategrid.internal.node;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Limits a sum that some threads raise and others lower. Unlike with a semaphore, they share a
 * cache line only at the limit. Any amount is admitted while the sum is below the limit, so small
 * amounts cannot starve a large one. Thread-safe.
 */
final class Budget {
  /** The distance of the counters: two cache lines, which the processor fetches as a pair. */
  private static final int STRIDE = 16;

  private static final int ACQUIRED = STRIDE;
  private static final int KNOWN_RELEASED = STRIDE + 1;
  private static final int RELEASED = 2 * STRIDE + 1;

  private final long limit;
  private final AtomicLongArray totals = new AtomicLongArray(3 * STRIDE + 1);

  Budget(long limit) {
    this.limit = limit;
  }

  /** Returns false if the limit is reached. */
  boolean tryAcquire(int amount) {
    long acquired;
    do {
      acquired = totals.get(ACQUIRED);
      if (acquired - totals.getAcquire(KNOWN_RELEASED) >= limit) {
        long released = totals.get(RELEASED);
        if (acquired - released >= limit) {
          return false;
        }
        totals.setRelease(KNOWN_RELEASED, released);
      }
    } while (!totals.compareAndSet(ACQUIRED, acquired, acquired + amount));
    return true;
  }

  void release(int amount) {
    totals.getAndAdd(RELEASED, amount);
  }
}
