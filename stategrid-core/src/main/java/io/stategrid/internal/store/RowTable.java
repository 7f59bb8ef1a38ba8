package io.stategrid.internal.store;

import static io.stategrid.internal.store.TableRoot.getDepth;

import org.agrona.UnsafeApi;

/**
 * The write side of one table of one partition, an extendible hash table: a directory maps the top
 * bits of a hash to a {@link Segment}. The table grows by replacing one segment at a time with a
 * copy, so no step takes time proportional to the number of rows.
 *
 * <p>A <em>position</em> is the top {@link #MAX_DEPTH} bits of a hash. Each segment covers a range
 * of positions. Ranges are split but never merged, so a scan can resume at the end of a range.
 */
final class RowTable {
  static final int MAX_DEPTH = 24;
  static final int END_POSITION = 1 << MAX_DEPTH;

  private final PartitionRows owner;
  private final MemoryPool pool;
  private final int tableId;
  private final int number;
  private final SweepState sweepState = new SweepState();

  /** The address of the {@link TableRoot}, which has copies of the next two fields for readers. */
  private final long rootAddress;

  private long directory;
  private long structureVersion;
  private int freedPosition;

  /** The offset of the root if it is a block of its own, or else 0. */
  private long rootOffset;

  /** The progress of a table's incremental sweep; see {@link RowSweeper}. */
  static final class SweepState {
    int position;

    /** A lower bound of the versions of all removable rows. */
    long minVersion = Long.MAX_VALUE;

    /** The same for the rows that the current pass has visited or missed. */
    long passMinVersion = Long.MAX_VALUE;
  }

  /** Creates an empty table whose root is a block of its own. */
  RowTable(PartitionRows owner, int tableId) {
    this(owner, tableId, allocateRoot(owner.pool));
    rootOffset = rootAddress - pool.getAddress(0);
  }

  /** Creates an empty table in the zero-filled root at {@code rootAddress}. */
  RowTable(PartitionRows owner, int tableId, long rootAddress) {
    this.owner = owner;
    pool = owner.pool;
    this.tableId = tableId;
    this.rootAddress = rootAddress;
    long offset = rootAddress + TableRoot.INLINE_DIRECTORY_OFFSET - pool.getAddress(0);
    setDirectory(offset | (long) TableRoot.INLINE_DEPTH << PoolMemory.OFFSET_BITS);
    // A segment without slots is full, so the first row selects the stride.
    publishSegment(Segment.allocate(pool, 0, Slot.getMinStride(0), 0), 0);
    TableRoot.publishTableId(rootAddress, tableId);
    number = pool.getTableRegistry().addTable(this);
  }

  static int getPosition(long hash) {
    return (int) (hash >>> (Long.SIZE - MAX_DEPTH));
  }

  /** Returns the end of the range of {@code segment}, which contains {@code position}. */
  static int getRangeEnd(long segment, int position) {
    return (position | ((END_POSITION - 1) >>> Segment.getDepth(segment))) + 1;
  }

  PartitionRows getOwner() {
    return owner;
  }

  int getTableId() {
    return tableId;
  }

  /** Returns the number of this table in the {@link TableRegistry}. */
  int getNumber() {
    return number;
  }

  SweepState getSweepState() {
    return sweepState;
  }

  long getRootAddress() {
    return rootAddress;
  }

  /** Returns the descriptor of the segment that covers {@code position}. */
  long getSegment(int position) {
    return UnsafeApi.getLong(getEntryAddress(position));
  }

  /** Returns the address that {@link #getSegment} loads. */
  long getEntryAddress(int position) {
    return TableRoot.getEntryAddress(pool, directory, position);
  }

  /** Must precede the reuse of any memory that a reader may have reached through this table. */
  void invalidateReads() {
    pool.allowPreemption();
    TableRoot.setStructureVersion(rootAddress, ++structureVersion);
  }

