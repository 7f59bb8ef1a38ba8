package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Table;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.MarkClock;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Position;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.Registry;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.Statement;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an import makes of the age of marks, and of books whose export may be wrong. */
@Timeout(120)
final class ExportStateTest {
  private static final String HEADER = "book,instrument,quantity,mark_price,limit,currency\n";
  private static final int MARK_AGE_SECONDS = 3600;

  @TempDir Path directory;
  @AutoClose private OperatedCluster cluster;
  @AutoClose private OperatedCluster other;
  private Grid grid;
  private Path export;

  @BeforeEach
  void startClusters() throws IOException {
    cluster = new OperatedCluster(directory, 2);
    other = new OperatedCluster(Files.createDirectory(directory.resolve("other")), 2);
    grid = cluster.members.getMember(0);
    export = directory.resolve("export.csv");
    cluster
        .runCommand(
            "import",
            writeFile("1,7,100,10,10000,USD\n1,SAP,1,10,,EUR"),
            "--base-currency=USD",
            "--fx-rate=EUR=1.1")
        .assertMatches(0);
  }

  @Test
  void importOfExportKeepsAgeOfMarkAndRate() throws IOException {
    Position position = readPosition(cluster);
    int writeSeconds = position.markWriteSeconds() - MARK_AGE_SECONDS;
    grid.put(
            Position.TABLE,
            1,
            7,
            new Position(
                100, 10_0000, 0, position.checksum(), 0, new byte[0], writeSeconds, true, false))
        .getValueOrThrow();
    FxRate rate = new Registry(grid).findFxRate("EUR");
    cluster.runCommand("export", export).assertMatches(0);

    cluster.runCommand("import", export, "--name=with times").assertMatches(0);
    other.runCommand("import", export).assertMatches(0);
    Files.delete(MarkTimeFile.getPath(export));
    cluster.runCommand("import", export, "--name=without times").assertMatches(0);

    assertEquals(writeSeconds, readPosition(cluster).markWriteSeconds());
    Grid otherGrid = other.members.getMember(0);
    MarkClock clock = MarkClock.readClock(otherGrid, 1);
    assertTrue(
        clock.wallTimeMs() - clock.getMarkTimeMs(readPosition(other)) >= MARK_AGE_SECONDS * 1000L);
    assertTrue(clock.isMarkValid(readPosition(other), null, null));
    assertEquals(rate, new Registry(grid).findFxRate("EUR"));
    assertEquals(rate, new Registry(otherGrid).findFxRate("EUR"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void importOfExportKeepsLaterInvalidationOfMark(boolean hasMarkTimes) throws IOException {
    cluster.runCommand("export", export).assertMatches(0);
    if (!hasMarkTimes) {
      Files.delete(MarkTimeFile.getPath(export));
    }
    grid.update(RiskModel.MARK, 1, new MarkArguments(7, 0, 1)).getValueOrThrow();
    Files.setLastModifiedTime(export, FileTime.from(Instant.now().plusSeconds(5)));

    cluster.runCommand("import", export).assertMatches(0);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder(cluster, 1));
    cluster.runCommand("import", export, "--name=b", "--overwrite", "--as-of=now").assertMatches(0);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder(cluster, 1));

    cluster.runCommand("import", writeFile("1,7,100,10,,"), "--partial").assertMatches(0);
    assertEquals(RiskStatus.APPLIED, reserveOrder(cluster, 1));
  }

  @Test
  void importOfExportReplacesEarlierInvalidationOfMark() {
    other.runCommand("set-limit", "--book=1", "--create", "--net=10000").assertMatches(0);
    Grid otherGrid = other.members.getMember(0);
    int writeSeconds =
        (int) (MarkClock.readClock(otherGrid, 1).partitionTimeMs() / 1000) - MARK_AGE_SECONDS;
    otherGrid
        .put(
            Position.TABLE,
            1,
            7,
            new Position(0, 10_0000, 0, 0, 0, new byte[0], writeSeconds, false, false))
        .getValueOrThrow();
    cluster.runCommand("export", export).assertMatches(0);

    other.runCommand("import", export, "--overwrite", "--as-of=now").assertMatches(0);

    assertEquals(RiskStatus.APPLIED, reserveOrder(other, 1));
  }

  @Test
  void overwriteWithExportKeepsLaterFxRate() {
    cluster.runCommand("export", export).assertMatches(0);
    Registry registry = new Registry(grid);
    FxRate laterRate = registry.setFxRate(FxRate.of("EUR", BigDecimal.TWO));

    cluster
        .runCommand("import", export, "--overwrite", "--as-of=now")
        .assertMatches(0, "currency=EUR keeps the cluster's fx_rate=2");

    assertEquals(laterRate, registry.findFxRate("EUR"));
  }

  @ParameterizedTest
  @CsvSource({"halt --firm --reason=outage, HALTED", "set-limit --firm --net=9, UNLISTED_BOOK"})
  void bookThatOnlyFirmRestrictsRefusesOrdersThroughoutImport(String command, RiskStatus status)
      throws IOException {
    cluster.runCommand((Object[]) command.split(" ")).assertMatches(0);
    cluster.runCommand("import", writeFile("2,7,100,10,10000,")).assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);

    for (OperatedCluster target : List.of(other, cluster)) {
      target
          .runCommandWithAction(
              "Positions: ",
              () -> assertEquals(RiskStatus.HALTED, reserveOrder(target, 2)),
              "import",
              export)
          .assertMatches(0);
      target.runCommand("import", export).assertMatches(0);
      assertEquals(status, reserveOrder(target, 2));
      target.runCommand("resume", "--firm").assertMatches(0);
      target.runCommand("set-limit", "--firm", "--net=none").assertMatches(0);
      assertEquals(RiskStatus.APPLIED, reserveOrder(target, 2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"halt --firm --reason=outage", "set-limit --firm --net=9"})
  void bookThatOnlyFirmRestrictsStaysHaltedWithoutLimitsFile(String command) throws IOException {
    cluster.runCommand((Object[]) command.split(" ")).assertMatches(0);
    cluster.runCommand("import", writeFile("2,7,100,10,10000,")).assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);
    Files.delete(ControlFile.getPath(export));

    other.runCommand("import", export).assertMatches(0, "These books are halted");

    assertEquals(RiskStatus.HALTED, reserveOrder(other, 2));
  }

  @Test
  void importRestoresOwnHaltOfEarlierReleaseWithFirmPrefix() {
    record HaltSet(boolean halted, String halts) {}
    cluster.runCommand("halt", "--book=1", "--reason=audit").assertMatches(0);
    grid.put(
            Table.of("risk.halts", HaltSet.class),
            1,
            "BOOK",
            new HaltSet(true, "1 false firm: audit"))
        .getValueOrThrow();
    cluster.runCommand("export", export).assertMatches(0);

    for (OperatedCluster target : List.of(cluster, other)) {
      target.runCommand("import", export).assertMatches(0);
      assertEquals(RiskStatus.HALTED, reserveOrder(target, 1));
      target.runCommand("resume", "--book=1").assertMatches(0, "Cleared");
      assertEquals(RiskStatus.APPLIED, reserveOrder(target, 1));
    }
  }

  @Test
  void failedExportKeepsFilesOfPreviousOne() throws IOException {
    cluster.runCommand("halt", "--book=1", "--reason=news").assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);
    String positions = Files.readString(export);
    String limits = Files.readString(ControlFile.getPath(export));
    cluster.runCommand("halt", "--book=1", "--reason=margin").assertMatches(0);
    Files.delete(MarkTimeFile.getPath(export));
    Files.createDirectory(MarkTimeFile.getPath(export));

    cluster.runCommand("export", export).assertMatches(2, "must be a regular file");

    assertEquals(positions, Files.readString(export));
    assertEquals(limits, Files.readString(ControlFile.getPath(export)));
    try (Stream<Path> files = Files.list(directory)) {
      assertTrue(files.noneMatch(file -> file.toString().endsWith(".tmp")));
    }
  }

