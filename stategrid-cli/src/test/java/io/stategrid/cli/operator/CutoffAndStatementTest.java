package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.MarkAgeArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Position;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** {@code import --as-of} and {@code reconcile} on a cluster that has yesterday's positions. */
@Timeout(120)
final class CutoffAndStatementTest {
  private static final String POSITIONS = "book,instrument,quantity,mark_price,limit\n";
  private static final String STATEMENT =
      "Record"
          + " Type,book,instrument,side,quantity,price,order_id,client_order_id,filled_quantity,execution_id,trade_date,time\n";

  private final Instant cutoff = Instant.now().minusSeconds(3600);
  @TempDir Path directory;
  @AutoClose private OperatedCluster cluster;
  private Grid grid;
  private Reconciler venue;

  @BeforeEach
  void importFirstFile() throws IOException {
    cluster = new OperatedCluster(directory);
    grid = cluster.members.getMember(0);
    venue = new Reconciler(grid, OperatedCluster.MODEL, "V");
    runOnFile(
            "import",
            POSITIONS + "1,7,100,10,10000\n1,8,5,10,\n",
            "--as-of=" + cutoff.minusSeconds(3600))
        .assertMatches(0);
  }

  @Test
  void positionIsFilePlusLaterExecutionsInAnyArrivalOrder() throws IOException {
    for (int offsetMs = 0; offsetMs < 10; offsetMs++) {
      reportTrade(7, 1, offsetMs);
    }
    for (int offsetMs = -10; offsetMs < -1; offsetMs++) {
      reportTrade(7, 20, offsetMs);
    }
    grid.update(OperatedCluster.MODEL.getFillProcessor(), 1, new FillArguments(8, -5, 1));
    runOnFile("import", POSITIONS + "1,7,300,10,\n", "--overwrite")
        .assertMatches(2, "needs --as-of");

    overwritePositions("1,7,300,10,", "--name=today").assertMatches(0);
    reportTrade(7, 20, -1);
    grid.update(
            OperatedCluster.MODEL.getTradeProcessor(),
            1,
            new TradeArguments(7, 20, 10_0000, "late", "", cutoff.toEpochMilli() - 1))
        .getValueOrThrow();
    reportTrade(7, 2, 10);
    cluster.runCommand("get", 1, 7, 8).assertMatches(0, "7: quantity=312 ", "8: quantity=-5 ");
  }

  /** Each of these positions has 31 rows in its log: 256 pages of 3 trades. */
  @Test
  void loadsBatchWhoseLogsExceedTheRowsOfOneUpdate() throws IOException {
    StringBuilder rows = new StringBuilder();
    for (int instrument = 100; instrument < 228; instrument++) {
      List<CompletableFuture<?>> results = new ArrayList<>();
      for (int index = 0; index < 768; index++) {
        long quantity = (index % 2 == 0 ? 1 : -1) * (1L << 34) + 1;
        long timeMs = cutoff.toEpochMilli() + index % 2 * 2_000_000;
        results.add(
            grid.updateAsync(
                OperatedCluster.MODEL.getTradeProcessor(),
                1,
                new TradeArguments(instrument, quantity, 1, instrument + "-" + index, "", timeMs)));
      }
      results.forEach(CompletableFuture::join);
      rows.append("1,").append(instrument).append(",5,10,\n");
    }

    overwritePositions(rows.toString().strip(), "--name=today").assertMatches(0);

    cluster
        .runCommand("get", 1, 100, 227)
        .assertMatches(0, "100: quantity=773 ", "227: quantity=773 ");
  }

