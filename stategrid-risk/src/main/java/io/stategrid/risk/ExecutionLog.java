package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A page of one position's executions, in booking order. The row key of the newest page is the
 * instrument. A full page moves to a string key with its index, in a table with a retention. Every
 * 16 and 256 full pages are merged into the row of the last one. Beside a row of 256 pages is a
 * summary: one entry with the net quantity and the earliest times of up to 64 such rows.
 *
 * @param pageIndex the index of the first page in this row
 * @param earlierMaxTimeMs the latest time in all earlier pages
 * @param entries as release 0.4 stored them: the signed quantity, the time and the original trade's
 *     time of each execution
 * @param packedLength the used bytes of {@code packedEntries}
 * @param packedEntries the {@link LogEntries} of any later page, or of the earlier pages that
 *     {@link #compactPages} has moved to a page of release 0.4
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
record ExecutionLog(
    long pageIndex, long earlierMaxTimeMs, byte[] entries, int packedLength, byte[] packedEntries) {
  /** The rows have the retention that {@link RiskModel} declares, which is at least this long. */
  static final Table<ExecutionLog> TABLE = createTable(Duration.ofMillis(1));

  /** A newest page never expires, so that it shows whether the earlier pages have. */
  static final Table<ExecutionLog> HEAD_TABLE =
      Table.ofReplicasOnly("risk.execution_log_heads", ExecutionLog.class);

  private static final LongField<ExecutionLog> PAGE_INDEX =
      TABLE.getSchema().getLongField("pageIndex");
  private static final LongField<ExecutionLog> EARLIER_MAX_TIME_MS =
      TABLE.getSchema().getLongField("earlierMaxTimeMs");
  private static final BytesField<ExecutionLog> ENTRIES =
      TABLE.getSchema().getBytesField("entries");
  static final IntField<ExecutionLog> PACKED_LENGTH = TABLE.getSchema().getIntField("packedLength");
  static final BytesField<ExecutionLog> PACKED_ENTRIES =
      TABLE.getSchema().getBytesField("packedEntries");

  /**
   * Each execution replicates the newest page, so pages are short. One entry of 31 bytes can exceed
   * this length, and 256 such pages still fit a row.
   */
  private static final int PAGE_LENGTH = 24;

  /** A row of constant length is overwritten within its slot, and zeros cost little in the log. */
  private static final int PADDED_HEAD_LENGTH = 32;

  private static final int MERGED_PAGE_COUNT = 16;
  private static final int MAX_MERGED_PAGE_COUNT = 256;
  private static final int MAX_SUMMARY_PAGE_COUNT = 64 * MAX_MERGED_PAGE_COUNT;

  /** Both keep a compaction within Limits.MAX_UPDATE_LENGTH and MAX_VALUE_LENGTH. */
  private static final int MAX_COMPACTED_PAGE_COUNT = 512;

  private static final int MAX_COMPACTED_LENGTH = 15_000;

  private static final ThreadLocal<LogEntries> ENTRY_BUFFER =
      ThreadLocal.withInitial(LogEntries::new);
  private static final ThreadLocal<LogEntries> MERGE_BUFFER =
      ThreadLocal.withInitial(LogEntries::new);

  static Table<ExecutionLog> createTable(Duration retention) {
    return Table.ofReplicasOnly(RiskModel.EXECUTION_LOG_NAME, ExecutionLog.class, retention);
  }

  static void appendEntry(
      ProcessorContext context, long instrument, long quantity, long timeMs, long tradeTimeMs) {
    Row<ExecutionLog> head = context.getRow(HEAD_TABLE, instrument);
    if (!head.exists()) {
      migrateHead(context.getRow(TABLE, instrument), head);
    }
    LogEntries entries = loadEntries(head);
    if (!entries.addEntry(quantity, timeMs, tradeTimeMs, PAGE_LENGTH)) {
      long maxTimeMs = entries.getMaxTimeMs();
      long pageCount = head.getLong(PAGE_INDEX) + 1;
      int mergedCount =
          pageCount % MAX_MERGED_PAGE_COUNT == 0
              ? MAX_MERGED_PAGE_COUNT
              : pageCount % MERGED_PAGE_COUNT == 0 ? MERGED_PAGE_COUNT : 1;
      Row<ExecutionLog> fullPage = getFullPage(context, instrument, pageCount - 1);
      mergePages(context, instrument, pageCount - mergedCount, head, fullPage)
          .storeEntries(fullPage, 0);
      if (mergedCount == MAX_MERGED_PAGE_COUNT) {
        summarizePages(context, instrument, pageCount - 1, fullPage);
      }
      head.setLong(PAGE_INDEX, pageCount);
      head.setLong(EARLIER_MAX_TIME_MS, maxTimeMs);
      entries.clearEntries(maxTimeMs);
      entries.addEntry(quantity, timeMs, tradeTimeMs);
    }
    entries.storeEntries(head, PADDED_HEAD_LENGTH);
  }

  /**
   * Returns the net quantity of the executions at or after {@code cutoffMs}. Halts the book if one
   * precedes {@code uncertainUntilMs} or amends an earlier trade, which the file may reflect, or if
   * some have expired.
   */
  static long sumLaterExecutions(
      ProcessorContext context, long instrument, long cutoffMs, long uncertainUntilMs) {
    return sumLaterExecutions(
        context, instrument, cutoffMs, uncertainUntilMs, () -> BookRows.haltBook(context));
  }

  /** Runs {@code doubtHandler} instead of halting the book. */
  static long sumLaterExecutions(
      ProcessorContext context,
      long instrument,
      long cutoffMs,
      long uncertainUntilMs,
      Runnable doubtHandler) {
    long sum = 0;
    Row<ExecutionLog> page = findNewestPage(context, instrument);
    while (page.exists()) {
      for (LogEntries entries = loadEntries(page); entries.seekNextEntry(); ) {
        if (entries.getTimeMs() >= cutoffMs) {
          sum = Math.addExact(sum, entries.getQuantity());
          if (entries.getTradeTimeMs() < cutoffMs || entries.getTimeMs() < uncertainUntilMs) {
            doubtHandler.run();
          }
        }
      }
      if (page.getLong(EARLIER_MAX_TIME_MS) < cutoffMs) {
        break;
      }
      page = findSummaryOrPage(context, instrument, page.getLong(PAGE_INDEX) - 1, cutoffMs);
      if (!page.exists()) {
        doubtHandler.run();
      }
    }
    return sum;
  }

  /**
   * Merges some of release 0.4's pages that a sum from {@code cutoffMs} reads. It changes no sum.
   *
   * @return the number of deleted rows, which is 0 once none is left to merge
   */
  static int compactPages(ProcessorContext context, long instrument, long cutoffMs) {
    Row<ExecutionLog> page = findNewestPage(context, instrument);
    while (page.exists() && page.getLong(EARLIER_MAX_TIME_MS) >= cutoffMs) {
      page = findSummaryOrPage(context, instrument, page.getLong(PAGE_INDEX) - 1, cutoffMs);
      int deletedCount = isOfRelease4(page) ? mergeEarlierPages(context, instrument, page) : 0;
      if (deletedCount > 0) {
        return deletedCount;
      }
    }
    return 0;
  }

  /** Moves as many preceding pages as fit to {@code target}, and returns their number. */
  private static int mergeEarlierPages(
      ProcessorContext context, long instrument, Row<ExecutionLog> target) {
    Deque<Row<ExecutionLog>> pages = new ArrayDeque<>();
    int length = target.getInt(PACKED_LENGTH);
    Row<ExecutionLog> first = target;
    while (pages.size() < MAX_COMPACTED_PAGE_COUNT && length < MAX_COMPACTED_LENGTH) {
      Row<ExecutionLog> page = getFullPage(context, instrument, first.getLong(PAGE_INDEX) - 1);
      // A page's first time is encoded anew, in up to 10 bytes.
      length += loadEntries(page).getLength() + 10;
      if (!isOfRelease4(page) || length > MAX_COMPACTED_LENGTH) {
        break;
      }
      pages.addFirst(page);
      first = page;
    }
    if (pages.isEmpty()) {
      return 0;
    }
    LogEntries merged = MERGE_BUFFER.get();
    merged.clearEntries(first.getLong(EARLIER_MAX_TIME_MS));
    pages.forEach(page -> merged.addEntries(loadEntries(page)));
    merged.addEntries(loadPackedEntries(target));
    merged.storeEntries(target, 0);
    target.setLong(PAGE_INDEX, first.getLong(PAGE_INDEX));
    target.setLong(EARLIER_MAX_TIME_MS, first.getLong(EARLIER_MAX_TIME_MS));
    pages.forEach(Row::delete);
    return pages.size();
  }

  private static boolean isOfRelease4(Row<ExecutionLog> page) {
    return page.getLength(ENTRIES) > 0;
  }

  private static Row<ExecutionLog> findNewestPage(ProcessorContext context, long instrument) {
    Row<ExecutionLog> head = context.getRow(HEAD_TABLE, instrument);
    return head.exists() ? head : context.getRow(TABLE, instrument);
  }

  /** A summary stands for its pages only if all their executions are at or after the cutoff. */
  private static Row<ExecutionLog> findSummaryOrPage(
      ProcessorContext context, long instrument, long pageIndex, long cutoffMs) {
    if ((pageIndex + 1) % MAX_MERGED_PAGE_COUNT == 0) {
      Row<ExecutionLog> summary = getSummary(context, instrument, pageIndex);
      LogEntries entries = loadEntries(summary);
      if (entries.seekNextEntry() && entries.getTimeMs() >= cutoffMs) {
        return summary;
      }
    }
    return getFullPage(context, instrument, pageIndex);
  }

  /** Extends the previous summary by {@code page}. Writes none if the quantity would overflow. */
  private static void summarizePages(
      ProcessorContext context, long instrument, long lastIndex, Row<ExecutionLog> page) {
    long firstIndex = page.getLong(PAGE_INDEX);
    Row<ExecutionLog> previous = getSummary(context, instrument, firstIndex - 1);
    Row<ExecutionLog> first =
        previous.exists() && firstIndex % MAX_SUMMARY_PAGE_COUNT != 0 ? previous : page;
    long sum = 0;
    long minTimeMs = Long.MAX_VALUE;
    long minTradeTimeMs = Long.MAX_VALUE;
    for (int part = first.getLong(PAGE_INDEX) < firstIndex ? 0 : 1; part < 2; part++) {
      for (LogEntries entries = loadEntries(part == 0 ? first : page); entries.seekNextEntry(); ) {
        if (LogEntries.overflowsSum(sum, entries.getQuantity())) {
          return;
        }
        sum += entries.getQuantity();
        minTimeMs = Math.min(minTimeMs, entries.getTimeMs());
        minTradeTimeMs = Math.min(minTradeTimeMs, entries.getTradeTimeMs());
      }
    }
    Row<ExecutionLog> summary = getSummary(context, instrument, lastIndex);
    summary.setLong(PAGE_INDEX, first.getLong(PAGE_INDEX));
    summary.setLong(EARLIER_MAX_TIME_MS, first.getLong(EARLIER_MAX_TIME_MS));
    LogEntries entries = MERGE_BUFFER.get();
    entries.clearEntries(first.getLong(EARLIER_MAX_TIME_MS));
    entries.addEntry(sum, minTimeMs, minTradeTimeMs);
    entries.storeEntries(summary, 0);
  }

  /**
   * Returns the entries from {@code firstIndex} up to {@code lastPage}, and deletes the rows before
   * that page. It starts after any page that has expired or is of release 0.4, and writes that
   * start to {@code target}.
   */
  private static LogEntries mergePages(
      ProcessorContext context,
      long instrument,
      long firstIndex,
      Row<ExecutionLog> lastPage,
      Row<ExecutionLog> target) {
    long pageIndex = lastPage.getLong(PAGE_INDEX);
    Row<ExecutionLog> previousPage =
        pageIndex > firstIndex ? getFullPage(context, instrument, pageIndex - 1) : null;
    LogEntries merged;
    if (previousPage != null && previousPage.exists() && !isOfRelease4(previousPage)) {
      merged = mergePages(context, instrument, firstIndex, previousPage, target);
      previousPage.delete();
    } else {
      target.setLong(PAGE_INDEX, pageIndex);
      target.setLong(EARLIER_MAX_TIME_MS, lastPage.getLong(EARLIER_MAX_TIME_MS));
      merged = MERGE_BUFFER.get();
      merged.clearEntries(lastPage.getLong(EARLIER_MAX_TIME_MS));
    }
    merged.addEntries(loadEntries(lastPage));
    return merged;
  }

  /** Overwrites the result of the previous call. */
  private static LogEntries loadEntries(Row<ExecutionLog> page) {
    LogEntries entries = loadPackedEntries(page);
    if (isOfRelease4(page)) {
      for (ByteBuffer stored = ByteBuffer.wrap(page.getBytes(ENTRIES)); stored.hasRemaining(); ) {
        entries.addEntry(stored.getLong(), stored.getLong(), stored.getLong());
      }
      entries.rewindCursor(page.getLong(EARLIER_MAX_TIME_MS));
    }
    return entries;
  }

  private static LogEntries loadPackedEntries(Row<ExecutionLog> page) {
    LogEntries entries = ENTRY_BUFFER.get();
    entries.loadEntries(page, page.getLong(EARLIER_MAX_TIME_MS));
    return entries;
  }

  /** Release 0.4 stored the newest page with the others. */
  private static void migrateHead(Row<ExecutionLog> storedHead, Row<ExecutionLog> head) {
    if (storedHead.exists()) {
      head.setLong(PAGE_INDEX, storedHead.getLong(PAGE_INDEX));
      head.setLong(EARLIER_MAX_TIME_MS, storedHead.getLong(EARLIER_MAX_TIME_MS));
      loadEntries(storedHead).storeEntries(head, PADDED_HEAD_LENGTH);
      storedHead.delete();
    }
  }

  private static Row<ExecutionLog> getSummary(
      ProcessorContext context, long instrument, long lastIndex) {
    return context.getRow(TABLE, StringKeys.formatKey(instrument).append('+').append(lastIndex));
  }

  private static Row<ExecutionLog> getFullPage(
      ProcessorContext context, long instrument, long pageIndex) {
    return context.getRow(TABLE, StringKeys.formatKey(instrument).append('/').append(pageIndex));
  }
}
