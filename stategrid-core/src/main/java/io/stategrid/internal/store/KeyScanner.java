package io.stategrid.internal.store;

import java.util.OptionalLong;
import org.agrona.ExpandableArrayBuffer;

/**
 * Lists keys of a table, by copying a bounded number at a time. A key that has a slot throughout
 * the scan is listed exactly once, and no key is listed twice. Safe on any thread and any bytes.
 */
abstract sealed class KeyScanner permits IndexScanner, SegmentScanner {
  final PoolMemory memory;
  final long table;
  private final RowData scratchKey = new RowData();

  /** Items of the form: routingKey i64, {@link RowRecord} without a value. */
  private final ExpandableArrayBuffer keys;

  private int keysOffset;
  private int keysLimit;
  private int copiedLimit;
  private long visitedLength;

  /** Until it is done, this scanner must be the only user of the scratch buffer {@code keys}. */
  KeyScanner(PoolMemory memory, long table, int tableId, ExpandableArrayBuffer keys) {
    this.keys = keys;
    this.memory = memory;
    this.table = table;
    scratchKey.setTableId(tableId);
  }

  /** Returns a scanner of all keys of a table, or of those with {@code routingKey}. */
  static KeyScanner open(PoolMemory memory, long table, int tableId, OptionalLong routingKey) {
    ExpandableArrayBuffer keys = new ExpandableArrayBuffer();
    long indexOffset = TableRoot.getIndexOffset(table);
    long index = memory.getAddress(indexOffset);
    return routingKey.isPresent() && indexOffset != 0 && RoutingIndex.isComplete(index)
        ? new IndexScanner(memory, table, tableId, index, routingKey.getAsLong(), keys)
        : new SegmentScanner(memory, table, tableId, routingKey, keys);
  }

  final boolean isDone() {
    return !hasKey() && !hasMoreSteps();
  }

  /** Returns whether the keys that were accepted last have a current one. */
  final boolean hasKey() {
    return keysOffset < keysLimit;
  }

  /** Sets the table id and key of {@code row} to the current key, and returns its routing key. */
  final long getKey(RowData row) {
    RowRecord.decodeKey(keys, keysOffset + Long.BYTES, row);
    return keys.getLong(keysOffset);
  }

  final void skipKey() {
    keysOffset = RowRecord.skip(keys, keysOffset + Long.BYTES);
  }

  /** Returns the total length of the memory from which the accepted keys were copied. */
  final long getVisitedLength() {
    return visitedLength;
  }

  /** Copies the next keys, with no progress. Returns false if the writer interfered. */
  final boolean copyKeys() {
    copiedLimit = 0;
    long structureVersion = TableRoot.getStructureVersion(table);
    return visitSlots() && TableRoot.hasStructureVersion(table, structureVersion);
  }

  /** Makes the keys of a successful {@link #copyKeys} current. */
  final void acceptKeys() {
    keysOffset = 0;
    keysLimit = copiedLimit;
    visitedLength += finishStep();
  }

  final void copyKey(long slot, int stride) {
    int keyLength = Slot.getKeyLength(Slot.getHeader(slot));
    if (keyLength == 0) {
      scratchKey.setKey(Slot.getKeyWord(slot));
    } else {
      long address = Slot.getKeyAddress(memory, slot, stride, keyLength);
      Words.copy(address, scratchKey.prepareByteKey(keyLength), keyLength);
    }
    keys.putLong(copiedLimit, Slot.getRoutingKey(slot));
    copiedLimit = RowRecord.encodeKey(scratchKey, keys, copiedLimit + Long.BYTES);
  }

  abstract boolean hasMoreSteps();

  /**
   * Calls {@link #copyKey} for the slots of the next step. Returns false if it must be repeated.
   */
  abstract boolean visitSlots();

  /** Moves on to the next step, and returns the length of the memory that this one has visited. */
  abstract long finishStep();
}
