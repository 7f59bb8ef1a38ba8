package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.UNKNOWN_BOOK;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Row;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The book receives executions and reports before it has a limit. */
class LateLimitTest extends BookFixture {
  @BeforeEach
  void deleteBook() {
    book.putRecord(BookLimit.TABLE, BookLimit.KEY, null);
    book.putRecord(BookExposure.TABLE, BookExposure.KEY, null);
  }

  @Test
  void newLimitReservesEarlierOrdersAndNeedsStatement() {
    OrderReport[] orders = new OrderReport[20];
    for (int index = 0; index < orders.length; index++) {
      orders[index] = createStatus("order" + index, 0, 45);
    }
    reconcileBook(orders);
    assertNull(getLimit());
    createBook();
    assertEquals(UNRECONCILED, reserveAmount(1));
    assertTrue(reconciler.getState(BOOK).needsStatement());
    reconcileBook(orders);
    assertHeadroom(100);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 0, LIMIT_EXCEEDED",
    "false, 8, LIMIT_EXCEEDED",
    "true, 0, LIMIT_EXCEEDED",
    "true, 8, UNRECONCILED"
  })
  void amountCountsExposureOfEarlierOrder(boolean isUpgraded, int dayCount, RiskStatus expected) {
    applyTrade("x", "a", 90, 10);
    if (isUpgraded) {
      book.putRecord(BookControls.TABLE, BookControls.KEY, null);
      book.putRecord(UnmarkedPositions.TABLE, INSTRUMENT, null);
      book.putRecord(BookValuation.TABLE, BookValuation.KEY, null);
    }
    assertEquals(UNKNOWN_BOOK, reserveAmount(1));
    book.advanceTime(Duration.ofDays(dayCount));
    createBook();
    applyMark(10, 1);
    assertEquals(expected, reserveFromCounter(101));
    assertEquals(APPLIED, reserveFromCounter(100));
  }

  @Test
  void amountCountsExposureOfTradeWithoutOrder() {
    applyTrade("x", "", 80, 10);
    closeOrder("a");
    book.advanceTime(Duration.ofDays(8));
    createBook();
    applyMark(10, 1);
    assertHeadroom(LIMIT - 800);
  }

  @Test
  void counterIgnoresExposureOfFillsIfDeletedLimitIsCreatedAgain() {
    createBook();
    applyMark(10, 1);
    updateBook(MODEL.getFillProcessor(), new FillArguments(INSTRUMENT, 90, 1));
    book.putRecord(BookLimit.TABLE, BookLimit.KEY, null);
    createBook();
    assertCounterHeadroom(LIMIT);
  }

  @Test
  void reservesWorkingOrderThatEarlierReleaseStoredAsClosed() {
    Row<OrderState> order = OrderState.CLOSED_TABLE.newRow();
    order.setInt(OrderState.SIDE, 1);
    order.setLong(OrderState.PRICE, 10);
    order.setLong(OrderState.LEAVES, 90);
    book.putRecord(OrderState.CLOSED_TABLE, "a", order.get());
    createBook();
    assertHeadroom(100);
  }

  @Test
  void haltsIfOnlyIdOfStoredWorkingOrderIsLeft() {
    book.putRecord(BookValuation.TABLE, BookValuation.KEY, new BookValuation(0, true));
    book.putRecord(BookValuation.TABLE, "a", new BookValuation(0, false));
    createBook();
    assertEquals(HALTED, reserveAmount(1));
  }

  @Test
  void closeReleasesOrderAndCreatesNoLimit() {
    book.putRecord(OpenOrder.TABLE, "a", new OpenOrder(INSTRUMENT, 90, 10));
    assertEquals(APPLIED, closeOrder("a"));
    assertNull(getLimit());
    createBook();
    assertHeadroom(LIMIT);
  }

  private void createBook() {
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(LIMIT));
  }
}
