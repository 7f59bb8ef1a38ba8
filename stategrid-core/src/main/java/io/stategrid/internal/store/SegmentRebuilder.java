package io.stategrid.internal.store;

import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Replaces a segment with a copy whose capacity and stride suit its rows, or with two if one would
 * be too long. The old segment stays intact until the copies are published, so readers never wait.
 */
final class SegmentRebuilder {
  static final int MAX_STRIDE = 256;

  /** What a block costs beyond its content, in bytes: its header, and a second cache miss. */
  private static final int BLOCK_COST = 40;

  private static final int MIN_EARLY_SPLIT_ROW_COUNT = 16;

  private final MemoryPool pool;

  // The rows of the segment that is being rebuilt, by inline stride / 8. The last class is for all
  // rows that exceed MAX_STRIDE.
  private final int[] rowCountByStride = new int[MAX_STRIDE / Long.BYTES + 2];
  private int minStride;
  private int rowCount;
  private long[] slots = new long[0];
  private long[] hashes = new long[0];

  /** While a snapshot is loaded: a table, and the number of rows that it will have. */
  private int expectedTableId;

  private long expectedRowCount;

  SegmentRebuilder(MemoryPool pool) {
    this.pool = pool;
  }

  /** Lets a table grow to {@code newRowCount} rows in few large steps. 0 ends that. */
  void expectRows(int tableId, long newRowCount) {
    expectedTableId = tableId;
    expectedRowCount = newRowCount;
  }

  /** Makes room in the segment at {@code position} for a new row with these lengths. */
  void growSegment(RowTable table, int position, int keyLength, int valueLength) {
    collectRows(table.getSegment(position));
    countRow(keyLength, valueLength);
    replaceSegment(table, position, chooseStride());
  }

  /** Rebuilds the segment at {@code position} if it is mostly empty or has the wrong stride. */
  void fitSegment(RowTable table, int position) {
    long segment = table.getSegment(position);
    collectRows(segment);
    int stride = chooseStride();
    if (rowCount == 0) {
      // As in a new table, a segment without slots lets the next row select the stride.
      table.publishSegment(Segment.allocate(pool, 0, stride, Segment.getDepth(segment)), position);
      table.invalidateReads();
      table.freeSegment(segment, stride);
    } else if (stride != Segment.getStride(segment) || isSparse(segment, rowCount)) {
      replaceSegment(table, position, stride);
    }
  }

  /** Returns whether a copy of {@code segment} with {@code rowCount} rows would be much shorter. */
  static boolean isSparse(long segment, int rowCount) {
    return rowCount == 0
        || 3 * Segment.computeCapacity(rowCount) <= 2 * Segment.getCapacity(segment);
  }

  private void collectRows(long segment) {
    long base = pool.getAddress(segment);
    if (slots.length < Segment.getCapacity(segment)) {
      slots = new long[2 * Segment.getCapacity(segment)];
      hashes = new long[slots.length];
    }
    // Branch-free, because a quarter of the slots is empty, and their cache misses must overlap.
    int count = 0;
    long end = base + Segment.getLength(segment);
    int stride = Segment.getStride(segment);
    for (long slot = Segment.getSlot(base, segment, 0); slot < end; slot += stride) {
      slots[count] = slot;
      count += (Slot.ABSENT - 1 - Slot.getValueLength(Slot.getHeader(slot))) >>> (Integer.SIZE - 1);
    }
    rowCount = count;
    Arrays.fill(rowCountByStride, 0);
    minStride = Slot.getMinStride(0);
    for (int row = 0; row < count; row++) {
      long slot = slots[row];
      long header = Slot.getHeader(slot);
      countRow(Slot.getKeyLength(header), Slot.getValueLength(header));
      hashes[row] =
          KeyHash.getHash(Slot.getRoutingKey(slot), Slot.getKeyWord(slot), pool.getHashSeed());
    }
  }

  private void countRow(int keyLength, int valueLength) {
    int strideClass = Slot.getInlineStride(keyLength, valueLength) / Long.BYTES;
    rowCountByStride[Math.min(strideClass, rowCountByStride.length - 1)]++;
    minStride = Math.max(minStride, Slot.getMinStride(keyLength));
  }

  /** Returns the stride with the least cost in slots and blocks. */
  private int chooseStride() {
    long totalCount = 0;
    for (int count : rowCountByStride) {
      totalCount += count;
    }
    int bestStride = minStride;
    long bestCost = Long.MAX_VALUE;
    long blockCost = 0;
    for (int stride = MAX_STRIDE; stride >= minStride; stride -= Long.BYTES) {
      long cost = totalCount * stride * 7 / 5 + blockCost;
      if (cost <= bestCost) {
        bestCost = cost;
        bestStride = stride;
      }
      long count = rowCountByStride[stride / Long.BYTES];
      blockCost += count * (stride - Slot.FIXED_LENGTH + BLOCK_COST);
    }
    return bestStride;
  }

