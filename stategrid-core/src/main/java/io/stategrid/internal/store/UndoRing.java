package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;

/**
 * The replaced versions of rows, oldest overwritten first. Each {@link Slot} and each record links
 * to the version before it. One writer appends; readers check afterwards that a record is intact.
 *
 * <pre>
 * state:  | limit i64 | recordsOffset i64, padding | head i64, padding |
 * ring:   | padding | records ... | overhang |
 * record: | skip entries ... | header i64 | version i64 | releaseTimeNs i64 | value, in words |
 *
 * skip entry, from bit 0: | link distance (32) | ageNs (32) |
 * </pre>
 *
 * <p>A row that changes in every frame has dozens of unreleased versions, each a cache miss. Its
 * records therefore list their predecessors, the nearest one next to the header. Along that list,
 * versions and release times fall strictly. The number of entries replaces the header's key length.
 *
 * <p>A link counts the words appended before its header, modulo 2^39, so it repeats after 4 TiB:
 * one read must take less than that, which is 8 hours at 2 million writes per second. A record that
 * is near an end of the ring extends into the padding or the overhang. The limit is an upper bound
 * of the head that rises in large steps, so that readers rarely miss its cache line.
 */
final class UndoRing {
  private static final long LINK_MASK = (1L << Slot.LINK_BITS) - 1;
  private static final int COUNTER_SPACING = 128;
  private static final int RECORDS_OFFSET = 8;
  private static final int LIMIT_STEPS_PER_LAP = 64;
  private static final int OVERHANG_LENGTH = Slot.VERSION_FIELDS_LENGTH + RowData.MAX_VALUE_LENGTH;

  /** Also the mask of a count that may be corrupt. */
  private static final int MAX_SKIP_COUNT = 15;

  private static final int PADDING_LENGTH = MAX_SKIP_COUNT * Long.BYTES;
  private static final long MAX_SKIP_AGE_NS = Integer.MAX_VALUE;

  /** Skipping fewer versions saves less than the writer's load of the predecessor costs. */
  private static final int MIN_EXPECTED_CHAIN_LENGTH = 3;

  static final int STATE_LENGTH = 2 * COUNTER_SPACING;

  private final PoolMemory memory;
  private final long limitAddress;
  private final long headAddress;
  private final long wordCount;

  /** The entries of the record that is being appended. */
  private final long[] skipEntries = new long[MAX_SKIP_COUNT];

  /** Wraps a ring of {@code capacity} bytes, a power of two, whose state is at {@code address}. */
  UndoRing(PoolMemory memory, long address, int capacity) {
    this.memory = memory;
    limitAddress = address;
    headAddress = limitAddress + COUNTER_SPACING;
    wordCount = capacity / Long.BYTES;
  }

  long getRecordsLength() {
    return PADDING_LENGTH + wordCount * Long.BYTES + OVERHANG_LENGTH;
  }

  /** Must precede the first {@link #append}. */
  void setRecordsOffset(long offset) {
    UnsafeApi.putLongRelease(null, limitAddress + RECORDS_OFFSET, offset);
  }

  void format() {
    // Link 0, which a new slot has, starts out as overwritten.
    UnsafeApi.putLong(limitAddress, 2 * wordCount);
    UnsafeApi.putLong(headAddress, 2 * wordCount);
  }

  /** Returns a link for a row whose older versions are not kept. */
  long getOverwrittenLink() {
    return (UnsafeApi.getLong(headAddress) - 2 * wordCount) & LINK_MASK;
  }

  /**
   * Saves the version in {@code slot}, and returns the link and flags for the header of its
   * successor, which has {@code releaseTimeNs}.
   *
   * @param readDelayNs about how far read times are behind {@code releaseTimeNs}; affects only
   *     speed
   */
  long append(long slot, long valueAddress, long releaseTimeNs, long readDelayNs) {
    long header = Slot.getHeader(slot);
    long previousLink = Slot.getLink(header);
    if ((header & Slot.SAME_RELEASE) != 0 && isIntact(previousLink)) {
      // No read time selects the linked version. Skipping it leaves one record per release time
      // in the chain of a hot row.
      header = Slot.replaceLink(header, Slot.getLink(Slot.getHeader(getRecord(previousLink))));
    }
    long previousReleaseTimeNs = Slot.getReleaseTimeNs(slot);
    long intervalNs = releaseTimeNs - previousReleaseTimeNs;
    int skipCount =
        intervalNs > 0 && intervalNs < readDelayNs / MIN_EXPECTED_CHAIN_LENGTH
            ? listSkipEntries(slot, Slot.getLink(header), readDelayNs)
            : 0;
    int valueLength = Slot.getValueLength(header);
    int recordLength = Slot.VERSION_FIELDS_LENGTH + Words.pad(valueLength);
    long link = claimWords(skipCount + recordLength / Long.BYTES) + skipCount;
    long record = getRecord(link);
    for (int index = 0; index < skipCount; index++) {
      UnsafeApi.putLong(getSkipAddress(record, index), skipEntries[index] + skipCount);
    }
    UnsafeApi.putLong(record, Slot.encodeHeader(skipCount, valueLength, Slot.getLink(header)));
    Slot.setVersion(record, Slot.getVersion(slot), previousReleaseTimeNs);
    Words.copy(valueAddress, getValueAddress(record), valueLength);
    return Slot.replaceLink(previousReleaseTimeNs == releaseTimeNs ? Slot.SAME_RELEASE : 0, link);
  }

