package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.cli.csv.CsvFormat;
import io.stategrid.cli.csv.KnownNames;
import io.stategrid.cli.csv.StatementReader;
import io.stategrid.cli.csv.TimeParser;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Registry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid reconcile}. */
@Command(
    name = "reconcile",
    description =
        "Reconciles books with a venue's statement, and lists those that stay unreconciled. Exits"
            + " with 1 if there are any.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ReconcileCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "A CSV statement of all working orders and executions of one source.")
  @Nullable Path path;

  @Option(
      names = "--source",
      description = "The gateway's session id, such as 'FIX.4.4:GATEWAY->VENUE'.")
  @Nullable String source;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "When the venue produced the statement, such as '2027-01-08 09:30 UTC'.")
  @Nullable String asOfText;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of the file's times, unless they have one.")
  @Nullable String zoneText;

  @Option(
      names = "--book",
      split = ",",
      paramLabel = "BOOK",
      description =
          "The books to act on, also those without a row in FILE (default: the file's, or all).")
  List<String> books = new ArrayList<>();

  @Option(
      names = "--confirm",
      description = "Resumes upgraded books that have no gateway, with their stored orders.")
  boolean confirmsBooks;

  @Option(
      names = "--confirm-loss",
      description =
          "Resumes books after accept-loss. First repeat the imports, limits and halts that may be"
              + " lost.")
  boolean confirmsLoss;

  @Option(
      names = "--never-had-orders",
      description =
          "With --confirm: the books have had no order, so RESERVE_FROM_COUNTER excludes"
              + " their exposure.")
  boolean hasNeverHadOrders;

  @Option(
      names = "--close-orders",
      description = "Closes all open orders of each --book. None may still be working at a venue.")
  boolean closesOrders;

  @Option(
      names = "--clear-halt",
      description = "Ends the halt of each --book. Compare its positions with the venue's first.")
  boolean clearsHalts;

  @Option(
      names = "--retire",
      paramLabel = "SESSION_ID",
      description = "Removes a gateway from each --book. All its executions must be booked.")
  @Nullable String retiredSource;

  @Mixin CsvOptions csv;
  @Mixin CsvFormat format;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    if (path != null) {
      return applyFile(path, output);
    }
    if (source != null || asOfText != null || csv.isDryRun) {
      throw new IllegalArgumentException("--source, --as-of and --dry-run need a FILE");
    }
    if (needsBooks() && books.isEmpty()) {
      throw new IllegalArgumentException("--close-orders, --clear-halt and --retire need --book");
    }
    return reconcileBooks(
        output,
        _ -> Map.of(),
        (run, _) -> {
          if (closesOrders) {
            run.closeOrders();
          }
          if (retiredSource != null) {
            run.retireSource(retiredSource);
          }
          if (clearsHalts) {
            run.clearHalts();
          }
          if (confirmsLoss) {
            if (books.isEmpty()) {
              run.confirmLossForNewBooks();
            }
            run.confirmLoss();
          }
          if (confirmsBooks) {
            run.confirmBooks(!hasNeverHadOrders);
          }
        });
  }

  private boolean needsBooks() {
    return closesOrders || clearsHalts || retiredSource != null;
  }

  private int applyFile(Path file, PrintWriter output) throws IOException, InterruptedException {
    String sourceName = source;
    if (sourceName == null || asOfText == null || needsBooks() || confirmsBooks || confirmsLoss) {
      throw new IllegalArgumentException(
          "a FILE needs --source and --as-of, and excludes --confirm, --confirm-loss,"
              + " --close-orders, --clear-halt and --retire");
    }
    if (BookLoad.isImportSource(sourceName)) {
      throw new IllegalArgumentException("only an import resumes --source=" + sourceName);
    }
    long asOfMs = TimeParser.parsePastTime("--as-of", asOfText).toEpochMilli();
    ZoneId zone = zoneText == null ? null : TimeParser.parseZone("--time-zone", zoneText);
    Map<Long, List<OrderReport>> reportsByBook =
        StatementReader.readFile(file, sourceName, zone, format, null, csv.rowCount);
    List<OrderReport> reports = reportsByBook.values().stream().flatMap(List::stream).toList();
    long executionCount = reports.stream().filter(OrderReport::isExecution).count();
    output.printf(
        "The file is valid: %d working orders and %d executions in %d books.%n",
        reports.size() - executionCount, executionCount, reportsByBook.size());
    if (reports.isEmpty() && books.isEmpty()) {
      throw new IllegalArgumentException("an empty statement needs --book");
    }
    return csv.isDryRun
        ? 0
        : reconcileBooks(
            output,
            grid ->
                StatementReader.readFile(
                    file, sourceName, zone, format, KnownNames.scanRegistry(grid), csv.rowCount),
            (run, entries) -> run.applyStatement(sourceName, asOfMs, entries));
  }

  private int reconcileBooks(
      PrintWriter output,
      Function<Grid, Map<Long, List<OrderReport>>> reader,
      BiConsumer<ReconcileRun, Map<Long, List<OrderReport>>> action)
      throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      Grid grid = connection.joinCluster(ReconcileRun.TABLES);
      Map<Long, List<OrderReport>> entries = reader.apply(grid);
      List<Long> selectedBooks =
          books.isEmpty()
              ? List.copyOf(entries.keySet())
              : books.stream().map(new Registry(grid)::getBookId).toList();
      ReconcileRun run = new ReconcileRun(grid, selectedBooks, output);
      action.accept(run, entries);
      return run.printUnreconciledBooks() == 0 ? 0 : EXIT_NEGATIVE;
    }
  }
}
