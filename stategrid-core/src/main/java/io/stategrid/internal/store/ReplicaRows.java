package io.stategrid.internal.store;

import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The newest rows of all tables of one partition's replica. A table is created by its first write.
 * Only the pool's writer thread may use it. Within a {@link WriteBatch}, only {@link #read} is
 * certain to see the deferred writes.
 */
public final class ReplicaRows extends PartitionRows {
  /** A search for a long key takes only the key length from its key object. */
  private static final RowData ANY_LONG_KEY = new RowData();

  private static final int SAMPLE_SEGMENT_COUNT = 8;

  private boolean isKeepingNewerRows;
  private boolean isRetired;
  private long rowCount;
  private long byteCount;

  private final RowSweeper.Policy expiryPolicy =
      new RowSweeper.Policy() {
        @Override
        public boolean isRemovable(long slot) {
          return true;
        }

        @Override
        public void beforeRemoval(long slot) {
          uncountRow(slot);
        }
      };

  public ReplicaRows(MemoryPool pool) {
    super(pool);
  }

  /**
   * Fills in the presence, value and version (0 if absent) of the row that has the table id and key
   * of {@code row}, and returns whether it is present.
   */
  public boolean read(long routingKey, RowData row) {
    requireOpen();
    flushWrites();
    RowTable table = findTable(row.getTableId());
    if (table != null) {
      long keyWord = KeyHash.getKeyWord(row, pool.getHashSeed());
      long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
      long segment = table.getSegment(RowTable.getPosition(hash));

      long slot = Segment.findSlot(pool, segment, hash, routingKey, keyWord, row);
      if (slot != Segment.NO_SLOT) {
        long header = Slot.getHeader(slot);
        int stride = Segment.getStride(segment);
        Slot.copyValue(Slot.getValueAddress(pool, slot, stride, header), header, row);
        row.setVersion(Slot.getVersion(slot));
        return true;
      }
    }
    row.setAbsent();
    row.setVersion(Slot.NO_VERSION);
    return false;
  }

  /** Adds the row of {@code key} to the pool's {@link RowPrefetcher}. */
  public void prefetch(long routingKey, RowData key) {
    RowTable table = findTable(key.getTableId());
    if (table != null) {
      pool.getPrefetcher().addRow(table, KeyHash.getHash(routingKey, key, pool.getHashSeed()));
    }
  }

  /** Writes or deletes the row of a {@link RowRecord}, and returns the record's end offset. */
  public int apply(long routingKey, DirectBuffer buffer, int recordOffset, long version) {
    if (RowRecord.getKeyLength(buffer, recordOffset) != 0 || pool.getWriteBatch().isOpen()) {
      return addWrite(routingKey, buffer, recordOffset, version, Slot.ALWAYS_RELEASED);
    }
    RowTable table = getOrAddTable(RowRecord.getTableId(buffer, recordOffset));
    long key = buffer.getLong(recordOffset + RowRecord.KEY_OFFSET);
    long hash = KeyHash.getHash(routingKey, key, pool.getHashSeed());
    return writeRow(table, hash, routingKey, buffer, recordOffset, version);
  }

  /** Applies a {@link RowRecord} with a long key at once, and returns its end offset. */
  int writeRow(
      RowTable table,
      long hash,
      long routingKey,
      DirectBuffer buffer,
      int recordOffset,
      long version) {
    pool.requireOpen();
    long key = buffer.getLong(recordOffset + RowRecord.KEY_OFFSET);
    int valueOffset = recordOffset + RowRecord.getPrefixLength(0);
    int valueLength = RowRecord.getCheckedValueLength(buffer, valueOffset);
    long segment = table.getSegment(RowTable.getPosition(hash));
    long slot = Segment.findSlot(pool, segment, hash, routingKey, key, ANY_LONG_KEY);
    long header = slot == Segment.NO_SLOT ? Slot.EMPTY : Slot.getHeader(slot);
    if (valueLength > 0
        && valueLength == Slot.getValueLength(header)
        && version >= Slot.getVersion(slot)) {
      // The common write changes no counter, and no other thread reads a replica.
      long valueAddress = Slot.getValueAddress(pool, slot, Segment.getStride(segment), header);
      Slot.setVersion(slot, version, Slot.ALWAYS_RELEASED);
      Words.copyUnpadded(buffer, valueOffset, valueAddress, valueLength);
    } else {
      RowWrite write = writer.getLongKeyWrite();
      write.tableNumber = table.getNumber();
      write.routingKey = routingKey;
      write.keyWord = key;
      write.hash = hash;
      write.segment = segment;
      write.slot = slot;
      write.setValue(buffer, valueOffset, valueLength, version);
      performWrite(write);
    }
    return valueOffset + Math.max(valueLength, 0);
  }

