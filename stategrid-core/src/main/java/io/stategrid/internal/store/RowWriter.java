package io.stategrid.internal.store;

import org.agrona.UnsafeApi;

/**
 * The steps of a {@link RowWrite}. {@link #seekRow} finds its slot, on which the other methods act.
 */
final class RowWriter {
  private final MemoryPool pool;
  private final SegmentRebuilder rebuilder;
  private final RowSweeper sweeper;
  private final RowWrite longKeyWrite;

  /** The key of the write that was last passed to {@link #seekRow}. */
  private final RowData key = new RowData();

  RowWriter(MemoryPool pool) {
    this.pool = pool;
    rebuilder = new SegmentRebuilder(pool);
    sweeper = new RowSweeper(pool, rebuilder);
    longKeyWrite = new RowWrite(pool.getTableRegistry());
    longKeyWrite.releaseTimeNs = Slot.ALWAYS_RELEASED;
  }

  /** Returns a reusable write of a replica's row with a long key, whose slot the caller finds. */
  RowWrite getLongKeyWrite() {
    return longKeyWrite;
  }

  SegmentRebuilder getRebuilder() {
    return rebuilder;
  }

  RowSweeper getSweeper() {
    return sweeper;
  }

  /** Sets the segment of {@code write}, and the slot if its row has one. */
  void seekRow(RowWrite write) {
    if (write.keyLength == 0) {
      key.setKey(write.keyWord);
    } else {
      key.setKey(write.buffer, write.keyOffset, write.keyLength);
    }
    write.segment = write.getTable().getSegment(write.getPosition());
    write.slot =
        Segment.findSlot(pool, write.segment, write.hash, write.routingKey, write.keyWord, key);
  }

  /** Gives the key a slot that reads as never written. */
  void insertSlot(RowWrite write) {
    int keyLength = write.keyLength;
    if (Segment.isFull(pool.getAddress(write.segment), write.segment)
        || write.getStride() < Slot.getMinStride(keyLength)) {
      rebuilder.growSegment(write.getTable(), write.getPosition(), keyLength, write.valueLength);
      write.segment = write.getTable().getSegment(write.getPosition());
    }
    long slot = Segment.claimSlot(pool.getAddress(write.segment), write.segment, write.hash);
    write.slot = slot;
    Slot.setVersion(slot, Slot.NO_VERSION, Slot.ALWAYS_RELEASED);
    Slot.setKey(slot, write.routingKey, write.keyWord);
    if (keyLength != 0) {
      long field = Slot.getKeyField(slot);
      boolean isInline = Slot.isKeyInline(write.getStride(), keyLength);
      long target = isInline ? field : allocateBlock(write, field, keyLength);
      Words.copy(key.getKeyBytes(), target, keyLength);
    }
    pool.allowPreemption();
    Slot.setHeaderRelease(slot, Slot.encodeHeader(keyLength, Slot.ABSENT, 0));
  }

  /** Lets sweeps remove the row once the version of {@code write} is old enough. */
  void markRemovable(RowWrite write) {
    RowSweeper.markRemovable(write.getTable(), pool.getAddress(write.segment), write.version);
  }

  /**
   * Stores the value in the slot. It is the last step of {@code write}.
   *
   * @param linkBits the link and flags of the new header
   */
  void writeSlot(RowWrite write, long linkBits) {
    long slot = write.slot;
    int valueLength = write.valueLength;
    int previousLength = Slot.getValueLength(Slot.getHeader(slot));
    long header = linkBits | Slot.encodeHeader(write.keyLength, valueLength, 0);
    Slot.beginWrite(slot, header, write.version, write.releaseTimeNs);
    boolean isResized = Words.pad(previousLength) != Words.pad(valueLength);
    if (isResized) {
      resizeValue(write, previousLength);
    }
    pool.allowPreemption();
    if (valueLength > 0) {
      long target = Slot.getValueAddress(pool, slot, write.getStride(), header);
      Words.copyUnpadded(write.buffer, write.valueOffset, target, valueLength);
    }
    Slot.setHeaderRelease(slot, header);
    if (valueLength != previousLength) {
      write.getTable().chargeRow(write.keyLength, previousLength, valueLength);
    }
    if (isResized
        && previousLength != Slot.ABSENT
        && valueLength != Slot.ABSENT
        && Segment.countResize(pool.getAddress(write.segment), write.segment)) {
      rebuilder.fitSegment(write.getTable(), write.getPosition());
    }
  }

  /** Removes the row, if it has a slot. It is the last step of {@code write}. */
  void removeSlot(RowWrite write) {
    if (write.slot != Segment.NO_SLOT) {
      sweeper.removeSlot(write.getTable(), write.segment, write.slot);
      sweeper.finishRemovals(write.getTable(), write.getPosition());
    }
  }

  private void resizeValue(RowWrite write, int previousLength) {
    int stride = write.getStride();
    long field = Slot.getValueField(write.slot, stride, write.keyLength);
    long previousOffset = UnsafeApi.getLong(field);
    if (!Slot.isValueInline(stride, write.keyLength, write.valueLength)) {
      allocateBlock(write, field, write.valueLength);
    }
    if (!Slot.isValueInline(stride, write.keyLength, previousLength)) {
      pool.free(previousOffset);
    }
  }

  private long allocateBlock(RowWrite write, long field, int length) {
    Segment.markHasBlocks(pool.getAddress(write.segment));
    return Slot.allocateBlock(pool, field, length);
  }
}
