package io.stategrid.scenario.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * One read for local use, and a bounded set of forwarded reads in flight. A miss continues in other
 * rows, so it never holds up the reads behind it. The local rows thus stay with one thread, which
 * makes their use cheaper.
 */
final class ReadPool {
  private final Supplier<Read> readFactory;
  private final int maxForwardedCount;

  /** The forwarded reads, then the free ones. */
  private final List<Read> reads = new ArrayList<>();

  private final Read localRead;
  private int forwardedCount;

  /** Receives the end of a forwarded read; an answer is already in the history. */
  interface Listener {
    void onForwardingEnded(Read read, boolean isAnswered);
  }

  ReadPool(Supplier<Read> readFactory, int maxForwardedCount) {
    this.readFactory = readFactory;
    this.maxForwardedCount = maxForwardedCount;
    localRead = readFactory.get();
  }

  Read getLocalRead() {
    return localRead;
  }

  int getForwardedCount() {
    return forwardedCount;
  }

  boolean isFull() {
    return forwardedCount >= maxForwardedCount;
  }

  /** Forwards a local read that has missed. The pool must not be full. */
  void forwardLocalRead(Read missed, long tag) {
    if (forwardedCount == reads.size()) {
      reads.add(readFactory.get());
    }
    reads.get(forwardedCount++).forwardRead(missed, tag);
  }

  void pollForwardedReads(Listener listener) {
    for (int index = forwardedCount - 1; index >= 0; index--) {
      Read read = reads.get(index);
      if (read.hasForwardingEnded()) {
        boolean isAnswered = read.hasForwardedAnswer();
        if (isAnswered) {
          read.recordForwardedAnswer();
        }
        listener.onForwardingEnded(read, isAnswered);
        reads.set(index, reads.set(--forwardedCount, read));
      }
    }
  }
}