  /** Returns a readable address for any {@code link}. */
  long getRecord(long link) {
    long recordsAddress = memory.getAddress(UnsafeApi.getLong(limitAddress + RECORDS_OFFSET));
    return recordsAddress + PADDING_LENGTH + (link & (wordCount - 1)) * Long.BYTES;
  }

  static long getValueAddress(long record) {
    return record + Slot.VERSION_FIELDS_LENGTH;
  }

  /**
   * Returns the next link for a reader of the {@code record} at {@code link}, which is released
   * after {@code readTimeNs}. So is every record that it skips, and each has a higher version than
   * the result. Safe on any bytes.
   */
  static long findNextLink(long record, long header, long link, long readTimeNs) {
    long minAgeNs = Slot.getReleaseTimeNs(record) - readTimeNs;
    long nextLink = Slot.getLink(header);
    for (int index = 0, count = getSkipCount(header); index < count; index++) {
      long entry = UnsafeApi.getLong(getSkipAddress(record, index));
      nextLink = (link - Integer.toUnsignedLong((int) entry)) & LINK_MASK;
      if (getAgeNs(entry) >= minAgeNs) {
        break;
      }
    }
    return nextLink;
  }

  /** Returns whether the preceding loads from the record at {@code link} saw that record. */
  boolean isIntact(long link) {
    VarHandle.acquireFence();
    long distance = (UnsafeApi.getLongAcquire(null, limitAddress) - link) & LINK_MASK;
    return distance <= wordCount - MAX_SKIP_COUNT;
  }

  /**
   * Fills {@link #skipEntries} for the version in {@code slot}, whose predecessor is at {@code
   * link}, and returns their number. Their distances count from the head. Each step is shorter than
   * the ring, which has at most 2^27 words, so their sum fits its field.
   */
  private int listSkipEntries(long slot, long link, long readDelayNs) {
    long predecessor = getRecord(link);
    long ageNs = Slot.getReleaseTimeNs(slot) - Slot.getReleaseTimeNs(predecessor);
    if (!isIntact(link)
        || Slot.getVersion(predecessor) >= Slot.getVersion(slot)
        || ageNs <= 0
        || ageNs > MAX_SKIP_AGE_NS) {
      return 0;
    }
    long firstEntry = ageNs << Integer.SIZE | ((UnsafeApi.getLong(headAddress) - link) & LINK_MASK);
    skipEntries[0] = firstEntry;
    int maxCount = Math.min(getSkipCount(Slot.getHeader(predecessor)) + 1, MAX_SKIP_COUNT);
    int count = 1;
    for (; count < maxCount && ageNs < readDelayNs; count++) {
      skipEntries[count] = firstEntry + UnsafeApi.getLong(getSkipAddress(predecessor, count - 1));
      ageNs = getAgeNs(skipEntries[count]);
      if (ageNs > MAX_SKIP_AGE_NS) {
        break;
      }
    }
    return count;
  }

  private static int getSkipCount(long header) {
    return Slot.getKeyLength(header) & MAX_SKIP_COUNT;
  }

  private static long getSkipAddress(long record, int index) {
    return record - (index + 1L) * Long.BYTES;
  }

  private static long getAgeNs(long entry) {
    return entry >>> Integer.SIZE;
  }

  private long claimWords(int count) {
    long link = UnsafeApi.getLong(headAddress);
    long head = link + count;
    UnsafeApi.putLong(headAddress, head);
    if (head > UnsafeApi.getLong(limitAddress)) {
      // Readers must see the new limit before any store that overwrites a record.
      UnsafeApi.putLongRelease(null, limitAddress, head + wordCount / LIMIT_STEPS_PER_LAP);
      VarHandle.storeStoreFence();
    }
    return link;
  }
}
