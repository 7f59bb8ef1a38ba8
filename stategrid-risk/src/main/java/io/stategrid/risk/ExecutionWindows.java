package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;

/**
 * Decides when {@link ExecutionIds} expire. Their own rows cannot, because later ids rewrite them.
 *
 * <p>A window is an interval of the partition time. Each fill renews its window's row, and the ids
 * of a window have expired when that row has. So no clock of a processor expires an id, and the
 * retention in the catalog applies. For one thread.
 */
final class ExecutionWindows {
  private static final int MIN_WINDOW_COUNT = 64;

  /**
   * A window's row is renewed only after this fraction of the retention, and at most a second. The
   * grid keeps each row for that much longer than its retention; see docs/internals/store.md.
   */
  private static final int RENEWAL_DIVISOR = 8192;

  private final Table<Execution> table;
  private final long retentionMs;
  private final long renewalIntervalMs;

  /** Windows have a power of two as their length, so those of two retentions have other numbers. */
  private final int lengthBits;

  private final ByteBuffer timeBuffer = ByteBuffer.allocate(Long.BYTES);

  ExecutionWindows(Table<Execution> table) {
    this.table = table;
    Duration retention = Objects.requireNonNull(table.getRetention());
    retentionMs = retention.toMillis();
    renewalIntervalMs = Math.min(1000, retentionMs / RENEWAL_DIVISOR);
    lengthBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(retentionMs / MIN_WINDOW_COUNT | 1);
  }

  /** Returns the current window, and keeps it from expiring within the retention. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated on the heap.
  long renewWindow(ProcessorContext context) {
    long timeMs = context.getPartitionTimeMs();
    long window = timeMs >> lengthBits;
    Row<Execution> row = getRow(context, window);
    row.copyBytes(Execution.CONTENT, timeBuffer.array(), 0);
    if (!row.exists()
        || Long.compareUnsigned(timeMs - timeBuffer.getLong(0), renewalIntervalMs) > 0) {
      row.setBytes(Execution.CONTENT, timeBuffer.putLong(0, timeMs).array(), 0, Long.BYTES);
    }
    return window;
  }

  boolean isExpired(ProcessorContext context, long window) {
    return !getRow(context, window).exists();
  }

  /** Returns whether the window has expired, but reads its row only if the clock suggests that. */
  boolean isRemovable(ProcessorContext context, long window) {
    long ageMs = context.getPartitionTimeMs() - (window << lengthBits);
    return (ageMs < 0 || ageMs > retentionMs) && isExpired(context, window);
  }

  private Row<Execution> getRow(ProcessorContext context, long window) {
    return context.getRow(table, StringKeys.encodeKey('w', 0, window));
  }
}
