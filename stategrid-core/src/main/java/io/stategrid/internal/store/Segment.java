package io.stategrid.internal.store;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Accessors of a fixed-size table with linear probing that holds one hash range of a {@link
 * RowTable}. A search loads only slots, so it usually waits for memory once. A row never moves
 * within a segment.
 *
 * <pre>
 * | rowCount i32 | usedCount i32 | resizeCount i32 | hasBlocks u8, padding | deleteCount u16 |
 * | minRemovableVersion i64 | {@link Slot} x capacity |
 *
 * descriptor, from bit 0: | offset (36) | capacity / 8 (13) | stride / 8 (6) | depth (5) |
 * </pre>
 *
 * <p>A {@code segment} is a descriptor and a {@code base} is the segment's address. A lookup needs
 * only the descriptor; the counters are the writer's.
 */
final class Segment {
  /** The result of a search that finds no slot. */
  static final long NO_SLOT = 0;

  private static final int CAPACITY_UNIT = 8;

  static final int MAX_CAPACITY = 0x1FFF * CAPACITY_UNIT;

  private static final int CAPACITY_SHIFT = PoolMemory.OFFSET_BITS;
  private static final int STRIDE_SHIFT = CAPACITY_SHIFT + 13;
  private static final int DEPTH_SHIFT = STRIDE_SHIFT + 6;

  private static final int ROW_COUNT_OFFSET = 0;
  private static final int USED_COUNT_OFFSET = 4;
  private static final int RESIZE_COUNT_OFFSET = 8;
  private static final int HAS_BLOCKS_OFFSET = 12;
  private static final int DELETE_COUNT_OFFSET = 14;
  private static final int MIN_REMOVABLE_VERSION_OFFSET = 16;
  private static final int SLOTS_OFFSET = 24;

  /** A sweep visits a whole segment, so it waits for one delete for each part of this length. */
  private static final int SWEEP_LENGTH_PER_DELETE = 64 << 10;

  // A new segment has the first load, and is rebuilt at the second.
  private static final int MIN_LOAD_PERCENT = 63;
  private static final int MAX_LOAD_PERCENT = 79;

  private Segment() {}

  /** Allocates an empty segment for the hashes that share their top {@code depth} bits. */
  static long allocate(MemoryPool pool, int capacity, int stride, int depth) {
    long length = SLOTS_OFFSET + (long) capacity * stride;
    long offset = pool.allocate(length);
    long base = pool.getAddress(offset);
    UnsafeApi.setMemory(base, SLOTS_OFFSET, (byte) 0);
    for (long slot = base + SLOTS_OFFSET; slot < base + length; slot += stride) {
      Slot.setHeader(slot, Slot.EMPTY);
    }
    setMinRemovableVersion(base, Long.MAX_VALUE);
    return offset
        | (long) (capacity / CAPACITY_UNIT) << CAPACITY_SHIFT
        | (long) (stride / Long.BYTES) << STRIDE_SHIFT
        | (long) depth << DEPTH_SHIFT;
  }

  /** Returns the capacity of a new segment for {@code rowCount} rows and one more. */
  static int computeCapacity(int rowCount) {
    return BitUtil.align((rowCount + 1) * 100 / MIN_LOAD_PERCENT, CAPACITY_UNIT);
  }

  /** Returns whether so many slots are not empty that searches become long. */
  static boolean isFull(long base, long segment) {
    return 100L * getInt(base + USED_COUNT_OFFSET)
        >= (long) MAX_LOAD_PERCENT * getCapacity(segment);
  }

  static int getCapacity(long segment) {
    return ((int) (segment >>> CAPACITY_SHIFT) & 0x1FFF) * CAPACITY_UNIT;
  }

  static int getStride(long segment) {
    return ((int) (segment >>> STRIDE_SHIFT) & 0x3F) * Long.BYTES;
  }

  static int getDepth(long segment) {
    return (int) (segment >>> DEPTH_SHIFT) & 0x1F;
  }

  static long getLength(long segment) {
    return getSlot(0, segment, getCapacity(segment));
  }

  static long getSlot(long base, long segment, int index) {
    return base + SLOTS_OFFSET + (long) index * getStride(segment);
  }

  /** Returns the slot at which a search for {@code hash} begins. */
  static long getHomeSlot(long base, long segment, long hash) {
    long index = (((hash >>> Byte.SIZE) & 0xFFFF_FFFFL) * getCapacity(segment)) >>> Integer.SIZE;
    return getSlot(base, segment, (int) index);
  }

