package io.stategrid.scenario.worker;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the ended calls for the progress line. Each load thread counts in an instance of its own,
 * and one other thread takes the counts.
 */
final class CallCounts {
  /** The ways in which a call ends. */
  enum Kind {
    ACKNOWLEDGED_UPDATE,
    FAILED_UPDATE,
    LOCAL_READ,
    FORWARDED_READ,
    REFUSED_READ
  }

  private final AtomicLongArray totals = new AtomicLongArray(Kind.values().length);
  private final long[] takenTotals = new long[totals.length()];
  private final List<CallCounts> otherThreads = new CopyOnWriteArrayList<>();

  /** Returns the counts of another thread, which {@link #takeProgress} then includes. */
  CallCounts addThread() {
    CallCounts counts = new CallCounts();
    otherThreads.add(counts);
    return counts;
  }

  void countCall(Kind kind) {
    countCalls(kind, 1);
  }

  void countCalls(Kind kind, int callCount) {
    totals.setOpaque(kind.ordinal(), totals.getPlain(kind.ordinal()) + callCount);
  }

  /** Returns the calls since the previous invocation. */
  Event.Progress takeProgress() {
    return new Event.Progress(
        takeCount(Kind.ACKNOWLEDGED_UPDATE),
        takeCount(Kind.FAILED_UPDATE),
        takeCount(Kind.LOCAL_READ),
        takeCount(Kind.FORWARDED_READ),
        takeCount(Kind.REFUSED_READ));
  }

  private long takeCount(Kind kind) {
    long count = totals.get(kind.ordinal()) - takenTotals[kind.ordinal()];
    takenTotals[kind.ordinal()] += count;
    return count + otherThreads.stream().mapToLong(other -> other.takeCount(kind)).sum();
  }
}
