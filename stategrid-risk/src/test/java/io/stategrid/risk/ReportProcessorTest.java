package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.EXECUTION_ID_REUSED;
import static io.stategrid.risk.RiskStatus.GATEWAY_ID;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.ORDER_WORKING;
import static io.stategrid.risk.RiskStatus.UNKNOWN_TRADE;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Live reports in a reconciled book, whose order "a" buys 100 at a mark of 1. */
class ReportProcessorTest extends BookFixture {
  @BeforeEach
  void reserveFirstOrder() {
    applyMark(1, 1);
    reconcileBook();
    reserveOrder(SOURCE + "/a", 100, 1);
  }

  @Test
  void bustReopensFilledOrderOnce() {
    OrderReport trade = createTrade("a", "1", 100);
    OrderReport bust = createAmendment(ReportType.BUST, "2", "1", 0);
    assertFalse(applyReport(trade, 100, 0).open());
    assertTrue(applyReport(bust, 0, 100).open());
    assertEquals(DUPLICATE, applyReport(bust, 0, 100).status());
    assertEquals(DUPLICATE, applyReport(trade, 100, 0).status());
    assertBook(0, 100);
  }

  @Test
  void correctionMayNameTradeOrEarlierCorrection() {
    applyReport(createTrade("a", "1", 30), 30, 70);
    OrderReport first = createAmendment(ReportType.CORRECTION, "2", "1", 40);
    applyReport(first, 40, 60);
    applyReport(createAmendment(ReportType.CORRECTION, "3", "1", 50), 50, 50);
    applyReport(createAmendment(ReportType.CORRECTION, "4", "3", 45), 45, 55);
    assertEquals(DUPLICATE, applyReport(first, 40, 60).status());
    assertBook(45, 55);
    applyReport(createAmendment(ReportType.BUST, "5", "2", 40), 0, 100);
    assertBook(0, 100);
  }

  @Test
  void lostTradeSuspendsUntilStatement() {
    OrderReport lost = createTrade("a", "1", 30);
    OrderReport live = createTrade("a", "2", 20);
    assertSuspended(APPLIED, applyReport(live, 50, 50));
    assertOpenAmounts(80, 0);
    reconcileBook(lost, live, createStatus("a", 50, 50));
    assertBook(50, 50);
  }

  @Test
  void bustOfLostCorrectionSuspendsUntilStatement() {
    OrderReport trade = createTrade("a", "1", 30);
    applyReport(trade, 30, 70);
    OrderReport lost = createAmendment(ReportType.CORRECTION, "2", "1", 40);
    OrderReport bust = createAmendment(ReportType.BUST, "3", "2", 40);
    assertSuspended(UNKNOWN_TRADE, applyReport(bust, 0, 100));
    reconcileBook(trade, lost, bust, createStatus("a", 0, 100));
    assertBook(0, 100);
  }

  @ParameterizedTest
  @CsvSource({"CORRECTION, 20, 0", "CORRECTION, 20, 1", "BUST, 0, 0", "BUST, 0, 1"})
  void lostCorrectionDoesNotReplaceNewerAmendment(ReportType type, long quantity, long delayMs) {
    OrderReport trade = createTrade("a", "1", 30);
    applyReport(trade, 30, 70);
    OrderReport lost = createAmendment(ReportType.CORRECTION, "2", "1", 40);
    OrderReport live =
        createAmendment(type, "3", "1", quantity).toBuilder()
            .setTimeMs(lost.timeMs() + delayMs)
            .build();
    applyReport(live, quantity, 10);
    reconcileBook(trade, lost, live, createStatus("a", quantity, 10));
    assertBook(quantity, 10);
  }

  @Test
  void overtakenStatusReplyDoesNotLowerRestatedOrder() {
    applyReport(createStatus("a", 0, 900));
    assertSuspended(
        APPLIED, applyReport(createReport(ReportType.DELAYED_STATUS, "a").build(), 0, 100));
    assertOpenAmounts(900, 0);
  }

  @Test
  void overtakenAcknowledgementChangesNothing() {
    applyReport(createTrade("a", "1", 100), 100, 0);
    applyReport(createReport(ReportType.DELAYED_STATUS, "a").build(), 0, 100);
    assertBook(100, 0);
  }

