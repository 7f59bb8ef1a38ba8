package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import java.util.function.LongPredicate;
import org.agrona.UnsafeApi;

/**
 * Maps the hashes of {@link PackedRows} to the locations of their records: an extendible hash table
 * whose segments use linear probing in ascending order of hash. An entry holds enough of its hash
 * that a segment is rebuilt in one sequential pass, which reads no record. Equal hashes only select
 * the records whose keys the caller compares.
 *
 * <pre>
 * segment: | entryCount i32 | slotCount i32 | entry i64 x slotCount, of which the last is EMPTY |
 * entry, from bit 0:      | location (34) | top bits of the hash (30) |
 * descriptor, from bit 0: | offset (36) | homeCount (23) | depth (5) |
 * </pre>
 */
final class PackedIndex {
  static final int LOCATION_BITS = 34;

  /** The result of a search that finds no entry. */
  static final long NO_SLOT = 0;

  /** The mean memory of an entry, with its share of the empty slots. */
  static final int MEAN_ENTRY_LENGTH = 10;

  private static final long LOCATION_MASK = (1L << LOCATION_BITS) - 1;
  private static final long EMPTY = -1;
  private static final int MAX_DEPTH = 20;
  private static final int END_POSITION = 1 << MAX_DEPTH;
  private static final int DEPTH_SHIFT = 59;
  private static final int SLOT_COUNT_OFFSET = 4;
  private static final int SLOTS_OFFSET = 8;

  /** Slots behind the last home slot, for the entries that probing moves there. */
  private static final int SPARE_SLOT_COUNT = 16;

  private final MemoryPool pool;
  private final LongPredicate isLiveLocation;
  private long directory;
  private int directoryDepth;
  private int purgePosition;

  /** A rebuild discards the entries whose location does not satisfy {@code isLiveLocation}. */
  PackedIndex(MemoryPool pool, LongPredicate isLiveLocation) {
    this.pool = pool;
    this.isLiveLocation = isLiveLocation;
    directory = pool.allocate(Long.BYTES);
    putLong(pool.getAddress(directory), copyEntries(0, 0, 0));
  }

  static long getLocation(long slot) {
    return getLong(slot) & LOCATION_MASK;
  }

  /** Returns the address of the counters that an insert of {@code hash} accesses. */
  long getSegmentAddress(long hash) {
    return pool.getAddress(getSegment(hash));
  }

  /** Returns the slot at which a search for {@code hash} starts. */
  long getHomeSlot(long hash) {
    long segment = getSegment(hash);
    return getSlot(segment, getHomeIndex(hash, getDepth(segment), getHomeCount(segment)));
  }

  /** Returns the first slot that has {@code hash}, or {@link #NO_SLOT}. */
  long findFirstSlot(long hash) {
    return requireHash(seekSlot(hash), hash);
  }

  /** Returns the slot that follows {@code slot} with the same hash, or {@link #NO_SLOT}. */
  static long findNextSlot(long slot) {
    return requireHash(slot + Long.BYTES, getLong(slot));
  }

  void addEntry(long hash, long location) {
    long segment = getSegment(hash);
    if (getEntryCount(segment) >= getHomeCount(segment) / 10 * 9
        || getLong(getSlot(segment, getSlotCount(segment) - 2)) != EMPTY) {
      rebuildSegment(hash);
    }
    long entry = (hash & ~LOCATION_MASK) | location;
    for (long slot = seekSlot(hash); entry != EMPTY; slot += Long.BYTES) {
      long displacedEntry = getLong(slot);
      putLong(slot, entry);
      entry = displacedEntry;
    }
    addToEntryCount(getSegment(hash), 1);
  }

  void removeEntry(long slot) {
    long hash = getLong(slot);
    long segment = getSegment(hash);
    long gap = slot;
    for (long next; (next = getLong(gap + Long.BYTES)) != EMPTY && getHomeSlot(next) <= gap; ) {
      putLong(gap, next);
      gap += Long.BYTES;
    }
    putLong(gap, EMPTY);
    addToEntryCount(segment, -1);
    if (2 * computeHomeCount(getEntryCount(segment)) < getHomeCount(segment)) {
      rebuildSegment(hash);
    }
  }

  /** Returns whether the next {@link #purgeSegment} starts a pass over all segments. */
  boolean isPurgeAtStart() {
    return purgePosition == 0;
  }

  /** Rebuilds the next segment of a cyclic pass, and returns its previous number of slots. */
  int purgeSegment() {
    long hash = (long) purgePosition << (Long.SIZE - MAX_DEPTH);
    long segment = getSegment(hash);
    int slotCount = getSlotCount(segment);
    purgePosition = (purgePosition + (END_POSITION >>> getDepth(segment))) % END_POSITION;
    rebuildSegment(hash);
    return slotCount;
  }

  void free() {
    for (long index = 0; index < 1L << directoryDepth; ) {
      long segment = getLong(pool.getAddress(directory) + index * Long.BYTES);
      pool.free(segment);
      index += 1L << (directoryDepth - getDepth(segment));
    }
    pool.free(directory);
  }

