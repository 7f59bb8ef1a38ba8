package io.stategrid.internal.store;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import org.agrona.UnsafeApi;

/**
 * Accessors of a fixed-size open-addressing table that holds one hash range of a {@link RowTable}.
 * Probing is linear over groups of 8 slots, whose one-byte tags are compared as one word. A row
 * never moves within a segment.
 *
 * <pre>
 * | rowCount i32 | usedCount i32 | resizeCount i32 | hasBlocks i32 | minRemovableVersion i64 |
 * | tag u8 x capacity: 0 = empty, 1 = deleted, else hash bits | {@link Slot} x capacity      |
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

  static final int GROUP_LENGTH = 8;
  static final int MAX_CAPACITY = 0x1FFF * GROUP_LENGTH;

  private static final int GROUP_COUNT_SHIFT = PoolMemory.OFFSET_BITS;
  private static final int STRIDE_SHIFT = GROUP_COUNT_SHIFT + 13;
  private static final int DEPTH_SHIFT = STRIDE_SHIFT + 6;

  private static final int ROW_COUNT_OFFSET = 0;
  private static final int USED_COUNT_OFFSET = 4;
  private static final int RESIZE_COUNT_OFFSET = 8;
  private static final int HAS_BLOCKS_OFFSET = 12;
  private static final int MIN_REMOVABLE_VERSION_OFFSET = 16;
  private static final int TAGS_OFFSET = 24;

  private static final int EMPTY = 0;
  private static final int DELETED = 1;
  private static final int MIN_TAG = 2;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Segment() {}

  /** Allocates an empty segment for the hashes that share their top {@code depth} bits. */
  static long allocate(MemoryPool pool, int capacity, int stride, int depth) {
    long offset = pool.allocate(TAGS_OFFSET + capacity + (long) capacity * stride);
    long base = pool.getAddress(offset);
    UnsafeApi.setMemory(base, TAGS_OFFSET + capacity, (byte) 0);
    setMinRemovableVersion(base, Long.MAX_VALUE);
    return offset
        | (long) (capacity / GROUP_LENGTH) << GROUP_COUNT_SHIFT
        | (long) (stride / Long.BYTES) << STRIDE_SHIFT
        | (long) depth << DEPTH_SHIFT;
  }

  static int getCapacity(long segment) {
    return ((int) (segment >>> GROUP_COUNT_SHIFT) & 0x1FFF) * GROUP_LENGTH;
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
    return base + TAGS_OFFSET + getCapacity(segment) + (long) index * getStride(segment);
  }

  /**
   * Starts to load the home slot of {@code hash}. Most rows are in or next to it, so its cache miss
   * overlaps that of the tags in the {@link #findSlot} that follows.
   */
  static void prefetchHomeSlot(PoolMemory pool, long segment, long hash, RowData key) {
    long slot = getSlot(pool.getAddress(segment), segment, getHomeIndex(segment, hash));
    key.consumeWord(
        getLong(slot) + getLong(slot + CACHE_LINE_LENGTH) + getLong(slot + 2 * CACHE_LINE_LENGTH));
  }

  /** Returns the slot of {@code key}, or {@link #NO_SLOT}. Safe on any thread and any bytes. */
  static long findSlot(
      PoolMemory pool, long segment, long hash, long routingKey, long keyWord, RowData key) {
    long base = pool.getAddress(segment);
    int capacity = getCapacity(segment);
    int home = getHomeIndex(segment, hash);
    int group = home & -GROUP_LENGTH;
    for (int probed = 0; probed < capacity; probed += GROUP_LENGTH) {
      long tags = getTags(base, group);
      long matches = rotateToHome(matchTag(tags, getTag(hash)), home);
      for (; matches != 0; matches &= matches - 1) {
        long slot = getSlot(base, segment, getFirstIndex(matches, group, home));
        if (Slot.hasKey(pool, slot, getStride(segment), routingKey, keyWord, key)) {
          return slot;
        }
      }
      if (matchTag(tags, EMPTY) != 0) {
        break;
      }
      group = getNextGroup(group, capacity);
    }
    return NO_SLOT;
  }

  /** Returns the address of the tags that a search for {@code hash} loads first. */
  static long getHomeTagsAddress(long base, long segment, long hash) {
    return base + TAGS_OFFSET + (getHomeIndex(segment, hash) & -GROUP_LENGTH);
  }

  /** Returns the first slot that {@link #findSlot} would compare, or {@link #NO_SLOT}. */
  static long predictSlot(long base, long segment, long hash) {
    int home = getHomeIndex(segment, hash);
    int homeGroup = home & -GROUP_LENGTH;
    if (getCapacity(segment) == 0) {
      return NO_SLOT;
    }
    int group = homeGroup;
    do {
      long tags = getTags(base, group);
      long matches = matchTag(tags, getTag(hash));
      if (matches != 0) {
        return getSlot(base, segment, getFirstIndex(rotateToHome(matches, home), group, home));
      }
      if (matchTag(tags, EMPTY) != 0) {
        break;
      }
      group = getNextGroup(group, getCapacity(segment));
    } while (group != homeGroup);
    return NO_SLOT;
  }

  /** Returns the slot that an insert of {@code hash} would take, or {@code base} if it has none. */
  static long predictFreeSlot(long base, long segment, long hash) {
    // A segment with slots always has a free one.
    return getCapacity(segment) == 0
        ? base
        : getSlot(base, segment, findFreeIndex(base, segment, hash));
  }

  /** Returns the index where a row with {@code hash} belongs. The segment must not be full. */
  static int findFreeIndex(long base, long segment, long hash) {
    int home = getHomeIndex(segment, hash);
    for (int group = home & -GROUP_LENGTH; ; group = getNextGroup(group, getCapacity(segment))) {
      long free = matchFree(getTags(base, group));
      if (free != 0) {
        return getFirstIndex(rotateToHome(free, home), group, home);
      }
    }
  }

  /** Returns the first index at or after {@code index} that holds a row, or -1. */
  static int findRowIndex(long base, long segment, int index) {
    for (int next = index; next < getCapacity(segment); next = (next | (GROUP_LENGTH - 1)) + 1) {
      long rows = ~matchFree(getTags(base, next & -GROUP_LENGTH)) & HIGH_BITS;
      long remaining = rows >>> (next * Byte.SIZE);
      if (remaining != 0) {
        return next + Long.numberOfTrailingZeros(remaining) / Byte.SIZE;
      }
    }
    return -1;
  }

  /**
   * Copies the tags of another writer's {@code segment} to an empty one, and counts them. Returns
   * false if they changed meanwhile, which can hide a row from searches, or if too few are empty.
   */
  static boolean copyTags(PoolMemory source, long segment, long base) {
    long sourceBase = source.getAddress(segment);
    int capacity = getCapacity(segment);
    int freeCount = 0;
    int emptyCount = 0;
    for (int group = 0; group < capacity; group += GROUP_LENGTH) {
      long tags = getTags(sourceBase, group);
      putLong(base + TAGS_OFFSET + group, tags);
      source.allowPreemption();
      freeCount += Long.bitCount(matchFree(tags));
      emptyCount += Long.bitCount(matchTag(tags, EMPTY));
    }
    putInt(base + ROW_COUNT_OFFSET, capacity - freeCount);
    putInt(base + USED_COUNT_OFFSET, capacity - emptyCount);
    for (int group = 0; group < capacity; group += GROUP_LENGTH) {
      if (getTags(sourceBase, group) != getTags(base, group)) {
        return false;
      }
    }
    return emptyCount >= capacity / 8;
  }

  /** Makes the initialized slot at {@code index} visible to searches. */
  static void publishSlot(long base, int index, long hash) {
    if (replaceTag(base, index, getTag(hash)) == EMPTY) {
      addToCounter(base + USED_COUNT_OFFSET, 1);
    }
    addToCounter(base + ROW_COUNT_OFFSET, 1);
  }

  /** Hides {@code slot} from searches. A group that has been full keeps passing them on. */
  static void unpublishSlot(long base, long segment, long slot) {
    int index = (int) (slot - getSlot(base, segment, 0)) / getStride(segment);
    boolean endsSearches = matchTag(getTags(base, index & -GROUP_LENGTH), EMPTY) != 0;
    replaceTag(base, index, endsSearches ? EMPTY : DELETED);
    addToCounter(base + USED_COUNT_OFFSET, endsSearches ? -1 : 0);
    addToCounter(base + ROW_COUNT_OFFSET, -1);
  }

  /** Returns whether 7/8 of the tags are not empty, beyond which searches become long. */
  static boolean isFull(long base, long segment) {
    return getInt(base + USED_COUNT_OFFSET) >= getCapacity(segment) / 8 * 7;
  }

  /** Returns the number of published slots, including tombstones. */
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
    return getInt(base + HAS_BLOCKS_OFFSET) != 0;
  }

  static void markHasBlocks(long base) {
    putInt(base + HAS_BLOCKS_OFFSET, 1);
  }

  /** Returns a lower bound of the versions of the rows that a sweep may remove. */
  static long getMinRemovableVersion(long base) {
    return getLong(base + MIN_REMOVABLE_VERSION_OFFSET);
  }

  static void setMinRemovableVersion(long base, long version) {
    putLong(base + MIN_REMOVABLE_VERSION_OFFSET, version);
  }

  private static int getHomeIndex(long segment, long hash) {
    return (int) ((((hash >>> Byte.SIZE) & 0xFFFF_FFFFL) * getCapacity(segment)) >>> Integer.SIZE);
  }

  private static int getTag(long hash) {
    return Math.max((int) hash & 0xFF, MIN_TAG);
  }

  private static int getNextGroup(int group, int capacity) {
    return group + GROUP_LENGTH < capacity ? group + GROUP_LENGTH : 0;
  }

  private static long getTags(long base, int group) {
    return UnsafeApi.getLongAcquire(null, base + TAGS_OFFSET + group);
  }

  /** Stores {@code tag} with release ordering, and returns the previous tag. */
  private static int replaceTag(long base, int index, int tag) {
    long address = base + TAGS_OFFSET + (index & -GROUP_LENGTH);
    int shift = index % GROUP_LENGTH * Byte.SIZE;
    long tags = getLong(address);
    UnsafeApi.putLongRelease(null, address, (tags & ~(0xFFL << shift)) | ((long) tag << shift));
    return (int) (tags >>> shift) & 0xFF;
  }

  /** Returns a word in which the high bit of each byte that equals {@code tag} is set. */
  private static long matchTag(long tags, int tag) {
    long difference = tags ^ (tag * LOW_BITS);
    return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
  }

  private static long matchFree(long tags) {
    return matchTag(tags & ~LOW_BITS, EMPTY);
  }

  /** Orders the bytes of {@code matches} so that each group is visited from the home slot on. */
  private static long rotateToHome(long matches, int home) {
    return Long.rotateRight(matches, home * Byte.SIZE);
  }

  private static int getFirstIndex(long rotatedMatches, int group, int home) {
    int distance = Long.numberOfTrailingZeros(rotatedMatches) >>> 3;
    return group + ((home + distance) & (GROUP_LENGTH - 1));
  }

  private static void addToCounter(long address, int delta) {
    putInt(address, getInt(address) + delta);
  }
}
