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
      Row<Position> position = context.getRow(Position.TABLE, order.getLong(OrderState.INSTRUMENT));
      long markPrice = Marks.getValidPrice(context, position, limit);
      int side = order.getInt(OrderState.SIDE);
      if (!hasBoundedValue(side, order.getLong(OrderState.LIMIT_PRICE), markPrice)) {
        status = RiskStatus.NO_VALID_MARK;
      } else {
        int direction = getDirection(side, markPrice);
        // Before the migration, the instrument's price levels may be incomplete.
        boolean isOnBothSides =
            OrderMigration.isPending(context, limit)
                || OpenAmounts.raisesAmount(context, order, -direction);
        status = checkLimit(context, limit, direction, isOnBothSides);
      }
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
    order.setLong(OrderState.LEAVES, 0);
    finishOrderUpdate(context, orderId, order, result);
  }

  static void acceptOrderQuantity(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    CharSequence orderId = StringKeys.copyKey(arguments, IdArguments.ID);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    order.setLong(OrderState.BOOKED, order.getLong(OrderState.CUMULATIVE));
    order.setInt(OrderState.MISSING_LEG_COUNT, 0);
    order.setLong(OrderState.SUMMARY_QUANTITY, 0);
    OrderRows.setAveragePrice(order, 0);
    finishOrderUpdate(context, orderId, order, result);
  }

  /** Without a valid mark, only a buy's positive limit price bounds the value of its fills. */
  private static boolean hasBoundedValue(long quantity, long price, long markPrice) {
    return markPrice != 0 || (quantity > 0 && price > 0);
  }

  /** Returns 1 if an order's fill increases the exposure, and otherwise -1. */
  private static int getDirection(long quantity, long markPrice) {
    return (quantity > 0) == (markPrice >= 0) ? 1 : -1;
  }

  private static void finishOrderUpdate(
      ProcessorContext context,
      CharSequence orderId,
      Row<OrderState> order,
      Value<RiskResult> result) {
    boolean isApplied = OrderRows.isOpen(order) && OrderRows.saveState(context, orderId, order);
    BookRows.finishLimitUpdate(
        context,
        isApplied ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_ORDER,
        BookRows.getLimitRow(context),
        result);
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
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    long markPrice = Marks.getValidPrice(context, position, limit);
    if (!hasBoundedValue(quantity, price, markPrice)) {
      return RiskStatus.NO_VALID_MARK;
    }
    int direction = getDirection(quantity, markPrice);
    OpenAmounts.revalueOrders(context, position, limit, limit.getLong(BookLimit.SEQUENCE));
    long oppositeAmount = OpenAmounts.getCountedAmount(context, limit, -direction);
    OrderRows.initializeState(context, order, instrument, quantity > 0, price);
    order.setBoolean(OrderState.RESERVED, true);
    order.setLong(OrderState.LEAVES, Math.absExact(quantity));
    OrderRows.saveState(context, orderId, order);

    // Through the mark that its fill sets, an order can also move the exposure the other way.
    boolean isOnBothSides =
        OpenAmounts.getCountedAmount(context, limit, -direction) > oppositeAmount
            || (!OrderMigration.isPending(context, limit)
                && OpenAmounts.raisesAmount(
                    context, OrderRows.getState(context, orderId), -direction));
    return checkLimit(context, limit, direction, isOnBothSides);
  }

  private static RiskStatus checkLimit(
      ProcessorContext context, Row<BookLimit> limit, int direction, boolean isOnBothSides) {
    return LimitProcessors.isWithinLimit(context, limit, direction)
            && (!isOnBothSides || LimitProcessors.isWithinLimit(context, limit, -direction))
        ? RiskStatus.APPLIED
        : RiskStatus.LIMIT_EXCEEDED;
  }
}
