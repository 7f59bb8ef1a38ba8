package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Table;
import io.stategrid.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A listed book, on members whose row memory an application's table fills. */
@Timeout(120)
class FullMemoryTest {
  public record Filler(String text) {}

  private static final RiskModel MODEL = new RiskModel();
  private static final Table<Filler> FILLERS = Table.of("fillers", Filler.class);
  private static final long BOOK = 1;
  private static final long INSTRUMENT = 7;

  private TestCluster cluster;
  private Grid grid;
  private OrderChecker checker;
  private long fillerCount;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            3,
            builder -> MODEL.registerWith(builder).addTable(FILLERS).setMaxRowMemory(2 << 20));
    grid = cluster.getMember(0);
    grid.update(RiskModel.CREATE_BOOK, BOOK, new AmountArguments(1_000_000)).getValueOrThrow();
    grid.update(RiskModel.MARK, BOOK, new MarkArguments(INSTRUMENT, 1, 1)).getValueOrThrow();
    new RiskControls(grid).changeLimits(RiskScope.FIRM, new LimitChange().addBooks(List.of(BOOK)));
    checker = new OrderChecker(grid);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesOrdersWhileFillsStillFit() throws InterruptedException {
    int orderCount = 0;
    RiskStatus status;
    while ((status = checker.reserveOrder(BOOK, createOrder("o" + orderCount)).status())
        == RiskStatus.APPLIED) {
      orderCount++;
      assertEquals(Outcome.APPLIED, addFiller());
    }
    assertEquals(RiskStatus.ROW_MEMORY_LOW, status);
    for (int index = 0; index < orderCount; index++) {
      TradeArguments fill = new TradeArguments(INSTRUMENT, 1, 1, "e" + index, "o" + index);
      assertEquals(Outcome.APPLIED, grid.update(MODEL.getTradeProcessor(), BOOK, fill).outcome());
    }
    for (long key = 0; key < fillerCount; key++) {
      grid.delete(FILLERS, key, 0);
    }
    FirmFixture.waitUntil(() -> checker.reserveOrder(BOOK, createOrder("later")).isAccepted());
  }

  @Test
  void booksTradesOfGrantedOrdersOnlyAndSuspendsBookAtLimit() {
    Reconciler reconciler = new Reconciler(grid, MODEL, "venue");
    reconciler.applyStatement(
        BOOK,
        reconciler.beginStatement(BOOK),
        new Statement(System.currentTimeMillis(), List.of(), List.of()));
    for (String orderId : List.of("own", "venue/own")) {
      assertEquals(
          RiskStatus.APPLIED,
          checker.reserveOrder(BOOK, new OrderArguments(INSTRUMENT, 10, 1, orderId)).status());
    }
    while (addFiller() == Outcome.APPLIED) {}

    assertEquals(Outcome.APPLIED, bookTrade(MODEL.getTradeProcessor(), "first", "own"));
    assertEquals(Outcome.APPLIED, bookTrade(MODEL.getTradeProcessor(), "second", "own"));
    assertEquals(Outcome.APPLIED, bookTrade(MODEL.getBustProcessor(), "first", "own"));
    assertEquals(Outcome.REJECTED, bookTrade(MODEL.getTradeProcessor(), "third", "foreign"));
    reconciler.applyReport(
        BOOK,
        OrderReport.builderForEncodedNumbers(ReportType.TRADE, INSTRUMENT, true)
            .setOrder("venue/own")
            .setTimeMs(System.currentTimeMillis())
            .setTotals(4, 6)
            .setExecution("20270110", "reported", 4, 1)
            .build());
    assertEquals(5, grid.get(Position.TABLE, BOOK, INSTRUMENT).getValueOrThrow().quantity());
    assertEquals(
        Outcome.APPLIED,
        grid.update(RiskModel.SET_SUSPENDED, BOOK, new SuspensionArguments("other", true))
            .outcome());
  }

  private Outcome bookTrade(
      Processor<TradeArguments, RiskResult> processor, String executionId, String orderId) {
    return grid.update(processor, BOOK, new TradeArguments(INSTRUMENT, 1, 1, executionId, orderId))
        .outcome();
  }

  @Test
  void risingTicksApplyAndRevalueSilentAllowance() throws InterruptedException {
    grid.update(
            AllowanceProcessors.REPORT, BOOK, new AllowanceBalance(1, "silent").createReport(100))
        .getValueOrThrow();
    while (addFiller() == Outcome.APPLIED) {}
    assertEquals(200, publishMark(2));
    assertEquals(400, publishMark(4));
    for (long key = 0; key < fillerCount; key++) {
      grid.delete(FILLERS, key, 0);
    }
    FirmFixture.waitUntil(() -> checker.reserveOrder(BOOK, createOrder("later")).isAccepted());
    grid.update(RiskModel.CLOSE_ORDER, BOOK, new IdArguments("later")).getValueOrThrow();
    assertEquals(800, publishMark(8));
  }

  /** Returns the book's long worst case afterwards. */
  private long publishMark(long price) {
    grid.update(RiskModel.MARK, BOOK, new MarkArguments(INSTRUMENT, price, price))
        .getValueOrThrow();
    return new RiskControls(grid).getUsage(RiskScope.ofBook(BOOK)).worstCases().longAmount();
  }

  @Test
  void allowanceRecordsItsLastOrderAndAcceptsNoMore() throws InterruptedException {
    checker.openAllowance(BOOK, "holder", 1000);
    FirmFixture.waitUntil(
        () -> checker.tryReserve(BOOK, createOrder("first")) == RiskStatus.APPLIED);
    while (addFiller() == Outcome.APPLIED) {}
    // The holder may already have failed a periodic report.
    boolean isLastAccepted = checker.tryReserve(BOOK, createOrder("last")) == RiskStatus.APPLIED;
    checker.awaitRecords(BOOK);
    assertNotEquals(RiskStatus.APPLIED, checker.tryReserve(BOOK, createOrder("late")));
    checker.closeAllowance(BOOK);
    assertEquals(0, new AllowanceControls(grid).listAllowances(BOOK).size());
    assertEquals(
        isLastAccepted ? 2 : 1,
        new RiskControls(grid).getUsage(RiskScope.ofBook(BOOK)).worstCases().longAmount());
  }

  private Outcome addFiller() {
    return grid.put(FILLERS, fillerCount++, 0, new Filler("x".repeat(8000))).outcome();
  }

  private static OrderArguments createOrder(String orderId) {
    return new OrderArguments(INSTRUMENT, 1, 1, orderId);
  }
}
