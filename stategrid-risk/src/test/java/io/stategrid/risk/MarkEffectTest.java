package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open orders and fills are valued at the mark, which no trade changes. */
class MarkEffectTest extends BookFixture {
  @Test
  void fillKeepsImportedMarkThatIncludesMultiplier() {
    importPosition(9, 2 * 50);
    assertEquals(APPLIED, reserveOrder("a", -1, 2));
    applyTrade("x", "a", -1, 2);
    assertEquals(800, getExposure());
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", 3, 2));
    assertEquals(APPLIED, reserveOrder("b", 2, 2));
  }

  @Test
  void bustedPriceLeavesNoMark() {
    importPosition(90, 10);
    applyTrade("x", "", 1, 1);
    updateBook(MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, 1, 1, "x", ""));
    assertEquals(900, getExposure());
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 11, 1));
    assertEquals(APPLIED, reserveOrder("a", 10, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fillStaysWithinLimitIfTickExpiresAfterGrant(boolean isReplacedByImport) {
    importPosition(80, 10);
    applyMark(10, 1);
    assertEquals(APPLIED, reserveOrder("a", -1, 14));
    book.advanceTime(Duration.ofHours(13));
    if (isReplacedByImport) {
      importPosition(80, 10);
    }
    applyTrade("x", "a", -1, 14);
    assertEquals(790, getExposure());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void reservationCoversFillsAtUnreportedHigherPrice(int side) {
    importPosition(0, 5);
    assertEquals(APPLIED, reserveOrder("a", side * 100L, 5));
    applyTrade("w", "a", side, 9);
    assertEquals(APPLIED, reserveOrder("b", side * 100L, 5));
    applyTrade("x", "a", side * 99L, 9);
    applyTrade("y", "b", side * 100L, 9);
    assertEquals(side * LIMIT, getExposure());
  }

  @Test
  void grantsSellAtMarkPastLimitBesideLowerBuy() {
    importPosition(10, 10);
    assertEquals(APPLIED, reserveOrder("buy", 50, 9));
    applyTrade("x", "", 190, 10);
    assertEquals(APPLIED, reserveOrder("sell", -50, 10));
  }

  @Test
  void grantsPassiveSellUnderTickPastLimit() {
    importPosition(80, 10);
    applyMark(13, 1);
    assertEquals(APPLIED, reserveOrder("a", -40, 14));
  }

  @Test
  void grantsReducingOrderPastLimit() {
    importPosition(200, 10);
    assertEquals(APPLIED, reserveOrder("a", -50, 10));
    assertEquals(APPLIED, reserveOrder("b", -50, 9));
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
  void keepsReservedPriceAfterMispricedTrade() {
    applyMark(10, 1);
    reserveOrder("a", -50, 10);
    applyTrade("x", "a", -1, 100);
    assertOpenAmounts(0, 490);
  }

  @Test
  void bustAfterTickAtZeroSetsNoValidMark() {
    applyMark(200, 1);
    applyTrade("x", "", 10, 1);
    applyMark(0, 2);
    updateBook(MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, 10, 1, "x", ""));
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder("a", -1000, 1));
    applyTrade("y", "", -2, 1);
    assertEquals(-400, getExposure());
  }

  @Test
  void amountCountsExposureOfOrderThatWasNeverOpen() {
    applyMark(1, 1);
    applyTrade("x", "a", 1000, 1);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(1));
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
}
