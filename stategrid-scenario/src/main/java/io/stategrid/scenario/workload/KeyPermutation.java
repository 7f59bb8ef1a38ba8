package io.stategrid.scenario.workload;

import java.math.BigInteger;
import java.util.random.RandomGenerator;

/** A random bijection of {@code [0, size)} that needs no table, and so causes no cache miss. */
public final class KeyPermutation {
  private final int size;
  private final long multiplier;
  private final long offset;

  /** Draws a permutation. Consecutive ranks are mapped far apart. */
  public KeyPermutation(int size, RandomGenerator random) {
    this.size = size;
    long candidate = (long) (size * random.nextDouble(0.1, 0.9));
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE)) {
      candidate++;
    }
    multiplier = candidate;
    offset = random.nextInt(size);
  }

  /** Returns the index that has a rank. */
  public int getIndex(int rank) {
    return (int) ((rank * multiplier + offset) % size);
  }
}
