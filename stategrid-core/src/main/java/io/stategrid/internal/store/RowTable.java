package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;

/**
 * One table of one partition, as an extendible hash table: a directory maps the top bits of a hash
 * to a {@link Segment}. The table grows by replacing one segment at a time with a copy, so no step
 * takes time proportional to the number of rows.
 *
 * <p>A <em>position</em> is the top {@link #MAX_DEPTH} bits of a hash. Each segment covers a range
 * of positions. Ranges are split but never merged, so a scan can resume at the end of a range.
 */
final class RowTable {
  static final int MAX_DEPTH = 24;
  static final int END_POSITION = 1 << MAX_DEPTH;

  private final MemoryPool pool;
  private final TableSet tableSet;
  private final int tableId;
  private final SweepState sweepState = new SweepState();

  /** The directory's offset, plus its depth above {@link MemoryPool#OFFSET_BITS}. */
  private volatile long directory;

  private volatile long structureVersion;

  /** The progress of a table's incremental sweep; see {@link RowSweeper}. Writer thread only. */
  static final class SweepState {
    int position;

    /** A lower bound of the versions of all removable rows. */
    long minVersion = Long.MAX_VALUE;

    /** The same for the rows that the current pass has visited or missed. */
    long passMinVersion = Long.MAX_VALUE;
  }

  RowTable(MemoryPool pool, TableSet tableSet, int tableId) {
    this.tableSet = tableSet;
    this.pool = pool;
    this.tableId = tableId;
    long offset = pool.allocate(Long.BYTES);
    // A segment without slots is full, so the first row selects the stride.
    UnsafeApi.putLong(pool.getAddress(offset), Segment.allocate(pool, 0, Slot.getMinStride(0), 0));
    directory = offset;
  }

  static int getPosition(long hash) {
    return (int) (hash >>> (Long.SIZE - MAX_DEPTH));
  }

  /** Returns the end of the range of {@code segment}, which contains {@code position}. */
  static int getRangeEnd(long segment, int position) {
    return (position | ((END_POSITION - 1) >>> Segment.getDepth(segment))) + 1;
  }

  int getTableId() {
    return tableId;
  }

  SweepState getSweepState() {
    return sweepState;
  }

  /** Returns the descriptor of the segment that covers {@code position}. */
  long getSegment(int position) {
    return UnsafeApi.getLongAcquire(null, getEntryAddress(directory, position));
  }

  /** Returns the address that {@link #getSegment} loads. Other threads than the writer only prefetch it. */
  long getEntryAddress(int position) {
    return getEntryAddress(directory, position);
  }

  /** Starts a read by another thread than the writer's. */
  long getStructureVersion() {
    return structureVersion;
  }

  /** Returns whether all loads since {@link #getStructureVersion} were from this table's rows. */
  boolean hasStructureVersion(long expected) {
    VarHandle.acquireFence();
    return structureVersion == expected;
  }

  /** Must precede the reuse of any memory that a reader may have reached through this table. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  void invalidateReads() {
    structureVersion++;
    VarHandle.storeStoreFence();
  }

  /**
   * Points the range of {@code segment}, which contains {@code position}, to it. The caller
   * invalidates reads before it changes a row or frees the replaced segment.
   */
  void publishSegment(long segment, int position) {
    if (Segment.getDepth(segment) > getDepth(directory)) {
      doubleDirectory();
    }
    int end = getRangeEnd(segment, position);
    long first = getEntryAddress(directory, end - (END_POSITION >>> Segment.getDepth(segment)));
    long last = getEntryAddress(directory, end - 1);
    for (long entry = first; entry <= last; entry += Long.BYTES) {
      UnsafeApi.putLongRelease(null, entry, segment);
    }
  }

  /** Returns whether the table has no row. Writer thread only. */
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
    int byteCount =
        RowCharge.computeBytes(keyLength, valueLength)
            - RowCharge.computeBytes(keyLength, previousLength);
    tableSet.addRowBytes(byteCount);
  }

  /** Frees all memory. The caller has made the table unreachable for new reads. */
  void free() {
    invalidateReads();
    int position = 0;
    while (position < END_POSITION) {
      long segment = getSegment(position);
      freeSegment(segment, Integer.MAX_VALUE);
      position = getRangeEnd(segment, position);
    }
    pool.free(directory);
  }

  /** Frees {@code segment}, and the blocks that a copy with {@code newStride} does not need. */
  void freeSegment(long segment, int newStride) {
    long base = pool.getAddress(segment);
    int stride = Segment.getStride(segment);
    if (newStride != stride && Segment.hasBlocks(base)) {
      for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
        Slot.freeBlocks(pool, Segment.getSlot(base, segment, index), stride, newStride);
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
    directory = offset | (long) (getDepth(previous) + 1) << MemoryPool.OFFSET_BITS;
    invalidateReads();
    pool.free(previous);
  }

  private long getEntryAddress(long currentDirectory, int position) {
    long index = (long) position >>> (MAX_DEPTH - getDepth(currentDirectory));
    return pool.getAddress(currentDirectory) + index * Long.BYTES;
  }

  private static int getDepth(long currentDirectory) {
    return (int) (currentDirectory >>> MemoryPool.OFFSET_BITS);
  }
}