  /**
   * Loads the cache lines from {@code homeSlot} on, which hold most rows. Adjacent lines cost
   * little more than one. The caller must use the result, or the loads are removed.
   */
  static long loadHomeLines(long homeSlot) {
    return getLong(homeSlot)
        + getLong(homeSlot + CACHE_LINE_LENGTH)
        + getLong(homeSlot + 2 * CACHE_LINE_LENGTH)
        + getLong(homeSlot + 3 * CACHE_LINE_LENGTH)
        + getLong(homeSlot + 4 * CACHE_LINE_LENGTH);
  }

  /** Returns the slot of {@code key}, or {@link #NO_SLOT}. Safe on any thread and any bytes. */
  static long findSlot(
      PoolMemory pool, long segment, long hash, long routingKey, long keyWord, RowData key) {
    long base = pool.getAddress(segment);
    long slot = getHomeSlot(base, segment, hash);
    for (int remaining = getCapacity(segment); remaining > 0; remaining--) {
      long header = Slot.getHeaderAcquire(slot);
      if (Slot.hasKey(pool, slot, header, getStride(segment), routingKey, keyWord, key)) {
        return slot;
      }
      if (header == Slot.EMPTY) {
        break;
      }
      slot = getNextSlot(base, segment, slot);
    }
    return NO_SLOT;
  }

  /**
   * Counts a new row with {@code hash}, and returns its slot. Searches find it once its header is
   * stored. The segment must have an empty slot.
   */
  static long claimSlot(long base, long segment, long hash) {
    long slot = getHomeSlot(base, segment, hash);
    while (Slot.isUsed(Slot.getHeader(slot))) {
      slot = getNextSlot(base, segment, slot);
    }
    addToCounter(base + USED_COUNT_OFFSET, Slot.getHeader(slot) == Slot.EMPTY ? 1 : 0);
    addToCounter(base + ROW_COUNT_OFFSET, 1);
    return slot;
  }

  /** Returns the first index at or after {@code index} that holds a row, or -1. */
  static int findRowIndex(long base, long segment, int index) {
    for (int next = index; next < getCapacity(segment); next++) {
      if (Slot.isUsed(Slot.getHeaderAcquire(getSlot(base, segment, next)))) {
        return next;
      }
    }
    return -1;
  }

  /** Hides {@code slot} from searches. It keeps passing them on while a later slot is in use. */
  static void releaseSlot(long base, long segment, long slot) {
    Slot.setHeaderRelease(slot, Slot.REMOVED);
    addToCounter(base + ROW_COUNT_OFFSET, -1);
    if (Slot.getHeader(getNextSlot(base, segment, slot)) != Slot.EMPTY) {
      return;
    }
    for (long last = slot;
        last >= base + SLOTS_OFFSET && Slot.getHeader(last) == Slot.REMOVED;
        last -= getStride(segment)) {
      Slot.setHeaderRelease(last, Slot.EMPTY);
      addToCounter(base + USED_COUNT_OFFSET, -1);
    }
  }

  /** Counts a new tombstone. Returns true if there are enough of them for a sweep. */
  static boolean countDelete(long base, long segment) {
    int deleteCount = UnsafeApi.getChar(base + DELETE_COUNT_OFFSET) + 1;
    boolean isEnough = deleteCount >= getLength(segment) / SWEEP_LENGTH_PER_DELETE;
    UnsafeApi.putChar(base + DELETE_COUNT_OFFSET, (char) (isEnough ? 0 : deleteCount));
    return isEnough;
  }

  /** Returns the number of rows, including tombstones. */
  static int getRowCount(long base) {
    return getInt(base + ROW_COUNT_OFFSET);
  }

  /** Counts a change of a value's length. Returns true about once per {@code capacity} / 2. */
  static boolean countResize(long base, long segment) {
    int resizeCount = (getInt(base + RESIZE_COUNT_OFFSET) + 1) % (getCapacity(segment) / 2);
    putInt(base + RESIZE_COUNT_OFFSET, resizeCount);
    return resizeCount == 0;
  }

  /** Returns false only if no slot refers to a block. */
  static boolean hasBlocks(long base) {
    return UnsafeApi.getByte(base + HAS_BLOCKS_OFFSET) != 0;
  }

  static void markHasBlocks(long base) {
    UnsafeApi.putByte(base + HAS_BLOCKS_OFFSET, (byte) 1);
  }

  /** Returns a lower bound of the versions of the rows that a sweep may remove. */
  static long getMinRemovableVersion(long base) {
    return getLong(base + MIN_REMOVABLE_VERSION_OFFSET);
  }

  static void setMinRemovableVersion(long base, long version) {
    putLong(base + MIN_REMOVABLE_VERSION_OFFSET, version);
  }

  static long getNextSlot(long base, long segment, long slot) {
    long next = slot + getStride(segment);
    return next < base + getLength(segment) ? next : base + SLOTS_OFFSET;
  }

  private static void addToCounter(long address, int delta) {
    putInt(address, getInt(address) + delta);
  }
}
