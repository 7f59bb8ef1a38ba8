package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * A page of one position's executions, in booking order. The row key of the newest page is the
 * instrument. A full page moves to a string key with its index, in a table with a retention.
 *
 * @param earlierMaxTimeMs the latest time in all earlier pages
 * @param entries the signed quantity, the time and the original trade's time of each execution
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
record ExecutionLog(long pageIndex, long earlierMaxTimeMs, byte[] entries) {
  /** The rows have the retention that {@link RiskModel} declares, which is at least this long. */
  private static final Table<ExecutionLog> TABLE = createTable(Duration.ofMillis(1));

  /** A newest page never expires, so that it shows whether the earlier pages have. */
  static final Table<ExecutionLog> HEAD_TABLE =
      Table.ofReplicasOnly("risk.execution_log_heads", ExecutionLog.class);

  private static final LongField<ExecutionLog> PAGE_INDEX =
      TABLE.getSchema().getLongField("pageIndex");
  private static final LongField<ExecutionLog> EARLIER_MAX_TIME_MS =
      TABLE.getSchema().getLongField("earlierMaxTimeMs");
  private static final BytesField<ExecutionLog> ENTRIES =
      TABLE.getSchema().getBytesField("entries");
  private static final int ENTRY_LENGTH = 3 * Long.BYTES;

  /** Each execution replicates the newest page, so pages are short. */
  private static final int PAGE_LENGTH = 4 * ENTRY_LENGTH;

  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(PAGE_LENGTH));

  static Table<ExecutionLog> createTable(Duration retention) {
    return Table.ofReplicasOnly(RiskModel.EXECUTION_LOG_NAME, ExecutionLog.class, retention);
  }

  @SuppressWarnings("ByteBufferBackingArray") // BUFFER is allocated on the heap.
  static void appendEntry(
      ProcessorContext context, long instrument, long quantity, long timeMs, long tradeTimeMs) {
    Row<ExecutionLog> page = context.getRow(HEAD_TABLE, instrument);
    if (!page.exists()) {
      migrateHead(context.getRow(TABLE, instrument), page);
    }
    ByteBuffer entries = BUFFER.get();
    entries.position(page.copyBytes(ENTRIES, entries.array(), 0));
    if (!entries.hasRemaining()) {
      long pageIndex = page.getLong(PAGE_INDEX);
      long maxTimeMs = page.getLong(EARLIER_MAX_TIME_MS);
      Row<ExecutionLog> fullPage = getFullPage(context, instrument, pageIndex);
      fullPage.setLong(PAGE_INDEX, pageIndex);
      fullPage.setLong(EARLIER_MAX_TIME_MS, maxTimeMs);
      fullPage.setBytes(ENTRIES, entries.array(), 0, PAGE_LENGTH);
      for (int offset = Long.BYTES; offset < PAGE_LENGTH; offset += ENTRY_LENGTH) {
        maxTimeMs = Math.max(maxTimeMs, entries.getLong(offset));
      }
      page.setLong(PAGE_INDEX, pageIndex + 1);
      page.setLong(EARLIER_MAX_TIME_MS, maxTimeMs);
      entries.clear();
    }
    entries.putLong(quantity).putLong(timeMs).putLong(tradeTimeMs);
    page.setBytes(ENTRIES, entries.array(), 0, entries.position());
  }

  /**
   * Returns the net quantity of the executions at or after {@code cutoffMs}. Halts the book if one
   * amends an earlier trade, which the file may reflect, or if some have expired.
   */
  static long sumLaterExecutions(ProcessorContext context, long instrument, long cutoffMs) {
    return sumLaterExecutions(context, instrument, cutoffMs, () -> BookRows.haltBook(context));
  }

  /** Runs {@code doubtHandler} instead of halting the book. */
  static long sumLaterExecutions(
      ProcessorContext context, long instrument, long cutoffMs, Runnable doubtHandler) {
    long sum = 0;
    Row<ExecutionLog> page = context.getRow(HEAD_TABLE, instrument);
    if (!page.exists()) {
      page = context.getRow(TABLE, instrument);
    }
    while (page.exists()) {
      for (ByteBuffer entries = ByteBuffer.wrap(page.getBytes(ENTRIES)); entries.hasRemaining(); ) {
        long quantity = entries.getLong();
        long timeMs = entries.getLong();
        long tradeTimeMs = entries.getLong();
        if (timeMs >= cutoffMs) {
          sum = Math.addExact(sum, quantity);
          if (tradeTimeMs < cutoffMs) {
            doubtHandler.run();
          }
        }
      }
      if (page.getLong(EARLIER_MAX_TIME_MS) < cutoffMs) {
        break;
      }
      page = getFullPage(context, instrument, page.getLong(PAGE_INDEX) - 1);
      if (!page.exists()) {
        doubtHandler.run();
      }
    }
    return sum;
  }

  /** Release 0.4 stored the newest page with the others. */
  private static void migrateHead(Row<ExecutionLog> storedHead, Row<ExecutionLog> head) {
    if (storedHead.exists()) {
      head.set(storedHead.get());
      storedHead.delete();
    }
  }

  private static Row<ExecutionLog> getFullPage(
      ProcessorContext context, long instrument, long pageIndex) {
    return context.getRow(TABLE, StringKeys.formatKey(instrument).append('/').append(pageIndex));
  }
}
