package io.stategrid.risk;

import static io.stategrid.risk.OrderState.ACKNOWLEDGED;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.REPORT_TIME_MS;
import static io.stategrid.risk.OrderState.SIDE;
import static io.stategrid.risk.OrderState.VENUE_ORDER_ID;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/** Moves an order's quantities to those of its venue's newest live report. */
final class ReportedOrders {
  private ReportedOrders() {}

  /**
   * Applies a report that is no duplicate. Returns false if only a statement can settle the order.
   *
   * @param quantityChange the signed quantity that the report has booked
   */
  static boolean applyReport(
      ProcessorContext context,
      Row<BookSource> source,
      Row<OrderState> order,
      OrderReport report,
      long quantityChange) {
    if (report.leg()) {
      SpreadLegs.addReport(context, order, report, quantityChange);
      // A closed order lacks no leg, so this trade belongs to an unreported order with its ids.
      boolean isUnexpected = report.type() == ReportType.TRADE && !OrderRows.isOpen(order);
      // No report says which other legs the venue amends with this one, or by how much.
      boolean isAmended = report.isAmendment() && quantityChange != 0;
      return order.getInt(SIDE) != 0 && !isUnexpected && !isAmended;
    }
    if (report.type() == ReportType.REJECTION) {
      return applyRejection(context, order);
    }
    boolean isLate =
        report.resent()
            || report.writerId() != source.getLong(BookSource.WRITER_ID)
            || (report.timeMs() != 0 && report.timeMs() < order.getLong(REPORT_TIME_MS));
    if (!OrderRows.isOpen(order) && startsOrder(order, report, isLate)) {
      startOrder(context, order, report);
      if (report.isAmendment()) {
        // The amended trade is older than any stored state.
        order.setLong(BOOKED, report.cumulativeQuantity() - quantityChange * report.getSide());
        order.setLong(CUMULATIVE, order.getLong(BOOKED));
      }
    } else if (!isSameOrder(order, report)) {
      order.setBoolean(COUNTED, false);
      return false;
    }
    SpreadLegs.addReport(context, order, report, quantityChange);
    if (!report.hasTotals()) {
      StatementOrders.addExecution(order, report, quantityChange);
      return false;
    }
    long oldMissingQuantity = order.getLong(CUMULATIVE) - order.getLong(BOOKED);
    OpenAmounts.addValue(order, BOOKED, quantityChange * report.getSide());
    boolean isOlder = report.cumulativeQuantity() < order.getLong(CUMULATIVE);
    if (isLate || isOvertaken(order, report)) {
      return !report.isExecution() && (isOlder || hasSameTerms(order, report));
    }
    boolean isRaised =
        report.type() == ReportType.DELAYED_STATUS
            && order.getBoolean(ACKNOWLEDGED)
            && report.leavesQuantity() > order.getLong(LEAVES);
    markCurrent(source, order, source.getLong(BookSource.STATEMENT_ID));
    applyTerms(order, report);
    OrderReplacements.applyReport(order, report);
    order.setLong(OrderState.UPDATE_TIME_MS, context.getWallTimeMs());
    order.setLong(REPORT_TIME_MS, Math.max(order.getLong(REPORT_TIME_MS), report.timeMs()));
    // A difference that has suspended the source must not invalidate each of its statements.
    long missingQuantity = order.getLong(CUMULATIVE) - order.getLong(BOOKED);
    return !isRaised && (missingQuantity == 0 || missingQuantity == oldMissingQuantity);
  }

  /** Returns whether a duplicate shows fills or a working quantity that the order lacks. */
  static boolean hasNewerTotals(Row<OrderState> order, OrderReport report) {
    long difference = report.cumulativeQuantity() - order.getLong(CUMULATIVE);
    return report.hasTotals()
        && !report.leg()
        && report.timeMs() >= order.getLong(REPORT_TIME_MS)
        && (difference > 0
            || (difference == 0 && report.leavesQuantity() != order.getLong(LEAVES)));
  }

  static boolean isSameOrder(Row<OrderState> order, OrderReport report) {
    long venueOrderId = order.getLong(VENUE_ORDER_ID);
    return order.getInt(SIDE) == report.getSide()
        && order.getLong(OrderState.INSTRUMENT) == report.instrument()
        && (venueOrderId == 0
            || report.venueOrderId() == 0
            || venueOrderId == report.venueOrderId());
  }

