package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.MarkAgeArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ImportExportTest {
  private static final String HEADER = "book,instrument,quantity,mark_price,limit";

  @TempDir Path directory;

  @Test
  void importsThroughFailoverAndKeepsLiveFillsOfOtherBooks()
      throws IOException, InterruptedException {
    List<String> lines = createLargeFileLines();
    Path file = Files.write(directory.resolve("positions.csv"), lines);
    Path prefix = Files.write(directory.resolve("prefix.csv"), lines.subList(0, 151));
    Path invalid =
        Files.writeString(directory.resolve("invalid.csv"), HEADER + "\n999,1,1,1\n999,1,1,1");
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      Grid grid = cluster.members.getMember(0);
      cluster.runCommand("import", invalid).assertMatches(2, "line 3", "duplicate of line 2");
      assertEquals(ReadStatus.ABSENT, grid.get(Position.TABLE, 999, 1).status());

      // The state that an interrupted import leaves, and trades in a book of another file.
      cluster.runCommand("import", prefix).assertMatches(0, "Positions: 150 created");
      assertFalse(ImportState.awaitCompletion(grid, "monday", Duration.ZERO));
      cluster.startTrading(300);
      CompletableFuture<OperatedCluster.Result> result =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("import", file, "--name=monday"),
              Thread.ofPlatform()::start);
      while (grid.get(Position.TABLE, 2, 0).value() == null) {
        Thread.sleep(1);
      }
      cluster.members.crash(2);
      assertTrue(ImportState.awaitCompletion(grid, "monday", Duration.ofMinutes(1)));
      for (int book = 1; book < 300; book++) {
        assertEquals(15_000, grid.get(Position.TABLE, book, 99).getValueOrThrow().markPrice());
      }
      result.join().assertMatches(0, "is complete");
      long tradeCount = cluster.stopTrading();
      assertEquals(
          tradeCount * 10_000,
          grid.get(BookExposure.TABLE, 300, BookExposure.KEY).getValueOrThrow().exposure());
    }
  }

  @Test
  void importThroughFailoverKeepsLiveFillsOfItsOwnBook() throws IOException, InterruptedException {
    Path file = Files.write(directory.resolve("positions.csv"), createLargeFileLines());
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      Grid grid = cluster.members.getMember(0);
      CompletableFuture<OperatedCluster.Result> result =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("import", file, "--name=monday"),
              Thread.ofPlatform()::start);
      while (grid.get(Position.TABLE, 0, 99).value() == null) {
        Thread.sleep(1);
      }
      cluster.startTrading(0);
      while (grid.get(Position.TABLE, 0, 99).getValueOrThrow().quantity() == 0) {
        Thread.sleep(1);
      }
      cluster.members.crash(2);

      result.join().assertMatches(0, "is complete");
      long tradeCount = cluster.stopTrading();
      for (int instrument = 0; instrument < 100; instrument++) {
        assertEquals(
            tradeCount / 100, grid.get(Position.TABLE, 0, instrument).getValueOrThrow().quantity());
      }
    }
  }

  private static List<String> createLargeFileLines() {
    List<String> lines = new ArrayList<>(List.of(HEADER));
    for (int index = 0; index < 30_000; index++) {
      lines.add("%d,%d,0,1.5000,100.0000".formatted(index / 100, index % 100));
    }
    return lines;
  }

  @Test
  void failsAndKeepsGateClosedIfClusterDiffersFromFile() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      Grid grid = cluster.members.getMember(0);
      Path file = writeFile("1,7,10,2.5,900", "1,8,5,1,", "1,9,3,1,");
      cluster.runCommand("import", file).assertMatches(0);

      // The second morning's file has the same name, so yesterday's gate must close.
      writeFile("1,7,11,2.5,800", "1,8,5,1.5,", "2,7,1,1,");
      cluster
          .runCommand("import", file)
          .assertMatches(
              1,
              "4 values in the cluster differ",
              "book=1: limit is 800.0000 in the file, but 900.0000 in the cluster",
              "book=1 instrument=7: quantity is 11 in the file, but 10 in the cluster",
              "book=1 instrument=8: mark_price is 1.5000 in the file, but 1.0000 in the cluster",
              "book=1 instrument=9: quantity is absent in the file, but 3 in the cluster");
      assertFalse(ImportState.awaitCompletion(grid, "positions.csv", Duration.ZERO));
      assertEquals(ReadStatus.ABSENT, grid.get(Position.TABLE, 2, 7).status());

      // A feed that starts before the import creates the position, without a quantity.
      writeFile("1,6,-2,3,900", "1,7,10,2.5,");
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(5)));
      grid.update(RiskModel.MARK, 1, new MarkArguments(6, 4_0000, 1));
      cluster
          .runCommand("import", file, "--partial")
          .assertMatches(0, "1 positions keep the price of a tick");
      assertEquals(
          (10 * 25 + 50 + 30 - 2 * 40) * 1000,
          grid.get(BookExposure.TABLE, 1, BookExposure.KEY).getValueOrThrow().exposure());

      // Repeating it later in the day fails, but stops no application.
      grid.update(RiskModel.MARK, 1, new MarkArguments(7, 2_6000, 1));
      cluster
          .runCommand("import", file, "--partial")
          .assertMatches(1, "mark_price is 2.5000", "stays complete");
      assertTrue(ImportState.awaitCompletion(grid, "positions.csv", Duration.ZERO));

      // Had it been interrupted before its last step, the ticks would not prevent its repetition.
      ImportState state =
          grid.get(ImportState.TABLE, ImportState.ROUTING_KEY, "positions.csv").getValueOrThrow();
      grid.put(
          ImportState.TABLE,
          ImportState.ROUTING_KEY,
          "positions.csv",
          new ImportState(false, state.positionCount(), state.fileDigest()));
      cluster
          .runCommand("import", file, "--partial")
          .assertMatches(0, "2 positions keep the price of a tick");
      assertTrue(ImportState.awaitCompletion(grid, "positions.csv", Duration.ofSeconds(10)));
    }
  }

  @Test
  void overwritesYesterdaysValuesOnlyOnRequest() throws IOException, InterruptedException {
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      Grid grid = cluster.members.getMember(0);
      Path file = writeFile("1,7,10,2.5,900", "1,8,5,1,", "1,9,3,1,");
      cluster.runCommand("import", file, "--name=monday").assertMatches(0);
      grid.update(RiskModel.MARK, 1, new MarkArguments(8, 1_2000, 1));
      grid.update(RiskModel.RESERVE_ORDER, 1, new OrderArguments(8, -10, 1_0000, "open"));
      grid.update(RiskModel.SET_HALTED, 1, new HaltArguments(true));

      writeFile("1,7,11,2.5,800", "1,8,5,1.5,", "2,7,1,1,");
      cluster
          .runCommand("import", file, "--name=tuesday")
          .assertMatches(1, "repeat the import with --overwrite");
      cluster
          .runCommand("import", file, "--name=tuesday", "--overwrite", "--as-of=now")
          .assertMatches(0, "4 values", "Overwritten: 1 limits", "is complete");
      assertTrue(ImportState.awaitCompletion(grid, "tuesday", Duration.ofSeconds(10)));
      Path export = directory.resolve("export.csv");
      cluster.runCommand("export", export).assertMatches(0);
      assertEquals(
          List.of(
              "1,7,11,2.5000,800.0000,1,0.0000,0,1,0,1",
              "1,8,5,1.5000,800.0000,1,0.0000,0,1,0,1",
              "1,9,0,1.0000,800.0000,1,0.0000,0,1,0,1",
              "2,7,1,1.0000,,0,0.0000,0,0,0,0"),
          readWithoutChecksums(export).stream().skip(1).toList());
      cluster.runCommand("get", 1).assertMatches(0, "exposure: 35.0000", "open_sells=15.0000");

      // A script that runs again during the day must not undo a fill.
      grid.update(
          OperatedCluster.MODEL.getTradeProcessor(), 1, new TradeArguments(7, 4, 2_5000, "x", ""));
      cluster
          .runCommand("import", file, "--name=tuesday", "--overwrite", "--as-of=now")
          .assertMatches(1, "but 15 in the cluster", "pass another --name");

      // An overwrite neither halts nor resumes a book.
      grid.update(RiskModel.SET_HALTED, 1, new HaltArguments(false));
      cluster
          .runCommand("import", export, "--overwrite", "--as-of=now")
          .assertMatches(1, "halted is true in the file", "has loaded nothing");
      assertEquals(15, grid.get(Position.TABLE, 1, 7).getValueOrThrow().quantity());
    }
  }

  @Test
  void exportsConsistentBooksUnderLoadAndLosesNothingSilently()
      throws IOException, InterruptedException {
    Path file = directory.resolve("export.csv");
    try (OperatedCluster cluster =
        new OperatedCluster(Files.createDirectory(directory.resolve("first")))) {
      cluster
          .members
          .getMember(0)
          .update(RiskModel.CREATE_BOOK, Long.MIN_VALUE, new AmountArguments(12_340));
      cluster.startTrading(7);
      for (int round = 0; round < 3; round++) {
        cluster.runCommand("export", file).assertMatches(0);
        // Trades go through the instruments in order, so at any one version their quantities fall
        // by at most 1 from the first to the last.
        List<Long> quantities =
            Files.readAllLines(file).stream()
                .filter(line -> line.startsWith("7,"))
                .map(line -> Long.valueOf(line.split(",", -1)[2]))
                .toList();
        assertEquals(quantities.stream().sorted(Comparator.reverseOrder()).toList(), quantities);
        assertTrue(quantities.isEmpty() || quantities.getFirst() - quantities.getLast() <= 1);
      }
      assertTrue(cluster.stopTrading() > 0);
      Grid grid = cluster.members.getMember(0);
      grid.update(RiskModel.RESERVE, Long.MIN_VALUE, new AmountArguments(2_000));
      grid.update(RiskModel.SET_MAX_MARK_AGE, Long.MIN_VALUE, new MarkAgeArguments(60));
      grid.update(RiskModel.SET_HALTED, Long.MIN_VALUE, new HaltArguments(true));
      grid.update(RiskModel.CREATE_BOOK, 8, new AmountArguments(100_0000));
      grid.update(RiskModel.MARK, 8, new MarkArguments(1, 1_0000, 1));
      grid.update(RiskModel.RESERVE_ORDER, 8, new OrderArguments(1, 1, 1_0000, "open"));
      cluster
          .runCommand("export", file)
          .assertMatches(
              0, "101 positions in 3 books", "2 books have open orders or execution ids");
      // A position that only a tick has written counts as missing.
      cluster.runCommand("import", file).assertMatches(0, "Positions: 1 created");
    }
    Path secondFile = directory.resolve("second.csv");
    try (OperatedCluster cluster =
        new OperatedCluster(Files.createDirectory(directory.resolve("second")))) {
      Grid grid = cluster.members.getMember(0);
      cluster
          .runCommand("import", file)
          .assertMatches(
              1, "reservations would be missing: [8]", "booked twice: [7]", "has loaded nothing");
      assertEquals(ReadStatus.ABSENT, grid.get(Position.TABLE, 7, 0).status());
      assertFalse(ImportState.awaitCompletion(grid, "export.csv", Duration.ZERO));

      cluster
          .runCommand("import", file, "--drop-orders-and-executions")
          .assertMatches(0, "Limits: 2 created", "Positions: 101 created");
      cluster.runCommand("export", secondFile).assertMatches(0);
    }
    List<String> lines = readWithoutChecksums(file);
    assertEquals(Long.MIN_VALUE + ",,,,1.2340,1,0.2000,60,0,0,0", lines.get(1));
    assertEquals("8,1,0,1.0000,100.0000,0,0.0000,0,1,0,1", lines.getLast());
    // Only the execution ids are gone, and the book that has lost its order is halted.
    List<String> expectedLines =
        new ArrayList<>(lines.stream().map(line -> line.replaceFirst(",1,0$", ",0,0")).toList());
    expectedLines.set(lines.size() - 1, "8,1,0,1.0000,100.0000,1,0.0000,0,0,0,1");
    assertEquals(expectedLines, readWithoutChecksums(secondFile));
  }

  /** Omits the columns from the checksums on, which depend on the times of the fills. */
  private static List<String> readWithoutChecksums(Path export) throws IOException {
    return Files.readAllLines(export).stream()
        .map(line -> line.replaceFirst("^((?:[^,]*,){10}[^,]*).*", "$1"))
        .toList();
  }

  private Path writeFile(String... lines) throws IOException {
    return Files.writeString(
        directory.resolve("positions.csv"), HEADER + "\n" + String.join("\n", lines));
  }
}
