package io.stategrid.internal.store;

/**
 * The 64-bit hash of a routing key and a row key. Bits 40 to 63 select the segment, bits 8 to 39
 * the home slot, and bits 0 to 15 are the tag in a {@link PendingRing}.
 */
final class KeyHash {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

  private KeyHash() {}

  /** Returns the long key of {@code key}, or the hash of its byte key. */
  static long getKeyWord(RowData key, long seed) {
    int keyLength = key.getKeyLength();
    if (keyLength == 0) {
      return key.getLongKey();
    }
    long state = seed + keyLength * MULTIPLIER;
    for (int offset = 0; offset < keyLength; offset += Long.BYTES) {
      state = mixBits(state ^ Words.getWord(key.getKeyBytes(), offset), GOLDEN_RATIO);
    }
    return state;
  }

  static long getHash(long routingKey, RowData key, long seed) {
    return getHash(routingKey, getKeyWord(key, seed), seed);
  }

  static long getHash(long routingKey, long keyWord, long seed) {
    long state = mixBits(routingKey ^ seed, GOLDEN_RATIO) + keyWord;
    return mixBits(mixBits(state, MULTIPLIER), GOLDEN_RATIO);
  }

  /** Folds the 128-bit product, so that every input bit affects every output bit. */
  private static long mixBits(long value, long multiplier) {
    return (value * multiplier) ^ Math.multiplyHigh(value, multiplier);
  }
}
