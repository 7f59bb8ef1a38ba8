package io.stategrid.internal.protocol;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Codec of one result in a RESULTS message.
 *
 * <pre>
 *  0 partitionId u16
 *  2 epoch i32          of the primary that sends it
 *  6 releaseTimeNs i64  on that primary's clock
 * 14 sequence i64
 * 22 index i64
 * 30 kind u8
 * 31 entryLength u16    of the log entry, or of the result if it is repeated
 * 33 resultLength u16
 * 35 result
 * </pre>
 */
public final class ResultRecord {
  public static final int HEADER_LENGTH = 35;

  /** The {@code share} in the RESULTS message of a primary's only caller. */
  public static final int WHOLE_SHARE = 255;

  private static final int EPOCH_OFFSET = 2;
  private static final int RELEASE_TIME_OFFSET = 6;
  private static final int SEQUENCE_OFFSET = 14;
  private static final int INDEX_OFFSET = 22;
  private static final int KIND_OFFSET = 30;
  private static final int ENTRY_LENGTH_OFFSET = 31;
  private static final int RESULT_LENGTH_OFFSET = 33;

  private ResultRecord() {}

  public static void writeHeader(
      MutableDirectBuffer buffer,
      int offset,
      int partitionId,
      int epoch,
      long releaseTimeNs,
      long sequence,
      long index,
      byte kind,
      int entryLength,
      int resultLength) {
    buffer.putChar(offset, (char) partitionId);
    buffer.putInt(offset + EPOCH_OFFSET, epoch);
    buffer.putLong(offset + RELEASE_TIME_OFFSET, releaseTimeNs);
    buffer.putLong(offset + SEQUENCE_OFFSET, sequence);
    buffer.putLong(offset + INDEX_OFFSET, index);
    buffer.putByte(offset + KIND_OFFSET, kind);
    buffer.putChar(offset + ENTRY_LENGTH_OFFSET, (char) entryLength);
    buffer.putChar(offset + RESULT_LENGTH_OFFSET, (char) resultLength);
  }

  /** Validates and consumes the next record of {@code reader}, and returns its offset. */
  public static int readValid(MessageReader reader) {
    int offset = reader.getPosition();
    reader.getPartitionId();
    reader.skip(RESULT_LENGTH_OFFSET - EPOCH_OFFSET);
    reader.skip(reader.getUnsignedShort());
    return offset;
  }

  /** Returns the end offset of the record at {@code offset}. */
  public static int skip(DirectBuffer buffer, int offset) {
    return offset + HEADER_LENGTH + getResultLength(buffer, offset);
  }

  public static int getPartitionId(DirectBuffer buffer, int offset) {
    return buffer.getChar(offset);
  }

  public static int getEpoch(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + EPOCH_OFFSET);
  }

  public static long getReleaseTimeNs(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + RELEASE_TIME_OFFSET);
  }

  public static long getSequence(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + SEQUENCE_OFFSET);
  }

  public static long getIndex(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + INDEX_OFFSET);
  }

  public static byte getKind(DirectBuffer buffer, int offset) {
    return buffer.getByte(offset + KIND_OFFSET);
  }

  public static int getEntryLength(DirectBuffer buffer, int offset) {
    return buffer.getChar(offset + ENTRY_LENGTH_OFFSET);
  }

  public static int getResultLength(DirectBuffer buffer, int offset) {
    return buffer.getChar(offset + RESULT_LENGTH_OFFSET);
  }
}
