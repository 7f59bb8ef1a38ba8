package io.stategrid.internal.store;

import static io.stategrid.internal.store.PendingRing.NO_LINK;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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

  private final MemoryPool pool;
  private final PendingRing ring;
  private final PromotionBatch batch;
  private final long stepWordCount;
  private final RowData appendedKey = new RowData();

  private final List<PendingQueue> queues = new ArrayList<>();

  // By queue index, its first group, and the local time at which that is released.
  private long[] firstLinks = new long[0];
  private long[] dueTimesNs = new long[0];

  private long nowNs = Long.MIN_VALUE;

  /** The head of the ring at which the oldest groups must be promoted again. */
  private long maxHead;

  Overlay(MemoryPool pool, PendingRing ring, UndoRing undoRing) {
    this.pool = pool;
    this.ring = ring;
    stepWordCount = ring.wordCount / STEPS_PER_LAP;
    batch = new PromotionBatch(pool, ring, undoRing);
  }

  PendingRing getRing() {
    return ring;
  }

  /** Must precede the first write. {@code offset} is aligned to a cache line. */
  void setRecordsOffset(long offset) {
    ring.setRecordsOffset(offset);
    batch.setRecordsOffset(offset);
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
      firstLinks = Arrays.copyOf(firstLinks, dueTimesNs.length);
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
      firstLinks[index] = firstLinks[queues.size()];
      last.setIndex(index);
    }
  }

  void setFirstGroup(int index, long link, long dueTimeNs) {
    firstLinks[index] = link;
    dueTimesNs[index] = dueTimeNs;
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
    if (ring.getHead() > maxHead) {
      promoteOldestGroups();
    }
    return wordCount <= stepWordCount;
  }

  /**
   * The head advances by one step and one record until the next call. The third step covers that
   * record's group, and the lead of the ring's limit.
   */
  private void promoteOldestGroups() {
    maxHead = ring.getHead() + stepWordCount;
    promoteGroups(0, queues.size(), Long.MIN_VALUE, maxHead - ring.wordCount + 2 * stepWordCount);
  }

  /** Promotes the groups that are due at {@code timeNs}, or precede {@code minLink}. */
  private void promoteGroups(int startIndex, int endIndex, long timeNs, long minLink) {
    try {
      long sum = 0;
      for (int index = startIndex; index < endIndex; index++) {
        if (dueTimesNs[index] <= timeNs) {
          sum += ring.loadGroupLines(firstLinks[index]); // The misses of all queues overlap.
        }
      }
      appendedKey.consumeWord(sum);
      for (int index = startIndex; index < endIndex; index++) {
        if (dueTimesNs[index] <= timeNs || minLink != NO_LINK) {
          batch.addGroups(queues.get(index), timeNs, minLink);
        }
      }
      batch.flush();
    } catch (RuntimeException | Error failure) {
      pool.markFailed(failure);
      throw failure;
    }
  }
}
