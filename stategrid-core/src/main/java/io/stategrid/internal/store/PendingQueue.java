package io.stategrid.internal.store;

import static io.stategrid.internal.store.PendingRing.NO_LINK;

import org.agrona.DirectBuffer;

/** One partition's part of the {@link Overlay}. Writer thread only. */
final class PendingQueue {
  private final CopyRows rows;
  private final Overlay overlay;
  private final MemoryPool pool;
  private final PendingRing ring;
  private final long rootAddress;
  private int index;

  /** About how far the clock of the release times is ahead of the local one. */
  private long clockOffsetNs;

  /** The first group that {@link #takeGroup} has not returned, and its release time. */
  private long nextLink = NO_LINK;

  private long nextReleaseTimeNs;

  private long lastLink = NO_LINK;
  private long lastReleaseTimeNs;
  private int lastRecordCount;

  PendingQueue(CopyRows rows, Overlay overlay, long rootAddress) {
    this.rows = rows;
    this.overlay = overlay;
    this.rootAddress = rootAddress;
    pool = rows.pool;
    ring = overlay.getRing();
    ring.setFirstGroup(PartitionRoot.getQueue(rootAddress), NO_LINK);
    index = overlay.addQueue(this);
  }

  CopyRows getRows() {
    return rows;
  }

  long getRootAddress() {
    return rootAddress;
  }

  void setIndex(int index) {
    this.index = index;
  }

  void setClockOffsetNs(long clockOffsetNs) {
    this.clockOffsetNs = clockOffsetNs;
    updateDueTime();
  }

  /** Returns whether a new write is due, and overtakes no other if it goes to its slot. */
  boolean isBypassable(long releaseTimeNs) {
    return nextLink == NO_LINK && releaseTimeNs - clockOffsetNs <= overlay.getNowNs();
  }

  /**
   * Appends the write of a {@link RowRecord}, and returns the record's end offset. Returns -1 if it
   * is too long, after it has promoted all earlier writes.
   */
  int tryAppend(
      long routingKey, DirectBuffer buffer, int recordOffset, long version, long releaseTimeNs) {
    int keyLength = RowRecord.getKeyLength(buffer, recordOffset);
    int valueOffset = recordOffset + RowRecord.getPrefixLength(keyLength);
    int valueLength = RowRecord.getCheckedValueLength(buffer, valueOffset);
    int wordCount = Slot.getInlineStride(keyLength, valueLength) >>> 3;
    if (!overlay.reserveWords(wordCount)) {
      promoteAll();
      return -1;
    }
    if (releaseTimeNs != lastReleaseTimeNs
        || lastRecordCount == PendingRing.GROUP_CAPACITY
        || nextLink == NO_LINK
        || ring.getHead() - lastLink > PendingRing.MAX_DISTANCE) {
      appendGroup(releaseTimeNs, version);
    }
    long recordLink = ring.claimWords(wordCount);
    long record = ring.getOwnRecord(recordLink);
    int tableId = RowRecord.getTableId(buffer, recordOffset);
    long keyWord =
        keyLength == 0
            ? buffer.getLong(recordOffset + RowRecord.KEY_OFFSET)
            : copyByteKey(buffer, recordOffset, record);
    Slot.setHeader(
        record, Slot.encodeHeader(keyLength, valueLength, Integer.toUnsignedLong(tableId)));
    Slot.setVersion(record, version, releaseTimeNs);
    Slot.setKey(record, routingKey, keyWord);
    pool.allowPreemption();
    copyValue(buffer, valueOffset, Slot.getKeyField(record) + Words.pad(keyLength), valueLength);
    long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
    ring.publishRecord(lastLink, lastRecordCount++, recordLink, hash, tableId);
    return valueOffset + Math.max(valueLength, 0);
  }

  void promoteAll() {
    if (nextLink != NO_LINK) {
      overlay.promoteQueue(index);
    }
  }

  /**
   * Returns the next group if it is due at the local time {@code timeNs} or precedes {@code
   * minLink}, and otherwise {@link PendingRing#NO_LINK}. Readers still find it.
   */
  long takeGroup(long timeNs, long minLink) {
    long link = nextLink;
    if (link == NO_LINK || (nextReleaseTimeNs - clockOffsetNs > timeNs && link >= minLink)) {
      return NO_LINK;
    }
    nextLink = PendingRing.getLink(ring.getOwnRecord(link));
    if (nextLink != NO_LINK) {
      nextReleaseTimeNs = PendingRing.getReleaseTimeNs(ring.getOwnRecord(nextLink));
    }
    return link;
  }

  /** Must follow the promotion of all writes of the groups that {@link #takeGroup} has returned. */
  void publishFirstGroup() {
    ring.setFirstGroup(PartitionRoot.getQueue(rootAddress), nextLink);
    updateDueTime();
  }

  /** Discards the writes, because the rows are being closed. */
  void close() {
    nextLink = NO_LINK;
    overlay.removeQueue(index);
  }

  /** Copies the record's byte key to {@code record}, and returns its key word. */
  private long copyByteKey(DirectBuffer buffer, int recordOffset, long record) {
    RowData key = overlay.getAppendedKey();
    RowRecord.decodeKey(buffer, recordOffset, key);
    Words.copy(key.getKeyBytes(), Slot.getKeyField(record), key.getKeyLength());
    return KeyHash.getKeyWord(key, pool.getHashSeed());
  }

  private static void copyValue(DirectBuffer buffer, int offset, long target, int length) {
    if (offset + Words.pad(length) <= buffer.capacity()) {
      Words.copy(buffer.byteArray(), buffer.addressOffset() + offset, target, length);
    } else {
      Words.copyUnpadded(buffer, offset, target, length);
    }
  }

  private void appendGroup(long releaseTimeNs, long firstVersion) {
    if (releaseTimeNs < lastReleaseTimeNs) {
      promoteAll(); // The earlier writes have another owner's clock, or are being replayed.
    }
    long link = ring.appendGroup(releaseTimeNs, firstVersion);
    if (nextLink == NO_LINK) {
      nextLink = link;
      nextReleaseTimeNs = releaseTimeNs;
      publishFirstGroup();
    } else {
      PendingRing.setLink(ring.getOwnRecord(lastLink), link);
    }
    lastLink = link;
    lastReleaseTimeNs = releaseTimeNs;
    lastRecordCount = 0;
  }

  private void updateDueTime() {
    overlay.setFirstGroup(
        index, nextLink, nextLink == NO_LINK ? Long.MAX_VALUE : nextReleaseTimeNs - clockOffsetNs);
  }
}
