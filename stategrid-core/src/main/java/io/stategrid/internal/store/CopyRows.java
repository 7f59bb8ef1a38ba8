package io.stategrid.internal.store;

import java.util.List;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;

/**
 * The write side of one partition's copied tables, with the recent versions of each row. Only the
 * writer thread of its {@link CopyMemory} may change it. A {@link CopyReader} reads it through
 * {@link #getRoot}.
 */
public final class CopyRows extends PartitionRows {
  private static final int PURGE_SLOT_BUDGET = 512;

  /** Purging in proportion to the deletes bounds the tombstones at any rate of deletes. */
  private static final int DELETES_PER_PURGE = 64;

  private final CopyMemory memory;
  private final UndoRing undoRing;
  private final long root;
  private final long rootAddress;
  private final OverflowTables overflowTables;
  private long maxPurgeVersion = Slot.NO_VERSION;
  private int deleteCount;

  private final RowSweeper.Policy tombstonePolicy =
      new RowSweeper.Policy() {
        @Override
        public boolean isRemovable(long slot) {
          return Slot.getValueLength(Slot.getHeader(slot)) == Slot.ABSENT;
        }

        @Override
        public void beforeRemoval(long slot) {
          raisePurgeMark(Slot.getVersion(slot), Slot.getReleaseTimeNs(slot));
        }
      };

  /** The visitor of {@link #scan}. */
  @FunctionalInterface
  public interface RowVisitor extends io.stategrid.internal.store.RowVisitor {}

  public CopyRows(CopyMemory memory) {
    super(memory.getPool());
    this.memory = memory;
    undoRing = memory.getUndoRing();
    root = memory.openRoot();
    rootAddress = pool.getAddress(root);
    overflowTables = new OverflowTables(pool, PartitionRoot.getOverflowField(rootAddress));
  }

  /** Returns the non-zero handle of these rows, through which reads fail once they are closed. */
  public long getRoot() {
    return root;
  }

  /** Notes that the primary's clock has passed {@code lowNs}. It affects only reads' speed. */
  public void promoteReleased(long lowNs) {}

  /** Returns the reader of these rows for this process. */
  public CopyReader getReader() {
    return memory.getReader();
  }

  /** Reads a row as {@link CopyReader#read} does. */
  public boolean read(long routingKey, RowData row, long readTimeNs, long baseVersion) {
    return getReader().read(root, routingKey, row, readTimeNs, baseVersion);
  }

  public void prefetch(long routingKey, RowData row) {
    getReader().prefetch(root, routingKey, row);
  }

  /** Returns whether a {@link CopyReader#scan} is complete. */
  public boolean scan(
      int tableId, OptionalLong routingKey, long readTimeNs, long baseVersion, RowVisitor visitor) {
    return getReader().scan(root, tableId, routingKey, readTimeNs, baseVersion, visitor)
        != CopyReader.INCOMPLETE;
  }

  /**
   * Adds a {@link RowRecord} as the newest version of its row, and returns the record's end offset.
   * A delete leaves a tombstone until {@link #purgeTombstones}.
   */
  public int apply(
      long routingKey, DirectBuffer buffer, int recordOffset, long version, long releaseTimeNs) {
    memory.allocateUndoRecords();
    // ALWAYS_RELEASED selects a load.
    long timeNs = Math.max(releaseTimeNs, Slot.ALWAYS_RELEASED + 1);
    return addWrite(routingKey, buffer, recordOffset, version, timeNs);
  }

  /**
   * Stores a {@link RowRecord} as visible at every read time, and returns its end offset. It keeps
   * no older version, so the result of a concurrent read must be discarded.
   */
  public int load(long routingKey, DirectBuffer buffer, int recordOffset, long version) {
    return addWrite(routingKey, buffer, recordOffset, version, Slot.ALWAYS_RELEASED);
  }

  /**
   * Allows the removal of tombstones with a version of at most {@code maxVersion}. This call and
   * later deletes each remove a bounded number. Afterwards a read for which such a delete is not
   * yet visible has no answer for absent keys.
   */
  public void purgeTombstones(long maxVersion) {
    flushWrites();
    maxPurgeVersion = maxVersion;
    try {
      sweepTombstones();
    } catch (RuntimeException | Error failure) {
      pool.markFailed(failure);
      throw failure;
    }
  }

  @Override
  public void close() {
    flushWrites();
    memory.closeRoot(root);
    overflowTables.free();
    super.close();
  }

  CopyMemory getMemory() {
    return memory;
  }

  void raisePurgeMark(long version, long releaseTimeNs) {
    if (version > PartitionRoot.getPurgedVersion(rootAddress)) {
      PartitionRoot.setPurgeMark(rootAddress, version, releaseTimeNs);
    }
  }

  @Override
  RowTable createTable(int tableId) {
    long bucket = PartitionRoot.getBucket(rootAddress, tableId);
    if (!TableRoot.isUsed(bucket)) {
      return new RowTable(this, tableId, bucket);
    }
    RowTable table = new RowTable(this, tableId);
    overflowTables.addTable(table.getRootAddress());
    return table;
  }

  @Override
  void performWrite(RowWrite write) {
    try {
      writeRow(write);
    } catch (RuntimeException | Error failure) {
      pool.markFailed(failure);
      throw failure;
    }
  }

  private void writeRow(RowWrite write) {
    boolean isLoad = write.releaseTimeNs == Slot.ALWAYS_RELEASED;
    if (isLoad && write.isDelete()) {
      writer.removeSlot(write);
      return;
    }
    if (write.slot == Segment.NO_SLOT) {
      writer.insertSlot(write);
    }
    if (write.isDelete()) {
      writer.markRemovable(write);
    }
    long slot = write.slot;
    long valueAddress = Slot.getValueAddress(pool, slot, write.getStride(), Slot.getHeader(slot));
    writer.writeSlot(write, isLoad ? 0 : undoRing.append(slot, valueAddress, write.releaseTimeNs));
    if (write.isDelete() && ++deleteCount % DELETES_PER_PURGE == 0) {
      sweepTombstones();
    }
  }

  private void sweepTombstones() {
    List<RowTable> allTables = getTables();
    for (int index = 0; index < allTables.size(); index++) {
      RowTable table = allTables.get(index);
      writer.getSweeper().sweepTable(table, maxPurgeVersion, PURGE_SLOT_BUDGET, tombstonePolicy);
    }
  }
}
