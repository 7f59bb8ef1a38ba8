package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.risk.Decision.Kind;
import io.stategrid.risk.DecisionLog.Batch;
import io.stategrid.risk.DecisionLog.Cursor;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records of a book whose first one is the creation of its limit of 100. */
class DecisionLogTest {
  private static final long BOOK = 1;

  private final InMemoryBook book = new InMemoryBook();
  private final DecisionLog log = new DecisionLog(book.createGrid(() -> {}));

  @BeforeEach
  void createBook() {
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(100));
    book.update(RiskModel.MARK, new MarkArguments(7, 2, 0));
  }

  @Test
  void refusalLeavesOnlyItsRecordWithTheValuesThatItSaw() {
    BookLimit limit = book.getRecord(BookLimit.TABLE, BookLimit.KEY);
    BookExposure exposure = book.getRecord(BookExposure.TABLE, BookExposure.KEY);
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveOrder(51));
    assertEquals(limit, book.getRecord(BookLimit.TABLE, BookLimit.KEY));
    assertEquals(exposure, book.getRecord(BookExposure.TABLE, BookExposure.KEY));
    assertEquals(RiskStatus.APPLIED, reserveOrder(50));
    assertEquals(RiskStatus.DUPLICATE, reserveOrder(1));
    assertEquals(100, book.getRecord(BookLimit.TABLE, BookLimit.KEY).openBuyAmount());

    Decision refusal = log.readBatch(BOOK, Cursor.START, 10).decisions().get(1L);
    assertEquals(
        List.of(Kind.ORDER, RiskStatus.LIMIT_EXCEEDED, "trader", "a", 2L, 102L, 100L),
        List.of(
            refusal.kind(),
            refusal.status(),
            refusal.caller(),
            refusal.subject(),
            refusal.markPrice(),
            refusal.worstNetAmount(),
            refusal.netLimit()));
  }

  @Test
  void recordsOnlyHaltsThatChangeTheBook() {
    List.of(true, true, false)
        .forEach(isHalted -> book.update(RiskModel.SET_HALTED, new HaltArguments(isHalted)));
    assertEquals(
        List.of(Kind.LIMIT_CHANGE, Kind.HALT, Kind.RESUMPTION),
        log.readBatch(BOOK, Cursor.START, 10).decisions().values().stream()
            .map(Decision::kind)
            .toList());
  }

  @Test
  void dropsRecordsPastTheirRetentionOrTheBooksMaximum() {
    Cursor cursor = log.readBatch(BOOK, Cursor.START, 10).end();
    setLimit(1);
    book.advanceTime(Duration.ofDays(8));
    setLimit(2);
    Batch batch = log.readBatch(BOOK, cursor, 10);
    assertEquals(1, batch.firstNumber());
    assertEquals(Set.of(2L), batch.decisions().keySet());

    book.putRecord(
        DecisionRows.HEAD_TABLE,
        DecisionRows.HEAD_KEY,
        new DecisionRows.Head(DecisionRows.MAX_COUNT + 2, 0, 0));
    setLimit(3);
    assertNull(book.getRecord(DecisionRows.TABLE, 2L));
  }

  @Test
  void neitherSkipsNorRepeatsNorDeletesRecordsWhoseNumbersRecurAfterLoss() {
    Runnable loss = book.createBackup();
    setLimit(1);
    setLimit(2);
    Cursor cursor = log.readBatch(BOOK, Cursor.START, 10).end();
    loss.run();
    setLimit(3);
    log.deleteArchived(BOOK, cursor);

    Batch batch = log.readBatch(BOOK, cursor, 10);
    assertEquals(1, batch.firstNumber());
    assertEquals(
        List.of("net=0.0003 "), batch.decisions().values().stream().map(Decision::detail).toList());
    log.deleteArchived(BOOK, batch.end());
    assertNull(book.getRecord(DecisionRows.TABLE, 1L));
  }

  private void setLimit(long amount) {
    book.update(RiskModel.SET_LIMIT, new AmountArguments(amount));
  }

  private RiskStatus reserveOrder(long quantity) {
    return book.update(
            CheckedOrders.RESERVE, new CheckedOrders.Request(7, quantity, 1, "a", 1, "trader"))
        .status();
  }
}
