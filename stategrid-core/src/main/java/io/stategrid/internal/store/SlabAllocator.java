package io.stategrid.internal.store;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Allocates short blocks of one length from long blocks of a pool, which it keeps. Taken from the
 * pool singly, they would settle in the gaps of freed segments and keep those from coalescing.
 */
final class SlabAllocator {
  private static final int BLOCKS_PER_SLAB = 64;
  private static final long NONE = 0;

  private final MemoryPool pool;
  private final int blockLength;

  /** The first word of a free block is the offset of the next. */
  private long freeOffset = NONE;

  private long unusedByteCount;

  /** Blocks start at a cache line if {@code blockLength} is a multiple of one. */
  SlabAllocator(MemoryPool pool, int blockLength) {
    this.pool = pool;
    this.blockLength = blockLength;
  }

  long allocate() {
    if (freeOffset == NONE) {
      addSlab();
    }
    long offset = freeOffset;
    freeOffset = UnsafeApi.getLong(pool.getAddress(offset));
    unusedByteCount -= blockLength;
    return offset;
  }

  /** Frees a block. The caller has already invalidated every read that can still reach it. */
  void free(long offset) {
    addFreeBlock(offset);
    unusedByteCount += blockLength;
  }

  /** Returns how much of the memory that the pool counts as allocated is in no used block. */
  long getUnusedByteCount() {
    return unusedByteCount;
  }

  private void addSlab() {
    long previousByteCount = pool.getAllocatedByteCount();
    long slab = pool.allocate((long) BLOCKS_PER_SLAB * blockLength + BitUtil.CACHE_LINE_LENGTH);
    unusedByteCount += pool.getAllocatedByteCount() - previousByteCount;
    long start = BitUtil.align(slab, (long) BitUtil.CACHE_LINE_LENGTH);
    for (int index = BLOCKS_PER_SLAB - 1; index >= 0; index--) {
      addFreeBlock(start + (long) index * blockLength);
    }
  }

  private void addFreeBlock(long offset) {
    UnsafeApi.putLongRelease(null, pool.getAddress(offset), freeOffset);
    freeOffset = offset;
  }
}
