package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.BookState;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.workload.LoadWindow;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookArguments;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import java.io.PrintWriter;
import java.util.function.LongPredicate;

/** Creates the books and positions of a file that do not exist yet. Loads are idempotent. */
final class PositionLoader {
  /** Batches of 128 positions. See journal/position-files.md for other values. */
  private static final int MAX_IN_FLIGHT = 256;

  private static final int MAX_ATTEMPTS = 3;
  private static final long PROGRESS_INTERVAL_NS = 1_000_000_000;

  /** The results of one kind of load. */
  private static final class Totals {
    long createdCount;
    long existingCount;
    long differingCount;
    long tickedCount;
  }

  private final LoadWindow window;
  private final PositionFile file;
  private final LongPredicate mustHalt;
  private final PrintWriter output;
  private final Totals limits = new Totals();
  private final Totals positions = new Totals();
  private long nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;

  /** Creates a loader that halts the new books for which {@code mustHalt} is true. */
  PositionLoader(Grid grid, PositionFile file, LongPredicate mustHalt, PrintWriter output) {
    this.mustHalt = mustHalt;
    window = new LoadWindow(grid, MAX_IN_FLIGHT, MAX_ATTEMPTS);
    this.file = file;
    this.output = output;
  }

  /**
   * Loads the file, and prints the progress and the totals. Returns false if a row kept another
   * value, apart from a tick's price.
   */
  boolean loadBooks() {
    PositionBatch batch = new PositionBatch(0);
    for (Book book : file.books()) {
      Long limit = book.getLimit();
      if (limit != null) {
        submitBook(book, limit);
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
    printTotals("Limits", limits);
    printTotals("Positions", positions);
    if (positions.tickedCount > 0) {
      output.printf(
          "%d positions keep the price of a tick, which is newer than the file.%n",
          positions.tickedCount);
    }
    return limits.differingCount + positions.differingCount == 0;
  }

  private void submitBook(Book book, long limit) {
    BookState state = book.getState();
    if (state == null) {
      submitLoad(RiskModel.CREATE_BOOK, book.getId(), new AmountArguments(limit), limits);
    } else {
      boolean isHalted = state.halted() || mustHalt.test(book.getId());
      submitLoad(
          RiskModel.RESTORE_BOOK,
          book.getId(),
          new BookArguments(limit, state.reserved(), isHalted, state.maxMarkAgeSeconds()),
          limits);
    }
  }

  private <A> void submitLoad(
      Processor<A, LoadResult> processor, long book, A arguments, Totals totals) {
    window.submitLoad(processor, book, arguments, result -> recordResult(totals, result));
  }

  private void recordResult(Totals totals, LoadResult result) {
    totals.createdCount += result.createdCount();
    totals.existingCount += result.existingCount();
    totals.differingCount += result.differingCount() - result.tickedCount();
    totals.tickedCount += result.tickedCount();
    if (System.nanoTime() - nextProgressNs > 0) {
      nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;
      output.printf(
          "Loaded %d of %d positions.%n",
          positions.createdCount + positions.existingCount, file.getPositionCount());
    }
  }

  private void printTotals(String title, Totals totals) {
    output.printf(
        "%s: %d created, %d existed.%n", title, totals.createdCount, totals.existingCount);
  }
}
