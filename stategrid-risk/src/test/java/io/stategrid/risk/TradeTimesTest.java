package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.EXECUTION_ID_REUSED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trades that contradict their order, in a flat book whose file is as of its import. */
class TradeTimesTest extends BookFixture {
  private long cutoffMs;

  @BeforeEach
  void importFlatBook() {
    applyMark(1, 1);
    setCutoff(Duration.ZERO);
    cutoffMs = book.getWallTimeMs();
    book.advanceTime(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_800_000_000L, 1_799_999_995_000L})
  void booksFillOfOrderThatWasGrantedAfterCutoff(long timeMs) {
    reserveOrder("a", 1000, 1);
    assertEquals(APPLIED, applyTimedTrade("a", 1000, timeMs));
    assertEquals(1000, getQuantity(INSTRUMENT));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveOrder("b", 1, 1));
    assertEquals(1000, sumLaterExecutions(cutoffMs));
    assertEquals(APPLIED, checkBook());
  }

  /** The trade is untimed, timed, timed in microseconds or unknown. Its bust has no time. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "1000, true", "-1, true", "0, false", "1, false"})
  void importHaltsBookOnlyIfBustedTradeMayPrecedeCutoff(int timeFactor, boolean isBeforeCutoff) {
    long earlierTimeMs = book.getWallTimeMs();
    if (timeFactor >= 0) {
      applyTimedTrade("", 80, timeFactor * book.getWallTimeMs());
    }
    book.advanceTime(Duration.ofSeconds(1));
    long timeMs = isBeforeCutoff ? book.getWallTimeMs() : earlierTimeMs;
    updateBook(MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, 80, 1, "1", ""));

    assertEquals(isBeforeCutoff ? -80 : 0, sumLaterExecutions(timeMs));
    assertEquals(isBeforeCutoff ? RiskStatus.HALTED : APPLIED, checkBook());
  }

  @Test
  void booksReportedFillAndItsBustIfVenueClockIsBehind() {
    reconcileBook();
    reserveOrder(SOURCE + "/a", 100, 1);
    applyReport(createTrade("a", "1", 40).toBuilder().setTimeMs(cutoffMs - 5000).build(), 40, 60);
    assertEquals(40, getQuantity(INSTRUMENT));
    OrderReport bust = createAmendment(ReportType.BUST, "2", "1", 40);
    applyReport(bust.toBuilder().setTimeMs(cutoffMs - 4000).build(), 0, 100);
    assertEquals(0, getQuantity(INSTRUMENT));
    assertHeadroom(900);
  }

  @Test
  void booksFillOfEarlierOrderIfAcknowledgementHasShownClockToBeBehind() {
    reconcileBook();
    reserveOrder(SOURCE + "/a", 100, 1);
    applyLaggingReport(createReport(ReportType.DELAYED_STATUS, "a").build(), 0, 100);
    applyFillAfterImport();
    assertEquals(40, getQuantity(INSTRUMENT));
    assertHeadroom(900);
  }

  @ParameterizedTest
  @CsvSource({"10000, 40, HALTED", "0, 0, APPLIED", "30000, 0, APPLIED"})
  void booksFillOfOtherTraderIfReplyHasShownLagThatFitsIt(
      long lagMs, long expectedQuantity, RiskStatus expectedStatus) {
    reconciler.recordVenueTime(List.of(BOOK), cutoffMs, cutoffMs - 10_000); // The next replaces it.
    reconciler.recordVenueTime(List.of(BOOK), cutoffMs, cutoffMs - lagMs);
    reconcileBook();
    applyFillAfterImport();
    assertEquals(expectedQuantity, getQuantity(INSTRUMENT));
    assertEquals(expectedStatus, checkBook());
  }

  @Test
  @ExpectedToFail("Without a measured lag, nothing tells a clock's lag from a report's delay.")
  void booksFillOfOtherTraderIfOnlyItsTransactTimeIsBehind() {
    reconcileBook();
    applyFillAfterImport();
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  @ExpectedToFail("The second call equals a resend in every argument.")
  void booksSecondFillOfOrderThatReusesExecutionId() {
    reserveOrder("a", 100, 1);
    applyTrade("1", "a", 50, 1);
    applyTrade("1", "a", 50, 1);
    assertEquals(100, getQuantity(INSTRUMENT));
  }

  @Test
  void fileOnVenueClockThatIsHoursBehindIncludesFill() {
    setCutoff(Duration.ofHours(4));
    reconcileBook();
    reserveOrder(SOURCE + "/a", 100, 1);
    long timeMs = book.getWallTimeMs() - Duration.ofHours(3).toMillis();
    applyReport(createTrade("a", "1", 40).toBuilder().setTimeMs(timeMs).build(), 40, 60);
    assertEquals(0, sumLaterExecutions(timeMs + 1));
    assertHeadroom(900);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 72})
  void statementDoesNotAddEarlierTradeWithIdsOfGrantedOrder(int ageHours) {
    reconcileBook();
    reserveOrder(SOURCE + "/a", 100, 1);
    long timeMs = cutoffMs - Duration.ofHours(ageHours).toMillis();
    reconcileBook(
        createTrade("a", "1", 40).toBuilder().setTimeMs(timeMs).build(), createStatus("a", 0, 100));
    assertHeadroom(900);
  }

  @Test
  void booksAndHaltsIfFileMayIncludeFillWithImpossibleTime() {
    reserveOrder("a", 100, 1);
    setCutoff(Duration.ZERO);
    book.advanceTime(Duration.ofSeconds(1));
    applyTimedTrade("a", 100, 1_800_000_000L);
    assertEquals(100, getQuantity(INSTRUMENT));
    assertEquals(HALTED, checkBook());
  }

  @Test
  void excludesFillOfOrderThatPrecedesCutoff() {
    reserveOrder("a", 100, 1);
    long timeMs = book.getWallTimeMs();
    setCutoff(Duration.ZERO);
    applyTimedTrade("a", 100, timeMs);
    assertEquals(0, getQuantity(INSTRUMENT));
    assertEquals(APPLIED, checkBook());
  }

  @ParameterizedTest
  @CsvSource({"1800003600000, HALTED", "1800000000000000, APPLIED"})
  void laterImportDoesNotAddFillWithFutureTime(long timeMs, RiskStatus expectedStatus) {
    applyTimedTrade("", 100, timeMs);
    assertEquals(100, getQuantity(INSTRUMENT));
    assertEquals(0, sumLaterExecutions(book.getWallTimeMs() + 1));
    assertEquals(expectedStatus, checkBook());
  }

  @ParameterizedTest
  @CsvSource({"7, 100", "8, -100"})
  void wrongSideOrInstrumentIsBookedKeepsReservationAndHalts(long instrument, long quantity) {
    reserveOrder("a", -100, 1);
    assertEquals(
        APPLIED,
        updateBook(
            MODEL.getTradeProcessor(), new TradeArguments(instrument, quantity, 1, "1", "a")));
    assertEquals(quantity, getQuantity(instrument));
    assertOpenAmounts(0, 100);
    assertEquals(HALTED, checkBook());
  }

  @Test
  void legThatSharesExecutionIdDoesNotHalt() {
    reserveOrder("a", 100, 1);
    applyTrade("1", "a", 100, 1);
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, -100, 1, "1", "a"));
    assertEquals(APPLIED, checkBook());
  }

  @ParameterizedTest
  @CsvSource({"NONE, APPLIED", "BEFORE, HALTED", "BETWEEN, HALTED", "WRONG_TRADE, HALTED"})
  void secondLegEndsOnlyHaltOfFirstLeg(String otherCause, RiskStatus expectedStatus) {
    reserveOrder("a", 100, 1);
    if (otherCause.equals("BEFORE")) {
      updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    }
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(8, -100, 1, "1", "a"));
    assertEquals(HALTED, checkBook());
    if (otherCause.equals("BETWEEN")) {
      updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    } else if (otherCause.equals("WRONG_TRADE")) {
      applyTrade("2", "a", -1, 1);
    }
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(9, 100, 1, "1", "a"));
    assertEquals(expectedStatus, checkBook());
  }

  @Test
  void executionIdOfAnotherOrderIsNoDuplicate() {
    reserveOrder("a", 100, 1);
    reserveOrder("b", 100, 1);
    applyTrade("1", "a", 100, 1);
    assertEquals(DUPLICATE, applyTrade("1", "a", 100, 1));
    assertEquals(EXECUTION_ID_REUSED, applyTrade("1", "b", 100, 1));
    assertOpenAmounts(100, 0);
  }

  @ParameterizedTest
  @CsvSource({"100, 1800000000, APPLIED", "-100, 0, HALTED"})
  void recordOfAllowanceChecksFillThatHasOvertakenIt(
      long quantity, long timeMs, RiskStatus expectedStatus) {
    runInBook(context -> BookControls.getRow(context).setLong(BookControls.ALLOWANCE_AMOUNT, 1));
    OrderRecord record =
        new OrderRecord(
            new OrderArguments(INSTRUMENT, 100, 1, "a"),
            100,
            0,
            new DecisionRows.Observation(1, 0, 0, 0),
            book.getWallTimeMs());
    applyTimedTrade("a", quantity, timeMs);
    runInBook(context -> record.storeAcceptedOrder(context, "holder", 1, 1));
    assertEquals(quantity, getQuantity(INSTRUMENT));
    assertEquals(expectedStatus, checkBook());
  }

  private void applyFillAfterImport() {
    setCutoff(Duration.ZERO);
    book.advanceTime(Duration.ofSeconds(2));
    applyLaggingReport(createTrade("a", "1", 40), 40, 60);
  }

  /** The venue's clock is 10 s behind. */
  private void applyLaggingReport(OrderReport report, long filledQuantity, long leavesQuantity) {
    applyReport(
        report.toBuilder().setTimeMs(report.timeMs() - 10_000).build(),
        filledQuantity,
        leavesQuantity);
  }

  private RiskStatus applyTimedTrade(String orderId, long quantity, long timeMs) {
    return updateBook(
        MODEL.getTradeProcessor(),
        new TradeArguments(INSTRUMENT, quantity, 1, "1", orderId, timeMs));
  }

  private RiskStatus checkBook() {
    return updateBook(RiskModel.CHECK_BOOK, new AmountArguments(0));
  }

  /** Returns what an import with this cutoff adds to its file. */
  private long sumLaterExecutions(long timeMs) {
    long[] sum = {0};
    runInBook(context -> sum[0] = ExecutionLog.sumLaterExecutions(context, INSTRUMENT, timeMs, 0));
    return sum[0];
  }
}
