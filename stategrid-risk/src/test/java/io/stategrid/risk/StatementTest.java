package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.STALE_STATEMENT;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTest extends BookFixture {
  @BeforeEach
  void reconcileEmptyBook() {
    applyMark(1, 1);
    reconcileBook();
  }

  @Test
  void doesNotBookLostTradeThatCorrectedQuantityIncludes() {
    OrderReport lost = createTrade("a", "1", 30);
    book.advanceTime(Duration.ofSeconds(1));
    book.update(RiskModel.CORRECT_QUANTITY, new QuantityArguments(INSTRUMENT, 0, 30));
    reconcileBook(lost, createTrade("a", "2", 5));
    assertEquals(35, getQuantity(INSTRUMENT));
  }

  @Test
  void doesNotBookLostTradeThatNewPositionOfTradedBookIncludes() {
    book.update(MODEL.getTradeProcessor(), new TradeArguments(INSTRUMENT + 1, 1, 1, "other", ""));
    OrderReport lost = createTrade("a", "1", 30);
    book.advanceTime(Duration.ofSeconds(1));
    importPosition(30, 1);
    reconcileBook(lost, createTrade("a", "2", 5));
    assertEquals(35, getQuantity(INSTRUMENT));
  }

  @Test
  void resumesOnlyAfterLastUpdateWhereverItsSenderFails() {
    reserveOrder(SOURCE + "/unsent", 500, 1);
    Statement statement =
        createStatement(
            createTrade("a", "1", 30),
            createTrade("a", "2", 20),
            createAmendment(ReportType.BUST, "3", "1", 30),
            createStatus("a", 20, 80));
    Runnable restoreBackup = book.createBackup();
    for (int updateCount = 0; updateCount < 7; updateCount++) {
      restoreBackup.run();
      confirmLoss();
      SourceState begun = reconciler.beginStatement(BOOK);
      AtomicInteger remainingCount = new AtomicInteger(updateCount);
      Reconciler failing =
          new Reconciler(
              book.createGrid(() -> {
                if (remainingCount.getAndDecrement() == 0) {
                  throw new GridException("the update has failed");
                }
              }),
              MODEL,
              SOURCE);
      assertThrows(GridException.class, () -> failing.applyStatement(BOOK, begun, statement));
      assertEquals(UNRECONCILED, reserveAmount(1));
      for (int attempt = 0; attempt < 2; attempt++) {
        assertEquals(APPLIED, reconciler.applyStatement(BOOK, begun, statement).status());
        assertEquals(20, getQuantity(INSTRUMENT));
        assertHeadroom(900);
      }
    }
  }

  @Test
  void suspensionDuringStatementOutlastsIt() {
    SourceState begun = reconciler.beginStatement(BOOK);
    reconciler.suspendBook(BOOK);
    assertEquals(
        STALE_STATEMENT,
        reconciler.applyStatement(BOOK, begun, createStatement(createTrade("a", "1", 5))).status());
    assertEquals(5, getQuantity(INSTRUMENT));
    assertEquals(UNRECONCILED, reserveAmount(1));
  }

  @Test
  void statementOfReplacedWriterReleasesNothing() {
    Reconciler zombie = createReconciler(SOURCE);
    SourceState begun = zombie.beginStatement(BOOK);
    reconcileBook(createStatus("a", 0, 100), createStatus("b", 0, 100));
    assertEquals(
        STALE_STATEMENT,
        zombie.applyStatement(BOOK, begun, createStatement(createStatus("a", 0, 1))).status());
    assertHeadroom(800);
  }

  @Test
  void liveReportOvertakesStatement() {
    SourceState begun = reconciler.beginStatement(BOOK);
    Statement statement = createStatement(createStatus("a", 0, 100));
    applyReport(createStatus("a", 0, 300));
    applyReport(createStatus("b", 0, 50));
    reconciler.applyStatement(BOOK, begun, statement);
    assertHeadroom(650);
  }

  @Test
  void eachSourceNeedsItsStatementAndKeepsItsOrders() {
    Reconciler other = createReconciler(SOURCE + "/SUB");
    SourceState begun = other.beginStatement(BOOK);
    other.applyReport(BOOK, createStatus("SUB/a", 0, 100));
    applyReport(createStatus("b", 0, 50));
    assertEquals(List.of(SOURCE + "/b"), applyStatement().releasedOrderIds());
    assertEquals(UNRECONCILED, reserveAmount(1));
    other.applyStatement(BOOK, begun, createStatement());
    reserveOrder("application", 10, 1);
    reconcileBook();
    assertHeadroom(890);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void statementStartsAtCursorWhileTradesAreRetained(int retentionDays) {
    book.setExecutionRetention(Duration.ofDays(retentionDays));
    long cursorMs = reconciler.getState(BOOK).fromMs();
    book.advanceTime(Duration.ofDays(10));
    long cutoffMs = book.getWallTimeMs();
    book.putRecord(ImportCutoff.TABLE, ImportCutoff.KEY, new ImportCutoff(cutoffMs, cutoffMs, 1));
    assertEquals(retentionDays < 10 ? cutoffMs : cursorMs, reconciler.getState(BOOK).fromMs());
  }

  @Test
  void acceptedLossSuspendsAndRestoresCursor() {
    long cursorMs = reconciler.getState(BOOK).fromMs();
    Runnable restoreBackup = book.createBackup();
    OrderReport trade = createTrade("a", "1", 900);
    reconcileBook(trade);
    restoreBackup.run();
    confirmLoss();
    assertEquals(UNRECONCILED, reserveAmount(1));
    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    assertEquals(cursorMs, reconciler.getState(BOOK).fromMs());
    reconcileBook(trade);
    assertHeadroom(100);
  }

  @Test
  void statementDoesNotResumeBookThatHasLostImport() {
    Runnable restoreBackup = book.createBackup();
    for (int lossCount = 1; lossCount <= 2; lossCount++) {
      importPosition(300, 1);
      restoreBackup.run();
      reconcileBook();
      confirmBook(true);
      assertEquals(UNRECONCILED, reserveAmount(LIMIT));
      importPosition(300, 1);
      confirmLoss();
      assertEquals(APPLIED, reserveAmount(1));
    }
  }

  @Test
  void refusesFromFailureOfSourcesMemberUntilItsNextRenewal() {
    book.setMemberUptimeMs(-1);
    assertEquals(UNRECONCILED, reserveOrder("a", 1, 1));
    book.advanceTime(Duration.ofSeconds(3));
    book.setMemberUptimeMs(100);
    assertEquals(UNRECONCILED, reserveAmount(1));

    assertFalse(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    assertHeadroom(LIMIT);
  }

  @Test
  void refusesDuringLagOfSourceAndNeedsNoStatement() {
    reconciler.submitLag(BOOK, true).join();
    assertFalse(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    createReconciler(SOURCE).submitLag(BOOK, false).join();
    assertEquals(UNRECONCILED, reserveAmount(1));
    reconcileBook();
    assertEquals(UNRECONCILED, reserveOrder("a", 1, 1));
    reconciler.submitLag(BOOK, false).join();
    assertHeadroom(LIMIT);
  }

  @Test
  void repeatedNoticeOfLagExtendsLease() {
    for (int index = 0; index < 3; index++) {
      reconciler.submitLag(BOOK, true).join();
      book.advanceTime(Reconciler.LEASE_DURATION.minusSeconds(5));
      assertEquals(UNRECONCILED, reserveAmount(1));
    }
    reconciler.submitLag(BOOK, false).join();
    assertHeadroom(LIMIT);
  }

  @Test
  void noOtherNoticeExtendsLease() {
    reconciler.renewLeases(List.of(BOOK));
    book.advanceTime(Reconciler.LEASE_DURATION.minusMillis(1));
    reconciler.submitLag(BOOK, false).join();
    reconciler.submitLag(BOOK, true).join();
    createReconciler(SOURCE).submitLag(BOOK, true).join();
    book.advanceTime(Duration.ofMillis(1));
    assertTrue(reconciler.submitLag(BOOK, true).join().getValueOrThrow().needsStatement());
  }

  @Test
  void delayedStepDoesNotEndLaterLag() {
    reconciler.submitLag(BOOK, true).join();
    reconciler.submitLag(BOOK, false).join();
    reconciler.submitLag(BOOK, true).join();
    long writerId = book.getRecord(BookSource.TABLE, SOURCE).writerId();
    book.update(
        MODEL.getSourceProcessor(),
        new SourceStep(SourceStep.Kind.RENEW, SOURCE, writerId, 0, 0, "", 0, 2));
    assertEquals(UNRECONCILED, reserveAmount(1));
  }

  @Test
  void renewalRepeatsEndOfLagThatLossHasRemoved() {
    reconciler.submitLag(BOOK, true).join();
    Runnable acceptLoss = book.createBackup();
    reconciler.submitLag(BOOK, false).join();
    acceptLoss.run();
    confirmLoss();
    reconcileBook();
    assertEquals(UNRECONCILED, reserveAmount(1));
    reconciler.renewLeases(List.of(BOOK));
    assertHeadroom(LIMIT);
  }

  @Test
  void lagEndsWithItsWriterOrItsSource() {
    reconciler.submitLag(BOOK, true).join();
    Reconciler successor = createReconciler(SOURCE);
    successor.applyStatement(BOOK, successor.beginStatement(BOOK), createStatement());
    assertHeadroom(LIMIT);
    successor.submitLag(BOOK, true).join();
    assertEquals(UNRECONCILED, reserveAmount(1));
    updateBook(RiskModel.SET_SUSPENDED, new SuspensionArguments(SOURCE, false));
    assertHeadroom(LIMIT);
  }

  @Test
  void expiredLeaseNeedsStatement() {
    for (int index = 0; index < 3; index++) {
      reconciler.renewLeases(List.of(BOOK));
      book.advanceTime(Reconciler.LEASE_DURATION.minusMillis(1));
      assertHeadroom(LIMIT);
    }
    createReconciler(SOURCE).renewLeases(List.of(BOOK));
    book.advanceTime(Duration.ofMillis(1));
    assertEquals(UNRECONCILED, reserveOrder("a", 1, 1));
    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    updateBook(RiskModel.SET_SUSPENDED, new SuspensionArguments(SOURCE, false));
    assertHeadroom(LIMIT);
  }

  @Test
  void statementThatOmitsBookedTradeSettlesOnlyAfterCutoff() {
    applyReport(createTrade("a", "1", 10), 10, 0);
    assertEquals(UNRECONCILED, applyStatement().status());
    setCutoff(Duration.ZERO);
    reconcileBook();
  }

  @Test
  void statementThatOmitsFillOfReservedOrderSettlesOnlyAfterCutoff() {
    reserveOrder(SOURCE + "/a", 100, 1);
    assertEquals(UNRECONCILED, applyStatement(createStatus("a", 40, 60)).status());
    assertEquals(UNRECONCILED, applyStatement().status());
    assertOpenAmounts(40, 0);
    setCutoff(Duration.ZERO);
    reconcileBook();
    assertOpenAmounts(0, 0);
  }

  @Test
  void acceptedOrderQuantitySettlesOmittedFill() {
    IdArguments order = new IdArguments(SOURCE + "/a");
    reserveOrder(order.id(), 100, 1);
    assertEquals(UNRECONCILED, applyStatement(createStatus("a", 100, 0)).status());
    assertEquals(APPLIED, updateBook(RiskModel.ACCEPT_ORDER_QUANTITY, order));
    assertEquals(RiskStatus.UNKNOWN_ORDER, updateBook(RiskModel.ACCEPT_ORDER_QUANTITY, order));
    reconcileBook();
    assertHeadroom(LIMIT);
  }

  @Test
  void settlesOrderWhoseFillsPrecedeEveryStatement() {
    reconcileBook(createStatus("a", 40, 60));
    OrderReport trade = createTrade("a", "1", 10);
    assertFalse(applyReport(trade, 50, 50).needsStatement());
    reconcileBook(trade, createStatus("a", 50, 50));
    assertHeadroom(940);
  }

  @Test
  void executionBeforeCutoffChangesOnlyItsOrder() {
    reserveOrder(SOURCE + "/a", 100, 1);
    OrderReport trade = createTrade("a", "1", 40);
    importPosition(40, 1);
    setCutoff(Duration.ZERO);
    applyReport(trade, 40, 60);
    assertHeadroom(900);
    applyReport(createAmendment(ReportType.BUST, "2", "1", 0), 0, 60);
    assertHeadroom(940);
  }

  @Test
  void positionThatIsLoadedDuringSuspensionIncludesOnlyItsOwnLostTrades() {
    reconciler.suspendBook(BOOK);
    OrderReport loadedTrade = createTrade("a", "1", 40);
    OrderReport otherTrade =
        OrderReport.builder(ReportType.TRADE, OTHER_INSTRUMENT, true)
            .setExecution(TRADE_DATE, "2", 5, 1)
            .setTimeMs(loadedTrade.timeMs())
            .build();
    book.advanceTime(Duration.ofMillis(1));
    importPosition(40, 1);
    reconcileBook(loadedTrade, otherTrade);
    updateBook(RiskModel.MARK, new MarkArguments(OTHER_INSTRUMENT, 1, 1));
    assertHeadroom(955);
  }

  @Test
  void amendmentThatFileMayIncludeHalts() {
    reconcileBook(createTrade("a", "1", 40));
    book.advanceTime(Duration.ofSeconds(2));
    OrderReport bust = createAmendment(ReportType.BUST, "2", "1", 40);
    setCutoff(Duration.ofSeconds(1));
    assertEquals(HALTED, applyStatement(bust).status());
    assertEquals(HALTED, reserveAmount(1));
  }

  @Test
  void tradeInFileCanBeBustedButNotCorrected() {
    importPosition(40, 1);
    setCutoff(Duration.ZERO);
    reconcileBook(createAmendment(ReportType.BUST, "3", "1", 30));
    assertHeadroom(990);
    assertEquals(
        UNRECONCILED, applyStatement(createAmendment(ReportType.CORRECTION, "4", "2", 5)).status());
  }

  @Test
  void doesNotBookExpiredExecutionAgain() {
    OrderReport trade = createTrade("a", "1", 40);
    reconcileBook(trade);
    book.advanceTime(Duration.ofDays(8));
    assertEquals(UNRECONCILED, applyStatement(trade).status());
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void sourceThatWasRemovedDoesNotBookExpiredExecutionAgain() {
    OrderReport trade = createTrade("a", "1", 40);
    reconcileBook(trade);
    book.advanceTime(Duration.ofDays(8));
    updateBook(RiskModel.SET_SUSPENDED, new SuspensionArguments(SOURCE, false));
    RiskStatus status = applyStatement(trade).status();
    assertEquals(40, getQuantity(INSTRUMENT));
    assertEquals(UNRECONCILED, status);
  }

  @Test
  void fileMustFollowSuspensionAndKeepsLaterReports() {
    book.advanceTime(Duration.ofSeconds(1));
    reconciler.suspendBook(BOOK);
    long asOfMs = book.getWallTimeMs();
    applyReport(createTrade("a", "1", 10), 10, 90);
    reconciler.beginStatement(BOOK);
    Reconciler operator = createReconciler(SOURCE);
    assertEquals(
        STALE_STATEMENT,
        operator.applyPastStatement(BOOK, asOfMs - 1, List.of(), List.of()).status());
    assertEquals(APPLIED, operator.applyPastStatement(BOOK, asOfMs, List.of(), List.of()).status());
    applyReport(createStatus("a", 10, 40));
    assertHeadroom(950);
  }
}
