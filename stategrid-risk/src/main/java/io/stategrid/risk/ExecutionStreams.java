package io.stategrid.risk;

import static io.stategrid.risk.Execution.CHILD_COUNT;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * A book's ascending execution ids, such as those of a counter. For one thread.
 *
 * <p>Bits 24 to 55 of an id are its <em>range</em>, and the others its <em>ordinal</em>. A range's
 * <em>stream</em> is a short head row with the newest ids, which each fill writes, and pages with
 * the earlier ones. The head's key is an int of the fill's arguments, so a primary prefetches it.
 */
final class ExecutionStreams {
  private static final int RANGE_SHIFT = 24;
  private static final int HEAD_LENGTH = 32;

  /** A flush rewrites the last page, whose length is at most this for each flushed entry. */
  private static final int PAGE_BYTES_PER_ENTRY = 32;

  /** A row of constant length is overwritten within its slot, and zeros cost little in the log. */
  private static final int PADDED_HEAD_LENGTH = 42;

  private final Table<Execution> table;
  private final ExecutionWindows windows;
  private final StreamEntries headEntries = new StreamEntries();
  private final StreamEntries pageEntries = new StreamEntries();

  ExecutionStreams(Table<Execution> table, ExecutionWindows windows) {
    this.table = table;
    this.windows = windows;
  }

  /** Returns the head of the id's stream, which may be absent. The other methods need this call. */
  Row<Execution> loadHead(ProcessorContext context, long executionId) {
    Row<Execution> head = context.getRow(table, (int) (executionId >>> RANGE_SHIFT));
    headEntries.loadEntries(head);
    headEntries.seekOrdinal(Long.MAX_VALUE);
    return head;
  }

  boolean isAboveHead(long executionId) {
    return getOrdinal(executionId) > headEntries.getOrdinal();
  }

  void renewHead(Row<Execution> head) {
    headEntries.storeEntries(head, PADDED_HEAD_LENGTH);
  }

  boolean hasFill(
      ProcessorContext context,
      Row<Execution> head,
      long executionId,
      int positionNumber,
      int side) {
    long ordinal = getOrdinal(executionId);
    StreamEntries entries = pageEntries;
    entries.loadEntries(findPage(context, head, ordinal));
    return entries.seekOrdinal(ordinal)
        && entries.hasLeg(positionNumber, side)
        && !windows.isExpired(context, entries.getWindow());
  }

  /** The id must be {@linkplain #isAboveHead above the head}. */
  void appendFill(
      ProcessorContext context,
      Row<Execution> head,
      long executionId,
      int positionNumber,
      int side,
      long window) {
    if (headEntries.getLength() >= HEAD_LENGTH) {
      flushHead(context, head);
    }
    headEntries.appendEntry(getOrdinal(executionId), positionNumber, side, window);
    headEntries.storeEntries(head, PADDED_HEAD_LENGTH);
  }

  private void flushHead(ProcessorContext context, Row<Execution> head) {
    int pageCount = head.getInt(CHILD_COUNT);
    Row<Execution> page = pageCount == 0 ? null : getPage(context, head, pageCount - 1);
    if (page == null
        || page.getLength(Execution.CONTENT)
            >= PAGE_BYTES_PER_ENTRY * headEntries.getEntryCount()) {
      page = getPage(context, head, pageCount);
      head.setInt(CHILD_COUNT, pageCount + 1);
      pageEntries.clearEntries();
    } else {
      pageEntries.loadEntries(page);
      pageEntries.seekOrdinal(Long.MAX_VALUE);
    }
    for (headEntries.loadEntries(head); headEntries.seekNextEntry(); ) {
      pageEntries.appendEntry(headEntries);
    }
    pageEntries.storeEntries(page, 0);
    headEntries.clearEntries();
  }

  /** Returns the only row that can have {@code ordinal}. Pages expire in the order of their ids. */
  private Row<Execution> findPage(ProcessorContext context, Row<Execution> head, long ordinal) {
    Row<Execution> result = head;
    int lowIndex = 0;
    int highIndex = startsAbove(head, ordinal) ? head.getInt(CHILD_COUNT) - 1 : -1;
    // Most repetitions are recent, so the binary search starts at the last page.
    for (int index = highIndex; lowIndex <= highIndex; index = (lowIndex + highIndex) >>> 1) {
      Row<Execution> page = getPage(context, head, index);
      if (startsAbove(page, ordinal)) {
        highIndex = index - 1;
      } else {
        result = page;
        lowIndex = index + 1;
      }
    }
    return result;
  }

  private boolean startsAbove(Row<Execution> row, long ordinal) {
    pageEntries.loadEntries(row);
    return pageEntries.seekNextEntry() && pageEntries.getOrdinal() > ordinal;
  }

  private Row<Execution> getPage(ProcessorContext context, Row<Execution> head, int index) {
    return context.getRow(table, StringKeys.encodeKey('p', index, head.getLongKey() & 0xFFFFFFFFL));
  }

  private static long getOrdinal(long executionId) {
    return executionId >>> (RANGE_SHIFT + Integer.SIZE) << RANGE_SHIFT
        | (executionId & ((1 << RANGE_SHIFT) - 1));
  }
}
