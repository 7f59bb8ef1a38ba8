package io.stategrid.internal.store;

import org.agrona.DirectBuffer;

/** A decoded {@link RowRecord} in a {@link WriteBatch}, and where its row is. Reusable. */
@SuppressWarnings("NullAway.Init") // WriteBatch sets every field before it is read.
final class RowWrite {
  private final TableRegistry registry;

  int tableNumber;
  DirectBuffer buffer;
  long routingKey;
  long keyWord;
  long hash;
  int keyLength;
  int keyOffset;
  int valueOffset;

  /** {@link Slot#ABSENT} for a delete. */
  int valueLength;

  long version;
  long releaseTimeNs;

  long segment;

  /** Can be {@link Segment#NO_SLOT}. */
  long slot;

  RowWrite(TableRegistry registry) {
    this.registry = registry;
  }

  @SuppressWarnings("ReferenceEquality")
  void setValue(DirectBuffer buffer, int valueOffset, int valueLength, long version) {
    if (this.buffer != buffer) { // Saves the collector's barrier.
      this.buffer = buffer;
    }
    this.valueOffset = valueOffset;
    this.valueLength = valueLength;
    this.version = version;
  }

  RowTable getTable() {
    return registry.getTable(tableNumber);
  }

  boolean isDelete() {
    return valueLength == Slot.ABSENT;
  }

  int getStride() {
    return Segment.getStride(segment);
  }

  int getPosition() {
    return RowTable.getPosition(hash);
  }
}
