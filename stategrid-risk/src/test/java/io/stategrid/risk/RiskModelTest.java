package io.stategrid.risk;

import static io.stategrid.risk.RiskStatus.APPLIED;
import static io.stategrid.risk.RiskStatus.DUPLICATE;
import static io.stategrid.risk.RiskStatus.HALTED;
import static io.stategrid.risk.RiskStatus.LATE_TICK;
import static io.stategrid.risk.RiskStatus.LIMIT_EXCEEDED;
import static io.stategrid.risk.RiskStatus.UNKNOWN_BOOK;
import static io.stategrid.risk.RiskStatus.UNKNOWN_ORDER;
import static io.stategrid.risk.RiskStatus.UNKNOWN_POSITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.Limits;
import io.stategrid.Processor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Each test starts with a book that has limit 1000 and holds 10 of one instrument at price 20. */
class RiskModelTest {
  private static final RiskModel MODEL = new RiskModel();
  private static final long INSTRUMENT = 7;

  private InMemoryBook book = createBook();

  @Test
  void markAndFillAdjustExposureAndCounter() {
    assertEquals(new RiskResult(APPLIED, 1, 10, 25, 250, 0), applyMark(25, 0));
    assertEquals(new RiskResult(APPLIED, 2, -5, 25, -125, 0), applyFill(-15, 1));
    assertEquals(new RiskResult(APPLIED, 3, 0, 0, -125, 40), reserveAmount(40));
    assertEquals(new RiskResult(APPLIED, 4, -5, 1, -5, 40), applyMark(1, 0));
    assertEquals(3, getLimit().sequence());
    assertEquals(3, book.getRecord(Position.TABLE, INSTRUMENT).padding().length);
  }

  @Test
  void rejectsDuplicateFill() {
    applyFill(5, 1);
    assertEquals(new RiskResult(DUPLICATE, 1, 15, 20, 300, 0), applyFill(5, 1));
  }

  @Test
  void ignoresLateTick() {
    applyMark(30, 100);
    assertEquals(new RiskResult(LATE_TICK, 1, 10, 30, 300, 0), applyMark(10, 99));
    assertEquals(APPLIED, applyMark(31, 100).status());
  }

  @Test
  void reservesUpToLimitAndAlwaysReleases() {
    assertEquals(APPLIED, reserveAmount(1000).status());
    assertEquals(new RiskResult(LIMIT_EXCEEDED, 1, 0, 0, 200, 1000), reserveAmount(1));
    updateBook(RiskModel.SET_LIMIT, new AmountArguments(10));
    assertEquals(new RiskResult(APPLIED, 3, 0, 0, 200, 999), reserveAmount(-1));
  }

  @Test
  void overflowThrows() {
    assertThrows(ArithmeticException.class, () -> applyMark(Long.MAX_VALUE / 9, 0));
    assertThrows(ArithmeticException.class, () -> applyFill(Long.MAX_VALUE, 1));
    assertThrows(ArithmeticException.class, () -> reserveOrder("a", Long.MIN_VALUE, 1));
    reserveAmount(1);
    assertThrows(ArithmeticException.class, () -> reserveAmount(Long.MAX_VALUE));
    assertEquals(new RiskResult(APPLIED, 2, 11, 20, 220, 1), applyFill(1, 1));
  }

  @Test
  void rejectsUpdatesOfMissingRows() {
    book = new InMemoryBook();
    assertEquals(UNKNOWN_POSITION, applyFill(1, 1).status());
    assertEquals(UNKNOWN_BOOK, reserveAmount(0).status());
    assertEquals(UNKNOWN_BOOK, reserveOrder("a", 1, 1));
    assertEquals(UNKNOWN_BOOK, updateBook(RiskModel.SET_LIMIT, new AmountArguments(1)).status());
    assertEquals(
        UNKNOWN_BOOK, updateBook(RiskModel.SET_MAX_MARK_AGE, new MarkAgeArguments(1)).status());
  }

  @Test
  void loadersNeverOverwrite() {
    applyFill(5, 1);
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(INSTRUMENT, 10, 20);
    batch.addPosition(8, 2, 3);
    assertEquals(
        new LoadResult(1, 1, 1, 0), book.update(RiskModel.LOAD_POSITIONS, batch.takeArguments()));
    assertEquals(
        new LoadResult(0, 1, 1, 0), book.update(RiskModel.CREATE_BOOK, new AmountArguments(1)));
    assertEquals(new RiskResult(APPLIED, 2, 15, 20, 306, 0), applyFill(0, 2));
    assertEquals(1000, getLimit().limit());
  }

