package io.stategrid.internal.store;

import static io.stategrid.internal.store.AnonymousMapping.HUGE_PAGE_LENGTH;

import java.util.concurrent.locks.LockSupport;

/**
 * Takes the page faults of a growing pool on a background thread. The first store to a huge page
 * costs 0.1 ms for zeroing, and several milliseconds in a virtual machine.
 */
final class PagePopulator {
  private static final long MIN_LOOKAHEAD = 2 * HUGE_PAGE_LENGTH;
  private static final long MAX_LOOKAHEAD = 8 * HUGE_PAGE_LENGTH;

  private final AnonymousMapping mapping;
  private final Thread thread;
  private volatile long targetLength;
  private volatile boolean stopped;

  PagePopulator(AnonymousMapping mapping) {
    this.mapping = mapping;
    thread =
        Thread.ofPlatform().name("stategrid-page-populator").daemon().start(this::populatePages);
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

  private void populatePages() {
    long populatedLength = 0;
    while (!stopped && !Thread.currentThread().isInterrupted()) {
      if (populatedLength < targetLength) {
        mapping.populateHugePage(populatedLength);
        populatedLength += HUGE_PAGE_LENGTH;
      } else {
        LockSupport.park(this);
      }
    }
  }
}
