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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void openOrdersKeepValueOfInvalidMark() {
    applyMark(1, 1);
    reserveOrder("sell", -500, 1);
    reserveOrder("buy", 400, 1);
    applyMark(2, 2);
    book.advanceTime(Duration.ofHours(12));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "a", 201));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "a", -1));
    applyMark(0, 3);
    assertOpenAmounts(800, 1000);
  }

  @Test
  void buyIsFilledOnSellSideAfterItsNegativeMarkExpires() {
    applyMark(-5, 1);
    reserveOrder("a", 100, 6);
    book.advanceTime(Duration.ofHours(12));
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "b", -401));
    assertEquals(APPLIED, reserveAtTick(OTHER_INSTRUMENT, "b", 1000));
    applyTrade("x", "a", 100, 6);
    assertEquals(-500, getExposure());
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
    ImportStep step = new ImportStep(ImportStep.Kind.CLAIM, "D", 1, 1, 3, 5, 0, 0, 0);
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
  void rejectsBothSidesWithoutMark() {
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 10));
    assertEquals(NO_VALID_MARK, reserveOrder("b", 1, 10));
    assertOpenAmounts(0, 0);
    applyMark(10, 1);
    assertEquals(APPLIED, reserveOrder("a", -1, 10));
    assertEquals(APPLIED, reserveOrder("b", 1, 10));
    book.advanceTime(Duration.ofHours(12));
    assertEquals(NO_VALID_MARK, updateBook(RiskModel.CHECK_ORDER, new IdArguments("a")));
    assertEquals(NO_VALID_MARK, updateBook(RiskModel.CHECK_ORDER, new IdArguments("b")));
  }

  @Test
  void tickOfZeroInvalidatesMarkAndKeepsExposure() {
    importPosition(90, 10);
    assertEquals(APPLIED, applyMark(0, 5));
    assertEquals(900, getExposure());
    assertEquals(LIMIT_EXCEEDED, reserveAtTick(OTHER_INSTRUMENT, "a", 101));
    assertEquals(LATE_TICK, applyMark(10, 4));
    assertEquals(NO_VALID_MARK, reserveOrder("a", 1, 10));
    applyMark(10, 6);
    assertEquals(APPLIED, reserveOrder("a", 1, 10));
  }

  @Test
  void importedPriceOfZeroInvalidatesMarkAndKeepsExposure() {
    importPosition(90, 10);
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(INSTRUMENT, 90, 0);
    book.update(RiskModel.RELOAD_POSITIONS, batch.takeArguments());
    assertEquals(900, getExposure());
    assertEquals(NO_VALID_MARK, reserveOrder("a", 1, 10));
  }

  @Test
  void tickCreatesNoBook() {
    InMemoryBook unknownBook = new InMemoryBook();
    RiskResult result = unknownBook.update(RiskModel.MARK, new MarkArguments(INSTRUMENT, 10, 1));
    assertEquals(RiskStatus.UNKNOWN_BOOK, result.status());
    assertNull(unknownBook.getRecord(Position.TABLE, INSTRUMENT));
    assertNull(unknownBook.getRecord(BookExposure.TABLE, BookExposure.KEY));
  }

  /** Format 2 stored a trade's price without a {@code markSequence}, and format 4 with one. */
  @ParameterizedTest
  @CsvSource({"5, false, 0", "5, false, 3", "0, true, 0"})
  void storedTradePriceOrTickOfZeroIsInvalid(long price, boolean isTick, long markSequence) {
    int seconds = Marks.getTimeSeconds(book);
    book.putRecord(
        Position.TABLE,
        INSTRUMENT,
        new Position(
            0, price, 0, 0, 0, new byte[0], seconds, isTick, false, 0, markSequence, false));
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 5));
    applyTrade("x", "", 1, 5);
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 5));
    importPosition(1, 5);
    assertEquals(APPLIED, reserveOrder("a", -1, 5));
  }

  @Test
  void positionWithoutMarkIsValuedAtItsOpeningTrade() {
    applyTrade("open", "", 10, 5);
    applyTrade("close", "", -10, 5);
    applyTrade("x", "", 50, 10);
    applyTrade("erroneous", "", 10, 1);
    assertEquals(600, getExposure());
    assertEquals(NO_VALID_MARK, reserveOrder("a", -1, 10));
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
    applyTrade("y", "", 100, 10);
    assertEquals(500, getExposure());
    assertEquals(NO_VALID_MARK, reserveOrder("b", 1, 1));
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