  @Test
  void fullBatchFitsOneUpdate() {
    for (int paddingLength : List.of(0, 400, PositionBatch.MAX_PADDING_LENGTH)) {
      PositionBatch batch = new PositionBatch(paddingLength);
      while (!batch.isFull()) {
        batch.addPosition(batch.getPositionCount(), 1, 1);
      }
      assertThrows(IllegalStateException.class, () -> batch.addPosition(0, 1, 1));
      int rowCount =
          new InMemoryBook().update(RiskModel.LOAD_POSITIONS, batch.takeArguments()).createdCount();
      // A row has 15 bytes of key and header, and 48 bytes of value before its padding.
      assertTrue(rowCount > 1 && rowCount * (63 + paddingLength) + 63 < Limits.MAX_UPDATE_LENGTH);
    }
  }

  @Test
  void openBuysAndSellsDoNotNet() {
    assertEquals(APPLIED, reserveOrder("buy", 40, 20));
    assertEquals(APPLIED, reserveOrder("sell", -60, 20));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("buy2", 1, 1));
    assertEquals(LIMIT_EXCEEDED, reserveOrder("sell2", -1, 1));
    assertEquals(DUPLICATE, reserveOrder("buy", 40, 20));
    assertEquals(APPLIED, closeOrder("buy"));
    assertEquals(UNKNOWN_ORDER, closeOrder("buy"));
    assertEquals(APPLIED, reserveOrder("buy2", 40, 20));
  }

  @Test
  void tradeConvertsReservationToExposureOnce() {
    reserveOrder("a", -10, 21);
    assertEquals(new RiskResult(APPLIED, 2, 6, 20, 120, 0), applyTrade("x", "a", INSTRUMENT, -4));
    assertEquals(DUPLICATE, applyTrade("x", "a", INSTRUMENT, -4).status());
    assertEquals(6 * 21, getLimit().openSellAmount());
    assertEquals(-3, applyTrade("y", "a", INSTRUMENT, -9).quantity());
    assertEquals(0, getLimit().openSellAmount());
    assertNull(book.getRecord(OpenOrder.TABLE, "a"));
  }

  @Test
  void haltedBookRejectsOnlyReservations() {
    reserveOrder("a", 1, 1);
    updateBook(RiskModel.SET_HALTED, new HaltArguments(true));
    assertEquals(HALTED, reserveAmount(1).status());
    assertEquals(HALTED, reserveOrder("b", -1, 1));
    assertEquals(APPLIED, closeOrder("a"));
    assertEquals(new RiskResult(APPLIED, 4, 500, 22, 11200, 0), applyTrade("x", "", 8, 500));
    assertEquals(new RiskResult(APPLIED, 5, 0, 22, 200, 0), applyBust("x", 0));
    assertEquals(DUPLICATE, applyBust("x", 0).status());
    updateBook(RiskModel.SET_HALTED, new HaltArguments(false));
    assertEquals(APPLIED, reserveAmount(1).status());
  }

  @Test
  void bustAndTradeCancelInEitherOrder() {
    reserveOrder("a", 5, 20);
    assertEquals(new RiskResult(APPLIED, 2, 5, 20, 100, 0), applyBust("x", 5));
    assertEquals(new RiskResult(APPLIED, 3, 10, 20, 200, 0), applyTrade("x", "a", INSTRUMENT, 5));
    assertEquals(0, getLimit().openBuyAmount());
    assertEquals(DUPLICATE, applyTrade("x", "a", INSTRUMENT, 5).status());
    assertEquals(DUPLICATE, applyBust("x", 5).status());
  }

  @Test
  void rejectsBustOfUnknownTradeWithoutQuantity() {
    assertEquals(new RiskResult(RiskStatus.UNKNOWN_TRADE, 0, 10, 20, 200, 0), applyBust("x", 0));
  }

  @Test
  void registersTablesWithConfiguredRetention() {
    Duration retention = Duration.ofSeconds(5);
    GridConfig config =
        new RiskModel(retention)
            .registerWith(GridConfig.builder())
            .setDataDirectory(Path.of("data"))
            .build();
    Duration week = Duration.ofDays(7);
    assertEquals(
        List.of(
            retention, retention, retention, retention, week, week, week, week, week, week, week,
            week),
        config.getTables().stream()
            .map(table -> table.getRetention())
            .filter(Objects::nonNull)
            .sorted()
            .toList());
    assertEquals(53, config.getProcessors().size());
  }

  @Property(tries = 50, seed = "1")
  void totalsAndChecksumsMatchRowsAfterEveryUpdate(@ForAll long seed) {
    book = createBook();
    Random random = new Random(seed);
    List<String> orderIds = IntStream.range(0, 23).mapToObj(index -> "order" + index).toList();
    long appliedCount = 0;
    for (int step = 0; step < 200; step++) {
      String orderId = orderIds.get(step / 10 + random.nextInt(3));
      long quantity = random.nextInt(1, 20) * (random.nextBoolean() ? 1L : -1L);
      int executionId = random.nextInt(50);
      RiskStatus status =
          switch (random.nextInt(7)) {
            case 0 -> applyMark(random.nextInt(1, 40), random.nextInt(step + 1)).status();
            case 1 -> applyFill(quantity, executionId).status();
            case 2 -> reserveAmount(10 * quantity).status();
            case 3 -> reserveOrder(orderId, quantity, random.nextInt(1, 40));
            case 4 -> closeOrder(orderId);
            case 5 -> applyTrade("e" + executionId, orderId, INSTRUMENT, quantity).status();
            default -> applyBust("e" + executionId, quantity).status();
          };
      appliedCount += status == APPLIED ? 1 : 0;

      Position position = book.getRecord(Position.TABLE, INSTRUMENT);
      BookExposure exposure = book.getRecord(BookExposure.TABLE, BookExposure.KEY);
      BookLimit limit = getLimit();
      assertEquals(appliedCount, Math.max(exposure.sequence(), limit.sequence()));
      assertEquals(position.quantity() * position.markPrice(), exposure.exposure());
      assertEquals(computeOpenAmount(orderIds, 1, position), limit.openBuyAmount());
      assertEquals(computeOpenAmount(orderIds, -1, position), limit.openSellAmount());
      assertEquals(
          RiskModel.computeChecksum(position.quantity(), position.markPrice(), position.sequence()),
          position.checksum());
      assertEquals(
          RiskModel.computeChecksum(exposure.exposure(), 0, exposure.sequence()),
          exposure.checksum());
      assertEquals(
          RiskModel.computeChecksum(limit.limit(), limit.used(), limit.sequence()),
          limit.checksum());
    }
  }

  private long computeOpenAmount(List<String> orderIds, int sign, Position position) {
    return orderIds.stream()
        .map(orderId -> book.getRecord(OpenOrder.TABLE, orderId))
        .filter(order -> order != null && Long.signum(order.quantity()) == sign)
        .mapToLong(
            order -> Math.abs(order.quantity()) * Math.max(order.price(), position.markPrice()))
        .sum();
  }

  private static InMemoryBook createBook() {
    InMemoryBook book = new InMemoryBook();
    PositionBatch batch = new PositionBatch(3);
    batch.addPosition(INSTRUMENT, 10, 20);
    book.update(RiskModel.LOAD_POSITIONS, batch.takeArguments());
    book.update(RiskModel.CREATE_BOOK, new AmountArguments(1000));
    return book;
  }

  private <A> RiskResult updateBook(Processor<A, RiskResult> processor, A arguments) {
    RiskResult result = book.update(processor, arguments);
    assertEquals(result.status() != APPLIED, book.isRejected());
    return result;
  }

  private BookLimit getLimit() {
    return book.getRecord(BookLimit.TABLE, BookLimit.KEY);
  }

  private RiskResult applyMark(long price, long markTime) {
    return updateBook(RiskModel.MARK, new MarkArguments(INSTRUMENT, price, markTime));
  }

  private RiskResult applyFill(long quantity, long executionId) {
    return updateBook(
        MODEL.getFillProcessor(), new FillArguments(INSTRUMENT, quantity, executionId));
  }

  private RiskResult reserveAmount(long amount) {
    return updateBook(RiskModel.RESERVE_FROM_COUNTER, new AmountArguments(amount));
  }

  private RiskStatus reserveOrder(String orderId, long quantity, long price) {
    return updateBook(
            RiskModel.RESERVE_ORDER, new OrderArguments(INSTRUMENT, quantity, price, orderId))
        .status();
  }

  private RiskStatus closeOrder(String orderId) {
    return book.update(RiskModel.CLOSE_ORDER, new IdArguments(orderId)).status();
  }

  private RiskResult applyTrade(
      String executionId, String orderId, long instrument, long quantity) {
    return updateBook(
        MODEL.getTradeProcessor(),
        new TradeArguments(instrument, quantity, 22, executionId, orderId));
  }

  private RiskResult applyBust(String executionId, long quantity) {
    return updateBook(
        MODEL.getBustProcessor(), new TradeArguments(INSTRUMENT, quantity, 22, executionId, ""));
  }
}
