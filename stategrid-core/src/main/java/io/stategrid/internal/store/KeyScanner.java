package io.stategrid.internal.store;

import java.util.OptionalLong;
import org.agrona.ExpandableArrayBuffer;

/**
 * Lists the keys of a table, by copying those of one segment at a time. A key that has a slot
 * throughout the scan is listed exactly once, and no key is listed twice. Safe on any thread and
 * any bytes.
 */
final class KeyScanner {
  private final PoolMemory memory;
  private final long table;
  private final OptionalLong routingKeyFilter;
  private final RowData scratchKey = new RowData();

  /** Items of the form: routingKey i64, {@link RowRecord} without a value. */
  private final ExpandableArrayBuffer keys;

  private int keysOffset;
  private int keysLimit;
  private int position;
  private long copiedSegment;
  private int copiedLimit;
  private long visitedLength;

  /** Until it is done, this scanner must be the only user of the scratch buffer {@code keys}. */
  KeyScanner(
      PoolMemory memory,
      long table,
      int tableId,
      OptionalLong routingKeyFilter,
      ExpandableArrayBuffer keys) {
    this.keys = keys;
    this.memory = memory;
    this.table = table;
    this.routingKeyFilter = routingKeyFilter;
    scratchKey.setTableId(tableId);
  }

  boolean isDone() {
    return !hasKey() && position >= RowTable.END_POSITION;
  }

  /** Returns whether the segment that was loaded last has a current key. */
  boolean hasKey() {
    return keysOffset < keysLimit;
  }

  /** Sets the table id and key of {@code row} to the current key, and returns its routing key. */
  long getKey(RowData row) {
    RowRecord.decodeKey(keys, keysOffset + Long.BYTES, row);
    return keys.getLong(keysOffset);
  }

  void skipKey() {
    keysOffset = RowRecord.skip(keys, keysOffset + Long.BYTES);
  }

  /** Returns the total length of the segments from which the accepted keys were copied. */
  long getVisitedLength() {
    return visitedLength;
  }

  /** Copies and accepts the next segment's keys. Writer thread only. */
  void loadSegment() {
    copyKeys();
    acceptKeys();
  }

  /** Copies the next segment's keys, with no progress. Returns false if the writer interfered. */
  boolean copyKeys() {
    long structureVersion = TableRoot.getStructureVersion(table);
    long segment = TableRoot.getSegment(memory, table, position);
    memory.allowPreemption();
    long base = memory.getAddress(segment);
    int limit = 0;
    for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
      long slot = Segment.getSlot(base, segment, index);
      long routingKey = Slot.getRoutingKey(slot);
      if (routingKeyFilter.orElse(routingKey) == routingKey) {
        Slot.copyKey(memory, slot, Segment.getStride(segment), scratchKey);
        keys.putLong(limit, routingKey);
        limit = RowRecord.encodeKey(scratchKey, keys, limit + Long.BYTES);
      }
    }
    copiedSegment = segment;
    copiedLimit = limit;
    return TableRoot.hasStructureVersion(table, structureVersion);
  }

  /** Makes the keys of a successful {@link #copyKeys} current. */
  void acceptKeys() {
    keysOffset = 0;
    keysLimit = copiedLimit;
    position = RowTable.getRangeEnd(copiedSegment, position);
    visitedLength += Segment.getLength(copiedSegment);
  }
}
