package io.stategrid.testkit.simulation.seeded;

import java.util.List;
import java.util.random.RandomGenerator;

/** The distributions that seeded simulations draw from. */
record RandomSource(RandomGenerator generator) {
  static final long MICROSECOND_NS = 1_000;
  static final long MILLISECOND_NS = 1_000_000;
  static final long SECOND_NS = 1_000_000_000;

  boolean drawBoolean(double probability) {
    return generator.nextDouble() < probability;
  }

  /** Returns a uniform value from {@code min} to {@code max}, both inclusive. */
  int drawInt(int min, int max) {
    return generator.nextInt(min, max + 1);
  }

  /** Returns a value whose order of magnitude is uniform between those of the bounds. */
  long drawLogUniform(long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, generator.nextDouble()));
  }

  /** Returns a uniform delay from 0 to twice {@code meanNs}. */
  long drawDelayNs(long meanNs) {
    return generator.nextLong(2 * meanNs + 1);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(generator.nextInt(elements.size()));
  }
}