  /**
   * Adds a filled segment to a table that has no rows from {@code position} on. The table is valid
   * again once the appended segments cover all positions.
   */
  void appendSegment(long segment, int position, long segmentRowBytes) {
    long emptySegment = getSegment(position);
    publishSegment(segment, position);
    if (getRangeEnd(segment, position) == END_POSITION) {
      invalidateReads();
      pool.free(emptySegment);
    }
    long minVersion = Segment.getMinRemovableVersion(pool.getAddress(segment));
    sweepState.minVersion = Math.min(sweepState.minVersion, minVersion);
    owner.addRowBytes(segmentRowBytes);
  }

  /**
   * Points the range of {@code segment}, which contains {@code position}, to it. The caller
   * invalidates reads before it changes a row or frees the replaced segment.
   */
  void publishSegment(long segment, int position) {
    while (Segment.getDepth(segment) > getDepth(directory)) {
      doubleDirectory();
    }
    int end = getRangeEnd(segment, position);
    long first = getEntryAddress(end - (END_POSITION >>> Segment.getDepth(segment)));
    long last = getEntryAddress(end - 1);
    for (long entry = first; entry <= last; entry += Long.BYTES) {
      UnsafeApi.putLongRelease(null, entry, segment);
      pool.allowPreemption();
    }
  }

  /** Returns whether the table has no row. */
  boolean isEmpty() {
    for (int position = 0; position < END_POSITION; ) {
      long segment = getSegment(position);
      if (Segment.getRowCount(pool.getAddress(segment)) > 0) {
        return false;
      }
      position = getRangeEnd(segment, position);
    }
    return true;
  }

  /** Accounts for a row whose value length changes. Either length may be {@link Slot#ABSENT}. */
  void chargeRow(int keyLength, int previousLength, int valueLength) {
    owner.addRowBytes(
        RowCharge.computeBytes(keyLength, valueLength)
            - RowCharge.computeBytes(keyLength, previousLength));
  }

  /** Frees all memory. The caller has made the table unreachable for new reads. */
  void free() {
    invalidateReads();
    while (freeNextSegment()) {}
  }

  /** Does one step of {@link #free} for a table without readers. Returns whether more are due. */
  boolean freeNextSegment() {
    long segment = getSegment(freedPosition);
    freeSegment(segment, Integer.MAX_VALUE);
    freedPosition = getRangeEnd(segment, freedPosition);
    if (freedPosition < END_POSITION) {
      return true;
    }

    freeDirectory(directory);
    if (rootOffset != 0) {
      pool.free(rootOffset);
    }
    return false;
  }

  /** Frees {@code segment}, and the blocks that a copy with {@code newStride} does not need. */
  void freeSegment(long segment, int newStride) {
    long base = pool.getAddress(segment);
    int stride = Segment.getStride(segment);
    if (newStride != stride && Segment.hasBlocks(base)) {
      for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
        long slot = Segment.getSlot(base, segment, index);
        Slot.freeBlocks(pool, slot, Slot.getHeader(slot), stride, newStride);
      }
    }
    pool.free(segment);
  }

  private void doubleDirectory() {
    long previous = directory;
    long length = (long) Long.BYTES << getDepth(previous);
    long offset = pool.allocate(2 * length);
    long source = pool.getAddress(previous);
    long target = pool.getAddress(offset);
    for (long entry = 0; entry < length; entry += Long.BYTES) {
      long segment = UnsafeApi.getLong(source + entry);
      UnsafeApi.putLong(target + 2 * entry, segment);
      UnsafeApi.putLong(target + 2 * entry + Long.BYTES, segment);
    }
    setDirectory(offset | (long) (getDepth(previous) + 1) << PoolMemory.OFFSET_BITS);
    invalidateReads();
    freeDirectory(previous);
  }

  private void freeDirectory(long oldDirectory) {
    if (getDepth(oldDirectory) > TableRoot.INLINE_DEPTH) {
      pool.free(oldDirectory);
    }
  }

  private void setDirectory(long newDirectory) {
    directory = newDirectory;
    TableRoot.setDirectory(rootAddress, newDirectory);
  }

  private static long allocateRoot(MemoryPool pool) {
    long address = pool.getAddress(pool.allocate(TableRoot.LENGTH));
    UnsafeApi.setMemory(address, TableRoot.LENGTH, (byte) 0);
    return address;
  }
}