  @Test
  void allowanceCountsAsOpenOrders() throws InterruptedException {
    cluster.runCommand("set-limit", "--firm", "--add-books=1").assertMatches(0);
    new OrderChecker(grid).openAllowance(1, "gateway-1", 2000_0000);
    cluster.waitForOutput("state=active", "allowances");
    cluster.runCommand("export", export).assertMatches(0);

    cluster.runCommand("import", export).assertMatches(0);
    other.runCommand("import", export).assertMatches(1, "--drop-orders-and-executions");
    other.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
    assertEquals(RiskStatus.HALTED, reserveOrder(other, 1));
  }

  private static RiskStatus reserveOrder(OperatedCluster target, long book) {
    OrderArguments order = new OrderArguments(7, 1, 10_0000, "order-" + UUID.randomUUID());
    return target
        .members
        .getMember(0)
        .update(RiskModel.RESERVE_ORDER, book, order)
        .value()
        .status();
  }

  @Test
  void positionThatOnlyTradeHasPricedStaysUnmarkedInEachCluster() {
    grid.update(
            OperatedCluster.MODEL.getTradeProcessor(), 1, new TradeArguments(8, 1, 5_0000, "e", ""))
        .getValueOrThrow();
    cluster.runCommand("export", export).assertMatches(0);
    for (OperatedCluster target : List.of(cluster, other)) {
      target
          .runCommand(
              "import", export, "--overwrite", "--as-of=now", "--drop-orders-and-executions")
          .assertMatches(0);
      Grid member = target.members.getMember(0);
      OrderArguments order = new OrderArguments(7, 1, 10_0000, "a");
      assertEquals(
          RiskStatus.NO_VALID_MARK,
          member.update(RiskModel.RESERVE_ORDER, 1, order).value().status());
      member.update(RiskModel.MARK, 1, new MarkArguments(8, 5_0000, 1)).getValueOrThrow();
      assertEquals(
          RiskStatus.APPLIED, member.update(RiskModel.RESERVE_ORDER, 1, order).value().status());
    }
  }

