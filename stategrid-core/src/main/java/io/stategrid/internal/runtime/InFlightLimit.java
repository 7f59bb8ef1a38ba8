package io.stategrid.internal.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts updates from their submission to their delivery. Unlike a semaphore, it costs the agent no
 * atomic operation, and submitters read the agent's cache line only at the limit.
 */
final class InFlightLimit {
  /** The distance of the counters: two cache lines, which the processor fetches as a pair. */
  private static final int STRIDE = 16;

  private static final int ACQUIRED = STRIDE;
  private static final int KNOWN_DELIVERED = STRIDE + 1;
  private static final int DELIVERED = 2 * STRIDE + 1;

  private final int maxCount;
  private final AtomicLongArray counts = new AtomicLongArray(3 * STRIDE);

  InFlightLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns false if the limit is reached. Any thread may call this. */
  boolean tryAcquire() {
    long count = counts.getAndIncrement(ACQUIRED);
    if (count - counts.getOpaque(KNOWN_DELIVERED) >= maxCount) {
      long deliveredCount = counts.getOpaque(DELIVERED);
      counts.setOpaque(KNOWN_DELIVERED, deliveredCount);
      if (count - deliveredCount >= maxCount) {
        cancelAcquisition();
        return false;
      }
    }
    return true;
  }

  /** Undoes {@link #tryAcquire} for an update that the agent will not get. */
  void cancelAcquisition() {
    counts.getAndDecrement(ACQUIRED);
  }

  /** Agent only. */
  void recordDelivery() {
    counts.setOpaque(DELIVERED, counts.getPlain(DELIVERED) + 1);
  }
}
