package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.STALE_STATEMENT;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a statement must list, and from when the next one starts. */
class StatementCheckTest extends BookFixture {
  @BeforeEach
  void reconcileEmptyBook() {
    applyMark(1, 1);
    reconcileBook();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatRenamesBookedTradeBooksNothing(boolean wasListed) {
    OrderReport trade = createTrade("a", "710025000123", 500);
    applyReport(trade, 500, 0);
    if (wasListed) {
      reconcileBook(trade);
    }
    assertEquals(UNRECONCILED, applyFile(renameExecution(trade)));
    assertEquals(500, getQuantity(INSTRUMENT));
    assertEquals(APPLIED, applyFile(trade));
    assertHeadroom(500);
  }

  @Test
  void twoStatementsThatEachRenameOneTradeBookNothing() {
    OrderReport first = createTrade("a", "1", 10);
    OrderReport second = createTrade("b", "2", 20);
    applyReport(first, 10, 0);
    applyReport(second, 20, 0);
    assertEquals(UNRECONCILED, applyStatement(first, renameExecution(second)).status());
    assertEquals(UNRECONCILED, applyStatement(renameExecution(first), second).status());
    assertEquals(30, getQuantity(INSTRUMENT));
  }

  @Test
  void statementDoesNotDoubleTradeThatFileHasRenamed() {
    OrderReport lost = createTrade("a", "1", 500);
    assertEquals(APPLIED, applyFile(renameExecution(lost)));
    assertEquals(UNRECONCILED, applyStatement(lost).status());
    assertEquals(500, getQuantity(INSTRUMENT));
  }

  @Test
  void fileThatRenamesBustedTradeReversesNothing() {
    OrderReport trade = createTrade("a", "1", 500);
    reconcileBook(trade);
    OrderReport bust = createAmendment(ReportType.BUST, "2", "1", 500);
    applyReport(bust, 0, 0);
    assertEquals(UNRECONCILED, applyFile(bust.toBuilder().setReferenceId("1.0").build()));
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @Test
  void fileMayStartAfterTradesOfEarlierFile() {
    assertEquals(APPLIED, applyFile(createTrade("a", "1", 10)));
    assertEquals(APPLIED, applyFile(createTrade("a", "2", 20)));
    assertHeadroom(970);
  }

  @Test
  void contradictingEntryKeepsOtherEntriesFromBeingBooked() {
    OrderReport trade = createTrade("a", "1", 10);
    OrderReport unknown = createAmendment(ReportType.CORRECTION, "3", "2", 5);
    assertEquals(UNRECONCILED, applyStatement(trade, unknown).status());
    assertEquals(
        UNRECONCILED,
        applyStatement(trade, createStatus("b", 0, 10), createStatus("b", 0, 80)).status());
    assertEquals(0, getQuantity(INSTRUMENT));
    assertOpenAmounts(0, 0);
  }

  @Test
  void sourceCannotReportOrderOfSourceWithLongerName() {
    createReconciler(SOURCE + "/SUB").suspendBook(BOOK);
    assertThrows(IllegalArgumentException.class, () -> applyReport(createStatus("SUB/a", 0, 1)));
  }

  @Test
  void nextStatementListsTradeThatWasReportedLateDuringThisOne() {
    SourceState begun = reconciler.beginStatement(BOOK);
    long timeMs = book.getWallTimeMs() - 600_000;
    applyReport(createTrade("a", "1", 10).toBuilder().setTimeMs(timeMs).build(), 10, 0);
    assertEquals(APPLIED, reconciler.applyStatement(BOOK, begun, createStatement()).status());
    assertEquals(timeMs, reconciler.beginStatement(BOOK).fromMs());
  }

  @Test
  void laterStatementCreditsTradeThatFileListedWithoutOrder() {
    reserveOrder(SOURCE + "/a", 500, 1);
    reconciler.suspendBook(BOOK);
    OrderReport trade = createTrade("a", "1", 100);
    OrderReport order = createStatus("a", 100, 400);
    assertEquals(UNRECONCILED, applyFile(order, trade.toBuilder().setOrder("").build()));
    assertEquals(APPLIED, applyFile(order, trade));
    assertHeadroom(500);
  }

  @Test
  void fillsThatTrailStatementSuspendNothing() {
    reserveOrder(SOURCE + "/a", 100, 1);
    SourceState begun = reconciler.beginStatement(BOOK);
    OrderReport first = createTrade("a", "1", 10);
    OrderReport order = createStatus("a", 10, 90);
    OrderReport second = createTrade("a", "2", 10);
    OrderReport third = createTrade("a", "3", 10);
    applyReport(first, 10, 90);
    reconciler.applyStatement(BOOK, begun, createStatement(order, first, second, third));
    assertFalse(applyReport(second, 20, 80).needsStatement());
    assertFalse(applyReport(third, 30, 70).needsStatement());
    assertHeadroom(900);
  }

  @Test
  void sourceThatIsRegisteredAgainAsksForCorrectionsBeforeCutoff() {
    long cursorMs = reconciler.getState(BOOK).fromMs();
    applyReport(createTrade("a", "1", 900), 900, 0);
    updateBook(RiskModel.SET_SUSPENDED, new SuspensionArguments(SOURCE, false));
    assertFalse(reconciler.isRegistered(BOOK));
    assertHeadroom(100);
    setCutoff(Duration.ZERO);
    assertEquals(cursorMs, reconciler.beginStatement(BOOK).fromMs());
  }

  @Test
  void bustOfQuantityThatTradeInFileNeverHadHalts() {
    OrderReport trade = createTrade("a", "1", 900);
    reconcileBook(trade);
    setCutoff(Duration.ZERO);
    OrderReport bust = createAmendment(ReportType.BUST, "3", "1", 100);
    assertTrue(applyReport(bust, 0, 0).needsStatement());
    assertEquals(HALTED, applyStatement(bust).status());
  }

  /** A missed correction halts, because the row has no time for the quantity that was busted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statementRepeatsBustOfCorrectedTradeThatRelease4HasBooked(boolean hasMissedCorrection) {
    applyMark(1, 1);
    reconcileBook();
    OrderReport trade = createTrade("a", "1", 10);
    OrderReport missed = createAmendment(ReportType.CORRECTION, "4", "1", 8);
    OrderReport correction = createAmendment(ReportType.CORRECTION, "2", "1", 6);
    applyReport(trade, 10, 0);
    applyReport(correction, 6, 0);
    setCutoff(Duration.ZERO);
    OrderReport bust = createAmendment(ReportType.BUST, "3", "1", 6);
    applyReport(bust, 0, 0);
    removeVersions();

    if (hasMissedCorrection) {
      assertEquals(HALTED, applyStatement(trade, missed, correction, bust).status());
      return;
    }
    for (int count = 0; count < 2; count++) {
      reconcileBook(trade, correction, bust);
      assertHeadroom(LIMIT);
    }
  }

  @Test
  void statementRepeatsResentBustOfCorrectedTradeThatRelease4HasBooked() {
    applyMark(1, 1);
    reconcileBook();
    OrderReport trade = createTrade("a", "1", 10);
    OrderReport correction = createAmendment(ReportType.CORRECTION, "2", "1", 6);
    applyReport(trade, 10, 0);
    applyReport(correction, 6, 0);
    setCutoff(Duration.ZERO);
    OrderReport bust = createAmendment(ReportType.BUST, "3", "1", 6);
    applyReport(bust, 0, 0);
    removeVersions();
    applyReport(bust, 0, 0);

    assertEquals(APPLIED, applyStatement(trade, correction, bust).status());
  }

  private void removeVersions() {
    runInBook(context ->
        context
            .getRow(BookUpgradeTest.TRADES, SOURCE + "/" + TRADE_DATE + "/1")
            .setBytes(TradeProcessors.VERSIONS, new byte[0], 0, 0));
  }

  @Test
  void fileOfVenueWhoseClockIsAheadMustFollowSuspension() {
    long venueTimeMs = book.getWallTimeMs() + 2000;
    applyReport(createStatus("a", 0, 100).toBuilder().setTimeMs(venueTimeMs).build());
    book.advanceTime(Duration.ofSeconds(1));
    reconciler.suspendBook(BOOK);
    assertEquals(
        STALE_STATEMENT,
        reconciler.applyPastStatement(BOOK, venueTimeMs - 1, List.of(), List.of()).status());
  }

  @Test
  void statementBetweenAmendmentsOfLegsResumesNothing() {
    OrderReport buy = createTrade("a", "1", 100).toBuilder().setLeg(0).build();
    reconcileBook(buy);
    long cursorMs = book.getWallTimeMs();
    OrderReport bust =
        createAmendment(ReportType.BUST, "2", "1", 100).toBuilder().setLeg(0).build();
    Statement statement = new Statement(cursorMs, List.of(), List.of(bust));
    assertEquals(
        STALE_STATEMENT,
        reconciler.applyStatement(BOOK, reconciler.beginStatement(BOOK), statement).status());
    assertEquals(
        APPLIED,
        reconciler.applyStatement(BOOK, reconciler.beginStatement(BOOK), statement).status());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void statementBetweenLegsLeavesBookUnreconciledUntilTimeout(boolean isFirstLegLive) {
    OrderReport order = createStatus("a", 0, 100).toBuilder().setSummary(2, 0).build();
    OrderReport leg = createTrade("a", "1", 100).toBuilder().setLeg(0).build();
    if (isFirstLegLive) {
      applyReport(order);
      applyReport(leg);
    }
    reconcileBook(leg, order);
    assertEquals(UNRECONCILED, reserveAmount(1));
    book.advanceTime(Duration.ofSeconds(6));
    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    reconcileBook(leg, order);
    assertHeadroom(800);
  }

  @Test
  void fileStartsLeaseUnlessWriterHasSuspendedSourceLast() {
    assertEquals(APPLIED, applyFile());
    book.advanceTime(Reconciler.LEASE_DURATION);
    assertEquals(UNRECONCILED, reserveAmount(1));
    reconciler.suspendBook(BOOK);
    assertEquals(APPLIED, applyFile());
    book.advanceTime(Reconciler.LEASE_DURATION);
    assertHeadroom(LIMIT);
  }

  @Test
  void statementAfterLossStartsAtCutoff() {
    setCutoff(Duration.ofHours(1));
    long cutoffMs = reconciler.getState(BOOK).cutoffMs();
    reconcileBook();
    book.createBackup().run();
    assertEquals(cutoffMs, reconciler.beginStatement(BOOK).fromMs());
  }

  @Test
  void firstLimitHaltsBookInWhichTwoSourcesHaveReportedOneTrade() {
    book.putRecord(BookLimit.TABLE, BookLimit.KEY, null);
    OrderReport trade = createTrade("a", "1", 40);
    applyReport(trade, 40, 0);
    createReconciler("copy").applyReport(BOOK, trade.toBuilder().setOrder("copy/a").build());
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(LIMIT));
    assertTrue(getLimit().halted());
  }

  @Test
  void fileOutlastsStatementThatGatewayBeginsDuringIt() {
    AtomicInteger updateCount = new AtomicInteger();
    Grid grid =
        book.createGrid(() -> {
          if (updateCount.incrementAndGet() == 2) {
            reconciler.beginStatement(BOOK);
          }
        });
    assertEquals(
        APPLIED,
        new Reconciler(grid, MODEL, SOURCE)
            .applyPastStatement(BOOK, book.getWallTimeMs(), List.of(), List.of())
            .status());
  }

  @Test
  void entryOfEndedOrderDoesNotReplaceNewOrderWithItsIds() {
    SourceState begun = reconciler.beginStatement(BOOK);
    Statement statement = createStatement(createStatus("a", 0, 20));
    applyReport(createReport(ReportType.DELAYED_STATUS, "a").build(), 0, 30);
    reconciler.applyStatement(BOOK, begun, statement);
    assertHeadroom(970);
  }

  @Test
  void bustThatNamesUnknownCorrectionIsBookedOnce() {
    OrderReport trade = createTrade("a", "1", 900);
    OrderReport correction = createAmendment(ReportType.CORRECTION, "2", "1", 800);
    setCutoff(Duration.ZERO);
    OrderReport bust = createAmendment(ReportType.BUST, "3", "2", 800);
    reconcileBook(bust);
    for (int count = 0; count < 2; count++) {
      reconcileBook(trade, correction, bust);
      assertEquals(-800, getQuantity(INSTRUMENT));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void amendmentWithOtherIdInStatementKeepsItsIndexAmongEqualTimes(boolean isLiveFirst) {
    OrderReport trade = createTrade("a", "1", 900);
    applyReport(trade, 900, 0);
    OrderReport live = createAmendment(ReportType.CORRECTION, "2", "1", 90);
    OrderReport first = live.toBuilder().setExecution(TRADE_DATE, "1#1", 90, 1).build();
    OrderReport second = live.toBuilder().setExecution(TRADE_DATE, "1#2", 900, 1).build();
    if (!isLiveFirst) {
      reconcileBook(trade, first, second);
    }
    applyReport(live, 90, 0);
    reconcileBook(trade, first, second);
    assertEquals(900, getQuantity(INSTRUMENT));
  }

  @Test
  void correctionWithOtherIdMatchesItsCopyAndItsEntryInFile() {
    OrderReport trade = createTrade("a", "1", 900);
    OrderReport correction = createAmendment(ReportType.CORRECTION, "2", "1", 800);
    reconcileBook(trade, renameExecution(correction));
    assertEquals(
        RiskStatus.DUPLICATE, applyReport(correction.toBuilder().setCopy(true).build()).status());
    assertEquals(APPLIED, applyFile(trade, correction, createTrade("b", "3", 10)));
    assertHeadroom(190);
  }

  @Test
  void summaryWhoseLegsPrecededItsOrderDoesNotStayReserved() {
    OrderReport buy = createTrade("a", "1", 100).toBuilder().setLeg(0).build();
    OrderReport sale = createSellingLeg(buy);
    applyReport(buy);
    applyReport(sale);
    SourceState begun = reconciler.beginStatement(BOOK);
    applyReport(createTrade("a", "1", 100).toBuilder().setSummary(2, 0).build(), 100, 0);
    reconciler.applyStatement(BOOK, begun, createStatement(buy, sale));
    book.advanceTime(Duration.ofSeconds(6));
    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    reconcileBook();
    assertHeadroom(LIMIT);
  }

  @Test
  void statementBeforeBustOfSecondLegResumesNothing() {
    OrderReport[] entries = bustFirstLeg();
    assertEquals(UNRECONCILED, reserveAmount(1));
    OrderReport bust =
        createSellingLeg(entries[2]).toBuilder()
            .setType(ReportType.BUST)
            .setExecution(TRADE_DATE, "3", 100, 1)
            .setReferenceId("1")
            .build();
    applyReport(bust);
    reconcileBook(entries[0], entries[1], entries[2], bust);
    assertHeadroom(LIMIT);
  }

  @Test
  void bustOfOneLegAloneResumesAfterTimeoutAndStatement() {
    OrderReport[] entries = bustFirstLeg();
    book.advanceTime(Duration.ofSeconds(6));
    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    reconcileBook(entries);
    assertEquals(-100, getQuantity(INSTRUMENT));
    assertEquals(APPLIED, reserveAmount(1));
  }

  @Test
  @ExpectedToFail("A venue may also bust one leg alone, and no report says which it does.")
  void grantsNothingBeforeBustOfSecondLegThatIsMinutesLate() {
    OrderReport[] entries = bustFirstLeg();
    book.advanceTime(Duration.ofMinutes(2));
    applyStatement(entries);
    assertEquals(UNRECONCILED, reserveAmount(1));
  }

  /** Returns the entries of the statement that has followed the bust: both legs, and that bust. */
  private OrderReport[] bustFirstLeg() {
    OrderReport buy = createTrade("a", "1", 100).toBuilder().setLeg(0).build();
    OrderReport sale = createSellingLeg(buy);
    reconcileBook(buy, sale);
    OrderReport bust =
        createAmendment(ReportType.BUST, "2", "1", 100).toBuilder().setLeg(0).build();
    applyReport(bust);
    reconcileBook(buy, sale, bust);
    return new OrderReport[] {buy, sale, bust};
  }

  private static OrderReport createSellingLeg(OrderReport buy) {
    return OrderReport.builder(ReportType.TRADE, INSTRUMENT, false)
        .setOrder(buy.orderId())
        .setVenueOrderId("a")
        .setExecution(TRADE_DATE, "1", 100, 1)
        .setTimeMs(buy.timeMs())
        .setLeg(0)
        .build();
  }

  private static OrderReport renameExecution(OrderReport trade) {
    return trade.toBuilder()
        .setExecution(TRADE_DATE, trade.executionId() + ".0", trade.tradeQuantity(), 1)
        .build();
  }

  private RiskStatus applyFile(OrderReport... entries) {
    book.advanceTime(Duration.ofMillis(1));
    Statement statement = createStatement(entries);
    return reconciler
        .applyPastStatement(BOOK, book.getWallTimeMs(), statement.orders(), statement.executions())
        .status();
  }
}
