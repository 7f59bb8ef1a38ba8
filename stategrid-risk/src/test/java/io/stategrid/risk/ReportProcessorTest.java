package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.ORDER_WORKING;
import static io.stategrid.risk.RiskStatus.UNKNOWN_ORDER;
import static io.stategrid.risk.RiskStatus.UNKNOWN_TRADE;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each report is for order "a", a buy of 1000 at price 1. */
class ReportProcessorTest extends BookFixture {
  private static final long UNREPORTED = ReportArguments.UNREPORTED;

  private int tradeDay = 20_000;
  private long tradePrice = 1;

  @Test
  void reservationCoversLeavesQuantityAfterBust() {
    reserveOrder("a", 1000, 1);
    applyReport(ReportType.TRADE, "1", "", 900, 900, 100);
    assertOpenAmounts(100, 0);
    assertEquals(APPLIED, applyReport(ReportType.BUST, "2", "1", UNREPORTED, 0, 1000));
    assertEquals(DUPLICATE, applyReport(ReportType.BUST, "2", "1", UNREPORTED, 0, 1000));
    assertEquals(DUPLICATE, applyReport(ReportType.TRADE, "1", "", 900, 900, 100));
    assertEquals(0, getQuantity(INSTRUMENT));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", 1, 1));
  }

  @Test
  void bustReopensFilledOrder() {
    reserveOrder("a", 1000, 1);
    applyReport(ReportType.TRADE, "1", "", 400, 400, 600);
    applyReport(ReportType.TRADE, "2", "", 600, 1000, 0);
    assertNull(book.getRecord(OpenOrder.TABLE, "a"));
    applyReport(ReportType.BUST, "3", "1", 400, 600, 400);
    assertEquals(new OpenOrder(INSTRUMENT, 400, 1), book.getRecord(OpenOrder.TABLE, "a"));
    assertReconciled(600);
  }

  @Test
  void refusesReservationsUntilMissingTradeIsBooked() {
    reserveOrder("a", 100, 1);
    applyStatus(100, 0);
    assertOpenAmounts(100, 0);
    assertEquals(UNRECONCILED, reserveOrder("b", 1, 1));
    assertEquals(UNRECONCILED, reserveAmount(1));
    closeOrder("a");
    book.advanceTime(Duration.ofDays(30));
    applyReport(ReportType.TRADE, "1", "", 30, 30, 70);
    assertEquals(UNRECONCILED, reserveOrder("b", 1, 1));
    applyTrade("manual", "a", 70, 1);
    assertReconciled(100);
    assertOpenAmounts(0, 0);
  }

  @Test
  void refusesReservationsUntilMissingBustIsAccepted() {
    reserveOrder("a", 100, 1);
    applyReport(ReportType.TRADE, "1", "", 100, 100, 0);
    applyStatus(60, 0);
    assertEquals(UNRECONCILED, reserveOrder("b", 1, 1));
    assertEquals(APPLIED, updateBook(RiskModel.ACCEPT_ORDER_QUANTITY, new IdArguments("a")));
    assertReconciled(100);
    assertEquals(UNKNOWN_ORDER, updateBook(RiskModel.ACCEPT_ORDER_QUANTITY, new IdArguments("a")));
  }

  @Test
  void lateReportsNeitherLowerTotalNorReopenOrder() {
    reserveOrder("a", 100, 1);
    applyReport(ReportType.TRADE, "2", "", 20, 50, 50);
    applyReport(ReportType.DELAYED_STATUS, "ack", "", UNREPORTED, 0, 100);
    applyStatus(60, 0);
    applyReport(ReportType.TRADE, "3", "", 10, 60, 40);
    applyReport(ReportType.TRADE, "1", "", 30, 30, 70);
    assertReconciled(60);
    assertOpenAmounts(0, 0);
  }

  @Test
  void correctionMayNameTradeOrEarlierCorrection() {
    reserveOrder("a", 100, 1);
    applyReport(ReportType.TRADE, "1", "", 30, 30, 70);
    applyReport(ReportType.CORRECTION, "2", "1", 40, 40, 60);
    applyReport(ReportType.CORRECTION, "3", "1", 50, 50, 50);
    applyReport(ReportType.CORRECTION, "4", "3", 45, 45, 55);
    assertEquals(DUPLICATE, applyReport(ReportType.CORRECTION, "2", "1", 40, 40, 60));
    assertReconciled(45);
    applyReport(ReportType.BUST, "5", "2", 40, 0, 100);
    assertReconciled(0);
    assertEquals(UNKNOWN_TRADE, applyReport(ReportType.CORRECTION, "6", "absent", 1, 1, 99));
    assertEquals(UNKNOWN_TRADE, applyReport(ReportType.BUST, "7", "absent", UNREPORTED, 0, 100));
  }

