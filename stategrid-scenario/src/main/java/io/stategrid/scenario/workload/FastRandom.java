package io.stategrid.scenario.workload;

import java.util.random.RandomGenerator;

/** A seeded generator (wyrand) that costs one multiplication per value. Not thread-safe. */
public final class FastRandom implements RandomGenerator {
  private long state;

  /** Creates a generator whose sequence depends on every one of the given values. */
  public FastRandom(long... seeds) {
    for (long seed : seeds) {
      state += seed;
      state = nextLong();
    }
  }

  @Override
  public long nextLong() {
    state += 0xa0761d6478bd642fL;
    long other = state ^ 0xe7037ed1a0b428dbL;
    return Math.unsignedMultiplyHigh(state, other) ^ (state * other);
  }
}
