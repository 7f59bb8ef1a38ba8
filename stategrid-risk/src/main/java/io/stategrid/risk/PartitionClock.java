package io.stategrid.risk;

/**
 * Converts {@link System#nanoTime} to a partition's time, as its results have bounded that. It
 * needs no agreement of wall clocks, and errs early by the least delay of a result.
 */
final class PartitionClock {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long UNKNOWN = Long.MIN_VALUE;

  private long offsetMs = UNKNOWN;

  /** Returns 0 before the first result. */
  long toPartitionTimeMs(long timeNs) {
    return offsetMs == UNKNOWN ? 0 : Math.floorDiv(timeNs, NANOS_PER_MILLI) + offsetMs;
  }

  /** Records that the partition had {@code partitionTimeMs} between the two local times. */
  void addReading(long partitionTimeMs, long sendTimeNs, long receiveTimeNs) {
    offsetMs =
        Math.clamp(
            offsetMs,
            partitionTimeMs - Math.floorDiv(receiveTimeNs, NANOS_PER_MILLI),
            partitionTimeMs - Math.floorDiv(sendTimeNs, NANOS_PER_MILLI));
  }

  /**
   * Returns whether {@code timeNs} was sent as a partition time that is now known to be too early.
   */
  boolean isUnderstated(long timeNs, long sentTimeMs) {
    return toPartitionTimeMs(timeNs) - sentTimeMs > Publications.TOLERANCE_MS;
  }
}
