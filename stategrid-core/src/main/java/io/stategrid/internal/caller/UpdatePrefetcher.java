package io.stategrid.internal.caller;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads the cache lines of several updates together. An update passes between two cores and waits
 * for milliseconds, so each step finds it in another cache; loads in a short loop overlap those
 * misses. For one thread.
 */
final class UpdatePrefetcher {
  static final int CAPACITY = 64;

  /** Not PendingUpdate[], whose stores load each element's class and would wait for the miss. */
  private final @Nullable Object[] updates = new Object[CAPACITY];

  private int updateCount;

  @SuppressWarnings("UnusedVariable") // It keeps the JIT compiler from removing the loads.
  private long loadedWord;

  /** Adds an update, which is loaded at the latest by {@link #flush}. */
  void add(PendingUpdate update) {
    updates[updateCount++] = update;
    if (updateCount == CAPACITY) {
      flush();
    }
  }

  /** Loads the added updates, and drops the references to them. */
  void flush() {
    loadedWord = loadUpdates(updates, updateCount);
    Arrays.fill(updates, 0, updateCount, null);
    updateCount = 0;
  }

  /** Loads the first {@code count} updates. The caller must store the returned word in a field. */
  static long loadUpdates(@Nullable Object[] updates, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += getUpdate(updates, index).loadFields();
    }
    for (int index = 0; index < count; index++) {
      sum += getUpdate(updates, index).loadPayload();
    }
    return sum;
  }

  static PendingUpdate getUpdate(@Nullable Object[] updates, int index) {
    return (PendingUpdate) Objects.requireNonNull(updates[index]);
  }
}
