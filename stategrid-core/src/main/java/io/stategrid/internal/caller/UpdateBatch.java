package io.stategrid.internal.caller;

import org.jspecify.annotations.Nullable;

/**
 * The updates of one drain of a concurrent queue, in order. They are prefetched together, as by an
 * {@link UpdatePrefetcher}, and then removed one by one. For one thread.
 */
final class UpdateBatch {
  static final int CAPACITY = UpdatePrefetcher.CAPACITY;

  private final @Nullable Object[] updates = new Object[CAPACITY];
  private int start;
  private int end;

  @SuppressWarnings("UnusedVariable") // It keeps the JIT compiler from removing the loads.
  private long loadedWord;

  boolean isEmpty() {
    return start == end;
  }

  /** Adds an update. At most {@link #CAPACITY} may be added until the batch is empty again. */
  void add(PendingUpdate update) {
    updates[end++] = update;
  }

  /** Loads the added updates. None may have been removed yet. */
  void prefetch() {
    loadedWord = UpdatePrefetcher.loadUpdates(updates, end);
  }

  /** Removes the oldest update. */
  PendingUpdate remove() {
    PendingUpdate update = UpdatePrefetcher.getUpdate(updates, start);
    updates[start++] = null;
    if (start == end) {
      start = 0;
      end = 0;
    }
    return update;
  }
}
