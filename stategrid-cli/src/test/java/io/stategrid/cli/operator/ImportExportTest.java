package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
  void importsThroughFailoverAndKeepsLiveFills() throws IOException, InterruptedException {
    List<String> lines = new ArrayList<>(List.of(HEADER));
    for (int index = 0; index < 30_000; index++) {
      lines.add("%d,%d,0,1.5000,100.0000".formatted(index / 100, index % 100));
    }
    Path file = Files.write(directory.resolve("positions.csv"), lines);
    Path prefix = Files.write(directory.resolve("prefix.csv"), lines.subList(0, 151));
    Path invalid =
        Files.writeString(directory.resolve("invalid.csv"), HEADER + "\n999,1,1,1\n999,1,1,1");
    try (OperatedCluster cluster = new OperatedCluster(directory)) {
      Grid grid = cluster.members.getMember(0);
      cluster.runCommand("import", invalid).assertMatches(2, "line 3", "duplicate of line 2");
      assertEquals(ReadStatus.ABSENT, grid.get(Position.TABLE, 999, 1).status());

      // The state that an interrupted import leaves, with trades on top of it.
      cluster.runCommand("import", prefix).assertMatches(0, "Positions: 150 created");
      assertFalse(ImportState.awaitCompletion(grid, "monday", Duration.ZERO));
      cluster.startTrading(0);
      while (grid.get(Position.TABLE, 0, 99).getValueOrThrow().quantity() == 0) {
        Thread.sleep(1);
      }
      CompletableFuture<OperatedCluster.Result> result =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("import", file, "--name=monday"),
              Thread.ofPlatform()::start);
      while (grid.get(ImportState.TABLE, ImportState.ROUTING_KEY, "monday").value() == null) {
        Thread.sleep(1);
      }
      cluster.members.crash(2);
      assertTrue(ImportState.awaitCompletion(grid, "monday", Duration.ofMinutes(1)));
      for (int book = 1; book < 300; book++) {
        assertEquals(15_000, grid.get(Position.TABLE, book, 99).getValueOrThrow().markPrice());
      }
      result
          .join()
          .assertMatches(
              0, "WARNING: 100 kept a quantity that differs from the file's, in books [0]");
      long tradeCount = cluster.stopTrading();
      assertEquals(
          tradeCount * 10_000,
          grid.get(BookExposure.TABLE, 0, BookExposure.KEY).getValueOrThrow().exposure());
    }
  }

  @Test
  void exportsConsistentBooksUnderLoadThatImportUnchanged() throws IOException {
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
      cluster.runCommand("export", file).assertMatches(0, "100 positions in 2 books");
    }
    Path secondFile = directory.resolve("second.csv");
    try (OperatedCluster cluster =
        new OperatedCluster(Files.createDirectory(directory.resolve("second")))) {
      cluster
          .runCommand("import", file)
          .assertMatches(0, "Limits: 1 created", "Positions: 100 created");
      cluster.runCommand("export", secondFile).assertMatches(0);
    }
    assertEquals(Files.readString(file), Files.readString(secondFile));
  }
}