  @Test
  void replacementOfAnotherOrderDoesNotChangeOpenOrder() {
    applyReport(createStatus("a", 0, 100));
    assertSuspended(
        APPLIED,
        applyReport(createReport(ReportType.STATUS, "a").setVenueOrderId("other").build(), 0, 1));
    assertOpenAmounts(100, 0);
  }

  @Test
  void reportOfReplacedWriterLowersNothing() {
    assertSuspended(APPLIED, createReconciler(SOURCE).applyReport(BOOK, createStatus("a", 0, 1)));
    assertOpenAmounts(100, 0);
  }

  @Test
  void executionIdIsUniqueForOneTradeDate() {
    applyReport(createTrade("a", "1", 10), 10, 90);
    applyReport(
        createReport(ReportType.TRADE, "a").setExecution("20270116", "1", 10, 1).build(), 20, 80);
    assertBook(20, 80);
    assertSuspended(EXECUTION_ID_REUSED, applyReport(createTrade("a", "1", 5), 25, 75));
  }

  @Test
  void reusedExecutionIdWithEqualQuantityNeverSettles() {
    OrderReport first = createTrade("a", "1", 10);
    OrderReport second = createTrade("foreign", "1", 10);
    applyReport(first, 10, 90);
    assertSuspended(DUPLICATE, applyReport(second, 10, 0));
    assertEquals(UNRECONCILED, applyStatement(first, second).status());
  }

  @Test
  void booksExecutionWithLongIdOnce() {
    OrderReport trade = createTrade("a", "x".repeat(300), 10);
    applyReport(trade, 10, 90);
    assertEquals(DUPLICATE, applyReport(trade, 10, 90).status());
    assertBook(10, 90);
  }

  @Test
  void foreignOrderReusesIdsOfEndedOrder() {
    applyReport(createTrade("foreign", "1", 10), 10, 0);
    applyReport(createTrade("foreign", "2", 5), 5, 20);
    assertBook(15, 120);
  }

  @Test
  void rejectionAndCloseReleaseOnlyUnacknowledgedOrder() {
    OrderReport rejection = createReport(ReportType.REJECTION, "a").build();
    applyReport(rejection);
    assertBook(0, 0);
    applyReport(createReport(ReportType.DELAYED_STATUS, "a").build(), 0, 100);
    assertEquals(ORDER_WORKING, closeOrder(SOURCE + "/a"));
    assertSuspended(ORDER_WORKING, applyReport(rejection));
    assertOpenAmounts(100, 0);
  }

  @Test
  void summaryStaysReservedUntilItsLegsAreBooked() {
    applyReport(createTrade("a", "1", 100).toBuilder().setSummary(2, 100).build(), 100, 0);
    applyReport(createLeg("a", true));
    assertEquals(UNRECONCILED, reserveOrder("b", -1100, 1));
    assertOpenAmounts(100, 100);
    applyReport(createLeg("a", false));
    assertBook(0, 0);
  }

  @ParameterizedTest
  @CsvSource({"100", "0"})
  void grantsNothingBetweenLegsThatPrecedeTheirSummary(long orderQuantity) {
    for (String executionId : List.of("1", "2")) {
      applyReport(
          createLeg("a", true).toBuilder()
              .setLeg(orderQuantity)
              .setExecution(TRADE_DATE, executionId, 50, 1)
              .build());
      assertEquals(UNRECONCILED, reserveOrder("b", -1001, 1));
      applyReport(
          createLeg("a", false).toBuilder()
              .setLeg(orderQuantity)
              .setExecution(TRADE_DATE, executionId, 50, 1)
              .build());
      assertBook(0, 100);
    }
  }

  @Test
  void waitsForEachLegThatAcknowledgementDeclares() {
    applyReport(createStatus("a", 0, 100).toBuilder().setSummary(3, 100).build());
    applyReport(createLeg("a", true));
    applyReport(createLeg("a", false));
    assertEquals(UNRECONCILED, reserveAmount(1));
    applyReport(createTrade("a", "1", 100).toBuilder().setLeg(100).build());
    assertBook(100, 100);
  }

