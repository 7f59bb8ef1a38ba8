package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Table;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.BookState;
import io.stategrid.cli.csv.ExportFiles;
import io.stategrid.cli.csv.FileNames;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionWriter;
import io.stategrid.cli.operator.StoredBooks.StoredBook;
import io.stategrid.risk.Firm;
import io.stategrid.risk.MarkClock;
import io.stategrid.risk.OrderHistory;
import io.stategrid.risk.PositionTerms;
import io.stategrid.risk.Registry;
import io.stategrid.risk.VenueClocks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stategrid export}. */
@Command(
    name = "export",
    description =
        "Writes all limits, halts, reserved amounts and positions as CSV, each book at one version,"
            + " while trading continues.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ExportCommand extends ClusterCommand {
  private record BookCheck(Book book, CompletableFuture<Boolean> isUnreconciled) {}

  private static final int MAX_PENDING_CHECK_COUNT = 256;

  @Parameters(
      paramLabel = "FILE",
      description = "Is created or replaced once the export is complete.")
  Path path;

  private final Deque<BookCheck> pendingChecks = new ArrayDeque<>();
  private final Set<Long> unreconciledBooks = new TreeSet<>();
  private final List<Long> booksWithSources = new ArrayList<>();
  private final Set<Long> importedBooks = new TreeSet<>();

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    if (Files.isDirectory(path) || !Files.isWritable(path.toAbsolutePath().resolveSibling("."))) {
      throw new IllegalArgumentException(path + " must name a file in a writable directory");
    }
    List<Book> books = new ArrayList<>();
    PositionFile file;
    ControlFile controls;
    // An execution that the venue has reported by now is booked while this process joins.
    Instant startTime = Instant.now();
    long endTimeMs;
    try (ClusterConnection connection = openConnection();
        var _ = startStep("Reading the books")) {
      Grid grid =
          connection.joinCluster(
              Stream.of(
                      List.of(StoredBooks.TABLES), List.of(PositionTerms.TABLE), ControlFile.TABLES)
                  .flatMap(List::stream)
                  .distinct()
                  .toArray(Table<?>[]::new));
      startTime = startTime.minus(connection.getMaxReadSkew());
      Map<Integer, Optional<MarkClock>> clocks = new HashMap<>();
      StoredBooks.scanBooks(
          grid,
          _ -> true,
          stored -> {
            if (!stored.hasOnlyTicks()
                && (stored.limit != null || !stored.positionsByInstrument.isEmpty())) {
              // After one failure, each further partition could cost another timeout.
              Optional<MarkClock> clock =
                  clocks.computeIfAbsent(
                      grid.getPartitionId(stored.id),
                      _ ->
                          clocks.containsValue(Optional.empty())
                              ? Optional.empty()
                              : Optional.ofNullable(MarkClock.readClock(grid, stored.id)));
              books.add(copyBook(grid, stored, clock.orElse(null)));
            }
          });
      long scanEndTimeMs = Instant.now().plus(connection.getMaxReadSkew()).toEpochMilli();
      endTimeMs =
          clocks.containsValue(Optional.empty()) && !booksWithSources.isEmpty()
              ? scanEndTimeMs + VenueClocks.MAX_LEAD_MS
              : VenueClocks.readLatestTimeMs(grid, booksWithSources, scanEndTimeMs);
      awaitChecks(0);
      file =
          new PositionFile(
              books,
              FileNames.lookUpNames(new Registry(grid), books),
              Math.ceilDiv(endTimeMs - scanEndTimeMs, 1000));
      ControlFile parents = ControlFile.readParents(grid, books);
      Predicate<String> isBoundByFirm = parents.selectBooksBoundByFirm();
      for (Book book : books) {
        if (book.getLimit() != null && isBoundByFirm.test(file.names().formatBook(book.getId()))) {
          book.setOtherLimits(true);
        }
      }
      List<Long> controlledBooks =
          books.stream().filter(Book::hasOtherLimits).map(Book::getId).toList();
      ControlFile storedControls = parents.readBooks(grid, controlledBooks);
      controls =
          controlledBooks.isEmpty() && storedControls.listValues().isEmpty()
              ? null
              : storedControls;
      printBooks(
          output,
          new Registry(grid),
          unreconciledBooks,
          "are unreconciled, so they may lack executions. Another cluster halts them");
      printBooks(
          output,
          new Registry(grid),
          importedBooks,
          "may have half of an import, so they are exported as halted. Complete that import, and"
              + " export again");
      if (clocks.containsValue(Optional.empty())) {
        output.println(
            "A partition ran no update, so marks of unknown age are exported as invalid.");
      }
    }
    try (var _ = startStep("Writing " + path);
        ExportFiles files = new ExportFiles()) {
      long checksum =
          ExportFiles.computeChecksum(
              PositionWriter.addFile(
                  files, path, file, controls == null ? 0 : controls.computeDigest()));
      files.addFile(
          MarkTimeFile.getPath(path),
          MarkTimeFile.encodeFile(checksum, file, startTime.toEpochMilli(), endTimeMs + 1));
      if (controls == null) {
        Files.deleteIfExists(ControlFile.getPath(path));
      } else {
        files.addFile(ControlFile.getPath(path), controls.encodeFile(checksum));
      }
      files.replaceFiles();
    }
    output.println("Exported " + file.describeTotals());
    output.printf("The export began at %s.%n", startTime.truncatedTo(ChronoUnit.MILLIS));
    long incompleteCount =
        books.stream()
            .map(Book::getState)
            .filter(state -> state != null && (state.hasOpenOrders() || state.hasExecutions()))
            .count();
    if (incompleteCount > 0) {
      output.printf(
          "%d books have open orders or execution ids, which a position file cannot hold. Another"
              + " cluster refuses to import them without --drop-orders-and-executions.%n",
          incompleteCount);
    }
    if (controls != null) {
      output.printf(
          "The hierarchy and the other limits and halts are in %s. Keep it beside the file.%n",
          ControlFile.getPath(path));
    }
    return 0;
  }

  private static void printBooks(
      PrintWriter output, Registry registry, Set<Long> books, String description) {
    if (!books.isEmpty()) {
      output.printf("The books %s %s.%n", FileComparison.formatNames(registry, books), description);
    }
  }

  private void copyState(Grid grid, StoredBook stored, Book book, boolean runsUpdates) {
    BookState state = stored.getState();
    if (stored.limit != null && OrderHistory.mayHaveOrders(grid, stored.id, stored.limit)) {
      state = state.withPastOrders();
    }
    if (StoredBooks.isBeingImported(grid, stored)) {
      importedBooks.add(stored.id);
      state = state.withHalt();
    } else if (runsUpdates) {
      awaitChecks(MAX_PENDING_CHECK_COUNT - 1);
      pendingChecks.add(new BookCheck(book, StoredBooks.isUnreconciledAsync(grid, stored)));
    } else if (stored.limit != null && (stored.limit.hasSources() || grid.getLossEpoch() != 0)) {
      // Only an update shows that no lease has expired, and that a loss is confirmed.
      unreconciledBooks.add(stored.id);
      state = state.withMissingReports();
    }
    book.setState(state);
  }

  private void awaitChecks(int maxRemainingCount) {
    while (pendingChecks.size() > maxRemainingCount) {
      BookCheck check = pendingChecks.removeFirst();
      if (check.isUnreconciled().join()) {
        Book book = check.book();
        unreconciledBooks.add(book.getId());
        book.setState(Objects.requireNonNull(book.getState()).withMissingReports());
      }
    }
  }

  /** {@code clock} is null if the book's partition, or an earlier one, ran no update. */
  Book copyBook(Grid grid, StoredBook stored, @Nullable MarkClock clock) {
    Book book = new Book(stored.id);
    if (stored.limit != null) {
      book.setLimit(stored.limit.limit());
      if (stored.limit.hasSources()) {
        booksWithSources.add(stored.id);
      }
    }
    book.setOtherLimits(stored.hasOtherLimits);
    copyState(grid, stored, book, clock != null);
    stored.positionsByInstrument.forEachLong((instrument, position) -> {
      PositionTerms terms =
          clock != null && Firm.hasTerms(instrument)
              ? grid.get(PositionTerms.TABLE, stored.id, instrument).getValueOrThrow()
              : null;
      boolean isValid = clock != null && clock.isMarkValid(position, terms, stored.limit);
      book.addPosition(instrument, position.quantity(), position.markPrice(), !isValid);
      if (MarkClock.isUnmarked(instrument, position)) {
        book.setLastPositionUnmarked();
      }
      if (clock != null
          && isValid
          && (book.getExportedMarkTimeMs() == 0
              || clock.getMarkTimeMs(position) < book.getExportedMarkTimeMs())) {
        book.setExportedMarkTimeMs(clock.getMarkTimeMs(position));
      }
    });
    return book;
  }
}
