package io.stategrid.internal.store;

import java.util.OptionalLong;
import org.agrona.ExpandableArrayBuffer;

/**
 * Lists the keys of a table, by copying those of one segment at a time. A key that has a slot
 * throughout the scan is listed exactly once, and no key is listed twice. Usable on any thread.
 */
final class KeyScanner {
  private final MemoryPool pool;
  private final RowTable table;
  private final OptionalLong routingKeyFilter;
  private final RowData scratchKey = new RowData();

  /** Items of the form: routingKey i64, {@link RowRecord} without a value. */
  private final ExpandableArrayBuffer keys;

  private int keysOffset;
  private int keysLimit;
  private int position;

  /** Until it is done, this scanner must be the only user of the scratch buffer {@code keys}. */
  KeyScanner(
      MemoryPool pool, RowTable table, OptionalLong routingKeyFilter, ExpandableArrayBuffer keys) {
    this.keys = keys;
    this.pool = pool;
    this.table = table;
    this.routingKeyFilter = routingKeyFilter;
    scratchKey.setTableId(table.getTableId());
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

  /** Copies the next segment's keys. Returns false, with no progress, if the writer interfered. */
  boolean tryLoadSegment() {
    long structureVersion = table.getStructureVersion();
    long segment = table.getSegment(position);
    long base = pool.getAddress(segment);
    int limit = 0;
    for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
      long slot = Segment.getSlot(base, segment, index);
      long routingKey = Slot.getRoutingKey(slot);
      if (routingKeyFilter.orElse(routingKey) == routingKey) {
        loadKey(slot, Segment.getStride(segment));
        keys.putLong(limit, routingKey);
        limit = RowRecord.encodeKey(scratchKey, keys, limit + Long.BYTES);
      }
    }
    if (!table.hasStructureVersion(structureVersion)) {
      return false;
    }
    keysOffset = 0;
    keysLimit = limit;
    position = RowTable.getRangeEnd(segment, position);
    return true;
  }

  private void loadKey(long slot, int stride) {
    int keyLength = Slot.getKeyLength(Slot.getHeader(slot));
    if (keyLength == 0) {
      scratchKey.setKey(Slot.getKeyWord(slot));
    } else {
      long address = Slot.getKeyAddress(pool, slot, stride, keyLength);
      Words.copy(address, scratchKey.prepareByteKey(keyLength), keyLength);
    }
  }
}
