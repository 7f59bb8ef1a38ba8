package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.NO_ALLOWANCE;
import static io.stategrid.risk.RiskStatus.OWNER_REQUIRED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each condition of a local check, alone, on a manual clock. The desk has the books 1 and 2. */
@Timeout(60)
class AllowanceCheckTest {
  private static final RiskScope DESK = RiskScope.ofDesk(1);
  private static final long INSTRUMENT = 7;
  private static final long DESK_LIMIT = 1_000_000;

  private final InMemoryCluster cluster = new InMemoryCluster();
  private final Grid grid = cluster.createGrid(() -> {});
  private final RiskControls controls = new RiskControls(grid);
  private final SteppedMember holder = new SteppedMember(grid, Duration.ofMillis(50), 1);
  private int orderCount;

  @BeforeEach
  void createDesk() {
    addBooks(List.of(1L, 2L));
  }

  @AfterEach
  void stopHolder() {
    holder.close();
  }

  @Test
  void refillWaitsForCopyThatLagsByMaxStaleness() {
    limitDesk();
    holder.reportListener =
        report -> {
          if (report.grantedTotal() == 0 && report.requestedTotal() > 0) {
            reserveDeskLimitUnseen();
          }
        };
    holder.checker.openAllowance(1, "holder", 1000);
    assertRefusedUntilDeskIsPastLimit();
  }

  @Test
  void firstSumOfNewLimitWaitsForCopyThatLagsByMaxStaleness() {
    openAllowance();
    reserveDeskLimitUnseen();
    limitDesk();
    assertRefusedUntilDeskIsPastLimit();
  }

  @Test
  void replyExpiresWithItsValidity() {
    openAllowance();
    holder.isIsolated = true;
    holder.advanceTime(Duration.ofSeconds(4));
    assertEquals(APPLIED, tryReserve());
    holder.advanceTime(Duration.ofSeconds(1));
    assertEquals(NO_ALLOWANCE, tryReserve());
  }

  @Test
  void replyIsVoidOnceMemberOfSourceIsDown() {
    cluster.callerMemberId = 9;
    holder.upMemberIds.add(9L);
    Reconciler source = new Reconciler(grid, BookFixture.MODEL, "venue");
    Statement statement = new Statement(holder.getWallTimeMs(), List.of(), List.of());
    assertEquals(APPLIED, source.applyStatement(1, source.beginStatement(1), statement).status());
    cluster.callerMemberId = 0;
    openAllowance();
    holder.advanceTime(Duration.ofMillis(200));
    holder.isIsolated = true;
    assertEquals(APPLIED, tryReserve());
    holder.upMemberIds.clear();
    holder.advanceTime(Duration.ofMillis(110));
    assertEquals(NO_ALLOWANCE, tryReserve());
  }

  @Test
  void lagOfSourceStopsAllowanceWithoutReply() {
    Reconciler source = new Reconciler(grid, BookFixture.MODEL, "venue");
    Statement statement = new Statement(holder.getWallTimeMs(), List.of(), List.of());
    assertEquals(APPLIED, source.applyStatement(1, source.beginStatement(1), statement).status());
    openAllowance();
    holder.isIsolated = true;
    source.submitLag(1, true).join();
    holder.advanceTime(Duration.ofMillis(60));
    assertEquals(RiskStatus.UNRECONCILED, tryReserve());
    source.submitLag(1, false).join();
    holder.advanceTime(Duration.ofMillis(60));
    assertEquals(APPLIED, tryReserve());
  }

  @Test
  void staleBookEndsSumAfterItsLifetime() {
    limitDesk();
    openAllowance();
    holder.staleKeys.add(2L);
    holder.advanceTime(Duration.ofMillis(100));
    assertEquals(APPLIED, tryReserve());
    holder.advanceTime(Duration.ofMillis(150));
    assertEquals(NO_ALLOWANCE, tryReserve());
    holder.staleKeys.clear();
    holder.advanceTime(Duration.ofMillis(20));
    assertEquals(APPLIED, tryReserve());
  }

  @Test
  void grantThatLossHasRemovedIsNotUsed() {
    openAllowance();
    InMemoryCluster.Backup backup = cluster.createBackup();
    assertEquals(APPLIED, holder.checker.tryReserve(1, INSTRUMENT, 900, 1, "large"));
    holder.advanceTime(Duration.ofMillis(300));
    assertEquals(APPLIED, tryReserve());
    holder.lacksLossEpoch = true;
    cluster.acceptLoss(_ -> backup, true);
    assertEquals(NO_ALLOWANCE, tryReserve());
  }

  @Test
  void replyFromOtherLossEpochThanFirmsIsNotUsed() {
    openAllowance();
    holder.lacksLossEpoch = true;
    acceptLoss();
    var _ = controls.confirmLoss();
    assertTrue(controls.resumeScope(RiskScope.FIRM, Halt.LOSS_REASON));
    assertEquals(OWNER_REQUIRED, tryReserve());
  }

  @Test
  void acceptedLossStopsAllowanceBeforeItsNextReport() {
    openAllowance();
    acceptLoss();
    assertEquals(OWNER_REQUIRED, tryReserve());
  }

  @Test
  void recordHasTimeOfItsCheck() {
    openAllowance();
    long checkTimeMs = MarkClock.readClock(grid, 1).wallTimeMs();
    holder.isIsolated = true;
    assertEquals(APPLIED, tryReserve());
    holder.advanceTime(Duration.ofMillis(10));
    cluster.advanceTime(Duration.ofSeconds(4));
    holder.isIsolated = false;
    holder.checker.awaitRecords(1);
    List<Decision> decisions = new ArrayList<>();
    grid.scan(1, DecisionRows.TABLE)
        .forEachRow(DecisionRows.TABLE, (_, row) -> decisions.add(row.get()));
    decisions.removeIf(decision -> decision.kind() != Decision.Kind.LOCAL_ORDER);
    assertEquals(2, decisions.size());
    // The cluster's clock has stood still while the allowance was opened.
    decisions.forEach(decision ->
        assertTrue(Math.abs(decision.timeMs() - checkTimeMs) <= 300, decision.toString()));
  }