  /** Makes the row describe a new order that no reservation has created. */
  static void startOrder(ProcessorContext context, Row<OrderState> order, OrderReport report) {
    // These two describe the previous order's part of the limit row.
    boolean isValued = order.getBoolean(OrderState.VALUED);
    boolean isUnreconciled = order.getBoolean(OrderState.UNRECONCILED);
    order.clear();
    order.setBoolean(OrderState.VALUED, isValued);
    order.setBoolean(OrderState.UNRECONCILED, isUnreconciled);
    SpreadLegs.releaseSummaries(context, report.orderId(), order);
    long price = report.orderPrice() != 0 ? report.orderPrice() : report.tradePrice();
    OrderRows.initializeState(context, order, report.instrument(), report.buy(), price);
  }

  /** Copies the report's totals, price and ids. The reserved price never falls. */
  static void applyTerms(Row<OrderState> order, OrderReport report) {
    order.setLong(CUMULATIVE, report.cumulativeQuantity());
    order.setLong(LEAVES, report.leavesQuantity());
    order.setLong(
        OrderState.PRICE,
        Math.max(order.getLong(OrderState.PRICE), Math.absExact(report.orderPrice())));
    if (report.orderPrice() != 0) {
      OrderRows.setLimitPrice(order, report.orderPrice());
    }
    if (report.venueOrderId() != 0) {
      order.setLong(VENUE_ORDER_ID, report.venueOrderId());
      order.setBoolean(ACKNOWLEDGED, true);
    }
    if (!report.clientOrderId().isEmpty()) {
      order.setString(OrderState.CLIENT_ORDER_ID, report.clientOrderId());
    }
  }

  /** Records that the order's state is no older than the statement with {@code statementId}. */
  static void markCurrent(Row<BookSource> source, Row<OrderState> order, long statementId) {
    long previousId = order.getLong(OrderState.STATEMENT_ID);
    // No statement lists the fills that precede a cutoff, or that an earlier release has missed.
    if (previousId == 0
        ? order.getLong(OrderState.UPDATE_TIME_MS) <= source.getLong(BookSource.CUTOFF_MS)
        : previousId < source.getLong(BookSource.CUTOFF_STATEMENT_ID)) {
      order.setBoolean(COUNTED, false);
    }
    order.setLong(OrderState.STATEMENT_ID, statementId);
  }

  private static boolean applyRejection(ProcessorContext context, Row<OrderState> order) {
    if (OrderRecord.mayAwaitRecord(context, order)) {
      OrderRecord.storeEarlyClose(context, order);
    }
    boolean isWorking = order.getBoolean(ACKNOWLEDGED) && order.getLong(LEAVES) > 0;
    if (!isWorking) {
      OrderRows.endOrder(order);
    }
    return !isWorking;
  }

  /** The ids of an order that has ended may be used again, except by a reservation. */
  private static boolean startsOrder(Row<OrderState> closed, OrderReport report, boolean isLate) {
    boolean isFirstReport =
        (report.type() == ReportType.DELAYED_STATUS || report.type() == ReportType.TRADE)
            && report.cumulativeQuantity() == report.tradeQuantity();
    return !isSameOrder(closed, report)
        || (isFirstReport && !isLate && !closed.getBoolean(OrderState.RESERVED));
  }

  /** A trade never lowers the filled quantity, and a delayed status lowers nothing. */
  private static boolean isOvertaken(Row<OrderState> order, OrderReport report) {
    long difference = report.cumulativeQuantity() - order.getLong(CUMULATIVE);
    return switch (report.type()) {
      case TRADE -> difference <= 0;
      case DELAYED_STATUS ->
          difference < 0 || difference + report.leavesQuantity() < order.getLong(LEAVES);
      case STATUS, BUST, CORRECTION, REJECTION -> false;
    };
  }

  private static boolean hasSameTerms(Row<OrderState> order, OrderReport report) {
    return report.cumulativeQuantity() == order.getLong(CUMULATIVE)
        && report.leavesQuantity() == order.getLong(LEAVES)
        && Math.absExact(report.orderPrice()) <= order.getLong(OrderState.PRICE);
  }
}
