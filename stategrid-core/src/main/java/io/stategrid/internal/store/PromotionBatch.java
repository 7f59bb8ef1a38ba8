package io.stategrid.internal.store;

import static io.stategrid.internal.store.PendingRing.NO_LINK;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes groups of the {@link Overlay} to their slots. As in a {@link WriteBatch}, each level of
 * the lookup has a loop of its own, so that the cache misses overlap. Writer thread only.
 */
final class PromotionBatch {
  private static final int CAPACITY = 128;

  /** A descriptor with a capacity of 0. */
  private static final long EMPTY_SEGMENT = 0;

  private final MemoryPool pool;
  private final PendingRing ring;
  private final UndoRing undoRing;
  private final UnsafeBuffer ringRecords = new UnsafeBuffer();
  private final RowData key = new RowData();

  // The queues of this batch, and for each the index after its last write.
  private final List<PendingQueue> queues = new ArrayList<>();
  private final int[] endIndexes = new int[CAPACITY];

  // For each write, its record, its segment, and the slot at which its search begins.
  private final long[] records = new long[CAPACITY];
  private final long[] segments = new long[CAPACITY];
  private final long[] slots = new long[CAPACITY];
  private int recordCount;

  PromotionBatch(MemoryPool pool, PendingRing ring, UndoRing undoRing) {
    this.pool = pool;
    this.ring = ring;
    this.undoRing = undoRing;
  }

  void setRecordsOffset(long offset) {
    ringRecords.wrap(pool.getAddress(offset), ring.getRecordsLength());
  }

  /** Adds the groups that {@link PendingQueue#takeGroup} returns. A {@link #flush} must follow. */
  void addGroups(PendingQueue queue, long timeNs, long minLink) {
    int startIndex = recordCount;
    for (long link; (link = queue.takeGroup(timeNs, minLink)) != NO_LINK; ) {
      key.consumeWord(ring.loadGroupLines(link));
      recordCount = ring.listRecords(link, records, recordCount);
      if (recordCount + PendingRing.GROUP_CAPACITY > CAPACITY) {
        addQueue(queue);
        flush();
        startIndex = 0;
      }
    }
    if (recordCount > startIndex) {
      addQueue(queue);
    }
  }

  /** Performs the writes, and removes their groups from the queues. */
  void flush() {
    if (recordCount == 0) {
      return;
    }
    pool.requireOpen();
    pool.getWriteBatch().flush(); // Its writes are older.
    locateSlots();
    loadSlots();
    for (int queueIndex = 0, index = 0; queueIndex < queues.size(); queueIndex++) {
      PendingQueue queue = queues.get(queueIndex);
      boolean isLocated = true;
      for (int endIndex = endIndexes[queueIndex]; index < endIndex; index++) {
        if (!isLocated) {
          locateSlot(queue.getRootAddress(), index);
        }
        if (!tryOverwriteRow(records[index], segments[index], slots[index])) {
          pool.getWriteBatch().performPendingWrite(queue.getRows(), ringRecords, records[index]);
          isLocated = false; // It may have replaced any segment of this partition.
        }
      }
      queue.publishFirstGroup();
    }
    recordCount = 0;
    queues.clear();
  }

  private void addQueue(PendingQueue queue) {
    endIndexes[queues.size()] = recordCount;
    queues.add(queue);
  }

  private void locateSlots() {
    for (int queueIndex = 0, index = 0; queueIndex < queues.size(); queueIndex++) {
      long base = queues.get(queueIndex).getRootAddress();
      for (int endIndex = endIndexes[queueIndex]; index < endIndex; index++) {
        locateSlot(base, index);
      }
    }
  }

  private void locateSlot(long base, int index) {
    long record = records[index];
    long table = PartitionRoot.findTable(pool, base, PendingRing.getTableId(record));
    if (table == TableRoot.NO_TABLE) {
      segments[index] = EMPTY_SEGMENT;
      slots[index] = base;
      return;
    }
    long hash =
        KeyHash.getHash(Slot.getRoutingKey(record), Slot.getKeyWord(record), pool.getHashSeed());
    long segment = TableRoot.getSegment(pool, table, RowTable.getPosition(hash));
    segments[index] = segment;
    slots[index] = Segment.getHomeSlot(pool.getAddress(segment), segment, hash);
  }

  private void loadSlots() {
    long sum = 0;
    for (int index = 0; index < recordCount; index++) {
      sum += Segment.loadHomeLines(slots[index]);
    }
    key.consumeWord(sum);
  }

  /** Performs the common write, which changes neither a table's structure nor its size. */
  private boolean tryOverwriteRow(long record, long segment, long homeSlot) {
    long recordHeader = Slot.getHeader(record);
    int valueLength = Slot.getValueLength(recordHeader);
    long slot = findSlot(record, segment, homeSlot);
    if (slot == Segment.NO_SLOT || valueLength == Slot.ABSENT) {
      return false;
    }
    long slotHeader = Slot.getHeader(slot);
    int keyLength = Slot.getKeyLength(recordHeader);
    int stride = Segment.getStride(segment);
    if (Slot.getValueLength(slotHeader) != valueLength
        || Slot.getKeyLength(slotHeader) != keyLength) {
      return false;
    }
    long source = Slot.getKeyField(record);
    long target = Slot.getKeyField(slot);
    if (keyLength != 0 || Slot.FIXED_LENGTH + valueLength > stride) {
      Slot.copyKey(pool, record, PendingRing.RECORD_STRIDE, key);
      if (!Slot.hasKey(
          pool,
          slot,
          slotHeader,
          stride,
          Slot.getRoutingKey(record),
          Slot.getKeyWord(record),
          key)) {
        return false;
      }
      source = PendingRing.getValueAddress(record, recordHeader);
      target = Slot.getValueAddress(pool, slot, stride, recordHeader);
    }
    long releaseTimeNs = Slot.getReleaseTimeNs(record);
    long header = undoRing.append(slot, target, releaseTimeNs) | Slot.replaceLink(recordHeader, 0);
    Slot.beginWrite(slot, header, Slot.getVersion(record), releaseTimeNs);
    pool.allowPreemption();
    Words.copy(source, target, valueLength);
    Slot.setHeaderRelease(slot, header);
    return true;
  }

  /**
   * Returns the first slot with the routing key and key word of {@code record}. It may be unused,
   * or have another byte key. The writer's own segments have an empty slot, if they have any.
   */
  private long findSlot(long record, long segment, long homeSlot) {
    if (Segment.getCapacity(segment) == 0) {
      return Segment.NO_SLOT;
    }
    long routingKey = Slot.getRoutingKey(record);
    long keyWord = Slot.getKeyWord(record);
    for (long slot = homeSlot; Slot.getHeader(slot) != Slot.EMPTY; ) {
      if (((Slot.getKeyWord(slot) ^ keyWord) | (Slot.getRoutingKey(slot) ^ routingKey)) == 0) {
        return slot;
      }
      slot = Segment.getNextSlot(pool.getAddress(segment), segment, slot);
    }
    return Segment.NO_SLOT;
  }
}
