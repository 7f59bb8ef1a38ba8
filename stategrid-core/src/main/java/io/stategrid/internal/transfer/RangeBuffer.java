package io.stategrid.internal.transfer;

import io.stategrid.internal.log.LogRange;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Pushed entries that arrived after a gap, until the gap is repaired. */
public final class RangeBuffer {
  private static final int MAX_BLOCK_COUNT = 32;

  private final BlockPool pool;

  /** By previous index. */
  private final TreeMap<Long, LogRange> ranges = new TreeMap<>();

  private final List<MutableDirectBuffer> blocks = new ArrayList<>();

  /** For each block, the highest previous index of its ranges. */
  private final LongArrayList blockEndKeys = new LongArrayList();

  private int lastBlockLength;
  private long endIndex;
  private boolean hasOverflowed;

  public RangeBuffer(BlockPool pool) {
    this.pool = pool;
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns whether the last range that had entries did not fit. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  /**
   * Keeps a copy of {@code range} if it fits. Returns the last index that it shows as missing, or
   * 0.
   */
  public long add(LogRange range) {
    if (range.getLength() > 0 && !ranges.containsKey(range.getPreviousIndex())) {
      hasOverflowed = !reserveSpace(range.getLength());
      if (hasOverflowed) {
        return range.getLastIndex();
      }
      ranges.put(range.getPreviousIndex(), range.copyTo(blocks.getLast(), lastBlockLength));
      lastBlockLength += range.getLength();
      int last = blocks.size() - 1;
      blockEndKeys.setLong(last, Math.max(blockEndKeys.getLong(last), range.getPreviousIndex()));
    }
    long missingIndex = range.getPreviousIndex() > endIndex ? range.getPreviousIndex() : 0;
    endIndex = Math.max(endIndex, range.getLastIndex());
    return missingIndex;
  }

  /** Returns whether no gap separates the first range from {@code lastIndex}. */
  boolean continuesAt(long lastIndex) {
    return !ranges.isEmpty() && ranges.firstKey() <= lastIndex;
  }

  /**
   * Removes the first range if no gap separates it from {@code lastIndex}. It is valid until the
   * next call of any method.
   */
  public @Nullable LogRange pollAfter(long lastIndex) {
    return pollAfter(lastIndex, Long.MAX_VALUE);
  }

  /** Like {@link #pollAfter(long)}, but keeps a range that ends after {@code maxIndex}. */
  @Nullable LogRange pollAfter(long lastIndex, long maxIndex) {
    releaseUnusedBlocks();
    return continuesAt(lastIndex) && ranges.firstEntry().getValue().getLastIndex() <= maxIndex
        ? ranges.pollFirstEntry().getValue()
        : null;
  }

  public void clear() {
    ranges.clear();
    releaseUnusedBlocks();
    endIndex = 0;
  }

  private boolean reserveSpace(int length) {
    if (!blocks.isEmpty() && lastBlockLength + length <= BlockPool.BLOCK_LENGTH) {
      return true;
    }
    MutableDirectBuffer block = blocks.size() < MAX_BLOCK_COUNT ? pool.tryAcquireBlock() : null;
    if (block == null) {
      return false;
    }
    blocks.add(block);
    blockEndKeys.addLong(0);
    lastBlockLength = 0;
    return true;
  }

  private void releaseUnusedBlocks() {
    while (!blocks.isEmpty() && (ranges.isEmpty() || blockEndKeys.getLong(0) < ranges.firstKey())) {
      pool.releaseBlock(blocks.removeFirst());
      blockEndKeys.removeAt(0);
    }
  }
}