  @Test
  void bustThatOvertakesItsTradeCancelsIt() {
    reserveOrder("a", 100, 1);
    applyReport(ReportType.BUST, "2", "1", 30, 0, 100);
    assertEquals(UNRECONCILED, reserveOrder("b", 1, 1));
    applyReport(ReportType.TRADE, "1", "", 30, 30, 70);
    assertReconciled(0);
    assertOpenAmounts(100, 0);
  }

  @Test
  void booksReusedIdWithHigherTotalOrLaterDay() {
    applyReport(ReportType.TRADE, "1", "", 10, 10, 20);
    assertEquals(APPLIED, applyReport(ReportType.TRADE, "1", "", 10, 20, 10));
    assertEquals(DUPLICATE, applyReport(ReportType.TRADE, "1", "", 10, 10, 20));
    tradeDay++;
    assertEquals(APPLIED, applyReport(ReportType.TRADE, "1", "", 10, 10, 0));
    tradeDay--;
    assertEquals(DUPLICATE, applyReport(ReportType.TRADE, "1", "", 10, 20, 10));
    assertReconciled(30);
  }

  @Test
  void copyWithLaterDayIsDuplicateForReservedOrder() {
    reserveOrder("a", 100, 1);
    applyReport(ReportType.TRADE, "1", "", 10, 10, 90);
    tradeDay += 4;
    book.advanceTime(Duration.ofDays(4));
    assertEquals(DUPLICATE, applyReport(ReportType.TRADE, "1", "", 10, 10, 90));
    assertEquals(APPLIED, applyReport(ReportType.TRADE, "1", "", 10, 20, 80));
    assertReconciled(20);
  }

  @Test
  void rejectionReleasesOnlyUnacknowledgedOrder() {
    reserveOrder("a", 100, 1);
    assertEquals(APPLIED, applyRejection());
    assertOpenAmounts(0, 0);
    applyReport(ReportType.DELAYED_STATUS, "ack", "", UNREPORTED, 0, 100);
    assertEquals(ORDER_WORKING, applyRejection());
    assertOpenAmounts(100, 0);
  }

  @Test
  void tradeWithoutTotalsReducesReservation() {
    reserveOrder("a", 100, 1);
    applyReport(ReportType.TRADE, "1", "", 30, UNREPORTED, UNREPORTED);
    assertOpenAmounts(70, 0);
    assertReconciled(30);
  }

  @Test
  void storedOrderAndTradesJoinReconciliation() {
    applyTrade("stored/1", "", 20, 1);
    applyTrade("stored/2", "", 10, 1);
    storeOrderWithoutState("a", 970, 1);
    assertEquals(DUPLICATE, applyReport(ReportType.TRADE, "2", "", 10, 30, 970));
    applyReport(ReportType.BUST, "3", "1", UNREPORTED, 10, 990);
    assertOpenAmounts(990, 0);
    assertReconciled(10);
    // The venue uses the id again for a further fill of the same quantity.
    assertEquals(APPLIED, applyReport(ReportType.TRADE, "2", "", 10, 20, 980));
    applyStatus(20, 0);
    assertOpenAmounts(0, 0);
    assertReconciled(20);
  }

