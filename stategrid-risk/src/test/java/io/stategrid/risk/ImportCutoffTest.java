package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cutoff of a quantity that an application loads or corrects. */
class ImportCutoffTest extends BookFixture {
  @Test
  void laterLoadGivesNewPositionItsOwnCutoff() {
    loadPositions(OTHER_INSTRUMENT, 1);
    OrderReport includedTrade = createTrade("a", "1", 40);
    OrderReport otherTrade = createOtherTrade(5);
    book.advanceTime(Duration.ofMillis(1));
    importPosition(40, 1);

    reconcileBook(includedTrade, otherTrade);
    assertEquals(40, getQuantity(INSTRUMENT));
    assertEquals(6, getQuantity(OTHER_INSTRUMENT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"import,trade", "trade,import", "trade"})
  void untimedTradeAfterLossHaltsBookOnlyBesideRepeatedImport(String steps) {
    importPosition(100, 1);
    book.createBackup().run();
    book.advanceTime(Duration.ofSeconds(3));
    long cutoffMs = book.getWallTimeMs();
    book.advanceTime(Duration.ofSeconds(1));

    for (String step : steps.split(",", -1)) {
      if (step.equals("trade")) {
        applyTrade("1", "", -40, 1);
      } else {
        runInBook(context -> {
          ImportCutoff.setTimeMs(context, cutoffMs, 0);
          ExecutionLog.sumLaterExecutions(context, INSTRUMENT, cutoffMs, 0);
        });
      }
    }

    assertEquals(steps.contains("import"), getLimit().halted());
  }

  @Test
  void newPositionOfTradedBookWithoutSourceHasCutoff() {
    updateBook(MODEL.getTradeProcessor(), new TradeArguments(OTHER_INSTRUMENT, 1, 1, "e", ""));
    OrderReport includedTrade = createTrade("a", "1", 40);
    book.advanceTime(Duration.ofMillis(1));
    importPosition(40, 1);

    reconcileBook(includedTrade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void loadKeepsLostFillOfOtherPositionWhileLeaseIsValid() {
    reconcileBook();
    OrderReport lostTrade = createOtherTrade(5);
    book.advanceTime(Duration.ofMillis(1));
    importPosition(40, 1);

    reconcileBook(lostTrade);
    assertEquals(5, getQuantity(OTHER_INSTRUMENT));
  }

  @Test
  void correctedQuantityIncludesEarlierTradeOfFirstStatement() {
    importPosition(10, 1);
    OrderReport includedTrade = createTrade("a", "1", 30);
    book.advanceTime(Duration.ofMillis(1));
    book.update(RiskModel.CORRECT_QUANTITY, new QuantityArguments(INSTRUMENT, 10, 40));

    reconcileBook(includedTrade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void batchesOfOneLoadShareCutoffOfBook() {
    loadPositions(1000, PositionBatch.computeCapacity(0));
    book.advanceTime(Duration.ofMillis(50));
    loadPositions(2000, 10);
    assertEquals(0, book.countWrittenRows(ImportCutoff.TABLE));

    book.advanceTime(Duration.ofSeconds(2));
    loadPositions(3000, 10);
    assertEquals(10, book.countWrittenRows(ImportCutoff.TABLE));
  }

  @Test
  void cutoffBeforeExpiredExecutionsAddsThemOrHaltsBook() {
    long cutoffMs = book.getWallTimeMs();
    applyTrade("1", "", 5, 1);
    book.advanceTime(RiskModel.DEFAULT_EXECUTION_RETENTION.plusDays(1));
    replaceQuantity(100, cutoffMs);
    assertEquals(105, getQuantity(INSTRUMENT));
    assertFalse(getLimit().halted());

    for (int index = 2; index < 20; index++) {
      book.advanceTime(Duration.ofMillis(1));
      applyTrade(Integer.toString(index), "", 5, 1);
    }
    book.advanceTime(RiskModel.DEFAULT_EXECUTION_RETENTION.plusDays(1));
    replaceQuantity(100, cutoffMs);
    assertTrue(getLimit().halted());
  }

  @Test
  void completedFileWithCutoffIsLoadedAgainAfterAcceptedLoss() {
    long timeMs = book.getWallTimeMs();
    ImportStep step = new ImportStep(ImportStep.Kind.CLAIM, "D", 1, 1, 3, 5, 0, timeMs - 1, timeMs);
    book.update(RiskModel.ADVANCE_IMPORT, step);
    book.update(RiskModel.ADVANCE_IMPORT, step.withKind(ImportStep.Kind.COMPLETE));
    assertFalse(book.update(RiskModel.ADVANCE_IMPORT, step).hasNewCutoff());
    book.createBackup().run();
    assertTrue(book.update(RiskModel.ADVANCE_IMPORT, step).hasNewCutoff());
  }

  private void replaceQuantity(long quantity, long cutoffMs) {
    book.update(RiskModel.CLAIM_BOOK, new BookClaim("D", 1, 1, LIMIT, true, false));
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(INSTRUMENT, quantity, 1);
    book.update(
        RiskModel.LOAD_BOOK,
        BookLoad.loadPositions(batch.takeArguments(), true, cutoffMs, false).withRun("D", 1));
  }

  private OrderReport createOtherTrade(long quantity) {
    book.advanceTime(Duration.ofMillis(1));
    return OrderReport.builder(ReportType.TRADE, OTHER_INSTRUMENT, true)
        .setExecution(TRADE_DATE, "other", quantity, 1)
        .setTimeMs(book.getWallTimeMs())
        .build();
  }

  private void loadPositions(long firstInstrument, int positionCount) {
    PositionBatch batch = new PositionBatch(0);
    for (int index = 0; index < positionCount; index++) {
      batch.addPosition(firstInstrument + index, 1, 1);
    }
    book.update(RiskModel.LOAD_POSITIONS, batch.takeArguments());
  }
}
