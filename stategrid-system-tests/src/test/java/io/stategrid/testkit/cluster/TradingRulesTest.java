package io.stategrid.testkit.cluster;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.LATE_TICK;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.MarkAgeArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Position;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SourceState;
import io.stategrid.risk.Statement;
import io.stategrid.risk.TradeArguments;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The rules of the risk model on a running cluster, for a book with limit 1000. */
@Timeout(120)
class TradingRulesTest {
  private static final long BOOK = 42;
  private static final long INSTRUMENT = 7;

  @TempDir private Path directory;
  private RiskModel model;
  private TestCluster cluster;
  private int primaryIndex;
  private Grid grid;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void concurrentOrdersShareLimitAndSidesDoNotNet() {
    startCluster(RiskModel.DEFAULT_EXECUTION_RETENTION);
    updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, 10, 0));
    assertEquals(APPLIED, reserveOrder("sell", -100));
    long appliedCount =
        IntStream.range(0, 300)
            .mapToObj(index ->
                cluster
                    .getMember(index % 3)
                    .updateAsync(
                        RiskModel.RESERVE_ORDER,
                        BOOK,
                        new OrderArguments(INSTRUMENT, 1, 10, "buy" + index)))
            .toList()
            .stream()
            .filter(future -> future.join().outcome() == Outcome.APPLIED)
            .count();
    assertEquals(100, appliedCount);
    cluster.crash(primaryIndex);
    assertEquals(DUPLICATE, reserveOrder("sell", -100));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("sell2", -1));
    assertEquals(APPLIED, updateBook(RiskModel.CLOSE_ORDER, new IdArguments("sell")).status());
    assertEquals(APPLIED, reserveOrder("sell2", -1));
  }

  @Test
  void statementReplacesTenThousandOrdersAcrossFailover() {
    startCluster(RiskModel.DEFAULT_EXECUTION_RETENTION);
    updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, 10, 0));
    Reconciler reconciler = new Reconciler(grid, model, "venue");
    List<OrderReport> orders =
        IntStream.range(0, 10_000)
            .mapToObj(index ->
                OrderReport.builder(ReportType.STATUS, index % 100, true)
                    .setOrder("venue/" + index)
                    .setOrderPrice(1 + index % 7)
                    .setTotals(0, 1)
                    .build())
            .toList();
    SourceState begun = reconciler.beginStatement(BOOK);
    cluster.crash(primaryIndex);
    assertEquals(RiskStatus.UNRECONCILED, reserveOrder("a", 1));
    assertEquals(
        APPLIED,
        reconciler.applyStatement(BOOK, begun, new Statement(1, orders, List.of())).status());
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", 1));
    assertEquals(orders.size(), reconciler.listOpenOrders(BOOK).size());

    Statement empty = new Statement(2, List.of(), List.of());
    assertEquals(
        orders.size(),
        reconciler
            .applyStatement(BOOK, reconciler.beginStatement(BOOK), empty)
            .releasedOrderIds()
            .size());
    assertEquals(APPLIED, reserveOrder("a", 100));
  }

  @Test
  void haltAndLimitStopOnlyReservations() {
    startCluster(RiskModel.DEFAULT_EXECUTION_RETENTION);
    updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    assertEquals(-5000, updateBook(model.getTradeProcessor(), createTrade("x", -500)).exposure());
    assertEquals(2000, updateBook(model.getTradeProcessor(), createTrade("y", 700)).exposure());
    updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, 11, 100));
    cluster.crash(primaryIndex);
    assertEquals(HALTED, reserveOrder("a", -1));
    assertEquals(HALTED, updateBook(RiskModel.RESERVE, new AmountArguments(1)).status());
    assertEquals(
        LATE_TICK, updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, 9, 99)).status());
    assertEquals(DUPLICATE, updateBook(model.getTradeProcessor(), createTrade("y", 700)).status());
    assertEquals(7700, updateBook(model.getBustProcessor(), createTrade("x", -500)).exposure());
    assertEquals(DUPLICATE, updateBook(model.getBustProcessor(), createTrade("x", -500)).status());
  }

  @Test
  void reservationRemainsAndBustAppliesAfterRetention() throws InterruptedException {
    startCluster(Duration.ofSeconds(1));
    updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, 10, 0));
    reserveOrder("a", 10);
    updateBook(model.getTradeProcessor(), createTrade("x", 30));
    // A trade of quantity 0 with a later id is a duplicate until both ids have expired.
    updateBook(model.getTradeProcessor(), createTrade("probe", 0));
    while (updateBook(model.getTradeProcessor(), createTrade("probe", 0)).status() == DUPLICATE) {
      Thread.sleep(20);
    }
    assertEquals(
        RiskStatus.UNKNOWN_TRADE,
        updateBook(model.getBustProcessor(), createTrade("x", 0)).status());
    assertEquals(APPLIED, updateBook(model.getBustProcessor(), createTrade("x", 30)).status());
    assertEquals(0, grid.get(Position.TABLE, BOOK, INSTRUMENT).getValueOrThrow().quantity());
    assertEquals(new OpenOrder(INSTRUMENT, 10, 10), grid.get(OpenOrder.TABLE, BOOK, "a").value());
  }

  @Test
  void markStaysValidThroughFailoverUntilItsMaximumAge() throws InterruptedException {
    startCluster(RiskModel.DEFAULT_EXECUTION_RETENTION);
    updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, 200, 0));
    cluster.crash(primaryIndex);
    assertEquals(LIMIT_EXCEEDED, reserveOrder("a", -6));
    updateBook(RiskModel.SET_MAX_MARK_AGE, new MarkAgeArguments(1));
    while (reserveOrder("a", -6) == LIMIT_EXCEEDED) {
      Thread.sleep(20);
    }
    assertEquals(RiskStatus.NO_VALID_MARK, reserveOrder("a", -1));
  }

  @Test
  void changeOfMaxMarkAgeAppliesOnlyToOwnBook() throws InterruptedException {
    startCluster(RiskModel.DEFAULT_EXECUTION_RETENTION);
    for (long book = BOOK; book < BOOK + 300; book++) {
      grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1000));
      grid.update(RiskModel.SET_MAX_MARK_AGE, book, new MarkAgeArguments(1));
      grid.update(RiskModel.MARK, book, new MarkArguments(book, 20, 0));
    }
    Thread.sleep(Duration.ofSeconds(2));
    for (long book = BOOK; book < BOOK + 300; book++) {
      OrderArguments order = new OrderArguments(book, 10, 5, "a");
      assertEquals(
          RiskStatus.NO_VALID_MARK,
          grid.update(RiskModel.RESERVE_ORDER, book, order).value().status());
      grid.update(RiskModel.SET_MAX_MARK_AGE, book, new MarkAgeArguments(3600));
      grid.update(RiskModel.RESERVE_ORDER, book, order);
      assertEquals(200, getLimit(book).openBuyAmount());
    }
  }

  private BookLimit getLimit(long book) {
    return grid.get(BookLimit.TABLE, book, BookLimit.KEY).getValueOrThrow();
  }

  private void startCluster(Duration executionRetention) {
    model = new RiskModel(executionRetention);
    cluster = TestCluster.start(directory, 3, model::registerWith);
    primaryIndex = cluster.findPrimaryIndex(BOOK);
    grid = cluster.getMember((primaryIndex + 1) % 3);
    grid.update(RiskModel.CREATE_BOOK, BOOK, new AmountArguments(1000));
  }

  private <A> RiskResult updateBook(Processor<A, RiskResult> processor, A arguments) {
    return grid.update(processor, BOOK, arguments).value();
  }

  private RiskStatus reserveOrder(String orderId, long quantity) {
    return updateBook(
            RiskModel.RESERVE_ORDER, new OrderArguments(INSTRUMENT, quantity, 10, orderId))
        .status();
  }

  private static TradeArguments createTrade(String executionId, long quantity) {
    return new TradeArguments(INSTRUMENT, quantity, 10, executionId, "");
  }
}
