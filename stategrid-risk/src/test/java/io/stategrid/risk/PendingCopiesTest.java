package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.STALE_STATEMENT;
import static io.stategrid.risk.RiskStatus.UNKNOWN_TRADE;
import static io.stategrid.risk.RiskStatus.UNRECONCILED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second source receives copies of the first one's executions. */
class PendingCopiesTest extends BookFixture {
  private Reconciler copySource = createReconciler("copy");
  private long copyCount;

  @BeforeEach
  void reconcileSources() {
    applyMark(1, 1);
    reconcileBook();
    assertEquals(APPLIED, applyCopyStatement().status());
  }

  @Test
  void originalsWithinGracePeriodDeleteTheirCopies() {
    List<OrderReport> trades = List.of(createTrade("a", "1", 40), createTrade("a", "2", 10));
    trades.forEach(this::applyCopy);
    applyCopy(trades.getFirst());
    book.advanceTime(Duration.ofMillis(1900));
    assertFalse(renewLease().needsStatement());
    applyReport(trades.getFirst(), 40, 10);
    applyReport(trades.getLast(), 50, 0);
    assertNoCopy();
    assertHeadroom(950);
  }

  @Test
  void copyOutlivesItsWriterAndRevealsOmittedTrade() {
    OrderReport trade = createTrade("a", "1", 40);
    applyCopy(trade);
    copySource = createReconciler("copy");
    book.advanceTime(Duration.ofSeconds(3));
    assertEquals(STALE_STATEMENT, applyCopyStatement().status());
    assertEquals(APPLIED, applyCopyStatement().status());
    assertEquals(UNRECONCILED, reserveAmount(1));
    reconcileBook(trade);
    assertNoCopy();
    assertHeadroom(960);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyDuringLongStatementIsOverdueOnlyAfterIt(boolean isOriginalReported) {
    SourceState begun = reconciler.beginStatement(BOOK);
    OrderReport trade = createTrade("a", "1", 40);
    applyCopy(trade);
    book.advanceTime(Duration.ofSeconds(5));
    copySource.renewLeases(List.of(BOOK));
    assertEquals(APPLIED, reconciler.applyStatement(BOOK, begun, createStatement()).status());
    assertFalse(renewLease().needsStatement());
    if (isOriginalReported) {
      applyReport(trade, 40, 0);
    }
    book.advanceTime(Duration.ofSeconds(2));
    assertEquals(!isOriginalReported, renewLease().needsStatement());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyDuringLagOfOtherSourceIsOverdueOnlyAfterIt(boolean isOriginalReported) {
    OrderReport trade = createTrade("a", "1", 40);
    applyCopy(trade);
    reconciler.submitLag(BOOK, true).join();
    book.advanceTime(Duration.ofSeconds(5));
    assertFalse(copySource.renewLeases(List.of(BOOK)).get(BOOK).needsStatement());
    assertEquals(UNRECONCILED, reserveAmount(1));
    if (isOriginalReported) {
      applyReport(trade, 40, 0);
    }
    reconciler.submitLag(BOOK, false).join();
    assertEquals(!isOriginalReported, renewLease().needsStatement());
  }

  @Test
  void lastStatementHaltsOnceForUnlistedCopy() {
    applyCopy(createTrade("a", "1", 40));
    book.advanceTime(Duration.ofSeconds(3));
    assertTrue(renewLease().detail().contains("executionId=1,"));
    reconcileBook();
    assertFalse(renewLease().needsStatement());
    assertEquals(HALTED, applyCopyStatement().status());
    assertEquals(HALTED, reserveAmount(1));

    updateBook(RiskModel.SET_HALTED, new HaltArguments(false));
    renewLease();
    assertNoCopy();
    assertHeadroom(LIMIT);
  }

  @Test
  void renewalsDeleteCopiesThatAnImportHasSettled() {
    for (int index = 0; index < 200; index++) {
      applyCopy(createTrade("a", "e" + index, 1));
    }
    setCutoff(Duration.ZERO);
    book.advanceTime(Duration.ofSeconds(3));
    renewLease();
    renewLease();
    assertNoCopy();
    assertHeadroom(LIMIT);
  }

  @Test
  void copyWithoutNumberIsOnlyCompared() {
    OrderReport copy = createTrade("a", "1", 40).toBuilder().setCopy(true).build();
    assertEquals(UNKNOWN_TRADE, copySource.applyReport(BOOK, copy).status());
    assertNoCopy();
  }

  @Test
  void copiesAreComparedWithManySourcesWithinTheRowsOfOneUpdate() {
    for (int index = 0; index < 40; index++) {
      Reconciler source = createReconciler("source-" + index);
      source.applyStatement(BOOK, source.beginStatement(BOOK), createStatement());
    }
    for (int index = 0; index < 128; index++) {
      applyCopy(createAmendment(ReportType.CORRECTION, "c" + index, "t" + index, 1));
    }
    book.advanceTime(Duration.ofSeconds(3));
    assertTrue(renewLease().needsStatement());
    assertTrue(book.getAccessedRowCount() <= 4096, "rowCount=" + book.getAccessedRowCount());
  }

  private void applyCopy(OrderReport execution) {
    OrderReport copy = execution.toBuilder().setCopy(true).setNumber(++copyCount, true).build();
    assertEquals(UNKNOWN_TRADE, copySource.applyReport(BOOK, copy).status());
  }

  private StatementResult applyCopyStatement() {
    return copySource.applyStatement(BOOK, copySource.beginStatement(BOOK), createStatement());
  }

  private SourceState renewLease() {
    return reconciler.renewLeases(List.of(BOOK)).get(BOOK);
  }

  private void assertNoCopy() {
    runInBook(context ->
        assertFalse(
            context.hasRows(PendingCopies.TABLE) || context.hasRows(PendingCopies.HEAD_TABLE)));
  }
}
