package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** Reservations that are keyed by order. They never expire. */
final class OrderProcessors {
  private OrderProcessors() {}

  static void reserveOrder(
      ProcessorContext context, Value<OrderArguments> arguments, Value<RiskResult> result) {
    if (arguments.getLong(OrderArguments.QUANTITY) == 0) {
      throw new IllegalArgumentException("quantity=0 must be positive to buy or negative to sell");
    }
    CharSequence orderId = StringKeys.copyKey(arguments, OrderArguments.ORDER_ID);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status;
    if (order.exists()) {
      status = OrderRows.isOpen(order) ? RiskStatus.DUPLICATE : RiskStatus.ORDER_CLOSED;
    } else {
      status = LimitProcessors.checkBook(context, limit);
    }
    if (status == RiskStatus.APPLIED) {
      status = addOrder(context, arguments, orderId, order, limit);
    }
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void checkOrder(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    Row<OrderState> order =
        OrderRows.getState(context, StringKeys.copyKey(arguments, IdArguments.ID));
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status =
        OrderRows.isOpen(order)
            ? LimitProcessors.checkBook(context, limit)
            : RiskStatus.UNKNOWN_ORDER;
    if (status == RiskStatus.APPLIED) {
      status =
          checkValue(
              context, limit, order.getLong(OrderState.INSTRUMENT), order.getInt(OrderState.SIDE));
    }
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void closeOrder(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    CharSequence orderId = StringKeys.copyKey(arguments, IdArguments.ID);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (!order.exists()) {
      // Not rejected, because the empty state must be stored to refuse a reservation in transit.
      order.clear();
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
    order.setLong(OrderState.LEAVES, 0);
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

  /** Writes the reservation and then checks the totals, since a rejection discards the writes. */
  private static RiskStatus addOrder(
      ProcessorContext context,
      Value<OrderArguments> arguments,
      CharSequence orderId,
      Row<OrderState> order,
      Row<BookLimit> limit) {
    long instrument = arguments.getLong(OrderArguments.INSTRUMENT);
    long quantity = arguments.getLong(OrderArguments.QUANTITY);
    long price = arguments.getLong(OrderArguments.PRICE);
    if (!Valuation.knowsTerms(context, instrument)) {
      return RiskStatus.UNKNOWN_TERMS;
    }
    OrderRows.initializeState(context, order, instrument, quantity > 0, price);
    order.setBoolean(OrderState.RESERVED, true);
    order.setLong(OrderState.LEAVES, Math.absExact(quantity));
    OrderRows.saveState(context, orderId, order);
    return checkValue(context, limit, instrument, Long.signum(quantity));
  }

  /** Checks the mark of a reserved order, and the limit on the side that its fills move to. */
  private static RiskStatus checkValue(
      ProcessorContext context, Row<BookLimit> limit, long instrument, int side) {
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    if (!Marks.hasValidMark(context, position, limit)) {
      return RiskStatus.NO_VALID_MARK;
    }
    int direction = side * Long.signum(position.getLong(Position.MARK_PRICE));
    return LimitProcessors.isWithinLimit(context, limit, direction)
        ? RiskStatus.APPLIED
        : RiskStatus.LIMIT_EXCEEDED;
  }
}
