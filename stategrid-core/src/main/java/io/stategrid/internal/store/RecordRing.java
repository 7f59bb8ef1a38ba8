package io.stategrid.internal.store;

import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;

/**
 * A ring of records, oldest overwritten first. One writer appends; readers check afterwards that a
 * record is intact.
 *
 * <pre>
 * state: | limit i64 | recordsOffset i64, padding |
 * ring:  | records ... | overhang |
 * </pre>
 *
 * <p>A <em>link</em> counts the words appended before its record. Links are compared modulo 2^39,
 * so they repeat after 4 TiB: one read must take less than that, which is 8 hours at 2 million
 * writes per second. A record that starts near the end continues into the overhang. The limit is an
 * upper bound of the head that rises in large steps, so that readers rarely miss its cache line.
 */
abstract sealed class RecordRing permits PendingRing, UndoRing {
  static final int STATE_LENGTH = 2 * CopyHeader.ALIGNMENT;

  private static final long LINK_MASK = (1L << Slot.LINK_BITS) - 1;
  private static final int RECORDS_OFFSET = 8;
  private static final int LIMIT_STEPS_PER_LAP = 64;
  private static final int OVERHANG_LENGTH =
      Slot.getInlineStride(RowData.MAX_KEY_LENGTH, RowData.MAX_VALUE_LENGTH);

  final PoolMemory memory;
  final long wordCount;
  private final long limitAddress;

  // Only the writer uses these.
  private long head;
  private long limit;
  private long recordsAddress;

  /** Wraps a ring of {@code capacity} bytes, a power of two, whose state is at {@code address}. */
  RecordRing(PoolMemory memory, long address, int capacity) {
    this.memory = memory;
    limitAddress = address;
    recordsAddress = memory.getAddress(0);

    wordCount = capacity / Long.BYTES;
  }

  final void format() {
    // Link 0 starts out as overwritten.
    head = 2 * wordCount;
    limit = head;
    UnsafeApi.putLong(limitAddress, limit);
  }

  final int getRecordsLength() {
    return (int) wordCount * Long.BYTES + OVERHANG_LENGTH;
  }

  /** Must precede the first {@link #claimWords}. */
  final void setRecordsOffset(long offset) {
    recordsAddress = memory.getAddress(offset);
    UnsafeApi.putLongRelease(null, limitAddress + RECORDS_OFFSET, offset);
  }

  /** Returns the link of the next record. Writer thread only. */
  final long getHead() {
    return head;
  }

  /** Returns a link whose record is not intact. Writer thread only. */
  final long getOverwrittenLink() {
    return (getHead() - 2 * wordCount) & LINK_MASK;
  }

  /** Returns a readable address for any {@code link}. */
  final long getRecord(long link) {
    long address = memory.getAddress(UnsafeApi.getLong(limitAddress + RECORDS_OFFSET));
    return address + (link & (wordCount - 1)) * Long.BYTES;
  }

  /** Does the same as {@link #getRecord} with fewer loads. Writer thread only. */
  final long getOwnRecord(long link) {
    return recordsAddress + (link & (wordCount - 1)) * Long.BYTES;
  }

  /** Returns whether the preceding loads from the records since {@code link} saw those records. */
  final boolean isIntact(long link) {
    VarHandle.acquireFence();
    return ((UnsafeApi.getLongAcquire(null, limitAddress) - link) & LINK_MASK) <= wordCount;
  }

  /** Returns the link of a new record of {@code count} words. */
  final long claimWords(int count) {
    long link = head;
    head = link + count;
    if (head > limit) {
      raiseLimit();
    }
    return link;
  }

  /** Readers must see the new limit before any store that overwrites a record. */
  private void raiseLimit() {
    limit = head + wordCount / LIMIT_STEPS_PER_LAP;
    UnsafeApi.putLongRelease(null, limitAddress, limit);
    VarHandle.storeStoreFence();
  }
}
