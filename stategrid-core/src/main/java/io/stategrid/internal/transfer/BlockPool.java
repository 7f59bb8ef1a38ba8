package io.stategrid.internal.transfer;

import io.stategrid.internal.store.MemoryPool;
import java.util.ArrayDeque;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the {@link RangeBuffer}s of a group of followers share. It is off the heap: a
 * collector that copied it would pause a member that is already behind. It is no direct buffer,
 * because the application can exhaust the JVM's limit for those.
 */
public final class BlockPool {
  /** Exceeds any section. */
  static final int BLOCK_LENGTH = 64 << 10;

  private static final int MAX_BLOCK_COUNT = 256;

  private final ArrayDeque<MutableDirectBuffer> freeBlocks = new ArrayDeque<>();
  private final MemoryPool memory;
  private int blockCount;

  public BlockPool(MemoryPool memory) {
    this.memory = memory;
  }

  /** Lets a background thread take the page faults of the first {@code count} blocks. */
  void prepareBlocks(int count) {
    if (blockCount == 0) {
      memory.preparePages((long) Math.min(count, MAX_BLOCK_COUNT) * BLOCK_LENGTH);
    }
  }

  /** Returns null if all blocks are in use. */
  @Nullable MutableDirectBuffer tryAcquireBlock() {
    if (freeBlocks.isEmpty() && blockCount < MAX_BLOCK_COUNT) {
      blockCount++;
      return memory.allocateBuffer(BLOCK_LENGTH);
    }
    return freeBlocks.pollLast();
  }

  void releaseBlock(MutableDirectBuffer block) {
    freeBlocks.add(block);
  }
}
