package io.stategrid.internal.store;

import org.agrona.DirectBuffer;

/** A decoded {@link RowRecord} in a {@link WriteBatch}, and where its row is. Reusable. */
@SuppressWarnings("NullAway.Init") // WriteBatch sets every field before it is read.
final class RowWrite {
  /** The key length of an element that only loads its row. */
  static final int PREFETCH_ONLY = -1;

  private final TableRegistry registry;

  int tableNumber;
  DirectBuffer buffer;
  long routingKey;
  long keyWord;
  long hash;
  int keyLength;
  int valueOffset;

  /** {@link Slot#ABSENT} for a delete. */
  int valueLength;

  long version;
  long releaseTimeNs;

  /** The table's structure version at which {@link #segment} and {@link #slot} were found. */
  long structureVersion;

  long segment;

  /**
   * Until {@link RowWriter#seekRow}, a slot with a matching tag. Can be {@link Segment#NO_SLOT}.
   */
  long slot;

  RowWrite(TableRegistry registry) {
    this.registry = registry;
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
