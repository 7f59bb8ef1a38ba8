package io.stategrid.testkit.upgrade;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.ImportState;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.agrona.collections.MutableInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens data directories that each released commit stored. {@code ReleasedCluster.java} in the test
 * resources wrote their rows. Never regenerate the archives with a later commit.
 */
class UpgradeTest {
  public enum Region {
    AMERICAS,
    EUROPE,
    ASIA
  }

  public record Desk(String name, Region region, int traderCount, double weight, boolean active) {}

  private static final Table<Desk> DESKS = Table.of("desks", Desk.class);
  private static final int BOOK_COUNT = 20;
  private static final long HALTED_BOOK = BOOK_COUNT;
  private static final long LIMIT = 100_000_0000L;
  private static final long[] MARK_PRICES = {10_0000, 20_0000, 30_0000, 40_0002, 50_0000};

  private final RiskModel model = new RiskModel();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "f4c13b4/process_crash-stop, fsync",
    "f4c13b4/process_crash-close, fsync",
    "f4c13b4/process_crash-kill, fsync",
    "f4c13b4/fsync-stop, fsync",
    "f4c13b4/fsync-kill, process_crash",
    "1d28820/process_crash-stop, fsync",
    "1d28820/process_crash-close, fsync",
    "1d28820/process_crash-kill, fsync",
    "1d28820/fsync-stop, fsync",
    "1d28820/fsync-kill, process_crash",
    "f50aa4d8/process_crash-stop, fsync",
    "f50aa4d8/process_crash-close, fsync",
    "f50aa4d8/process_crash-kill, fsync",
    "f50aa4d8/fsync-stop, fsync",
    "f50aa4d8/fsync-kill, process_crash",
    "d56f4e6f/process_crash-stop, fsync",
    "d56f4e6f/process_crash-close, fsync",
    "d56f4e6f/process_crash-kill, fsync",
    "d56f4e6f/fsync-stop, fsync",
    "d56f4e6f/fsync-kill, process_crash"
  })
  void findsEveryRowOrderAndExecutionIdAndContinuesToTrade(String archiveName, String durability)
      throws Exception {
    UnaryOperator<GridConfig.Builder> configurer =
        builder -> model.registerWith(builder).addTable(DESKS).set("durability", durability);
    try (ReleasedDirectories cluster = new ReleasedDirectories(archiveName + ".zip", directory)) {
      List<Grid> members = cluster.restartMembers(configurer);
      members
          .getFirst()
          .getConfig()
          .getJoinHooks()
          .forEach(hook -> hook.accept(members.getFirst()));
      assertTrue(members.getFirst().getClusterValue("risk.old_orders_expiry_ms") > 1);
      members.forEach(UpgradeTest::assertReleasedRows);
      getBooks().parallel().forEach(book -> assertExecutionIdsAreKnown(members.get(1), book));
      if (!archiveName.startsWith("d56f4e6f")) {
        getBooks().parallel().forEach(book -> confirmBook(members.get(2), book));
      }
      getBooks().parallel().forEach(book -> continueTrading(members.get(2), book));

      // The logs now hold records of both versions.
      Grid restarted = cluster.restartMembers(configurer).getFirst();

      getBooks().parallel().forEach(book -> assertExecutionIdsAreKnown(restarted, book));
      getBooks().parallel().forEach(book -> assertContinuedTrades(restarted, book));
    }
  }

  private static void assertReleasedRows(Grid grid) {
    getBooks().forEach(book -> assertReleasedBook(grid, book));
    assertEquals(5 * BOOK_COUNT, countRows(grid, Position.TABLE));
    assertEquals(2 * BOOK_COUNT, countRows(grid, OpenOrder.TABLE));
    ImportState importState = getValue(grid.get(ImportState.TABLE, 0, "2027-01-08"));
    assertTrue(importState.complete());
    assertEquals(100, importState.positionCount());
    assertEquals(
        new Desk("Zürich", Region.EUROPE, 12, 0.25, true), grid.get(DESKS, 7, "desk-0").value());
    assertEquals(ReadStatus.ABSENT, grid.get(DESKS, 7, "desk-1").status());
    assertEquals(
        new Desk("Tokyo", Region.ASIA, 3, 0.5, false), grid.get(DESKS, 7, "desk-2").value());
  }

  private static void assertReleasedBook(Grid grid, long book) {
    long[] expectedQuantities = {140 + book, 160 + book, 314 + book, 400 + book, 500 + book};
    long expectedExposure = 0;
    for (int index = 0; index < expectedQuantities.length; index++) {
      Position position = getValue(grid.get(Position.TABLE, book, index + 1));
      assertEquals(expectedQuantities[index], position.quantity());
      assertEquals(MARK_PRICES[index], position.markPrice());
      assertEquals(index == 3 ? 2 : 0, position.markTime());
      assertArrayEquals(new byte[8], position.padding());
      expectedExposure += expectedQuantities[index] * MARK_PRICES[index];
    }
    assertEquals(
        expectedExposure,
        getValue(grid.get(BookExposure.TABLE, book, BookExposure.KEY)).exposure());
    BookLimit limit = getValue(grid.get(BookLimit.TABLE, book, BookLimit.KEY));
    assertEquals(LIMIT, limit.limit());
    assertEquals(140_0000 + (book == HALTED_BOOK ? 0 : book), limit.used());
    assertEquals(60 * 10_0000, limit.openBuyAmount());
    assertEquals(60 * 20_0000, limit.openSellAmount());
    assertEquals(book == HALTED_BOOK, limit.halted());
    for (int instrument = 1; instrument <= 2; instrument++) {
      OpenOrder order = getValue(grid.get(OpenOrder.TABLE, book, "order-" + instrument));
      assertEquals(instrument, order.instrument());
      assertEquals(instrument == 1 ? 60 : -60, order.quantity());
      assertEquals(MARK_PRICES[instrument - 1], order.price());
    }
  }

  /** Instrument 1 is stored in snapshots, and instrument 2 in log entries. */
  private void assertExecutionIdsAreKnown(Grid grid, long book) {
    for (int instrument = 1; instrument <= 2; instrument++) {
      long price = MARK_PRICES[instrument - 1];
      long quantity = instrument == 1 ? 40 : -40;
      TradeArguments trade =
          new TradeArguments(
              instrument, quantity, price, "execution-" + instrument, "order-" + instrument);
      TradeArguments busted = new TradeArguments(instrument, 9, price, "busted-" + instrument, "");
      FillArguments fill = new FillArguments(3, 7, instrument);
      assertStatus(RiskStatus.DUPLICATE, grid, model.getTradeProcessor(), book, trade);
      assertStatus(RiskStatus.DUPLICATE, grid, model.getTradeProcessor(), book, busted);
      assertStatus(RiskStatus.DUPLICATE, grid, model.getBustProcessor(), book, busted);
      assertStatus(RiskStatus.DUPLICATE, grid, model.getFillProcessor(), book, fill);
    }
  }

  /** A book that has had orders before release 0.4 needs a confirmation. */
  private static void confirmBook(Grid grid, long book) {
    assertStatus(
        book == HALTED_BOOK ? RiskStatus.HALTED : RiskStatus.UNRECONCILED,
        grid,
        RiskModel.RESERVE,
        book,
        new AmountArguments(1));
    assertEquals(RiskStatus.APPLIED, Reconciler.confirmBook(grid, book, false).status());
  }

  private void continueTrading(Grid grid, long book) {
    boolean isHalted = book == HALTED_BOOK;
    assertStatus(RiskStatus.APPLIED, grid, model.getTradeProcessor(), book, createNewTrade());
    assertStatus(RiskStatus.APPLIED, grid, RiskModel.CLOSE_ORDER, book, new IdArguments("order-2"));
    assertStatus(
        isHalted ? RiskStatus.HALTED : RiskStatus.LIMIT_EXCEEDED,
        grid,
        RiskModel.RESERVE,
        book,
        new AmountArguments(LIMIT - 100_0000));
    assertStatus(RiskStatus.APPLIED, grid, RiskModel.MARK, book, new MarkArguments(5, 50_0000, 1));
    assertStatus(
        isHalted ? RiskStatus.HALTED : RiskStatus.APPLIED,
        grid,
        RiskModel.RESERVE_ORDER,
        book,
        new OrderArguments(5, 2, 50_0000, "order-3"));
  }

  private void assertContinuedTrades(Grid grid, long book) {
    assertStatus(RiskStatus.DUPLICATE, grid, model.getTradeProcessor(), book, createNewTrade());
    assertEquals(165 + book, getValue(grid.get(Position.TABLE, book, 1)).quantity());
    assertEquals(35, getValue(grid.get(OpenOrder.TABLE, book, "order-1")).quantity());
    BookLimit limit = getValue(grid.get(BookLimit.TABLE, book, BookLimit.KEY));
    assertEquals(35 * 10_0000 + (book == HALTED_BOOK ? 0 : 2 * 50_0000), limit.openBuyAmount());
    assertEquals(0, limit.openSellAmount());
  }

  private static TradeArguments createNewTrade() {
    return new TradeArguments(1, 25, 10_0000, "execution-3", "order-1");
  }

  private static <A> void assertStatus(
      RiskStatus expected, Grid grid, Processor<A, RiskResult> processor, long book, A arguments) {
    UpdateResult<RiskResult> result = grid.update(processor, book, arguments);
    RiskResult value = result.value();
    assertEquals(
        expected,
        value == null ? null : value.status(),
        () -> "book=%d arguments=%s result=%s".formatted(book, arguments, result));
  }

  private static <T> T getValue(ReadResult<T> result) {
    T value = result.value();
    assertNotNull(value, result::toString);
    return value;
  }

  private static int countRows(Grid grid, Table<?> table) {
    MutableInteger rowCount = new MutableInteger();
    grid.scanTable(table, (_, _) -> rowCount.increment());
    return rowCount.get();
  }

  private static LongStream getBooks() {
    return LongStream.rangeClosed(1, BOOK_COUNT);
  }
}
