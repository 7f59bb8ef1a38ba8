package io.stategrid.internal.store;

import static io.stategrid.internal.platform.Mapping.HUGE_PAGE_LENGTH;

import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.SharedMemoryException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes the page faults of a growing pool on a background thread. The first store to a huge page
 * costs 0.1 ms for zeroing, and several milliseconds in a virtual machine.
 */
final class PagePopulator {
  private static final long MIN_LOOKAHEAD = 2 * HUGE_PAGE_LENGTH;
  private static final long MAX_LOOKAHEAD = 8 * HUGE_PAGE_LENGTH;

  private final Mapping mapping;
  private final Thread thread;
  private volatile long targetLength;
  private volatile long populatedLength;
  private volatile boolean stopped;

  PagePopulator(Mapping mapping, ThreadFactory threadFactory) {
    this.mapping = mapping;
    thread = threadFactory.newThread(this::populatePages);
    thread.start();
  }

  /** Called by the writer when the pool's used range may have grown to {@code usedLength}. */
  void onUsedLength(long usedLength) {
    long lookahead = Math.clamp(usedLength / 8, MIN_LOOKAHEAD, MAX_LOOKAHEAD);
    long length = (usedLength + lookahead) & -HUGE_PAGE_LENGTH;
    if (length > targetLength) {
      targetLength = length;
      LockSupport.unpark(thread);
    }
  }

  /** Returns whether the thread has yet to reach the huge page after {@code usedLength}. */
  boolean isBehind(long usedLength) {
    return populatedLength < Math.min(targetLength, usedLength + HUGE_PAGE_LENGTH)
        && thread.isAlive();
  }

  /** Stops the thread and waits for the page that it is populating. */
  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void populatePages() {
    while (!stopped && !Thread.currentThread().isInterrupted()) {
      if (populatedLength < targetLength) {
        try {
          mapping.populateHugePage(populatedLength);
        } catch (SharedMemoryException _) {
          // The writer allocates the page again when it needs it, and reports the failure.
        }
        populatedLength += HUGE_PAGE_LENGTH;
      } else {
        LockSupport.park(this);
      }
    }
  }
}
