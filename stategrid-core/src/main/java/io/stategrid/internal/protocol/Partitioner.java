package io.stategrid.internal.protocol;

/** Maps routing keys to partitions. Stored data depends on this function, so it never changes. */
public final class Partitioner {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Partitioner() {}

  /** Fibonacci hashing: consecutive routing keys, the common case, spread almost evenly. */
  public static int getPartitionId(long routingKey, int partitionCount) {
    return (int) Math.unsignedMultiplyHigh(routingKey * GOLDEN_RATIO, partitionCount);
  }
}
