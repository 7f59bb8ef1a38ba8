package io.stategrid.risk;

import static io.stategrid.risk.OrderState.ACKNOWLEDGED;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.HAS_INITIAL_STATUS;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.PROVISIONAL;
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
    boolean isLate = isLate(source, order, report);
    boolean isUnconfirmed =
        OrderRows.isOpen(order) && (!isCurrent(source, order) || order.getBoolean(PROVISIONAL));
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
      long leavesQuantity = order.getLong(LEAVES);
      OrderRows.addUnreportedQuantity(order, quantityChange);
      order.setLong(LEAVES, leavesQuantity);
      order.setBoolean(COUNTED, order.getBoolean(COUNTED) && !report.isAmendment());
      return false;
    }
    long oldMissingQuantity = order.getLong(CUMULATIVE) - order.getLong(BOOKED);
    OpenAmounts.addValue(order, BOOKED, quantityChange * report.getSide());
    if (report.type() == ReportType.TRADE && !report.isSummary()) {
      TradeTimes.recordExcludedFill(context, order, quantityChange, report.timeMs());
    }
    boolean isInitialStatus =
        report.type() == ReportType.DELAYED_STATUS
            && report.cumulativeQuantity() == 0
            && report.venueOrderId() != 0;
    boolean isFirstInitialStatus = isInitialStatus && !order.getBoolean(HAS_INITIAL_STATUS);
    if (isFirstInitialStatus) {
      order.setBoolean(HAS_INITIAL_STATUS, true);
      TradeTimes.recordClockLag(source, order, report.timeMs());
    }
    if (isLate || isOvertaken(order, report)) {
      return !report.isExecution()
          && isSuperseded(context, source, order, report, isLate, isFirstInitialStatus);
    }
    boolean isRaised =
        report.type() == ReportType.DELAYED_STATUS
            && order.getBoolean(ACKNOWLEDGED)
            && report.leavesQuantity() > order.getLong(LEAVES);
    storeReport(context, source, order, report);
    order.setBoolean(PROVISIONAL, report.type() == ReportType.DELAYED_STATUS && isUnconfirmed);
    // A difference that has suspended the source must not invalidate each of its statements.
    long missingQuantity = order.getLong(CUMULATIVE) - order.getLong(BOOKED);
    return !isRaised && (missingQuantity == 0 || missingQuantity == oldMissingQuantity);
  }

  /**
   * Applies the totals of an execution that is already booked. Returns false if only a statement
   * can settle the order.
   *
   * @param isFirstLiveReport whether it is a trade that trails the statement which has booked it
   */
  static boolean applyDuplicate(
      ProcessorContext context,
      Row<BookSource> source,
      OrderReport report,
      boolean isFirstLiveReport) {
    Row<OrderState> order = OrderRows.getState(context, report.orderId());
    long amendmentTimeMs = order.getLong(OrderState.AMENDMENT_TIME_MS);
    if (report.leg()) {
      // The statement could not count it for a summary that had not arrived.
      return !isFirstLiveReport || order.getLong(OrderState.SUMMARY_QUANTITY) == 0;
    }
    if (!report.hasTotals()
        || report.timeMs() < Math.max(order.getLong(REPORT_TIME_MS), amendmentTimeMs)) {
      return true;
    }
    long difference = report.cumulativeQuantity() - order.getLong(CUMULATIVE);
    boolean hasSameLeaves = report.leavesQuantity() == order.getLong(LEAVES);
    if (!isFirstLiveReport || isLate(source, order, report)) {
      // Only an amendment lowers the filled quantity.
      return (difference <= 0 && hasSameLeaves) || (difference < 0 && !report.isAmendment());
    }
    if (OrderRows.isOpen(order)) {
      if (!isSameOrder(order, report) || difference <= 0) {
        return isSameOrder(order, report);
      }
      if (difference != report.tradeQuantity()
          || difference + report.leavesQuantity() != order.getLong(LEAVES)
          || report.timeMs() == amendmentTimeMs) {
        return false;
      }
      long missingQuantity = Math.max(0, order.getLong(CUMULATIVE) - order.getLong(BOOKED));
      order.setLong(
          BOOKED, Math.max(order.getLong(BOOKED), report.cumulativeQuantity() - missingQuantity));
    } else {
      // The order may be newer than the list of orders. If not, its further reports end it again.
      if (!isSameOrder(order, report)) {
        startOrder(context, order, report);
      } else if (difference <= 0 && hasSameLeaves) {
        return true;
      }
      order.setLong(BOOKED, report.cumulativeQuantity());
      order.setBoolean(COUNTED, false);
    }
    storeReport(context, source, order, report);
    order.setBoolean(PROVISIONAL, false);
    OrderRows.saveState(context, report.orderId(), order);
    BookRows.incrementSequence(context);
    return true;
  }

  /** Returns when the order of a new trade was granted, or 0 if that is unknown. */
  static long findGrantTimeMs(ProcessorContext context, Row<BookSource> source, OrderReport trade) {
    if (trade.orderId().isEmpty()) {
      return 0;
    }
    Row<OrderState> order = OrderRows.getState(context, trade.orderId());
    long grantTimeMs = order.getLong(OrderState.GRANT_TIME_MS);
    // A statement may list an earlier order's trade with the same ids. This order's fills follow
    // the statement that let the book grant it.
    long cursorMs = source.getLong(BookSource.CURSOR_MS);
    boolean isOfEarlierOrder =
        trade.statementId() != 0
            && trade.venueOrderId() != 0
            && trade.timeMs() < grantTimeMs - TradeTimes.CLOCK_TOLERANCE_MS
            && (cursorMs == 0 || trade.timeMs() < cursorMs);
    return isOfEarlierOrder || !(trade.leg() || isSameOrder(order, trade)) ? 0 : grantTimeMs;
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

  private static void storeReport(
      ProcessorContext context, Row<BookSource> source, Row<OrderState> order, OrderReport report) {
    markCurrent(source, order, source.getLong(BookSource.STATEMENT_ID));
    applyTerms(order, report);
    OrderReplacements.applyReport(order, report);
    order.setLong(OrderState.UPDATE_TIME_MS, context.getWallTimeMs());
    order.setLong(REPORT_TIME_MS, Math.max(order.getLong(REPORT_TIME_MS), report.timeMs()));
  }

  private static boolean isCurrent(Row<BookSource> source, Row<OrderState> order) {
    return order.getLong(OrderState.STATEMENT_ID) == source.getLong(BookSource.STATEMENT_ID);
  }

  /** Returns whether the order may have changed or ended unseen. */
  private static boolean awaitsStatement(Row<BookSource> source, Row<OrderState> order) {
    return source.getBoolean(BookSource.SUSPENDED) && !isCurrent(source, order);
  }

  private static boolean isLate(Row<BookSource> source, Row<OrderState> order, OrderReport report) {
    return report.resent()
        || report.writerId() != source.getLong(BookSource.WRITER_ID)
        || (report.timeMs() != 0 && report.timeMs() < order.getLong(REPORT_TIME_MS));
  }

  /**
   * Returns whether a status that is not applied equals the stored state, or is provably older. A
   * lower filled quantity alone proves nothing, because a new order may have reused the ids.
   */
  private static boolean isSuperseded(
      ProcessorContext context,
      Row<BookSource> source,
      Row<OrderState> order,
      OrderReport status,
      boolean isLate,
      boolean isFirstInitialStatus) {
    long token = order.getLong(OrderState.REPLACEMENT_TOKEN);
    if (token != 0
        && status.type() == ReportType.STATUS
        && token == OrderReport.computeDigest(status.clientOrderId())) {
      return false;
    }
    boolean hasFewerFills = status.cumulativeQuantity() < order.getLong(CUMULATIVE);
    if (hasFewerFills && status.timeMs() != 0 && status.timeMs() < order.getLong(REPORT_TIME_MS)) {
      return true;
    }
    if (awaitsStatement(source, order) && status.leavesQuantity() > 0) {
      return false;
    }
    if (!hasFewerFills) {
      return hasSameTerms(order, status);
    }
    // No other order has the ids of a working one, and a new one starts without fills.
    if (order.getLong(LEAVES) > 0
        || status.leavesQuantity() == 0
        || (status.cumulativeQuantity() > 0 && !isLate)) {
      return true;
    }
    // Fills may overtake an acknowledgement that is still outstanding, and cannot have been lost.
    long grantTimeMs = order.getLong(OrderState.GRANT_TIME_MS);
    return isFirstInitialStatus
        && status.leavesQuantity() == order.getLong(CUMULATIVE)
        && grantTimeMs > source.getLong(BookSource.SUSPEND_TIME_MS)
        && context.getWallTimeMs() - grantTimeMs <= TradeTimes.CLOCK_TOLERANCE_MS;
  }

  private static boolean hasOtherClientId(Row<OrderState> order, OrderReport report) {
    return !report.clientOrderId().isEmpty()
        && order.getLength(OrderState.CLIENT_ORDER_ID) > 0
        && !order.getString(OrderState.CLIENT_ORDER_ID).equals(report.clientOrderId());
  }

  private static boolean applyRejection(ProcessorContext context, Row<OrderState> order) {
    if (OrderRecord.mayAwaitRecord(context, order)) {
      OrderRecord.storeEarlyClose(context, order);
    }
    boolean isWorking =
        order.getBoolean(ACKNOWLEDGED) && OrderReplacements.getHeldQuantity(order) > 0;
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
        && Math.absExact(report.orderPrice()) <= order.getLong(OrderState.PRICE)
        && !hasOtherClientId(order, report);
  }
}
