package io.stategrid.internal.store;

import static io.stategrid.internal.store.PendingRing.NO_LINK;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The write side of a copy's <em>overlay</em>: the newest writes of each partition, which wait in a
 * {@link PendingQueue} for their release time. They are then <em>promoted</em>, which writes them
 * to their slots. Most reads therefore find their version in a slot, and follow no undo link.
 *
 * <p>Any time of promotion gives the same answers: a read searches the queue before the slots, and
 * an early promotion leaves the visible version in the {@link UndoRing}. These rules are checked by
 * the model in journal/decisions/overlay:
 *
 * <ol>
 *   <li>A queue is a suffix of its partition's writes, and its release times do not fall.
 *   <li>A group leaves its queue after all its writes are in their slots, and before the ring
 *       overwrites it.
 * </ol>
 */
final class Overlay {
  private static final int STEPS_PER_LAP = 16;
  private static final int BATCH_CAPACITY = 128;

  private final MemoryPool pool;
  private final PendingRing ring;
  private final UndoRing undoRing;
  private final UnsafeBuffer ringRecords = new UnsafeBuffer();
  private final RowData appendedKey = new RowData();
  private final RowData key = new RowData();
  private final List<PendingQueue> queues = new ArrayList<>();

  /** By queue index, the local time at which its first group is released. */
  private long[] dueTimesNs = new long[0];

  private long nowNs = Long.MIN_VALUE;

  /** The head of the ring at which the oldest groups must be promoted again. */
  private long maxHead;

  // The writes that are being promoted. As in a WriteBatch, their cache misses overlap.
  private final long[] records = new long[BATCH_CAPACITY];
  private final int[] queueIndexes = new int[BATCH_CAPACITY];
  private final long[] tables = new long[BATCH_CAPACITY];
  private final long[] hashes = new long[BATCH_CAPACITY];
  private final long[] homeSlots = new long[BATCH_CAPACITY];
  private int recordCount;

  Overlay(MemoryPool pool, PendingRing ring, UndoRing undoRing) {
    this.pool = pool;
    this.ring = ring;
    this.undoRing = undoRing;
  }

  PendingRing getRing() {
    return ring;
  }

  /** Must precede the first write. {@code offset} is aligned to a cache line. */
  void setRecordsOffset(long offset) {
    ring.setRecordsOffset(offset);
    ringRecords.wrap(pool.getAddress(offset), ring.getRecordsLength());
  }

  /** Returns a scratch key for the decoding of one write. */
  RowData getAppendedKey() {
    return appendedKey;
  }

  /** Returns the argument of the last {@link #promoteReleased}. */
  long getNowNs() {
    return nowNs;
  }

  /** Returns the index of {@code queue}. */
  int addQueue(PendingQueue queue) {
    if (queues.size() == dueTimesNs.length) {
      dueTimesNs = Arrays.copyOf(dueTimesNs, 2 * queues.size() + 1);
    }
    dueTimesNs[queues.size()] = Long.MAX_VALUE;
    queues.add(queue);
    return queues.size() - 1;
  }

  void removeQueue(int index) {
    PendingQueue last = queues.removeLast();
    if (index < queues.size()) {
      queues.set(index, last);
      dueTimesNs[index] = dueTimesNs[queues.size()];
      last.setIndex(index);
    }
  }

  void setDueTimeNs(int index, long timeNs) {
    dueTimesNs[index] = timeNs;
  }

  /** Promotes the writes that are released by the local time {@code timeNs}. */
  void promoteReleased(long timeNs) {
    nowNs = timeNs;
    promoteGroups(0, queues.size(), timeNs, NO_LINK);
  }

