package io.stategrid.scenario.history;

import java.util.SplittableRandom;

/** The hash that all machines must share for their digests and samples to match. */
final class BitMixer {
  private BitMixer() {}

  static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
