package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.workload.LoadWindow;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import java.io.PrintWriter;
import java.util.Set;
import java.util.TreeSet;

/** Creates the books and positions of a file that do not exist yet. Loads are idempotent. */
final class PositionLoader {
  /** Batches of 128 positions. See journal/position-files.md for other values. */
  private static final int MAX_IN_FLIGHT = 256;

  private static final int MAX_ATTEMPTS = 3;
  private static final long PROGRESS_INTERVAL_NS = 1_000_000_000;
  private static final int MAX_LISTED_BOOK_COUNT = 20;

  /** The results of one kind of load. */
  private static final class Totals {
    final Set<Long> differingBooks = new TreeSet<>();
    long createdCount;
    long existingCount;
    long differingCount;
  }

  private final LoadWindow window;
  private final PositionFile file;
  private final PrintWriter output;
  private final Totals limits = new Totals();
  private final Totals positions = new Totals();
  private long nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;

  PositionLoader(Grid grid, PositionFile file, PrintWriter output) {
    window = new LoadWindow(grid, MAX_IN_FLIGHT, MAX_ATTEMPTS);
    this.file = file;
    this.output = output;
  }

  /** Loads the file, and prints the progress and the totals. */
  void loadBooks() {
    PositionBatch batch = new PositionBatch(0);
    for (Book book : file.books()) {
      Long limit = book.getLimit();
      if (limit != null) {
        submitLoad(RiskModel.CREATE_BOOK, book.getId(), new AmountArguments(limit), limits);
      }
      for (int index = 0; index < book.getPositionCount(); index++) {
        batch.addPosition(
            book.getInstrument(index), book.getQuantity(index), book.getMarkPrice(index));
        if (batch.isFull() || index == book.getPositionCount() - 1) {
          submitLoad(RiskModel.LOAD_POSITIONS, book.getId(), batch.takeArguments(), positions);
        }
      }
    }
    window.awaitLoads();
    printTotals("Limits", "limit", limits);
    printTotals("Positions", "quantity", positions);
  }

  private <A> void submitLoad(
      Processor<A, LoadResult> processor, long book, A arguments, Totals totals) {
    window.submitLoad(processor, book, arguments, result -> recordResult(book, totals, result));
  }

  private void recordResult(long book, Totals totals, LoadResult result) {
    totals.createdCount += result.createdCount();
    totals.existingCount += result.existingCount();
    totals.differingCount += result.differingCount();
    if (result.differingCount() > 0) {
      totals.differingBooks.add(book);
    }
    if (System.nanoTime() - nextProgressNs > 0) {
      nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;
      output.printf(
          "Loaded %d of %d positions.%n",
          positions.createdCount + positions.existingCount, file.getPositionCount());
    }
  }

  private void printTotals(String title, String fieldName, Totals totals) {
    output.printf(
        "%s: %d created, %d existed and are unchanged.%n",
        title, totals.createdCount, totals.existingCount);
    if (totals.differingCount > 0) {
      output.printf(
          "WARNING: %d kept a %s that differs from the file's, in books %s%s%n",
          totals.differingCount,
          fieldName,
          totals.differingBooks.stream().limit(MAX_LISTED_BOOK_COUNT).toList(),
          totals.differingBooks.size() > MAX_LISTED_BOOK_COUNT ? " and more" : "");
    }
  }
}
