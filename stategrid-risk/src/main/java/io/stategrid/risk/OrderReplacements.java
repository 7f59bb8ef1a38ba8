package io.stategrid.risk;

import static io.stategrid.risk.OrderState.REPLACEMENT_PRICE;
import static io.stategrid.risk.OrderState.REPLACEMENT_QUANTITY;
import static io.stategrid.risk.OrderState.REPLACEMENT_TOKEN;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.risk.CheckedOrders.Request;

/**
 * An order whose replacement the venue has not answered holds the larger quantity at the larger
 * price, because fills under the old terms can precede those under the new ones.
 */
final class OrderReplacements {
  private OrderReplacements() {}

  /** Writes the replacement and then checks the totals, so the caller must undo a refusal. */
  static OrderCheck addReplacement(ProcessorContext context, Request request) {
    Row<OrderState> order = OrderRows.getState(context, request.orderId());
    if (order.getLong(REPLACEMENT_TOKEN) != 0) {
      return OrderCheck.createRefusal(RiskStatus.REPLACEMENT_PENDING);
    }
    if (order.getLong(OrderState.LEAVES) == 0
        || !OrderProcessors.matchesOrder(order, request.getOrder())) {
      return OrderCheck.createRefusal(RiskStatus.UNKNOWN_ORDER);
    }
    OrderArguments terms =
        OrderProcessors.describeOrder(order, request.quantity(), request.price());
    OrderCheck refusal =
        isReduction(context, order, request)
            ? OrderLimits.checkBook(context, terms, true)
            : OrderLimits.checkOrder(context, terms, true);
    if (refusal != null) {
      return refusal;
    }
    order.setLong(OrderState.RESERVATION_TOKEN, request.token());
    order.setLong(REPLACEMENT_TOKEN, request.replacementToken());
    order.setLong(REPLACEMENT_QUANTITY, Math.absExact(request.quantity()));
    order.setLong(REPLACEMENT_PRICE, request.price());
    order.setLong(OrderState.UPDATE_TIME_MS, context.getWallTimeMs());
    boolean holdsMore =
        getHeldQuantity(order) > order.getLong(OrderState.LEAVES)
            || getHeldPrice(order) > order.getLong(OrderState.PRICE);
    OrderRows.saveState(context, request.orderId(), order);
    OrderCheck check = OrderLimits.checkTotals(context, terms);
    if (holdsMore
        || (check.status() != RiskStatus.APPLIED
            && BookControls.getRow(context).getBoolean(BookControls.HAS_HALTS))) {
      return check;
    }
    // It passes an exceeded limit, so that a trader can reduce an order.
    return new OrderCheck(
        RiskStatus.APPLIED,
        0,
        0,
        0,
        check.closing(),
        check.reducing(),
        BookControls.getRow(context).getBoolean(BookControls.NEEDS_VERIFICATION),
        context.getLossEpoch(),
        0,
        0);
  }

  /**
   * Returns whether the venue works the order at the requested price, with a larger quantity. The
   * refusal of such a request would leave more at that price than its acceptance.
   */
  private static boolean isReduction(
      ProcessorContext context, Row<OrderState> order, Request request) {
    return order.getBoolean(OrderState.ACKNOWLEDGED)
        && request.price() == OrderRows.getLimitPrice(context, order)
        && Math.absExact(request.quantity()) - order.getLong(OrderState.CUMULATIVE)
            < order.getLong(OrderState.LEAVES);
  }

  /** Returns whether the order has awaited the replacement with the refusal's token. */
  static boolean releaseReplacement(ProcessorContext context, CheckedOrders.Refusal refusal) {
    boolean isRemoved = removeReplacement(context, refusal.orderId(), refusal.token());
    if (isRemoved) {
      BookRows.incrementSequence(context);
    }
    return isRemoved;
  }

  /** {@code token} is that of the call that has reserved the replacement, or its id's digest. */
  static boolean removeReplacement(ProcessorContext context, String orderId, long token) {
    Row<OrderState> order = OrderRows.getState(context, orderId);
    long replacementToken = order.getLong(REPLACEMENT_TOKEN);
    if (replacementToken == 0
        || (token != replacementToken && token != order.getLong(OrderState.RESERVATION_TOKEN))) {
      return false;
    }
    clearReplacement(order);
    OrderRows.saveState(context, orderId, order);
    return true;
  }

  /**
   * Clears the replacement if {@code report} confirms it or ends the order. A fill does neither,
   * because one under the old terms may already have the replacement's id.
   */
  static void applyReport(Row<OrderState> order, OrderReport report) {
    long token = order.getLong(REPLACEMENT_TOKEN);
    if (token == 0 || report.type() != ReportType.STATUS) {
      return;
    }
    boolean isConfirmation = token == OrderReport.computeDigest(report.clientOrderId());
    if (isConfirmation && report.orderPrice() == 0) {
      order.setLong(OrderState.PRICE, getHeldPrice(order));
      OrderRows.setLimitPrice(order, order.getLong(REPLACEMENT_PRICE));
    }
    if (isConfirmation || report.leavesQuantity() == 0) {
      clearReplacement(order);
    }
  }

  static void clearReplacement(Row<OrderState> order) {
    order.setLong(REPLACEMENT_TOKEN, 0);
    order.setLong(REPLACEMENT_QUANTITY, 0);
    order.setLong(REPLACEMENT_PRICE, 0);
  }

  /** Returns the quantity that can still be filled, under the old terms or the new ones. */
  static long getHeldQuantity(Row<OrderState> order) {
    long leavesQuantity = order.getLong(OrderState.LEAVES);
    return order.getLong(REPLACEMENT_TOKEN) == 0
        ? leavesQuantity
        : Math.max(
            leavesQuantity,
            order.getLong(REPLACEMENT_QUANTITY) - order.getLong(OrderState.CUMULATIVE));
  }

  static long getHeldPrice(Row<OrderState> order) {
    return Math.max(
        order.getLong(OrderState.PRICE), Math.absExact(order.getLong(REPLACEMENT_PRICE)));
  }
}
