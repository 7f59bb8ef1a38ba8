package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.cli.RootCommand;
import io.stategrid.cli.csv.KnownNames;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionFormat;
import io.stategrid.cli.csv.PositionReader;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.AssumedCutoff;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.ImportStep;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports that are repeated, overlap, or meet another history than their file's. */
@Timeout(120)
final class RepeatedImportTest {
  private static final String HEADER = "book,instrument,quantity,mark_price,limit";

  private static final String AS_OF_NOW = "--as-of=now";

  @TempDir Path directory;
  private OperatedCluster cluster;
  private Grid grid;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new OperatedCluster(directory);
    grid = cluster.members.getMember(0);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void completedOverwriteKeepsFillAfterRefusedImport() throws IOException {
    Path file = writeFile("1,7,100,10,5000");
    cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(0);
    bookTrade(grid, 400);
    cluster.runCommand("import", writeFile("1,7,101,10,5000"), "--name=D").assertMatches(1);

    cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(1);
    assertEquals(500, getQuantity());
  }

  @Test
  void completedOverwriteKeepsFillWithOtherRowOrderOrIgnoredColumn() throws IOException {
    Path file = writeFile("1,7,100,10,5000", "1,8,1,1,5000");
    cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(0);
    bookTrade(grid, 400);

    cluster
        .runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW, "--ignore-column=limit")
        .assertMatches(1, "stays complete");
    cluster
        .runCommand(
            "import",
            writeFile("1,8,1,1,5000", "1,7,100,10,5000"),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(1, "stays complete");
    assertEquals(500, getQuantity());
  }

  @Test
  void overwriteLoadsCorrectedLimitUnderCompletedName() throws IOException {
    for (String row : new String[] {"1,7,100,10,", "1,,,,"}) {
      for (long limit : new long[] {1000, 9000, 1000}) {
        cluster
            .runCommand(
                "import",
                writeFile(row + limit),
                "--name=" + row,
                "--partial",
                "--overwrite",
                AS_OF_NOW)
            .assertMatches(0);
        cluster.runCommand("get", 1).assertMatches(0, "limit: " + limit + ".0000");
      }
    }
  }

