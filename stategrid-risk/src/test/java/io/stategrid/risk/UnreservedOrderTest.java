package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.UNKNOWN_BOOK;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The book receives executions and reports before it has a limit. */
class UnreservedOrderTest extends BookFixture {
  @BeforeEach
  void deleteBook() {
    book.putRecord(BookLimit.TABLE, BookLimit.KEY, null);
    book.putRecord(BookExposure.TABLE, BookExposure.KEY, null);
    book.putRecord(BookValuation.TABLE, BookValuation.KEY, null);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 8", "true, 0", "true, 8"})
  void amountCountsExposureOfEarlierOrder(boolean isReport, int dayCount) {
    if (isReport) {
      reportOrder(ReportType.TRADE, true, 10, 90, 0);
    } else {
      applyTrade("x", "a", 90, 10);
    }
    assertEquals(UNKNOWN_BOOK, reserveAmount(1));
    book.advanceTime(Duration.ofDays(dayCount));
    createBook();
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
    assertEquals(APPLIED, reserveAmount(100));
  }

  @Test
  void amountCountsExposureOfOrderThatEarlierReleaseStored() {
    applyTrade("x", "a", 90, 10);
    book.putRecord(BookValuation.TABLE, BookValuation.KEY, null);
    book.update(RiskModel.RESTORE_BOOK, new BookArguments(LIMIT, 0, false, 0, false));
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
  }

  @Test
  void amountIgnoresExposureWithoutOrder() {
    importPosition(10, 10);
    applyMark(10, 1);
    applyTrade("x", "", 80, 10);
    closeOrder("a");
    book.advanceTime(Duration.ofDays(8));
    assertEquals(UNKNOWN_BOOK, reserveOrder("b", 1, 10));
    createBook();
    assertEquals(APPLIED, reserveAmount(LIMIT));
  }

  @ParameterizedTest
  @CsvSource({"0, 90", "90, 0"})
  void haltsNewBookWithWorkingOrUnreconciledOrder(long filledQuantity, long leavesQuantity) {
    reportOrder(ReportType.STATUS, true, 10, filledQuantity, leavesQuantity);
    createBook();
    assertEquals(HALTED, reserveOrder("b", 90, 10));
    reportOrder(ReportType.STATUS, true, 10, filledQuantity, leavesQuantity);
    assertOpenAmounts(900, 0);
  }

  @Test
  void amountIgnoresExposureIfDeletedLimitIsCreatedAgain() {
    createBook();
    applyTrade("x", "", 90, 10);
    book.putRecord(BookLimit.TABLE, BookLimit.KEY, null);
    createBook();
    assertEquals(APPLIED, reserveAmount(LIMIT));
  }

  @Test
  void createsLimitAfterEndedOrderWithoutHaltOrScan() {
    reportOrder(ReportType.STATUS, true, 10, 0, 90);
    applyTrade("x", "a", 90, 10);
    createBook();
    assertEquals(0, book.getListedRowCount());
    assertEquals(APPLIED, reserveAmount(100));
  }

  @Test
  @ExpectedToFail(
      value = "Only a scan of all order states finds that order",
      withExceptions = AssertionError.class)
  void haltsNewBookWithWorkingOrderThatEarlierReleaseStored() {
    reportOrder(ReportType.STATUS, true, 10, 0, 90);
    book.putRecord(BookValuation.TABLE, "a", null);
    book.putRecord(BookValuation.TABLE, BookValuation.KEY, null);
    createBook();
    assertEquals(HALTED, reserveOrder("b", 90, 10));
  }

  @Test
  @ExpectedToFail(
      value = "CLOSE_ORDER ends only an order with a reservation",
      withExceptions = AssertionError.class)
  void haltsNoNewBookWhoseOrderWasClosed() {
    reportOrder(ReportType.STATUS, true, 10, 0, 90);
    closeOrder("a");
    createBook();
    assertEquals(APPLIED, reserveOrder("b", 90, 10));
  }

  private void createBook() {
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(LIMIT));
  }
}
