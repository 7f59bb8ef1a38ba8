package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.Allowance.State;
import io.stategrid.risk.AllowanceProcessors.Reply;
import io.stategrid.risk.AllowanceProcessors.Report;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder with a verified allowance of 100, whose updates the test delays and repeats. */
class AllowanceProcessorsTest extends BookFixture {
  private static final long HOLDER_ID = 5;

  private final AllowanceBalance balance = new AllowanceBalance(HOLDER_ID, SOURCE);
  private final AllowanceControls controls = new AllowanceControls(book.createGrid(() -> {}));
  private Runnable lossOfAllowance;
  private Report firstReport;

  @BeforeEach
  void obtainAllowance() {
    applyMark(1, 1);
    book.update(
        BookControlProcessor.CHANGE_BOOK,
        new BookControlProcessor.Arguments(BookControlProcessor.Verification.REQUIRED));
    lossOfAllowance = book.createBackup();
    firstReport = balance.createReport(100);
    sendReport(firstReport);
    balance.settleRefill(true);
  }

  @Test
  void repeatedAndLateReportsChangeNothing() {
    acceptOrder("a", 30);
    balance.returnExcess(50);
    Report late = balance.createReport(0);
    acceptOrder("b", -10);
    sendReport(balance.createReport(0));
    for (Report report : List.of(late, firstReport, late)) {
      book.update(AllowanceProcessors.REPORT, report);
      assertAmounts(40, 30, 10);
    }
    assertFalse(balance.tryCharge(INSTRUMENT, 41, 1, "c", 41, 0));
  }

  @Test
  void grantsOnlyHeadroomAndNothingDuringHalt() {
    applyTrade("1", "", -850, 1);
    updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    assertEquals(100, sendReport(balance.createReport(80)).grantedTotal());
    updateBook(RiskModel.SET_HALTED, new HaltArguments(false));
    assertEquals(150, sendReport(balance.createReport(80)).grantedTotal());
  }

  @Test
  void finalReportFreesRestAndRejectsLateGrant() {
    acceptOrder("a", 30);
    Report lateGrant = balance.createReport(50);
    balance.stopOrders();
    assertEquals(State.ENDED, sendReport(balance.createReport(0)).state());
    assertEquals(State.ENDED, book.update(AllowanceProcessors.REPORT, lateGrant).state());
    assertAmounts(0, 30, 0);
  }

  @Test
  void finalReportFollowsAllRecordsWithLongestIds() {
    for (int index = 0; index < 50; index++) {
      acceptOrder("%200d".formatted(index), 1);
    }
    balance.stopOrders();
    assertEquals(State.ACTIVE, sendReport(balance.createReport(0)).state());
    assertEquals(State.ENDED, sendReport(balance.createReport(0)).state());
    assertAmounts(0, 50, 0);
  }

  @Test
  void fillsAndClosesMayOvertakeRecords() {
    for (String orderId :
        List.of("partial", "filled", "closed", "partialAndClosed", "closedFirst")) {
      acceptOrder(orderId, 10);
    }
    applyTrade("1", "partial", 4, 1);
    applyTrade("2", "filled", 10, 1);
    closeOrder("closed");
    applyTrade("3", "partialAndClosed", 1, 1);
    closeOrder("partialAndClosed");
    closeOrder("closedFirst");
    applyTrade("4", "closedFirst", 1, 1);
    sendReport(balance.createReport(0));
    assertAmounts(50, 6, 0);
  }

  @Test
  void venueReportMayOvertakeRecord() {
    reconcileBook();
    acceptOrder(SOURCE + "/a", 10);
    acceptOrder(SOURCE + "/b", 20);
    applyReport(createTrade("a", "1", 4), 4, 6);
    applyReport(createStatus("b", 0, 0));
    sendReport(balance.createReport(0));
    assertAmounts(70, 6, 0);
  }

  @Test
  void closeBeforeAcceptanceReleasesNothing() {
    closeOrder("retried");
    acceptOrder("retried", 10);
    closeOrder("retriedAndClosed");
    acceptOrder("retriedAndClosed", 20);
    closeOrder("retriedAndClosed");
    sendReport(balance.createReport(0));
    assertAmounts(70, 10, 0);
    closeOrder("retried");
    assertAmounts(70, 0, 0);
  }

  @Test
  void duplicateIdStaysReserved() {
    acceptOrder("a", 10);
    acceptOrder("a", 20);
    sendReport(balance.createReport(0));
    closeOrder("a");
    assertAmounts(70, 20, 0);
  }