  private void replaceSegment(RowTable table, int position, int stride) {
    long segment = table.getSegment(position);
    int depth = Segment.getDepth(segment);
    int splitLength = table.getOwner().getSegmentSplitLength();
    int expectedCount =
        table.getTableId() == expectedTableId
            ? Math.clamp(expectedRowCount >> depth, 0, Segment.MAX_CAPACITY)
            : 0;
    // Splitting a segment while it is still short saves copying its rows at every depth.
    boolean willSplit =
        expectedCount > Segment.MAX_CAPACITY / 2
            || (long) Segment.computeCapacity(expectedCount) * stride > splitLength;
    if (((long) Segment.computeCapacity(rowCount) * stride > splitLength
            || (willSplit && rowCount >= MIN_EARLY_SPLIT_ROW_COUNT))
        && depth < RowTable.MAX_DEPTH) {
      int minCount = willSplit ? MIN_EARLY_SPLIT_ROW_COUNT : 0;
      long splitBit = Long.MIN_VALUE >>> depth;
      int positionBit = RowTable.getPosition(splitBit);
      long lower = copyRows(segment, stride, depth + 1, splitBit, 0, minCount);
      long upper = copyRows(segment, stride, depth + 1, splitBit, splitBit, minCount);
      // In this order, a scan that has finished the lower half cannot meet the old segment next.
      table.publishSegment(upper, position | positionBit);
      table.publishSegment(lower, position & ~positionBit);
    } else {
      int minCount = willSplit ? MIN_EARLY_SPLIT_ROW_COUNT : selectNextCount(expectedCount);
      table.publishSegment(copyRows(segment, stride, depth, 0, 0, minCount), position);
    }
    table.invalidateReads();
    table.freeSegment(segment, stride);
  }

  /**
   * Returns the next step of a growth by a factor of about 4 that ends at {@code expectedCount}.
   * The earlier steps vary at random, or all segments would be full within the same few chunks.
   */
  private int selectNextCount(int expectedCount) {
    int count = expectedCount;
    while (count / 4 > 2 * rowCount) {
      count /= 4;
    }

    return count == expectedCount || rowCount == 0
        ? count
        : count * (48 + (int) (hashes[0] & 63)) / 80;
  }

  /**
   * Returns a new segment with the rows whose hash has {@code expectedBits} in {@code mask}, and
   * with room for at least {@code minCount} rows.
   */
  private long copyRows(
      long source, int stride, int depth, long mask, long expectedBits, int minCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += (hashes[row] & mask) == expectedBits ? 1 : 0;
    }
    int capacity = Segment.computeCapacity(Math.max(count, minCount));
    if (capacity > Segment.MAX_CAPACITY) {
      throw new IllegalStateException("rowCount=" + count + " keys have the same hash prefix");
    }
    long target = Segment.allocate(pool, capacity, stride, depth);
    long base = pool.getAddress(target);
    long sourceBase = pool.getAddress(source);
    int sourceStride = Segment.getStride(source);
    Segment.setMinRemovableVersion(base, Segment.getMinRemovableVersion(sourceBase));
    if (Segment.hasBlocks(sourceBase) || stride < sourceStride) {
      Segment.markHasBlocks(base);
    }
    for (int row = 0; row < rowCount; row++) {
      if ((hashes[row] & mask) == expectedBits) {
        copySlot(slots[row], sourceStride, Segment.claimSlot(base, target, hashes[row]), stride);
      }
    }
    return target;
  }

  private void copySlot(long source, int sourceStride, long target, int stride) {
    if (stride == sourceStride) {
      Words.copy(source, target, stride);
      return;
    }
    int keyLength = Slot.getKeyLength(Slot.getHeader(source));
    int valueLength = Slot.getValueLength(Slot.getHeader(source));
    Words.copy(source, target, Slot.FIXED_LENGTH);
    copyField(
        Slot.getKeyField(source),
        Slot.isKeyInline(sourceStride, keyLength),
        Slot.getKeyField(target),
        Slot.isKeyInline(stride, keyLength),
        keyLength);
    copyField(
        Slot.getValueField(source, sourceStride, keyLength),
        Slot.isValueInline(sourceStride, keyLength, valueLength),
        Slot.getValueField(target, stride, keyLength),
        Slot.isValueInline(stride, keyLength, valueLength),
        valueLength);
  }

  private void copyField(
      long source, boolean isSourceInline, long target, boolean isTargetInline, int length) {
    if (isSourceInline) {
      Words.copy(
          source, isTargetInline ? target : Slot.allocateBlock(pool, target, length), length);
    } else if (isTargetInline) {
      Words.copy(pool.getAddress(UnsafeApi.getLong(source)), target, length);
    } else {
      Words.copy(source, target, Long.BYTES);
    }
  }
}
