package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.risk.StoredExecutions.Report;
import io.stategrid.risk.TradeProcessors.Trade;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test stores rows as one of the releases f4c13b4, 1d28820 and f50aa4d8 did. */
class BookUpgradeTest extends BookFixture {
  static final Table<Trade> TRADES = getTable("risk.trades");
  private static final Table<Report> REPORTS = getTable("risk.reports");

  @BeforeEach
  void storeBook() {
    importPosition(100, 1);
    book.advanceTime(Duration.ofSeconds(5));
    storeLimit(0, false, 0);
  }

  @Test
  void rebuildsTotalsFromOrdersThatChangedSinceUpgrade() {
    book.putRecord(OpenOrder.TABLE, "low", new OpenOrder(INSTRUMENT, 10, 1));
    book.putRecord(OpenOrder.TABLE, "high", new OpenOrder(INSTRUMENT, 10, 30));
    book.putRecord(OpenOrder.TABLE, "closed", new OpenOrder(INSTRUMENT, 9, 10));
    book.putRecord(
        OrderTotals.TABLE,
        INSTRUMENT,
        new OrderTotals(29, 400, 0, 0, 400, 0, 0, 1, 0, 0, 0, 0, 0, 0, false));
    storeLimit(400, true, 0);
    closeOrder("closed");
    applyTrade("x", "high", 5, 30);
    applyMark(2, 1);
    assertEquals(UNRECONCILED, reserveAmount(1));
    assertEquals(APPLIED, confirmBook(false));
    assertHeadroom(LIMIT - 105 * 2 - 10 * 2 - 5 * 30);
    closeOrder("low");
    closeOrder("high");
    assertOpenAmounts(0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2100})
  void rebuildsLargeBookInUpdatesOfLegalLength(int instrumentCount) {
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(Long.MAX_VALUE));
    for (int price = 1; price <= 2100; price++) {
      updateBook(RiskModel.MARK, new MarkArguments(price % instrumentCount, 1, 1));
      updateBook(
          RiskModel.RESERVE_ORDER,
          new OrderArguments(price % instrumentCount, 2, price, "order" + price));
      book.putRecord(OrderState.OPEN_TABLE, "order" + price, null);
    }
    storeLimit(1, true, 0);
    assertEquals(APPLIED, confirmBook(false));
    assertOpenAmounts(2100 * 2101, 0);
  }

  @ParameterizedTest
  @CsvSource({"true, 900", "false, 1000"})
  void refusesOnlyAmountThatDependsOnUntraceableOrder(boolean hasOrders, long expectedHeadroom) {
    assertEquals(UNRECONCILED, reserveFromCounter(901));
    assertEquals(APPLIED, reserveFromCounter(900));
    reserveFromCounter(-900);
    confirmBook(hasOrders);
    assertCounterHeadroom(expectedHeadroom);
    assertHeadroom(900);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void storedBookKeepsCountingExposureAfterItsTradesExpire(int dayCount) {
    storeTrade(TRADE_DATE + "/1", 100, false);
    applyMark(1, 1);
    book.advanceTime(Duration.ofDays(dayCount));
    assertEquals(UNRECONCILED, reserveFromCounter(901));
  }

  @Test
  void tickRevaluesOrderOfFirstRelease() {
    storeOrderWithoutState("stored", -50, 10);
    applyMark(20, 1);
    assertEquals(UNRECONCILED, reserveAmount(1));
    assertEquals(APPLIED, confirmBook(false));
    assertOpenAmounts(0, 1000);
    closeOrder("stored");
    assertOpenAmounts(0, 0);
  }

  @Test
  void counterOfLastReleaseNeedsNoOperator() {
    book.putRecord(BookValuation.TABLE, BookValuation.KEY, new BookValuation(0, false));
    assertCounterHeadroom(LIMIT);
    assertHeadroom(900);
  }

  @Test
  void waitsForEachGatewayThatHasStoredOrderOrSuspension() {
    String orderSource = "FIX.4.4:SECOND->VENUE";
    book.putRecord(OpenOrder.TABLE, orderSource + "/a", new OpenOrder(INSTRUMENT, 10, 1));
    book.putRecord(BookSuspension.TABLE, BookSuspension.KEY, new BookSuspension("third"));
    storeLimit(10, true, 1);
    assertEquals(UNRECONCILED, confirmBook(true));
    for (String source : List.of(SOURCE, orderSource, "third")) {
      assertEquals(UNRECONCILED, reserveAmount(1));
      Reconciler gateway = createReconciler(source);
      gateway.applyStatement(BOOK, gateway.beginStatement(BOOK), createStatement());
    }
    assertHeadroom(900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForGatewayThatHasOnlyAStoredTrade(boolean isConfirmedFirst) {
    String longerName = SOURCE + "/DESK";
    storeTrade("DESK/" + TRADE_DATE + "/1", 100, false);
    if (isConfirmedFirst) {
      confirmBook(true);
      assertEquals(UNRECONCILED, reserveAmount(1));
    }
    applyStatement();
    assertEquals(UNRECONCILED, reserveAmount(1));

    Reconciler other = createReconciler(longerName);
    other.applyStatement(BOOK, other.beginStatement(BOOK), createStatement());
    assertHeadroom(900);
  }

  @Test
  void keepsFirstReleasesOrderOfLongerSessionThatHasTraded() {
    storeTrade("DESK/" + TRADE_DATE + "/1", 100, false);
    storeOrderWithoutState(SOURCE + "/DESK/a", 300, 1);
    assertEquals(List.of(), applyStatement().releasedOrderIds());
  }

  @Test
  void keepsFirstReleasesOrderOfLongerSessionThatHasNotTraded() {
    storeOrderWithoutState(SOURCE + "/DESK/a", 300, 1);
    for (int count = 0; count < 2; count++) {
      StatementResult result = applyStatement();
      assertEquals(List.of(), result.releasedOrderIds());
      assertTrue(result.detail().contains("orderId=" + SOURCE + "/DESK/a,"), result.detail());
      assertHeadroom(600);
    }
    Reconciler other = createReconciler(SOURCE + "/DESK");
    other.applyStatement(BOOK, other.beginStatement(BOOK), createStatement());
    assertHeadroom(900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstReleasesOrderWithSlashEndsByCloseOrAfterItWasListed(boolean isListed) {
    storeOrderWithoutState(SOURCE + "/DESK/a", 300, 1);
    if (isListed) {
      reconcileBook(createStatus("DESK/a", 0, 300));
    }
    reconcileBook();
    if (!isListed) {
      assertEquals(APPLIED, closeOrder(SOURCE + "/DESK/a"));
    }
    assertHeadroom(900);
  }

  @Test
  void reservesOrderThatIsStoredUnderTwoIdsOnce() {
    storeOrderWithoutState(SOURCE + "/a", 300, 1);
    storeOrderWithoutState(SOURCE + "/replacement", 400, 1);
    reconcileBook(createStatus("replacement", 100, 400));
    assertHeadroom(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {TRADE_DATE, ""})
  void booksOnlyTradesThatFollowStoredOnes(String storedDate) {
    OrderReport older = createTrade("a", "0", 1);
    OrderReport stored = createTrade("a", "1", 100);
    OrderReport newer = createTrade("a", "2", 7);
    storeTrade(storedDate + "/1", 100, false);
    assertEquals(UNRECONCILED, applyStatement(older, stored, newer).status());
    reconcileBook(stored, newer);
    assertHeadroom(893);
  }

  @Test
  void refusesUnknownTradeThatEarlierImportMayInclude() {
    OrderReport stored = createTrade("a", "1", 93);
    OrderReport discarded = createTrade("a", "2", 7);
    storeTrade(TRADE_DATE + "/1", 93, false);
    importPosition(100, 1);
    assertEquals(UNRECONCILED, applyStatement(stored, discarded).status());
    assertEquals(100, getQuantity(INSTRUMENT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesQueuedTradeIfEarlierImportLeftNoTime(boolean isFlattened) {
    storeTrade(TRADE_DATE + "/1", 93, false);
    OrderReport queued = createTrade("a", "2", 7);
    // An import did not write the mark of a position that it flattened; f4c13b4 stored no time.
    Row<Position> position = Position.TABLE.newRow();
    position.set(book.getRecord(Position.TABLE, INSTRUMENT));
    if (isFlattened) {
      position.setLong(Position.QUANTITY, 0);
    } else {
      position.setInt(Position.MARK_WRITE_SECONDS, 0);
    }
    book.putRecord(Position.TABLE, INSTRUMENT, position.get());

    assertEquals(RiskStatus.UNKNOWN_TRADE, applyReport(queued, 7, 0).status());
    assertEquals(isFlattened ? 0 : 100, getQuantity(INSTRUMENT));
    assertEquals(UNRECONCILED, applyStatement(queued).status());

    setCutoff(Duration.ZERO);
    reconcileBook();
    assertEquals(APPLIED, reserveAmount(1));
  }

  @Test
  void keepsOrdersOfStoredSessionWhoseNameExtendsTheSource() {
    String longerName = SOURCE + "/DESK";
    book.putRecord(
        RetiredTables.SESSIONS,
        longerName,
        new RetiredTables.Session(RetiredTables.Connection.LOGGED_OUT, 0, false, 1));
    storeOrderWithoutState(longerName + "/a", 300, 1);
    storeOrderWithoutState(SOURCE + "/20270108/1", 400, 1);
    // The release that stored sessions also stored the state of each order.
    runInBook(context ->
        OrderRows.getState(context, SOURCE + "/20270108/1").setBoolean(OrderState.COUNTED, true));

    assertEquals(List.of(SOURCE + "/20270108/1"), applyStatement().releasedOrderIds());
    assertEquals(UNRECONCILED, reserveAmount(1));

    Reconciler other = createReconciler(longerName);
    other.applyStatement(BOOK, other.beginStatement(BOOK), createStatement());
    assertHeadroom(900);
  }

  @Test
  void liveTradeDoesNotHideThatEarlierImportMayHaveFlattenedPosition() {
    OrderReport stored = createTrade("a", "1", 93);
    OrderReport discarded = createTrade("a", "2", 7);
    storeTrade(TRADE_DATE + "/1", 93, false);
    applyTrade("earlier", "", 93, 1);
    book.update(RiskModel.CORRECT_QUANTITY, new QuantityArguments(INSTRUMENT, 193, 0));
    book.putRecord(ImportCutoff.TABLE, Long.toString(INSTRUMENT), null); // It stored no cutoff.
    assertEquals(0, getQuantity(INSTRUMENT));
    SourceState begun = reconciler.beginStatement(BOOK);
    applyReport(createTrade("b", "3", 5), 5, 0);
    reconciler.applyStatement(BOOK, begun, createStatement(stored, discarded));
    assertEquals(5, getQuantity(INSTRUMENT));
    assertEquals(UNRECONCILED, reserveAmount(1));
  }

  @Test
  void gatewaySuspendsStoredBookWithoutTraceOfItsSession() {
    assertEquals(APPLIED, reserveAmount(1));
    reconciler.suspendBooks(List.of(BOOK));
    assertEquals(UNRECONCILED, reserveAmount(1));
    reconcileBook();
    assertHeadroom(899);
  }

  @Test
  void findsReportUnderFirstIdOfReplacedOrder() {
    String key = UUID.nameUUIDFromBytes((SOURCE + "/a\u00017\u0001e").getBytes(UTF_8)).toString();
    book.putRecord(
        REPORTS, key, new Report(true, false, 100, 100, 0, "", false, false, false, 0, "", 0));
    closeOrder(SOURCE + "/a");
    reconcileBook(createTrade("replacement", "e", 100));
    assertHeadroom(900);
    reconcileBook(createAmendment(ReportType.BUST, "f", "e", 0));
    assertHeadroom(LIMIT);
  }

  @Test
  void joinsCorrectionThatIsStoredAsBustAndTrade() {
    storeTrade(TRADE_DATE + "/1", 80, true);
    storeTrade(TRADE_DATE + "/2", 100, false);
    reconcileBook(createTrade("a", "1", 80), createAmendment(ReportType.CORRECTION, "2", "1", 100));
    assertHeadroom(900);
    applyReport(createAmendment(ReportType.BUST, "3", "1", 0), 0, 0);
    assertHeadroom(LIMIT);
  }

  @Test
  void booksStoredTradeAgainIfImportHasReplacedIt() {
    storeTrade(TRADE_DATE + "/1", 30, false);
    OrderReport trade = createTrade("a", "1", 30);
    setCutoff(Duration.ofSeconds(1));
    reconcileBook(trade);
    reconcileBook(trade);
    assertHeadroom(870);
  }

  @Test
  void booksStoredTradeAgainIfPartialImportHasReplacedIt() {
    storeTrade(TRADE_DATE + "/1", 30, false);
    long cutoffMs = book.getWallTimeMs();
    OrderReport trade = createTrade("a", "1", 30);
    book.putRecord(
        ImportCutoff.TABLE, Long.toString(INSTRUMENT), new ImportCutoff(cutoffMs, cutoffMs, 0));
    reconcileBook(trade);
    assertHeadroom(870);
  }

  @Test
  void importHaltsForBustThatEarlierReleaseBookedAfterCutoff() {
    storeTrade(TRADE_DATE + "/1", 30, true);
    OrderReport trade = createTrade("a", "1", 30);
    OrderReport bust = createAmendment(ReportType.BUST, "2", "1", 30);
    reconcileBook(trade, bust);
    runInBook(context -> ExecutionLog.sumLaterExecutions(context, INSTRUMENT, bust.timeMs(), 0));
    assertEquals(RiskStatus.HALTED, reserveAmount(1));
  }

  @Test
  void newCorrectionOfTradeThatIsStoredAsBustedIsNotDropped() {
    storeTrade(TRADE_DATE + "/1", 80, true);
    reconcileBook();
    OrderReport correction = createAmendment(ReportType.CORRECTION, "3", "1", 8);
    assertEquals(RiskStatus.UNKNOWN_TRADE, applyReport(correction, 8, 0).status());
    assertEquals(UNRECONCILED, applyStatement(correction).status());
  }

  @Test
  void bustAfterImportDoesNotReverseQuantityOfEarlierRelease() {
    storeTrade(TRADE_DATE + "/1", 800, false);
    setCutoff(Duration.ZERO);
    reconcileBook();
    OrderReport bust = createAmendment(ReportType.BUST, "3", "1", 80);
    applyReport(bust, 0, 0);
    reconcileBook(bust);
    assertEquals(20, getQuantity(INSTRUMENT));
  }

  @Test
  void refusesBustThatSecondReleaseMayHaveBooked() {
    storeTrade(TRADE_DATE + "/1", 80, true);
    storeTrade(TRADE_DATE + "/2", 70, false);
    book.putRecord(
        REPORTS, "other", new Report(true, true, 70, 0, 0, "", true, true, false, 0, "1", 0));
    StatementResult result =
        applyStatement(
            createTrade("a", "1", 80),
            createAmendment(ReportType.CORRECTION, "2", "1", 70),
            createAmendment(ReportType.BUST, "3", "2", 70));
    assertEquals(UNRECONCILED, result.status());
    assertEquals(100, getQuantity(INSTRUMENT));
  }

  @Test
  void refusesBustThatEarlierImportMayInclude() {
    storeTrade(TRADE_DATE + "/1", 80, false);
    OrderReport trade = createTrade("a", "1", 80);
    OrderReport bust = createAmendment(ReportType.BUST, "2", "1", 80);
    book.advanceTime(Duration.ofSeconds(2));
    applyMark(1, 2); // An import renews the mark.
    assertEquals(UNRECONCILED, applyStatement(trade, bust).status());
    assertEquals(100, getQuantity(INSTRUMENT));
  }

  @Test
  void refusesTradeThatImportOfUntradedBookMayInclude() {
    storeLimit(0, false, 0);
    book.putRecord(BookExposure.TABLE, BookExposure.KEY, new BookExposure(0, 0, 0, true));
    assertEquals(UNRECONCILED, applyStatement(createTrade("a", "1", 40)).status());
    assertEquals(100, getQuantity(INSTRUMENT));
  }

  @SuppressWarnings("unchecked") // The caller knows the table's record.
  private static <T> Table<T> getTable(String name) {
    return (Table<T>)
        MODEL
            .registerWith(GridConfig.builder())
            .setDataDirectory(Path.of("data"))
            .build()
            .getTables()
            .stream()
            .filter(table -> table.getName().equals(name))
            .findAny()
            .orElseThrow();
  }

  private void storeTrade(String id, long quantity, boolean isBusted) {
    book.putRecord(
        TRADES,
        SOURCE + "/" + id,
        new Trade(
            INSTRUMENT,
            quantity,
            true,
            isBusted,
            false,
            0,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            "",
            false,
            false,
            new byte[0],
            false));
  }

  private void storeLimit(long openBuyAmount, boolean hasOrders, int unreconciledCount) {
    book.putRecord(ImportCutoff.TABLE, ImportCutoff.KEY, null);
    book.putRecord(
        BookLimit.TABLE,
        BookLimit.KEY,
        new BookLimit(
            LIMIT, 0, 2, 0, openBuyAmount, 0, false, hasOrders, unreconciledCount, 0, 0, 0));
  }
}