  /** Position 7 is in the file, and position 8 is flattened. */
  @Test
  void loadsPositionsWhoseLogsOfRelease4ExceedTheRowsOfOneUpdate() throws IOException {
    @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
    record Page(long pageIndex, long earlierMaxTimeMs, byte[] entries) {}
    Table<Page> table =
        Table.ofReplicasOnly(RiskModel.EXECUTION_LOG_NAME, Page.class, Duration.ofDays(1));
    int lastIndex = 5000;
    List<CompletableFuture<UpdateResult<Void>>> results = new ArrayList<>();
    for (long instrument = 7; instrument <= 8; instrument++) {
      for (int index = 0; index <= lastIndex; index++) {
        long timeMs = cutoff.toEpochMilli() + index;
        byte[] entry = ByteBuffer.allocate(24).putLong(1).putLong(timeMs).putLong(timeMs).array();
        Page page = new Page(index, timeMs - 1, entry);
        results.add(
            index == lastIndex
                ? grid.putAsync(table, 1, instrument, page)
                : grid.putAsync(table, 1, instrument + "/" + index, page));
      }
    }
    results.forEach(result -> assertEquals(Outcome.APPLIED, result.join().outcome()));

    overwritePositions("1,7,300,10,", "--name=today").assertMatches(0);

    cluster.runCommand("get", 1, 7, 8).assertMatches(0, "7: quantity=5301 ", "8: quantity=5001 ");
  }

  @Test
  void refusesCutoffThatMayPrecedeFillOfEarlierRelease() throws IOException {
    storeBookWithUnloggedFill();
    // This fill is logged, and makes the stored quantity equal to the file's.
    grid.update(OperatedCluster.MODEL.getFillProcessor(), 2, new FillArguments(7, -30, 2))
        .getValueOrThrow();
    for (String row : List.of("2,7,100,10,", "2,8,1,10,")) {
      overwritePositions(row, "--omitted-books=keep")
          .assertMatches(1, "without a time: [2]", "loaded nothing");
    }
    overwritePositions("1,7,100,10,", "--omitted-books=flatten")
        .assertMatches(1, "without a time: [2]");
    cluster.runCommand("get", 2, 7).assertMatches(0, "quantity=100 ");
    cluster.runCommand("reconcile").assertMatches(0);

    overwritePositions("2,7,130,10,", "--omitted-books=keep").assertMatches(0);
    cluster.runCommand("get", 2, 7).assertMatches(0, "quantity=100 ");
    runOnFile(
            "import",
            POSITIONS + "2,7,50,10,\n",
            "--overwrite",
            "--partial",
            "--as-of=" + cutoff,
            "--assume-fills-logged")
        .assertMatches(0);
    cluster.runCommand("get", 2, 7).assertMatches(0, "quantity=20 ");
    runOnFile(
            "import",
            POSITIONS + "2,7,60,10,\n",
            "--overwrite",
            "--partial",
            "--as-of=" + Instant.now())
        .assertMatches(0);
  }

  @Test
  @ExpectedToFail(
      value = "O21: the rows equal those of a fill before the cutoff, which the file includes.",
      withExceptions = AssertionFailedError.class)
  void addsUnloggedFillThatEqualsCorrectionInFile() throws IOException {
    // The book had 100 at the cutoff, which the back office has corrected to 130. Then 30 filled.
    storeBookWithUnloggedFill();
    overwritePositions("2,7,130,10,", "--omitted-books=keep").assertMatches(0);
    cluster.runCommand("get", 2, 7).assertMatches(0, "quantity=160 ");
  }

  @Test
  void cutoffOfNowFollowsEveryUpgrade() throws IOException {
    storeBookWithUnloggedFill();
    runOnFile("import", POSITIONS + "2,7,60,10,\n", "--overwrite", "--partial", "--as-of=now")
        .assertMatches(0);
    cluster.runCommand("get", 2, 7).assertMatches(0, "quantity=60 ");
  }

  @Test
  void cutoffMustBeWithinRetentionOfCluster() throws IOException {
    cluster.runCommand("catalog", "set-retention", "10m", "risk.execution_log").assertMatches(0);
    overwritePositions("1,7,300,10,", "--name=today")
        .assertMatches(2, "must be within the retention=");
    assertEquals(RiskStatus.APPLIED, reserveOrder("next", 1));

    cluster.runCommand("catalog", "set-retention", "720h", "risk.execution_log").assertMatches(0);
    runOnFile("import", POSITIONS + "2,7,1,10,50\n", "--as-of=" + cutoff.minusSeconds(10 * 86_400))
        .assertMatches(0);
  }

  @Test
  void cutoffOfPartialFileAppliesOnlyToItsPositions() throws IOException {
    overwritePositions("1,7,300,10,", "--partial").assertMatches(0);
    reportTrade(7, 20, -1);
    reportTrade(8, 20, -2);
    cluster.runCommand("get", 1, 7, 8).assertMatches(0, "7: quantity=300 ", "8: quantity=25 ");
  }

