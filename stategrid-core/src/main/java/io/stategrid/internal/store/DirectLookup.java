package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;

/**
 * The common case of a {@link RowLookup} in a third of its instructions: the visible version is in
 * the row's slot, without blocks, or the row has no slot. It makes the same checks in the same
 * order, and leaves every other case to that class. Safe on any thread and any bytes.
 */
final class DirectLookup {
  private DirectLookup() {}

  /** Notes in {@code row} where the {@link PartitionRoot} at {@code base} has its slot. */
  static void locateRow(PoolMemory memory, long base, long routingKey, RowData row) {
    long seed = memory.getHashSeed();
    long keyWord = KeyHash.getKeyWord(row, seed);
    long hash = KeyHash.getHash(routingKey, keyWord, seed);
    row.keyWord = keyWord;
    row.hash = hash;
    long table = PartitionRoot.findTable(memory, base, row.getTableId());
    if (table == TableRoot.NO_TABLE) {
      row.segment = 0; // It has no slots.
      return;
    }
    row.tableOffset = table - memory.getAddress(0);
    row.structureVersion = TableRoot.getStructureVersion(table);
    long segment = TableRoot.getSegment(memory, table, RowTable.getPosition(hash));
    row.segment = segment;
    row.homeSlotOffset = Segment.getHomeSlot(segment, segment, hash);
  }

  /**
   * Reads the located {@code row} from its slot, after the overlay has had no visible write of it.
   * Returns false if the case is not the common one.
   */
  static boolean tryReadSlot(
      PoolMemory memory,
      long base,
      long routingKey,
      RowData row,
      long readTimeNs,
      long baseVersion) {
    long segment = row.segment;
    int stride = Segment.getStride(segment);
    long slot = memory.getAddress(row.homeSlotOffset);
    long start = memory.getAddress(segment);
    long end = start + Segment.getLength(segment);
    if (slot < start || stride == 0) {
      return false;
    }
    long keyWord = row.keyWord;
    for (; slot < end; slot += stride) {
      long header = Slot.getHeaderAcquire(slot);
      if (Slot.hasKeyWords(slot, routingKey, keyWord)) {
        row.homeSlotOffset = slot - memory.getAddress(0);
        return tryCopySlot(memory, slot, header, stride, row, readTimeNs, baseVersion)
            && isTableUnchanged(memory, row);
      }
      if (header == Slot.EMPTY) {
        RowLookup.setUnwritten(row);
        // Also after a remembered slot: the structure version rises before a removed row returns.
        return isTableUnchanged(memory, row)
            && PartitionRoot.isPurgeVisible(base, readTimeNs, baseVersion);
      }
    }
    return false;
  }

  private static boolean tryCopySlot(
      PoolMemory memory,
      long slot,
      long header,
      int stride,
      RowData row,
      long readTimeNs,
      long baseVersion) {
    int keyLength = row.getKeyLength();
    int valueLength = Slot.getValueLength(header);
    long version = Slot.getVersion(slot);
    long releaseTimeNs = Slot.getReadReleaseTimeNs(slot, version, baseVersion);
    byte[] valueBytes = row.getValueBytes();
    if (!Slot.isComplete(header, keyLength)
        || Integer.compareUnsigned(valueLength, valueBytes.length) > 0
        || Slot.getInlineStride(keyLength, valueLength) > stride
        || releaseTimeNs > readTimeNs
        || (keyLength != 0
            && !Words.areEqual(Slot.getKeyField(slot), row.getKeyBytes(), keyLength))) {
      return false;
    }
    memory.allowPreemption();
    Words.copyValue(Slot.getKeyField(slot) + Words.pad(keyLength), valueBytes, valueLength);
    row.setCopiedVersion(valueLength, version, releaseTimeNs);
    VarHandle.acquireFence();
    return Slot.getHeaderAcquire(slot) == header;
  }

  private static boolean isTableUnchanged(PoolMemory memory, RowData row) {
    return TableRoot.hasStructureVersion(memory.getAddress(row.tableOffset), row.structureVersion);
  }
}
