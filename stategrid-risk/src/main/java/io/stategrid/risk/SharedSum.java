package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The worst cases of the books of a desk or the firm. The orders that wait share one sum. */
final class SharedSum {
  /** About ten times the cost of a read, which bounds the CPU share of a scope's sums. */
  private static final long MIN_INTERVAL_PER_BOOK_NS = 10_000;

  private final Grid grid;
  private final Timer timer;
  private final List<Long> books;
  private @Nullable WorstCases sum;
  private long sumStartNs;
  private @Nullable GridException failure;
  private long failureTimeNs;

  SharedSum(Grid grid, Timer timer, List<Long> books) {
    this.grid = grid;
    this.timer = timer;
    // A stale partition then delays a sum once, and not at each of its books.
    this.books = books.stream().sorted(Comparator.comparingInt(grid::getPartitionId)).toList();
  }

  /** Returns the least time between the starts of two sums. */
  static long getMinIntervalNs(List<Long> books) {
    return MIN_INTERVAL_PER_BOOK_NS * books.size();
  }

  /** Reads each book's rows at one version. No book is skipped. */
  static WorstCases sumBooks(Grid grid, List<Long> books) {
    BookTotalRows totals = new BookTotalRows();
    WorstCases total = WorstCases.ZERO;
    for (long book : books) {
      GridCalls.readRows(grid, RiskScope.ofBook(book), totals.rows);
      total = total.addAmounts(totals.computeWorstCases());
    }
    return total;
  }

  /**
   * Returns a sum whose first read started at or after {@code earliestStartNs}, which has passed.
   *
   * @throws GridException if a sum has failed since then, so that waiting orders share one timeout
   */
  synchronized WorstCases getSum(long earliestStartNs) {
    if (sum != null && sumStartNs - earliestStartNs >= 0) {
      return sum;
    }
    if (failure != null && failureTimeNs - earliestStartNs > 0) {
      throw new GridException(String.valueOf(failure.getMessage()));
    }
    long pauseNs = sumStartNs + getMinIntervalNs(books) - timer.getTimeNs();
    if (sum != null && pauseNs > 0) {
      timer.parkThread(pauseNs);
    }
    long startNs = timer.getTimeNs();
    try {
      sum = sumBooks(grid, books);
      sumStartNs = startNs;
      return sum;
    } catch (GridException exception) {
      if (!Thread.currentThread().isInterrupted()) {
        failure = exception;
        failureTimeNs = timer.getTimeNs();
      }
      throw exception;
    }
  }
}
