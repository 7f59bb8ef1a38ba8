package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.PartitionInfo;
import io.stategrid.ScanResult;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionWriter;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stategrid export}. */
@Command(
    name = "export",
    description =
        "Writes all limits and positions as CSV, each book at one version, while trading"
            + " continues.")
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
    Map<Long, Book> books = new HashMap<>();
    try (ClusterConnection connection = openConnection()) {
      Grid grid = connection.joinCluster(BookLimit.TABLE, Position.TABLE);
      for (PartitionInfo partition : grid.getClusterStatus().partitions()) {
        ScanResult scan =
            grid.scanPartition(partition.partitionId(), BookLimit.TABLE, Position.TABLE);
        scan.forEachRow(
            BookLimit.TABLE,
            (book, row) ->
                books.computeIfAbsent(book, Book::new).setLimit(row.getLong(BookLimit.LIMIT)));
        scan.forEachRow(
            Position.TABLE,
            (book, row) ->
                books
                    .computeIfAbsent(book, Book::new)
                    .addPosition(
                        row.getLongKey(),
                        row.getLong(Position.QUANTITY),
                        row.getLong(Position.MARK_PRICE)));
      }
    }
    PositionFile file = new PositionFile(List.copyOf(books.values()), List.of());
    PositionWriter.writeFile(path, file.books());
    output.println("Exported " + file.describeTotals());
    return 0;
  }
}
