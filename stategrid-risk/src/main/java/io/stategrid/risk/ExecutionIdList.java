package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.Limits;
import io.stategrid.Row;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The content of one row of {@link ExecutionIds}, with a cursor. Reusable, for one thread.
 *
 * <p>A record has the members of one block that were booked in one window. Its header is little
 * endian: the kind in 2 bits, and then the bits of the block's hash that the bucket does not imply.
 *
 * <pre>
 * SINGLE: | header | member u8 |
 * LIST:   | header | count u8 | 2 to 30 members, each u8 |
 * BITMAP: | header | 1 bit for each of the 256 members |
 * WINDOW: | varint: the kind in 2 bits, and then what the following records add to the window |
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated on the heap.
final class ExecutionIdList {
  static final int HASH_BITS = 57;

  private static final int SINGLE = 0;
  private static final int LIST = 1;
  private static final int BITMAP = 2;
  private static final int WINDOW = 3;
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = 3;
  private static final int BITMAP_LENGTH = 32;
  private static final int MAX_LIST_COUNT = 30;

  /** Holds a base and a delta, which a flush concatenates. */
  private final ByteBuffer buffer =
      ByteBuffer.allocate(2 * Limits.MAX_VALUE_LENGTH + 64).order(ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes = buffer.array();
  private int length;
  private int depth;
  private int headerLength;
  private long remainderMask;

  private int recordOffset;
  private int recordEnd;
  private long window;
  private int recordCount;
  private int extraMemberCount;

  /** Makes this the empty list of a bucket that implies the low {@code depth} bits of a hash. */
  void clearRecords(int depth) {
    this.depth = depth;
    headerLength = Math.ceilDiv(KIND_BITS + HASH_BITS - depth, Byte.SIZE);
    remainderMask = ((1L << (HASH_BITS - depth)) - 1) << KIND_BITS;
    length = 0;
    rewindCursor();
  }

  <T> void loadRecords(Row<T> row, BytesField<T> field, int depth) {
    clearRecords(depth);
    length = row.copyBytes(field, bytes, 0);
  }

  <T> void storeRecords(Row<T> row, BytesField<T> field) {
    row.setBytes(field, bytes, 0, length);
  }

  void rewindCursor() {
    recordEnd = 0;
    window = 0;
    recordCount = 0;
    extraMemberCount = 0;
  }

  int getLength() {
    return length;
  }

  /** Returns the number of records that the cursor has passed, or that were appended. */
  int getRecordCount() {
    return recordCount;
  }

  /** Returns a lower bound of the members of those records. */
  int getMemberCount() {
    return recordCount + extraMemberCount;
  }

  long getWindow() {
    return window;
  }

  /** Returns the hash of the current record, with zeros for the bits that the bucket implies. */
  long getHash() {
    return (buffer.getLong(recordOffset) & remainderMask) >>> KIND_BITS << depth;
  }

  boolean seekNextRecord() {
    return seekRecord(0, 0);
  }

  /** Moves to the next record of the block with {@code hash}, or to the end. */
  boolean seekBlock(long hash) {
    return seekRecord(hash >>> depth << KIND_BITS, remainderMask);
  }

  boolean hasMember(int member) {
    int offset = recordOffset + headerLength;
    int kind = bytes[recordOffset] & KIND_MASK;
    if (kind == BITMAP) {
      return (bytes[offset + (member >> 3)] >> (member & 7) & 1) != 0;
    }
    for (offset += kind == LIST ? 1 : 0; offset < recordEnd; offset++) {
      if (bytes[offset] == (byte) member) {
        return true;
      }
    }
    return false;
  }

  /** Adds a member that the current record lacks. The cursor is invalid afterwards. */
  void addMember(int member) {
    int offset = recordOffset + headerLength;
    int kind = bytes[recordOffset] & KIND_MASK;
    if (kind == BITMAP) {
      setBit(offset, member);
    } else if (kind == SINGLE) {
      growRecord(LIST, 2);
      bytes[offset + 1] = bytes[offset];
      bytes[offset + 2] = (byte) member;
      bytes[offset] = 2;
    } else if (bytes[offset] < MAX_LIST_COUNT) {
      growRecord(LIST, 1);
      bytes[recordEnd] = (byte) member;
      bytes[offset]++;
    } else {
      growRecord(BITMAP, BITMAP_LENGTH - 1 - MAX_LIST_COUNT);
      // The unused end of the buffer holds the list meanwhile.
      System.arraycopy(bytes, offset + 1, bytes, length, MAX_LIST_COUNT);
      Arrays.fill(bytes, offset, offset + BITMAP_LENGTH, (byte) 0);
      for (int index = 0; index < MAX_LIST_COUNT; index++) {
        setBit(offset, bytes[length + index] & 0xFF);
      }
      setBit(offset, member);
    }
  }

  /** Appends a record. The cursor must be at the end. */
  void appendMember(long hash, long newWindow, int member) {
    appendHeader(hash, newWindow, SINGLE);
    bytes[length++] = (byte) member;
  }

  /** Appends the current record of {@code source}. The cursor must be at the end. */
  void appendRecord(ExecutionIdList source) {
    appendHeader(source.getHash(), source.window, source.bytes[source.recordOffset] & KIND_MASK);
    for (int offset = source.recordOffset + source.headerLength; offset < source.recordEnd; ) {
      bytes[length++] = source.bytes[offset++];
    }
  }

  private boolean seekRecord(long expectedHeader, long mask) {
    int offset = recordEnd;
    int count = recordCount;
    boolean isFound = false;
    while (offset < length) {
      long header = buffer.getLong(offset);
      int kind = (int) header & KIND_MASK;
      int endOffset = offset + headerLength + 1;
      if (kind == WINDOW) {
        window += Varints.getValue(buffer.position(offset)) >> KIND_BITS;
        offset = buffer.position();
        continue;
      }
      if (kind != SINGLE) {
        int extraLength = kind == LIST ? bytes[endOffset - 1] : BITMAP_LENGTH - 1;
        extraMemberCount += extraLength - 1;
        endOffset += extraLength;
      }
      count++;
      if ((header & mask) == expectedHeader) {
        recordOffset = offset;
        offset = endOffset;
        isFound = true;
        break;
      }
      offset = endOffset;
    }
    recordEnd = offset;
    recordCount = count;
    return isFound;
  }

  private void appendHeader(long hash, long newWindow, int kind) {
    if (newWindow != window) {
      Varints.putValue(buffer.position(length), (newWindow - window) << KIND_BITS | WINDOW);
      length = buffer.position();
      window = newWindow;
    }
    buffer.putLong(length, hash >>> depth << KIND_BITS | kind);
    length += headerLength;
    recordCount++;
  }

  private void growRecord(int kind, int extraLength) {
    System.arraycopy(bytes, recordEnd, bytes, recordEnd + extraLength, length - recordEnd);
    length += extraLength;
    bytes[recordOffset] = (byte) ((bytes[recordOffset] & ~KIND_MASK) | kind);
  }

  private void setBit(int bitmapOffset, int member) {
    bytes[bitmapOffset + (member >> 3)] |= (byte) (1 << (member & 7));
  }
}
