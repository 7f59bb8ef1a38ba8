package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionWriter;
import io.stategrid.cli.operator.StoredBooks.StoredBook;
import io.stategrid.risk.OrderHistory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    try (ClusterConnection connection = openConnection()) {
      Grid grid = connection.joinCluster(StoredBooks.TABLES);
      StoredBooks.scanBooks(
          grid,
          _ -> true,
          stored -> {
            if (!stored.hasOnlyTicks()
                && (stored.limit != null || !stored.positionsByInstrument.isEmpty())) {
              books.add(copyBook(grid, stored));
            }
          });
    }
    PositionFile file = new PositionFile(books);
    PositionWriter.writeFile(path, file.books());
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
    return 0;
  }

  private static Book copyBook(Grid grid, StoredBook stored) {
    Book book = new Book(stored.id);
    if (stored.limit != null) {
      book.setLimit(stored.limit.limit());
    }
    boolean hasHadOrders =
        stored.limit != null && OrderHistory.mayHaveOrders(grid, stored.id, stored.limit);
    book.setState(hasHadOrders ? stored.getState().withPastOrders() : stored.getState());
    stored.positionsByInstrument.forEach((instrument, position) ->
        book.addPosition(
            instrument,
            position.quantity(),
            position.markPrice(),
            !position.ticked() && !position.imported()));
    return book;
  }
}
