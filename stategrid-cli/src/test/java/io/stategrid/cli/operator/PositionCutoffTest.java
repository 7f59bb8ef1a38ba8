package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Which cutoff each import gives to a position, and what a refused one leaves. */
@Timeout(120)
final class PositionCutoffTest {
  private final Instant testStartTime = Instant.now();
  @TempDir Path directory;
  @AutoClose private OperatedCluster cluster;
  private Grid grid;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new OperatedCluster(directory, 2);
    grid = cluster.members.getMember(0);
  }

  @Test
  void plainImportGivesNewPositionItsOwnCutoff() throws IOException {
    cluster.runCommand("import", writeFile("1,8,1,10,10000"), formatAsOf(60)).assertMatches(0);
    cluster.runCommand("import", writeFile("1,7,-900,10,"), "--partial").assertMatches(0);
    bookTrade(7, -900, 30);
    bookTrade(8, 5, 30);
    assertQuantities("7: quantity=-900 ", "8: quantity=6 ");
  }

  @Test
  void plainPartialImportSetsOnlyCutoffsOfItsPositions() throws IOException {
    cluster
        .runCommand("import", writeFile("1,7,10,10,10000"), "--partial", formatAsOf(60))
        .assertMatches(0);
    cluster
        .runCommand("import", writeFile("1,8,1,10,", "1,10,0,10,"), "--partial")
        .assertMatches(0);
    for (long instrument = 7; instrument <= 10; instrument++) {
      bookTrade(instrument, 900, 30);
    }
    assertQuantities("7: quantity=910 ", "8: quantity=1 ", "9: quantity=900 ", "10: quantity=0 ");
  }

  @Test
  void plainImportOfWholeBookKeepsEarlierCutoffOfPosition() throws IOException {
    cluster
        .runCommand("import", writeFile("1,7,10,10,10000"), "--partial", formatAsOf(60))
        .assertMatches(0);
    cluster.runCommand("import", writeFile("1,7,10,10,", "1,8,1,10,")).assertMatches(0);
    assertEquals(
        getTime(60).toEpochMilli(),
        new Reconciler(grid, OperatedCluster.MODEL, "V").beginStatement(1).cutoffMs());
    for (long instrument = 7; instrument <= 9; instrument++) {
      bookTrade(instrument, 900, 30);
    }
    assertQuantities("7: quantity=910 ", "8: quantity=1 ", "9: quantity=0 ");
  }

  @Test
  void ownExportGivesBookNoCutoff() throws IOException {
    cluster.runCommand("import", writeFile("1,8,1,10,10000"), "--partial").assertMatches(0);
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export).assertMatches(0);
    bookTrade(7, 900, 30);
    assertQuantities("7: quantity=900 ");
  }

  @Test
  void interruptedPlainImportSuspendsNewBookUntilNewerFileGivesItsCutoff() throws IOException {
    Path firstFile = writeFile("1,7,900,10,10000");
    Files.setLastModifiedTime(firstFile, FileTime.from(getTime(60)));
    interruptImport("new books are as of", firstFile);
    grid.update(RiskModel.CREATE_BOOK, 1, new AmountArguments(10000_0000)).getValueOrThrow();
    assertEquals(RiskStatus.UNRECONCILED, checkBook(1));

    cluster.runCommand("import", writeFile("1,8,1,10,10000"), "--name=D").assertMatches(0);
    bookTrade(7, -900, 30);
    assertQuantities("7: quantity=0 ");
    assertEquals(RiskStatus.APPLIED, checkBook(1));
  }

  @Test
  void repeatedPlainImportKeepsCutoffOfInterruptedRun() throws IOException {
    Path file = writeFile("1,7,100,10,10000");
    interruptImport("new books are as of", file);
    Instant tradeTime = Instant.now();
    cluster.runCommand("import", writeFile("1,7,100,10,10000"), "--name=D").assertMatches(0);
    bookTrade(7, 5, tradeTime);
    assertQuantities("7: quantity=105 ");
    assertEquals(RiskStatus.APPLIED, checkBook(1));
  }

  @Test
  void executionAfterLastModificationOfFileIsBookedAndHaltsBook() throws IOException {
    Path file = writeFile("1,7,100,10,10000");
    Files.setLastModifiedTime(file, FileTime.from(getTime(60)));
    cluster.runCommand("import", file).assertMatches(0, "as of the file's last modification");
    bookTrade(7, 20, 90);
    bookTrade(7, 1, Instant.now());
    assertEquals(RiskStatus.APPLIED, checkBook(1));

    bookTrade(7, 5, getTime(60).plusMillis(100));
    assertQuantities("7: quantity=106 ");
    assertEquals(RiskStatus.HALTED, checkBook(1));
  }

  @Test
  void refusedPartialFileSuspendsNoBook() throws IOException {
    cluster.runCommand("import", writeFile("1,7,1,10,10000"), formatAsOf(360)).assertMatches(0);
    cluster.runCommand("import", writeFile("2,7,1,10,10000"), formatAsOf(60)).assertMatches(0);
    cluster
        .runCommand("import", writeFile("1,8,5,10,", "2,8,5,10,"), "--partial", formatAsOf(180))
        .assertMatches(1, "precedes that of the books [2]", "has loaded nothing");
    assertEquals(RiskStatus.APPLIED, checkBook(1));
    assertEquals(RiskStatus.APPLIED, checkBook(2));
  }

  @Test
  void refusedFileRegistersNoTerms() throws IOException {
    cluster.runCommand("import", writeFile("1,7,1,10,10000")).assertMatches(0);
    cluster
        .runCommand("import", writeFile("1,7,2,10,", "NEW,ES,1,10,"), "--base-currency=EUR")
        .assertMatches(1, "has loaded nothing");
    Registry registry = new Registry(grid);
    assertNull(registry.findId(NameKind.INSTRUMENT, "ES"));
    assertNull(registry.findId(NameKind.BOOK, "NEW"));
    assertEquals("", registry.getBaseCurrency());
  }

  @Test
  void interruptedImportWithCutoffIsRepeatedAfterFills() throws IOException {
    Path file = writeFile("1,7,100,10,10000");
    interruptImport("Positions:", file, formatAsOf(60));
    bookTrade(7, 5, 30);
    bookTrade(8, 2, 30);
    cluster.runCommand("import", file, "--name=D", formatAsOf(20)).assertMatches(1);
    cluster.runCommand("import", file, "--name=D", formatAsOf(60)).assertMatches(0);
    assertQuantities("7: quantity=105 ", "8: quantity=2 ");
    assertEquals(RiskStatus.APPLIED, checkBook(1));
  }

  @Test
  void reloadOfCompletedNameKeepsOnlyLimitThatWasLoweredSince() throws IOException {
    Path file = writeFile("1,7,100,10,10000", "2,7,100,10,5000", "3,7,100,10,3000");
    cluster
        .runCommand("import", file, "--name=day", "--overwrite", formatAsOf(20))
        .assertMatches(0);
    cluster.runCommand("set-limit", "--book=1", "--net=2000").assertMatches(0);
    cluster.runCommand("set-limit", "--book=3", "--net=90000").assertMatches(0);
    bookTrade(7, 5, 30);
    file = writeFile("1,7,100,10,10000", "2,7,100,10,6000", "3,7,100,10,3000");

    cluster
        .runCommand("import", file, "--name=day", "--overwrite", formatAsOf(60))
        .assertMatches(0, "keep their limits", "Overwritten: 2 limits");

    assertQuantities("7: quantity=105 ", "limit: 2000.0000");
    cluster.runCommand("get", 2).assertMatches(0, "limit: 6000.0000");
    cluster.runCommand("get", 3).assertMatches(0, "limit: 3000.0000");
  }

  @Test
  void overwriteCorrectsCutoffOfCompletedName() throws IOException {
    Path file = writeFile("1,7,100,10,10000");
    cluster.runCommand("import", file, "--overwrite", formatAsOf(20)).assertMatches(0);
    bookTrade(7, 5, 30);
    cluster.runCommand("import", file, "--overwrite", formatAsOf(60)).assertMatches(0);
    assertQuantities("7: quantity=105 ");

    // Neither the same cutoff, nor one after the file's first import, loads it again.
    for (String asOf : new String[] {formatAsOf(60), "--as-of=" + Instant.now()}) {
      cluster
          .runCommand("import", file, "--overwrite", asOf)
          .assertMatches(1, "completed this name before");
    }
    assertQuantities("7: quantity=105 ");
  }

  @Test
  void fileWithCutoffReplacesCompletionThatIsKnownByItsPositionCount() throws IOException {
    cluster.runCommand("import", writeFile("1,7,100,10,10000")).assertMatches(0);
    grid.put(ImportState.TABLE, ImportState.ROUTING_KEY, "D", new ImportState(true, 1, 0))
        .getValueOrThrow();
    cluster
        .runCommand("import", writeFile("1,7,300,10,"), "--name=D", "--overwrite", formatAsOf(1))
        .assertMatches(0);
    assertQuantities("7: quantity=300 ");
  }

  @Test
  @ExpectedToFail(
      value = "O23: the file equals one that was produced after the trade, and includes it.",
      withExceptions = AssertionFailedError.class)
  void addsTradeBetweenProductionOfFileAndItsCopy() throws IOException {
    Path file = writeFile("1,7,100,10,10000"); // The back office has produced it 2 hours ago.
    cluster.runCommand("import", file).assertMatches(0);
    bookTrade(7, 30, 60);
    assertQuantities("7: quantity=130 ");
  }

  private void interruptImport(String cue, Path file, String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("import", file, "--name=D"), Stream.of(options)).toArray();
    cluster
        .runCommandWithAction(
            cue,
            () -> {
              throw new GridException("interrupted");
            },
            arguments)
        .assertMatches(2, "interrupted");
  }

  private void assertQuantities(String... expectedParts) {
    cluster.runCommand("get", 1, 7, 8, 9, 10).assertContains(expectedParts);
  }

  private RiskStatus checkBook(long book) {
    return grid.update(RiskModel.CHECK_BOOK, book, new AmountArguments(0)).value().status();
  }

  private void bookTrade(long instrument, long quantity, int ageMinutes) {
    bookTrade(instrument, quantity, getTime(ageMinutes));
  }

  private void bookTrade(long instrument, long quantity, Instant time) {
    grid.update(
            OperatedCluster.MODEL.getTradeProcessor(),
            1,
            new TradeArguments(
                instrument,
                quantity,
                10_0000,
                UUID.randomUUID().toString(),
                "",
                time.toEpochMilli()))
        .getValueOrThrow();
  }

  private Instant getTime(int ageMinutes) {
    return testStartTime.minusSeconds(60L * ageMinutes);
  }

  private String formatAsOf(int ageMinutes) {
    return "--as-of=" + getTime(ageMinutes);
  }

  private Path writeFile(String... rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "positions", ".csv"),
        "book,instrument,quantity,mark_price,limit\n" + String.join("\n", rows) + "\n");
  }
}
