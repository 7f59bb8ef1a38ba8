package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;

/**
 * Finds the newest visible version of a row in a copy's memory. It is safe on any thread and any
 * bytes; a {@link CopyReader} decides whether the result counts.
 */
final class RowLookup {
  /** Only a change of the table's structure during an attempt causes another one. */
  static final int MAX_ATTEMPTS = 256;

  /** Ends a walk through memory that is not an undo ring. */
  private static final int MAX_UNDO_STEPS = 1 << 16;

  private final PoolMemory memory;
  private final UndoRing undoRing;

  RowLookup(PoolMemory memory, UndoRing undoRing) {
    this.memory = memory;
    this.undoRing = undoRing;
  }

  /** Reads {@code row} from the {@link PartitionRoot} at {@code base}, if it has an answer. */
  boolean readRow(long base, long routingKey, RowData row, long readTimeNs, long baseVersion) {
    long table = PartitionRoot.findTable(memory, base, row.getTableId());
    if (table == TableRoot.NO_TABLE) {
      setNeverWritten(row);
    } else if (!searchTable(table, routingKey, row, readTimeNs, baseVersion)) {
      return false;
    }
    return row.isPresent()
        ? row.getValueLength() <= RowData.MAX_VALUE_LENGTH
        : row.getVersion() != Slot.NO_VERSION
            || PartitionRoot.isPurgeVisible(base, readTimeNs, baseVersion);
  }

  void prefetchRow(long base, long routingKey, RowData row) {
    long table = PartitionRoot.findTable(memory, base, row.getTableId());
    if (table != TableRoot.NO_TABLE) {
      long hash = KeyHash.getHash(routingKey, row, memory.getHashSeed());
      long segment = TableRoot.getSegment(memory, table, RowTable.getPosition(hash));
      Segment.prefetchHomeSlot(memory, segment, hash, row);
    }
  }

  /**
   * Reads the row in {@code slot}, and returns whether it has an answer. That counts only if the
   * table's structure version is unchanged afterwards.
   */
  boolean readSlot(long slot, int stride, RowData row, long readTimeNs, long baseVersion) {
    long header = Slot.getHeaderAcquire(slot);
    long valueAddress = Slot.getValueAddress(memory, slot, stride, header);
    boolean isCopied =
        (header & Slot.WRITING) == 0
            && copyIfVisible(slot, header, valueAddress, row, readTimeNs, baseVersion);
    VarHandle.acquireFence();
    long currentHeader = Slot.getHeaderAcquire(slot);
    // If a write overlapped the copy, its undo record was the newest version during this read.
    return (isCopied && currentHeader == header)
        || readUndoChain(Slot.getLink(currentHeader), row, readTimeNs, baseVersion);
  }

  private boolean searchTable(
      long table, long routingKey, RowData row, long readTimeNs, long baseVersion) {
    long keyWord = KeyHash.getKeyWord(row, memory.getHashSeed());
    long hash = KeyHash.getHash(routingKey, keyWord, memory.getHashSeed());
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      long structureVersion = TableRoot.getStructureVersion(table);
      long segment = TableRoot.getSegment(memory, table, RowTable.getPosition(hash));
      memory.allowPreemption();
      Segment.prefetchHomeSlot(memory, segment, hash, row);
      long slot = Segment.findSlot(memory, segment, hash, routingKey, keyWord, row);
      boolean hasAnswer = true;
      if (slot == Segment.NO_SLOT) {
        setNeverWritten(row);
      } else {
        hasAnswer = readSlot(slot, Segment.getStride(segment), row, readTimeNs, baseVersion);
      }
      if (TableRoot.hasStructureVersion(table, structureVersion)) {
        return hasAnswer;
      }
    }
    return false;
  }

  private boolean readUndoChain(long firstLink, RowData row, long readTimeNs, long baseVersion) {
    long link = firstLink;
    for (int step = 0; step < MAX_UNDO_STEPS; step++) {
      long record = undoRing.getRecord(link);
      long header = Slot.getHeader(record);
      long valueAddress = UndoRing.getValueAddress(record);
      boolean isCopied = copyIfVisible(record, header, valueAddress, row, readTimeNs, baseVersion);
      if (!undoRing.isIntact(link)) {
        return false;
      }
      if (isCopied) {
        return true;
      }
      link = Slot.getLink(header);
    }
    return false;
  }

  /** Copies the version in a slot or an undo record at {@code address}, if it is visible. */
  private boolean copyIfVisible(
      long address,
      long header,
      long valueAddress,
      RowData row,
      long readTimeNs,
      long baseVersion) {
    long version = Slot.getVersion(address);
    long releaseTimeNs =
        version <= baseVersion ? Slot.ALWAYS_RELEASED : Slot.getReleaseTimeNs(address);
    if (releaseTimeNs > readTimeNs) {
      return false;
    }
    memory.allowPreemption();
    Slot.copyValue(valueAddress, header, row);
    row.setVersion(version);
    row.setReleaseTimeNs(releaseTimeNs);
    return true;
  }

  private static void setNeverWritten(RowData row) {
    row.setAbsent();
    row.setVersion(Slot.NO_VERSION);
    row.setReleaseTimeNs(Slot.ALWAYS_RELEASED);
  }
}
