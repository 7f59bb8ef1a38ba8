package io.stategrid.scenario.history;

/** The hash that all machines must share for their digests and samples to match. */
final class BitMixer {
  private BitMixer() {}

  static long mixBits(long value) {
    // SplitMix64. A SplittableRandom has the same result, but its allocation is not always removed.
    long state = value + 0x9E3779B97F4A7C15L;
    state = (state ^ state >>> 30) * 0xBF58476D1CE4E5B9L;
    state = (state ^ state >>> 27) * 0x94D049BB133111EBL;
    return state ^ state >>> 31;
  }
}
