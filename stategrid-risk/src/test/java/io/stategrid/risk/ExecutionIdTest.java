package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.EXECUTION_ID_REUSED;
import static io.stategrid.risk.RiskStatus.UNKNOWN_TRADE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExecutionIdTest extends BookFixture {
  @Test
  void booksEachLegOfOneExecutionOnce() {
    for (RiskStatus expected : new RiskStatus[] {APPLIED, DUPLICATE}) {
      assertEquals(expected, applyLeg(INSTRUMENT, 10));
      assertEquals(expected, applyLeg(OTHER_INSTRUMENT, -20));
      assertEquals(expected, applyLeg(INSTRUMENT, -3));
    }
    assertEquals(7, getQuantity(INSTRUMENT));
    assertEquals(-20, getQuantity(OTHER_INSTRUMENT));
  }

  @Test
  void bustsEachLegOnce() {
    applyLeg(INSTRUMENT, 10);
    applyLeg(OTHER_INSTRUMENT, -20);
    assertEquals(UNKNOWN_TRADE, bustLeg(99, 0));
    assertEquals(APPLIED, bustLeg(OTHER_INSTRUMENT, 0));
    assertEquals(DUPLICATE, bustLeg(OTHER_INSTRUMENT, -20));
    assertEquals(10, getQuantity(INSTRUMENT));
    assertEquals(0, getQuantity(OTHER_INSTRUMENT));
    assertEquals(APPLIED, bustLeg(INSTRUMENT, 10));
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @Test
  void bustOfLegBeforeItsTradeLeavesOtherLegBooked() {
    applyLeg(INSTRUMENT, 10);
    bustLeg(OTHER_INSTRUMENT, -20);
    applyLeg(OTHER_INSTRUMENT, -20);
    assertEquals(10, getQuantity(INSTRUMENT));
    assertEquals(0, getQuantity(OTHER_INSTRUMENT));
  }

  @Test
  void bustReversesOnlyItsOwnSideOfCross() {
    applyLeg(INSTRUMENT, 100);
    assertEquals(APPLIED, bustLeg(INSTRUMENT, -100));
    assertEquals(APPLIED, applyLeg(INSTRUMENT, -100));
    assertEquals(100, getQuantity(INSTRUMENT));
    assertEquals(UNKNOWN_TRADE, bustLeg(INSTRUMENT, 0));
  }

  @Test
  void bustsBothSidesOfUnknownCross() {
    assertEquals(APPLIED, bustLeg(INSTRUMENT, 100));
    assertEquals(APPLIED, bustLeg(INSTRUMENT, -100));
    assertEquals(0, getQuantity(INSTRUMENT));
  }

  @Test
  void booksEachLegOfOneFillOnce() {
    applyMark(1, 1);
    updateBook(RiskModel.MARK, new MarkArguments(OTHER_INSTRUMENT, 1, 1));
    for (RiskStatus expected : new RiskStatus[] {APPLIED, DUPLICATE}) {
      assertEquals(expected, applyFill(INSTRUMENT, 10));
      assertEquals(expected, applyFill(OTHER_INSTRUMENT, 20));
      assertEquals(expected, applyFill(INSTRUMENT, -3));
    }
    assertEquals(27, getExposure());
  }

  @Test
  void reportsReusedIdInsteadOfDuplicate() {
    applyLeg(INSTRUMENT, 10);
    assertEquals(EXECUTION_ID_REUSED, applyLeg(INSTRUMENT, 11));
    assertEquals(10, getQuantity(INSTRUMENT));
  }

  @Test
  void idsOutliveLongWeekend() {
    applyMark(1, 1);
    applyLeg(INSTRUMENT, 10);
    applyFill(INSTRUMENT, 10);
    book.advanceTime(Duration.ofDays(6));
    assertEquals(DUPLICATE, applyLeg(INSTRUMENT, 10));
    assertEquals(DUPLICATE, applyFill(INSTRUMENT, 10));
    book.advanceTime(Duration.ofDays(2));
    assertEquals(APPLIED, applyLeg(INSTRUMENT, 10));
  }

  @Test
  void laterLegHasItsOwnRetention() {
    applyLeg(INSTRUMENT, 10);
    book.advanceTime(Duration.ofDays(6));
    applyLeg(OTHER_INSTRUMENT, 10);
    book.advanceTime(Duration.ofDays(6));
    assertEquals(DUPLICATE, applyLeg(OTHER_INSTRUMENT, 10));
  }

  private RiskStatus applyLeg(long instrument, long quantity) {
    return updateBook(
        MODEL.getTradeProcessor(), new TradeArguments(instrument, quantity, 1, "x", ""));
  }

  private RiskStatus bustLeg(long instrument, long quantity) {
    return updateBook(
        MODEL.getBustProcessor(), new TradeArguments(instrument, quantity, 1, "x", ""));
  }

  private RiskStatus applyFill(long instrument, long quantity) {
    return updateBook(MODEL.getFillProcessor(), new FillArguments(instrument, quantity, 1));
  }
}
