package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.risk.Hierarchy.Parent;
import java.util.BitSet;

/**
 * Repeats the sum of a desk or the firm for the {@link AllowanceAgent}. It never blocks: it comes
 * back to the books whose copy is stale, so that their waits overlap and delay no record.
 */
final class PeriodicSum {
  static final long INTERVAL_NS = 100_000_000;

  private final Parent parent;
  private final BookTotalRows book = new BookTotalRows();
  private long dueNs;
  private long runningStartNs;

  /** The first {@link #unreadCount} are the books that the running sum lacks. */
  private final long[] books;

  private final BitSet stalePartitions = new BitSet();
  private int unreadCount;
  private WorstCases runningSum = WorstCases.ZERO;
  private boolean hasSum;
  private long startNs;
  private long headroom;

  PeriodicSum(Parent parent, long firstStartNs) {
    this.parent = parent;
    books = parent.books().stream().mapToLong(Long::longValue).toArray();
    dueNs = firstStartNs;
  }

  /**
   * Continues the running sum, or starts one that is due. Returns whether it has crossed a limit.
   */
  boolean pollSum(Grid grid, long nowNs) {
    if (unreadCount == 0) {
      if (nowNs - dueNs < 0) {
        return false;
      }
      runningStartNs = nowNs;
      runningSum = WorstCases.ZERO;
      unreadCount = books.length;
    }
    if (!addBooks(grid)) {
      return false;
    }
    boolean wasPastLimit = headroom < 0;
    hasSum = true;
    startNs = runningStartNs;
    dueNs = startNs + INTERVAL_NS;
    // Books that are read at different times can make both net amounts negative.
    long netAmount = Math.max(0, Math.max(runningSum.longAmount(), runningSum.shortAmount()));
    headroom =
        Math.min(
            parent.limits().netLimit() - netAmount,
            parent.limits().grossLimit() - runningSum.grossAmount());
    return wasPastLimit != (headroom < 0);
  }

  /** Returns whether the running sum is complete. */
  private boolean addBooks(Grid grid) {
    int staleCount = 0;
    stalePartitions.clear();
    for (int index = 0; index < unreadCount; index++) {
      long id = books[index];
      int partitionId = grid.getPartitionId(id);
      if (stalePartitions.get(partitionId) || grid.tryRead(id, book.rows) == ReadStatus.STALE) {
        stalePartitions.set(partitionId);
        books[index] = books[staleCount];
        books[staleCount++] = id;
      } else {
        runningSum = runningSum.addAmounts(book.computeWorstCases());
      }
    }
    unreadCount = staleCount;
    return staleCount == 0;
  }

  /** Brings the next sum forward, unless the last one has started at {@code timeNs} or later. */
  void requestSum(long timeNs) {
    if (hasSum && startNs - timeNs < 0) {
      long earliestNs =
          startNs + Math.max(timeNs - startNs, SharedSum.getMinIntervalNs(parent.books()));
      dueNs = earliestNs - dueNs < 0 ? earliestNs : dueNs;
    }
  }

  boolean hasSum() {
    return hasSum;
  }

  /** Returns a time before the first read of the last complete sum. */
  long getStartNs() {
    return startNs;
  }

  /** Returns what could be added to all three worst cases; negative past a limit. */
  long getHeadroom() {
    return headroom;
  }

  int getBookCount() {
    return parent.books().size();
  }
}
