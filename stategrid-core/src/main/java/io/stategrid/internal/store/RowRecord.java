package io.stategrid.internal.store;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Codec of one row write. The message or file that contains a record carries the format version.
 *
 * <pre>
 * +-------------+--------------+---------------------------+-----------------+-------+
 * | tableId i32 | keyLength u8 | key: i64 if keyLength = 0,| valueLength u16 | value |
 * |             |              | else keyLength bytes      | 0xFFFF = absent |       |
 * +-------------+--------------+---------------------------+-----------------+-------+
 * </pre>
 *
 * <p>Only {@link #isValid} accepts untrusted bytes; the other methods expect valid records.
 */
public final class RowRecord {
  /** The result of {@link #getValueLength} for a delete, or for a key without a value. */
  public static final int ABSENT = 0xFFFF;

  private static final int KEY_LENGTH_OFFSET = 4;
  public static final int KEY_OFFSET = 5;
  private static final int FIXED_LENGTH = KEY_OFFSET + Short.BYTES;

  /** The length of the shortest valid record. */
  public static final int MIN_LENGTH = FIXED_LENGTH + 1;

  /** The length of the longest valid record. */
  public static final int MAX_LENGTH =
      FIXED_LENGTH + RowData.MAX_KEY_LENGTH + RowData.MAX_VALUE_LENGTH;

  private RowRecord() {}

  /** Returns the number of bytes that {@link #encode} writes for {@code row}. */
  public static int getEncodedLength(RowData row) {
    return getEncodedKeyLength(row) + (row.isPresent() ? row.getValueLength() : 0);
  }

  /** Returns the number of bytes that {@link #encodeKey} writes for {@code row}. */
  public static int getEncodedKeyLength(RowData row) {
    return getPrefixLength(row.getKeyLength());
  }

  /** Writes {@code row}, as a delete if it is absent, and returns the end offset. */
  public static int encode(RowData row, MutableDirectBuffer buffer, int offset) {
    return encodePrefix(row, row.getValueLength(), buffer, offset);
  }

  /** Writes {@code row} as {@link #encode} does, with the first {@code valueLength} value bytes. */
  public static int encodePrefix(
      RowData row, int valueLength, MutableDirectBuffer buffer, int offset) {
    int valueOffset = encodeKey(row, buffer, offset);
    if (!row.isPresent()) {
      return valueOffset;
    }
    if (valueLength > RowData.MAX_VALUE_LENGTH) {
      throw new IllegalArgumentException(
          "value length=" + valueLength + " exceeds " + RowData.MAX_VALUE_LENGTH + " bytes");
    }
    buffer.putShort(valueOffset - Short.BYTES, (short) valueLength);
    buffer.putBytes(valueOffset, row.getValueBytes(), 0, valueLength);
    return valueOffset + valueLength;
  }

  /** Appends {@code length} zeros to the value of the record at {@code offset}. */
  public static void padValue(MutableDirectBuffer buffer, int offset, int length) {
    int valueOffset = getValueOffset(buffer, offset);
    int valueLength = getValueLength(buffer, valueOffset);
    buffer.setMemory(valueOffset + valueLength, length, (byte) 0);
    buffer.putShort(valueOffset - Short.BYTES, (short) (valueLength + length));
  }

  /** Writes the table id and key of {@code row} as an absent row, and returns the end offset. */
  public static int encodeKey(RowData row, MutableDirectBuffer buffer, int offset) {
    int keyLength = row.getKeyLength();
    buffer.putInt(offset, row.getTableId());
    buffer.putByte(offset + KEY_LENGTH_OFFSET, (byte) keyLength);
    if (keyLength == 0) {
      buffer.putLong(offset + KEY_OFFSET, row.getLongKey());
    } else {
      buffer.putBytes(offset + KEY_OFFSET, row.getKeyBytes(), 0, keyLength);
    }
    int end = offset + getEncodedKeyLength(row);
    buffer.putShort(end - Short.BYTES, (short) ABSENT);
    return end;
  }

  /** Fills in the table id, key, presence and value of {@code row}, and returns the end offset. */
  public static int decode(DirectBuffer buffer, int offset, RowData row) {
    int valueOffset = decodeKey(buffer, offset, row);
    int valueLength = getValueLength(buffer, valueOffset);
    if (valueLength == ABSENT) {
      row.setAbsent();
      return valueOffset;
    }
    row.setValue(buffer, valueOffset, valueLength);
    return valueOffset + valueLength;
  }

  /** Fills in the table id and key of {@code row}, and returns the offset of the value bytes. */
  public static int decodeKey(DirectBuffer buffer, int offset, RowData row) {
    row.setTableId(getTableId(buffer, offset));
    int keyLength = getKeyLength(buffer, offset);
    if (keyLength == 0) {
      row.setKey(buffer.getLong(offset + KEY_OFFSET));
    } else {
      row.setKey(buffer, offset + KEY_OFFSET, keyLength);
    }
    return offset + getPrefixLength(keyLength);
  }

  /** Returns the offset of the byte key that precedes the value at {@code valueOffset}. */
  static int getByteKeyOffset(int valueOffset, int keyLength) {
    return valueOffset - Short.BYTES - keyLength;
  }

  /** Returns the length of a value that is within {@code buffer}, or {@link Slot#ABSENT}. */
  static int getCheckedValueLength(DirectBuffer buffer, int valueOffset) {
    int valueLength = getValueLength(buffer, valueOffset);
    if (valueLength == ABSENT) {
      return Slot.ABSENT;
    }
    if (valueLength > RowData.MAX_VALUE_LENGTH || valueOffset + valueLength > buffer.capacity()) {
      throw new IllegalArgumentException(
          "the value at valueOffset=" + valueOffset + " has invalid valueLength=" + valueLength);
    }
    return valueLength;
  }

  /** Returns the length of the value at {@code valueOffset}, or {@link #ABSENT}. */
  public static int getValueLength(DirectBuffer buffer, int valueOffset) {
    return Short.toUnsignedInt(buffer.getShort(valueOffset - Short.BYTES));
  }

  public static int getTableId(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset);
  }

  /** Returns the end offset of the record at {@code offset}. */
  public static int skip(DirectBuffer buffer, int offset) {
    int valueOffset = getValueOffset(buffer, offset);
    int valueLength = getValueLength(buffer, valueOffset);
    return valueLength == ABSENT ? valueOffset : valueOffset + valueLength;
  }

  /**
   * Returns a hash of the routing key, and the table id and key of the record at {@code offset}.
   */
  public static long hashKey(long routingKey, DirectBuffer buffer, int offset) {
    int keyLength = getKeyLength(buffer, offset);
    long keyWord = keyLength == 0 ? buffer.getLong(offset + KEY_OFFSET) : 0;
    for (int index = 0; index < keyLength; index++) {
      keyWord = 31 * keyWord + buffer.getByte(offset + KEY_OFFSET + index);
    }
    return KeyHash.getHash(routingKey, keyWord, getTableId(buffer, offset));
  }

  /** Returns whether two records have the same table id and key. */
  public static boolean haveSameKey(
      DirectBuffer first, int firstOffset, DirectBuffer second, int secondOffset) {
    int keyLength = getKeyLength(first, firstOffset);
    boolean isEqual =
        getTableId(first, firstOffset) == getTableId(second, secondOffset)
            && keyLength == getKeyLength(second, secondOffset);
    if (keyLength == 0) {
      return isEqual
          && first.getLong(firstOffset + KEY_OFFSET) == second.getLong(secondOffset + KEY_OFFSET);
    }
    for (int index = KEY_OFFSET; isEqual && index < KEY_OFFSET + keyLength; index++) {
      isEqual = first.getByte(firstOffset + index) == second.getByte(secondOffset + index);
    }
    return isEqual;
  }

  /** Returns whether {@code [offset, limit)} consists of zero or more whole, valid records. */
  public static boolean isValid(DirectBuffer buffer, int offset, int limit) {
    int position = offset;
    while (position >= 0 && position < limit) {
      position = skipChecked(buffer, position, limit);
    }
    return position >= 0 && position == limit;
  }

  /** Returns the end offset of an untrusted record, or -1 if it is invalid or passes the limit. */
  public static int skipChecked(DirectBuffer buffer, int offset, int limit) {
    if (offset < 0 || limit < offset || limit > buffer.capacity() || limit - offset < KEY_OFFSET) {
      return -1;
    }
    int valueOffset = getValueOffset(buffer, offset);
    if (valueOffset - offset > limit - offset) {
      return -1;
    }
    int valueLength = getValueLength(buffer, valueOffset);
    if (valueLength == ABSENT) {
      return valueOffset;
    }
    boolean fits = valueLength <= Math.min(RowData.MAX_VALUE_LENGTH, limit - valueOffset);
    return fits ? valueOffset + valueLength : -1;
  }

  public static int getValueOffset(DirectBuffer buffer, int offset) {
    return offset + getPrefixLength(getKeyLength(buffer, offset));
  }

  public static int getKeyLength(DirectBuffer buffer, int offset) {
    return Byte.toUnsignedInt(buffer.getByte(offset + KEY_LENGTH_OFFSET));
  }

  /** Returns the length of the fields before the value. */
  public static int getPrefixLength(int keyLength) {
    return FIXED_LENGTH + (keyLength == 0 ? Long.BYTES : keyLength);
  }
}
