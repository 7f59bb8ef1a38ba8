package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.GROSS_LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.POSITION_LIMIT_EXCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A spread at a price of 1, which buys one leg at a mark of 11 and sells another at 10. */
class SpreadOrderTest extends BookFixture {
  private static final long BUY_LEG = 21;
  private static final long SELL_LEG = 22;
  private static final String ORDER_ID = SOURCE + "/a";

  private final RiskControls controls = new RiskControls(book.createGrid(() -> {}));

  @BeforeEach
  void publishMarks() {
    applyMark(1, 1);
    publishMark(BUY_LEG, 11);
    publishMark(SELL_LEG, 10);
    reconcileBook();
  }

  @Test
  void declaredLegsAreCheckedAsOutrightOrders() {
    assertEquals(LIMIT_EXCEEDED, reserveSpread(84));
    assertEquals(LIMIT_EXCEEDED, reserveSpread(-84));
    changeLimits(new LimitChange().setGrossLimit(879));
    assertEquals(GROSS_LIMIT_EXCEEDED, reserveSpread(40));
    changeLimits(new LimitChange().setGrossLimit(880).setPositionLimit(SELL_LEG, 39));
    assertEquals(POSITION_LIMIT_EXCEEDED, reserveSpread(40));
    changeLimits(new LimitChange().setPositionLimit(SELL_LEG, 40).setMaxOrderAmount(439));
    assertEquals(RiskStatus.ORDER_TOO_LARGE, reserveSpread(40));
    changeLimits(new LimitChange().setMaxOrderAmount(440));
    publishMark(SELL_LEG, 0);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveSpread(40));
    publishMark(SELL_LEG, 10);
    assertEquals(APPLIED, reserveSpread(40));
    assertWorstCases(480, 400, 880);
    assertEquals(
        POSITION_LIMIT_EXCEEDED,
        updateBook(RiskModel.RESERVE_ORDER, new OrderArguments(SELL_LEG, -1, 10, "outright")));
    closeOrder(ORDER_ID);
    assertWorstCases(0, 0, 0);
    assertNull(book.getRecord(LegReservations.TABLE, ORDER_ID));
  }

  @Test
  void sellLegMustFitShortSide() {
    applyTrade("1", "", -700, 1);
    assertEquals(LIMIT_EXCEEDED, reserveSpread(31));
    assertEquals(APPLIED, reserveSpread(30));
  }

  @Test
  void declaredLegStaysReservedUntilItIsBooked() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    applyReport(createLeg(SELL_LEG, "1", 10));
    assertWorstCases(380, 400, 880);
    applyReport(createLeg(BUY_LEG, "1", 10));
    assertWorstCases(370, 290, 870);
    publishMark(BUY_LEG, 12);
    assertWorstCases(410, 280, 910);
    applyReport(createStatus("a", 10, 0));
    assertWorstCases(20, -20, 220);
    assertFalse(getLimit().halted());
  }

  @Test
  void correctedSummaryStaysReservedUntilItsLegsAreCorrected() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    applyReport(createLeg(SELL_LEG, "1", 10));
    applyReport(createLeg(BUY_LEG, "1", 10));
    book.advanceTime(Duration.ofMillis(1));
    OrderReport correction =
        OrderReport.builder(ReportType.CORRECTION, INSTRUMENT, true)
            .setOrder(ORDER_ID)
            .setExecution(TRADE_DATE, "2", 30, 1)
            .setReferenceId("1")
            .setTimeMs(book.getWallTimeMs())
            .setSummary(2, 40)
            .build();

    applyReport(correction, 30, 10);

    assertWorstCases(370, 290, 870);
  }

  @Test
  void legsThatAreBookedAgainCompleteNoLaterSummary() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    applyReport(sale);
    applyReport(purchase);
    OrderReport saleBust = createBust(sale);
    OrderReport purchaseBust = createBust(purchase);
    applyReport(saleBust);
    applyReport(purchaseBust);
    reconcileBook(createStatus("a", 10, 30), sale, purchase, saleBust, purchaseBust);

    for (int index = 2; index <= 3; index++) {
      applyReport(createLeg(SELL_LEG, "leg" + index, 10));
      applyReport(createLeg(BUY_LEG, "leg" + index, 10));
      assertSummaryStaysReserved(Integer.toString(index), 10, 40 - 10L * index);
    }
  }

  @Test
  void oneLegThatIsBookedAgainCompletesNoLaterSummary() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    applyReport(sale);
    applyReport(purchase);
    OrderReport bust = createBust(purchase);
    applyReport(bust);
    book.advanceTime(Duration.ofSeconds(6));
    reconcileBook(createStatus("a", 10, 30), sale, purchase, bust);
    applyReport(createLeg(BUY_LEG, "again", 10));

    applySummary("2", 10, 20);
    applyReport(createLeg(SELL_LEG, "2", 10));

    assertEquals(1, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void legsWithoutSummaryDoNotCompleteLaterTrade() {
    reserveSpread(40);
    applyReport(createLeg(SELL_LEG, "1", 10));
    applyReport(createLeg(BUY_LEG, "1", 10));
    book.advanceTime(Duration.ofSeconds(6));

    assertSummaryStaysReserved("2", 10, 30);
  }

  @Test
  void listedLegsWithoutSummaryDoNotCompleteLaterTrade() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 20);
    OrderReport purchase = createLeg(BUY_LEG, "1", 20);
    book.advanceTime(Duration.ofMillis(1));
    var start = reconciler.beginStatement(BOOK);
    Statement statement = createStatement(createStatus("a", 20, 20), sale, purchase);
    book.advanceTime(Duration.ofMillis(1));
    applySummary("2", 1, 19);
    applyReport(createLeg(SELL_LEG, "2", 1));
    applyReport(createLeg(BUY_LEG, "2", 1));
    // It books the legs, and requires another statement.
    assertEquals(
        RiskStatus.STALE_STATEMENT, reconciler.applyStatement(BOOK, start, statement).status());

    assertSummaryStaysReserved("3", 10, 9);
  }

  @Test
  void legsThatAreBookedAgainAfterLoweredSummaryCompleteNoLaterSummary() {
    reserveSpread(40);
    applySummary("1", 20, 20);
    OrderReport sale = createLeg(SELL_LEG, "1", 20);
    OrderReport purchase = createLeg(BUY_LEG, "1", 20);
    applyReport(sale);
    applyReport(purchase);

    assertRebookedLegsCompleteNoLaterSummary(sale, purchase);
  }

  @Test
  @ExpectedToFail(
      value = "720: no live trade has shown that the venue reports summaries first.",
      withExceptions = AssertionError.class)
  void listedLegsThatAreBookedAgainAfterLoweredSummaryCompleteNoLaterSummary() {
    reserveSpread(40);
    OrderReport summary = createTrade("a", "1", 20).toBuilder().setSummary(2, 40).build();
    OrderReport sale = createLeg(SELL_LEG, "1", 20);
    OrderReport purchase = createLeg(BUY_LEG, "1", 20);
    book.advanceTime(Duration.ofMillis(1));
    reconcileBook(createStatus("a", 20, 20), summary, sale, purchase);

    assertRebookedLegsCompleteNoLaterSummary(sale, purchase);
  }

  private void assertRebookedLegsCompleteNoLaterSummary(OrderReport sale, OrderReport purchase) {
    applyReport(
        createAmendment(ReportType.CORRECTION, "c", "1", 10).toBuilder().setSummary(2, 40).build(),
        10,
        30);
    OrderReport saleBust = createBust(sale);
    OrderReport purchaseBust = createBust(purchase);
    applyReport(saleBust);
    applyReport(purchaseBust);
    reconcileBook(createStatus("a", 10, 30), sale, purchase, saleBust, purchaseBust);

    for (int index = 2; index <= 3; index++) {
      applyLegs("leg" + index, 10);
      assertSummaryStaysReserved(Integer.toString(index), 10, 40 - 10L * index);
    }
  }

  @Test
  void legsOfReleasedSummaryCompleteNoLaterSummary() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    book.advanceTime(Duration.ofSeconds(6));
    reconcileBook(createStatus("a", 10, 30));

    for (int index = 2; index <= 3; index++) {
      applyLegs("leg" + index, 10);
      assertSummaryStaysReserved(Integer.toString(index), 10, 40 - 10L * index);
    }
  }

  @Test
  void summaryOfSuspendedSourceLeadsIfStatementBringsNoLeg() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    reconciler.suspendBook(BOOK);
    applySummary("1", 10, 30);
    applyReport(sale);
    applyReport(purchase);
    reconcileBook(createStatus("a", 10, 30), sale, purchase);
    applyLegs("2", 10);

    applySummary("3", 10, 10);

    assertEquals(2, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void summaryAfterIdlePeriodLeadsAlthoughEarlierLegsCameFirst() {
    reserveSpread(40);
    applyLegs("1", 10);
    applySummary("1", 10, 30);
    book.advanceTime(Duration.ofSeconds(6));
    applySummary("2", 10, 20);
    applyLegs("2", 10);
    applyLegs("3", 10);

    applySummary("4", 10, 0);

    assertEquals(2, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void legsPrecedeSummaryAfterTradeIsLoweredAndBookedAgain() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 20);
    OrderReport purchase = createLeg(BUY_LEG, "1", 20);
    applyReport(sale);
    applyReport(purchase);
    applySummary("1", 20, 20);
    OrderReport saleBust = createBust(sale);
    OrderReport purchaseBust = createBust(purchase);
    applyReport(saleBust);
    applyReport(purchaseBust);
    applyLegs("again", 10);
    applyReport(
        createAmendment(ReportType.CORRECTION, "c", "1", 10).toBuilder().setSummary(2, 40).build(),
        10,
        30);
    applyLegs("2", 10);
    applySummary("2", 10, 20);
    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void legsOfLostSummaryCompleteNoLaterSummary() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    applyLegs("1", 10);
    applyLegs("2", 10);

    applySummary("3", 10, 10);

    assertEquals(2, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  @ExpectedToFail("804: a statement discards the legs, which may also lack a summary for good.")
  void statementFallsBetweenLegsAndTheirSummary() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    book.advanceTime(Duration.ofMillis(1));
    reconcileBook(createStatus("a", 0, 40), sale, purchase);

    applySummary("1", 10, 30);

    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  @ExpectedToFail("806: legs that are not executed yet look like legs that were booked earlier.")
  void statementShowsFillOfLostSummaryBeforeItsLegs() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    applyReport(sale);
    applyReport(purchase);
    WorstCases before = controls.getUsage(RiskScope.ofBook(BOOK)).worstCases();
    book.advanceTime(Duration.ofMillis(1));

    RiskStatus status = applyStatement(createStatus("a", 20, 20), sale, purchase).status();

    assertTrue(
        status != APPLIED || before.equals(controls.getUsage(RiskScope.ofBook(BOOK)).worstCases()));
  }

  @Test
  void statementsWithoutSummariesResumeTradingSpread() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    book.advanceTime(Duration.ofMillis(1));
    var start = reconciler.beginStatement(BOOK);
    Statement statement = createStatement(createStatus("a", 10, 30), sale, purchase);
    book.advanceTime(Duration.ofMillis(1));
    applySummary("2", 1, 29);
    OrderReport secondSale = createLeg(SELL_LEG, "2", 1);
    OrderReport secondPurchase = createLeg(BUY_LEG, "2", 1);
    applyReport(secondSale);
    applyReport(secondPurchase);
    reconciler.applyStatement(BOOK, start, statement);
    applySummary("3", 1, 28);
    OrderReport thirdSale = createLeg(SELL_LEG, "3", 1);
    OrderReport thirdPurchase = createLeg(BUY_LEG, "3", 1);
    applyReport(thirdSale);
    applyReport(thirdPurchase);
    book.advanceTime(Duration.ofMillis(1));

    reconcileBook(
        createStatus("a", 12, 28),
        sale,
        purchase,
        secondSale,
        secondPurchase,
        thirdSale,
        thirdPurchase);

    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void legsStillPrecedeSummariesAfterLossOfOneTradesLegs() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    book.advanceTime(Duration.ofMillis(1));
    reconciler.suspendBook(BOOK);
    applySummary("1", 10, 30);
    reconcileBook(createStatus("a", 10, 30), sale, purchase);

    applyLegs("2", 10);
    applySummary("2", 10, 20);

    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void listedLegsOfEarlierTradeCompleteNoPendingSummary(int intervalMs) {
    reserveSpread(40);
    book.advanceTime(Duration.ofMillis(1));
    var start = reconciler.beginStatement(BOOK);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    Statement statement = createStatement(createStatus("a", 10, 30), sale, purchase);
    book.advanceTime(Duration.ofMillis(1));
    applyReport(
        createTrade("a", "2", 10).toBuilder()
            .setSummary(2, 40)
            .setTimeMs(sale.timeMs() + intervalMs)
            .build(),
        20,
        20);

    reconciler.applyStatement(BOOK, start, statement);

    assertEquals(2, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
    applyLegs("2", 10);
    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void overlappingTradesKeepTheirSummariesReserved() {
    reserveSpread(40);
    applySummary("0", 1, 39);
    for (int index = 1; index <= 7; index++) {
      book.advanceTime(Duration.ofSeconds(1));
      applySummary(Integer.toString(index), 1, 39 - index);
      applyLegs(Integer.toString(index - 1), 1);
    }

    // A statement would release the last summary, whose legs the venue has not executed yet.
    assertFalse(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    applyLegs("7", 1);
    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  @ExpectedToFail("727: legs that are missing for good look like legs that trail by one trade.")
  void furtherTradesDoNotPostponeStatementForMissingLegs() {
    reserveSpread(40);
    applySummary("1", 10, 30);
    for (int index = 1; index <= 7; index++) {
      applySummary("later" + index, 1, 30 - index);
      applyLegs("later" + index, 1);
      book.advanceTime(Duration.ofSeconds(1));
    }

    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
  }

  @ParameterizedTest
  @CsvSource({"0, false", "6, false", "0, true"})
  void legsMayPrecedeSummaryAfterFollowingOneWhileNoReportIsLost(
      int idleSeconds, boolean hasStatement) {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    applySummary("1", 10, 30);
    applyReport(sale);
    applyReport(purchase);
    book.advanceTime(Duration.ofSeconds(idleSeconds));
    if (hasStatement) {
      reconcileBook(createStatus("a", 10, 30), sale, purchase);
    }
    applySummary("2", 10, 20);
    applyLegs("2", 10);

    applyLegs("3", 10);
    applySummary("3", 10, 10);

    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void legsStillPrecedeSummariesAfterStatement() {
    reserveSpread(40);
    applyLegs("1", 10);
    applySummary("1", 10, 30);
    reconcileBook(
        createStatus("a", 10, 30), createLeg(SELL_LEG, "1", 10), createLeg(BUY_LEG, "1", 10));

    applyLegs("2", 10);
    applySummary("2", 10, 20);

    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  @Test
  void legsPrecedeSummaryAfterBustOfWholeTrade() {
    reserveSpread(40);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    applyReport(sale);
    applyReport(purchase);
    applySummary("1", 10, 30);
    applyReport(createBust(sale));
    applyReport(createBust(purchase));
    applyReport(
        OrderReport.builder(ReportType.BUST, INSTRUMENT, true)
            .setOrder(ORDER_ID)
            .setExecution(TRADE_DATE, "bust", 0, 0)
            .setReferenceId("1")
            .setTimeMs(book.getWallTimeMs())
            .setSummary(2, 40)
            .build(),
        0,
        40);

    applyReport(createLeg(SELL_LEG, "2", 10));
    applyReport(createLeg(BUY_LEG, "2", 10));
    applySummary("2", 10, 30);

    assertEquals(0, book.getRecord(OrderState.OPEN_TABLE, ORDER_ID).missingLegCount());
  }

  private void assertSummaryStaysReserved(String executionId, long quantity, long leavesQuantity) {
    WorstCases before = controls.getUsage(RiskScope.ofBook(BOOK)).worstCases();
    applySummary(executionId, quantity, leavesQuantity);
    assertEquals(before, controls.getUsage(RiskScope.ofBook(BOOK)).worstCases());
  }

  @Test
  void declaredLegIsCompleteOnlyWithItsShare() {
    reserveSpread(40);
    applySummary("1", 40, 0);
    applyReport(createLeg(SELL_LEG, "1", 40).toBuilder().setLeg(0).build());
    applyReport(createLeg(BUY_LEG, "1", 10).toBuilder().setLeg(0).build());
    assertWorstCases(80, 290, 880);
    applyReport(createLeg(BUY_LEG, "2", 30).toBuilder().setLeg(0).build());
    assertWorstCases(40, -40, 840);
    assertEquals(APPLIED, reserveAmount(1));
  }

  @Test
  void legOfUnrecordedOrderFreesNoHeadroomUntilStatement() {
    grantAllowance();
    OrderReport sale = createLeg(SELL_LEG, "1", 40);
    applyReport(sale);
    assertWorstCases(40, 440, 440);
    reconcileBook(sale, createLeg(BUY_LEG, "1", 40));
    assertWorstCases(80, 0, 880);
    assertNull(book.getRecord(LegReservations.TABLE, ORDER_ID));
  }

  @Test
  void tradeProcessorKeepsDeclaredLegsReservedAfterOwnFill() {
    assertEquals(APPLIED, reserveOwnSpread());
    bookTrade(INSTRUMENT, 40);
    assertWorstCases(480, 360, 880);
    bookTrade(SELL_LEG, -40);
    assertWorstCases(80, 360, 880);
    bookTrade(BUY_LEG, 40);
    assertWorstCases(80, -80, 880);
    assertNull(book.getRecord(OpenOrder.TABLE, "own"));
    assertNull(book.getRecord(LegReservations.TABLE, "own"));
    assertFalse(getLimit().halted());
  }

  @Test
  void tradeProcessorReleasesEachBookedLeg() {
    reserveOwnSpread();
    bookTrade(BUY_LEG, 40);
    bookTrade(SELL_LEG, -30);
    assertWorstCases(180, -40, 880);
    updateBook(MODEL.getBustProcessor(), new TradeArguments(SELL_LEG, -30, 10, "1", "own"));
    assertWorstCases(480, -40, 880);
    closeOrder("own");
    assertWorstCases(440, -440, 440);
    assertNull(book.getRecord(LegReservations.TABLE, "own"));
  }

  @Test
  void acceptedQuantityReleasesLegsThatAreNeverBooked() {
    reserveOwnSpread();
    bookTrade(INSTRUMENT, 40);
    assertEquals(APPLIED, updateBook(RiskModel.ACCEPT_ORDER_QUANTITY, new IdArguments("own")));
    assertWorstCases(40, -40, 40);
  }

  @Test
  void undeclaredLegOfTradeProcessorHaltsBookPastGrossLimit() {
    changeLimits(new LimitChange().setGrossLimit(879));
    reserveOrder("own", 40, 1);
    bookTrade(INSTRUMENT, 40);
    bookTrade(BUY_LEG, 40);
    assertFalse(getLimit().halted());
    bookTrade(SELL_LEG, -40);
    assertTrue(getLimit().halted());
  }

  @Test
  void orderThatOutweighsItsClosingLegIsNotClosing() {
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(SELL_LEG, 1, 10, "1", ""));
    controls.haltScope(RiskScope.ofBook(BOOK), "test", true);
    OrderArguments order = new OrderArguments(INSTRUMENT, 11, 1, "tied").withLeg(SELL_LEG, -1);
    assertEquals(RiskStatus.REDUCE_ONLY, updateBook(RiskModel.RESERVE_ORDER, order));
  }

  @Test
  void closingSpreadPassesGrossLimitThatOnlyItsOwnAmountExceeds() {
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(BUY_LEG, -20, 11, "1", ""));
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(SELL_LEG, 20, 10, "2", ""));
    grantAllowance();
    changeLimits(new LimitChange().setGrossLimit(459));
    CheckedOrders.Request request = new CheckedOrders.Request(createSpread(20), 1, "");
    assertEquals(
        RiskStatus.ALLOWANCE_UNCONFIRMED, book.update(CheckedOrders.RESERVE, request).status());
    changeLimits(new LimitChange().setGrossLimit(460));
    assertEquals(APPLIED, book.update(CheckedOrders.RESERVE, request).status());
  }

  @Test
  void replacementScalesDeclaredLegs() {
    reserveSpread(40);
    assertEquals(LIMIT_EXCEEDED, replaceSpread(84));
    assertWorstCases(480, 400, 880);
    assertEquals(APPLIED, replaceSpread(80));
    assertWorstCases(960, 800, 1760);
  }

  @Test
  void refusedSpreadLeavesNoReservation() {
    CheckedOrders.Request request = new CheckedOrders.Request(createSpread(84), 1, "");
    assertEquals(LIMIT_EXCEEDED, book.update(CheckedOrders.RESERVE, request).status());
    assertWorstCases(0, 0, 0);
    assertNull(book.getRecord(LegReservations.TABLE, ORDER_ID));
  }

  @Test
  void reservationWithoutLegsDoesNotCoverSpread() {
    reserveOrder(ORDER_ID, 40, 1);
    CheckedOrders.Request request = new CheckedOrders.Request(createSpread(40), 1, "");
    assertEquals(RiskStatus.DUPLICATE, book.update(CheckedOrders.CHECK_AGAIN, request).status());
  }

  @Test
  void spreadIsClosingOnlyIfEachLegIs() {
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(BUY_LEG, -20, 11, "1", ""));
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(SELL_LEG, 10, 10, "2", ""));
    controls.haltScope(RiskScope.ofBook(BOOK), "test", true);
    assertEquals(RiskStatus.REDUCE_ONLY, reserveSpread(11));
    assertEquals(APPLIED, reserveSpread(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"21=0", "21=1,21=-1", "7=1", "21", "21=1,", "a=1"})
  void refusesInvalidLegs(String legs) {
    OrderArguments order = new OrderArguments(INSTRUMENT, 1, 1, "a", false, legs);
    assertThrows(IllegalArgumentException.class, () -> updateBook(RiskModel.RESERVE_ORDER, order));
  }

  @Test
  void undeclaredLegFreesNoHeadroomWhileOtherLegIsMissing() {
    reserveOrder(ORDER_ID, 40, 1);
    applySummary("1", 40, 0);
    applyReport(createLeg(SELL_LEG, "1", 40));
    assertWorstCases(40, 400, 440);
    publishMark(SELL_LEG, 12);
    assertWorstCases(40, 480, 520);
    applyReport(createLeg(BUY_LEG, "1", 40));
    assertWorstCases(-40, 40, 920);
    assertFalse(getLimit().halted());
  }

  @Test
  void bustOfOneLegFreesNoHeadroomUntilStatement() {
    reserveOrder(ORDER_ID, 40, 1);
    applySummary("1", 40, 0);
    OrderReport sale = createLeg(SELL_LEG, "1", 40);
    OrderReport purchase = createLeg(BUY_LEG, "1", 40);
    applyReport(sale);
    applyReport(purchase);
    OrderReport bust = createBust(purchase);
    applyReport(bust);
    assertWorstCases(40, 400, 840);
    reconcileBook(sale, purchase, bust, createBust(sale));
    assertWorstCases(0, 0, 0);
    assertNull(book.getRecord(OpenOrder.TABLE, ORDER_ID));
  }

  @Test
  void statementSettlesBustOfLegAfterLiveReportOfOrder() {
    reserveOrder(ORDER_ID, 40, 1);
    applySummary("1", 10, 30);
    OrderReport sale = createLeg(SELL_LEG, "1", 10);
    OrderReport purchase = createLeg(BUY_LEG, "1", 10);
    applyReport(sale);
    applyReport(purchase);
    OrderReport bust = createBust(purchase);
    applyReport(bust);
    SourceState begun = reconciler.beginStatement(BOOK);
    OrderReport status = createStatus("a", 10, 30);
    applyReport(status);
    reconciler.applyStatement(
        BOOK, begun, createStatement(status, sale, purchase, bust, createBust(sale)));
    assertWorstCases(30, 0, 30);
  }

  static Stream<LimitChange> listExceededLimits() {
    return Stream.of(
        new LimitChange().setGrossLimit(839),
        new LimitChange().setPositionLimit(BUY_LEG, 39),
        new LimitChange().setPositionLimit(SELL_LEG, 39));
  }

  @ParameterizedTest
  @MethodSource("listExceededLimits")
  void undeclaredLegsHaltBookThatTheyTakePastLimit(LimitChange change) {
    changeLimits(change);
    assertEquals(HALTED, tradeUndeclaredSpread().status());
    assertEquals(List.of(40L, -40L), List.of(getQuantity(BUY_LEG), getQuantity(SELL_LEG)));
  }

  @Test
  void undeclaredLegsHaltBookThatTheyTakePastNetLimit() {
    publishMark(BUY_LEG, 36);
    assertEquals(HALTED, tradeUndeclaredSpread().status());
  }

  @Test
  void undeclaredLegsWithinEveryLimitDoNotHalt() {
    changeLimits(
        new LimitChange().setNetLimit(40).setGrossLimit(840).setPositionLimit(BUY_LEG, 40));
    assertEquals(APPLIED, tradeUndeclaredSpread().status());
  }

  @Test
  void declaredLegsDoNotHaltAfterLowerLimit() {
    reserveSpread(40);
    changeLimits(new LimitChange().setGrossLimit(1));
    applySummary("1", 40, 0);
    applyReport(createLeg(SELL_LEG, "1", 40));
    assertEquals(APPLIED, applyReport(createLeg(BUY_LEG, "1", 40)).status());
  }

  /** Reserves a spread that belongs to no source. */
  private RiskStatus reserveOwnSpread() {
    return updateBook(
        RiskModel.RESERVE_ORDER,
        new OrderArguments(INSTRUMENT, 40, 1, "own").withLeg(BUY_LEG, 40).withLeg(SELL_LEG, -40));
  }

  private void bookTrade(long instrument, long quantity) {
    assertEquals(
        APPLIED,
        updateBook(
            MODEL.getTradeProcessor(), new TradeArguments(instrument, quantity, 10, "1", "own")));
  }

  private void grantAllowance() {
    book.update(
        BookControlProcessor.CHANGE_BOOK,
        new BookControlProcessor.Arguments(BookControlProcessor.Verification.REQUIRED));
    book.update(AllowanceProcessors.REPORT, new AllowanceBalance(1, SOURCE).createReport(40));
  }

  private ReportOutcome tradeUndeclaredSpread() {
    assertEquals(APPLIED, reserveOrder(ORDER_ID, 40, 1));
    applySummary("1", 40, 0);
    assertEquals(APPLIED, applyReport(createLeg(BUY_LEG, "1", 40)).status());
    return applyReport(createLeg(SELL_LEG, "1", 40));
  }

  private static OrderArguments createSpread(long quantity) {
    return new OrderArguments(INSTRUMENT, quantity, 1, ORDER_ID)
        .withLeg(BUY_LEG, quantity)
        .withLeg(SELL_LEG, -quantity);
  }

  private RiskStatus reserveSpread(long quantity) {
    return updateBook(RiskModel.RESERVE_ORDER, createSpread(quantity));
  }

  private RiskStatus replaceSpread(long quantity) {
    OrderArguments order = new OrderArguments(INSTRUMENT, quantity, 1, ORDER_ID);
    return book.update(CheckedOrders.REPLACE, new CheckedOrders.Request(order, 1, "", 2)).status();
  }

  private void applySummary(String executionId, long quantity, long leavesQuantity) {
    applyReport(
        createTrade("a", executionId, quantity).toBuilder().setSummary(2, 40).build(),
        40 - leavesQuantity,
        leavesQuantity);
  }

  private void applyLegs(String executionId, long quantity) {
    applyReport(createLeg(SELL_LEG, executionId, quantity));
    applyReport(createLeg(BUY_LEG, executionId, quantity));
  }

  private OrderReport createLeg(long instrument, String executionId, long quantity) {
    return OrderReport.builder(ReportType.TRADE, instrument, instrument == BUY_LEG)
        .setOrder(ORDER_ID)
        .setExecution(TRADE_DATE, executionId, quantity, 10)
        .setTimeMs(book.getWallTimeMs())
        .setLeg(40)
        .build();
  }

  private OrderReport createBust(OrderReport leg) {
    book.advanceTime(Duration.ofMillis(1));
    return OrderReport.builder(ReportType.BUST, leg.instrument(), leg.buy())
        .setOrder(ORDER_ID)
        .setExecution(TRADE_DATE, "bust", 0, 0)
        .setReferenceId(leg.executionId())
        .setTimeMs(book.getWallTimeMs())
        .setLeg(40)
        .build();
  }

  private void publishMark(long instrument, long price) {
    updateBook(RiskModel.MARK, new MarkArguments(instrument, price, 1));
  }

  private void changeLimits(LimitChange change) {
    controls.changeLimits(RiskScope.ofBook(BOOK), change);
  }

  /** These are what the book adds to the sums of its desk and the firm. */
  private void assertWorstCases(long longAmount, long shortAmount, long grossAmount) {
    assertEquals(
        new WorstCases(longAmount, shortAmount, grossAmount),
        controls.getUsage(RiskScope.ofBook(BOOK)).worstCases());
  }
}