  /** Promotes all writes of one queue. */
  void promoteQueue(int index) {
    promoteGroups(index, index + 1, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /**
   * Ensures that a group and a record of {@code wordCount} words overwrite no group of any queue.
   * Returns false if the record is too long for that.
   */
  boolean reserveWords(int wordCount) {
    long step = ring.wordCount / STEPS_PER_LAP;
    long head = ring.getHead();
    if (head > maxHead) {
      // The head advances by one step and one record until the next promotion. The third step
      // covers that record's group, and the lead of the ring's limit.
      maxHead = head + step;
      promoteGroups(0, queues.size(), Long.MIN_VALUE, head - ring.wordCount + 3 * step);
    }
    return wordCount <= step;
  }

  /** Promotes the groups that are due at {@code timeNs}, or precede {@code minLink}. */
  private void promoteGroups(int startIndex, int endIndex, long timeNs, long minLink) {
    try {
      for (int index = startIndex; index < endIndex; index++) {
        if (dueTimesNs[index] > timeNs && minLink == NO_LINK) {
          continue;
        }
        PendingQueue queue = queues.get(index);
        for (long link; (link = queue.takeGroup(timeNs, minLink)) != NO_LINK; ) {
          for (int item = 0; PendingRing.hasRecord(ring.getRecord(link), item); item++) {
            queueIndexes[recordCount] = index;
            records[recordCount++] = ring.getGroupRecord(link, item);
          }
          if (recordCount + PendingRing.GROUP_CAPACITY > BATCH_CAPACITY) {
            promoteRecords();
          }
        }
      }
      promoteRecords();
    } catch (RuntimeException | Error failure) {
      pool.markFailed(failure);
      throw failure;
    }
  }

  /** Writes the collected records to their slots, and removes their groups from the queues. */
  private void promoteRecords() {
    int count = recordCount;
    if (count == 0) {
      return;
    }
    recordCount = 0;
    pool.requireOpen();
    pool.getWriteBatch().flush(); // Its writes are older.
    loadSlots(count);
    for (int index = 0; index < count; index++) {
      if (!tryOverwriteRow(records[index], tables[index], hashes[index])) {
        pool.getWriteBatch()
            .performPendingWrite(
                queues.get(queueIndexes[index]).getRows(), ringRecords, records[index]);
      }
      if (index + 1 == count || queueIndexes[index + 1] != queueIndexes[index]) {
        queues.get(queueIndexes[index]).publishFirstGroup();
      }
    }
  }

  private void loadSlots(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += PendingRing.loadRecordLines(records[index]);
    }
    for (int index = 0; index < count; index++) {
      long record = records[index];
      long base = queues.get(queueIndexes[index]).getRootAddress();
      long table = PartitionRoot.findTable(pool, base, PendingRing.getTableId(record));
      long hash =
          KeyHash.getHash(Slot.getRoutingKey(record), Slot.getKeyWord(record), pool.getHashSeed());
      tables[index] = table;
      hashes[index] = hash;
      homeSlots[index] =
          table == TableRoot.NO_TABLE ? base : TableRoot.getHomeSlot(pool, table, hash);
    }
    for (int index = 0; index < count; index++) {
      sum += Segment.loadHomeLines(homeSlots[index]);
    }
    key.consumeWord(sum);
  }

  /** Performs the common write, which changes neither a table's structure nor its size. */
  private boolean tryOverwriteRow(long record, long table, long hash) {
    long recordHeader = Slot.getHeader(record);
    int valueLength = Slot.getValueLength(recordHeader);
    if (table == TableRoot.NO_TABLE || valueLength == Slot.ABSENT) {
      return false;
    }
    Slot.copyKey(pool, record, PendingRing.RECORD_STRIDE, key);
    long segment = TableRoot.getSegment(pool, table, RowTable.getPosition(hash));
    long slot =
        Segment.findSlot(
            pool, segment, hash, Slot.getRoutingKey(record), Slot.getKeyWord(record), key);
    if (slot == Segment.NO_SLOT || Slot.getValueLength(Slot.getHeader(slot)) != valueLength) {
      return false;
    }
    long releaseTimeNs = Slot.getReleaseTimeNs(record);
    long valueAddress = Slot.getValueAddress(pool, slot, Segment.getStride(segment), recordHeader);
    long header =
        undoRing.append(slot, valueAddress, releaseTimeNs) | Slot.replaceLink(recordHeader, 0);
    Slot.beginWrite(slot, header, Slot.getVersion(record), releaseTimeNs);
    pool.allowPreemption();
    Words.copy(PendingRing.getValueAddress(record, recordHeader), valueAddress, valueLength);
    Slot.setHeaderRelease(slot, header);
    return true;
  }
}