  @Test
  void detectsMissingTradeOfStoredOrder() {
    storeOrderWithoutState("a", 970, 1);
    applyStatus(1000, 0);
    assertEquals(970, book.getRecord(OpenOrder.TABLE, "a").quantity());
    assertEquals(UNRECONCILED, reserveAmount(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amountCountsExposureOfOrderThatWasNeverOpen(boolean isReported) {
    if (isReported) {
      applyReport(ReportType.TRADE, "1", "", 1000, 1000, 0);
    } else {
      applyTrade("1", "a", 1000, 1);
    }
    assertEquals(LIMIT_EXCEEDED, reserveAmount(1));
  }

  @Test
  void reportCreatesNoBook() {
    book.putRecord(BookLimit.TABLE, BookLimit.KEY, null);
    applyReport(ReportType.TRADE, "1", "", 30, 40, 60);
    assertEquals(30, getQuantity(INSTRUMENT));
    assertNull(getLimit());
  }

  /** Upper case is a report, and lower case the trade or bust processor. */
  @ParameterizedTest
  @CsvSource({
    "Tt, 40",
    "tT, 40",
    "TBb, 0",
    "TbB, 0",
    "tBb, 0",
    "tbB, 0",
    "BtT, 0",
    "bTB, 0",
    "TCb, 0",
    "TtBbTtBb, 0"
  })
  void booksExecutionOnceThroughAnyProcessors(String steps, long expectedQuantity) {
    reserveOrder("a", 100, 1);
    for (int index = 0; index < steps.length(); index++) {
      char step = steps.charAt(index);
      switch (step) {
        case 'T' -> applyReport(ReportType.TRADE, "1", "", 40, 40, 60);
        case 'B' -> applyReport(ReportType.BUST, "2", "1", 40, 0, 100);
        case 'C' -> applyReport(ReportType.CORRECTION, "3", "1", 30, 30, 70);
        case 't' -> applyTrade("stored/1", "a", 40, 1);
        default ->
            updateBook(
                MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, 40, 1, "stored/1", "a"));
      }
    }
    assertEquals(expectedQuantity, getQuantity(INSTRUMENT));
  }

  @Test
  void countsTradeThatWasBookedWithoutItsOrder() {
    reserveOrder("a", 100, 1);
    applyTrade("stored/1", "", 40, 1);
    applyReport(ReportType.TRADE, "1", "", 40, 40, 60);
    assertReconciled(40);
    assertOpenAmounts(60, 0);
  }

  @Test
  void laggingReportsDoNotBookTradeOfTheirOrderAgain() {
    reserveOrder("a", 100, 1);
    applyTrade("stored/2", "a", 30, 1);
    applyReport(ReportType.TRADE, "1", "", 40, 40, 60);
    applyReport(ReportType.TRADE, "2", "", 30, 70, 30);
    assertReconciled(70);
    assertOpenAmounts(30, 0);
  }

  @Test
  void laggingReportsDoNotRepeatTradesAndBust() {
    reserveOrder("a", 100, 1);
    applyTrade("stored/1", "a", 40, 1);
    updateBook(MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, 40, 1, "stored/1", "a"));
    applyTrade("stored/2", "a", 30, 1);
    applyReport(ReportType.TRADE, "1", "", 40, 40, 60);
    applyReport(ReportType.BUST, "3", "1", 40, 0, 100);
    applyReport(ReportType.TRADE, "2", "", 30, 30, 70);
    assertReconciled(30);
  }

  @Test
  void secondCorrectionWithSameIdReplacesPriceOnce() {
    tradePrice = 1;
    applyReport(ReportType.TRADE, "1", "", 100, 100, 0);
    for (long price : new long[] {2, 9, 2}) {
      tradePrice = price;
      applyReport(ReportType.CORRECTION, "2", "1", 100, 100, 0);
    }
    assertEquals(900, getExposure());
  }

  @Test
  void correctionReplacesMarkOfItsTradeAfterBustOfAnother() {
    tradePrice = 10;
    applyReport(ReportType.TRADE, "1", "", 10, 10, 0);
    tradePrice = 2;
    applyReport(ReportType.TRADE, "2", "", 100, 110, 0);
    applyReport(ReportType.BUST, "3", "1", 10, 100, 0);
    tradePrice = 9;
    applyReport(ReportType.CORRECTION, "4", "2", 100, 100, 0);
    assertEquals(900, getExposure());
    tradePrice = 8;
    applyReport(ReportType.CORRECTION, "5", "4", 100, 100, 0);
    assertEquals(800, getExposure());
  }

  @Test
  void correctionKeepsMark() {
    importPosition(0, 5);
    tradePrice = 20;
    applyReport(ReportType.TRADE, "1", "", 10, 10, 0);
    tradePrice = 21;
    applyReport(ReportType.CORRECTION, "2", "1", 9, 9, 0);
    assertEquals(9 * 5, getExposure());
  }

  @Test
  void valuesForeignOrderWithoutPriceAtExpiredMark() {
    applyMark(10, 0);
    book.advanceTime(Duration.ofDays(1));
    tradePrice = 0;
    applyStatus(0, 100);
    assertOpenAmounts(1000, 0);
  }

  /** Imports a mark of 1 if the instrument has none, so that the order can be granted. */
  @Override
  RiskStatus reserveOrder(String orderId, long quantity, long price) {
    Position position = book.getRecord(Position.TABLE, INSTRUMENT);
    if (position == null || position.markSequence() != 0) {
      importPosition(0, 1);
    }
    return super.reserveOrder(orderId, quantity, price);
  }

  private void assertReconciled(long expectedQuantity) {
    assertEquals(expectedQuantity, getQuantity(INSTRUMENT));
    assertEquals(0, getLimit().unreconciledOrderCount());
  }

  private void applyStatus(long cumulativeQuantity, long leavesQuantity) {
    applyReport(ReportType.STATUS, "", "", UNREPORTED, cumulativeQuantity, leavesQuantity);
  }

  private RiskStatus applyRejection() {
    return applyReport(ReportType.REJECTION, "", "", UNREPORTED, UNREPORTED, UNREPORTED);
  }

  private RiskStatus applyReport(
      ReportType type,
      String reportId,
      String referenceId,
      long tradeQuantity,
      long cumulativeQuantity,
      long leavesQuantity) {
    ReportArguments report =
        new ReportArguments(
            type,
            INSTRUMENT,
            true,
            false,
            tradeQuantity,
            tradePrice,
            tradeDay,
            tradePrice,
            1000,
            cumulativeQuantity,
            leavesQuantity,
            "a",
            reportId,
            referenceId,
            "stored/" + reportId,
            "stored/" + referenceId,
            false,
            0);
    return book.update(MODEL.getReportProcessor(), report).status();
  }
}
