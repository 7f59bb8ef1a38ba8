package io.stategrid.internal.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BlockAllocatorTest {
  private static final long CAPACITY = 16 << 20;

  private record Block(long address, int length, byte content) {}

  @AutoClose private final Arena arena = Arena.ofConfined();
  private final BlockAllocator allocator =
      new BlockAllocator(arena.allocate(CAPACITY, Long.BYTES).address(), CAPACITY, _ -> {});

  @Test
  void keepsBlocksDisjointAndCoalescesThemWhenFreed() {
    SplittableRandom random = new SplittableRandom(1);
    List<Block> blocks = new ArrayList<>();
    long maxAllocatedLength = 0;
    long maxUsedLength = 0;
    for (int step = 0; step < 50_000; step++) {
      int length = 1 + random.nextInt(1 << random.nextInt(15));
      Block block = new Block(allocator.allocate(length), length, (byte) step);
      UnsafeApi.setMemory(block.address(), length, block.content());
      blocks.add(block);
      maxAllocatedLength = Math.max(maxAllocatedLength, allocator.getAllocatedLength());
      maxUsedLength = Math.max(maxUsedLength, allocator.getUsedLength());
      if (blocks.size() > 2000) {
        Collections.swap(blocks, random.nextInt(blocks.size()), blocks.size() - 1);
        checkAndFree(blocks.removeLast());
      }
    }
    assertTrue(maxUsedLength < 1.2 * maxAllocatedLength, "maxUsedLength=" + maxUsedLength);
    blocks.forEach(this::checkAndFree);
    assertEquals(0, allocator.getAllocatedLength());
    assertEquals(0, allocator.getUsedLength());
  }

  @Test
  void rejectsAllocationBeyondCapacity() {
    allocator.allocate(CAPACITY / 2);
    assertThrows(IllegalStateException.class, () -> allocator.allocate(CAPACITY / 2));
    assertThrows(IllegalStateException.class, () -> allocator.allocate(4 * CAPACITY));
  }

  private void checkAndFree(Block block) {
    for (int index = 0; index < block.length(); index++) {
      assertEquals(block.content(), UnsafeApi.getByte(block.address() + index));
    }
    allocator.free(block.address());
  }
}
