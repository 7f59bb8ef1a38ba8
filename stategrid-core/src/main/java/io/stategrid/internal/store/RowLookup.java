package io.stategrid.internal.store;

import io.stategrid.internal.jit.OutOfLine;
import java.lang.invoke.VarHandle;

/**
 * Finds the newest visible version of a row in a copy's memory: in the overlay, else in the row's
 * slot, else in its undo chain. It is safe on any thread and any bytes; a {@link CopyReader}
 * decides whether the result counts.
 */
final class RowLookup {
  /** Only a change of the table's structure, or a lap of the overlay's ring, causes another one. */
  static final int MAX_ATTEMPTS = 256;

  /** Ends a walk through memory that is not an undo ring. */
  private static final int MAX_UNDO_STEPS = 1 << 16;

  // The results of a search.
  static final int FOUND = 0;
  static final int NOT_FOUND = 1;
  private static final int NO_ANSWER = 2;
  private static final int RETRY = 3;

  private final PoolMemory memory;
  private final UndoRing undoRing;
  private final PendingRing pendingRing;

  RowLookup(PoolMemory memory, UndoRing undoRing, PendingRing pendingRing) {
    this.memory = memory;
    this.undoRing = undoRing;
    this.pendingRing = pendingRing;
  }

  /**
   * Reads {@code row} from the {@link PartitionRoot} at {@code base}, if it has an answer.
   *
   * @param searchesOverlay may be false only if the overlay has had no visible write of the row
   */
  boolean readRow(
      long base,
      long routingKey,
      RowData row,
      long readTimeNs,
      long baseVersion,
      boolean searchesOverlay) {
    int result;
    int attemptCount = 0;
    do {
      result = searchRow(base, routingKey, row, readTimeNs, baseVersion, searchesOverlay);
    } while (result == RETRY && ++attemptCount < MAX_ATTEMPTS);
    if (result == NOT_FOUND) {
      setUnwritten(row);
    } else if (result != FOUND) {
      return false;
    }
    return row.isPresent()
        ? isPlausibleValue(row)
        : row.getVersion() != Slot.NO_VERSION
            || PartitionRoot.isPurgeVisible(base, readTimeNs, baseVersion);
  }

  /** Fills in a row that has no slot. */
  static void setUnwritten(RowData row) {
    row.setAbsent();
    row.setVersion(Slot.NO_VERSION);
    row.setReleaseTimeNs(Slot.ALWAYS_RELEASED);
  }

  /**
   * Searches {@code queue} for a row that {@link DirectLookup} has located. A delete has no answer.
   */
  @OutOfLine
  int searchOverlay(long queue, long routingKey, RowData row, long readTimeNs, long baseVersion) {
    int result =
        searchOverlay(queue, row.hash, routingKey, row.keyWord, row, readTimeNs, baseVersion);
    return result == FOUND && !isPlausibleValue(row) ? NO_ANSWER : result;
  }

  private static boolean isPlausibleValue(RowData row) {
    return row.isPresent() && row.getValueLength() <= RowData.MAX_VALUE_LENGTH;
  }

  /**
   * Reads the newest complete version in {@code slot}, and returns whether it has an answer. That
   * counts only if the table's structure version is unchanged afterwards.
   */
  boolean readNewestVersion(long slot, int stride, RowData row) {
    return readSlot(slot, stride, row, Long.MAX_VALUE, Long.MIN_VALUE) == FOUND;
  }

