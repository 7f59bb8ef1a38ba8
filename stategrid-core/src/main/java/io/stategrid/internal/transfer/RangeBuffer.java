package io.stategrid.internal.transfer;

import io.stategrid.internal.log.LogRange;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Pushed entries that arrived after a gap, until the gap is repaired. */
public final class RangeBuffer {
  private static final int MAX_BLOCK_COUNT = 32;

  private final BlockPool pool;

  /** By previous index. */
  private final TreeMap<Long, LogRange> ranges = new TreeMap<>();

  private final List<MutableDirectBuffer> blocks = new ArrayList<>();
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
    }
    long missingIndex = range.getPreviousIndex() > endIndex ? range.getPreviousIndex() : 0;
    endIndex = Math.max(endIndex, range.getLastIndex());
    return missingIndex;
  }

  /**
   * Removes the first range if no gap separates it from {@code lastIndex}. It is valid until the
   * next call of any method.
   */
  public @Nullable LogRange pollAfter(long lastIndex) {
    if (ranges.isEmpty()) {
      releaseBlocks();
      return null;
    }
    return ranges.firstKey() <= lastIndex ? ranges.pollFirstEntry().getValue() : null;
  }

  public void clear() {
    ranges.clear();
    releaseBlocks();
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
    lastBlockLength = 0;
    return true;
  }

  private void releaseBlocks() {
    while (!blocks.isEmpty()) {
      pool.releaseBlock(blocks.removeLast());
    }
  }
}
