package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.LATE_TICK;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.NO_VALID_MARK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ValuationTest extends BookFixture {
  @Test
  void valuesSellBelowMarkAtMark() {
    importPosition(0, 200);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", -1000, 1));
    assertEquals(APPLIED, reserveOrder("b", -5, 1));
    assertOpenAmounts(0, 1000);
    applyTrade("x", "b", -5, 200);
    assertEquals(-1000, getExposure());
    assertEquals(LIMIT_EXCEEDED, reserveOrder("c", -1, 1));
  }

  @Test
  void valuesBuyAtGreaterOfPriceAndMark() {
    applyMark(20, 1);
    reserveOrder("below", 10, 1);
    assertOpenAmounts(200, 0);
    reserveOrder("above", 10, 30);
    assertOpenAmounts(500, 0);
    reserveOrder("negative", 10, -40);
    assertOpenAmounts(900, 0);
    reserveOrder("zero", 5, 0);
    assertOpenAmounts(1000, 0);
  }

  @Test
  void reservesOnOppositeSideWhenMarkIsNegative() {
    applyMark(-50, 1);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 90, 1));
    assertEquals(APPLIED, reserveOrder("b", 20, -45));
    assertOpenAmounts(0, 1000);
    applyTrade("x", "b", 20, -50);
    assertEquals(-1000, getExposure());
    assertEquals(LIMIT_EXCEEDED, reserveOrder("c", 1, 1));
    assertEquals(APPLIED, reserveOrder("d", -40, -50));
    assertOpenAmounts(2000, 0);
  }

  @Test
  void tickRevaluesOpenOrders() {
    applyMark(1, 1);
    reserveOrder("a", -500, 1);
    applyMark(2, 2);
    assertOpenAmounts(0, 1000);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", -1, 2));
    applyMark(-3, 3);
    assertOpenAmounts(1500, 0);
    closeOrder("a");
    assertOpenAmounts(0, 0);
    assertNull(book.getRecord(OrderTotals.TABLE, INSTRUMENT));
  }

  @Test
  void openSellKeepsValueOfExpiredMark() {
    applyMark(1, 1);
    reserveOrder("a", -500, 1);
    applyMark(2, 2);
    book.advanceTime(Duration.ofHours(12));
    assertEquals(APPLIED, reserveOrder("b", 10, 1));
    assertOpenAmounts(10, 1000);
    applyMark(0, 3);
    assertOpenAmounts(10, 1000);
  }

  @Test
  void openBuyCountsOnBothSidesAfterItsNegativeMarkExpires() {
    applyMark(-5, 1);
    reserveOrder("a", 100, 6);
    book.advanceTime(Duration.ofHours(11));
    applyMark(-5, 2);
    book.advanceTime(Duration.ofHours(11));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "b", 1000));
    closeOrder("b");
    book.advanceTime(Duration.ofHours(1));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "c", 401));
    assertEquals(APPLIED, reserveOrder("d", 1, 5));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "e", -401));
    closeOrder("a");
    closeOrder("d");
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "f", 1000));
  }

  @Test
  void correctionKeepsQuantityThatTradeHasChanged() {
    importPosition(10, 5);
    applyTrade("x", "", 1, 5);
    QuantityArguments outdated = new QuantityArguments(INSTRUMENT, 10, 20);
    assertEquals(1, book.update(RiskModel.CORRECT_QUANTITY, outdated).differingCount());
    assertEquals(55, getExposure());
    QuantityArguments current = new QuantityArguments(INSTRUMENT, 11, 20);
    assertEquals(0, book.update(RiskModel.CORRECT_QUANTITY, current).differingCount());
    assertEquals(0, book.update(RiskModel.CORRECT_QUANTITY, current).differingCount());
    assertEquals(100, getExposure());
  }

  @Test
  void repeatedCorrectionKeepsFillThatRestoredExpectedQuantity() {
    importPosition(0, 5);
    QuantityArguments correction =
        new QuantityArguments(INSTRUMENT, book.getRecord(Position.TABLE, INSTRUMENT), 100);
    applyMark(6, 1);
    assertEquals(0, book.update(RiskModel.CORRECT_QUANTITY, correction).differingCount());
    applyTrade("x", "", -100, 5);
    assertEquals(1, book.update(RiskModel.CORRECT_QUANTITY, correction).differingCount());
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @Test
  void resumedImportKeepsTickThatFollowedItsFirstRun() {
    ImportStep step = new ImportStep(ImportStep.Kind.CLAIM, "D", 1, 1, 3, 5, 0);
    book.update(RiskModel.ADVANCE_IMPORT, step);
    book.update(RiskModel.ADVANCE_IMPORT, step.withKind(ImportStep.Kind.CONFIRM_FILE));
    applyMark(25, 1);
    book.advanceTime(Duration.ofMinutes(10));

    int elapsedSeconds = book.update(RiskModel.ADVANCE_IMPORT, step).elapsedSeconds();
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(INSTRUMENT, 1, 10);
    book.update(
        RiskModel.LOAD_POSITIONS,
        new LoadArguments(0, batch.takeArguments().positions(), elapsedSeconds));
    assertEquals(25, getExposure());
  }

  @Test
  void markFromBeforeRebootOfEveryHostIsInvalid() {
    applyMark(20, 1);
    book.rebootHosts();
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 20));
    applyMark(20, 2);
    assertEquals(APPLIED, reserveOrder("a", -1, 20));
  }

  @Test
  void acceptsOnlyPositivelyPricedBuysWithoutMark() {
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 10));
    assertEquals(NO_VALID_MARK, reserveOrder("a", 1, 0));
    assertEquals(NO_VALID_MARK, reserveOrder("a", 1, -10));
    assertEquals(APPLIED, reserveOrder("a", 100, 10));
    assertOpenAmounts(1000, 0);
  }

  @Test
  void zeroMarkIsInvalidAndTakesTradePrice() {
    applyMark(0, 1);
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 10));
    assertEquals(APPLIED, reserveOrder("a", 90, 10));
    applyTrade("x", "a", 90, 10);
    assertEquals(900, getExposure());
    assertEquals(LIMIT_EXCEEDED, reserveOrder("b", 90, 10));
  }

  @Test
  void orderCountsRevaluationThatItsFillCauses() {
    importPosition(90, 0);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 11, 10));
    assertEquals(APPLIED, reserveOrder("a", 10, 10));
    applyTrade("x", "a", 10, 10);
    assertEquals(1000, getExposure());
  }

  @Test
  void positionWithoutTickTakesEachNonZeroTradePrice() {
    applyTrade("open", "", 10, 5);
    applyTrade("close", "", -10, 5);
    applyTrade("x", "", 100, 10);
    assertEquals(1000, getExposure());
    applyTrade("free", "", 10, 0);
    assertEquals(1100, getExposure());
  }

  @Test
  void tickCreatesPositionAndOutranksTradePrice() {
    assertEquals(APPLIED, applyMark(20, 1));
    applyTrade("x", "", 9, 10);
    assertEquals(180, getExposure());
  }

  @Test
  void importFillsPositionThatTickCreated() {
    applyMark(20, 1);
    importPosition(9, 10);
    assertEquals(180, getExposure());
  }

  @Test
  void importReplacesYesterdaysTickOfPositionThatItCreates() {
    applyMark(10, 1);
    book.advanceTime(Duration.ofHours(11));
    importPosition(9, 20);
    assertEquals(180, getExposure());
  }

  @Test
  void markExpiresAfterTwelveHoursAndFillDoesNotRenewIt() {
    applyMark(5, 1);
    book.advanceTime(Duration.ofHours(12).minusSeconds(1));
    updateBook(MODEL.getFillProcessor(), new FillArguments(INSTRUMENT, 0, 1));
    applyTrade("x", "", 0, 7);
    assertEquals(APPLIED, reserveOrder("a", -1, 1));
    book.advanceTime(Duration.ofSeconds(1));
    assertEquals(NO_VALID_MARK, reserveOrder("b", -1, 1));
    assertEquals(APPLIED, reserveOrder("c", 100, 10));
    applyTrade("y", "c", 100, 10);
    assertEquals(1000, getExposure());
  }

  @Test
  void importRenewsMark() {
    importPosition(1, 5);
    book.advanceTime(Duration.ofHours(24));
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 1));
    importPosition(1, 5);
    assertEquals(APPLIED, reserveOrder("a", -1, 1));
  }

  @Test
  void appliesConfiguredMaxMarkAge() {
    assertEquals(APPLIED, updateBook(RiskModel.SET_MAX_MARK_AGE, new MarkAgeArguments(5)));
    applyMark(5, 1);
    book.advanceTime(Duration.ofSeconds(5));
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 1));
    assertThrows(
        IllegalArgumentException.class,
        () -> updateBook(RiskModel.SET_MAX_MARK_AGE, new MarkAgeArguments(0)));
  }

  @Test
  void markWithoutWriteTimeIsInvalid() {
    book.putRecord(
        Position.TABLE, INSTRUMENT, new Position(0, 5, 0, 0, 100, new byte[0], 0, false, false));
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 1));
    assertEquals(APPLIED, applyMark(6, 1));
    assertEquals(APPLIED, reserveOrder("a", -1, 1));
  }

  @Test
  void acceptsRestartedSequenceAfterImport() {
    importPosition(10, 5);
    applyMark(5, 9_000_000);
    importPosition(10, 5);
    assertEquals(APPLIED, applyMark(100, 1));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 1, 100));
  }

  @Test
  void acceptsRestartedSequenceAfterOneMinute() {
    applyMark(5, 9_000_000);
    book.advanceTime(Duration.ofSeconds(59));
    assertEquals(LATE_TICK, applyMark(6, 1));
    book.advanceTime(Duration.ofSeconds(1));
    assertEquals(APPLIED, applyMark(6, 2));
    assertEquals(LATE_TICK, applyMark(7, 1));
  }

  @Test
  void rejectsOlderTimestampUntilMarkExpires() {
    applyMark(5, 1_800_000_000_000L);
    book.advanceTime(Duration.ofHours(11));
    assertEquals(LATE_TICK, applyMark(6, 1_799_000_000_000L));
    book.advanceTime(Duration.ofHours(1));
    assertEquals(APPLIED, applyMark(6, 1_799_000_000_000L));
  }

  @Test
  void overflowOfValuationChangesNothing() {
    applyMark(Long.MAX_VALUE / 2, 1);
    assertThrows(ArithmeticException.class, () -> reserveOrder("a", -4, 1));
    assertThrows(ArithmeticException.class, () -> reserveOrder("a", 1, Long.MIN_VALUE));
    applyMark(1, 2);
    reserveOrder("a", 4, 1);
    assertThrows(ArithmeticException.class, () -> applyMark(Long.MAX_VALUE / 2, 3));
    assertThrows(IllegalArgumentException.class, () -> applyMark(1, -1));
    assertOpenAmounts(4, 0);
  }
}