  @Test
  void refusesIdOfUnrecordedOpenOrRecentOrder() {
    OrderArguments other = new OrderArguments(INSTRUMENT, 1, 1, "other");
    assertEquals(APPLIED, holder.checker.reserveOrder(1, other).status());
    openAllowance();
    assertEquals(DUPLICATE, holder.checker.tryReserve(1, other));
    OrderArguments own = new OrderArguments(INSTRUMENT, 1, 1, "own");
    assertEquals(APPLIED, holder.checker.tryReserve(1, own));
    assertEquals(DUPLICATE, holder.checker.tryReserve(1, own));
    assertEquals(DUPLICATE, holder.checker.reserveOrder(1, own).status());
    grid.update(RiskModel.CLOSE_ORDER, 1, new IdArguments("own")).getValueOrThrow();
    for (int count = 1; count < RecentOrderIds.GENERATION_SIZE; count++) {
      holder.advanceTime(Duration.ofMillis(5));
      assertEquals(APPLIED, tryReserve());
    }
    assertEquals(RiskStatus.ORDER_CLOSED, holder.checker.reserveOrder(1, own).status());
  }

  @Test
  void positionWithoutAnyMarkStopsAllowance() {
    openAllowance();
    TradeArguments trade = new TradeArguments(8, 1, 1, "e", "");
    grid.update(BookFixture.MODEL.getTradeProcessor(), 1, trade).getValueOrThrow();
    assertEquals(OWNER_REQUIRED, tryReserve());
    grid.update(RiskModel.MARK, 1, new MarkArguments(8, 1, 1)).getValueOrThrow();
    assertEquals(APPLIED, tryReserve());
  }

  @Test
  void unlimitedAllowancesLeaveDeskUsable() {
    List<Long> books = LongStream.rangeClosed(3, 19).boxed().toList();
    addBooks(books);
    books.forEach(book -> holder.checker.openAllowance(book, "holder", Long.MAX_VALUE));
    holder.advanceTime(Duration.ofMillis(300));
    assertEquals(17L << 48, controls.getUsage(DESK).worstCases().longAmount());
    limitDesk();
    holder.advanceTime(Duration.ofMillis(500));
    assertEquals(
        APPLIED,
        holder.checker.reserveOrder(1, new OrderArguments(INSTRUMENT, 100, 1, "a")).status());
  }

  @Test
  void sumOfLargeBooksSaturates() {
    addBooks(List.of(3L));
    long quantity = Long.MAX_VALUE / 4 * 3;
    applyTrade(1, quantity);
    applyTrade(2, quantity);
    applyTrade(3, -quantity);
    controls.changeLimits(DESK, new LimitChange().setGrossLimit(Long.MAX_VALUE - 1));
    assertEquals(Long.MAX_VALUE, controls.getUsage(DESK).worstCases().grossAmount());
    assertEquals(
        RiskStatus.GROSS_LIMIT_EXCEEDED,
        holder.checker.reserveOrder(1, new OrderArguments(INSTRUMENT, 1, 1, "a")).status());
  }

  private void addBooks(List<Long> books) {
    for (long book : books) {
      grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(LimitChange.NO_LIMIT))
          .getValueOrThrow();
      grid.update(RiskModel.MARK, book, new MarkArguments(INSTRUMENT, 1, 1)).getValueOrThrow();
    }
    controls.changeLimits(DESK, new LimitChange().addBooks(books));
  }

  private void applyTrade(long book, long quantity) {
    TradeArguments trade = new TradeArguments(INSTRUMENT, quantity, 1, "e", "");
    grid.update(BookFixture.MODEL.getTradeProcessor(), book, trade).getValueOrThrow();
  }

  private void limitDesk() {
    controls.changeLimits(DESK, new LimitChange().setNetLimit(DESK_LIMIT));
  }

  private void openAllowance() {
    holder.checker.openAllowance(1, "holder", 1000);
    holder.advanceTime(Duration.ofMillis(300));
    assertEquals(APPLIED, tryReserve());
  }

  /** No row is lost, but the holder cannot know that. */
  private void acceptLoss() {
    InMemoryCluster.Backup backup = cluster.createBackup();
    cluster.acceptLoss(_ -> backup, true);
  }

  /** Reserves an order in book 2 as late as the rules allow, and hides it for as long. */
  private void reserveDeskLimitUnseen() {
    holder.delayCopy(2);
    CheckedOrders.Request request =
        new CheckedOrders.Request(INSTRUMENT, DESK_LIMIT, 1, "competing", 1, "");
    grid.update(CheckedOrders.RESERVE, 2, request).getValueOrThrow();
  }

  private void assertRefusedUntilDeskIsPastLimit() {
    for (int timeMs = 0; timeMs < 400; timeMs++) {
      holder.advanceTime(Duration.ofMillis(1));
      assertNotEquals(APPLIED, tryReserve(), "timeMs=" + timeMs);
    }
    assertTrue(controls.getUsage(DESK).worstCases().longAmount() >= DESK_LIMIT);
  }

  private RiskStatus tryReserve() {
    return holder.checker.tryReserve(1, INSTRUMENT, 1, 1, "o" + ++orderCount);
  }
}