  @Test
  void correctedLimitKeepsLimitOfOtherBook() throws IOException {
    cluster
        .runCommand("import", writeFile("1,7,100,10,5000", "2,7,1,10,50000"), "--name=D")
        .assertMatches(0);
    grid.update(RiskModel.SET_LIMIT, 2, new AmountArguments(2000_0000));

    cluster
        .runCommand(
            "import",
            writeFile("1,7,100,10,6000", "2,7,1,10,50000"),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(0);
    cluster.runCommand("get", 1).assertMatches(0, "limit: 6000.0000");
    cluster.runCommand("get", 2).assertMatches(0, "limit: 2000.0000");
  }

  @Test
  void correctedLimitReplacesLimitOfInterruptedCorrection() throws IOException {
    cluster
        .runCommand("import", writeFile("1,7,100,10,5000", "2,7,1,10,70"), "--name=D")
        .assertMatches(0);
    Runnable interruption =
        () -> {
          throw new IllegalStateException("the import is interrupted");
        };
    assertEquals(
        RootCommand.EXIT_FAILURE,
        runImport("Overwritten:", interruption, writeFile("1,7,100,10,500000", "2,7,1,10,80")));

    cluster
        .runCommand(
            "import",
            writeFile("1,7,100,10,5000", "2,7,1,10,80"),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(0);
    cluster.runCommand("get", 1).assertMatches(0, "limit: 5000.0000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,7,100,11,10000|false",
        "1,7,100,11,10000;2,7,1,1,|false",
        "1,7,100,10,10000|true"
      })
  void correctionSetsLimitThatOnlyOlderFileOfNameHad(String rows, boolean hasFill)
      throws IOException {
    cluster
        .runCommand("import", writeFile("1,7,100,10,10000", "2,,,,5000"), "--name=D")
        .assertMatches(0);
    grid.update(RiskModel.SET_LIMIT, 2, new AmountArguments(900_000_0000L));
    if (hasFill) {
      bookTrade(grid, 1);
    }
    cluster
        .runCommand("import", writeFile(rows.split(";")), "--name=D", "--overwrite", AS_OF_NOW)
        .assertMatches(0);

    cluster
        .runCommand(
            "import",
            writeFile((rows + ";2,,,,5000").split(";")),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(0);
    cluster.runCommand("get", 2).assertMatches(0, "limit: 5000.0000");
  }

  @Test
  void correctionAfterRepetitionWithoutLimitsKeepsOtherLimit() throws IOException {
    Path file = writeFile("1,7,100,10,5000", "2,7,1,10,70");
    cluster.runCommand("import", file, "--name=D").assertMatches(0);
    cluster.runCommand("import", file, "--name=D", "--ignore-column=limit").assertMatches(0);
    grid.update(RiskModel.SET_LIMIT, 2, new AmountArguments(20_0000));

    cluster
        .runCommand(
            "import",
            writeFile("1,7,100,10,6000", "2,7,1,10,70"),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(0);
    cluster.runCommand("get", 2).assertMatches(0, "limit: 20.0000");
  }

  @Test
  void refusedImportDoesNotEndImportOfOtherName() throws IOException {
    cluster.runCommand("import", writeFile("1,7,100,10,5000"), "--name=earlier").assertMatches(0);
    Path refused = writeFile("1,7,1,10,9000");
    int exitCode =
        runImport(
            "values in the cluster differ",
            () -> cluster.runCommand("import", refused, "--name=E").assertMatches(1),
            writeFile("1,7,100,12,6000"));

    assertEquals(0, exitCode);
    cluster.runCommand("get", 1, 7).assertMatches(0, "limit: 6000.0000", "mark_price=12.0000");
  }

  @Test
  void otherClusterRefusesExportWithoutUpdateIdsOfReservations() throws IOException {
    cluster.runCommand("import", writeFile("1,7,0,10,10000")).assertMatches(0);
    grid.update(RiskModel.RESERVE, 1, new AmountArguments(900_0000, 1));
    grid.update(RiskModel.RESERVE, 1, new AmountArguments(-400_0000, 2));
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export).assertMatches(0);
    try (OperatedCluster restored =
        new OperatedCluster(Files.createDirectory(directory.resolve("restored")))) {
      restored.runCommand("import", export).assertMatches(1, "booked twice: [1]");
      restored.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
    }
  }

  @Test
  void interruptedOverwriteLeavesBookUnreconciledUntilRepeated() throws IOException {
    cluster.runCommand("import", writeFile("1,7,100,10,5000")).assertMatches(0);
    Path file = writeFile("1,7,400,10,5000");
    runImport(
        "Overwritten:",
        () -> {
          throw new GridException("interrupted");
        },
        file);
    cluster.runCommand("reconcile").assertMatches(1, "book=1: import is running");

    cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(0);
    cluster.runCommand("reconcile").assertMatches(0);
  }

  @Test
  void correctedLimitDoesNotRecreateLostBookWithoutItsPositions() throws IOException {
    cluster
        .runCommand("import", writeFile("1,7,100,10,5000", "2,7,400,10,5000"), "--name=D")
        .assertMatches(0);
    bookTrade(grid, 1);
    grid.delete(Position.TABLE, 2, 7);
    grid.delete(BookLimit.TABLE, 2, BookLimit.KEY);
    grid.delete(BookExposure.TABLE, 2, BookExposure.KEY);

    cluster
        .runCommand(
            "import",
            writeFile("1,7,100,10,6000", "2,7,400,10,5000"),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(1, "has lost 1 of the positions");
    cluster.runCommand("get", 2).assertMatches(1, "the book has no limit");
  }

  @Test
  void correctedLimitCompletesNameAndKeepsFill() throws Exception {
    cluster.runCommand("import", writeFile("1,7,100,10,5000"), "--name=D").assertMatches(0);
    bookTrade(grid, 400);
    Path corrected = writeFile("1,7,100,10,6000", "2,,,,70");
    cluster.runCommand("import", corrected, "--name=D").assertMatches(1);

    cluster.runCommand("import", corrected, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(0);
    cluster.runCommand("get", 1, 7).assertMatches(0, "limit: 6000.0000", "quantity=500");
    cluster.runCommand("get", 2).assertMatches(0, "limit: 70.0000");
    assertTrue(ImportState.awaitCompletion(grid, "D", Duration.ofSeconds(10)));
  }

  @Test
  void correctedLimitDoesNotCompleteNameOverPositionsOfOtherFile() throws IOException {
    cluster.runCommand("import", writeFile("1,7,100,10,5000"), "--name=D").assertMatches(0);
    cluster
        .runCommand("import", writeFile("1,7,1,10,5000"), "--name=D", "--overwrite", AS_OF_NOW)
        .assertMatches(0);
    for (int count = 0; count < 2; count++) {
      cluster
          .runCommand("import", writeFile("1,7,100,10,6000"), "--name=D", "--overwrite", AS_OF_NOW)
          .assertMatches(1);
    }
  }

  @Test
  void ignoredStateColumnsKeepValuesOfCluster() throws IOException {
    cluster.runCommand("import", writeFile("1,7,0,10,10000")).assertMatches(0);
    bookTrade(grid, 1);
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    grid.update(RiskModel.SET_HALTED, 1, new HaltArguments(true));

    cluster.runCommand("import", export).assertMatches(1, "--ignore-column");
    cluster
        .runCommand(
            "import",
            export,
            "--ignore-column=halted",
            "--ignore-column=reserved",
            "--ignore-column=max_mark_age_seconds")
        .assertMatches(0);
    assertTrue(grid.get(BookLimit.TABLE, 1, BookLimit.KEY).getValueOrThrow().halted());
  }

  @Test
  void overwriteThatFormatVersionOneCompletedKeepsFill() throws IOException {
    Path file = writeFile("1,7,100,10,5000");
    cluster.runCommand("import", file, "--name=earlier").assertMatches(0);
    grid.put(ImportState.TABLE, ImportState.ROUTING_KEY, "D", new ImportState(true, 1, 0));
    bookTrade(grid, 400);

    for (int count = 0; count < 2; count++) {
      cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(1);
    }
    cluster.runCommand("import", writeFile("1,7,500,10,5000"), "--name=D").assertMatches(0);
    cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(1);
    assertEquals(500, getQuantity());
  }

  @Test
  void overwriteThatFormatVersionTwoCompletedKeepsFillWithOtherLimit() throws IOException {
    Path file = writeFile("1,7,100,10,5000");
    cluster.runCommand("import", file, "--name=earlier").assertMatches(0);
    long digest =
        PositionReader.readFile(file, new PositionFormat(), KnownNames.NONE).computeDigest();
    grid.put(ImportState.TABLE, ImportState.ROUTING_KEY, "D", new ImportState(true, 1, digest));
    bookTrade(grid, 400);

    cluster
        .runCommand("import", writeFile("1,7,100,10,6000"), "--name=D", "--overwrite", AS_OF_NOW)
        .assertMatches(1, "have completed this name before");
    assertEquals(500, getQuantity());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--overwrite --as-of=now", "--overwrite --partial"})
  void bookAddedToFileWithoutPositionsKeepsFillAndOtherLimit(String options) throws IOException {
    cluster.runCommand("import", writeFile("3,,,,70"), "--name=earlier").assertMatches(0);
    cluster.runCommand("import", writeFile("1,,,,10000"), "--name=D").assertMatches(0);
    bookTrade(grid, 900);
    grid.update(RiskModel.SET_LIMIT, 1, new AmountArguments(2000_0000));

    Stream<Object> arguments =
        Stream.of("import", writeFile("1,,,,10000", "3,,,,5000"), "--name=D");
    cluster
        .runCommand(Stream.concat(arguments, Stream.of(options.split(" "))).toArray())
        .assertMatches(0);
    cluster.runCommand("get", 1, 7).assertMatches(0, "limit: 2000.0000", "quantity=900");
    cluster.runCommand("get", 3).assertMatches(0, "limit: 5000.0000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bookAddedToFlatFileOfEarlierReleaseKeepsFill(boolean isLastCompletion) throws IOException {
    Path file = writeFile("1,,,,10000");
    cluster.runCommand("import", file, "--name=D").assertMatches(0);
    // The rows of 4c25034 after it has refused, or begun to load, another file under the name.
    if (isLastCompletion) {
      grid.put(
          ImportState.TABLE,
          ImportState.ROUTING_KEY,
          RiskModel.computeChecksum('D', 0, 2),
          Objects.requireNonNull(
              grid.get(ImportState.TABLE, ImportState.ROUTING_KEY, "D").value()));
    }
    grid.put(
        ImportState.TABLE, ImportState.ROUTING_KEY, "D", new ImportState(false, 2, 0, 3, 5, 7, 0));
    bookTrade(grid, 900);

    Path corrected = writeFile("1,,,,10000", "3,,,,5000");
    var result = cluster.runCommand("import", corrected, "--name=D", "--overwrite", AS_OF_NOW);
    assertEquals(900, getQuantity());
    result.assertMatches(isLastCompletion ? 0 : 1);

    cluster.runCommand("import", corrected, "--name=E", "--overwrite", AS_OF_NOW).assertMatches(0);
    assertEquals(0, getQuantity());
  }

  @Test
  void migratedCompletionOfFormatVersionTwoKeepsFillWithOtherLimit() throws IOException {
    Path file = writeFile("1,7,100,10,5000");
    cluster.runCommand("import", file, "--name=earlier").assertMatches(0);
    long digest =
        PositionReader.readFile(file, new PositionFormat(), KnownNames.NONE).computeDigest();
    // The rows of 4c25034 after it has refused another file under the name.
    grid.put(
        ImportState.TABLE,
        ImportState.ROUTING_KEY,
        RiskModel.computeChecksum('D', 0, digest),
        new ImportState(true, 1, digest));
    grid.put(
        ImportState.TABLE, ImportState.ROUTING_KEY, "D", new ImportState(false, 2, 0, 3, 5, 7, 0));
    bookTrade(grid, 400);

    Path corrected = writeFile("1,7,100,10,6000");
    cluster.runCommand("import", corrected, "--name=D", "--overwrite", AS_OF_NOW);
    assertEquals(500, getQuantity());

    cluster.runCommand("import", corrected, "--name=E", "--overwrite", AS_OF_NOW).assertMatches(0);
    assertEquals(100, getQuantity());
    cluster
        .runCommand(
            "import",
            writeFile("1,7,3,10,6000", "1,8,1,10,6000"),
            "--name=D",
            "--overwrite",
            AS_OF_NOW)
        .assertMatches(0);
    assertEquals(3, getQuantity());
  }

  @Test
  void overtakenImportLeavesNameOfOtherFileIncomplete() throws Exception {
    Path other = writeFile("1,7,100,10,5000");
    int exitCode =
        runImport(
            "Positions:",
            () -> cluster.runCommand("import", other, "--name=D").assertMatches(1),
            writeFile("1,7,50,10,5000"));

    assertEquals(RootCommand.EXIT_FAILURE, exitCode);
    assertFalse(ImportState.awaitCompletion(grid, "D", Duration.ofMillis(100)));
  }

  @Test
  void overtakenOverwriteKeepsFillsAfterTheOthersCompletion() throws IOException {
    cluster.runCommand("import", writeFile("1,7,90,10,5000"), "--name=earlier").assertMatches(0);
    Path file = writeFile("1,7,100,10,5000");
    runImport(
        "values in the cluster differ",
        () -> {
          cluster.runCommand("import", file, "--name=D", "--overwrite", AS_OF_NOW).assertMatches(0);
          bookTrade(grid, -10);
        },
        file);

    assertEquals(90, getQuantity());
  }

  @ParameterizedTest
  @CsvSource({"D,Overwritten:", "E,Overwritten:", "E,values in the cluster differ"})
  void overtakenOverwriteChangesNothingAfterCompletionOfOtherFile(String name, String cue)
      throws Exception {
    cluster.runCommand("import", writeFile("1,7,100,10,5000"), "--name=earlier").assertMatches(0);
    Path corrected = writeFile("1,7,100,12,6000");
    int exitCode =
        runImport(
            cue,
            () ->
                cluster
                    .runCommand("import", corrected, "--name=" + name, "--overwrite", AS_OF_NOW)
                    .assertMatches(0),
            writeFile("1,7,100,1,9000"));

    cluster.runCommand("get", 1, 7).assertMatches(0, "limit: 6000.0000", "mark_price=12.0000");
    assertEquals(RootCommand.EXIT_FAILURE, exitCode);
    assertTrue(ImportState.awaitCompletion(grid, name, Duration.ofSeconds(10)));
  }

  @Test
  void partialFilesOfOneBookMayOverlapUnderDifferentNames() throws IOException {
    cluster.runCommand("import", writeFile("1,7,100,10,5000"), "--name=earlier").assertMatches(0);
    Path other = writeFile("1,8,5,2,6000");
    int exitCode =
        runImport(
            "values in the cluster differ",
            () ->
                cluster
                    .runCommand("import", other, "--partial", "--overwrite", AS_OF_NOW)
                    .assertMatches(0),
            writeFile("1,7,100,11,6000"),
            "--partial");

    assertEquals(0, exitCode);
    cluster.runCommand("get", 1).assertMatches(0, "limit: 6000.0000", "exposure: 1110.0000");
  }

  @Test
  void fillThatReachesQuantityOfFileIsAddedToIt() throws IOException {
    cluster.runCommand("import", writeFile("1,7,100,10,5000"), "--name=earlier").assertMatches(0);
    assertEquals(
        0,
        runImport(
            "values in the cluster differ",
            () -> bookTrade(grid, 100),
            writeFile("1,7,200,10,5000")));
    assertEquals(300, getQuantity());
  }

  @Test
  void fillThatCreatesPositionWithQuantityOfFileIsAddedToIt() throws IOException {
    assertEquals(
        0, runImport("have no limit", () -> bookTrade(grid, 100), writeFile("1,7,100,10,")));
    assertEquals(200, getQuantity());
  }

  @Test
  void fileOfFlatBooksOmitsTheirPositions() throws IOException {
    cluster.runCommand("import", writeFile("1,7,-400,10,5000"), "--name=earlier").assertMatches(0);
    Path file = writeFile("1,,,,5000");
    cluster.runCommand("import", file, "--partial", "--name=limits").assertMatches(0);
    cluster.runCommand("import", file).assertMatches(1, "quantity is absent in the file");
    cluster.runCommand("import", file, "--overwrite", AS_OF_NOW).assertMatches(0);
    assertEquals(0, getQuantity());
  }

  @Test
  void exportHaltsBookOfStandbyThatHasTraded() throws IOException {
    Path file = writeFile("1,7,0,10,10000");
    Path export = directory.resolve("export.csv");
    try (OperatedCluster standby =
        new OperatedCluster(Files.createDirectory(directory.resolve("standby")))) {
      for (OperatedCluster each : new OperatedCluster[] {cluster, standby}) {
        each.runCommand("import", file).assertMatches(0);
        Grid member = each.members.getMember(0);
        member.update(RiskModel.RESERVE_ORDER, 1, new OrderArguments(7, 1, 10_0000, "first"));
        member.update(
            OperatedCluster.MODEL.getTradeProcessor(),
            1,
            new TradeArguments(7, 1, 10_0000, "e", "first"));
      }
      grid.update(RiskModel.RESERVE_ORDER, 1, new OrderArguments(7, 800, 10_0000, "open"));
      cluster.runCommand("export", export).assertMatches(0);

      standby
          .runCommand("import", export, "--overwrite", AS_OF_NOW)
          .assertMatches(1, "reservations would be missing: [1]", "booked twice: [1]");
      standby.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
      assertTrue(
          standby
              .members
              .getMember(0)
              .get(BookLimit.TABLE, 1, BookLimit.KEY)
              .getValueOrThrow()
              .halted());
    }
  }

  @Test
  void restoredBookCountsItsExposureAgainstReservation() throws IOException {
    cluster.runCommand("import", writeFile("1,7,0,10,10000")).assertMatches(0);
    grid.update(RiskModel.RESERVE_ORDER, 1, new OrderArguments(7, 900, 10_0000, "o"));
    grid.update(
        OperatedCluster.MODEL.getTradeProcessor(),
        1,
        new TradeArguments(7, 900, 10_0000, "e", "o"));
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    try (OperatedCluster restored =
        new OperatedCluster(Files.createDirectory(directory.resolve("restored")))) {
      restored.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
      assertEquals(
          Outcome.REJECTED,
          restored
              .members
              .getMember(0)
              .update(RiskModel.RESERVE, 1, new AmountArguments(9000_0000))
              .outcome());
    }
  }

  @Test
  void exportDetectsOrdersInBookOfFormatVersionOne() throws IOException {
    bookTrade(grid, 900);
    grid.put(
        BookLimit.TABLE,
        1,
        BookLimit.KEY,
        new BookLimit(10000_0000, 0, 1, 0, 0, 0, false, false, 0, 0, 0, 0));
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    assertTrue(
        PositionReader.readFile(export, new PositionFormat(), KnownNames.NONE)
            .books()
            .getFirst()
            .getState()
            .hasHadOrders());
  }

  @Test
  void loadWithUnknownOutcomeIsNotReportedAsFill() throws IOException {
    Path path = writeFile("1,7,100,10,5000");
    PositionFile file = PositionReader.readFile(path, new PositionFormat(), KnownNames.NONE);
    ImportRun run = new ImportRun(file, "D");
    run.takeStep(grid, ImportStep.Kind.CLAIM);
    run.claimBooks(grid, file.books(), false);
    FileComparison comparison =
        FileComparison.compareFile(
            grid,
            file,
            new FileComparison.Options(false, false, false, false, false, false, false));
    PositionLoader loader =
        new PositionLoader(
            createGridThatLosesFirstReplies(),
            file,
            comparison,
            run,
            new PrintWriter(new StringWriter()));

    GridException error =
        assertThrows(
            GridException.class, () -> loader.loadBooks(false, 0, 0, new AssumedCutoff(1, 1), 0));

    assertTrue(error.getMessage().contains("repeating it is safe"), error::getMessage);
    cluster.runCommand("import", path, "--name=D").assertMatches(0, "is complete");
    assertEquals(100, getQuantity());
  }

  private Grid createGridThatLosesFirstReplies() {
    Set<Object> submittedLoads = new HashSet<>();
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(grid, arguments);
          return method.getName().equals("updateAsync") && submittedLoads.add(arguments[2])
              ? ((CompletableFuture<?>) result)
                  .thenApply(_ -> new UpdateResult<>(Outcome.UNKNOWN, null, 0, null))
              : result;
        };
    return (Grid)
        Proxy.newProxyInstance(Grid.class.getClassLoader(), new Class<?>[] {Grid.class}, handler);
  }

  /** Overwrites under the name D, and runs {@code action} when the command prints {@code cue}. */
  private int runImport(String cue, Runnable action, Path file, String... options) {
    Stream<Object> arguments = Stream.of("import", file, "--name=D", "--overwrite", AS_OF_NOW);
    return cluster
        .runCommandWithAction(cue, action, Stream.concat(arguments, Stream.of(options)).toArray())
        .exitCode();
  }

  private static void bookTrade(Grid member, long quantity) {
    TradeArguments trade =
        new TradeArguments(7, quantity, 10_0000, UUID.randomUUID().toString(), "");
    assertEquals(
        Outcome.APPLIED,
        member.update(OperatedCluster.MODEL.getTradeProcessor(), 1, trade).outcome());
  }

  private long getQuantity() {
    grid.update(
        RiskModel.CREATE_BOOK, 1, new AmountArguments(0)); // Orders the read after the import.
    return grid.get(Position.TABLE, 1, 7).getValueOrThrow().quantity();
  }

  private Path writeFile(String... lines) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "positions", ".csv"),
        HEADER + "\n" + String.join("\n", lines) + "\n");
  }
}
