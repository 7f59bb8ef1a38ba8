package io.stategrid.scenario.worker;

import org.agrona.collections.Int2ObjectHashMap;
import java.util.ArrayDeque;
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

  /**
   * The forwarded reads of each partition. They end in about their order, so a poll
   * checks only the oldest ones, and its cost does not grow while a copy is late.
   */
  private final Int2ObjectHashMap<ArrayDeque<Read>> queuesByPartitionId = new Int2ObjectHashMap<>();

  private final List<ArrayDeque<Read>> activeQueues = new ArrayList<>();
  private final List<Read> freeReads = new ArrayList<>();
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
    ArrayDeque<Read> queue = queuesByPartitionId.computeIfAbsent(missed.getPartitionId(), _ -> new ArrayDeque<>());
    if (queue.isEmpty()) {
      activeQueues.add(queue);
    }
    Read read = freeReads.isEmpty() ? readFactory.get() : freeReads.removeLast();
    read.forwardRead(missed, tag);
    queue.add(read);
    forwardedCount++;
  }

  void pollForwardedReads(Listener listener) {
    for (int index = activeQueues.size() - 1; index >= 0; index--) {
      ArrayDeque<Read> queue = activeQueues.get(index);
      while (!queue.isEmpty() && queue.getFirst().hasForwardingEnded()) {
        endRead(queue.removeFirst(), listener);
      }
      if (queue.isEmpty()) {
        activeQueues.set(index, activeQueues.getLast());
        activeQueues.removeLast();
      }
    }
  }

  private void endRead(Read read, Listener listener) {
    boolean isAnswered = read.hasForwardedAnswer();
    if (isAnswered) {
      read.recordForwardedAnswer();
    }
    listener.onForwardingEnded(read, isAnswered);
    freeReads.add(read);
    forwardedCount--;
  }
}
