package io.stategrid.scenario.workload;

import java.math.BigInteger;
import java.util.random.RandomGenerator;

/** A random bijection of {@code [0, size)} that needs no table, and so causes no cache miss. */
public final class KeyPermutation {
  private final int size;
  private final long multiplier;
  private final long offset;

  /** {@code 2^64 / size}, which replaces a division by a multiplication. */
  private final long reciprocal;

  /** Draws a permutation. Consecutive ranks are mapped far apart. */
  public KeyPermutation(int size, RandomGenerator random) {
    this.size = size;
    long candidate = (long) (size * random.nextDouble(0.1, 0.9));
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE)) {
      candidate++;
    }
    multiplier = candidate;
    offset = random.nextInt(size);
    reciprocal = Long.divideUnsigned(-1, size);
  }

  private KeyPermutation(KeyPermutation inverted) {
    size = inverted.size;
    multiplier =
        BigInteger.valueOf(inverted.multiplier).modInverse(BigInteger.valueOf(size)).longValue();
    offset = Math.floorMod(-inverted.offset * multiplier, size);
    reciprocal = inverted.reciprocal;
  }

  /** Returns the permutation that maps each index back to its rank. */
  KeyPermutation createInverse() {
    return new KeyPermutation(this);
  }

  /** Returns the index that has a rank. */
  public int getIndex(int rank) {
    long value = rank * multiplier + offset;
    long remainder = value - Math.unsignedMultiplyHigh(value, reciprocal) * size;
    return (int) (remainder < size ? remainder : remainder - size);
  }
}
