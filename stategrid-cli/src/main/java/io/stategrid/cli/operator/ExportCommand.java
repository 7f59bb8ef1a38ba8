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
    try (ClusterConnection connection = openConnection();
        var _ = startStep("Reading the books")) {
      Grid grid =
          connection.joinCluster(
              Stream.concat(Stream.of(StoredBooks.TABLES), Stream.of(PositionTerms.TABLE))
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
      if (clocks.containsValue(Optional.empty())) {
        output.println(
            "A partition ran no update, so marks of unknown age are exported as invalid.");
      }
    }
    try (var _ = startStep("Writing " + path)) {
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
    long controlledCount = books.stream().filter(Book::hasOtherLimits).count();
    if (controlledCount > 0) {
      output.printf(
          "%d books have a parent, limits or halts that a position file cannot hold; see 'stategrid"
              + " limits'. An import halts them in a cluster where they have none.%n",
          controlledCount);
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
