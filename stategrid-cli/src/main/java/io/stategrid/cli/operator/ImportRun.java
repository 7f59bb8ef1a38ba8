package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.risk.BookClaim;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.ImportStep;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.RiskModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** One run's claims of an import name and of books. A later run that takes one ends this run. */
final class ImportRun {
  /** A longer time between two loads may have been a pause, in which another run has completed. */
  private static final long CHECK_INTERVAL_NS = 200_000_000;

  /** Batches of 128 positions. See journal/decisions/position-files.md for other values. */
  private static final int MAX_IN_FLIGHT = 256;

  private static final int MAX_ATTEMPTS = 3;

  private final ImportStep claim;
  private long lastStepNs;

  ImportRun(PositionFile file, String name) {
    this(file, name, 0, 0);
  }

  /** See {@link ImportStep} for the times. */
  ImportRun(PositionFile file, String name, long cutoffMs, long startTimeMs) {
    claim =
        new ImportStep(
            ImportStep.Kind.CLAIM,
            name,
            ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE),
            file.getPositionCount(),
            file.computeDigest(),
            file.computePositionDigest(),
            file.computeLimitDigest(),
            cutoffMs,
            startTimeMs);
  }

  /** Throws a {@link GridException} if the step fails, or another run has claimed the name. */
  ImportStep.Result takeStep(Grid grid, ImportStep.Kind kind) {
    lastStepNs = System.nanoTime();
    UpdateResult<ImportStep.Result> result =
        grid.update(RiskModel.ADVANCE_IMPORT, ImportState.ROUTING_KEY, claim.withKind(kind));
    if (result.outcome() != Outcome.APPLIED) {
      throw new GridException(
          "cannot record step=%s of the import \"%s\": outcome=%s, error=%s. Repeating the import is safe"
              .formatted(kind, claim.name(), result.outcome(), result.error()));
    }
    if (!result.getValueOrThrow().hasClaim()) {
      throw new GridException(
          "another import has started under the name \"%s\", so this one has ended. The name is %s"
              .formatted(
                  claim.name(),
                  result.getValueOrThrow().isComplete() ? "complete" : "not complete"));
    }
    return result.getValueOrThrow();
  }

  /**
   * Fences the loads of earlier runs in {@code books}, so that none follows this run's comparison.
   * Returns the {@link BookClaim.Result#loadedLimit} of each book.
   */
  Map<Long, Long> claimBooks(Grid grid, List<Book> books, boolean isPartial) {
    Map<Long, BookClaim> pendingClaims = new HashMap<>();
    for (Book book : books) {
      long limit = Objects.requireNonNullElse(book.getLimit(), BookClaim.NO_LIMIT);
      pendingClaims.put(
          book.getId(),
          new BookClaim(
              claim.name(), claim.runId(), 0, limit, book.getPositionCount() > 0, isPartial));
    }
    return completeClaims(grid, pendingClaims);
  }

  /**
   * Claims {@code books}, for which the file has no limit but an earlier one of its name may have
   * had values. A book that this run has claimed before keeps that claim.
   */
  void claimBooksWithoutLimit(Grid grid, List<Book> books, boolean clearsLoadedLimit) {
    BookClaim bookClaim =
        new BookClaim(
            claim.name(), claim.runId(), 0, BookClaim.NO_LIMIT, false, true, clearsLoadedLimit);
    Map<Long, BookClaim> pendingClaims = new HashMap<>();
    books.forEach(book -> pendingClaims.put(book.getId(), bookClaim));
    completeClaims(grid, pendingClaims);
  }

  private Map<Long, Long> completeClaims(Grid grid, Map<Long, BookClaim> pendingClaims) {
    Map<Long, Long> loadedLimits = new HashMap<>();
    submitClaims(grid, pendingClaims, loadedLimits);
    while (!pendingClaims.isEmpty()) {
      // This proves that the runs which have those books are earlier ones.
      takeStep(grid, ImportStep.Kind.CONTINUE);
      submitClaims(grid, pendingClaims, loadedLimits);
    }
    return loadedLimits;
  }

  /** Applies {@code load} to each of {@code books}, and returns those whose result matches. */
  List<Long> applyToBooks(
      Grid grid, List<Book> books, BookLoad load, Predicate<LoadResult> filter) {
    List<Long> matchingIds = new ArrayList<>();
    LoadWindow window = createWindow(grid);
    for (Book book : books) {
      window.submitLoad(
          RiskModel.LOAD_BOOK,
          book.getId(),
          prepareLoad(grid, load),
          result -> {
            if (filter.test(result)) {
              matchingIds.add(book.getId());
            }
          });
    }
    window.awaitLoads();
    return matchingIds;
  }

  /** Applies a check that needs no claim, and returns the results with a difference, by book. */
  static SortedMap<Long, LoadResult> checkBooks(Grid grid, List<Book> books, BookLoad check) {
    SortedMap<Long, LoadResult> resultsByBook = new TreeMap<>();
    LoadWindow window = createWindow(grid);
    for (Book book : books) {
      window.submitLoad(
          RiskModel.LOAD_BOOK,
          book.getId(),
          check,
          result -> {
            if (result.differingCount() > 0) {
              resultsByBook.put(book.getId(), result);
            }
          });
    }
    window.awaitLoads();
    return resultsByBook;
  }

  /** Returns {@code load} as this run's. Checks the claim first, unless the last step is recent. */
  BookLoad prepareLoad(Grid grid, BookLoad load) {
    if (System.nanoTime() - lastStepNs > CHECK_INTERVAL_NS) {
      takeStep(grid, ImportStep.Kind.CONTINUE);
    }
    return load.withRun(claim.name(), claim.runId());
  }

  static LoadWindow createWindow(Grid grid) {
    return new LoadWindow(grid, MAX_IN_FLIGHT, MAX_ATTEMPTS);
  }

  /** Removes the claims that succeed. Each other one then expects the run that has its book. */
  private void submitClaims(
      Grid grid, Map<Long, BookClaim> pendingClaims, Map<Long, Long> loadedLimits) {
    LoadWindow window = createWindow(grid);
    new HashMap<>(pendingClaims)
        .forEach((book, bookClaim) ->
            window.submitLoad(
                RiskModel.CLAIM_BOOK,
                book,
                bookClaim,
                result -> {
                  if (result.runId() == claim.runId()) {
                    pendingClaims.remove(book);
                    loadedLimits.put(book, result.loadedLimit());
                  } else {
                    pendingClaims.put(book, bookClaim.withExpectedRunId(result.runId()));
                  }
                }));
    window.awaitLoads();
  }
}
