package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** The processors of an {@link OrderChecker}. */
final class CheckedOrders {
  /**
   * An order as in {@link OrderArguments}.
   *
   * @param token identifies the call, so that it releases only a reservation that is its own
   */
  record Request(long instrument, long quantity, long price, String orderId, long token) {
    Request(OrderArguments order, long token) {
      this(order.instrument(), order.quantity(), order.price(), order.orderId(), token);
    }
  }

  static final Processor<Request, OrderCheck> RESERVE =
      Processor.of(
          "risk.reserve_checked_order",
          1,
          Request.class,
          OrderCheck.class,
          CheckedOrders::reserveOrder);

  static final Processor<Request, OrderCheck> CHECK_AGAIN =
      Processor.of(
          "risk.check_reserved_order",
          1,
          Request.class,
          OrderCheck.class,
          CheckedOrders::checkAgain);

  static final Processor<Request, ChangeResult> RELEASE =
      Processor.of(
          "risk.release_checked_order",
          1,
          Request.class,
          ChangeResult.class,
          CheckedOrders::releaseOrder);

  static final Processor<Request, OrderCheck> REPLACE =
      Processor.of(
          "risk.reserve_replacement",
          1,
          Request.class,
          OrderCheck.class,
          CheckedOrders::reserveReplacement);
  static final Processor<Request, ChangeResult> RELEASE_REPLACEMENT =
      Processor.of(
          "risk.release_replacement",
          1,
          Request.class,
          ChangeResult.class,
          CheckedOrders::releaseReplacement);

  private CheckedOrders() {}

  private static void reserveReplacement(
      ProcessorContext context, Value<Request> arguments, Value<OrderCheck> result) {
    finishUpdate(context, OrderReplacements.addReplacement(context, arguments.get()), result);
  }

  private static void releaseReplacement(
      ProcessorContext context, Value<Request> arguments, Value<ChangeResult> result) {
    OrderReplacements.releaseReplacement(context, arguments.get());
    result.set(new ChangeResult(RiskStatus.APPLIED));
  }

  private static void reserveOrder(
      ProcessorContext context, Value<Request> arguments, Value<OrderCheck> result) {
    Request request = arguments.get();
    finishUpdate(
        context,
        OrderProcessors.addOrder(
            context,
            request.orderId(),
            request.instrument(),
            request.quantity(),
            request.price(),
            request.token()),
        result);
  }

  private static void checkAgain(
      ProcessorContext context, Value<Request> arguments, Value<OrderCheck> result) {
    finishUpdate(context, checkReservation(context, arguments.get()), result);
  }

  private static OrderCheck checkReservation(ProcessorContext context, Request request) {
    Row<OrderState> order = OrderRows.getState(context, request.orderId());
    if (!OrderRows.isOpen(order)) {
      return OrderCheck.createRefusal(RiskStatus.UNKNOWN_ORDER);
    }
    long instrument = request.instrument();
    int side = Long.signum(request.quantity());
    if (order.getLong(OrderState.INSTRUMENT) != instrument
        || order.getInt(OrderState.SIDE) != side
        || order.getLong(OrderState.LEAVES) < Math.absExact(request.quantity())
        || order.getLong(OrderState.PRICE) < Math.absExact(request.price())) {
      return OrderCheck.createRefusal(RiskStatus.DUPLICATE);
    }
    // The first caller may still fail, and must not release what this one accepts.
    order.setLong(OrderState.RESERVATION_TOKEN, request.token());
    OrderCheck refusal = OrderLimits.checkOrder(context, request, true);
    return refusal != null ? refusal : OrderLimits.checkTotals(context, instrument, side);
  }

  private static void releaseOrder(
      ProcessorContext context, Value<Request> arguments, Value<ChangeResult> result) {
    Request request = arguments.get();
    Row<OrderState> order = OrderRows.getState(context, request.orderId());
    if (!order.exists()) {
      order.clear(); // Refuses the reservation if it is still in transit.
    } else if (order.getLong(OrderState.RESERVATION_TOKEN) == request.token()
        && !order.getBoolean(OrderState.ACKNOWLEDGED)) {
      order.setLong(OrderState.LEAVES, 0);
      OrderRows.saveState(context, request.orderId(), order);
      BookRows.incrementSequence(context);
    }
    result.set(new ChangeResult(RiskStatus.APPLIED));
  }

  private static void finishUpdate(
      ProcessorContext context, OrderCheck check, Value<OrderCheck> result) {
    if (check.status() == RiskStatus.APPLIED) {
      BookRows.incrementSequence(context);
    } else {
      context.reject();
    }
    result.set(check);
  }
}