  private long seekSlot(long hash) {
    long slot = getHomeSlot(hash);
    while (Long.compareUnsigned(getLong(slot), hash & ~LOCATION_MASK) < 0) {
      slot += Long.BYTES;
    }
    return slot;
  }

  private static long requireHash(long slot, long hash) {
    long entry = getLong(slot);
    return (entry ^ hash) >>> LOCATION_BITS == 0 && entry != EMPTY ? slot : NO_SLOT;
  }

  private void rebuildSegment(long hash) {
    long segment = getSegment(hash);
    int depth = getDepth(segment);
    long first = getSlot(segment, 0);
    long end = first;
    long splitBit = Long.MIN_VALUE >>> depth;
    long lowerLength = 0;
    for (long slot = first, last = getSlot(segment, getSlotCount(segment) - 1);
        slot < last;
        slot += Long.BYTES) {
      long entry = getLong(slot);
      putLong(end, entry);
      // Without branches, because empty slots are at random positions.
      int length = entry != EMPTY & isLiveLocation.test(entry & LOCATION_MASK) ? Long.BYTES : 0;
      end += length;
      lowerLength += (entry & splitBit) == 0 ? length : 0;
    }

    if (end - first > pool.getCapacities().segmentSplitLength() / 2 && depth < MAX_DEPTH) {
      publishSegment(copyEntries(first, first + lowerLength, depth + 1), hash & ~splitBit);
      publishSegment(copyEntries(first + lowerLength, end, depth + 1), hash | splitBit);
    } else {
      publishSegment(copyEntries(first, end, depth), hash);
    }
    pool.free(segment);
  }

  /** Returns a new segment with the sorted entries from {@code first} to {@code end}. */
  private long copyEntries(long first, long end, int depth) {
    int entryCount = (int) (end - first) / Long.BYTES;
    int homeCount = computeHomeCount(entryCount);
    int endIndex = 0;
    for (long source = first; source < end; source += Long.BYTES) {
      endIndex = Math.max(endIndex, getHomeIndex(getLong(source), depth, homeCount)) + 1;
    }
    int slotCount = Math.max(endIndex, homeCount) + SPARE_SLOT_COUNT;
    long segment =
        pool.allocate(SLOTS_OFFSET + (long) slotCount * Long.BYTES)
            | (long) homeCount << PoolMemory.OFFSET_BITS
            | (long) depth << DEPTH_SHIFT;
    putInt(pool.getAddress(segment), entryCount);
    putInt(pool.getAddress(segment) + SLOT_COUNT_OFFSET, slotCount);

    long slots = getSlot(segment, 0);
    UnsafeApi.setMemory(slots, (long) slotCount * Long.BYTES, (byte) EMPTY);
    int index = -1;
    for (long source = first; source < end; source += Long.BYTES) {
      index = Math.max(index + 1, getHomeIndex(getLong(source), depth, homeCount));
      putLong(slots + (long) index * Long.BYTES, getLong(source));
    }
    return segment;
  }

  private void publishSegment(long segment, long hash) {
    if (getDepth(segment) > directoryDepth) {
      long previous = directory;
      directory = pool.allocate((long) Long.BYTES << ++directoryDepth);
      for (long index = 0; index < 1L << directoryDepth; index++) {
        putLong(
            pool.getAddress(directory) + index * Long.BYTES,
            getLong(pool.getAddress(previous) + index / 2 * Long.BYTES));
      }
      pool.free(previous);
    }
    long count = 1L << (directoryDepth - getDepth(segment));
    long firstIndex = getDirectoryIndex(hash) & -count;
    for (long index = firstIndex; index < firstIndex + count; index++) {
      putLong(pool.getAddress(directory) + index * Long.BYTES, segment);
    }
  }

  /** A new segment is 0.78 full and is rebuilt at 0.9. */
  private static int computeHomeCount(int entryCount) {
    return entryCount * 9 / 7 + 20;
  }

  private static int getHomeIndex(long hash, int depth, int homeCount) {
    return (int)
        ((((hash & ~LOCATION_MASK) << depth) >>> Integer.SIZE) * homeCount >>> Integer.SIZE);
  }

  private long getDirectoryIndex(long hash) {
    return hash >>> 1 >>> (Long.SIZE - 1 - directoryDepth);
  }

  private long getSegment(long hash) {
    return getLong(pool.getAddress(directory) + getDirectoryIndex(hash) * Long.BYTES);
  }

  private static int getDepth(long segment) {
    return (int) (segment >>> DEPTH_SHIFT);
  }

  private static int getHomeCount(long segment) {
    return (int) ((segment & ((1L << DEPTH_SHIFT) - 1)) >>> PoolMemory.OFFSET_BITS);
  }

  private long getSlot(long segment, int index) {
    return pool.getAddress(segment) + SLOTS_OFFSET + (long) index * Long.BYTES;
  }

  private int getEntryCount(long segment) {
    return getInt(pool.getAddress(segment));
  }

  private void addToEntryCount(long segment, int delta) {
    putInt(pool.getAddress(segment), getEntryCount(segment) + delta);
  }

  private int getSlotCount(long segment) {
    return getInt(pool.getAddress(segment) + SLOT_COUNT_OFFSET);
  }
}
