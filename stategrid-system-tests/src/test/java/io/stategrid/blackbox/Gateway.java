package io.stategrid.blackbox;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.UpdateResult;
import io.stategrid.blackbox.Event.Field;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Checks random orders, and reports a fill or a cancellation of each accepted one. */
final class Gateway {
  static final RiskModel MODEL = new RiskModel();

  private final Grid grid;
  private final History history;
  private final BooleanSupplier isRunning;
  private final OrderChecker checker;
  private final AtomicInteger workingOrderCount = new AtomicInteger();

  Gateway(Grid grid, History history, BooleanSupplier isRunning) {
    this.grid = grid;
    this.history = history;
    this.isRunning = isRunning;
    checker = new OrderChecker(grid);
  }

  static OrderArguments toArguments(Event order) {
    return new OrderArguments(
        order.get(Field.INSTRUMENT),
        order.get(Field.QUANTITY),
        Scope.PRICE,
        Long.toString(order.id()));
  }

  /** Books the order's fill, if it has one, or closes it. Repeats that until the grid answers. */
  static CompletableFuture<Void> settleOrder(Grid grid, Event order) {
    if (order.get(Field.SETTLE_NS) == 0) {
      order.set(Field.SETTLE_NS, System.nanoTime());
    }
    OrderArguments terms = toArguments(order);
    long book = order.get(Field.KEY);
    CompletableFuture<UpdateResult<RiskResult>> future =
        order.get(Field.IS_FILLED) == 0
            ? grid.updateAsync(RiskModel.CLOSE_ORDER, book, new IdArguments(terms.orderId()))
            : grid.updateAsync(
                MODEL.getTradeProcessor(),
                book,
                new TradeArguments(
                    terms.instrument(),
                    terms.quantity(),
                    terms.price(),
                    "e" + order.id(),
                    terms.orderId()));
    return future.thenCompose(result ->
        result.value() == null
            ? delayTask(50).thenCompose(_ -> settleOrder(grid, order))
            : CompletableFuture.runAsync(() -> order.set(Field.IS_SETTLED, 1), Runnable::run));
  }

  private static CompletableFuture<Void> delayTask(long delayMs) {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS));
  }

  /** Uses {@code reserveOrder}, or {@code tryReserve} if {@code method} is {@code ALLOWANCE}. */
  void runOrders(Method method, String holder, boolean hasAllowances) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean isLocal = method == Method.ALLOWANCE;
    while (isRunning.getAsBoolean()) {
      long book = Scope.BOOK_IDS.get(random.nextInt(Scope.BOOK_IDS.size()));
      if (isLocal && !checker.hasAllowance(book)) {
        Retries.repeatUntilAnswered(() -> checker.openAllowance(book, holder, 100 * Scope.PRICE));
      }
      // The order flow alternates between phases at the limits and phases with headroom.
      long phase = System.nanoTime() / 1_500_000_000L % 5;
      int buyPercentage = phase == 1 ? 90 : phase == 3 ? 10 : 50;
      int maxQuantity = isLocal ? 3 : 25;
      long quantity =
          random.nextInt(1, maxQuantity) * (random.nextInt(100) < buyPercentage ? 1L : -1L);
      Event order =
          history
              .addEvent(Type.ORDER, hasAllowances ? Method.ALLOWANCE : Method.BLOCKING, book)
              .set(Field.INSTRUMENT, random.nextInt(Scope.INSTRUMENT_COUNT))
              .set(Field.QUANTITY, quantity)
              .set(Field.START_NS, System.nanoTime());
      Status status = checkOrder(book, toArguments(order), isLocal);
      order.set(Field.STATUS, status).set(Field.END_NS, System.nanoTime());
      if (status == Status.APPLIED) {
        workingOrderCount.incrementAndGet();
        order.set(Field.IS_FILLED, Math.abs(quantity) < 6 && random.nextInt(40) == 0 ? 1 : 0);
        var _ =
            delayTask(random.nextInt(phase == 0 || random.nextInt(4) == 0 ? 3 : 2000))
                .thenCompose(_ -> settleOrder(grid, order))
                .thenRun(workingOrderCount::decrementAndGet);
      }
      LockSupport.parkNanos(random.nextInt(isLocal ? 12_000_000 : 30_000_000));
    }
  }

  /** Waits for the last reports, and closes the allowances. */
  void closeSession() {
    Retries.waitUntil("the last reports", () -> workingOrderCount.get() == 0);
    Scope.BOOK_IDS.forEach(book -> Retries.repeatUntilAnswered(() -> checker.closeAllowance(book)));
  }

  private Status checkOrder(long book, OrderArguments order, boolean isLocal) {
    if (isLocal) {
      return checker.tryReserve(book, order) == RiskStatus.APPLIED
          ? Status.APPLIED
          : Status.NOT_APPLIED;
    }
    try {
      return checker.reserveOrder(book, order).isAccepted() ? Status.APPLIED : Status.REJECTED;
    } catch (GridException _) {
      return Status.UNKNOWN;
    }
  }
}
