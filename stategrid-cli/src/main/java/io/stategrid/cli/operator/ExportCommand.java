package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Table;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.FileNames;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionWriter;
import io.stategrid.cli.operator.StoredBooks.StoredBook;
import io.stategrid.risk.Firm;
import io.stategrid.risk.MarkClock;
import io.stategrid.risk.OrderHistory;
import io.stategrid.risk.PositionTerms;
import io.stategrid.risk.Registry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  @Parameters(
      paramLabel = "FILE",
      description = "Is created or replaced once the export is complete.")
  Path path;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    if (Files.isDirectory(path) || !Files.isWritable(path.toAbsolutePath().resolveSibling("."))) {
      throw new IllegalArgumentException(path + " must name a file in a writable directory");
    }
    List<Book> books = new ArrayList<>();
    PositionFile file;
    ControlFile controls;
    try (ClusterConnection connection = openConnection();
        var _ = startStep("Reading the books")) {
      Grid grid =
          connection.joinCluster(
              Stream.of(
                      List.of(StoredBooks.TABLES), List.of(PositionTerms.TABLE), ControlFile.TABLES)
                  .flatMap(List::stream)
                  .distinct()
                  .toArray(Table<?>[]::new));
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
      file = new PositionFile(books, FileNames.lookUpNames(new Registry(grid), books));
      List<Long> controlledBooks =
          books.stream().filter(Book::hasOtherLimits).map(Book::getId).toList();
      controls = controlledBooks.isEmpty() ? null : ControlFile.readCluster(grid, controlledBooks);
      if (clocks.containsValue(Optional.empty())) {
        output.println(
            "A partition ran no update, so marks of unknown age are exported as invalid.");
      }
    }
    try (var _ = startStep("Writing " + path)) {
      // After a crash, the new positions must not have an earlier export's limits beside them.
      Files.deleteIfExists(ControlFile.getPath(path));
      PositionWriter.writeFile(path, file);
    }
    output.println("Exported " + file.describeTotals());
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
      controls.writeFile(path);
      output.printf(
          "The hierarchy and the other limits and halts are in %s. Keep it beside the file.%n",
          ControlFile.getPath(path));
    }
    return 0;
  }

  private static Book copyBook(Grid grid, StoredBook stored, @Nullable MarkClock clock) {
    Book book = new Book(stored.id);
    if (stored.limit != null) {
      book.setLimit(stored.limit.limit());
    }
    book.setOtherLimits(stored.hasOtherLimits);
    boolean hasHadOrders =
        stored.limit != null && OrderHistory.mayHaveOrders(grid, stored.id, stored.limit);
    book.setState(hasHadOrders ? stored.getState().withPastOrders() : stored.getState());
    stored.positionsByInstrument.forEachLong((instrument, position) ->
        book.addPosition(
            instrument,
            position.quantity(),
            position.markPrice(),
            clock == null
                || !clock.isMarkValid(
                    position,
                    Firm.hasTerms(instrument)
                        ? grid.get(PositionTerms.TABLE, stored.id, instrument).getValueOrThrow()
                        : null,
                    stored.limit)));
    return book;
  }
}
