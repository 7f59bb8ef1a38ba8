package io.stategrid.risk;

import io.stategrid.Limits;
import io.stategrid.Row;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The fills in one row of {@link ExecutionBuckets}, in booking order, with a cursor. Reusable, for
 * one thread. An entry has the bits of the id's hash that its bucket does not imply.
 *
 * <pre>
 * entry:  | the top 6 bits of the hash, side: 1 bit, 0 | its other bits, little endian |
 * window: | varint: what the following entries add to the window, 1 |
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated on the heap.
final class BucketEntries {
  private static final int LOW_BIT_COUNT = Long.SIZE - 6;

  /** Holds a base and a delta, which a flush concatenates. */
  private final ByteBuffer buffer =
      ByteBuffer.allocate(2 * Limits.MAX_VALUE_LENGTH + 64).order(ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes = buffer.array();
  private int length;
  private int depth;
  private int entryLength;
  private long lowMask;

  /** The end of the current entry. */
  private int endOffset;

  private long window;

  /** Makes this the empty list of a bucket that implies the low {@code depth} bits of a hash. */
  void clearEntries(int depth) {
    this.depth = depth;
    entryLength = 1 + Math.ceilDiv(LOW_BIT_COUNT - depth, Byte.SIZE);
    lowMask = (1L << (LOW_BIT_COUNT - depth)) - 1;
    length = 0;
    rewindCursor();
  }

  void loadEntries(Row<Execution> row, int depth) {
    clearEntries(depth);
    length = row.copyBytes(Execution.CONTENT, bytes, 0);
  }

  void storeEntries(Row<Execution> row) {
    row.setBytes(Execution.CONTENT, bytes, 0, length);
  }

  void rewindCursor() {
    endOffset = 0;
    window = 0;
  }

  int getLength() {
    return length;
  }

  int getEntryLength() {
    return entryLength;
  }

  long getWindow() {
    return window;
  }

  /** Returns the current entry's hash, with zeros for the bits that the bucket implies. */
  long getHash() {
    int offset = endOffset - entryLength;
    return (long) (bytes[offset] >> 2) << LOW_BIT_COUNT
        | (buffer.getLong(offset + 1) & lowMask) << depth;
  }

  int getSide() {
    return bytes[endOffset - entryLength] >> 1 & 1;
  }

  boolean seekNextEntry() {
    return seekEntry(0, 0, 0, 0);
  }

  /** Moves to the next entry of a fill, or to the end. */
  boolean seekFill(long hash, int side) {
    return seekEntry(encodeFirstByte(hash, side), -1, hash >>> depth & lowMask, lowMask);
  }

  /** The cursor must be at the end. */
  void appendEntry(long hash, int side, long newWindow) {
    if (newWindow != window) {
      Varints.putValue(buffer.position(length), (newWindow - window) << 1 | 1);
      length = buffer.position();
      window = newWindow;
    }
    bytes[length] = encodeFirstByte(hash, side);
    buffer.putLong(length + 1, hash >>> depth & lowMask);
    length += entryLength;
  }

  private boolean seekEntry(int firstByte, int firstByteMask, long lowBits, long lowBitMask) {
    int offset = endOffset;
    while (offset < length) {
      if ((bytes[offset] & 1) != 0) {
        window += Varints.getValue(buffer.position(offset)) >> 1;
        offset = buffer.position();
      } else if ((bytes[offset] & firstByteMask) == firstByte
          && (buffer.getLong(offset + 1) & lowBitMask) == lowBits) {
        endOffset = offset + entryLength;
        return true;
      } else {
        offset += entryLength;
      }
    }
    endOffset = offset;
    return false;
  }

  private static byte encodeFirstByte(long hash, int side) {
    return (byte) (hash >>> LOW_BIT_COUNT << 2 | side << 1);
  }
}