  @Test
  void tickThatPrecedesFileDoesNotReplaceItsMark() throws IOException {
    grid.update(RiskModel.MARK, 1, new MarkArguments(8, 1_0000, 1)).getValueOrThrow();
    cluster.runCommand("import", writeFile("1,8,5,50,,"), "--partial").assertMatches(0);
    cluster.runCommand("get", 1, 8).assertMatches(0, "quantity=5 mark_price=50.0000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedOverwriteAsOfNowKeepsFillThatFollowsItsFirstRun(boolean isRewritten)
      throws IOException {
    Path file = writeFile("1,7,900,10,,");
    interruptOverwrite(file);
    bookTrade(cluster, System.currentTimeMillis() - 1);
    cluster.runCommand("import", file, "--overwrite").assertMatches(2, "needs --as-of");
    if (isRewritten) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(1)));
    }

    cluster.runCommand("import", file, "--overwrite", "--as-of=now").assertMatches(0);

    assertEquals(905, readPosition(cluster).quantity());
    cluster.runCommand("reconcile").assertMatches(isRewritten ? 1 : 0);
  }

  @Test
  void exportOfHalfReplacedBookCannotEndItsImport() throws IOException {
    interruptOverwrite(writeFile("1,7,900,10,,"));
    cluster.runCommand("export", export).assertMatches(0, "[1] may have half of an import");
    cluster
        .runCommand("import", export, "--overwrite", "--as-of=now")
        .assertMatches(1, "halted is true in the file");
  }

  @Test
  void overwriteAsOfNowHaltsForFillSinceRefusedRun() throws IOException {
    Path file = writeFile("1,7,0,10,,");
    cluster.runCommand("import", file, "--as-of=now").assertMatches(1);
    bookTrade(cluster, System.currentTimeMillis() - 1);

    cluster
        .runCommand("import", file, "--overwrite", "--as-of=now")
        .assertMatches(0, "These books are halted");

    assertEquals(5, readPosition(cluster).quantity());
    assertEquals(RiskStatus.HALTED, reserveOrder(cluster, 1));
  }

  @Test
  @ExpectedToFail(
      value = "862: the interrupted run does not store that it followed a refused one.",
      withExceptions = AssertionError.class)
  void repeatedOverwriteAsOfNowHaltsForFillSinceRefusedRun() throws IOException {
    Path file = writeFile("1,7,0,10,,");
    cluster.runCommand("import", file, "--as-of=now").assertMatches(1);
    bookTrade(cluster, System.currentTimeMillis() - 1);
    interruptOverwrite(file);

    cluster.runCommand("import", file, "--overwrite", "--as-of=now").assertMatches(0);

    assertEquals(RiskStatus.HALTED, reserveOrder(cluster, 1));
  }

  @Test
  @ExpectedToFail(
      value = "743: the export equals that of another cluster, in which the position is flat.",
      withExceptions = AssertionError.class)
  void ownExportGivesNoCutoffToPositionWithOnlyTicks() {
    long tradeTimeMs = System.currentTimeMillis() - 60_000;
    Grid member = other.members.getMember(0);
    member.update(RiskModel.CREATE_BOOK, 1, new AmountArguments(5000_0000)).getValueOrThrow();
    member.update(RiskModel.MARK, 1, new MarkArguments(7, 10_0000, 1)).getValueOrThrow();
    other.runCommand("export", export).assertMatches(0, "1 positions");
    other.runCommand("import", export).assertMatches(0);

    bookTrade(other, tradeTimeMs);

    assertEquals(5, readPosition(other).quantity());
  }

  @Test
  void flatExportOfOtherClusterGivesCutoffToPositionWithOnlyTicks() throws IOException {
    long tradeTimeMs = System.currentTimeMillis() - 60_000;
    Grid member = other.members.getMember(0);
    member.update(RiskModel.CREATE_BOOK, 1, new AmountArguments(10000_0000)).getValueOrThrow();
    member.update(RiskModel.MARK, 1, new MarkArguments(7, 10_0000, 1)).getValueOrThrow();
    Path file = writeFile("1,7,0,10,10000,");
    cluster.runCommand("import", file, "--overwrite", "--as-of=now").assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);
    other.runCommand("import", export).assertMatches(0);

    bookTrade(other, tradeTimeMs);

    assertEquals(0, readPosition(other).quantity());
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void standbyThatFirmHaltsKeepsHaltForWhatImportLacks(boolean hasOrder, boolean hasLimitsFile)
      throws IOException {
    if (hasOrder) {
      assertEquals(RiskStatus.APPLIED, reserveOrder(cluster, 1));
    } else {
      cluster.runCommand("set-limit", "--book=1", "--gross=9000").assertMatches(0);
    }
    cluster.runCommand("export", export).assertMatches(0);
    if (!hasLimitsFile) {
      Files.deleteIfExists(ControlFile.getPath(export));
    }
    other.runCommand("import", writeFile("1,7,100,10,10000,")).assertMatches(0);
    other.runCommand("halt", "--firm", "--reason=standby").assertMatches(0);

    other.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
    other.runCommand("resume", "--firm").assertMatches(0);

    assertEquals(hasLimitsFile ? RiskStatus.APPLIED : RiskStatus.HALTED, reserveOrder(other, 1));
    other
        .runCommand("limits", "--book=1")
        .assertContains(hasLimitsFile ? "gross_limit=9000" : "gross_limit=none");
  }

  @Test
  void reloadOfCompletedNameRefusesToResetGrossLimit() {
    cluster.runCommand("set-limit", "--book=1", "--gross=9000").assertMatches(0);
    Instant cutoff = Instant.now().minusSeconds(1);
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export, "--overwrite", "--as-of=" + cutoff).assertMatches(0);
    cluster.runCommand("set-limit", "--book=1", "--gross=2000").assertMatches(0);

    cluster
        .runCommand("import", export, "--overwrite", "--as-of=" + cutoff.minusSeconds(1))
        .assertMatches(1, "gross_limit", "another --name");

    cluster.runCommand("limits", "--book=1").assertContains("gross_limit=2000");
  }

  @Test
  void exportOfFlatBookGivesCutoffToBookThatApplicationHasCreated() throws IOException {
    Path file = writeFile("1,7,-5,10,10000,");
    cluster.runCommand("import", file, "--overwrite", "--as-of=now").assertMatches(0);
    long tradeTimeMs = System.currentTimeMillis();
    bookTrade(cluster, tradeTimeMs);
    cluster.runCommand("export", export).assertMatches(0, "total exposure 0.0000");
    Grid member = other.members.getMember(0);
    member.update(RiskModel.CREATE_BOOK, 1, new AmountArguments(10000_0000)).getValueOrThrow();
    member.update(RiskModel.MARK, 1, new MarkArguments(7, 10_0000, 1)).getValueOrThrow();

    other
        .runCommand("import", export, "--drop-orders-and-executions")
        .assertMatches(0, "1 new books are as of");
    bookTrade(other, tradeTimeMs);

    // The export's start precedes its command by the read skew, so it may include the trade's time.
    assertTrue(readPosition(other).quantity() == 0 || reserveOrder(other, 1) == RiskStatus.HALTED);
  }

  private void registerSourceWithExpiredLease() {
    record Lease(long expiryMs, long lossEpoch, long createTimeMs) {}
    Reconciler venue = new Reconciler(grid, OperatedCluster.MODEL, "V");
    venue.applyStatement(
        1,
        venue.beginStatement(1),
        new Statement(System.currentTimeMillis(), List.of(), List.of()));
    grid.put(Table.ofReplicasOnly("risk.source_leases", Lease.class), 1, 0, new Lease(1, 0, 1))
        .getValueOrThrow();
  }

  @Test
  void haltDoesNotHideExpiredLease() {
    registerSourceWithExpiredLease();
    cluster.runCommand("halt", "--firm", "--reason=outage").assertMatches(0);

    cluster.runCommand("reconcile").assertMatches(1, "lease has expired", "it is halted");
    cluster.runCommand("export", export).assertMatches(0, "[1] are unreconciled");
    cluster.runCommand("import", export).assertMatches(0);
    other.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
    other.runCommand("resume", "--firm").assertMatches(0);
    assertEquals(RiskStatus.HALTED, reserveOrder(other, 1));
  }

  @Test
  void bookWithSourceIsExportedAsUnreconciledIfNoUpdateRuns() throws IOException {
    cluster.runCommand("import", writeFile("2,7,100,10,10000,")).assertMatches(0);
    registerSourceWithExpiredLease();
    Map<Long, Boolean> openOrderFlagsByBook = new HashMap<>();

    StoredBooks.scanBooks(
        grid,
        _ -> false,
        stored ->
            openOrderFlagsByBook.put(
                stored.id,
                new ExportCommand().copyBook(grid, stored, null).getState().hasOpenOrders()));

    assertEquals(Map.of(1L, true, 2L, false), openOrderFlagsByBook);
  }

  @Test
  void otherClusterHaltsBookWhoseLeaseHadExpired() {
    registerSourceWithExpiredLease();

    cluster
        .runCommand("export", export)
        .assertMatches(0, "[1] are unreconciled", "The export began at");
    cluster.runCommand("import", export).assertMatches(0);
    other.runCommand("import", export).assertMatches(1, "--drop-orders-and-executions");
    other.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
    other.runCommand("reconcile").assertMatches(1, "book=1: it is halted");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void executionDuringExportHaltsImportedBook(boolean hasCutoff, boolean isDuringExport)
      throws IOException {
    cluster.runCommand("export", export).assertMatches(0);
    MarkTimeFile times = MarkTimeFile.readFile(export);
    String cutoff = "--as-of=" + Instant.ofEpochMilli(times.startTimeMs());
    other.runCommand("import", export, hasCutoff ? cutoff : "--name=plain").assertMatches(0);

    bookTrade(other, isDuringExport ? times.endTimeMs() - 1 : System.currentTimeMillis());

    assertEquals(105, readPosition(other).quantity());
    other.runCommand("reconcile").assertMatches(isDuringExport ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--partial", "--name=whole"})
  void overwriteHaltsBookWhoseExportMayIncludeLoggedExecution(String option) throws IOException {
    Instant cutoff = Instant.now().plusMillis(1);
    bookTrade(cluster, cutoff.toEpochMilli() + 1);
    cluster.runCommand("export", export).assertMatches(0);

    cluster
        .runCommand("import", export, "--overwrite", "--as-of=" + cutoff, option)
        .assertMatches(0, "These books are halted");
  }

  @Test
  void overwriteHaltsBookWhoseExportWithoutTimesMayIncludeLoggedExecution() throws IOException {
    Instant cutoff = Instant.now().plusMillis(1);
    bookTrade(cluster, cutoff.toEpochMilli() + 1);
    cluster.runCommand("export", export).assertMatches(0);
    Files.delete(MarkTimeFile.getPath(export));

    cluster
        .runCommand("import", export, "--overwrite", "--as-of=" + cutoff)
        .assertMatches(0, "These books are halted");
  }

  @Test
  void exportEndsAfterTradeOfVenueWhoseClockIsAhead() throws IOException {
    assertHaltForTradeOfVenueWhoseClockIsAhead(true);
  }

  @Test
  void exportWithoutTimesEndsAfterTradeOfVenueWhoseClockIsAhead() throws IOException {
    assertHaltForTradeOfVenueWhoseClockIsAhead(false);
  }

  @Test
  @ExpectedToFail("643: only a source measures the lead of a venue's clock.")
  void exportEndsAfterTradeOfNoSourceWhoseTimeIsAhead() throws IOException {
    long tradeTimeMs = System.currentTimeMillis() + 50_000;
    bookTrade(cluster, tradeTimeMs);
    cluster.runCommand("export", export).assertMatches(0);
    long endTimeMs = MarkTimeFile.readFile(export).endTimeMs();
    // After a pause of 50 s, the export would include that time without any lead.
    assertTrue(endTimeMs > Math.max(tradeTimeMs, System.currentTimeMillis()));
  }

  private void assertHaltForTradeOfVenueWhoseClockIsAhead(boolean hasTimes) throws IOException {
    long tradeTimeMs = System.currentTimeMillis() + 50_000;
    OrderReport trade =
        OrderReport.builder(ReportType.TRADE, 7, true)
            .setExecution("20270108", "e1", 5, 10_0000)
            .setTimeMs(tradeTimeMs)
            .build();
    Reconciler venue = new Reconciler(grid, OperatedCluster.MODEL, "V");
    venue.applyStatement(
        1,
        venue.beginStatement(1),
        new Statement(System.currentTimeMillis(), List.of(), List.of(trade)));
    cluster.runCommand("export", export).assertMatches(0);
    if (!hasTimes) {
      Files.delete(MarkTimeFile.getPath(export));
    }
    other.runCommand("import", export, "--drop-orders-and-executions").assertMatches(0);
    assertEquals(105, readPosition(other).quantity());
    assertEquals(RiskStatus.APPLIED, reserveOrder(other, 1));

    bookTrade(other, tradeTimeMs);

    assertEquals(RiskStatus.HALTED, reserveOrder(other, 1));
  }

  private void interruptOverwrite(Path file) {
    cluster
        .runCommandWithAction(
            "Overwritten:",
            () -> {
              throw new GridException("interrupted");
            },
            "import",
            file,
            "--overwrite",
            "--as-of=now")
        .assertMatches(2);
  }

  private static void bookTrade(OperatedCluster target, long timeMs) {
    target
        .members
        .getMember(0)
        .update(
            OperatedCluster.MODEL.getTradeProcessor(),
            1,
            new TradeArguments(7, 5, 10_0000, "e1", "", timeMs))
        .getValueOrThrow();
  }

  @Test
  void upgradedCopyThatLacksRoundTripRefusesExport() {
    storeFillsOfEarlierRelease(cluster, 3);
    storeFillsOfEarlierRelease(other, 1);
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export).assertMatches(0);
    other.runCommand("import", export).assertMatches(1, "booked twice: [2]");
  }

  @Test
  void repeatedFileOfLimitsNamesItsRemedy() throws IOException {
    Path file = Files.writeString(directory.resolve("limits.csv"), "book,limit\n1,70\n");
    cluster.runCommand("import", file, "--overwrite").assertMatches(0);
    cluster.runCommand("set-limit", "--book=1", "--net=5").assertMatches(0);
    cluster
        .runCommand("import", file, "--overwrite")
        .assertMatches(1, "To set this file's limits again");
  }

  /** Book 2 has the ids of {@code fillCount} fills that add up to 130, and no checksum of them. */
  private static void storeFillsOfEarlierRelease(OperatedCluster target, int fillCount) {
    Grid member = target.members.getMember(0);
    member
        .put(
            BookExposure.TABLE,
            2,
            BookExposure.KEY,
            new BookExposure(1300_0000, fillCount, 0, false))
        .getValueOrThrow();
    Position position = new Position(130, 10_0000, 1, 0, 0, new byte[0], 0, false, false);
    member.put(Position.TABLE, 2, 7, position).getValueOrThrow();
    for (int executionId = 1; executionId <= fillCount; executionId++) {
      member
          .update(OperatedCluster.MODEL.getFillProcessor(), 2, new FillArguments(7, 0, executionId))
          .getValueOrThrow();
    }
    member.put(Position.TABLE, 2, 7, position).getValueOrThrow();
  }

  private static Position readPosition(OperatedCluster target) {
    Grid member = target.members.getMember(0);
    // The update orders the read after the import.
    member.update(RiskModel.CREATE_BOOK, 1, new AmountArguments(0)).getValueOrThrow();
    return member.get(Position.TABLE, 1, 7).getValueOrThrow();
  }

  private Path writeFile(String rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "positions", ".csv"), HEADER + rows + "\n");
  }
}
