package io.stategrid.internal.store;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLong;
import static org.agrona.UnsafeApi.putLongRelease;

import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The memory of all {@link PendingQueue}s of a copy. A queue is a list of <em>groups</em>, each of
 * which indexes up to 8 records with one release time. The searches are safe on any thread and any
 * bytes, and count only if the first group is intact afterwards.
 *
 * <pre>
 * queue:  | releaseTimeNs i64 | firstVersion i64 | link i64 |, all of its first group
 * group:  | releaseTimeNs i64 | firstVersion i64 | link i64 of the next group | padding |
 *         | tag u16 x 8: 0 = none, else hash bits | distance u16 x 8, in words |
 * record: a {@link Slot} without blocks, whose link is the table id
 * </pre>
 */
final class PendingRing extends RecordRing {
  static final long NO_LINK = 0;
  static final long NO_RECORD = 0;
  static final int GROUP_CAPACITY = 8;
  static final int MAX_DISTANCE = Character.MAX_VALUE;

  /** With this stride, every key and value is inline. */
  static final int RECORD_STRIDE = 1 << 16;

  private static final int GROUP_WORD_COUNT = CACHE_LINE_LENGTH / Long.BYTES;
  private static final int FIRST_VERSION_OFFSET = 8;
  private static final int LINK_OFFSET = 16;
  private static final int TAGS_OFFSET = 32;
  private static final int DISTANCES_OFFSET = 48;
  private static final long LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGH_BITS = 0x8000_8000_8000_8000L;

  PendingRing(PoolMemory memory, long address, int capacity) {
    super(memory, address, capacity);
  }

  /**
   * Returns false only if no write in a queue, or from a group on, is visible. The two words of a
   * queue may be of different groups: both rise along the list, so the result holds for the later.
   */
  static boolean mayBeVisible(long queueOrGroup, long readTimeNs, long baseVersion) {
    return getReleaseTimeNs(queueOrGroup) <= readTimeNs
        || getLongAcquire(null, queueOrGroup + FIRST_VERSION_OFFSET) <= baseVersion;
  }

  static long getReleaseTimeNs(long queueOrGroup) {
    return getLongAcquire(null, queueOrGroup);
  }

  /** Returns the first group of a queue, the successor of a group, or {@link #NO_LINK}. */
  static long getLink(long queueOrGroup) {
    return getLongAcquire(null, queueOrGroup + LINK_OFFSET);
  }

  static void setLink(long queueOrGroup, long link) {
    putLongRelease(null, queueOrGroup + LINK_OFFSET, link);
  }

  static int getTableId(long record) {
    return (int) Slot.getLink(Slot.getHeader(record));
  }

  /**
   * Loads the cache lines from a group on, which usually hold its records and the next group. The
   * caller must use the result. Writer thread only.
   */
  long loadGroupLines(long link) {
    long group = getOwnRecord(link);
    return loadFourLines(group)
        + loadFourLines(group + 4 * CACHE_LINE_LENGTH)
        + loadFourLines(group + 8 * CACHE_LINE_LENGTH)
        + loadFourLines(group + 12 * CACHE_LINE_LENGTH);
  }

  /**
   * Stores the addresses of a group's records from {@code index} on, and returns the index after
   * them. It may change {@link #GROUP_CAPACITY} elements. Writer thread only.
   */
  int listRecords(long link, long[] records, int index) {
    long group = getOwnRecord(link);
    for (int item = 0; item < GROUP_CAPACITY; item++) {
      records[index + item] =
          getOwnRecord(link + UnsafeApi.getChar(group + DISTANCES_OFFSET + item * Character.BYTES));
    }
    int unusedBitCount = Long.numberOfLeadingZeros(getLong(group + TAGS_OFFSET)) & -Character.SIZE;
    int unusedHighBitCount =
        Long.numberOfLeadingZeros(getLong(group + TAGS_OFFSET + Long.BYTES)) & -Character.SIZE;
    return index + GROUP_CAPACITY - (unusedBitCount + unusedHighBitCount) / Character.SIZE;
  }

  static long getValueAddress(long record, long header) {
    return Slot.getValueField(record, RECORD_STRIDE, Slot.getKeyLength(header));
  }

  /** Returns the newest visible record of {@code key} from {@code firstLink} on, if any. */
  long findRecord(
      long firstLink,
      long hash,
      long routingKey,
      long keyWord,
      RowData key,
      long readTimeNs,
      long baseVersion) {
    long tags = getTag(hash, key.getTableId()) * LOW_BITS;
    long newestRecord = NO_RECORD;
    for (long link = firstLink; link != NO_LINK; link = getNextLink(firstLink, link)) {
      long group = getRecord(link);
      memory.allowPreemption();
      if (!mayBeVisible(group, readTimeNs, baseVersion)) {
        break;
      }
      if ((matchTags(group + TAGS_OFFSET, tags) | matchTags(group + TAGS_OFFSET + Long.BYTES, tags))
          == 0) {
        continue;
      }
      for (int index = 0; index < GROUP_CAPACITY; index++) {
        if (loadTag(group, index) == (char) tags) {
          long record = getGroupRecord(link, index);
          if (getTableId(record) == key.getTableId()
              && Slot.hasKey(
                  memory, record, Slot.getHeader(record), RECORD_STRIDE, routingKey, keyWord, key)
              && Slot.isVisible(record, readTimeNs, baseVersion)) {
            newestRecord = record;
          }
        }
      }
    }
    return newestRecord;
  }

