package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** Reservations that are keyed by order. They never expire. */
final class OrderProcessors {
  private OrderProcessors() {}

  static void reserveOrder(
      ProcessorContext context, Value<OrderArguments> arguments, Value<RiskResult> result) {
    Firm.checkScale(
        arguments.getLong(OrderArguments.INSTRUMENT),
        arguments.getBoolean(OrderArguments.USES_INSTRUMENT_SCALE));
    OrderCheck check =
        addOrder(
            context,
            StringKeys.copyKey(arguments, OrderArguments.ORDER_ID),
            arguments.getLong(OrderArguments.INSTRUMENT),
            arguments.getLong(OrderArguments.QUANTITY),
            arguments.getLong(OrderArguments.PRICE),
            0);
    if (check.status() == RiskStatus.APPLIED) {
      recordCheck(context, Decision.Kind.ORDER, "", arguments.get(), check);
    }
    BookRows.finishLimitUpdate(context, check.status(), BookRows.getLimitRow(context), result);
  }

  /** Records nothing in an unknown book, which no archiver would find. */
  static void recordCheck(
      ProcessorContext context,
      Decision.Kind kind,
      String caller,
      OrderArguments order,
      OrderCheck check) {
    if (BookRows.getLimitRow(context).exists()) {
      RiskScope book = RiskScope.ofBook(context.getRoutingKey());
      DecisionRows.addOrder(
          context,
          kind,
          caller,
          order,
          OrderDecision.fromValues(check.status(), book, check.value(), check.limit()),
          DecisionRows.observeBook(context, order.instrument(), order.quantity()),
          0);
    }
  }

  static void checkOrder(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    Row<OrderState> order =
        OrderRows.getState(context, StringKeys.copyKey(arguments, IdArguments.ID));
    long instrument = order.getLong(OrderState.INSTRUMENT);
    OrderCheck check =
        OrderRows.isOpen(order)
            ? OrderLimits.checkBook(context, instrument, false)
            : OrderCheck.createRefusal(RiskStatus.UNKNOWN_ORDER);
    if (check == null) {
      check = OrderLimits.checkTotals(context, instrument, order.getInt(OrderState.SIDE));
    }
    BookRows.finishLimitUpdate(context, check.status(), BookRows.getLimitRow(context), result);
  }

  static void closeOrder(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    CharSequence orderId = StringKeys.copyKey(arguments, IdArguments.ID);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    boolean mayAwaitRecord = OrderRecord.mayAwaitRecord(context, order);
    if (!order.exists() || mayAwaitRecord) {
      // Not rejected, because the state must be stored to refuse a reservation in transit.
      if (mayAwaitRecord) {
        OrderRecord.storeEarlyClose(context, order);
      } else {
        order.clear();
      }
      BookRows.writeResult(
          RiskStatus.UNKNOWN_ORDER, BookRows.getExposureRow(context), limit, result);
      return;
    }
    if (order.getLong(OrderState.LEAVES) > 0
        && order.getBoolean(OrderState.ACKNOWLEDGED)
        && !BookSources.findOwner(BookSources.listNames(context), orderId.toString()).isEmpty()) {
      BookRows.finishLimitUpdate(context, RiskStatus.ORDER_WORKING, limit, result);
      return;
    }
    OrderRows.endOrder(order);
    finishOrderUpdate(context, orderId, order, result);
  }

  static void acceptOrderQuantity(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    CharSequence orderId = StringKeys.copyKey(arguments, IdArguments.ID);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    order.setLong(OrderState.BOOKED, order.getLong(OrderState.CUMULATIVE));
    SpreadLegs.releaseSummaries(context, orderId, order);
    finishOrderUpdate(context, orderId, order, result);
  }

  private static void finishOrderUpdate(
      ProcessorContext context,
      CharSequence orderId,
      Row<OrderState> order,
      Value<RiskResult> result) {
    RiskStatus status = OrderRows.isOpen(order) ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_ORDER;
    if (status == RiskStatus.APPLIED) {
      OrderRows.saveState(context, orderId, order);
      BookRows.incrementSequence(context);
    }
    BookRows.finishUpdate(
        context, status, BookRows.getExposureRow(context), BookRows.getLimitRow(context), result);
  }

  /**
   * Writes the reservation and then checks the totals, so the caller must reject or undo a refusal.
   *
   * @param token the {@link OrderState#reservationToken}; 0 unless the caller verifies the parents
   */
  static OrderCheck addOrder(
      ProcessorContext context,
      CharSequence orderId,
      long instrument,
      long quantity,
      long price,
      long token) {
    OrderArguments.checkQuantity(quantity);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    if (order.exists()) {
      return OrderCheck.createRefusal(
          OrderRows.isOpen(order) ? RiskStatus.DUPLICATE : RiskStatus.ORDER_CLOSED);
    }
    OrderCheck refusal = OrderLimits.checkBook(context, instrument, token != 0);
    if (refusal == null) {
      refusal = OrderLimits.checkTerms(context, instrument, quantity, price);
    }
    if (refusal != null) {
      return refusal;
    }
    OrderRows.initializeState(context, order, instrument, quantity > 0, price);
    order.setBoolean(OrderState.RESERVED, true);
    order.setLong(OrderState.LEAVES, Math.absExact(quantity));
    order.setLong(OrderState.RESERVATION_TOKEN, token);
    OrderRows.saveState(context, orderId, order);
    return OrderLimits.checkTotals(context, instrument, Long.signum(quantity));
  }
}
