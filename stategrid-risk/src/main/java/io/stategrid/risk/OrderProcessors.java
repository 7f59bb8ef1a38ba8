package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** Reservations that are keyed by order. They never expire. */
final class OrderProcessors {
  private OrderProcessors() {}

  static void reserveOrder(
      ProcessorContext context, Value<OrderArguments> arguments, Value<RiskResult> result) {
    OrderArguments order = arguments.get();
    order.checkScale();
    OrderCheck check = addOrder(context, order, 0);
    if (check.status() == RiskStatus.APPLIED) {
      recordCheck(context, Decision.Kind.ORDER, "", order, check);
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
    // The records of refusals would take the memory that is kept for fills.
    if (BookRows.getLimitRow(context).exists()
        && (check.status() == RiskStatus.APPLIED || !context.isRowMemoryLow())) {
      RiskScope book = RiskScope.ofBook(context.getRoutingKey());
      DecisionRows.addOrder(
          context,
          kind,
          caller,
          order,
          OrderDecision.fromCheck(check, book),
          DecisionRows.observeBook(context, order.instrument(), order.quantity()),
          context.getWallTimeMs());
    }
  }

  static void checkOrder(
      ProcessorContext context, Value<IdArguments> arguments, Value<RiskResult> result) {
    Row<OrderState> order =
        OrderRows.getState(context, StringKeys.copyKey(arguments, IdArguments.ID));
    long quantity = OrderReplacements.getHeldQuantity(order) * order.getInt(OrderState.SIDE);
    OrderCheck check =
        quantity == 0
            ? OrderCheck.createRefusal(RiskStatus.UNKNOWN_ORDER)
            : checkReservation(
                context,
                describeOrder(order, quantity, OrderRows.getLimitPrice(context, order)),
                false);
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
    if (OrderReplacements.getHeldQuantity(order) > 0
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
    LegReservations.acceptLegs(context, orderId);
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
  static OrderCheck addOrder(ProcessorContext context, OrderArguments request, long token) {
    long quantity = request.quantity();
    OrderArguments.checkQuantity(quantity);
    Row<OrderState> order = OrderRows.getState(context, request.orderId());
    if (order.exists()) {
      return OrderCheck.createRefusal(
          OrderRows.isOpen(order) ? RiskStatus.DUPLICATE : RiskStatus.ORDER_CLOSED);
    }
    OrderCheck refusal = OrderLimits.checkOrder(context, request, token != 0);
    if (refusal != null) {
      return refusal;
    }
    OrderRows.initializeState(context, order, request.instrument(), quantity > 0, request.price());
    OrderRows.setLimitPrice(order, request.price());
    order.setBoolean(OrderState.RESERVED, true);
    order.setLong(OrderState.GRANT_TIME_MS, context.getWallTimeMs());
    order.setLong(OrderState.LEAVES, Math.absExact(quantity));
    order.setLong(OrderState.RESERVATION_TOKEN, token);
    if (!request.legs().isEmpty()) {
      order.setString(OrderState.LEGS, request.legs());
      order.setLong(OrderState.DECLARED_QUANTITY, Math.absExact(quantity));
    }
    OrderRows.saveState(context, request.orderId(), order);
    return OrderLimits.checkTotals(context, request);
  }

  /** Checks an order that is already reserved, as a new one would be. */
  static OrderCheck checkReservation(
      ProcessorContext context, OrderArguments order, boolean isVerified) {
    OrderCheck refusal = OrderLimits.checkOrder(context, order, isVerified);
    return refusal != null ? refusal : OrderLimits.checkTotals(context, order);
  }

  /** Returns a stored order, with its declared legs, at a signed quantity and a price. */
  static OrderArguments describeOrder(Row<OrderState> order, long quantity, long price) {
    return new OrderArguments(
        order.getLong(OrderState.INSTRUMENT),
        quantity,
        price,
        order.getStringKey(),
        true,
        OrderLeg.formatLegs(OrderLeg.scaleDeclaredLegs(order, Math.absExact(quantity))));
  }

  /** Returns whether the stored order has the instrument, the side and the legs of a request. */
  static boolean matchesOrder(Row<OrderState> order, OrderArguments request) {
    return order.getLong(OrderState.INSTRUMENT) == request.instrument()
        && order.getInt(OrderState.SIDE) == Long.signum(request.quantity())
        && OrderLeg.containsLegs(
            OrderLeg.scaleDeclaredLegs(order, Math.absExact(request.quantity())),
            request.listLegs());
  }
}
