package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.Objects;

/**
 * Decides when {@link ExecutionIds} expire. Their own rows cannot, because later ids rewrite them.
 *
 * <p>A window is an interval of the partition time. Each fill renews its window's row, and the ids
 * of a window have expired when that row has. So no clock of a processor expires an id, and the
 * retention in the catalog applies. For one thread.
 */
final class ExecutionWindows {
  /** Counters need a stream each, and seldom another. Each random id would get its own. */
  static final int MAX_NEW_STREAM_COUNT = 1024;

  private static final int MIN_WINDOW_COUNT = 64;

  /**
   * A window's row is renewed only after this fraction of the retention, and at most a second. The
   * grid keeps each row for that much longer than its retention; see docs/internals/store.md.
   */
  private static final int RENEWAL_DIVISOR = 8192;

  private final Table<Execution> table;
  private final int maxNewStreamCount;

  /** The cluster's retention at the last {@link #renewWindow}, which each fill calls first. */
  private long retentionMs;

  /** Windows have a power of two as their length, so those of two retentions have other numbers. */
  private int lengthBits;

  ExecutionWindows(Table<Execution> table, int maxNewStreamCount) {
    this.table = table;
    this.maxNewStreamCount = maxNewStreamCount;
  }

  /**
   * Returns the current window, which is never 0, and keeps it from expiring within the retention.
   */
  long renewWindow(ProcessorContext context) {
    retentionMs = Objects.requireNonNull(context.getRetention(table)).toMillis();
    lengthBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(retentionMs / MIN_WINDOW_COUNT | 1);
    long renewalIntervalMs = Math.min(1000, retentionMs / RENEWAL_DIVISOR);
    long timeMs = context.getPartitionTimeMs();
    long window = (timeMs >>> lengthBits) + 1;
    Row<ExecutionCounters> counters = ExecutionCounters.getRow(context);
    long ageMs = timeMs - counters.getLong(ExecutionCounters.RENEWAL_TIME_MS);
    if (counters.getLong(ExecutionCounters.WINDOW) != window
        || ageMs < 0
        || ageMs > renewalIntervalMs) {
      counters.setLong(ExecutionCounters.WINDOW, window);
      counters.setLong(ExecutionCounters.RENEWAL_TIME_MS, timeMs);
      Row<Execution> row = getRow(context, window);
      row.setInt(Execution.CHILD_COUNT, row.getInt(Execution.CHILD_COUNT));
    }
    return window;
  }

  /** Counts a new stream, unless the book has had too many in the current {@code window}. */
  boolean tryAddStream(ProcessorContext context, long window) {
    Row<Execution> row = getRow(context, window);
    int streamCount = row.getInt(Execution.CHILD_COUNT);
    if (streamCount < maxNewStreamCount) {
      row.setInt(Execution.CHILD_COUNT, streamCount + 1);
    }
    return streamCount < maxNewStreamCount;
  }

  boolean isExpired(ProcessorContext context, long window) {
    return !getRow(context, window).exists();
  }

  /** Returns whether the window has expired, but reads its row only if the clock suggests that. */
  boolean isRemovable(ProcessorContext context, long window) {
    long ageMs = context.getPartitionTimeMs() - ((window - 1) << lengthBits);
    return (ageMs < 0 || ageMs > retentionMs) && isExpired(context, window);
  }

  private Row<Execution> getRow(ProcessorContext context, long window) {
    return context.getRow(table, StringKeys.encodeKey('w', 0, window));
  }
}
