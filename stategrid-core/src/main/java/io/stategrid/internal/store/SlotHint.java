package io.stategrid.internal.store;

/**
 * Where a row was found last, which saves a read that repeats its key the search from the home
 * slot. It affects only speed: each read compares the key in that slot. Not thread-safe.
 */
final class SlotHint {
  private long segment;
  private int slotIndex;

  /** Returns a slot of {@code currentSegment}, or {@link Segment#NO_SLOT}. */
  long getSlot(PoolMemory memory, long currentSegment) {
    int index = slotIndex;
    return currentSegment == segment && index < Segment.getCapacity(currentSegment)
        ? Segment.getSlot(memory.getAddress(currentSegment), currentSegment, index)
        : Segment.NO_SLOT;
  }

  /** Remembers a {@code slot} of {@code newSegment}, or forgets the last one if it is none. */
  void setSlot(PoolMemory memory, long newSegment, long slot) {
    long offset = slot - Segment.getSlot(memory.getAddress(newSegment), newSegment, 0);
    segment = slot == Segment.NO_SLOT ? 0 : newSegment;
    slotIndex = segment == 0 ? 0 : (int) offset / Math.max(1, Segment.getStride(newSegment));
  }
}
