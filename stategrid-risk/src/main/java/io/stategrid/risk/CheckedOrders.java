package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import java.util.function.BiPredicate;

/** The processors of an {@link OrderChecker}. */
final class CheckedOrders {
  /**
   * An order as in {@link OrderArguments}.
   *
   * @param token identifies the call, so that it releases only a reservation that is its own
   * @param replacementToken the digest of a replacement's id, or 0
   */
  record Request(
      long instrument,
      long quantity,
      long price,
      String orderId,
      long token,
      String caller,
      long replacementToken,
      String legs) {
    Request(long instrument, long quantity, long price, String orderId, long token, String caller) {
      this(instrument, quantity, price, orderId, token, caller, 0, "");
    }

    Request(OrderArguments order, long token, String caller) {
      this(order, token, caller, 0);
    }

    Request(OrderArguments order, long token, String caller, long replacementToken) {
      this(
          order.instrument(),
          order.quantity(),
          order.price(),
          order.orderId(),
          token,
          caller,
          replacementToken,
          order.legs());
    }

    OrderArguments getOrder() {
      return new OrderArguments(instrument, quantity, price, orderId, true, legs);
    }
  }

  /** A {@link Request} and the {@link OrderDecision} that refuses it. */
  record Refusal(
      long instrument,
      long quantity,
      long price,
      String orderId,
      long token,
      String caller,
      RiskStatus status,
      RiskScope.Kind scopeKind,
      long scopeId,
      String detail) {
    Refusal(Request request, OrderDecision decision) {
      this(
          request.instrument(),
          request.quantity(),
          request.price(),
          request.orderId(),
          request.token(),
          request.caller(),
          decision.status(),
          decision.scope().kind(),
          decision.scope().id(),
          decision.detail());
    }
  }

  static final Processor<Request, OrderCheck> RESERVE =
      Processor.of(
              "risk.reserve_checked_order",
              1,
              Request.class,
              OrderCheck.class,
              CheckedOrders::reserveOrder)
          .withReusedHandles();

  static final Processor<Request, OrderCheck> CHECK_AGAIN =
      Processor.of(
          "risk.check_reserved_order",
          1,
          Request.class,
          OrderCheck.class,
          CheckedOrders::checkAgain);

  static final Processor<Request, OrderCheck> REPLACE =
      Processor.of(
          "risk.reserve_replacement",
          1,
          Request.class,
          OrderCheck.class,
          CheckedOrders::reserveReplacement);
  static final Processor<Refusal, ChangeResult> RELEASE =
      declareRefusal("risk.release_checked_order", CheckedOrders::releaseOrder)
          .withoutMemoryLimit();
  static final Processor<Refusal, ChangeResult> RELEASE_REPLACEMENT =
      declareRefusal("risk.release_replacement", OrderReplacements::releaseReplacement)
          .withoutMemoryLimit();

  /** For an order that was never reserved, or that its caller closes. */
  static final Processor<Refusal, ChangeResult> RECORD_REFUSAL =
      declareRefusal("risk.record_refusal", (context, _) -> !context.isRowMemoryLow());

  private CheckedOrders() {}

  /** Records the refusal if {@code release} returns true, which a repeated release does not. */
  private static Processor<Refusal, ChangeResult> declareRefusal(
      String name, BiPredicate<ProcessorContext, Refusal> release) {
    return Processor.of(
        name,
        1,
        Refusal.class,
        ChangeResult.class,
        (context, arguments, result) -> {
          Refusal refusal = arguments.get();
          if (release.test(context, refusal) && BookRows.getLimitRow(context).exists()) {
            DecisionRows.addOrder(
                context,
                Decision.Kind.REFUSAL,
                refusal.caller(),
                new OrderArguments(
                    refusal.instrument(), refusal.quantity(), refusal.price(), refusal.orderId()),
                new OrderDecision(
                    refusal.status(),
                    new RiskScope(refusal.scopeKind(), refusal.scopeId()),
                    refusal.detail()),
                DecisionRows.observeBook(context, refusal.instrument(), refusal.quantity()),
                context.getWallTimeMs());
          }
          result.set(new ChangeResult(RiskStatus.APPLIED));
        });
  }

