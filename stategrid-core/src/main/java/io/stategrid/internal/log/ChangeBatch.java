package io.stategrid.internal.log;

import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.store.RowRecord;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Codec of what a copy needs from consecutive log entries with one epoch and one release time: the
 * writes to copied tables.
 *
 * <pre>
 *  0 length u16          of the whole batch
 *  2 entryCount u16
 *  4 epoch i32
 *  8 firstIndex i64
 * 16 releaseTimeNs i64
 * 24 isConflated u8      a write is missing, because a later one of this batch replaced it
 * 25 rows
 *
 * row: tag u16, routingKey i64 (only if bit 15 of the tag is set; else that of the previous row),
 *      RowRecord. Bit 14 of the tag is set if the row has replaced an earlier write. The other
 *      bits are the row's version minus firstIndex.
 * </pre>
 *
 * <p>The writes of one row are in version order. So are all rows of the tables in which no write
 * was replaced.
 */
public final class ChangeBatch {
  public static final int HEADER_LENGTH = 25;
  static final int TAG_LENGTH = Character.BYTES;
  static final int HAS_ROUTING_KEY = 0x8000;
  static final int REPLACES_WRITE = 0x4000;

  private static final int ENTRY_COUNT_OFFSET = 2;
  private static final int EPOCH_OFFSET = 4;
  private static final int FIRST_INDEX_OFFSET = 8;
  private static final int RELEASE_TIME_OFFSET = 16;
  private static final int IS_CONFLATED_OFFSET = 24;

  private ChangeBatch() {}

  public static int getLength(DirectBuffer buffer, int batch) {
    return buffer.getChar(batch);
  }

  public static int getEpoch(DirectBuffer buffer, int batch) {
    return buffer.getInt(batch + EPOCH_OFFSET);
  }

  public static long getFirstIndex(DirectBuffer buffer, int batch) {
    return buffer.getLong(batch + FIRST_INDEX_OFFSET);
  }

  public static long getLastIndex(DirectBuffer buffer, int batch) {
    return getFirstIndex(buffer, batch) + getEntryCount(buffer, batch) - 1;
  }

  public static long getReleaseTimeNs(DirectBuffer buffer, int batch) {
    return buffer.getLong(batch + RELEASE_TIME_OFFSET);
  }

  static int getEntryCount(DirectBuffer buffer, int batch) {
    return buffer.getChar(batch + ENTRY_COUNT_OFFSET);
  }

  static boolean isConflated(DirectBuffer buffer, int batch) {
    return buffer.getByte(batch + IS_CONFLATED_OFFSET) != 0;
  }

  /** Returns whether a write is missing in a table whose id {@code tableIds} accepts. */
  public static boolean isConflated(DirectBuffer buffer, int batch, IntPredicate tableIds) {
    if (!isConflated(buffer, batch)) {
      return false;
    }
    for (int row = batch + HEADER_LENGTH, end = batch + getLength(buffer, batch); row < end; ) {
      int record = getRecordOffset(buffer, row);
      if ((buffer.getChar(row) & REPLACES_WRITE) != 0
          && tableIds.test(RowRecord.getTableId(buffer, record))) {
        return true;
      }
      row = RowRecord.skip(buffer, record);
    }
    return false;
  }

  /** Returns the version of the row at {@code row}, minus the first index of its batch. */
  public static int getVersionOffset(DirectBuffer buffer, int row) {
    return getVersionOffset(buffer.getChar(row));
  }

  static int getVersionOffset(char tag) {
    return tag & ~(HAS_ROUTING_KEY | REPLACES_WRITE);
  }

  /** Returns the routing key of the row at {@code row}, given that of the previous row. */
  public static long getRoutingKey(DirectBuffer buffer, int row, long previousRoutingKey) {
    return hasRoutingKey(buffer, row) ? buffer.getLong(row + TAG_LENGTH) : previousRoutingKey;
  }

  /** Returns the offset of the row's RowRecord, after which the next row begins. */
  public static int getRecordOffset(DirectBuffer buffer, int row) {
    return row + TAG_LENGTH + (hasRoutingKey(buffer, row) ? Long.BYTES : 0);
  }

  /** Writes the fields of the header that are known before the rows. */
  static void begin(
      MutableDirectBuffer buffer, int batch, int epoch, long firstIndex, long releaseTimeNs) {
    buffer.putInt(batch + EPOCH_OFFSET, epoch);
    buffer.putLong(batch + FIRST_INDEX_OFFSET, firstIndex);
    buffer.putLong(batch + RELEASE_TIME_OFFSET, releaseTimeNs);
  }

  /** Writes the remaining fields of a batch whose rows end at {@code end}. */
  static void finish(
      MutableDirectBuffer buffer, int batch, int end, int entryCount, boolean isConflated) {
    buffer.putChar(batch, (char) (end - batch));
    buffer.putChar(batch + ENTRY_COUNT_OFFSET, (char) entryCount);
    buffer.putByte(batch + IS_CONFLATED_OFFSET, (byte) (isConflated ? 1 : 0));
  }

  /**
   * Returns the last index of the untrusted batches in {@code [start, limit)}.
   *
   * @throws MalformedMessageException unless they are whole, valid, and follow {@code
   *     previousIndex}
   */
  static long validateBatches(DirectBuffer buffer, int start, int limit, long previousIndex) {
    long lastIndex = previousIndex;
    for (int batch = start; batch < limit; batch += getLength(buffer, batch)) {
      if (!isValid(buffer, batch, limit) || getFirstIndex(buffer, batch) != lastIndex + 1) {
        throw new MalformedMessageException(
            "invalid change batch at offset=" + batch + " after index=" + lastIndex);
      }
      lastIndex = getLastIndex(buffer, batch);
    }
    return lastIndex;
  }

  private static boolean hasRoutingKey(DirectBuffer buffer, int row) {
    return (buffer.getChar(row) & HAS_ROUTING_KEY) != 0;
  }

  private static boolean isValid(DirectBuffer buffer, int batch, int limit) {
    if (limit - batch < HEADER_LENGTH) {
      return false;
    }
    int end = batch + getLength(buffer, batch);
    int entryCount = getEntryCount(buffer, batch);
    int row = batch + HEADER_LENGTH;
    if (end > limit || entryCount == 0) {
      return false;
    }
    while (row >= 0 && row + TAG_LENGTH <= end && getVersionOffset(buffer, row) < entryCount) {
      row = RowRecord.skipChecked(buffer, getRecordOffset(buffer, row), end);
    }
    return row == end;
  }
}
