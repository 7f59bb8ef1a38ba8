package io.stategrid.risk;

import io.stategrid.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The fills in one row of {@link ExecutionStreams}, by ascending ordinal, with a cursor. Reusable,
 * for one thread. An entry is up to three varints; it omits what equals the previous entry's. Zero
 * bytes may follow the last entry.
 *
 * <pre>
 * | increase of the ordinal, side: 1 bit, whether more follows: 1 bit |
 * | position number, whether more follows: 1 bit |
 * | increase of the window |
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated on the heap.
final class StreamEntries {
  private static final int CAPACITY = 2048;

  private final ByteBuffer buffer = ByteBuffer.allocate(CAPACITY);
  private int length;
  private int entryCount;
  private long ordinal;
  private int positionNumber;
  private int side;
  private long window;

  void clearEntries() {
    buffer.clear();
    length = 0;
    entryCount = 0;
    ordinal = -1;
    positionNumber = 0;
    window = 0;
  }

  void loadEntries(Row<Execution> row) {
    clearEntries();
    length = row.copyBytes(Execution.CONTENT, buffer.array(), 0);
  }

  /** The cursor must be at the last entry. */
  void storeEntries(Row<Execution> row, int minLength) {
    int paddedLength = Math.max(length, minLength);
    Arrays.fill(buffer.array(), length, paddedLength, (byte) 0);
    row.setBytes(Execution.CONTENT, buffer.array(), 0, paddedLength);
  }

  /** The cursor must be at the last entry. */
  int getLength() {
    return length;
  }

  /** Returns how many stored entries the cursor has read. */
  int getEntryCount() {
    return entryCount;
  }

  /** Returns the current entry's ordinal, or -1 before the first. */
  long getOrdinal() {
    return ordinal;
  }

  long getWindow() {
    return window;
  }

  boolean hasLeg(int expectedPositionNumber, int expectedSide) {
    return positionNumber == expectedPositionNumber && side == expectedSide;
  }

  boolean seekNextEntry() {
    if (buffer.position() == length || buffer.get(buffer.position()) == 0) {
      length = buffer.position();
      return false;
    }
    entryCount++;
    long word = Varints.getValue(buffer);
    ordinal += word >> 2;
    side = (int) word >> 1 & 1;
    if ((word & 1) != 0) {
      word = Varints.getValue(buffer);
      positionNumber = (int) (word >> 1);
      if ((word & 1) != 0) {
        window += Varints.getValue(buffer);
      }
    }
    return true;
  }

  /** Moves up to {@code expectedOrdinal} or to the last entry, and returns whether it is there. */
  boolean seekOrdinal(long expectedOrdinal) {
    while (ordinal < expectedOrdinal) {
      if (!seekNextEntry()) {
        return false;
      }
    }
    return ordinal == expectedOrdinal;
  }

  /** Appends the current entry of {@code source}. */
  void appendEntry(StreamEntries source) {
    appendEntry(source.ordinal, source.positionNumber, source.side, source.window);
  }

  /** The cursor must be at the last entry. */
  void appendEntry(long newOrdinal, int newPositionNumber, int newSide, long newWindow) {
    boolean hasWindow = newWindow != window;
    boolean hasPosition = hasWindow || newPositionNumber != positionNumber;
    Varints.putValue(buffer, (newOrdinal - ordinal) << 2 | newSide << 1 | (hasPosition ? 1 : 0));
    if (hasPosition) {
      Varints.putValue(buffer, (long) newPositionNumber << 1 | (hasWindow ? 1 : 0));
    }
    if (hasWindow) {
      Varints.putValue(buffer, newWindow - window);
    }
    length = buffer.position();
    ordinal = newOrdinal;
    positionNumber = newPositionNumber;
    side = newSide;
    window = newWindow;
  }
}
