package io.stategrid.risk;

import java.util.Arrays;

/**
 * The 64-bit hashes of at least the last {@link #GENERATION_SIZE} order ids that one allowance has
 * accepted. Not thread-safe. Allocates nothing.
 */
final class RecentOrderIds {
  /** Exceeds the number of orders that can await their record. */
  static final int GENERATION_SIZE = 512;

  private static final int SLOT_COUNT = 2 * GENERATION_SIZE;

  private long[] currentHashes = new long[SLOT_COUNT];
  private long[] previousHashes = new long[SLOT_COUNT];
  private int currentCount;

  /** Returns a hash other than 0. */
  static long computeHash(String orderId) {
    long hash = 0;
    for (int index = 0; index < orderId.length(); index++) {
      hash = (hash + orderId.charAt(index) + 1) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash == 0 ? 1 : hash;
  }

  boolean containsHash(long hash) {
    return currentHashes[findSlot(currentHashes, hash)] == hash
        || previousHashes[findSlot(previousHashes, hash)] == hash;
  }

  void addHash(long hash) {
    currentHashes[findSlot(currentHashes, hash)] = hash;
    if (++currentCount == GENERATION_SIZE) {
      long[] oldestHashes = previousHashes;
      Arrays.fill(oldestHashes, 0);
      previousHashes = currentHashes;
      currentHashes = oldestHashes;
      currentCount = 0;
    }
  }

  /** Returns the slot of {@code hash}, or the empty one that it would take. */
  private static int findSlot(long[] hashes, long hash) {
    int slot = (int) hash & (SLOT_COUNT - 1);
    while (hashes[slot] != 0 && hashes[slot] != hash) {
      slot = (slot + 1) & (SLOT_COUNT - 1);
    }
    return slot;
  }
}
