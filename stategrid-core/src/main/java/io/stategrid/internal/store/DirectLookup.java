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
   * The row remembers its slot for {@code readerId}. Returns false if the case is not the common
   * one; the caller must then clear that location.
   */
  static boolean tryReadSlot(
      PoolMemory memory,
      long base,
      long routingKey,
      RowData row,
      long readTimeNs,
      long baseVersion,
      long readerId) {
    long segment = row.segment;
    int stride = Segment.getStride(segment);
    long poolAddress = memory.getAddress(0);
    long slot = memory.getAddress(row.homeSlotOffset);
    long start = memory.getAddress(segment);
    long end = start + Segment.getLength(segment);
    long table = memory.getAddress(row.tableOffset);
    long keyWord = row.keyWord;
    if (slot < start || slot >= end || stride == 0) {
      return false;
    }
    long header = Slot.getHeaderAcquire(slot);
    while (!Slot.hasKeyWords(slot, routingKey, keyWord)) {
      if (header == Slot.EMPTY) {
        RowLookup.setUnwritten(row);
        // Also after a remembered slot: the structure version rises before a removed row returns.
        return TableRoot.hasStructureVersion(table, row.structureVersion)
            && PartitionRoot.isPurgeVisible(base, readTimeNs, baseVersion);
      }
      slot += stride;
      if (slot >= end) {
        return false;
      }
      header = Slot.getHeaderAcquire(slot);
    }
    row.homeSlotOffset = slot - poolAddress;
    row.slotReaderId = readerId;
    return tryCopySlot(memory, slot, header, stride, row, readTimeNs, baseVersion)
        && TableRoot.hasStructureVersion(table, row.structureVersion);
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
    long valueField = Slot.getKeyField(slot);
    if (keyLength != 0) {
      if (!Slot.isKeyInline(stride, keyLength)
          || !Words.areEqual(valueField, row.getKeyBytes(), keyLength)) {
        return false;
      }
      valueField += Words.pad(keyLength);
    }
    int valueLength = Slot.getCompleteValueLength(header, keyLength);
    long version = Slot.getVersion(slot);
    long releaseTimeNs = Slot.getReadReleaseTimeNs(slot, version, baseVersion);
    byte[] valueBytes = row.getValueBytes();
    if (Integer.compareUnsigned(valueLength, valueBytes.length) > 0
        || valueField + valueLength > slot + stride
        || releaseTimeNs > readTimeNs) {
      return false;
    }
    memory.allowPreemption();
    Words.copyValue(valueField, valueBytes, valueLength);
    row.setCopiedVersion(valueLength, version, releaseTimeNs);
    VarHandle.acquireFence();
    return Slot.getHeaderAcquire(slot) == header;
  }
}
