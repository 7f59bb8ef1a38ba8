package io.stategrid.blackbox;

import static io.stategrid.blackbox.Retries.repeatUntilAnswered;
import static io.stategrid.blackbox.Scope.PRICE;

import io.stategrid.Grid;
import io.stategrid.blackbox.Event.Field;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.WorstCases;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Sets the limits, halts scopes, and reconciles the orders of dead gateways. */
record RiskOperator(Grid grid, History history) {
  /** A refusal's release may be repeated in the background, and then dies with its process. */
  private static final long RELEASE_WINDOW_NS = 30_000_000_000L;

  private static final long MEMBER_EXPIRY_MS = 6000;

  private static RiskScope toRiskScope(Scope scope) {
    return scope.isBook()
        ? RiskScope.ofBook(scope.id())
        : scope.equals(Scope.FIRM) ? RiskScope.FIRM : RiskScope.ofDesk(scope.id());
  }

  void createBooks() {
    for (long book : Scope.BOOK_IDS) {
      grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(0)).getValueOrThrow();
      for (int instrument = 0; instrument < Scope.INSTRUMENT_COUNT; instrument++) {
        grid.update(RiskModel.MARK, book, new MarkArguments(instrument, PRICE, 0))
            .getValueOrThrow();
      }
    }
    for (Scope scope : Scope.ALL) {
      LimitChange change =
          new LimitChange()
              .setNetLimit(scope.netLimit() * PRICE)
              .setGrossLimit(scope.grossLimit() * PRICE);
      if (scope.id() == Scope.POSITION_LIMIT_BOOK) {
        change.setPositionLimit(1, Scope.POSITION_LIMIT);
      } else if (!scope.isBook()) {
        change.addBooks(
            scope.equals(Scope.FIRM) ? List.of(scope.books().getLast()) : scope.books());
      }
      repeatUntilAnswered(() -> new RiskControls(grid).changeLimits(toRiskScope(scope), change));
    }
  }

  /** Halts a random scope for a moment, or lowers a book's largest order below every order. */
  void haltRandomScope(Random random) {
    RiskControls controls = new RiskControls(grid);
    int scopeIndex = random.nextInt(Scope.ALL.size());
    RiskScope scope = toRiskScope(Scope.ALL.get(scopeIndex));
    boolean isLimitChange = scope.kind() == RiskScope.Kind.BOOK && random.nextBoolean();
    Event halt = history.addEvent(Type.HALT, Method.BLOCKING, scopeIndex);
    String reason = Long.toString(halt.id());
    repeatUntilAnswered(
        isLimitChange
            ? () -> controls.changeLimits(scope, new LimitChange().setMaxOrderAmount(1))
            : () -> controls.haltScope(scope, reason, false));
    halt.set(Field.END_NS, System.nanoTime());
    Retries.sleepMs(random.nextInt(20, 200));
    halt.set(Field.SETTLE_NS, System.nanoTime());
    repeatUntilAnswered(
        isLimitChange
            ? () ->
                controls.changeLimits(
                    scope, new LimitChange().setMaxOrderAmount(LimitChange.NO_LIMIT))
            : () -> controls.resumeScope(scope, reason));
    Retries.sleepMs(random.nextInt(500));
  }

  /** Follows the manual's steps for a dead gateway, whose history stands in for its venue. */
  void reconcileGateway(long processId, History deadHistory) {
    List<Event> orders =
        LogChecker.selectEvents(
            deadHistory.listEvents(),
            event ->
                event.getType() == Type.ORDER
                    && event.get(Field.START_NS) != 0
                    && event.get(Field.IS_SETTLED) == 0);
    List<Event> acceptedOrders =
        LogChecker.selectEvents(orders, order -> order.getStatus() == Status.APPLIED);
    settleOrders(LogChecker.selectEvents(acceptedOrders, order -> order.get(Field.SETTLE_NS) != 0));
    Predicate<Allowance> isOfHolder =
        allowance -> allowance.holder().equals(Long.toString(processId));
    for (long book : Scope.BOOK_IDS) {
      List<OrderArguments> workingOrders =
          acceptedOrders.stream()
              .filter(order -> order.get(Field.KEY) == book && order.get(Field.SETTLE_NS) == 0)
              .map(Gateway::toArguments)
              .toList();
      repeatUntilAnswered(() -> releaseAllowances(book, isOfHolder, workingOrders));
    }
    Retries.sleepMs(500); // Other gateways now compete for whatever the release has freed.
    long lastStartNs = orders.isEmpty() ? 0 : orders.getLast().get(Field.START_NS);
    settleOrders(
        LogChecker.selectEvents(
            orders,
            order ->
                switch (order.getStatus()) {
                  case NOT_APPLIED -> false;
                  case REJECTED -> order.get(Field.END_NS) > lastStartNs - RELEASE_WINDOW_NS;
                  default -> order.get(Field.IS_SETTLED) == 0;
                }));

    // An allowance whose first request was in flight at the kill appears after the first listing.
    Retries.sleepMs(MEMBER_EXPIRY_MS);
    Predicate<Allowance> isLate = isOfHolder.and(allowance -> allowance.recordedOrderCount() == 0);
    for (long book : Scope.BOOK_IDS) {
      repeatUntilAnswered(() -> releaseAllowances(book, isLate, List.of()));
    }
  }

  /** Returns what the book's worst cases hold beyond its positions. */
  long readHeldAmount(long book) {
    WorstCases cases = new RiskControls(grid).getUsage(RiskScope.ofBook(book)).worstCases();
    long netAmount = 0;
    long grossAmount = 0;
    for (int instrument = 0; instrument < Scope.INSTRUMENT_COUNT; instrument++) {
      long amount = readQuantity(book, instrument) * PRICE;
      netAmount += amount;
      grossAmount += Math.abs(amount);
    }
    return Math.abs(cases.longAmount() - netAmount)
        + Math.abs(cases.shortAmount() + netAmount)
        + Math.abs(cases.grossAmount() - grossAmount);
  }

  void recordPositions() {
    for (long book : Scope.BOOK_IDS) {
      for (int instrument = 0; instrument < Scope.INSTRUMENT_COUNT; instrument++) {
        history
            .addEvent(Type.POSITION, Method.BLOCKING, book)
            .set(Field.INSTRUMENT, instrument)
            .set(Field.QUANTITY, readQuantity(book, instrument))
            .set(Field.HELD_AMOUNT, readHeldAmount(book));
      }
    }
  }

  private long readQuantity(long book, int instrument) {
    return grid.get(Position.TABLE, book, instrument).getValueOrThrow().quantity();
  }

  private void releaseAllowances(
      long book, Predicate<Allowance> isSelected, List<OrderArguments> workingOrders) {
    AllowanceControls controls = new AllowanceControls(grid);
    controls
        .listAllowances(book)
        .forEach((id, allowance) -> {
          if (isSelected.test(allowance) && controls.revokeAllowance(book, id)) {
            controls.releaseAllowance(book, id, workingOrders);
          }
        });
  }

  private void settleOrders(List<Event> orders) {
    orders.stream()
        .map(order -> Gateway.settleOrder(grid, order))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
