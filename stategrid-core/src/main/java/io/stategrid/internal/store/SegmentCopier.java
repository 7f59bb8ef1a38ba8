package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;
import org.agrona.collections.LongArrayList;

/**
 * Copies a {@link Segment} from another writer's mapping into a new one of the same capacity,
 * without older versions. The source may change meanwhile and may hold any bytes, so everything
 * that the target's writer relies on is checked or recomputed.
 */
final class SegmentCopier {
  /** The result of a copy that has failed. */
  static final long NO_SEGMENT = 0;

  private final PoolMemory source;
  private final RowLookup sourceLookup;
  private final MemoryPool pool;
  private final UndoRing undoRing;
  private final RowData row = new RowData();

  /** The offsets of the last copy's segment and blocks. */
  private final LongArrayList allocations = new LongArrayList();

  private long rowBytes;
  private long copiedLength;

  SegmentCopier(CopyReader source, CopyMemory target) {
    this.source = source.getMemory();
    sourceLookup = source.getLookup();
    pool = target.getPool();
    undoRing = target.getUndoRing();
  }

  /**
   * Returns a copy of {@code segment}, or {@link #NO_SEGMENT}. It counts only if the source table's
   * structure version is unchanged afterwards; otherwise {@link #discardCopy} must follow.
   */
  long copySegment(long segment) {
    allocations.clear();
    rowBytes = 0;
    copiedLength = Segment.getLength(segment);
    int stride = Segment.getStride(segment);
    if (stride < Slot.getMinStride(0) || stride > SegmentRebuilder.MAX_STRIDE) {
      return NO_SEGMENT;
    }
    long copy =
        Segment.allocate(pool, Segment.getCapacity(segment), stride, Segment.getDepth(segment));
    allocations.addLong(copy);
    long sourceBase = source.getAddress(segment);
    long base = pool.getAddress(copy);
    long link = undoRing.getOverwrittenLink();
    long minTombstoneVersion = Long.MAX_VALUE;
    for (int index = -1; (index = Segment.findRowIndex(sourceBase, segment, index + 1)) >= 0; ) {
      if (Segment.isFull(base, copy)) {
        return NO_SEGMENT;
      }
      long sourceSlot = Segment.getSlot(sourceBase, segment, index);
      // The same index would hide a row that was inserted after its empty predecessor was copied.
      long hash =
          KeyHash.getHash(
              Slot.getRoutingKey(sourceSlot), Slot.getKeyWord(sourceSlot), pool.getHashSeed());
      long slot = Segment.claimSlot(base, copy, hash);
      if (!copyInlineSlot(sourceSlot, slot, stride, link)
          && !copyFields(sourceSlot, slot, stride, link)) {
        return NO_SEGMENT;
      }
      long header = Slot.getHeader(slot);
      rowBytes += RowCharge.computeBytes(Slot.getKeyLength(header), Slot.getValueLength(header));
      if (Slot.getValueLength(header) == Slot.ABSENT) {
        minTombstoneVersion = Math.min(minTombstoneVersion, Slot.getVersion(slot));
      }
    }
    Segment.setMinRemovableVersion(base, minTombstoneVersion);
    if (allocations.size() > 1) {
      Segment.markHasBlocks(base);
    }
    return copy;
  }

  /** Frees what the last {@link #copySegment} has allocated. */
  void discardCopy() {
    for (int index = 0; index < allocations.size(); index++) {
      pool.free(allocations.getLong(index));
    }
  }

  /** Returns the sum of the {@link RowCharge}s in the last copy. */
  long getRowBytes() {
    return rowBytes;
  }

  /** Returns the length of the last copy's segment and blocks. */
  long getCopiedLength() {
    return copiedLength;
  }

  /** Returns false if the row has a block, or a write overlapped the copy. */
  private boolean copyInlineSlot(long sourceSlot, long slot, int stride, long link) {
    long header = Slot.getHeaderAcquire(sourceSlot);
    Words.copy(sourceSlot, slot, stride);
    source.allowPreemption();
    VarHandle.acquireFence();
    int keyLength = Slot.getKeyLength(header);
    int valueLength = Slot.getValueLength(header);
    Slot.setHeaderRelease(slot, Slot.replaceLink(header & ~Slot.SAME_RELEASE, link));
    return Slot.getHeaderAcquire(sourceSlot) == header
        && Slot.isUsed(header)
        && (header & Slot.WRITING) == 0
        && Slot.getInlineStride(keyLength, valueLength) <= stride;
  }

  /** Completes a slot whose key fields {@link #copyInlineSlot} has copied. */
  private boolean copyFields(long sourceSlot, long slot, int stride, long link) {
    int keyLength = Slot.getKeyLength(Slot.getHeader(slot));
    if (stride < Slot.getMinStride(keyLength)
        || !sourceLookup.readNewestVersion(sourceSlot, stride, row)
        || row.getValueLength() > RowData.MAX_VALUE_LENGTH) {
      return false;
    }
    int valueLength = row.isPresent() ? row.getValueLength() : Slot.ABSENT;
    Slot.setHeaderRelease(slot, Slot.encodeHeader(keyLength, valueLength, link));
    Slot.setVersion(slot, row.getVersion(), row.getReleaseTimeNs());
    if (!Slot.isKeyInline(stride, keyLength)) {
      long keyAddress = Slot.getKeyAddress(source, sourceSlot, stride, keyLength);
      Words.copy(keyAddress, allocateBlock(Slot.getKeyField(slot), keyLength), keyLength);
    }
    long field = Slot.getValueField(slot, stride, keyLength);
    boolean isInline = Slot.isValueInline(stride, keyLength, valueLength);
    long valueAddress = isInline ? field : allocateBlock(field, valueLength);
    Words.copy(row.getValueBytes(), valueAddress, valueLength);
    return true;
  }

  private long allocateBlock(long field, int length) {
    long address = Slot.allocateBlock(pool, field, length);
    allocations.addLong(address - pool.getAddress(0));
    copiedLength += length;
    return address;
  }
}
