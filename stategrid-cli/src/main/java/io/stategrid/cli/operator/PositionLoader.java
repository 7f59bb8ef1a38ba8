package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.BookState;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.risk.AssumedCutoff;
import io.stategrid.risk.BookArguments;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.LoadArguments;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.MarkTimes;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.PositionTerms;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.TermsArguments;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;

/** Writes the books and positions of a file. Loads are idempotent. */
final class PositionLoader {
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
  private final FileComparison comparison;
  private final Grid grid;
  private final ImportRun run;
  private final PrintWriter output;
  private final Totals limits = new Totals();
  private final Totals positions = new Totals();
  private long nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;

  PositionLoader(
      Grid grid, PositionFile file, FileComparison comparison, ImportRun run, PrintWriter output) {
    this.grid = grid;
    this.run = run;
    this.comparison = comparison;
    window = ImportRun.createWindow(grid);
    this.file = file;
    this.output = output;
  }

  /**
   * Loads the file, and prints the progress and the totals. Returns false if a row kept another
   * value, apart from a tick's price.
   *
   * @param overwrites whether to replace the values that the comparison has found to differ
   * @param elapsedSeconds the time since an interrupted run of this import began, or 0
   * @param cutoffMs the cutoff as of which quantities are replaced, or 0 to replace none
   * @param assumedCutoff that of the positions which are created or replaced
   * @param fileTimeMs see {@link MarkTimes#fileTimeMs}
   * @throws GridException if a load fails, or either a load or a fill may have created a position
   */
  boolean loadBooks(
      boolean overwrites,
      int elapsedSeconds,
      long cutoffMs,
      AssumedCutoff assumedCutoff,
      long fileTimeMs) {
    for (long book : comparison.getBooksToHalt()) {
      submitLoad(book, BookLoad.haltBook(), limits);
    }
    if (cutoffMs != 0) {
      for (FileComparison.OmittedPosition position : comparison.getOmittedPositions()) {
        submitLoad(position.book(), BookLoad.flattenPosition(position.instrument()), positions);
      }
    }
    if (overwrites || !comparison.getCorrectedLimitsByBook().isEmpty()) {
      correctLimits();
    }
    loadTerms();
    PositionBatch batch = new PositionBatch(0);
    for (Book book : file.books()) {
      submitBook(book);
      for (int index = 0; index < book.getPositionCount(); index++) {
        batch.addEncodedPosition(
            book.getInstrument(index), book.getQuantity(index), book.getMarkPrice(index));
        if (batch.isFull()
            || index == book.getPositionCount() - 1
            || book.isMarkInvalid(index) != book.isMarkInvalid(index + 1)
            || book.isUnmarked(index) != book.isUnmarked(index + 1)) {
          LoadArguments arguments =
              new LoadArguments(0, batch.takeArguments().positions(), elapsedSeconds);
          submitLoad(
              book.getId(),
              BookLoad.loadPositions(arguments, overwrites, cutoffMs, book.isMarkInvalid(index))
                  .withUnmarkedPositions(book.isUnmarked(index))
                  .withAssumedCutoff(assumedCutoff)
                  .withMarkTimes(new MarkTimes(fileTimeMs, book.getExportedMarkTimeMs())),
              positions);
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
    if (limits.differingCount + positions.differingCount != 0) {
      return false;
    }
    // A fill that has created a position may have exactly the file's quantity.
    boolean hasCreatedAll =
        cutoffMs != 0 || positions.createdCount >= comparison.getMissingPositionCount();
    if (!hasCreatedAll && window.hasUnknownOutcome()) {
      throw new GridException(
          "cannot tell whether fills or loads with outcome=UNKNOWN have created some positions."
              + " The import is incomplete; if no fill has preceded it, repeating it is safe");
    }
    return hasCreatedAll;
  }

  /** Corrects and creates limits, and changes no position. */
  void loadLimits() {
    correctLimits();
    for (Book book : file.books()) {
      submitBook(book);
    }
    window.awaitLoads();
  }

  /** A load that is repeated may follow later ones, so all terms precede the first position. */
  private void loadTerms() {
    Registry registry = new Registry(grid);
    for (FxRate rate : comparison.getNewRates()) {
      FxRate stored = registry.setFxRate(rate);
      file.names().putRate(stored);
      if (stored.rate() != rate.rate()) {
        output.printf(
            "currency=%s keeps the cluster's fx_rate=%s, which is newer than the export's.%n",
            rate.currency(), stored.decodeRate().toPlainString());
      }
    }
    LoadWindow termsWindow = ImportRun.createWindow(grid);
    Map<Long, PositionTerms> terms = new HashMap<>();
    for (Book book : file.books()) {
      for (int index = 0; index < book.getPositionCount(); index++) {
        long instrument = book.getInstrument(index);
        if (Firm.hasTerms(instrument)) {
          terms.put(instrument, file.names().getTerms(instrument));
        }
        if (terms.size() == TermsArguments.MAX_ITEM_COUNT
            || (index == book.getPositionCount() - 1 && !terms.isEmpty())) {
          termsWindow.submitLoad(
              RiskModel.SET_TERMS, book.getId(), TermsArguments.of(terms), _ -> {});
          terms.clear();
        }
      }
    }
    termsWindow.awaitLoads();
  }

  private void correctLimits() {
    comparison
        .getCorrectedLimitsByBook()
        .forEach((book, limit) -> submitLoad(book, BookLoad.setLimit(limit), limits));
    window.awaitLoads();
    output.printf("Overwritten: %d limits.%n", comparison.getCorrectedLimitsByBook().size());
  }

  private void submitBook(Book book) {
    Long limit = book.getLimit();
    if (limit == null || comparison.getBooksKeepingLimits().contains(book.getId())) {
      return;
    }
    BookState state = book.getState();
    if (state == null) {
      submitLoad(book.getId(), BookLoad.createBook(limit), limits);
    } else {
      // The file of the other limits has each halt with its reason.
      boolean awaitsLimits = comparison.awaitsLimits(book.getId());
      boolean isHalted = (state.halted() && !awaitsLimits) || comparison.needsHalt(book.getId());
      submitLoad(
          book.getId(),
          BookLoad.restoreBook(
              new BookArguments(
                  limit,
                  state.reserved(),
                  isHalted,
                  state.maxMarkAgeSeconds(),
                  state.hasHadOrders(),
                  awaitsLimits)),
          limits);
    }
  }

  private void submitLoad(long book, BookLoad load, Totals totals) {
    window.submitLoad(
        RiskModel.LOAD_BOOK,
        book,
        run.prepareLoad(grid, load),
        result -> recordResult(totals, result));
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
