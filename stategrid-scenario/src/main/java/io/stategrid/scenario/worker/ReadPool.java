package io.stategrid.scenario.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One read for local use, and a bounded set of missed reads. A miss continues in other rows, so it
 * never holds up the reads behind it. As the manual advises, it is first repeated on this thread,
 * which costs one more read, and only then forwarded.
 */
final class ReadPool {
  /**
   * The missed reads of one partition. They end in about their order, so only the oldest are
   * polled.
   */
  private static final class Backlog {
    final ArrayDeque<Read> retriedReads = new ArrayDeque<>();
    final ArrayDeque<Read> forwardedReads = new ArrayDeque<>();

    boolean isEmpty() {
      return retriedReads.isEmpty() && forwardedReads.isEmpty();
    }
  }

  private final Supplier<Read> readFactory;
  private final int maxForwardedCount;
  private final Int2ObjectHashMap<Backlog> backlogsByPartitionId = new Int2ObjectHashMap<>();
  private final List<Backlog> activeBacklogs = new ArrayList<>();
  private final List<Read> freeReads = new ArrayList<>();
  private final Read localRead;
  private int forwardedCount;

  /** Receives the end of a missed read; an answer is already in the history. */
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

  /** Returns the number of missed reads that have not ended. */
  int getForwardedCount() {
    return forwardedCount;
  }

  boolean isFull() {
    return forwardedCount >= maxForwardedCount;
  }

  /**
   * Takes a local read that has missed, and retries it until {@code retryEndNs} of {@link
   * System#nanoTime}. The pool must not be full.
   */
  void forwardLocalRead(Read missed, long tag, long retryEndNs) {
    Backlog backlog =
        backlogsByPartitionId.computeIfAbsent(missed.getPartitionId(), _ -> new Backlog());
    if (backlog.isEmpty()) {
      activeBacklogs.add(backlog);
    }
    Read read = freeReads.isEmpty() ? readFactory.get() : freeReads.removeLast();
    read.continueRead(missed, tag, retryEndNs);
    backlog.retriedReads.add(read);
    forwardedCount++;
  }

  void pollForwardedReads(Listener listener) {
    long nowNs = activeBacklogs.isEmpty() ? 0 : System.nanoTime();
    for (int index = activeBacklogs.size() - 1; index >= 0; index--) {
      Backlog backlog = activeBacklogs.get(index);
      pollBacklog(backlog, nowNs, listener);
      if (backlog.isEmpty()) {
        activeBacklogs.set(index, activeBacklogs.getLast());
        activeBacklogs.removeLast();
      }
    }
  }

  private void pollBacklog(Backlog backlog, long nowNs, Listener listener) {
    ArrayDeque<Read> retried = backlog.retriedReads;
    ArrayDeque<Read> forwarded = backlog.forwardedReads;
    while (!retried.isEmpty() && retried.getFirst().tryLocalRead()) {
      endRead(retried.removeFirst(), true, listener);
    }
    while (!retried.isEmpty() && nowNs - retried.getFirst().getRetryEndNs() >= 0) {
      retried.getFirst().forwardRead();
      forwarded.add(retried.removeFirst());
    }
    while (!forwarded.isEmpty() && forwarded.getFirst().hasForwardingEnded()) {
      Read read = forwarded.removeFirst();
      endRead(read, read.hasForwardedAnswer(), listener);
    }
  }

  private void endRead(Read read, boolean isAnswered, Listener listener) {
    if (isAnswered) {
      read.recordForwardedAnswer();
    }
    listener.onForwardingEnded(read, isAnswered);
    freeReads.add(read);
    forwardedCount--;
  }
}
