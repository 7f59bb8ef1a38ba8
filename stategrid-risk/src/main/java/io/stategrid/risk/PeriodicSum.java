package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.Hierarchy.Parent;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Repeats the sum of a desk, or those of the firm and its limited desks, for the {@link
 * AllowanceAgent}. It reads each book once, and never blocks: it comes back to the books whose copy
 * is stale, so that their waits overlap and delay no record.
 */
final class PeriodicSum {
  /** The sum of one limited desk or the firm. */
  static final class Total {
    private final Parent parent;
    private long longAmount;
    private long shortAmount;
    private long grossAmount;

    // Written in this order, so that a check never pairs a new expiry with an old headroom.
    private volatile long headroom;
    private volatile long expiryNs;

    private Total(Parent parent) {
      this.parent = parent;
    }

    /** Returns what could be added to all three worst cases; negative past a limit. */
    long getHeadroom() {
      return headroom;
    }

    /**
     * Returns whether the last sum is too old for an order. Call it before {@link #getHeadroom}.
     */
    boolean isExpired(long nowNs) {
      return nowNs - expiryNs >= 0;
    }

    int getBookCount() {
      return parent.books().size();
    }

    private void clearAmounts() {
      longAmount = shortAmount = grossAmount = 0;
    }

    private void addBook(WorstCases cases) {
      longAmount = WorstCases.addSaturating(longAmount, cases.longAmount());
      shortAmount = WorstCases.addSaturating(shortAmount, cases.shortAmount());
      grossAmount = WorstCases.addSaturating(grossAmount, cases.grossAmount());
    }

    /** Returns whether it has crossed a limit. */
    private boolean completeSum(long startNs) {
      boolean wasPastLimit = headroom < 0;
      HierarchyRows.Limits limits = parent.limits();
      headroom =
          WorstCases.computeHeadroom(
              longAmount, shortAmount, grossAmount, limits.netLimit(), limits.grossLimit());
      expiryNs = startNs + LIFETIME_NS;
      return wasPastLimit != (headroom < 0);
    }
  }

  /** The result of {@link #pollSum}. */
  enum Progress {
    NONE,
    COMPLETED,
    CROSSED_LIMIT
  }

  /** Reusable holders of the books of one batch read. All sums of an agent share them. */
  static final class Batch {
    private static final int MAX_BOOK_COUNT = 10;

    private final BookTotalRows[] books = new BookTotalRows[MAX_BOOK_COUNT];
    private final int[] bookIndexes = new int[MAX_BOOK_COUNT];
    private final Row<?>[] rows;
    private final long[] routingKeys;
    private final ReadStatus[] statuses;

    Batch() {
      Arrays.setAll(books, _ -> new BookTotalRows());
      rows = Arrays.stream(books).flatMap(book -> Arrays.stream(book.rows)).toArray(Row<?>[]::new);
      routingKeys = new long[rows.length];
      statuses = new ReadStatus[rows.length];
    }
  }

  static final long INTERVAL_NS = 100_000_000;

  /** Bounds how long a stale partition, or a stall of the agent, can hide a parent's breach. */
  static final long LIFETIME_NS = 250_000_000;

  private final Grid grid;
  private final long minIntervalNs;
  private final Map<RiskScope, Total> totalsByScope = new LinkedHashMap<>();
  private final long[] books;
  private final int[] partitionIds;
  private final Total[][] totalsByBookIndex;

  /** The indexes of the books that the running sum lacks. */
  private final BitSet unreadBooks = new BitSet();

  private final BitSet stalePartitions = new BitSet();
  private boolean isRunning;
  private long dueNs;
  private long runningStartNs;
  private boolean hasSum;
  private long startNs;

  /**
   * @param root the firm if it has a limit, or else a limited desk
   */
  PeriodicSum(Grid grid, Hierarchy hierarchy, Parent root, long firstStartNs) {
    this.grid = grid;
    minIntervalNs = SharedSum.getMinIntervalNs(root.books());
    books = root.books().stream().mapToLong(Long::longValue).toArray();
    partitionIds = Arrays.stream(books).mapToInt(grid::getPartitionId).toArray();
    Map<RiskScope, Total[]> totalsByParent = new LinkedHashMap<>();
    totalsByBookIndex = new Total[books.length][];
    Arrays.setAll(
        totalsByBookIndex,
        index ->
            totalsByParent.computeIfAbsent(
                hierarchy.getParentScope(books[index]),
                _ -> listTotals(hierarchy.listLimitedParents(books[index])).toArray(Total[]::new)));
    dueNs = firstStartNs;
  }

  /** Returns the totals of the limited parents of one of its books. */
  List<Total> listTotals(List<Parent> parents) {
    return parents.stream()
        .map(parent -> totalsByScope.computeIfAbsent(parent.scope(), _ -> new Total(parent)))
        .toList();
  }

  /** Continues the running sum, or starts one that is due. */
  Progress pollSum(Batch batch, long nowNs) {
    if (!isRunning) {
      if (nowNs - dueNs < 0) {
        return Progress.NONE;
      }
      runningStartNs = nowNs;
      totalsByScope.values().forEach(Total::clearAmounts);
      unreadBooks.set(0, books.length);
    }
    isRunning =
        false; // After an exception, the totals are incomplete, so the next sum starts anew.
    addBooks(batch);
    isRunning = !unreadBooks.isEmpty();
    if (isRunning) {
      return Progress.NONE;
    }
    hasSum = true;
    startNs = runningStartNs;
    dueNs = startNs + INTERVAL_NS;
    boolean hasCrossedLimit = false;
    for (Total total : totalsByScope.values()) {
      hasCrossedLimit |= total.completeSum(startNs);
    }
    return hasCrossedLimit ? Progress.CROSSED_LIMIT : Progress.COMPLETED;
  }

  private void addBooks(Batch batch) {
    stalePartitions.clear();
    int bookCount = 0;
    for (int index = unreadBooks.nextSetBit(0);
        index >= 0;
        index = unreadBooks.nextSetBit(index + 1)) {
      if (!stalePartitions.get(partitionIds[index])) {
        batch.bookIndexes[bookCount++] = index;
      }
      if (bookCount == Batch.MAX_BOOK_COUNT) {
        addBatch(batch, bookCount);
        bookCount = 0;
      }
    }
    addBatch(batch, bookCount);
  }

  private void addBatch(Batch batch, int bookCount) {
    int rowsPerBook = batch.rows.length / Batch.MAX_BOOK_COUNT;
    for (int offset = 0; offset < bookCount; offset++) {
      long book = books[batch.bookIndexes[offset]];
      Arrays.fill(batch.routingKeys, offset * rowsPerBook, (offset + 1) * rowsPerBook, book);
    }
    var _ =
        grid.tryReadBatch(batch.routingKeys, batch.rows, batch.statuses, bookCount * rowsPerBook);
    for (int offset = 0; offset < bookCount; offset++) {
      int index = batch.bookIndexes[offset];
      if (batch.statuses[offset * rowsPerBook] == ReadStatus.STALE) {
        stalePartitions.set(partitionIds[index]);
        continue;
      }
      WorstCases cases = batch.books[offset].computeWorstCases();
      for (Total total : totalsByBookIndex[index]) {
        total.addBook(cases);
      }
      unreadBooks.clear(index);
    }
  }

  /** Brings the next sum forward, unless the last one has started at {@code timeNs} or later. */
  void requestSum(long timeNs) {
    if (hasSum && startNs - timeNs < 0) {
      long earliestNs = startNs + Math.max(timeNs - startNs, minIntervalNs);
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
}