  @Test
  void bookedBustOfTradeBeforeCutoffHaltsBook() throws IOException {
    reportTrade(7, 20, -1);
    venue.applyReport(1, createExecution(ReportType.BUST, 7, 20, 1).setReferenceId("e-1").build());
    overwritePositions("1,7,100,10,", "--name=today").assertMatches(0, "halted: [1]");
  }

  @Test
  void reconcileListsHaltedBookUntilItsHaltIsCleared() {
    grid.update(RiskModel.SET_HALTED, 1, new HaltArguments(true)).getValueOrThrow();
    cluster.runCommand("reconcile").assertMatches(1, "book=1: it is halted");
    cluster.runCommand("reconcile", "--clear-halt").assertMatches(2, "need --book");
    cluster.runCommand("reconcile", "--clear-halt", "--book=1").assertMatches(0);
    assertEquals(RiskStatus.APPLIED, reserveOrder("next", 1));
  }

  @Test
  void retiresOnlySourceWithoutOpenOrders() throws IOException {
    assertEquals(RiskStatus.APPLIED, reserveOrder("V/a", 50));
    venue.suspendBook(1);
    cluster.runCommand("reconcile", "--retire=V", "--book=1").assertMatches(1, "has open orders");
    assertEquals(RiskStatus.UNRECONCILED, reserveOrder("next", 1));
    runOnFile("reconcile", STATEMENT + "count,,,,0", "--source=V", "--as-of=now", "--book=1")
        .assertMatches(0, "[V/a]");
    venue.suspendBook(1);
    cluster.runCommand("reconcile", "--retire=V", "--book=1").assertMatches(0);
    assertEquals(RiskStatus.APPLIED, reserveOrder("next", 1));
  }

  @Test
  void overwriteRefusesKeepsOrFlattensOmittedBook() throws IOException {
    overwritePositions("2,7,1,10,50", "--name=today").assertMatches(1, "not in the file: [1]");
    cluster.runCommand("get", 2).assertMatches(1, "limit: absent");
    overwritePositions("2,7,1,10,50", "--omitted-books=keep").assertMatches(0);
    cluster.runCommand("get", 1).assertMatches(0, "exposure: 1050.0000");
    overwritePositions("2,7,1,10,50", "--omitted-books=flatten").assertMatches(0);
    cluster.runCommand("get", 1).assertMatches(0, "exposure: 0.0000", "buy_headroom=10000");
  }

  @Test
  void fileOfLimitsKeepsPositionsAndMustMatchItsTotals() throws IOException {
    runOnFile("import", "book,limit\n1,70\n", "--overwrite", "--row-count=2")
        .assertMatches(2, "truncated");
    runOnFile("import", "book,limit\n1,70\n", "--overwrite", "--total-limit=70").assertMatches(0);
    cluster.runCommand("get", 1).assertMatches(0, "limit: 70.0000", "exposure: 1050.0000");
  }

  @Test
  void exportOmitsBookThatOnlyTickCreated() {
    grid.put(Position.TABLE, 9, 7, new Position(0, 1, 1, 0, 0, new byte[0], 0, true, true))
        .getValueOrThrow();
    cluster.runCommand("export", directory.resolve("export.csv")).assertMatches(0, "in 1 books");
  }

