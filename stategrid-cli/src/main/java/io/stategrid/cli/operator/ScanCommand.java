package io.stategrid.cli.operator;

import io.stategrid.cli.query.RowWriter.Format;
import io.stategrid.cli.query.TableQuery;
import io.stategrid.internal.backup.PartitionReader;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.TableDeclaration;
import io.stategrid.internal.node.EmbeddedGrid;
import java.io.BufferedWriter;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid scan}. */
@Command(
    name = "scan",
    description = "Prints the rows of any table as CSV or JSON, each partition at one version.")
public final class ScanCommand extends ClusterCommand {
  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      description = "A name from 'stategrid catalog list'.")
  String tableName = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ROUTING_KEY",
      description = "A number, or a book's name (default: all).")
  @Nullable String routingKeyText;

  @Option(names = "--json", description = "Prints a JSON array, with one row on each line.")
  boolean isJson;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      Catalog catalog = connection.requestCatalog(null);
      TableDeclaration table = TableQuery.findTable(catalog, tableName);
      // Unlike a copy of the table, its snapshots hold only a few partitions at a time.
      EmbeddedGrid grid = connection.startEmptyMember();
      connection.awaitAdmission(grid);
      OptionalLong routingKey =
          routingKeyText == null
              ? OptionalLong.empty()
              : OptionalLong.of(CallCommand.parseRoutingKey(grid, catalog, routingKeyText));
      TableQuery query =
          new TableQuery(
              table,
              routingKey,
              isJson ? Format.JSON : Format.CSV,
              new BufferedWriter(new CheckedWriter(output)));
      ProgressPrinter progress =
          new ProgressPrinter(
              spec.commandLine().getErr(),
              "Scanned",
              grid.getConfig().getPartitionCount(),
              "partitions");
      try {
        query.scanReplicas(grid, progress);
      } catch (PartitionReader.StallException e) {
        throw connection.diagnoseTimeout(
            "the scan is incomplete: " + e.getMessage(), id -> id == e.getPartitionId());
      }
      return 0;
    }
  }

  /** Ends the scan once standard output is closed, as by {@code head}. */
  private static final class CheckedWriter extends FilterWriter {
    CheckedWriter(PrintWriter output) {
      super(output);
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
      super.write(characters, offset, length);
      if (System.out.checkError()) {
        throw new IOException("standard output is closed");
      }
    }
  }
}
