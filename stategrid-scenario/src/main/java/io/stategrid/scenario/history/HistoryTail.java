package io.stategrid.scenario.history;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Builds the last records of a history: its open updates and the end marker. */
final class HistoryTail {
  static final int NO_ORDINAL = -1;

  private HistoryTail() {}

  /**
   * Encodes the tail.
   *
   * @param completedOrdinal an update to leave out because its completion is already recorded, or
   *     {@link #NO_ORDINAL}
   */
  static byte[] encode(DirectBuffer openUpdates, int completedOrdinal) {
    ExpandableArrayBuffer tail = new ExpandableArrayBuffer();
    int length = 0;
    for (int offset = 0;
        offset + RecordLayout.LENGTH <= openUpdates.capacity();
        offset += RecordLayout.LENGTH) {
      if (openUpdates.getByte(offset + RecordLayout.TYPE) != EventType.NONE.ordinal()
          && openUpdates.getInt(offset + RecordLayout.ORDINAL) != completedOrdinal) {
        tail.putBytes(length, openUpdates, offset, RecordLayout.LENGTH);
        length += RecordLayout.LENGTH;
      }
    }
    tail.putByte(length + RecordLayout.TYPE, (byte) EventType.END.ordinal());
    return Arrays.copyOf(tail.byteArray(), length + RecordLayout.LENGTH);
  }
}
