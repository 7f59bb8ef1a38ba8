package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getByte;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putByte;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import org.agrona.UnsafeApi;

/**
 * Accessors of one block of {@link PackedRows}. A {@code block} is an address. {@link
 * PackedRowCodec} defines the records, which grow upwards, and the templates, which grow downwards.
 *
 * <pre>
 * | baseVersion i64 | maxVersion i64 | recordsEnd i32 | templatesLength i32 |
 * | liveCount i32 | deadCount i32 | liveRecordBytes i32 | liveItemBytes i32 |
 * | records ... | free space | ... templates |
 * </pre>
 */
final class PackedBlock {
  static final int FIRST_RECORD_OFFSET = 40;

  /** In the first byte of a record whose row has been deleted or written again. */
  private static final int DEAD = 0x80;

  private static final int MAX_VERSION_OFFSET = 8;
  private static final int RECORDS_END_OFFSET = 16;
  private static final int TEMPLATES_LENGTH_OFFSET = 20;
  private static final int LIVE_COUNT_OFFSET = 24;
  private static final int DEAD_COUNT_OFFSET = 28;
  private static final int LIVE_RECORD_BYTES_OFFSET = 32;
  private static final int LIVE_ITEM_BYTES_OFFSET = 36;

  private PackedBlock() {}

  static void initialize(long block, long baseVersion) {
    UnsafeApi.setMemory(block, FIRST_RECORD_OFFSET, (byte) 0);
    putLong(block, baseVersion);
    putLong(block + MAX_VERSION_OFFSET, baseVersion);
    putInt(block + RECORDS_END_OFFSET, FIRST_RECORD_OFFSET);
  }

  static long getBaseVersion(long block) {
    return getLong(block);
  }

  static long getMaxVersion(long block) {
    return getLong(block + MAX_VERSION_OFFSET);
  }

  static int getRecordsEnd(long block) {
    return getInt(block + RECORDS_END_OFFSET);
  }

  static int getTemplatesLength(long block) {
    return getInt(block + TEMPLATES_LENGTH_OFFSET);
  }

  static void setTemplatesLength(long block, int length) {
    putInt(block + TEMPLATES_LENGTH_OFFSET, length);
  }

  static int getLiveCount(long block) {
    return getInt(block + LIVE_COUNT_OFFSET);
  }

  static int getDeadCount(long block) {
    return getInt(block + DEAD_COUNT_OFFSET);
  }

  static int getLiveRecordBytes(long block) {
    return getInt(block + LIVE_RECORD_BYTES_OFFSET);
  }

  /** Returns the length of the items that a {@link RowCursor} would write for the live records. */
  static int getLiveItemBytes(long block) {
    return getInt(block + LIVE_ITEM_BYTES_OFFSET);
  }

  static boolean isDead(long block, int recordOffset) {
    return (getByte(block + recordOffset) & DEAD) != 0;
  }

  /** Includes the record that has been written at the end of the records. */
  static void addRecord(long block, int recordLength, int itemLength, long version) {
    putLong(block + MAX_VERSION_OFFSET, Math.max(getMaxVersion(block), version));
    addToCounter(block + RECORDS_END_OFFSET, recordLength);
    countLiveRecord(block, 1, recordLength, itemLength);
  }

  static void markDead(long block, int recordOffset, int recordLength, int itemLength) {
    putByte(block + recordOffset, (byte) (getByte(block + recordOffset) | DEAD));
    addToCounter(block + DEAD_COUNT_OFFSET, 1);
    countLiveRecord(block, -1, recordLength, itemLength);
  }

  private static void countLiveRecord(long block, int sign, int recordLength, int itemLength) {
    addToCounter(block + LIVE_COUNT_OFFSET, sign);
    addToCounter(block + LIVE_RECORD_BYTES_OFFSET, sign * recordLength);
    addToCounter(block + LIVE_ITEM_BYTES_OFFSET, sign * itemLength);
  }

  private static void addToCounter(long address, int delta) {
    putInt(address, getInt(address) + delta);
  }
}
