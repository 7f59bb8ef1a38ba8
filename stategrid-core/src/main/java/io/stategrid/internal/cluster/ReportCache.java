package io.stategrid.internal.cluster;

import org.agrona.BitUtil;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** Reuses the {@link Report}s that heartbeats repeat. A hash collision costs an allocation. */
final class ReportCache {
  private static final int SLOTS_PER_PARTITION = 32;

  private final @Nullable Report[] slots;

  ReportCache(int partitionCount) {
    slots = new Report[BitUtil.findNextPositivePowerOfTwo(partitionCount * SLOTS_PER_PARTITION)];
  }

  Report getReport(ReportKind kind, int partitionId, int epoch, long subject, long value) {
    int index =
        Hashing.hash(
            subject + ((long) partitionId << 32) + kind.name().hashCode(), slots.length - 1);
    Report report = slots[index];
    if (report == null
        || !report.hasKey(kind, partitionId, epoch, subject)
        || report.value() != value) {
      report = new Report(kind, partitionId, epoch, subject, value);
      slots[index] = report;
    }
    return report;
  }
}
