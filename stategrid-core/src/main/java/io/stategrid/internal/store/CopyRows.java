package io.stategrid.internal.store;

import java.util.List;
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
  private final PendingQueue queue;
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

  public CopyRows(CopyMemory memory) {
    super(memory.getPool());
    this.memory = memory;
    undoRing = memory.getUndoRing();
    root = memory.openRoot();
    rootAddress = pool.getAddress(root);
    overflowTables = new OverflowTables(pool, PartitionRoot.getOverflowField(rootAddress));
    queue = new PendingQueue(this, memory.getOverlay(), rootAddress);
  }

  /** Returns the non-zero handle of these rows, through which reads fail once they are closed. */
  public long getRoot() {
    return root;
  }

  /**
   * Sets about how far the primary's clock is ahead of the local one, for {@link
   * CopyMemory#promoteReleased}. It affects only the speed of reads.
   */
  public void setClockOffsetNs(long clockOffsetNs) {
    requireOpen();
    queue.setClockOffsetNs(clockOffsetNs);
  }

  /** Moves all writes from the overlay to their slots, which suits the end of a primary's epoch. */
  public void promoteAll() {
    queue.promoteAll();
  }

  /**
   * Adds a {@link RowRecord} as the newest version of its row, and returns the record's end offset.
   * A delete leaves a tombstone until {@link #purgeTombstones}.
   */
  public int apply(
      long routingKey, DirectBuffer buffer, int recordOffset, long version, long releaseTimeNs) {
    requireOpen();
    pool.requireOpen();
    memory.allocateRecords();
    // ALWAYS_RELEASED selects a load.
    long timeNs = Math.max(releaseTimeNs, Slot.ALWAYS_RELEASED + 1);
    if (!queue.isBypassable(timeNs)) {
      try {
        int endOffset = queue.tryAppend(routingKey, buffer, recordOffset, version, timeNs);
        if (endOffset >= 0) {
          return endOffset;
        }
      } catch (RuntimeException | Error failure) {
        pool.markFailed(failure);
        throw failure;
      }
    }
    return addWrite(routingKey, buffer, recordOffset, version, timeNs);
  }

  /**
   * Stores a {@link RowRecord} as visible at every read time, and returns its end offset. It keeps
   * no older version, so the result of a concurrent read must be discarded.
   */
  public int load(long routingKey, DirectBuffer buffer, int recordOffset, long version) {
    queue.promoteAll();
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
    if (!isClosed()) {
      queue.close();
    }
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
  int getSegmentSplitLength() {
    return pool.getCapacities().copySegmentSplitLength();
  }

  @Override
  RowTable createTable(int tableId) {
    long bucket = PartitionRoot.findFreeBucket(rootAddress, tableId);
    if (bucket != TableRoot.NO_TABLE) {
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
    if (write.isDelete() && Segment.countDelete(pool.getAddress(write.segment), write.segment)) {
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