  /**
   * Passes each key of a table under {@code routingKey} to {@code action}, in one reused object,
   * until it returns false.
   */
  public void forEachKey(long routingKey, int tableId, Predicate<RowData> action) {
    requireOpen();
    flushWrites();
    RowTable table = findTable(tableId);
    if (table == null) {
      return;
    }
    KeyScanner scanner =
        new KeyScanner(
            pool,
            table.getRootAddress(),
            tableId,
            OptionalLong.of(routingKey),
            new ExpandableArrayBuffer());
    RowData key = new RowData();
    while (!scanner.isDone()) {
      if (scanner.hasKey()) {
        scanner.getKey(key);
        scanner.skipKey();
        if (!action.test(key)) {
          return;
        }
      } else {
        scanner.loadSegment();
      }
    }
  }

  /** Starts a fuzzy scan of the tables whose id satisfies {@code tableFilter}. */
  public RowCursor openCursor(IntPredicate tableFilter) {
    return new ReplicaCursor(this, pool, tableFilter);
  }

  /**
   * Continues a cyclic sweep that deletes the rows of a table with a version of at most {@code
   * maxVersion}, and returns how many it deleted. It returns at once if no row is that old. The
   * order of the sweep differs between processes.
   *
   * @param slotBudget about how many slots to visit; it is rounded up to a segment
   */
  public int removeExpired(int tableId, long maxVersion, int slotBudget) {
    RowTable table = findTable(tableId);
    return table == null
        ? 0
        : writer.getSweeper().sweepTable(table, maxVersion, slotBudget, expiryPolicy);
  }

  /** Returns the ids of the tables that have rows. */
  public IntStream findTableIds() {
    flushWrites();
    return getTables().stream().filter(table -> !table.isEmpty()).mapToInt(RowTable::getTableId);
  }

  /** While this is set, {@link #apply} does not replace a row that has a higher version. */
  public void setKeepingNewerRows(boolean isKeeping) {
    flushWrites();
    isKeepingNewerRows = isKeeping;
  }

  /** Extrapolates the number of rows of a table from its first segments. */
  public long estimateRowCount(int tableId) {
    RowTable table = findTable(tableId);
    long sampleRowCount = 0;
    int position = 0;
    for (int count = 0;
        table != null && count < SAMPLE_SEGMENT_COUNT && position < RowTable.END_POSITION;
        count++) {
      long segment = table.getSegment(position);
      sampleRowCount += Segment.getRowCount(pool.getAddress(segment));
      position = RowTable.getRangeEnd(segment, position);
    }

    return position == 0 ? 0 : sampleRowCount * RowTable.END_POSITION / position;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the items that a cursor over all tables would write. */
  public long getByteCount() {
    return byteCount;
  }

  /**
   * Like {@link #close}, but leaves the memory to {@link MemoryPool#freeRetiredSegment}. Freeing a
   * million long rows at once would stop the agent for longer than its lease.
   */
  public void retire() {
    isRetired = true;
    close();
  }

  /** Returns the memory to the pool. Later reads, writes and cursor calls throw. */
  @Override
  public void close() {
    super.close();
    rowCount = 0;
    byteCount = 0;
  }

  @Override
  void freeTable(RowTable table) {
    if (isRetired) {
      pool.retireTable(table);
    } else {
      table.free();
    }
  }

  @Override
  void performWrite(RowWrite write) {
    if (isKeepingNewerRows
        && write.slot != Segment.NO_SLOT
        && Slot.getVersion(write.slot) > write.version) {
      return;
    }

    if (write.slot != Segment.NO_SLOT) {
      uncountRow(write.slot);
    }
    if (write.isDelete()) {
      writer.removeSlot(write);
      return;
    }
    if (write.slot == Segment.NO_SLOT) {
      writer.insertSlot(write);
      writer.markRemovable(write);
    } else if (write.version < Slot.getVersion(write.slot)) {
      // Entries that are replayed over a fuzzy snapshot can lower a version.
      writer.markRemovable(write);
    }
    rowCount++;
    byteCount += getItemLength(write.keyLength, write.valueLength);
    writer.writeSlot(write, 0);
  }

  private void uncountRow(long slot) {
    long header = Slot.getHeader(slot);
    rowCount--;
    byteCount -= getItemLength(Slot.getKeyLength(header), Slot.getValueLength(header));
  }

  private static int getItemLength(int keyLength, int valueLength) {
    return RowCursor.ITEM_HEADER_LENGTH + RowRecord.getPrefixLength(keyLength) + valueLength;
  }
}
