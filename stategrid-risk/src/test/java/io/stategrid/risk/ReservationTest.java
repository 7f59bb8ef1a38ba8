package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.EXCESS_RELEASE;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.ORDER_CLOSED;
import static io.stategrid.risk.RiskStatus.UNKNOWN_ORDER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ReservationTest extends BookFixture {
  @Test
  void repeatedReleaseWithIdFreesNoOtherReservation() {
    reserveAmount(400);
    reserveAmount(600);
    AmountArguments release = new AmountArguments(-400, 7);
    assertEquals(RiskStatus.APPLIED, updateBook(RiskModel.RESERVE, release));
    assertEquals(RiskStatus.DUPLICATE, updateBook(RiskModel.RESERVE, release));
    assertEquals(
        RiskStatus.EXECUTION_ID_REUSED, updateBook(RiskModel.RESERVE, new AmountArguments(-1, 7)));
    assertEquals(600, getLimit().used());

    AmountArguments reservation = new AmountArguments(500, 8);
    assertEquals(RiskStatus.LIMIT_EXCEEDED, updateBook(RiskModel.RESERVE, reservation));
    reserveAmount(-100);
    assertEquals(RiskStatus.APPLIED, updateBook(RiskModel.RESERVE, reservation));
  }

  @Test
  void amountsAndOrdersShareOneLimit() {
    applyMark(1, 1);
    assertEquals(APPLIED, reserveOrder("a", 600, 1));
    assertEquals(LIMIT_EXCEEDED, reserveAmount(401));
    applyTrade("x", "a", 600, 1);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(401));
    assertEquals(APPLIED, reserveAmount(400));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", 1, 1));
  }

  @Test
  void amountMustFitBesideLoadedPositionsAndFills() {
    importPosition(800, 1);
    assertHeadroom(200);
    updateBook(MODEL.getFillProcessor(), new FillArguments(INSTRUMENT, -1700, 1));
    assertHeadroom(100);
  }

  @Test
  void counterIgnoresPositionsUntilFirstOrder() {
    importPosition(800, 1);
    assertCounterHeadroom(LIMIT);
    reserveOrder("a", 1, 1);
    assertCounterHeadroom(199);
  }

  @Test
  void positionWithoutAnyMarkStopsAmounts() {
    applyTrade("x", "", 10, 1);
    assertEquals(RiskStatus.NO_VALID_MARK, reserveAmount(1));
    applyMark(50, 1);
    assertHeadroom(500);
  }

  @Test
  void amountMustFitOnSellSide() {
    applyMark(1, 1);
    reserveOrder("a", -1000, 1);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(1));
  }

  @Test
  void rejectsReleaseAboveCounter() {
    reserveAmount(30);
    reserveAmount(70);
    assertEquals(APPLIED, reserveAmount(-70));
    assertEquals(EXCESS_RELEASE, reserveAmount(-70));
    assertEquals(EXCESS_RELEASE, reserveAmount(Long.MIN_VALUE));
    assertEquals(30, getLimit().used());
  }

  @Test
  void storedNegativeCounterGrantsNoHeadroom() {
    applyMark(1, 1);
    book.putRecord(
        BookLimit.TABLE,
        BookLimit.KEY,
        new BookLimit(LIMIT, -500, 0, 0, 0, 0, false, false, 0, 0, 0, 0));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 1001, 1));
    assertEquals(LIMIT_EXCEEDED, reserveAmount(1001));
  }

  @Test
  void rejectsReservationAfterItsClose() {
    applyMark(1, 1);
    assertEquals(UNKNOWN_ORDER, closeOrder("a"));
    assertEquals(ORDER_CLOSED, reserveOrder("a", 10, 1));
    reserveOrder("b", 10, 1);
    closeOrder("b");
    assertEquals(ORDER_CLOSED, reserveOrder("b", 10, 1));
    assertOpenAmounts(0, 0);
  }

  @Test
  void rejectsReservationAfterItsTrade() {
    applyMark(1, 1);
    applyTrade("x", "a", 10, 1);
    assertEquals(ORDER_CLOSED, reserveOrder("a", 10, 1));
    reserveOrder("b", 10, 1);
    applyTrade("y", "b", 10, 1);
    assertEquals(ORDER_CLOSED, reserveOrder("b", 10, 1));
    assertOpenAmounts(0, 0);
  }

  @Test
  void tradeInOtherInstrumentOrOnOtherSideReleasesNothing() {
    applyMark(1, 1);
    reserveOrder("a", 10, 1);
    applyTrade("x", "a", -4, 1);
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, 4, 1, "y", "a"));
    assertOpenAmounts(10, 0);
  }

  @Test
  void storedOrderReleasesExactlyWhatItReserved() {
    storeOrderWithoutState("stored", -100, 2);
    confirmBook(false);
    assertEquals(LIMIT_EXCEEDED, reserveAmount(801));
    applyMark(5, 1);
    reserveOrder("new", -10, 1);
    assertEquals(DUPLICATE, reserveOrder("stored", -100, 2));
    assertOpenAmounts(0, 550);
    applyTrade("x", "stored", -40, 5);
    assertEquals(new OpenOrder(INSTRUMENT, -60, 2), book.getRecord(OpenOrder.TABLE, "stored"));
    assertOpenAmounts(0, 350);
    closeOrder("stored");
    assertOpenAmounts(0, 50);
  }
}