  @Test
  void importOfExportKeepsMarkInvalid() {
    grid.update(RiskModel.MARK, 1, new MarkArguments(7, 0, 1)).getValueOrThrow();
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export).assertMatches(0);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder("next", 1));
    cluster
        .runCommand("get", 1, 8)
        .assertMatches(0, "exposure: 1050.0000", "mark_price=10.0000 version");
  }

  @Test
  void importOfExportKeepsExpiredMarkInvalid() throws InterruptedException {
    grid.update(RiskModel.SET_MAX_MARK_AGE, 1, new MarkAgeArguments(3)).getValueOrThrow();
    cluster.waitForOutput("no valid mark", "get", 1, 7);
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export).assertMatches(0);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder("next", 1));
  }

  @Test
  void importNamesOpenOrdersAndCommandClosesThem() throws IOException {
    assertEquals(RiskStatus.APPLIED, reserveOrder("yesterday", 800));
    overwritePositions("1,7,100,10,", "--name=today")
        .assertMatches(0, "1 open orders stay reserved in the books [1]");
    cluster.runCommand("reconcile", "--close-orders", "--book=1").assertMatches(0, "[yesterday]");
    assertEquals(RiskStatus.APPLIED, reserveOrder("today", 800));
  }

  @Test
  void completeStatementResumesSuspendedBook() throws IOException {
    assertEquals(RiskStatus.APPLIED, reserveOrder("V/a", 50));
    assertEquals(RiskStatus.APPLIED, reserveOrder("V/ended", 800));
    venue.suspendBook(1);
    cluster.runCommand("reconcile").assertMatches(1, "book=1: source=V awaits a statement");
    String rows =
        STATEMENT
            + "order,1,7,buy,30,10,O1,a,20\ntrade,1,7,buy,20,10,O1,a,,e1,8 Jan 2027,"
            + Instant.now()
            + "\n";
    runOnFile("reconcile", rows, "--source=V", "--as-of=now").assertMatches(2, "may be truncated");
    runOnFile("reconcile", rows + "count,,,,3", "--source=V", "--as-of=now")
        .assertMatches(2, "count=3 is declared");
    rows += "count,,,,2";
    runOnFile("reconcile", rows, "--source=W", "--as-of=now")
        .assertMatches(1, "no gateway has registered");
    runOnFile("reconcile", rows, "--source=V", "--as-of=" + cutoff)
        .assertMatches(1, "STALE_STATEMENT");
    assertEquals(RiskStatus.UNRECONCILED, reserveOrder("next", 800));

    runOnFile("reconcile", rows, "--source=V", "--as-of=now").assertMatches(0, "[V/ended]");
    runOnFile("reconcile", rows, "--source=V", "--as-of=now").assertMatches(0);
    cluster.runCommand("get", 1, 7).assertMatches(0, "quantity=120 ", "open_buys=300.0000");
    assertEquals(RiskStatus.APPLIED, reserveOrder("next", 800));
  }

  @Test
  void fileKeepsReplacedOrderApartFromOrderWithItsFirstClientId() throws IOException {
    venue.suspendBook(1);
    reportReplacedOrder(10);
    venue.suspendBook(1);
    String rows =
        STATEMENT + "order,1,7,buy,10,10,O1,m2,0\norder,1,7,buy,80,10,O2,m1,0\ncount,,,,2";
    runOnFile("reconcile", rows, "--source=V", "--as-of=now").assertMatches(0);
    cluster.runCommand("get", 1, 7).assertMatches(0, "open_buys=900.0000");
  }

  @Test
  void fileDoesNotReviveReplacedOrderThatHasEndedSince() throws Exception {
    venue.suspendBook(1);
    reportReplacedOrder(10);
    Instant fileTime = Instant.now();
    Thread.sleep(5); // The order ends in a later millisecond.
    reportReplacedOrder(0);
    String rows = STATEMENT + "order,1,7,buy,10,10,O1,m2,0\ncount,,,,1";
    runOnFile("reconcile", rows, "--source=V", "--as-of=" + fileTime).assertMatches(0);
    cluster.runCommand("get", 1, 7).assertMatches(0, "open_buys=0.0000");
  }

  @Test
  void refusesExecutionIdThatSpreadsheetHasRewritten() throws IOException {
    String row = "trade,1,7,buy,20,10,O1,a,,7.10025E+11,8 Jan 2027," + Instant.now();
    runOnFile("reconcile", STATEMENT + row + "\ncount,,,,1", "--source=V", "--as-of=now")
        .assertMatches(2, "is a spreadsheet's number");
  }

  @Test
  void ordersOfSourceWithLongerNameDoNotKeepSourceFromRetiring() {
    assertEquals(RiskStatus.APPLIED, reserveOrder("V/SUB/a", 10));
    venue.suspendBook(1);
    new Reconciler(grid, OperatedCluster.MODEL, "V/SUB")
        .applyPastStatement(
            1,
            System.currentTimeMillis(),
            List.of(
                OrderReport.builder(ReportType.STATUS, 7, true)
                    .setOrder("V/SUB/a")
                    .setTotals(0, 10)
                    .build()),
            List.of());
    cluster.runCommand("reconcile", "--retire=V", "--book=1").assertMatches(0);
  }

  @Test
  void confirmationResumesUpgradedBookAndCountsItsExposure() {
    grid.put(
            BookLimit.TABLE,
            1,
            BookLimit.KEY,
            new BookLimit(2000_0000, 0, 1, 0, 0, 0, false, false, 0, 0, 0, 0))
        .getValueOrThrow();
    cluster.runCommand("reconcile").assertMatches(1, "--confirm");
    cluster.runCommand("reconcile", "--confirm").assertMatches(0, "1 of 1 books");
    assertEquals(
        RiskStatus.LIMIT_EXCEEDED,
        grid.update(RiskModel.RESERVE, 1, new AmountArguments(1000_0000)).value().status());
    assertEquals(RiskStatus.APPLIED, reserveOrder("next", 95));
  }

  @Test
  void confirmationKeepsHeadroomOfUpgradedBookWithoutOrders() {
    record Valuation(int oldestMarkSeconds, boolean outdated) {}
    OrderChecker.TABLES.stream()
        .filter(table -> table.getName().equals("risk.book_controls"))
        .forEach(table -> assertEquals(Outcome.APPLIED, grid.delete(table, 1, 0).outcome()));
    grid.put(
            Table.ofReplicasOnly("risk.book_valuations", Valuation.class),
            1,
            0,
            new Valuation(1, false))
        .getValueOrThrow();
    grid.put(
            BookLimit.TABLE,
            1,
            BookLimit.KEY,
            new BookLimit(2000_0000, 0, 1, 0, 0, 0, false, false, 0, 0, 0, 0))
        .getValueOrThrow();
    cluster.runCommand("reconcile", "--confirm").assertMatches(0, "1 of 1 books");
    assertEquals(
        RiskStatus.APPLIED,
        grid.update(RiskModel.RESERVE_FROM_COUNTER, 1, new AmountArguments(2000_0000))
            .value()
            .status());
  }

  private RiskStatus reserveOrder(String orderId, long quantity) {
    return grid.update(
            RiskModel.RESERVE_ORDER, 1, new OrderArguments(7, quantity, 10_0000, orderId))
        .value()
        .status();
  }

  /** Reports the order whose client id has changed from m1 to m2. */
  private void reportReplacedOrder(long leavesQuantity) {
    venue.applyReport(
        1,
        OrderReport.builder(ReportType.STATUS, 7, true)
            .setOrder("V/m1")
            .setVenueOrderId("O1")
            .setClientOrderId("m2")
            .setTotals(0, leavesQuantity)
            .build());
  }

  private void reportTrade(long instrument, long quantity, int offsetMs) {
    assertEquals(
        RiskStatus.APPLIED,
        venue
            .applyReport(
                1, createExecution(ReportType.TRADE, instrument, quantity, offsetMs).build())
            .status());
  }

  private OrderReport.Builder createExecution(
      ReportType type, long instrument, long quantity, int offsetMs) {
    return OrderReport.builder(type, instrument, true)
        .setExecution("20270108", "e" + offsetMs, quantity, 10_0000)
        .setTimeMs(cutoff.toEpochMilli() + offsetMs);
  }

  private OperatedCluster.Result overwritePositions(String row, String option) throws IOException {
    return runOnFile("import", POSITIONS + row + "\n", "--overwrite", "--as-of=" + cutoff, option);
  }

  private OperatedCluster.Result runOnFile(String command, String text, String... options)
      throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, command, ".csv"), text);
    return cluster.runCommand(
        Stream.concat(Stream.of(command, file), Stream.of(options)).toArray());
  }

  /** Book 2 has the id of a fill, and 130 of instrument 7, of which no execution is logged. */
  private void storeBookWithUnloggedFill() {
    grid.put(BookExposure.TABLE, 2, BookExposure.KEY, new BookExposure(1300_0000, 1, 0, false))
        .getValueOrThrow();
    grid.put(
            Position.TABLE, 2, 7, new Position(130, 10_0000, 1, 0, 0, new byte[0], 0, false, false))
        .getValueOrThrow();
    grid.update(OperatedCluster.MODEL.getFillProcessor(), 2, new FillArguments(7, 0, 1))
        .getValueOrThrow();
  }
}
