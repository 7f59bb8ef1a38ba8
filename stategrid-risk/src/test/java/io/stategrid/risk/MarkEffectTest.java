package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.NO_VALID_MARK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open orders follow the mark, and reserve what their own fills can do to it. */
class MarkEffectTest extends BookFixture {
  @Test
  void reservesRevaluationOfPosition() {
    importPosition(80, 10);
    assertEquals(APPLIED, reserveOrder("a", 1, 12));
    assertOpenAmounts(81 * 12 - 800, 0);
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "b", 29));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "b", 28));
    closeOrder("a");
    assertOpenAmounts(28, 0);
  }

  @Test
  void checksSellThatRaisesMarkOnBuySide() {
    importPosition(80, 10);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", -1, 14));
    assertEquals(APPLIED, reserveOrder("a", -1, 12));
    assertOpenAmounts(79 * 12 - 800, 12);
  }

  /** Each of two equal orders adds nothing to the other's effect, but neither has been sent. */
  @ParameterizedTest
  @CsvSource({"12, 1, LIMIT_EXCEEDED", "12, 2, LIMIT_EXCEEDED", "10, 2, APPLIED"})
  void checksStoredSellThatRaisesMarkOnBuySide(
      long price, int orderCount, RiskStatus expectedStatus) {
    importPosition(80, 10);
    for (int index = 0; index < orderCount; index++) {
      assertEquals(APPLIED, reserveOrder("a" + index, -1, price));
    }
    assertEquals(APPLIED, reserveOrder("buy", 1, 10));
    IdArguments orderId = new IdArguments("a0");
    assertEquals(APPLIED, updateBook(RiskModel.CHECK_ORDER, orderId));
    applyTrade("x", "", 20, 10);
    assertEquals(expectedStatus, updateBook(RiskModel.CHECK_ORDER, orderId));
  }

  @Test
  void checksSellWhoseEffectEqualSellHides() {
    importPosition(80, 10);
    assertEquals(APPLIED, reserveOrder("a", -1, 12));
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(900));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", -1, 12));
    assertEquals(APPLIED, reserveOrder("b", -1, 10));
  }

  @Test
  void checksSellWhoseEffectValueOfBuysHides() {
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(2010));
    importPosition(-100, 10);
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, 100, 10, "x", ""));
    assertEquals(APPLIED, reserveOrder("buy", 201, 1));
    applyTrade("y", "buy", 1, 1);
    // The other 200 at 1, and then this sell, would give an exposure of 2,900.
    assertEquals(LIMIT_EXCEEDED, reserveOrder("sell", -1, 19));
    assertEquals(APPLIED, reserveOrder("sell", -1, 1));
  }

  @Test
  void grantsSellAtMarkPastLimitBesideLowerBuy() {
    importPosition(10, 10);
    assertEquals(APPLIED, reserveOrder("buy", 50, 9));
    applyTrade("x", "", 190, 10);
    assertEquals(APPLIED, reserveOrder("sell", -50, 10));
  }

  @Test
  @ExpectedToFail(
      value = "N133: an order under a valid tick reserves no effect on the mark",
      withExceptions = AssertionError.class)
  void fillStaysWithinLimitIfTickExpiresAfterGrant() {
    importPosition(80, 10);
    applyMark(10, 1);
    if (reserveOrder("a", -1, 14) == APPLIED) {
      book.advanceTime(Duration.ofHours(13));
      applyTrade("x", "a", -1, 14);
    }
    assertTrue(getExposure() <= LIMIT, "exposure=" + getExposure());
  }

  @Test
  void grantsPassiveSellUnderTickPastLimit() {
    importPosition(80, 10);
    applyMark(13, 1);
    assertEquals(APPLIED, reserveOrder("a", -40, 14));
  }

  @Test
  void rejectsBuysOnceTickOfGrantedSellHasExpired() {
    importPosition(80, 10);
    applyMark(10, 1);
    assertEquals(APPLIED, reserveOrder("a", -1, 14));
    book.advanceTime(Duration.ofHours(13));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "b", 200));
    applyTrade("x", "a", -1, 14);
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "b", 200));
    assertEquals(APPLIED, reserveOrder("c", -10, 14));
  }

  @Test
  void checksBuyThatLowersMarkOfHedge() {
    importPosition(-200, 10);
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, 250, 10, "x", ""));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 1, 7));
    assertEquals(APPLIED, reserveOrder("a", 1, 8));
  }

  @Test
  void checksPriceWithOtherSignThanMark() {
    importPosition(80, 10);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 1, -13));
    assertEquals(APPLIED, reserveOrder("a", 1, -12));
  }

  @Test
  void countsOtherOrdersAtPriceOfLastFill() {
    assertEquals(APPLIED, reserveOrder("a", 100, 5));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", 1, 10));
  }

  @Test
  void grantsReducingOrderPastLimit() {
    importPosition(200, 10);
    assertEquals(APPLIED, reserveOrder("a", -50, 10));
    assertEquals(APPLIED, reserveOrder("b", -50, 9));
  }

  @Test
  void followsFillOfPosition() {
    importPosition(10, 10);
    reserveOrder("a", 1, 12);
    updateBook(MODEL.getFillProcessor(), new FillArguments(INSTRUMENT, 70, 1));
    assertOpenAmounts(81 * 12 - 800, 0);
  }

  @Test
  void countsRevaluationOnceTickHasExpired() {
    importPosition(80, 10);
    applyMark(10, 1);
    reserveOrder("a", 1, 12);
    assertOpenAmounts(12, 0);
    book.advanceTime(Duration.ofHours(12));
    assertEquals(LIMIT_EXCEEDED, reserveAmount(29));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "b", 29));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "b", 28));
  }

  @Test
  void countsMoreExpiredTicksThanOneUpdateRevalues() {
    for (long instrument = 100; instrument < 300; instrument++) {
      reserveAtTick(instrument, "low" + instrument, 1);
      updateBook(
          RiskModel.RESERVE_ORDER, new OrderArguments(instrument, 1, 2, "high" + instrument));
    }
    assertOpenAmounts(200 * 3, 0);
    book.advanceTime(Duration.ofHours(12));
    for (int round = 0; round < 4; round++) {
      assertEquals(LIMIT_EXCEEDED, reserveAmount(201));
      assertEquals(APPLIED, reserveAmount(200));
      reserveAmount(-200);
    }
    assertOpenAmounts(200 * 4, 0);
  }

  @Test
  void valuesEachOrderAtGreaterOfItsPriceAndMark() {
    applyMark(10, 1);
    reserveOrder("a", 20, 10);
    applyMark(20, 2);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", 21, 30));
    assertEquals(APPLIED, reserveOrder("b", 20, 30));
    assertOpenAmounts(400 + 600, 0);
  }

  @Test
  @ExpectedToFail(
      value = "An order price that equals the trade's may stand for none",
      withExceptions = AssertionError.class)
  void tradeRaisesReservedPriceOfLimitOrder() {
    applyMark(5, 1);
    reserveOrder("a", 100, 5);
    reportOrder(ReportType.TRADE, true, 9, 1, 99);
    assertOpenAmounts(99 * 9, 0);
  }

  @Test
  void sellKeepsEffectOfLimitPriceAfterPriceImprovement() {
    importPosition(80, 10);
    assertEquals(APPLIED, reserveOrder("a", -2, 10));
    reportOrder(ReportType.TRADE, false, 12, 1, 1);
    assertOpenAmounts(0, 79 * 12 - 78 * 10);
  }

  @Test
  void buyKeepsEffectOfLimitPriceAfterMispricedTrade() {
    importPosition(-80, 10);
    assertEquals(APPLIED, reserveOrder("a", 2, 8));
    reportOrder(ReportType.TRADE, true, 11, 1, 1);
    assertOpenAmounts(79 * 11 - 78 * 8, 0);
  }

  @Test
  @ExpectedToFail(
      value = "A buy's raised price equals a mispriced trade in a report without an order price",
      withExceptions = AssertionError.class)
  void reservesEffectOfBuyPriceThatTradeReportsFirst() {
    assertEffectOfRaisedPrice(1);
  }

  @Test
  @ExpectedToFail(
      value = "A sell's raised price equals a price improvement in a report without an order price",
      withExceptions = AssertionError.class)
  void reservesEffectOfSellPriceThatTradeReportsFirst() {
    assertEffectOfRaisedPrice(-1);
  }

  @Test
  void keepsReservedPriceAfterMispricedTrade() {
    applyMark(10, 1);
    reserveOrder("a", -50, 10);
    reportOrder(ReportType.TRADE, false, 100, 1, 49);
    reportOrder(ReportType.STATUS, false, 10, 1, 49);
    assertOpenAmounts(0, 490);
  }

  private void assertEffectOfRaisedPrice(long side) {
    importPosition(80, 10);
    reserveOrder("a", 2 * side, 10);
    reportOrder(ReportType.TRADE, side > 0, 12, 1, 1);
    applyTrade("x", "", -side, 10);
    assertEquals((80 + side) * 12 - 800, getLimit().openBuyAmount());
  }

  @Test
  void keepsOrdersAtManyPricesApart() {
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(100_000));
    applyMark(1, 1);
    for (int price = 1; price <= 100; price++) {
      reserveOrder("order" + price, 1, price);
    }
    applyMark(50, 2);
    long expectedAmount = 50 * 50 + (51 + 100) * 25;
    for (int index = 0; index < 100; index++) {
      assertOpenAmounts(expectedAmount, 0);
      int price = 1 + index * 37 % 100;
      closeOrder("order" + price);
      expectedAmount -= Math.max(price, 50);
    }
    assertOpenAmounts(0, 0);
    assertNull(book.getRecord(PriceLevels.TABLE, INSTRUMENT + "/0"));
  }

  @Test
  void changeOfMaxMarkAgeRevaluesOrders() {
    applyMark(10, 1);
    book.advanceTime(Duration.ofHours(12));
    reserveOrder("a", 100, 5);
    assertOpenAmounts(500, 0);
    updateBook(RiskModel.SET_MAX_MARK_AGE, new MarkAgeArguments(86_400));
    assertOpenAmounts(1000, 0);
    updateBook(RiskModel.SET_MAX_MARK_AGE, new MarkAgeArguments(60));
    assertOpenAmounts(500, 0);
  }

  @Test
  void bustAfterTickAtZeroSetsNoValidMark() {
    applyMark(200, 1);
    applyTrade("x", "", 10, 1);
    applyMark(0, 2);
    updateBook(MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, 10, 1, "x", ""));
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1000, 1));
    applyTrade("y", "", -2, 200);
    assertEquals(-400, getExposure());
  }
}
