package io.stategrid.internal.partition;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.LogEntry;

/**
 * Bounds the bytes of the entries that this member's primaries have appended, and that are not yet
 * committed or follow a gap that a backup is repairing. Only a primary knows their length: a send
 * window estimates it from earlier calls. A longer burst would overrun the backups' socket buffers,
 * and then the log tails from which they are repaired.
 */
final class UnreplicatedBudget {
  /** 4 MiB with the standard log tails. */
  private static final int LOG_MEMORY_DIVISOR = 16;

  private final long maxLength;

  /** Each partition may always have this much, so one that cannot commit stops no other. */
  private final long partitionLength;

  private long totalLength;

  UnreplicatedBudget(Capacities.Memory capacities, int partitionCount) {
    long logLength = (long) capacities.logSegmentLength() * capacities.logSegmentCount();
    maxLength = Math.max(LogEntry.MAX_LENGTH, logLength / LOG_MEMORY_DIVISOR);
    partitionLength = maxLength / partitionCount;
  }

  void addLength(long length) {
    totalLength += length;
  }

  /** Returns whether a partition with {@code unreplicatedLength} must wait for its backups. */
  boolean isExhausted(long unreplicatedLength) {
    return totalLength > maxLength && unreplicatedLength > partitionLength;
  }
}