  /**
   * Adds the visible records from {@code firstLink} on that {@code recordFilter} accepts to {@code
   * rows}, oldest first. Returns whether they were intact.
   */
  boolean copyRecords(
      long firstLink,
      long readTimeNs,
      long baseVersion,
      LongPredicate recordFilter,
      List<PendingRow> rows) {
    long remainingBytes = wordCount * Long.BYTES;
    for (long link = firstLink;
        link != NO_LINK && mayBeVisible(getRecord(link), readTimeNs, baseVersion);
        link = getNextLink(firstLink, link)) {
      for (int index = 0; hasRecord(getRecord(link), index); index++) {
        memory.allowPreemption();
        long record = getGroupRecord(link, index);
        if (Slot.isVisible(record, readTimeNs, baseVersion) && recordFilter.test(record)) {
          rows.add(PendingRow.copyRecord(memory, record));
          int valueLength = rows.getLast().row().getValueLength();
          remainingBytes -= Slot.FIXED_LENGTH + valueLength;
          if (valueLength > RowData.MAX_VALUE_LENGTH || remainingBytes < 0) {
            return false;
          }
        }
      }
    }
    return isIntact(firstLink);
  }

  private static boolean hasRecord(long group, int index) {
    return index < GROUP_CAPACITY && loadTag(group, index) != 0;
  }

  private long getGroupRecord(long link, int index) {
    long field = getRecord(link) + DISTANCES_OFFSET + (long) index * Character.BYTES;
    return getRecord(link + UnsafeApi.getChar(field));
  }

  /** Returns the link of a new group without records or a successor. */
  long appendGroup(long releaseTimeNs, long firstVersion) {
    long link = BitUtil.align(getHead(), (long) GROUP_WORD_COUNT);
    claimWords((int) (link - getHead()) + GROUP_WORD_COUNT);
    long group = getOwnRecord(link);
    putLong(group, releaseTimeNs);
    putLong(group + FIRST_VERSION_OFFSET, firstVersion);
    putLong(group + LINK_OFFSET, NO_LINK);
    putLong(group + TAGS_OFFSET, 0);
    putLong(group + TAGS_OFFSET + Long.BYTES, 0);
    return link;
  }

  /** Makes the initialized record at {@code recordLink} visible to searches of its group. */
  void publishRecord(long link, int index, long recordLink, long hash, int tableId) {
    long field = getOwnRecord(link) + (long) index * Character.BYTES;
    UnsafeApi.putChar(field + DISTANCES_OFFSET, (char) (recordLink - link));
    UnsafeApi.putCharRelease(null, field + TAGS_OFFSET, getTag(hash, tableId));
  }

  /** Lets {@code queue} begin at {@code link}, after all earlier writes are in their slots. */
  void setFirstGroup(long queue, long link) {
    long group = getOwnRecord(link);
    setLink(queue, link);
    memory.allowPreemption();
    putLongRelease(
        null,
        queue + FIRST_VERSION_OFFSET,
        link == NO_LINK ? Long.MAX_VALUE : getLong(group + FIRST_VERSION_OFFSET));
    putLongRelease(null, queue, link == NO_LINK ? Long.MAX_VALUE : getLong(group));
  }

  /** Ends a walk through memory that is not a list, whose links rise within one lap. */
  private long getNextLink(long firstLink, long link) {
    long nextLink = getLink(getRecord(link));
    return nextLink > link && Long.compareUnsigned(nextLink - firstLink, wordCount) < 0
        ? nextLink
        : NO_LINK;
  }

  private static long loadFourLines(long address) {
    return getLong(address)
        + getLong(address + CACHE_LINE_LENGTH)
        + getLong(address + 2 * CACHE_LINE_LENGTH)
        + getLong(address + 3 * CACHE_LINE_LENGTH);
  }

  private static char getTag(long hash, int tableId) {
    return (char) Math.max(1, (char) (hash + tableId));
  }

  private static char loadTag(long group, int index) {
    return UnsafeApi.getCharAcquire(null, group + TAGS_OFFSET + (long) index * Character.BYTES);
  }

  /** Returns 0 unless one of the four tags at {@code address} equals those in {@code tags}. */
  private static long matchTags(long address, long tags) {
    long difference = getLongAcquire(null, address) ^ tags;
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }
}
