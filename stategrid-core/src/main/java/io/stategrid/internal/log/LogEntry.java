package io.stategrid.internal.log;

import io.stategrid.Limits;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.store.RowRecord;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Codec of a log entry. Backups and the disk log carry these same bytes; copies get {@link
 * ChangeBatch}es. The index of an entry follows from its position.
 *
 * <pre>
 *  0 length u16          of the whole entry
 *  2 kind u8             see EntryKind
 *  3 epoch i32
 *  7 releaseTimeNs i64   on the primary's clock; set when the entry is published
 * 15 callerId i32
 * 19 sequence i64
 * 27 awaitedDistance u16 sequence minus the lowest sequence that the caller still awaits
 * 29 routingKey i64
 * 37 resultLength u16
 * 39 result, then zero or more RowRecords
 * </pre>
 */
public final class LogEntry {
  public static final int HEADER_LENGTH = 39;
  public static final int MAX_LENGTH =
      HEADER_LENGTH + Limits.MAX_RESULT_LENGTH + Limits.MAX_UPDATE_LENGTH;
  public static final int MAX_AWAITED_DISTANCE = 0xFFFF;
  public static final int MAX_WRITE_COUNT = 4096;

  private static final int KIND_OFFSET = 2;
  private static final int EPOCH_OFFSET = 3;
  private static final int RELEASE_TIME_OFFSET = 7;
  private static final int CALLER_ID_OFFSET = 15;
  private static final int SEQUENCE_OFFSET = 19;
  private static final int AWAITED_DISTANCE_OFFSET = 27;
  private static final int ROUTING_KEY_OFFSET = 29;
  private static final int RESULT_LENGTH_OFFSET = 37;

  private LogEntry() {}

  /** Writes the fields that are known before execution into an entry at offset 0. */
  public static void begin(
      MutableDirectBuffer entry,
      int epoch,
      int callerId,
      long sequence,
      int awaitedDistance,
      long routingKey) {
    entry.putInt(EPOCH_OFFSET, epoch);
    entry.putLong(RELEASE_TIME_OFFSET, 0);
    entry.putInt(CALLER_ID_OFFSET, callerId);
    entry.putLong(SEQUENCE_OFFSET, sequence);
    entry.putShort(AWAITED_DISTANCE_OFFSET, (short) awaitedDistance);
    entry.putLong(ROUTING_KEY_OFFSET, routingKey);
  }

  /** Writes the remaining fields of an entry at offset 0 whose result and writes are in place. */
  public static void finish(MutableDirectBuffer entry, byte kind, int resultLength, int length) {
    entry.putShort(0, (short) length);
    entry.putByte(KIND_OFFSET, kind);
    entry.putShort(RESULT_LENGTH_OFFSET, (short) resultLength);
  }

  public static int getLength(DirectBuffer buffer, int offset) {
    return Short.toUnsignedInt(buffer.getShort(offset));
  }

  public static byte getKind(DirectBuffer buffer, int offset) {
    return buffer.getByte(offset + KIND_OFFSET);
  }

  public static int getEpoch(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + EPOCH_OFFSET);
  }

  public static long getReleaseTimeNs(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + RELEASE_TIME_OFFSET);
  }

  static void setReleaseTimeNs(MutableDirectBuffer buffer, int offset, long releaseTimeNs) {
    buffer.putLong(offset + RELEASE_TIME_OFFSET, releaseTimeNs);
  }

  public static int getCallerId(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + CALLER_ID_OFFSET);
  }

  public static long getSequence(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + SEQUENCE_OFFSET);
  }

  public static long getLowestAwaitedSequence(DirectBuffer buffer, int offset) {
    return getSequence(buffer, offset)
        - Short.toUnsignedInt(buffer.getShort(offset + AWAITED_DISTANCE_OFFSET));
  }

  public static long getRoutingKey(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + ROUTING_KEY_OFFSET);
  }

  /** Returns the length of the result, which follows the header. */
  public static int getResultLength(DirectBuffer buffer, int offset) {
    return Short.toUnsignedInt(buffer.getShort(offset + RESULT_LENGTH_OFFSET));
  }

  /** Returns the offset of the first RowRecord. */
  public static int getWritesOffset(DirectBuffer buffer, int offset) {
    return offset + HEADER_LENGTH + getResultLength(buffer, offset);
  }

  /**
   * Returns the number of untrusted entries in {@code [start, limit)}.
   *
   * @throws MalformedMessageException unless they are whole, valid entries
   */
  static int countValidEntries(DirectBuffer buffer, int start, int limit) {
    int count = 0;
    for (int offset = start; offset < limit; offset += getLength(buffer, offset), count++) {
      if (!isValid(buffer, offset, limit)) {
        throw new MalformedMessageException(
            "invalid log entry at offset=" + offset + " of entries that end at offset=" + limit);
      }
    }
    return count;
  }

  private static boolean isValid(DirectBuffer buffer, int offset, int limit) {
    if (limit - offset < HEADER_LENGTH) {
      return false;
    }
    int length = getLength(buffer, offset);
    int writesOffset = getWritesOffset(buffer, offset);
    int end = offset + length;
    if (end > limit
        || getResultLength(buffer, offset) > Limits.MAX_RESULT_LENGTH
        || end - writesOffset > Limits.MAX_UPDATE_LENGTH
        || Byte.toUnsignedInt(getKind(buffer, offset)) > EntryKind.MAX_KIND) {
      return false;
    }
    int record = writesOffset;
    for (int count = 0; count < MAX_WRITE_COUNT && record >= 0 && record < end; count++) {
      record = RowRecord.skipChecked(buffer, record, end);
    }
    return record == end;
  }
}
