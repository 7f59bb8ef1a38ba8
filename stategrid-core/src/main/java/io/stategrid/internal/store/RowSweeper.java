package io.stategrid.internal.store;

import io.stategrid.internal.store.RowTable.SweepState;

/**
 * Removes rows, singly or in an incremental sweep by version. Each table and each segment has a
 * lower bound of its removable versions, so a sweep visits only segments that may have work.
 */
final class RowSweeper {
  /** The budget that one segment's bound costs to check: a cache miss. */
  private static final int SEGMENT_COST = 8;

  private final MemoryPool pool;
  private final SegmentRebuilder rebuilder;

  /** The owner's part in a sweep. */
  interface Policy {
    /** Returns whether {@code slot} is to be removed once its version is old enough. */
    boolean isRemovable(long slot);

    /** Called while {@code slot} is still published. */
    void beforeRemoval(long slot);
  }

  RowSweeper(MemoryPool pool, SegmentRebuilder rebuilder) {
    this.pool = pool;
    this.rebuilder = rebuilder;
  }

  /** Records that the segment at {@code base} holds a removable row with {@code version}. */
  static void markRemovable(RowTable table, long base, long version) {
    if (version < Segment.getMinRemovableVersion(base)) {
      Segment.setMinRemovableVersion(base, version);
      SweepState state = table.getSweepState();
      state.minVersion = Math.min(state.minVersion, version);
      state.passMinVersion = Math.min(state.passMinVersion, version);
    }
  }

  /**
   * Continues to remove the rows with a version of at most {@code maxVersion}. It visits whole
   * segments until {@code slotBudget} is spent, and returns the number of rows removed.
   */
  int sweepTable(RowTable table, long maxVersion, int slotBudget, Policy policy) {
    SweepState state = table.getSweepState();
    int removedCount = 0;
    long budget = slotBudget;
    while (budget > 0 && state.minVersion <= Math.min(maxVersion, Long.MAX_VALUE - 1)) {
      pool.requireOpen();
      long segment = table.getSegment(state.position);
      long minVersion = Segment.getMinRemovableVersion(pool.getAddress(segment));
      budget -= SEGMENT_COST;
      if (minVersion <= maxVersion) {
        budget -= Segment.getCapacity(segment);
        int count = sweepSegment(table, segment, maxVersion, policy);
        minVersion = Segment.getMinRemovableVersion(pool.getAddress(segment));
        if (count > 0) {
          finishRemovals(table, state.position);
          removedCount += count;
        }
      }
      state.passMinVersion = Math.min(state.passMinVersion, minVersion);
      state.position = RowTable.getRangeEnd(segment, state.position);
      if (state.position == RowTable.END_POSITION) {
        state.position = 0;
        state.minVersion = state.passMinVersion;
        state.passMinVersion = Long.MAX_VALUE;
      }
    }
    return removedCount;
  }

  /** Removes one row. {@link #finishRemovals} must follow before the next insert. */
  void removeSlot(RowTable table, long segment, long slot) {
    long header = Slot.getHeader(slot);
    table.chargeRow(Slot.getKeyLength(header), Slot.getValueLength(header), Slot.ABSENT);
    Segment.releaseSlot(pool.getAddress(segment), segment, slot);
    if (Slot.hasBlocks(header, Segment.getStride(segment))) {
      table.invalidateReads();
      Slot.freeBlocks(pool, slot, header, Segment.getStride(segment), Integer.MAX_VALUE);
    }
  }

  /** Allows the reuse of the removed slots at {@code position}, and shrinks their segment. */
  void finishRemovals(RowTable table, int position) {
    table.invalidateReads();
    long segment = table.getSegment(position);
    if (SegmentRebuilder.isSparse(segment, Segment.getRowCount(pool.getAddress(segment)))) {
      rebuilder.fitSegment(table, position);
    }
  }

  private int sweepSegment(RowTable table, long segment, long maxVersion, Policy policy) {
    long base = pool.getAddress(segment);
    long minVersion = Long.MAX_VALUE;
    int removedCount = 0;
    for (int index = -1; (index = Segment.findRowIndex(base, segment, index + 1)) >= 0; ) {
      long slot = Segment.getSlot(base, segment, index);
      if (!policy.isRemovable(slot)) {
        continue;
      }
      if (Slot.getVersion(slot) <= maxVersion) {
        policy.beforeRemoval(slot);
        removeSlot(table, segment, slot);
        removedCount++;
      } else {
        minVersion = Math.min(minVersion, Slot.getVersion(slot));
      }
    }
    Segment.setMinRemovableVersion(base, minVersion);
    return removedCount;
  }
}
