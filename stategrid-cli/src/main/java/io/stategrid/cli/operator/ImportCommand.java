package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Table;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.BookState;
import io.stategrid.cli.csv.ControlTotals;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionFormat;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.risk.AssumedCutoff;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.Halt;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.ImportStep;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid import}. */
@Command(
    name = "import",
    description =
        "Validates a CSV file, then creates its limits and positions. Without --overwrite, it"
            + " exits with 1 if the cluster has other values.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ImportCommand extends ClusterCommand {
  private enum OmittedBooks {
    REFUSE,
    KEEP,
    FLATTEN
  }

  /** An import that has passed every check. {@code positionBooks} get the file's quantities. */
  private record Plan(
      String name,
      PositionFile file,
      List<Book> positionBooks,
      ImportRun run,
      ImportStep.Result claim,
      FileComparison.Options options,
      FileComparison comparison,
      ControlComparison controls,
      long cutoffMs) {}

  @Parameters(
      paramLabel = "FILE",
      description =
          "Has the columns book, instrument, quantity, mark_price and optionally limit, or only"
              + " book and limit. Books and instruments are names or numbers.")
  Path path;

  @Option(
      names = "--name",
      description =
          "The name that applications wait for, such as the business date (default: the file's"
              + " name).")
  @Nullable String name;

  @Mixin CsvOptions csv;
  @Mixin PositionFormat format;

  @Option(
      names = "--partial",
      description = "The file's books may have positions that it does not list.")
  boolean isPartial;

  @Option(
      names = "--overwrite",
      description =
          "Sets the cluster's quantities, mark prices and limits to the file's. A file with"
              + " positions needs --as-of.")
  boolean isOverwriteRequested;

  @Option(
      names = "--drop-orders-and-executions",
      description =
          "Loads an export into another cluster without its open orders and execution ids. Books"
              + " that had open orders are halted.")
  boolean dropsHistory;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description =
          "The file has exactly the executions before this time, such as '2027-01-08 17:00"
              + " Europe/London' or 'now'. Later ones are added to it.")
  @Nullable String asOfText;

  @Option(
      names = "--assume-fills-logged",
      description = "Confirms that the previous release booked no fill or trade after --as-of.")
  boolean assumesFillsLogged;

  @Option(
      names = "--omitted-books",
      paramLabel = "refuse|keep|flatten",
      description =
          "What --overwrite does if the file omits a book that has positions (default:"
              + " ${DEFAULT-VALUE}).")
  String omittedBooksText = "refuse";

  @Option(
      names = "--total-limit",
      paramLabel = "AMOUNT",
      description = "The expected sum of the books' limits.")
  @Nullable BigDecimal totalLimit;

  private @Nullable ControlFile controlFile;
  private FileCutoff cutoff;
  private OmittedBooks omittedBooks;
  private String printedSummary = "";

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    cutoff = new FileCutoff(asOfText, assumesFillsLogged);
    omittedBooks = SettingParser.parseEnum("--omitted-books", omittedBooksText, OmittedBooks.class);
    ImportSource source;
    try (var _ = startStep("Reading " + path)) {
      source = new ImportSource(path, format, file -> checkFile(file, output));
    }
    cutoff.setFileTime(Files.getLastModifiedTime(path).toInstant());
    MarkTimeFile markTimes = MarkTimeFile.readFile(path);
    controlFile = ControlFile.findFile(path);
    if (controlFile != null && !controlFile.matchesFile(path)) {
      output.printf(
          "Ignoring %s: it is from another export, or %s has changed since.%n",
          ControlFile.getPath(path), path);
      controlFile = null;
    }
    if (csv.isDryRun) {
      source.checkValidity();
      return 0;
    }
    String importName = Objects.requireNonNullElse(name, String.valueOf(path.getFileName()));
    try (ClusterConnection connection = openConnection()) {
      try {
        cutoff.setExecutionRetention(connection.fetchRetention(RiskModel.EXECUTION_LOG_NAME));
      } catch (GridException e) {
        source.checkValidity();
        throw e;
      }
      cutoff.checkAge("Nothing was loaded");
      Grid grid;
      PositionFile file;
      try (var _ = startStep("Reading the cluster's books")) {
        grid =
            joinCluster(
                connection,
                Stream.of(
                        List.of(StoredBooks.TABLES),
                        List.<Table<?>>of(ImportState.TABLE),
                        controlFile == null ? List.<Table<?>>of() : ControlFile.TABLES)
                    .flatMap(List::stream));
        file = source.resolveNames(grid);
        markTimes.applyTimes(file);
      }
      if (markTimes.endTimeMs() != 0) {
        cutoff.setExportTimes(markTimes.startTimeMs(), markTimes.endTimeMs());
      } else if (dropsHistory || file.books().stream().anyMatch(ImportCommand::hasExecutions)) {
        cutoff.setExportTimes(
            cutoff.getFileTimeMs(), cutoff.getFileTimeMs() + file.venueLeadSeconds() * 1000);
      }
      return importFile(connection, grid, file, importName, output);
    }
  }

  private static boolean hasExecutions(Book book) {
    BookState state = book.getState();
    return state != null && state.hasExecutions();
  }

  /** Starts a member that copies {@code tables}, and can register any name. */
  private static Grid joinCluster(ClusterConnection connection, Stream<Table<?>> tables)
      throws InterruptedException {
    return connection.joinCluster(
        Stream.concat(tables, Registry.PADDED_NAME_TABLES.stream())
            .distinct()
            .toArray(Table<?>[]::new));
  }

  private FileComparison compareFile(Grid grid, PositionFile file, FileComparison.Options options) {
    try (var _ = startStep("Comparing the books with " + path)) {
      return FileComparison.compareFile(grid, file, options);
    }
  }

  private void checkFile(PositionFile file, PrintWriter output) {
    ControlTotals totals = file.totals();
    ControlTotals.checkTotal("--row-count", csv.rowCount, BigDecimal.valueOf(file.rowCount()));
    ControlTotals.checkTotal("--total-quantity", format.getTotalQuantity(), totals.quantity());
    ControlTotals.checkTotal("--total-exposure", format.getTotalExposure(), totals.exposure());
    ControlTotals.checkTotal("--total-limit", totalLimit, totals.limit());
    isPartial |= !file.hasPositionColumns();
    if (omittedBooks == OmittedBooks.FLATTEN && (isPartial || !isOverwriteRequested)) {
      throw new IllegalArgumentException(
          "--omitted-books=flatten needs --overwrite and a file with all positions");
    }
    String summary =
        "The file is valid: "
            + file.describeTotals()
            + (file.ignoredTitles().isEmpty()
                ? ""
                : System.lineSeparator() + "Ignored columns: " + file.ignoredTitles());
    if (!summary.equals(printedSummary)) {
      output.println((printedSummary.isEmpty() ? "" : "With the cluster's terms: ") + summary);
      printedSummary = summary;
    }
  }

  private int importFile(
      ClusterConnection connection,
      Grid grid,
      PositionFile file,
      String importName,
      PrintWriter output)
      throws InterruptedException {
    ImportRun run = new ImportRun(file, importName, cutoff.getTimeMs(), cutoff.getStartTimeMs());
    ImportStep.Result claim = run.takeStep(grid, ImportStep.Kind.CLAIM);
    // Since its completion, the differences are the day's fills and ticks.
    boolean wasComplete =
        !claim.hasNewCutoff()
            && (claim.hasCompletedBefore()
                || ImportState.hasMigratedCompletion(grid, importName, file.getPositionCount()));
    boolean overwrites = isOverwriteRequested && !wasComplete;
    boolean setsQuantities = !wasComplete && (!isPartial || file.getPositionCount() > 0);
    if (overwrites && setsQuantities && asOfText == null) {
      throw new IllegalArgumentException(
          "--overwrite replaces quantities, so it needs --as-of: the time up to which the file"
              + " includes executions, such as '2027-01-08 17:00 Europe/London'. Nothing was"
              + " loaded");
    }
    boolean hasFirstCutoff = setsQuantities && cutoff.adoptFirstCutoff(claim);
    if (cutoff.hasTimeOfEarlierRun()
        && !claim.isResumed()
        && file.books().stream()
            .noneMatch(book -> StoredBooks.hasImportSuspension(grid, book.getId()))) {
      // That run was not interrupted, so "now" may mean either time.
      cutoff.extendUncertaintyToThisRun();
    }
    boolean resumesCutoff = hasFirstCutoff && !overwrites && claim.isResumed();
    long cutoffMs = setsQuantities ? cutoff.getTimeMs() : 0;
    boolean overwritesLimits = overwrites || (isOverwriteRequested && claim.hasNewLimits());
    FileComparison.Options options =
        new FileComparison.Options(
            isPartial,
            claim.isResumed(),
            dropsHistory,
            overwrites,
            overwritesLimits,
            wasComplete,
            resumesCutoff);
    boolean correctsLimits = isOverwriteRequested && claim.hasNewLimits();
    // A claim ends other imports, so a refused file makes none. Their loads may precede the claims.
    FileComparison comparison = compareFile(grid, file, options);
    if (overwrites && !isPartial && !checkOmittedBooks(comparison, importName, output)) {
      return EXIT_NEGATIVE;
    }
    ControlComparison controls =
        controlFile == null || wasComplete
            ? ControlComparison.NONE
            : ControlComparison.compareFile(
                grid, controlFile, comparison.getControlledBooks(), file.books());
    if (!checkControls(
        controls, overwrites, overwrites && claim.hasCompletedBefore(), importName, output)) {
      return EXIT_NEGATIVE;
    }
    PositionFile listedFile = file;
    if (overwrites && omittedBooks == OmittedBooks.FLATTEN) {
      file = file.withBooks(comparison.getUnlistedBooks());
    }
    List<Book> positionBooks =
        file.books().stream()
            .filter(book -> setsQuantities && (!isPartial || book.getPositionCount() > 0))
            .toList();
    PositionFile loadedFile = file;
    String refusal =
        comparison.hasObstacles()
            ? null
            : cutoff.findRefusal(
                grid,
                file,
                comparison,
                positionBooks,
                isPartial,
                () -> compareFile(grid, loadedFile, options));
    if (refusal != null) {
      output.println(refusal);
      comparison.printResult(output);
      output.printf("The import \"%s\" has FAILED, and has loaded nothing.%n", importName);
      return EXIT_NEGATIVE;
    }
    if (correctsLimits || !comparison.hasObstacles()) {
      // Terms are permanent, so a refused file registers none.
      if (file.names().registerNames(new Registry(grid), listedFile.books())) {
        return importFile(connection, grid, listedFile, importName, output);
      }
      Map<Long, Long> loadedLimits = run.claimBooks(grid, file.books(), isPartial);
      comparison = compareFile(grid, file, options);
      if (overwrites && claim.hasCompletedBefore()) {
        // A new cutoff or an accepted loss reloads the positions, which must not raise a limit.
        comparison.keepLoweredLimits(loadedLimits);
      }
      correctsLimits =
          correctsLimits
              && comparison.restrictLimitCorrections(loadedLimits, claim.hasOtherBooks())
              // Limits alone would let a book trade without the positions that it has lost.
              && !(comparison.hasObstacles() && comparison.getMissingPositionCount() > 0);
    }
    comparison.printResult(output);
    if (!comparison.getBooksKeepingLimits().isEmpty()) {
      output.printf(
          "These books keep their limits, which were lowered since this name's import: %s. To set"
              + " the file's, pass another --name.%n",
          FileComparison.formatNames(new Registry(grid), comparison.getBooksKeepingLimits()));
    }
    if (claim.hadEarlierRun() && (correctsLimits || !comparison.hasObstacles())) {
      List<Book> books = new ArrayList<>(comparison.getUnlistedBooks());
      file.books().stream().filter(book -> book.getLimit() == null).forEach(books::add);
      // The same positions without any limit leave the earlier file as the name's latest.
      run.claimBooksWithoutLimit(grid, books, !wasComplete || file.computeLimitDigest() != 0);
    }
    if (correctsLimits && comparison.hasObstacles()) {
      new PositionLoader(grid, file, comparison, run, output).loadLimits();
      output.println("The other values have changed since this name's completion, and are kept.");
      return completeImport(connection, grid, run, importName, output);
    }
    if (comparison.hasObstacles()) {
      output.printf(
          "The import \"%s\" has FAILED, and has loaded nothing.%s%n",
          importName,
          claim.isComplete()
              ? " An earlier import of this file under this name stays complete."
              : "");
      if (claim.hasNewLimits() && comparison.getMissingPositionCount() > 0) {
        output.printf(
            "The cluster has lost %d of the positions that completed this name. Import the"
                + " reconciled positions under another --name.%n",
            comparison.getMissingPositionCount());
      } else if (claim.hasNewLimits()) {
        output.println(
            isOverwriteRequested
                ? "The limits that completed this name are no longer known. Import only the"
                    + " corrected limits under another --name, with --partial and --overwrite. To"
                    + " complete this name again, run 'stategrid export', and import that file"
                    + " under it."
                : "These positions have completed this name with other limits. To set only the"
                    + " changed limits, repeat the import with --overwrite.");
      } else if (comparison.hasCorrectableValues() && !overwrites && !file.hasPositionColumns()) {
        output.println(
            wasComplete
                ? "A file of limits has completed this name before, so later changes of limits are"
                    + " kept. To set this file's limits again, pass another --name and"
                    + " --overwrite."
                : "If the file is right, repeat the import with --overwrite.");
      } else if (comparison.hasCorrectableValues() && !overwrites) {
        output.println(
            (wasComplete
                    ? "These positions have completed this name before. To load them again, pass"
                        + " another --name and --overwrite."
                    : "If the file is right, repeat the import with --overwrite.")
                + " That needs --as-of. If the cluster is right, run"
                + " 'stategrid export', and import that file under this name.");
      }
      return EXIT_NEGATIVE;
    }
    // The digest says that no mark is older than the file, which an overwrite has yet to ensure.
    run.takeStep(grid, overwrites ? ImportStep.Kind.CHECK : ImportStep.Kind.CONFIRM_FILE);
    if (cutoffMs != 0) {
      // From here on, no execution before the cutoff creates a position that the scan misses.
      run.applyToBooks(
          grid, positionBooks, BookLoad.beginReplacement(cutoff.getStatedCutoff()), _ -> false);
      if (!isPartial) {
        comparison.updateOmittedPositions(compareFile(grid, file, options));
      }
    }
    return loadFile(
        connection,
        new Plan(
            importName, file, positionBooks, run, claim, options, comparison, controls, cutoffMs),
        output);
  }

  private int loadFile(ClusterConnection connection, Plan plan, PrintWriter output)
      throws InterruptedException {
    // With its copies, this process would receive every row that it loads.
    Grid grid = connection.joinCluster();
    ImportRun run = plan.run();
    long cutoffMs = plan.cutoffMs();
    Set<Long> restoredBooks =
        controlFile == null || plan.options().wasComplete()
            ? Set.of()
            : controlFile.listBooks(new Registry(grid));
    for (long book : plan.comparison().awaitLimits(restoredBooks)) {
      new RiskControls(grid).haltScope(RiskScope.ofBook(book), Halt.IMPORT_REASON, false);
    }
    AssumedCutoff assumedCutoff =
        cutoffMs != 0 ? cutoff.getStatedCutoff() : cutoff.assumeCutoff(plan.claim().startTimeMs());
    // A cluster's own export lacks the executions that the cluster lacks, so it shows no cutoff.
    List<Book> statedBooks =
        plan.positionBooks().stream().filter(book -> !plan.comparison().isOwnExport(book)).toList();
    List<Book> newBooks =
        cutoffMs == 0 && !isPartial
            ? initializeBooks(grid, run, statedBooks, assumedCutoff, output)
            : List.of();
    boolean isLoaded =
        new PositionLoader(grid, plan.file(), plan.comparison(), run, output)
            .loadBooks(
                plan.options().overwrites(),
                plan.claim().elapsedSeconds(),
                cutoffMs,
                assumedCutoff,
                Math.min(cutoff.getContentTimeMs(), plan.claim().startTimeMs()));
    if (cutoffMs != 0) {
      // Every quantity is replaced, even if another value has changed meanwhile.
      endReplacement(grid, run, plan.positionBooks(), output);
    }
    if (!isLoaded) {
      FileComparison.compareFile(
              connection.joinCluster(StoredBooks.TABLES),
              plan.file(),
              new FileComparison.Options(
                  isPartial,
                  true,
                  dropsHistory,
                  false,
                  false,
                  plan.options().wasComplete(),
                  cutoffMs != 0))
          .printResult(output);
      output.printf(
          "The import \"%s\" has FAILED: rows were written by others before it loaded them. Repeat"
              + " it with --overwrite and --as-of.%n",
          plan.name());
      return EXIT_NEGATIVE;
    }
    run.applyToBooks(grid, newBooks, BookLoad.endInitialization(), _ -> false);
    if (plan.options().wasComplete() && cutoff.isExplicit()) {
      output.println("These positions have completed this name before, and keep their cutoff.");
    }
    if (!plan.comparison().getBooksLosingLimits().isEmpty()
        || !plan.controls().isEqual()
        || restoredBooks.stream()
            .anyMatch(book -> plan.claim().isResumed() || plan.comparison().awaitsLimits(book))) {
      grid = joinCluster(connection, ControlFile.TABLES.stream());
      restoreControls(grid, plan.comparison(), !plan.options().wasComplete(), output);
    }
    return completeImport(connection, grid, run, plan.name(), output);
  }

  /** Gives the new books their cutoff, and returns those that await their positions. */
  private static List<Book> initializeBooks(
      Grid grid, ImportRun run, List<Book> books, AssumedCutoff cutoff, PrintWriter output) {
    Set<Long> ids =
        Set.copyOf(
            run.applyToBooks(
                grid,
                books,
                BookLoad.initializeCutoff(cutoff),
                result -> result.existingCount() > 0));
    if (!ids.isEmpty()) {
      output.printf(
          "Without --as-of, %d new books are as of %s, %s.%n",
          ids.size(),
          cutoff.timeMs() == cutoff.uncertainUntilMs()
              ? "now"
              : "the file's last modification or export",
          Instant.ofEpochMilli(cutoff.timeMs()));
    }
    return books.stream().filter(book -> ids.contains(book.getId())).toList();
  }

  private void endReplacement(Grid grid, ImportRun run, List<Book> books, PrintWriter output) {
    cutoff.checkAge("The books stay suspended until a newer file is imported");
    List<Long> booksHaltedByCutoff =
        run.applyToBooks(
            grid, books, BookLoad.endReplacement(), result -> result.differingCount() > 0);
    RiskControls controls = new RiskControls(grid);
    booksHaltedByCutoff.removeIf(book ->
        controls.listHalts(RiskScope.ofBook(book)).stream()
            .allMatch(halt -> halt.reason().equals(Halt.IMPORT_REASON)));
    output.printf(
        "Each quantity is the file's plus the executions since %s.%n",
        Instant.ofEpochMilli(cutoff.getTimeMs()));
    if (!booksHaltedByCutoff.isEmpty()) {
      output.printf(
          "These books are halted: %s. An import halts a book if a trade before --as-of was amended"
              + " after it, if the file may include a later one, or if later executions have"
              + " expired.%n",
          FileComparison.formatNames(new Registry(grid), booksHaltedByCutoff));
    }
  }

  /**
   * Lists the limits that differ from the export's, and returns whether the import may proceed.
   *
   * @param isReload whether the file has completed this name, so that they have changed since
   */
  private boolean checkControls(
      ControlComparison controls,
      boolean overwrites,
      boolean isReload,
      String importName,
      PrintWriter output) {
    if (controls.differences().isEmpty()) {
      return true;
    }
    output.printf(
        "%d values in the cluster differ from %s: %s%n",
        controls.differences().size(),
        ControlFile.getPath(path),
        FileComparison.formatIds(controls.differences()));
    if (overwrites && !isReload && !controls.hasOtherDesk()) {
      return true;
    }
    output.printf(
        "The import \"%s\" has FAILED, and has loaded nothing. If that file is right, %s. If the"
            + " cluster is right, remove that file.%n",
        importName,
        controls.hasOtherDesk()
            ? "move the books with 'stategrid set-limit'"
            : isReload ? "pass another --name" : "repeat the import with --overwrite");
    return false;
  }

  /** The books stay halted until they have all their limits. */
  private void restoreControls(
      Grid grid, FileComparison comparison, boolean mayRestore, PrintWriter output) {
    Set<Long> haltedBooks = comparison.getBooksLosingLimits();
    if (controlFile != null && mayRestore) {
      controlFile.restoreControls(grid);
      output.println(
          "Set the hierarchy and the other limits and halts of " + ControlFile.getPath(path));
    }
    if (!haltedBooks.isEmpty()) {
      output.printf(
          "These books are halted, and had a parent, other limits or halts: %s. Check them with"
              + " 'stategrid limits', and run 'stategrid reconcile --clear-halt'.%n",
          FileComparison.formatNames(new Registry(grid), haltedBooks));
    }
  }

  /** Names the books whose positions the file omits, and returns whether the import may proceed. */
  private boolean checkOmittedBooks(
      FileComparison comparison, String importName, PrintWriter output) {
    if (comparison.getOmittedBookIds().isEmpty()) {
      return true;
    }
    output.println(
        "These books have positions in the cluster, but are not in the file: "
            + comparison.formatOmittedBooks());
    if (omittedBooks == OmittedBooks.REFUSE) {
      output.printf(
          "The import \"%s\" has FAILED, and has loaded nothing. Pass --omitted-books=keep or"
              + " --omitted-books=flatten.%n",
          importName);
    }
    return omittedBooks != OmittedBooks.REFUSE;
  }

  private static int completeImport(
      ClusterConnection connection, Grid grid, ImportRun run, String importName, PrintWriter output)
      throws InterruptedException {
    // A process that sees the completion must not read an older state of another partition.
    Thread.sleep(connection.getMaxReadSkew());
    run.takeStep(grid, ImportStep.Kind.COMPLETE);
    output.printf("The import \"%s\" is complete.%n", importName);
    return 0;
  }
}
