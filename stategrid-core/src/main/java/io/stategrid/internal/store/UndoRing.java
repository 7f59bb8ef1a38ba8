package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;

/**
 * The replaced versions of rows, oldest overwritten first. Each {@link Slot} and each record links
 * to the version before it. One writer appends; readers check afterwards that a record is intact.
 *
 * <pre>
 * state:  | limit i64 | recordsOffset i64, padding | head i64, padding |
 * ring:   | records ... | overhang |
 * record: | header i64 | version i64 | releaseTimeNs i64 | value, padded to words |
 * </pre>
 *
 * <p>A link counts the words appended before its record, modulo 2^39, so it repeats after 4 TiB:
 * one read must take less than that, which is 8 hours at 2 million writes per second. A record that
 * starts near the end continues into the overhang. The limit is an upper bound of the head that
 * rises in large steps, so that readers rarely miss its cache line.
 */
final class UndoRing {
  private static final long LINK_MASK = (1L << Slot.LINK_BITS) - 1;
  private static final int COUNTER_SPACING = 128;
  private static final int LIMIT_STEPS_PER_LAP = 64;
  private static final int OVERHANG_LENGTH = Slot.VERSION_FIELDS_LENGTH + RowData.MAX_VALUE_LENGTH;

  private static final int RECORDS_OFFSET = 8;

  static final int STATE_LENGTH = 2 * COUNTER_SPACING;

  private final PoolMemory memory;
  private final long limitAddress;
  private final long headAddress;
  private final long wordCount;

  /** Wraps a ring of {@code capacity} bytes, a power of two, whose state is at {@code address}. */
  UndoRing(PoolMemory memory, long address, int capacity) {
    this.memory = memory;
    limitAddress = address;
    headAddress = limitAddress + COUNTER_SPACING;
    wordCount = capacity / Long.BYTES;
  }

  long getRecordsLength() {
    return wordCount * Long.BYTES + OVERHANG_LENGTH;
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
   */
  long append(long slot, long valueAddress, long releaseTimeNs) {
    long header = Slot.getHeader(slot);
    long previousLink = Slot.getLink(header);
    if ((header & Slot.SAME_RELEASE) != 0 && isIntact(previousLink)) {
      // No read time selects the linked version. Skipping it leaves one record per release time
      // in the chain of a hot row.
      header = Slot.replaceLink(header, Slot.getLink(Slot.getHeader(getRecord(previousLink))));
    }
    int valueLength = Slot.getValueLength(header);
    long link = claimWords((Slot.VERSION_FIELDS_LENGTH + Words.pad(valueLength)) / Long.BYTES);
    long record = getRecord(link);
    long previousReleaseTimeNs = Slot.getReleaseTimeNs(slot);
    UnsafeApi.putLong(record, header);
    Slot.setVersion(record, Slot.getVersion(slot), previousReleaseTimeNs);
    Words.copy(valueAddress, getValueAddress(record), valueLength);
    return Slot.replaceLink(previousReleaseTimeNs == releaseTimeNs ? Slot.SAME_RELEASE : 0, link);
  }

  /** Returns a readable address for any {@code link}. */
  long getRecord(long link) {
    long recordsAddress = memory.getAddress(UnsafeApi.getLong(limitAddress + RECORDS_OFFSET));
    return recordsAddress + (link & (wordCount - 1)) * Long.BYTES;
  }

  static long getValueAddress(long record) {
    return record + Slot.VERSION_FIELDS_LENGTH;
  }

  /** Returns whether the preceding loads from the record at {@code link} saw that record. */
  boolean isIntact(long link) {
    VarHandle.acquireFence();
    return ((UnsafeApi.getLongAcquire(null, limitAddress) - link) & LINK_MASK) <= wordCount;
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
