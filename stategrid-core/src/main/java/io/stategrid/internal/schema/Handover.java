package io.stategrid.internal.schema;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * The state of an {@link AccessGuard} that more than one thread has written.
 *
 * <p>Two threads can also share an object without overlapping calls: one sets a key, the other sets
 * its own, and the first reads. The first has then <em>lost</em> that part: another thread has
 * overwritten it before anyone used it. A program that hands the object over has no reason to do
 * that, so the thread may not use the part until it has written it again.
 */
final class Handover {
  /** The number of recent writers whose parts are known. */
  private static final int WRITER_COUNT = 4;

  private static final long WRITING = 1;

  /** The writer is the grid, which the application cannot synchronize with, and so waits for. */
  private static final long DELIVERING = 2;

  private static final AtomicLongFieldUpdater<Handover> SEQUENCE =
      AtomicLongFieldUpdater.newUpdater(Handover.class, "sequence");

  private final long[] writerIds = new long[WRITER_COUNT];

  /** For each writer, the parts that it was the last to write. */
  private final int[] writtenParts = new int[WRITER_COUNT];

  private final int[] lostParts = new int[WRITER_COUNT];

  /** Four times the number of writes, plus the flags of the current one. */
  private volatile long sequence;

  private long activeThreadId;
  private long formerOwnerId;

  /** The owner's sequence when its ownership ended. Odd, and so never valid, until then. */
  private int lastOwnerSequence = -1;

  private int newestIndex;

  /** Returns a number that every write changes, and that is odd during the application's. */
  @SuppressWarnings("ThreadPriorityCheck") // The writer may need this core.
  long getSequence() {
    long current;
    while (((current = sequence) & DELIVERING) != 0) {
      Thread.yield();
    }
    return current;
  }

  /** Returns false if another thread of the application is writing. */
  boolean tryBeginWrite(long threadId) {
    long current;
    do {
      current = getSequence();
      if ((current & WRITING) != 0) {
        return activeThreadId == threadId;
      }
    } while (!tryAdvance(current, WRITING, threadId));
    return true;
  }

  /** Returns false if a write has started since {@link #getSequence} gave {@code expected}. */
  boolean tryBeginDelivery(long expected, long threadId) {
    return activeThreadId == threadId || tryAdvance(expected, WRITING | DELIVERING, threadId);
  }

  void endWrite(long threadId) {
    if (activeThreadId == threadId) {
      activeThreadId = 0;
      SEQUENCE.lazySet(this, (sequence | WRITING | DELIVERING) + 1);
    }
  }

  void recordOwner(long ownerId, int ownerSequence) {
    lastOwnerSequence = ownerSequence;
    formerOwnerId = ownerId;
    recordWrite(ownerId, AccessGuard.ALL_PARTS, 0);
  }

  /** Returns whether the thread was the owner, and has been the last to write every part. */
  boolean isSoleWriterAndFormerOwner(long threadId) {
    int index = threadId == formerOwnerId ? findWriter(threadId) : -1;
    return index >= 0 && writtenParts[index] == AccessGuard.ALL_PARTS;
  }

  boolean isLastOwnerSequence(int ownerSequence) {
    return ownerSequence == lastOwnerSequence;
  }

  /** Records a write of {@code parts}, while nobody has used {@code pendingParts} yet. */
  void recordWrite(long writerId, int parts, int pendingParts) {
    int writerIndex = findWriter(writerId);
    if (writerIndex < 0) {
      writerIndex = newestIndex = (newestIndex + 1) % WRITER_COUNT;
      writerIds[writerIndex] = writerId;
      writtenParts[writerIndex] = 0;
      lostParts[writerIndex] = 0;
    }
    if ((parts & ~writtenParts[writerIndex]) != 0) {
      for (int index = 0; index < WRITER_COUNT; index++) {
        lostParts[index] |= writtenParts[index] & parts & pendingParts;
        writtenParts[index] &= ~parts;
      }
      writtenParts[writerIndex] |= parts;
      lostParts[writerIndex] &= ~parts;
    }
  }

  boolean hasLost(long threadId, int parts) {
    int index = findWriter(threadId);
    return index >= 0 && (lostParts[index] & parts) != 0;
  }

  private boolean tryAdvance(long expected, long flags, long threadId) {
    if (!SEQUENCE.compareAndSet(this, expected, expected | flags)) {
      return false;
    }
    activeThreadId = threadId;
    VarHandle.storeStoreFence();
    return true;
  }

  private int findWriter(long threadId) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      if (writerIds[index] == threadId) {
        return index;
      }
    }
    return -1;
  }
}
