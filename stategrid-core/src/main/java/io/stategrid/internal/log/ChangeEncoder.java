package io.stategrid.internal.log;

import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.RowRecord;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Converts log entries into the {@link ChangeBatch}es that copies receive. */
public final class ChangeEncoder {

  private static final int MAX_ROW_COUNT = 1024;

  /** About four buckets for each row, so that a short section touches few cache lines. */
  private static final int BYTES_PER_BUCKET = 32;

  // The recent rows of the current batch, in order.
  private final int[] rowOffsets = new int[MAX_ROW_COUNT];
  private final long[] rowRoutingKeys = new long[MAX_ROW_COUNT];

  /**
   * By key hash, the index of the newest row that had it, which may be from an earlier batch. A row
   * that a collision evicts is merely not conflated.
   */
  private final short[] buckets = new short[2 * MAX_ROW_COUNT];

  private final IntPredicate needsEveryChange;

  private int rowCount;
  private int bucketMask;
  private int position;
  private boolean hasRows;
  private long lastRoutingKey;
  private int conflatedCount;

  public ChangeEncoder() {
    this(_ -> false);
  }

  /** Creates an encoder that never conflates a table whose id {@code needsEveryChange} accepts. */
  public ChangeEncoder(IntPredicate needsEveryChange) {
    this.needsEveryChange = needsEveryChange;
  }

  /** Returns the space after a section's header that is enough for the first of {@code entries}. */
  public static int getMinSpace(LogRange entries) {
    return entries.length == 0
        ? 0
        : ChangeBatch.HEADER_LENGTH + getMaxRowsLength(entries.buffer, entries.offset);
  }

  /**
   * Encodes as many of {@code entries} as fit {@code writer} as one section, and returns its last
   * index. With {@code mayConflate}, a write may replace an earlier one that has the same release
   * time, which no read time could select.
   */
  public long writeSection(LogRange entries, MessageWriter writer, boolean mayConflate) {
    writer.putInt(entries.previousEpoch).putLong(entries.previousIndex).putShort(0);
    int start = writer.getPosition();
    long index = writeBatches(entries, writer.getBuffer(), start, mayConflate);
    writer.getBuffer().putChar(start - Character.BYTES, (char) (position - start));
    writer.setPosition(position);
    return index;
  }

  /** Like {@link #writeSection}, but writes only the batches, up to {@link #getEndOffset}. */
  public long writeBatches(
      LogRange entries, MutableDirectBuffer target, int start, boolean mayConflate) {
    DirectBuffer source = entries.buffer;
    int limit = entries.offset + entries.length;
    long index = entries.previousIndex;
    position = start;
    conflatedCount = 0;
    int bucketCount = Math.clamp(entries.length / BYTES_PER_BUCKET, 32, buckets.length);
    bucketMask = Integer.highestOneBit(bucketCount) - 1;
    for (int entry = entries.offset;
        entry < limit && hasSpace(target, ChangeBatch.HEADER_LENGTH, source, entry); ) {
      int batch = position;
      int epoch = LogEntry.getEpoch(source, entry);
      long releaseTimeNs = LogEntry.getReleaseTimeNs(source, entry);
      beginBatch(target, epoch, index + 1, releaseTimeNs);
      int entryCount = 0;
      int earlierConflatedCount = conflatedCount;
      do {
        entry = writeRows(source, entry, target, entryCount++, mayConflate);
      } while (entry < limit
          && LogEntry.getReleaseTimeNs(source, entry) == releaseTimeNs
          && LogEntry.getEpoch(source, entry) == epoch
          && hasSpace(target, 0, source, entry));
      ChangeBatch.finish(
          target, batch, position, entryCount, conflatedCount > earlierConflatedCount);
      index += entryCount;
    }
    return index;
  }

  public int getEndOffset() {
    return position;
  }

  /** Returns the number of writes that the last section has omitted. */
  public int getConflatedCount() {
    return conflatedCount;
  }

  private static int getMaxRowsLength(DirectBuffer source, int entry) {
    int writesLength =
        entry + LogEntry.getLength(source, entry) - LogEntry.getWritesOffset(source, entry);
    int maxRowCount = Math.min(writesLength / RowRecord.MIN_LENGTH, LogEntry.MAX_WRITE_COUNT);
    return Long.BYTES + maxRowCount * ChangeBatch.TAG_LENGTH + writesLength;
  }

  private boolean hasSpace(DirectBuffer target, int headerLength, DirectBuffer source, int entry) {
    return position + headerLength + getMaxRowsLength(source, entry) <= target.capacity();
  }

  private void beginBatch(MutableDirectBuffer target, int epoch, long index, long releaseTimeNs) {
    ChangeBatch.begin(target, position, epoch, index, releaseTimeNs);
    position += ChangeBatch.HEADER_LENGTH;
    rowCount = 0;
    hasRows = false;
  }

  /** Encodes the writes of one entry, and returns the entry's end offset. */
  private int writeRows(
      DirectBuffer source,
      int entry,
      MutableDirectBuffer target,
      int versionOffset,
      boolean mayConflate) {
    int end = entry + LogEntry.getLength(source, entry);
    long routingKey = LogEntry.getRoutingKey(source, entry);
    for (int record = LogEntry.getWritesOffset(source, entry), length;
        record < end;
        record += length) {
      length = RowRecord.skip(source, record) - record;
      if (!TableFilter.isCopiedAnywhere(RowRecord.getTableId(source, record))) {
        continue;
      }
      int row = mayConflate ? selectRow(routingKey, source, record, length, target) : position;
      int flags = 0;
      if (row == position) {
        appendRowHeader(target, routingKey);
        position += length;
      } else {
        conflatedCount++;
        flags = ChangeBatch.REPLACES_WRITE;
      }
      flags |= target.getChar(row) & ChangeBatch.HAS_ROUTING_KEY;
      target.putChar(row, (char) (flags | versionOffset));
      target.putBytes(ChangeBatch.getRecordOffset(target, row), source, record, length);
    }
    return end;
  }

  /**
   * Returns the newest row of this batch for the record's key if it has the same length, or the
   * end.
   */
  private int selectRow(
      long routingKey, DirectBuffer source, int record, int length, DirectBuffer target) {
    int bucket = (int) RowRecord.hashKey(routingKey, source, record) & bucketMask;
    int row = buckets[bucket];
    if (row < rowCount && rowRoutingKeys[row] == routingKey) {
      int earlier = ChangeBatch.getRecordOffset(target, rowOffsets[row]);
      if (RowRecord.skip(target, earlier) - earlier == length
          && RowRecord.haveSameKey(source, record, target, earlier)
          && !needsEveryChange.test(RowRecord.getTableId(source, record))) {
        return rowOffsets[row];
      }
    }
    row = rowCount % MAX_ROW_COUNT;
    rowCount = row + 1;
    buckets[bucket] = (short) row;
    rowRoutingKeys[row] = routingKey;
    rowOffsets[row] = position;
    return position;
  }

  private void appendRowHeader(MutableDirectBuffer target, long routingKey) {
    boolean needsRoutingKey = !hasRows || routingKey != lastRoutingKey;
    target.putChar(position, (char) (needsRoutingKey ? ChangeBatch.HAS_ROUTING_KEY : 0));
    position += ChangeBatch.TAG_LENGTH;
    if (needsRoutingKey) {
      target.putLong(position, routingKey);
      position += Long.BYTES;
    }
    hasRows = true;
    lastRoutingKey = routingKey;
  }
}
