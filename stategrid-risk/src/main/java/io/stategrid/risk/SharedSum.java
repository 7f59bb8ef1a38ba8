package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The worst cases of the books of a desk or the firm. The orders that wait share one sum. */
final class SharedSum {
  /** About ten times the cost of a read, which bounds the CPU share of a scope's sums. */
  private static final long MIN_INTERVAL_PER_BOOK_NS = 10_000;

  /** An eighth of the default {@code max_forwarded_reads}. */
  private static final int MAX_BATCH_SIZE = 128;

  private static final long POLL_INTERVAL_NS = 100_000;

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

  /**
   * Reads each book's rows at one version. No book is skipped. While the local copy stays stale, it
   * forwards twice as many reads at once each time.
   *
   * @throws GridException if a read fails, or if forwarded reads remain at the update timeout
   */
  static WorstCases sumBooks(Grid grid, Timer timer, List<Long> books) {
    long startNs = timer.getTimeNs();
    BookTotalRows totals = new BookTotalRows();
    WorstCases total = WorstCases.ZERO;
    int batchSize = 1;
    for (int index = 0; index < books.size(); ) {
      if (grid.tryRead(books.get(index), totals.rows) != ReadStatus.STALE) {
        total = total.addAmounts(totals.computeWorstCases());
        index++;
        batchSize = 1;
        continue;
      }
      Duration timeout = grid.getConfig().getUpdateTimeout();
      if (timer.getTimeNs() - startNs > timeout.toNanos()) {
        throw new GridException(
            "cannot read bookCount=%d within update_timeout=%s".formatted(books.size(), timeout));
      }
      List<Long> batch = books.subList(index, Math.min(books.size(), index + batchSize));
      total = total.addAmounts(sumBatch(grid, timer, batch));
      index += batch.size();
      batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE);
    }
    return total;
  }

  private static WorstCases sumBatch(Grid grid, Timer timer, List<Long> books) {
    List<BookTotalRows> totals = books.stream().map(_ -> new BookTotalRows()).toList();
    List<CompletableFuture<ReadStatus>> reads = new ArrayList<>();
    // The first read blocks, which rides out a briefly stale copy.
    reads.add(CompletableFuture.completedFuture(ReadStatus.UNAVAILABLE));
    for (int index = 1; index < books.size(); index++) {
      reads.add(grid.readAsync(books.get(index), totals.get(index).rows));
    }
    WorstCases total = WorstCases.ZERO;
    for (int index = 0; index < books.size(); index++) {
      while (!reads.get(index).isDone()) {
        if (Thread.currentThread().isInterrupted()) {
          throw new GridException("the sum was interrupted");
        }
        timer.parkThread(POLL_INTERVAL_NS);
      }
      // Beyond max_forwarded_reads, only a blocking read waits.
      if (reads.get(index).join() == ReadStatus.UNAVAILABLE) {
        GridCalls.readRows(grid, RiskScope.ofBook(books.get(index)), totals.get(index).rows);
      }
      total = total.addAmounts(totals.get(index).computeWorstCases());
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
      sum = sumBooks(grid, timer, books);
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
