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
   * Appends the write of {@code key}. Returns false if it is too long, after it has promoted all
   * earlier ones.
   */
  boolean tryAppend(
      long routingKey,
      RowData key,
      DirectBuffer buffer,
      int valueOffset,
      int valueLength,
      long version,
      long releaseTimeNs) {
    int keyLength = key.getKeyLength();
    int wordCount = Slot.getInlineStride(keyLength, valueLength) / Long.BYTES;
    if (!overlay.reserveWords(wordCount)) {
      promoteAll();
      return false;
    }
    if (releaseTimeNs < lastReleaseTimeNs) {
      promoteAll(); // The earlier writes have another owner's clock, or are being replayed.
    }
    if (nextLink == NO_LINK
        || releaseTimeNs != lastReleaseTimeNs
        || lastRecordCount == PendingRing.GROUP_CAPACITY
        || ring.getHead() - lastLink > PendingRing.MAX_DISTANCE) {
      appendGroup(releaseTimeNs, version);
    }
    long recordLink = ring.claimWords(wordCount);
    long record = ring.getRecord(recordLink);
    long keyWord = KeyHash.getKeyWord(key, pool.getHashSeed());
    long header =
        Slot.encodeHeader(keyLength, valueLength, Integer.toUnsignedLong(key.getTableId()));
    Slot.setHeader(record, header);
    Slot.setVersion(record, version, releaseTimeNs);
    Slot.setKey(record, routingKey, keyWord);
    if (keyLength != 0) {
      Words.copy(key.getKeyBytes(), Slot.getKeyField(record), keyLength);
    }
    pool.allowPreemption();
    if (valueLength > 0) {
      Words.copyUnpadded(
          buffer, valueOffset, PendingRing.getValueAddress(record, header), valueLength);
    }
    long hash = KeyHash.getHash(routingKey, keyWord, pool.getHashSeed());
    ring.publishRecord(lastLink, lastRecordCount++, recordLink, hash, key.getTableId());
    return true;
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
    nextLink = PendingRing.getLink(ring.getRecord(link));
    if (nextLink != NO_LINK) {
      nextReleaseTimeNs = PendingRing.getReleaseTimeNs(ring.getRecord(nextLink));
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

  private void appendGroup(long releaseTimeNs, long firstVersion) {
    long link = ring.appendGroup(releaseTimeNs, firstVersion);
    if (nextLink == NO_LINK) {
      nextLink = link;
      nextReleaseTimeNs = releaseTimeNs;
      publishFirstGroup();
    } else {
      PendingRing.setLink(ring.getRecord(lastLink), link);
    }
    lastLink = link;
    lastReleaseTimeNs = releaseTimeNs;
    lastRecordCount = 0;
  }

  private void updateDueTime() {
    overlay.setDueTimeNs(
        index, nextLink == NO_LINK ? Long.MAX_VALUE : nextReleaseTimeNs - clockOffsetNs);
  }
}