  /** A refusal undoes its reservation, because a rejection would discard its record too. */
  private static void reserveOrder(
      ProcessorContext context, Value<Request> arguments, Value<OrderCheck> result) {
    Request request = arguments.get();
    String orderId = request.orderId();
    boolean isNew = !OrderRows.getState(context, orderId).exists();
    boolean hadOrders = BookRows.getLimitRow(context).getBoolean(BookLimit.HAS_ORDERS);
    OrderCheck check = OrderProcessors.addOrder(context, request.getOrder(), request.token());
    recordCheck(context, Decision.Kind.ORDER, request, check, result);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    if (check.status() != RiskStatus.APPLIED && isNew && order.exists()) {
      order.setLong(OrderState.LEAVES, 0);
      OrderRows.saveState(context, orderId, order);
      OrderRows.getState(context, orderId).delete();
      BookRows.getLimitRow(context).setBoolean(BookLimit.HAS_ORDERS, hadOrders);
    }
  }

  private static void reserveReplacement(
      ProcessorContext context, Value<Request> arguments, Value<OrderCheck> result) {
    Request request = arguments.get();
    OrderCheck check = OrderReplacements.addReplacement(context, request);
    recordCheck(context, Decision.Kind.REPLACEMENT, request, check, result);
    if (check.status() != RiskStatus.APPLIED && check.status() != RiskStatus.REPLACEMENT_PENDING) {
      OrderReplacements.removeReplacement(context, request.orderId(), request.token());
    }
  }

  private static void checkAgain(
      ProcessorContext context, Value<Request> arguments, Value<OrderCheck> result) {
    Request request = arguments.get();
    OrderCheck check = checkReservation(context, request);
    if (check.status() == RiskStatus.APPLIED) {
      // The first caller may still fail, and must not release what this one accepts.
      OrderRows.getState(context, request.orderId())
          .setLong(OrderState.RESERVATION_TOKEN, request.token());
    }
    recordCheck(context, Decision.Kind.ORDER, request, check, result);
  }

  private static OrderCheck checkReservation(ProcessorContext context, Request request) {
    Row<OrderState> order = OrderRows.getState(context, request.orderId());
    if (!OrderRows.isOpen(order)) {
      return OrderCheck.createRefusal(RiskStatus.UNKNOWN_ORDER);
    }
    if (!OrderProcessors.matchesOrder(order, request.getOrder())
        || order.getLong(OrderState.LEAVES) < Math.absExact(request.quantity())
        || order.getLong(OrderState.PRICE) < Math.absExact(request.price())) {
      return OrderCheck.createRefusal(RiskStatus.DUPLICATE);
    }
    return OrderProcessors.checkReservation(
        context, OrderProcessors.describeOrder(order, request.quantity(), request.price()), true);
  }

  private static boolean releaseOrder(ProcessorContext context, Refusal request) {
    Row<OrderState> order = OrderRows.getState(context, request.orderId());
    if (!order.exists()) {
      order.clear(); // Refuses the reservation if it is still in transit.
      return true;
    }
    if (order.getLong(OrderState.RESERVATION_TOKEN) != request.token()
        || order.getBoolean(OrderState.ACKNOWLEDGED)
        || order.getLong(OrderState.LEAVES) == 0) {
      return false;
    }
    OrderRows.endOrder(order);
    OrderRows.saveState(context, request.orderId(), order);
    BookRows.incrementSequence(context);
    return true;
  }

  private static void recordCheck(
      ProcessorContext context,
      Decision.Kind kind,
      Request request,
      OrderCheck check,
      Value<OrderCheck> result) {
    if (check.status() == RiskStatus.APPLIED) {
      BookRows.incrementSequence(context);
    }
    OrderProcessors.recordCheck(context, kind, request.caller(), request.getOrder(), check);
    result.set(check);
  }
}
