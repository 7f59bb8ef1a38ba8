package io.stategrid.risk;

import static io.stategrid.risk.ExecutionIndex.STREAMLESS_WINDOW;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * The exact set of a book's fills, by execution id, instrument and side. For one thread. See
 * journal/decisions/execution-ids.md.
 *
 * <p>An id above all others of its range is appended to that range's {@linkplain ExecutionStreams
 * stream}. Any other is in its position's {@linkplain ExecutionBuckets buckets}. An id above its
 * stream is new without a search, unless its position has had an id whose range lacked a stream.
 */
final class ExecutionIds {
  private final Table<Execution> table;
  private final ExecutionWindows windows;
  private final ExecutionStreams streams;
  private final ExecutionBuckets buckets;

  ExecutionIds(Table<Execution> table) {
    this(table, ExecutionWindows.MAX_NEW_STREAM_COUNT, ExecutionBuckets.LARGE_BUCKET_COUNT);
  }

  /** Tests pass lower thresholds. */
  ExecutionIds(Table<Execution> table, int maxNewStreamCount, int largeBucketCount) {
    this.table = table;
    windows = new ExecutionWindows(table, maxNewStreamCount);
    streams = new ExecutionStreams(table, windows);
    buckets = new ExecutionBuckets(table, windows, largeBucketCount);
  }

  /**
   * Adds a fill on the side of {@code quantity}. Returns false if the set already has it; the
   * caller must then reject the update.
   */
  boolean addFill(ProcessorContext context, long instrument, long quantity, long executionId) {
    if (hasRowOfEarlierRelease(context, instrument, quantity, executionId)) {
      return false;
    }
    int side = quantity < 0 ? 1 : 0;
    Row<ExecutionIndex> index = ExecutionIndex.getOrCreateRow(context, instrument);
    int positionNumber = index.getInt(ExecutionIndex.POSITION_NUMBER);
    long window = windows.renewWindow(context);
    Row<Execution> head = streams.loadHead(context, executionId);
    if (!streams.isAboveHead(executionId)) {
      if (streams.hasFill(context, head, executionId, positionNumber, side)) {
        return false;
      }
      // The stream must outlive this id, because the id could be above a new stream.
      streams.renewHead(head);
      return buckets.addFill(context, index, executionId, side, window);
    }
    long streamlessWindow = index.getLong(STREAMLESS_WINDOW);
    if (Execution.isOfEarlierRelease(head)
        || !(head.exists() || windows.tryAddStream(context, window))) {
      if (streamlessWindow != window) {
        index.setLong(STREAMLESS_WINDOW, window);
      }
      return buckets.addFill(context, index, executionId, side, window);
    }
    if (streamlessWindow != 0
        && !windows.isRemovable(context, streamlessWindow)
        && buckets.hasFill(context, index, executionId, side)) {
      return false;
    }
    streams.appendFill(context, head, executionId, positionNumber, side, window);
    return true;
  }

  private boolean hasRowOfEarlierRelease(
      ProcessorContext context, long instrument, long quantity, long executionId) {
    Row<Execution> firstRow = context.getRow(table, executionId);
    if (!Execution.isOfEarlierRelease(firstRow)) {
      return false;
    }
    long firstLeg = firstRow.getLong(Execution.LEG);
    if (firstLeg == 0 || firstLeg == ((instrument << 2) | (quantity < 0 ? 2 : 1))) {
      return true;
    }
    StringBuilder key = StringKeys.formatKey(executionId);
    return context.getRow(table, StringKeys.appendLeg(key, instrument, quantity)).exists();
  }
}
