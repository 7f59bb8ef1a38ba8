package io.stategrid.internal.store;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;

/**
 * Where the row with a long key is that was last read from each table of a replica. A processor
 * mostly writes what it has just read, with the same length, and that write then needs no search.
 * Whatever may move or remove a row of a table must call {@link #forgetRow} for it.
 */
final class LastReadRows {
  private static final int CAPACITY = 16;

  // The words of an element.
  private static final int SHAPE = 0;
  private static final int ROUTING_KEY = 1;
  private static final int KEY = 2;
  private static final int SLOT = 3;
  private static final int VALUE_ADDRESS = 4;
  private static final int WORD_COUNT = 5;

  /** Equals the shape of no write, because a value length has at most 16 bits. */
  private static final long NO_SHAPE = -1;

  private final long[] words = new long[CAPACITY * WORD_COUNT];

  LastReadRows() {
    Arrays.fill(words, NO_SHAPE);
  }

  void rememberRow(long routingKey, RowData row, long slot, long valueAddress) {
    if (row.getKeyLength() == 0 && row.getValueLength() > 0) {
      int index = getIndex(row.getTableId());
      words[index + SHAPE] = getShape(row.getTableId(), row.getValueLength());
      words[index + ROUTING_KEY] = routingKey;
      words[index + KEY] = row.getLongKey();
      words[index + SLOT] = slot;
      words[index + VALUE_ADDRESS] = valueAddress;
    }
  }

  void forgetRow(int tableId) {
    words[getIndex(tableId) + SHAPE] = NO_SHAPE;
  }

  /**
   * Overwrites a remembered row with the {@link RowRecord} at {@code offset} if their keys and
   * lengths are equal, and returns whether it has. {@code version} must not be below the row's.
   */
  boolean tryOverwrite(long routingKey, DirectBuffer buffer, int offset, long version) {
    int tableId = RowRecord.getTableId(buffer, offset);
    int valueOffset = RowRecord.getValueOffset(buffer, offset);
    int valueLength = RowRecord.getValueLength(buffer, valueOffset);
    int index = getIndex(tableId);
    if (words[index + SHAPE] != getShape(tableId, valueLength)
        || words[index + ROUTING_KEY] != routingKey
        || buffer.getByte(offset + 4) != 0
        || words[index + KEY] != buffer.getLong(offset + 5)) {
      return false;
    }
    buffer.boundsCheck(valueOffset, valueLength);
    Slot.setVersion(words[index + SLOT], version, Slot.ALWAYS_RELEASED);
    Words.copyUnpadded(buffer, valueOffset, words[index + VALUE_ADDRESS], valueLength);
    return true;
  }

  private static int getIndex(int tableId) {
    return Hashing.hash(tableId, CAPACITY - 1) * WORD_COUNT;
  }

  private static long getShape(int tableId, int valueLength) {
    return (long) tableId << Integer.SIZE | valueLength;
  }
}
