package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Limits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OrderMigrationTest extends BookFixture {
  @Test
  void tickRevaluesOrderOfVersion1() {
    storeOrderWithoutState("stored", -50, 10);
    applyMark(20, 1);
    assertOpenAmounts(0, 1000);
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "a", -1));
    closeOrder("stored");
    assertOpenAmounts(0, 0);
    applyTrade("x", "", 45, 20);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
  }

  @Test
  void migratesOrdersOfBothVersionsInOneInstrument() {
    applyMark(20, 1);
    // Version 2 has reserved 10 at 10 and 10 at 30 as 400, beside the 5 at 4 of version 1.
    storeOrderWithoutState("first", 5, 4);
    book.putRecord(OpenOrder.TABLE, "low", new OpenOrder(INSTRUMENT, 10, 10));
    book.putRecord(OpenOrder.TABLE, "high", new OpenOrder(INSTRUMENT, 10, 30));
    book.putRecord(
        OrderTotals.TABLE,
        INSTRUMENT,
        new OrderTotals(20, 400, 0, 0, 400, 0, 0, 20, 0, 0, 0, 0, 0, 0, false));
    storeLimit(420, 1);
    closeOrder("low");
    assertOpenAmounts(5 * 20 + 10 * 30, 0);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(601));
    assertEquals(APPLIED, reserveAmount(600));
    closeOrder("first");
    closeOrder("high");
    assertOpenAmounts(0, 0);
  }

  @Test
  void orderOfVersion2CountsAtItsReservedPrice() {
    importPosition(-50, 10);
    // Version 2 stores a buy at 5 or at -10 with the mark of 10 as its price.
    book.putRecord(OpenOrder.TABLE, "stored", new OpenOrder(INSTRUMENT, 1, 10));
    book.putRecord(
        OrderTotals.TABLE,
        INSTRUMENT,
        new OrderTotals(1, 10, 0, 0, 10, 0, 0, 10, 0, 0, 0, 0, 0, 0, false));
    storeLimit(10, 1);

    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "a", 1491));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "a", 1490));
    applyTrade("x", "stored", 1, -10);
    assertEquals(-490, getExposure());
    assertOpenAmounts(1490, 0);
  }

  @Test
  void orderOfVersion1HasItsOwnPrice() {
    importPosition(-50, 10);
    storeOrderWithoutState("stored", 1, 10);
    assertEquals(APPLIED, reserveAmount(1));
    assertOpenAmounts(10, 0);
  }

  @Test
  void checksLimitOfLargeBookBeforeItIsMigrated() {
    applyMark(1, 1);
    updateBook(RiskModel.MARK, new MarkArguments(299, 5, 1));
    for (long instrument = 100; instrument < 500; instrument++) {
      book.putRecord(OpenOrder.TABLE, "order" + instrument, new OpenOrder(instrument, 1, 2));
    }
    storeLimit(800, 1);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(198));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 198, 1));
    assertEquals(APPLIED, reserveOrder("a", 97, 1));
    assertEquals(APPLIED, updateBook(RiskModel.CHECK_ORDER, new IdArguments("a")));
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
    for (int index = 0; index < 5; index++) {
      assertEquals(APPLIED, reserveAmount(20));
    }
    assertEquals(LIMIT_EXCEEDED, reserveAmount(1));
    assertOpenAmounts(803 + 97, 0);
    updateBook(RiskModel.MARK, new MarkArguments(499, 5, 1));
    assertOpenAmounts(806 + 97, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void migratesLongLadderInUpdatesOfLegalLength(int formatVersion) {
    applyMark(1, 1);
    int orderCount = 2100;
    long amount = 0;
    for (int price = 1; price <= orderCount; price++) {
      book.putRecord(OpenOrder.TABLE, "order" + price, new OpenOrder(INSTRUMENT, 2, price));
      amount += 2L * price;
    }
    if (formatVersion == 2) {
      book.putRecord(
          OrderTotals.TABLE,
          INSTRUMENT,
          new OrderTotals(2L * orderCount, amount, 0, 0, amount, 0, 0, 0, 0, 0, 0, 0, 0, 0, false));
    }
    storeLimit(amount, 1);

    for (int price : new int[] {orderCount, 1, 1500}) {
      closeOrder("order" + price);
      assertLevelsFitUpdate();
      amount -= 2L * price;
      assertOpenAmounts(amount, 0);
    }
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(amount + 5));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("new", 2, 3));
    assertEquals(APPLIED, reserveOrder("new", 1, 5));
    assertLevelsFitUpdate();
    closeOrder("new");
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(LIMIT));
    for (int markTime = 1; markTime <= 4; markTime++) {
      applyMark(1, 1 + markTime);
      assertLevelsFitUpdate();
      assertEquals(APPLIED, applyTrade("x" + markTime, "order" + (2000 + markTime), 1, 1));
      amount -= 2000 + markTime;
      assertOpenAmounts(amount, 0);
    }
    assertEquals(LIMIT_EXCEEDED, reserveAmount(1));
    applyMark(3000, 6);
    assertOpenAmounts(3000L * (2 * (orderCount - 3) - 4), 0);
    for (int price = 1; price <= orderCount; price++) {
      closeOrder("order" + price);
    }
    assertOpenAmounts(0, 0);
  }

  @Test
  void storedBookDoesNotListItsTrades() {
    for (int index = 0; index < 10; index++) {
      applyTrade("x" + index, "", 9, 10);
    }
    storeLimit(0, 1);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
    assertEquals(0, book.getListedRowCount());
  }

  @Test
  void amountCountsExposureInStoredBookThatHasTraded() {
    applyTrade("x", "", 90, 10);
    storeLimit(0, 1);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storedBookKeepsCountingExposureAfterItsTradesExpire(boolean isTicked) {
    applyTrade("x", "", 90, 10);
    storeLimit(0, 1);
    if (isTicked) {
      applyMark(10, 1);
    } else {
      importPosition(90, 10);
    }
    book.advanceTime(Duration.ofDays(8));
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
  }

  @Test
  void storedCounterBesideFillsIgnoresExposure() {
    importPosition(90, 10);
    updateBook(MODEL.getFillProcessor(), new FillArguments(INSTRUMENT, 1, 1));
    storeLimit(0, 2);
    applyMark(10, 1);
    assertEquals(APPLIED, reserveAmount(LIMIT));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 40: format version 1 keeps no trace of an order that was canceled unfilled",
      withExceptions = AssertionError.class)
  void amountCountsExposureInStoredBookWhoseOnlyOrderWasCanceled() {
    importPosition(90, 10);
    storeLimit(0, 2); // The order and its close have each incremented the counter.
    assertEquals(LIMIT_EXCEEDED, reserveAmount(101));
  }

  private void assertLevelsFitUpdate() {
    long length = book.countWrittenRows(PriceLevels.TABLE) * PriceLevels.CHUNK_LENGTH;
    assertTrue(length < Limits.MAX_UPDATE_LENGTH / 2, "length=" + length);
  }

  private void storeLimit(long openBuyAmount, long sequence) {
    book.putRecord(BookValuation.TABLE, 0L, null);
    book.putRecord(
        BookLimit.TABLE,
        BookLimit.KEY,
        new BookLimit(LIMIT, 0, sequence, 0, openBuyAmount, 0, false, false, 0, 0, 0, 0));
  }
}
