package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Processor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open issues of order checks. The desk has the books 1 and 2, and book 1 an allowance. */
@Timeout(60)
class KnownOrderIssuesTest {
  private static final RiskScope DESK = RiskScope.ofDesk(1);
  private static final long INSTRUMENT = 7;
  private static final long OTHER_INSTRUMENT = 8;
  private static final long UNLISTED_BOOK = 3;

  private final InMemoryCluster cluster = new InMemoryCluster();
  private final Grid grid = cluster.createGrid(() -> {});
  private final RiskControls controls = new RiskControls(grid);
  private final SteppedMember holder = new SteppedMember(grid, Duration.ofMillis(1), 1);

  @BeforeEach
  void createBooks() {
    for (long book = 1; book <= UNLISTED_BOOK; book++) {
      grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1000)).getValueOrThrow();
      publishMark(book, INSTRUMENT, 1);
      publishMark(book, OTHER_INSTRUMENT, 1);
    }
    controls.changeLimits(DESK, new LimitChange().addBooks(List.of(1L, 2L)).setGrossLimit(1000));
    holder.checker.openAllowance(1, "holder", 20);
    holder.advanceTime(Duration.ofMillis(300));
    assertEquals(APPLIED, tryReserve("first"));
  }

  @AfterEach
  void stopHolder() {
    holder.close();
  }

  @Test
  @ExpectedToFail("An allowance learns of other books from its next sum.")
  void breachByPriceInOtherBookStopsAllowanceAtOnce() {
    applyTrade(2, INSTRUMENT, 100, "");
    publishMark(2, INSTRUMENT, 20);
    assertNotEquals(APPLIED, tryReserve("a"));
  }

  @Test
  @ExpectedToFail("Closed orders are on the replicas only.")
  void allowanceRefusesIdOfOrderThatAnotherProcessHasEnded() {
    applyTrade(1, INSTRUMENT, 1, "a");
    assertNotEquals(APPLIED, tryReserve("a"));
  }

  @Test
  @ExpectedToFail("Only the venue knows whether the holder has sent unrecorded orders.")
  void allowanceOfDeadHolderIsReleased() {
    holder.close();
    cluster.advanceTime(Duration.ofHours(1));
    assertEquals(Map.of(), new AllowanceControls(grid).listAllowances(1));
  }

  @Test
  @ExpectedToFail("The holder may have accepted orders in any instrument that has a mark.")
  void riseOfUntradedInstrumentRefusesNoOrder() {
    publishMark(1, OTHER_INSTRUMENT, 200);
    holder.isPaused = true;
    assertEquals(APPLIED, holder.checker.reserveOrder(2, createOrder("a")).status());
  }

  @Test
  @ExpectedToFail("Only the order's caller knows its legs.")
  void undeclaredLegsDoNotTakeDeskPastLimit() {
    if (holder.checker.reserveOrder(2, createOrder("spread")).isAccepted()) {
      applyTrade(2, INSTRUMENT, 1, "spread");
      applyTrade(2, OTHER_INSTRUMENT, 999, "spread");
    }
    assertTrue(controls.getUsage(DESK).worstCases().grossAmount() <= 1000);
  }

  @Test
  @ExpectedToFail("The position counts at its last mark.")
  void positionWithExpiredMarkStopsItsBook() {
    applyTrade(UNLISTED_BOOK, OTHER_INSTRUMENT, 100, "");
    cluster.advanceTime(RiskModel.DEFAULT_MAX_MARK_AGE);
    publishMark(UNLISTED_BOOK, INSTRUMENT, 1);
    assertNotEquals(APPLIED, updateBook(RiskModel.RESERVE_ORDER, UNLISTED_BOOK, createOrder("a")));
  }

  @Test
  @ExpectedToFail("Without an updateId, a repetition and a second release are the same call.")
  void repeatedReleaseFreesNoOtherAmount() {
    reserveAmount(600);
    reserveAmount(400);
    reserveAmount(-400);
    assertNotEquals(APPLIED, reserveAmount(-400));
  }

  @Test
  @ExpectedToFail("A rejection stores nothing.")
  void rejectedOrderLeavesDecisionRecord() {
    long recordCount = countRecords();
    updateBook(RiskModel.RESERVE_ORDER, 2, createOrder("a"));
    assertEquals(recordCount + 1, countRecords());
  }

  @Test
  @ExpectedToFail("Bounded memory keeps every record only by refusing orders.")
  void recordThatNobodyHasArchivedIsKept() {
    InMemoryBook book = new InMemoryBook();
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(1000));
    book.advanceTime(Duration.ofDays(8));
    assertNotNull(book.getRecord(DecisionRows.TABLE, 0L));
  }

  private long countRecords() {
    DecisionRows.Head head = grid.get(DecisionRows.HEAD_TABLE, 2, DecisionRows.HEAD_KEY).value();
    return head == null ? 0 : head.count();
  }

  private RiskStatus tryReserve(String orderId) {
    return holder.checker.tryReserve(1, createOrder(orderId));
  }

  private static OrderArguments createOrder(String orderId) {
    return new OrderArguments(INSTRUMENT, 1, 1, orderId);
  }

  private RiskStatus reserveAmount(long amount) {
    return updateBook(RiskModel.RESERVE, UNLISTED_BOOK, new AmountArguments(amount));
  }

  private void publishMark(long book, long instrument, long price) {
    grid.update(RiskModel.MARK, book, new MarkArguments(instrument, price, 1)).getValueOrThrow();
  }

  private void applyTrade(long book, long instrument, long quantity, String orderId) {
    TradeArguments trade = new TradeArguments(instrument, quantity, 1, "e", orderId);
    grid.update(BookFixture.MODEL.getTradeProcessor(), book, trade).getValueOrThrow();
  }

  private <A> RiskStatus updateBook(Processor<A, RiskResult> processor, long book, A arguments) {
    return grid.update(processor, book, arguments).value().status();
  }
}