  @Test
  void revocationFreesNothingUntilRelease() {
    acceptOrder("recorded", 10);
    sendReport(balance.createReport(0));
    acceptOrder("unrecorded", 20);
    applyTrade("1", "unrecorded", 5, 1);
    List<OrderArguments> workingOrders =
        List.of(
            new OrderArguments(INSTRUMENT, 10, 1, "recorded"),
            new OrderArguments(INSTRUMENT, 15, 1, "unrecorded"));
    assertThrows(
        IllegalArgumentException.class,
        () -> controls.releaseAllowance(BOOK, HOLDER_ID, workingOrders));
    assertTrue(controls.revokeAllowance(BOOK, HOLDER_ID));
    assertThrows(IllegalArgumentException.class, () -> controls.releaseAllowance(BOOK, HOLDER_ID));
    assertAmounts(90, 10, 0);
    assertTrue(controls.releaseAllowance(BOOK, HOLDER_ID, workingOrders));
    assertEquals(State.ENDED, sendReport(balance.createReport(50)).state());
    assertAmounts(0, 25, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseNeedsStatementOfHoldersSource(boolean passesOrders) {
    BooleanSupplier release =
        () ->
            passesOrders
                ? controls.releaseAllowance(BOOK, HOLDER_ID, List.of())
                : controls.releaseAllowance(BOOK, HOLDER_ID);
    reconcileBook();
    acceptOrder(SOURCE + "/a", 20);
    controls.revokeAllowance(BOOK, HOLDER_ID);
    assertThrows(IllegalArgumentException.class, release::getAsBoolean);
    reconcileBook(createStatus("a", 0, 20));
    assertTrue(release.getAsBoolean());
    assertAmounts(0, 20, 0);
  }

  @Test
  void replyIsValidOnlyWithinLeaseOfSources() {
    reconcileBook();
    book.advanceTime(Reconciler.LEASE_DURATION.minusSeconds(1));
    assertEquals(1000, sendReport(balance.createReport(0)).validityMs());
    book.advanceTime(Duration.ofSeconds(2));
    assertEquals(0, sendReport(balance.createReport(0)).validityMs());
  }

  @Test
  void lossOfHoldersUpdatesLeavesAllowanceToOperator() {
    acceptOrder("a", 10);
    sendReport(balance.createReport(0));
    lossOfAllowance.run();
    balance.stopOrders();
    assertEquals(State.LOST, sendReport(balance.createReport(0)).state());
    assertEquals(State.LOST, book.getRecord(Allowance.TABLE, HOLDER_ID).state());
  }

  @Test
  void otherLossRevokesAllowance() {
    book.createBackup().run();
    confirmLoss();
    Reply reply = sendReport(balance.createReport(50));
    assertEquals(List.of(State.REVOKED, 100L), List.of(reply.state(), reply.grantedTotal()));
    assertFalse(balance.tryCharge(INSTRUMENT, 1, 1, "a", 1, 0));
  }

  @Test
  void newPositionLimitCountsAllowanceUntilItsEarlierOrdersAreRecorded() {
    acceptOrder("a", 50);
    book.update(
        BookControlProcessor.CHANGE_BOOK,
        new BookControlProcessor.Arguments(
            LIMIT,
            LimitChange.NO_LIMIT,
            LimitChange.NO_LIMIT,
            LimitChange.NO_LIMIT,
            BookControlProcessor.Verification.UNCHANGED,
            LongLists.encodeList(List.of(INSTRUMENT, 100L)),
            ""));
    applyMark(4, 2);
    assertEquals(RiskStatus.ALLOWANCE_UNCONFIRMED, reserveCheckedOrder("b", 51, 4).status());
    balance.observePositionLimits(1);
    sendReport(balance.createReport(0));
    assertEquals(RiskStatus.POSITION_LIMIT_EXCEEDED, reserveCheckedOrder("b", 51, 1).status());
    assertEquals(RiskStatus.APPLIED, reserveCheckedOrder("b", 50, 1).status());
  }

  @Test
  void reduceOnlyHaltCountsOrdersThatAwaitTheirRecord() {
    applyTrade("x", "", 150, 1);
    acceptOrder("a", -100);
    book.update(
        HaltProcessor.CHANGE_HALT,
        new HaltProcessor.Arguments(
            HaltProcessor.Action.HALT_TO_REDUCE_ONLY, RiskScope.Kind.BOOK, BOOK, "test", ""));
    applyMark(2, 2);
    assertEquals(RiskStatus.ALLOWANCE_UNCONFIRMED, reserveCheckedOrder("b", -51, 2).status());
    sendReport(balance.createReport(0));
    assertEquals(RiskStatus.REDUCE_ONLY, reserveCheckedOrder("b", -51, 2).status());
    assertEquals(RiskStatus.APPLIED, reserveCheckedOrder("b", -50, 2).status());
  }

  @Test
  void closingOrderPassesGrossLimitOnlyWithoutUnrecordedOrders() {
    applyTrade("x", "", 40, 1);
    acceptOrder("a", -80);
    new RiskControls(book.createGrid(() -> {}))
        .changeLimits(RiskScope.ofBook(BOOK), new LimitChange().setGrossLimit(50));
    assertEquals(RiskStatus.ALLOWANCE_UNCONFIRMED, reserveCheckedOrder("b", -40, 1).status());
    balance.stopOrders();
    sendReport(balance.createReport(0));
    assertEquals(RiskStatus.GROSS_LIMIT_EXCEEDED, reserveCheckedOrder("b", -40, 1).status());
  }

  @Test
  void recordWithIdOfEarlierUngrantedOrderIsReservedInFull() {
    reconcileBook();
    applyReport(createStatus("working", 0, 5));
    applyReport(createStatus("ended", 0, 0));
    applyTrade("1", "filled", 10, 1);
    for (String orderId : List.of(SOURCE + "/working", SOURCE + "/ended", "filled")) {
      acceptOrder(orderId, 20);
    }
    sendReport(balance.createReport(0));
    assertAmounts(40, 65, 0);
  }

  @Test
  void silentAllowanceCountsWithLargestRiseOfAnyMark() {
    publishMarks(OTHER_INSTRUMENT, 100, 110, 105, 110);
    assertEquals(110, getWorstLong());
    publishMarks(9, -100, -50, 75, 10);
    assertEquals(150, getWorstLong());
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveCheckedOrder("b", 851, 1).status());
    assertEquals(RiskStatus.APPLIED, reserveCheckedOrder("b", 850, 1).status());
  }

  @Test
  void silentAllowanceCountsWithRiseOfMarkAndRate() {
    Instrument share = new Instrument("SAP", "EUR", BigDecimal.ONE);
    long instrument = Firm.computeInstrumentId(share, 0);
    setRate(instrument, 4, 1);
    updateBook(RiskModel.MARK, new MarkArguments(instrument, 100_000_000, 1, true));
    setRate(instrument, 5, 2);
    assertEquals(125, getWorstLong(), 1);
    updateBook(RiskModel.MARK, new MarkArguments(instrument, 200_000_000, 2, true));
    assertEquals(250, getWorstLong(), 1);
  }

  @Test
  void riseCountsUntilOrdersFromBeforeItAreRecorded() {
    Report delayed = balance.createReport(0);
    acceptOrder("a", 50);
    applyMark(2, 2);
    for (int count = 0; count < 3; count++) {
      book.update(AllowanceProcessors.REPORT, delayed);
      assertEquals(200, getWorstLong());
    }
    balance.observeMarkEpoch(book.getRecord(BookControls.TABLE, BookControls.KEY).markEpoch());
    sendReport(balance.createReport(0));
    assertEquals(150, getWorstLong());
  }

  @Test
  void releaseOfSilentAllowanceEndsItsRise() {
    applyMark(2, 2);
    controls.revokeAllowance(BOOK, HOLDER_ID);
    controls.releaseAllowance(BOOK, HOLDER_ID, List.of());
    book.update(AllowanceProcessors.REPORT, new AllowanceBalance(6, "next").createReport(100));
    assertEquals(100, getWorstLong());
    applyMark(3, 3);
    assertEquals(150, getWorstLong());
  }

  @Test
  void refillsContinueAfterTotalsWrapAround() {
    new RiskControls(book.createGrid(() -> {}))
        .changeLimits(RiskScope.ofBook(BOOK), new LimitChange().setNetLimit(LimitChange.NO_LIMIT));
    long amount = Long.MAX_VALUE / 4;
    for (int index = 0; index < 10; index++) {
      Report refill = balance.createReport(2 * amount);
      sendReport(refill);
      balance.settleRefill(true);
      acceptOrder("o" + index, amount);
      balance.returnExcess(100);
      sendReport(balance.createReport(0));
      book.update(AllowanceProcessors.REPORT, refill);
      assertAmounts(100, amount, 0);
      closeOrder("o" + index);
    }
  }

  private void publishMarks(long instrument, long... prices) {
    for (long price : prices) {
      updateBook(RiskModel.MARK, new MarkArguments(instrument, price, 1));
    }
  }

  private void setRate(long instrument, long factor, long timeMs) {
    updateBook(
        RiskModel.SET_TERMS,
        TermsArguments.of(Map.of(instrument, new PositionTerms(factor, 0, factor, timeMs))));
  }

  private long getWorstLong() {
    return new RiskControls(book.createGrid(() -> {}))
        .getUsage(RiskScope.ofBook(BOOK))
        .worstCases()
        .longAmount();
  }

  private OrderCheck reserveCheckedOrder(String orderId, long quantity, long price) {
    return book.update(
        CheckedOrders.RESERVE,
        new CheckedOrders.Request(INSTRUMENT, quantity, price, orderId, 1, ""));
  }

  private void acceptOrder(String orderId, long quantity) {
    assertTrue(
        balance.tryCharge(INSTRUMENT, quantity, 1, orderId, Math.abs(quantity), getSequence()));
  }

  private long getSequence() {
    return Math.max(
        getLimit().sequence(), book.getRecord(BookExposure.TABLE, BookExposure.KEY).sequence());
  }

  private Reply sendReport(Report report) {
    Reply reply = book.update(AllowanceProcessors.REPORT, report);
    balance.applyReply(report, reply);
    return reply;
  }

  private void assertAmounts(
      long expectedHeldAmount, long expectedBuyAmount, long expectedSellAmount) {
    assertEquals(
        expectedHeldAmount, book.getRecord(BookControls.TABLE, BookControls.KEY).allowanceAmount());
    assertOpenAmounts(expectedBuyAmount, expectedSellAmount);
  }
}