  private int searchRow(
      long base,
      long routingKey,
      RowData row,
      long readTimeNs,
      long baseVersion,
      boolean searchesOverlay) {
    long keyWord = KeyHash.getKeyWord(row, memory.getHashSeed());
    long hash = KeyHash.getHash(routingKey, keyWord, memory.getHashSeed());
    long table = PartitionRoot.findTable(memory, base, row.getTableId());
    long structureVersion = 0;
    long segment = 0;
    if (table != TableRoot.NO_TABLE) {
      structureVersion = TableRoot.getStructureVersion(table);
      segment = TableRoot.getSegment(memory, table, RowTable.getPosition(hash));
      // The slot's cache miss overlaps the overlay's, but only later loads of the slot count.
      row.consumeWord(
          Segment.loadHomeLines(Segment.getHomeSlot(memory.getAddress(segment), segment, hash)));
    }
    memory.allowPreemption();
    long queue = PartitionRoot.getQueue(base);
    if (searchesOverlay && PendingRing.mayBeVisible(queue, readTimeNs, baseVersion)) {
      int result = searchOverlay(queue, hash, routingKey, keyWord, row, readTimeNs, baseVersion);
      if (result != NOT_FOUND) {
        return result;
      }
    }
    if (table == TableRoot.NO_TABLE) {
      // A promotion may have created the table meanwhile.
      return PartitionRoot.findTable(memory, base, row.getTableId()) == table ? NOT_FOUND : RETRY;
    }
    long slot = Segment.findSlot(memory, segment, hash, routingKey, keyWord, row);
    int result =
        slot == Segment.NO_SLOT
            ? NOT_FOUND
            : readSlot(slot, Segment.getStride(segment), row, readTimeNs, baseVersion);
    return TableRoot.hasStructureVersion(table, structureVersion) ? result : RETRY;
  }

  private int searchOverlay(
      long queue,
      long hash,
      long routingKey,
      long keyWord,
      RowData row,
      long readTimeNs,
      long baseVersion) {
    long firstLink = PendingRing.getLink(queue);
    if (firstLink == PendingRing.NO_LINK) {
      return NOT_FOUND;
    }
    long record =
        pendingRing.findRecord(firstLink, hash, routingKey, keyWord, row, readTimeNs, baseVersion);
    int result = NOT_FOUND;
    if (record != PendingRing.NO_RECORD) {
      long header = Slot.getHeader(record);
      long valueAddress = PendingRing.getValueAddress(record, header);
      boolean isCopied = copyIfVisible(record, header, valueAddress, row, readTimeNs, baseVersion);
      result = isCopied ? FOUND : RETRY;
    }
    return pendingRing.isIntact(firstLink) ? result : RETRY;
  }

  private int readSlot(long slot, int stride, RowData row, long readTimeNs, long baseVersion) {
    long header = Slot.getHeaderAcquire(slot);
    long valueAddress = Slot.getValueAddress(memory, slot, stride, header);
    boolean isCopied =
        (header & Slot.WRITING) == 0
            && copyIfVisible(slot, header, valueAddress, row, readTimeNs, baseVersion);
    VarHandle.acquireFence();
    long currentHeader = Slot.getHeaderAcquire(slot);
    if (!Slot.isUsed(currentHeader)) {
      return RETRY;
    }
    // If a write overlapped the copy, its undo record was the newest version during this read.
    return isCopied && currentHeader == header
        ? FOUND
        : readUndoChain(Slot.getLink(currentHeader), row, readTimeNs, baseVersion);
  }

  private int readUndoChain(long firstLink, RowData row, long readTimeNs, long baseVersion) {
    long link = firstLink;
    for (int step = 0; step < MAX_UNDO_STEPS; step++) {
      long record = undoRing.getRecord(link);
      long header = Slot.getHeader(record);
      long valueAddress = UndoRing.getValueAddress(record);
      boolean isCopied = copyIfVisible(record, header, valueAddress, row, readTimeNs, baseVersion);
      if (!undoRing.isIntact(link)) {
        return NO_ANSWER;
      }
      if (isCopied) {
        return FOUND;
      }
      link = Slot.getLink(header);
    }
    return NO_ANSWER;
  }

  /** Copies the version in a slot or a ring's record at {@code address}, if it is visible. */
  private boolean copyIfVisible(
      long address,
      long header,
      long valueAddress,
      RowData row,
      long readTimeNs,
      long baseVersion) {
    long version = Slot.getVersion(address);
    long releaseTimeNs = Slot.getReadReleaseTimeNs(address, version, baseVersion);
    if (releaseTimeNs > readTimeNs) {
      return false;
    }
    memory.allowPreemption();
    Slot.copyValue(valueAddress, header, row);
    row.setVersion(version);
    row.setReleaseTimeNs(releaseTimeNs);
    return true;
  }
}