  @Test
  void overdueLegNeedsStatement() {
    applyReport(createTrade("a", "1", 100).toBuilder().setSummary(2, 100).build(), 100, 0);
    book.advanceTime(Duration.ofSeconds(6));
    OrderReport firstLeg = createLeg("a", true);
    OrderReport omittedLeg = createLeg("a", false);
    applyReport(firstLeg);
    assertFalse(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    book.advanceTime(Duration.ofSeconds(6));
    assertTrue(reconciler.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    reconcileBook(firstLeg, omittedLeg);
    assertBook(0, 0);
  }

  @ParameterizedTest
  @CsvSource({"BUST, 100, 0", "CORRECTION, 40, 40"})
  void grantsNothingBetweenAmendmentsOfLegs(
      ReportType type, long reportedQuantity, long expectedQuantity) {
    List<OrderReport> legs = fillSpread();
    OrderReport first = createLegAmendment(type, legs.get(0), reportedQuantity);
    OrderReport second = createLegAmendment(type, legs.get(1), reportedQuantity);
    assertSuspended(APPLIED, applyReport(first));
    assertEquals(UNRECONCILED, reserveOrder("b", 1001, 1));
    assertSuspended(APPLIED, applyReport(second));
    reconcileBook(legs.get(0), legs.get(1), first, second);
    assertEquals(expectedQuantity, getQuantity(INSTRUMENT));
    assertEquals(-expectedQuantity, getQuantity(OTHER_INSTRUMENT));
    assertHeadroom(LIMIT);
  }

  @Test
  void statementSuppliesBustOfSecondLeg() {
    List<OrderReport> legs = fillSpread();
    OrderReport first = createLegAmendment(ReportType.BUST, legs.get(0), 100);
    OrderReport second = createLegAmendment(ReportType.BUST, legs.get(1), 100);
    applyReport(first);
    reconcileBook(legs.get(0), legs.get(1), first, second);
    assertEquals(new ReportOutcome(DUPLICATE, false, false), applyReport(second));
    assertHeadroom(LIMIT);
  }

  @Test
  void priceCorrectionOfLegSuspendsNothing() {
    OrderReport correction = createLegAmendment(ReportType.CORRECTION, fillSpread().get(0), 100);
    assertEquals(new ReportOutcome(APPLIED, false, false), applyReport(correction));
    assertHeadroom(LIMIT);
  }

  /** Fills order "a" with a buy of {@link #INSTRUMENT} and a sale of the other instrument. */
  private List<OrderReport> fillSpread() {
    updateBook(RiskModel.MARK, new MarkArguments(OTHER_INSTRUMENT, 1, 1));
    applyReport(createTrade("a", "1", 100).toBuilder().setSummary(2, 100).build(), 100, 0);
    List<OrderReport> legs =
        List.of(createTrade("a", "1", 100).toBuilder().setLeg(100).build(), createLeg("a", false));
    legs.forEach(this::applyReport);
    assertHeadroom(LIMIT);
    return legs;
  }

  private OrderReport createLegAmendment(ReportType type, OrderReport leg, long quantity) {
    book.advanceTime(Duration.ofMillis(1));
    return OrderReport.builder(type, leg.instrument(), leg.buy())
        .setOrder(leg.orderId())
        .setLeg(100)
        .setExecution(TRADE_DATE, "amendment", quantity, 2)
        .setReferenceId(leg.executionId())
        .setTimeMs(book.getWallTimeMs())
        .build();
  }

  @Test
  void dropCopyOfTradeInPositionFileIsDuplicate() {
    OrderReport copy = createTrade("a", "1", 40).toBuilder().setCopy(true).build();
    setCutoff(Duration.ZERO);
    assertEquals(DUPLICATE, applyReport(copy).status());
    assertEquals(
        UNKNOWN_TRADE,
        applyReport(createTrade("a", "2", 40).toBuilder().setCopy(true).build()).status());
  }

  @Test
  void legWithoutParentIsBookedAndSuspends() {
    assertSuspended(APPLIED, applyReport(createLeg("unknown", true)));
    assertEquals(100, getQuantity(OTHER_INSTRUMENT));
    assertOpenAmounts(100, 0);
  }

  @Test
  void dropCopyIsOnlyCompared() {
    OrderReport trade = createTrade("a", "1", 40);
    OrderReport copy = trade.toBuilder().setCopy(true).build();
    Reconciler copySession = createReconciler("FIX.4.4:COPY->VENUE");
    assertEquals(UNKNOWN_TRADE, copySession.applyReport(BOOK, copy).status());
    applyReport(trade, 40, 60);
    assertEquals(DUPLICATE, copySession.applyReport(BOOK, copy).status());
    assertBook(40, 60);
  }

  @Test
  void equalIdsOfOwnOrdersAtTwoVenuesHaltNothing() {
    Reconciler other = createReconciler("other");
    other.applyStatement(BOOK, other.beginStatement(BOOK), createStatement());
    reserveOrder("other/a", 100, 1);
    OrderReport trade = createTrade("a", "1", 100).toBuilder().setTotals(100, 0).build();
    applyReport(trade);
    other.applyReport(BOOK, trade.toBuilder().setOrder("other/a").build());
    assertBook(200, 0);
  }

  @Test
  @ExpectedToFail("The two reports equal a trade and its drop copy without CopyMsgIndicator.")
  void equalIdsOfOtherTradersAtTwoVenuesHaltNothing() {
    Reconciler other = createReconciler("other");
    other.applyStatement(BOOK, other.beginStatement(BOOK), createStatement());
    OrderReport trade = createTrade("m", "1", 100).toBuilder().setTotals(100, 0).build();
    applyReport(trade);
    assertEquals(
        APPLIED, other.applyReport(BOOK, trade.toBuilder().setOrder("other/m").build()).status());
  }

  @Test
  void unmarkedDropCopyHalts() {
    OrderReport trade = createTrade("a", "1", 40);
    applyReport(trade, 40, 60);
    assertEquals(
        HALTED,
        createReconciler("copy")
            .applyReport(BOOK, trade.toBuilder().setOrder("copy/a").build())
            .status());
    assertEquals(HALTED, reserveAmount(1));
  }

  @ParameterizedTest
  @CsvSource({"FIX.4.4:OTHER->VENUE/20270114/1, ''", "manual, FIXT.1.1:GATEWAY->VENUE/a"})
  void tradeAndBustProcessorsRefuseGatewayIds(String executionId, String orderId) {
    TradeArguments trade = new TradeArguments(INSTRUMENT, 40, 2, executionId, orderId);
    assertEquals(GATEWAY_ID, updateBook(MODEL.getTradeProcessor(), trade));
    assertEquals(GATEWAY_ID, updateBook(MODEL.getBustProcessor(), trade));
    assertEquals(APPLIED, applyTrade("FIXING-1", "", 5, 1));
    assertBook(5, 100);
  }

  @Test
  void valuesForeignOrderWithoutPriceAtExpiredMark() {
    applyMark(2, 2);
    book.advanceTime(Duration.ofDays(1));
    applyReport(createReport(ReportType.STATUS, "foreign").setOrderPrice(0).build(), 0, 50);
    assertOpenAmounts(300, 0);
  }

  @Test
  void tradeWithoutTotalsIsBookedAndSuspends() {
    assertSuspended(APPLIED, applyReport(createTrade("a", "1", 30)));
    assertEquals(30, getQuantity(INSTRUMENT));
    assertOpenAmounts(100, 0);
  }

  @Test
  void orderWithoutPriceIsValuedAtMarkOrHalts() {
    applyMark(2, 2);
    applyReport(createReport(ReportType.STATUS, "foreign").setOrderPrice(0).build(), 0, 50);
    assertOpenAmounts(300, 0);
    assertEquals(
        HALTED,
        applyReport(
                OrderReport.builder(ReportType.STATUS, OTHER_INSTRUMENT, true)
                    .setOrder(SOURCE + "#9")
                    .build(),
                0,
                50)
            .status());
  }

  private OrderReport createLeg(String orderId, boolean isBuy) {
    return OrderReport.builder(ReportType.TRADE, OTHER_INSTRUMENT, isBuy)
        .setOrder(SOURCE + "/" + orderId)
        .setExecution(TRADE_DATE, "1", 100, 1)
        .setTimeMs(book.getWallTimeMs())
        .setLeg(100)
        .build();
  }

  private void assertSuspended(RiskStatus expectedStatus, ReportOutcome outcome) {
    assertEquals(expectedStatus, outcome.status());
    assertTrue(outcome.needsStatement());
    assertEquals(UNRECONCILED, reserveAmount(1));
  }

  private void assertBook(long expectedQuantity, long expectedOpenAmount) {
    assertEquals(expectedQuantity, getQuantity(INSTRUMENT));
    assertHeadroom(LIMIT - expectedQuantity - expectedOpenAmount);
  }
}
