package io.stategrid.risk;

import static io.stategrid.risk.OrderState.AMENDMENT_TIME_MS;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.LISTED_STATEMENT_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Makes the orders of a source equal to those of its statement. */
final class StatementOrders {
  /** Leaves room for the other components of a {@link SourceState}. */
  private static final int MAX_ID_LIST_LENGTH = Limits.MAX_RESULT_LENGTH - 128;

  private StatementOrders() {}

  static void applyListedOrder(
      ProcessorContext context, Row<BookSource> source, Row<OrderState> order, OrderReport entry) {
    long statementId = entry.statementId();
    if (order.getLong(LISTED_STATEMENT_ID) >= statementId) {
      return;
    }
    boolean isFile = source.getLong(BookSource.FILE_TIME_MS) != 0;
    boolean isSameOrder = ReportedOrders.isSameOrder(order, entry);
    // A delayed status can be older than reports that were lost.
    boolean isProvisional =
        order.getBoolean(OrderState.PROVISIONAL)
            && order.getLong(OrderState.STATEMENT_ID) == statementId
            && isSameOrder
            && !isFile;
    if (isCurrent(source, order, statementId) && !isProvisional) {
      if (BookSources.checkStatement(source, statementId) != RiskStatus.APPLIED) {
        return;
      }
      // Two orders may have had this id, or a delayed status may be older than a file.
      if (!isSameOrder
          || (order.getBoolean(OrderState.PROVISIONAL) && exceedsOrder(entry, order))) {
        invalidateStatement(context, source, statementId);
        return;
      }
      markListed(order, entry);
      if (endsReplacement(source, order, entry) && followsGrants(source)) {
        settleReplacement(context, source, order, entry);
      }
      return;
    }
    if (!isSameOrder) {
      ReportedOrders.startOrder(context, order, entry);
    }
    ReportedOrders.markCurrent(source, order, statementId);
    if (!isSameOrder) {
      order.setLong(OrderState.UPDATE_TIME_MS, 0); // No live report has shown it.
    }
    boolean hasNewAmendment = isSameOrder && entry.timeMs() > order.getLong(AMENDMENT_TIME_MS);
    markListed(order, entry);
    order.setBoolean(OrderState.PROVISIONAL, false);
    boolean endsReplacement = endsReplacement(source, order, entry);
    ReportedOrders.applyTerms(order, entry);
    if (endsReplacement) {
      OrderReplacements.applyReport(order, entry);
      OrderReplacements.clearReplacement(order);
    }
    SpreadLegs.settleSummaries(context, entry.orderId(), order);
    SpreadLegs.addReport(context, order, entry, 0);
    if (hasNewAmendment && !isFile && order.getLong(CUMULATIVE) > order.getLong(BOOKED)) {
      // The entry may precede it, and lack the quantity that it has returned.
      invalidateStatement(context, source, statementId);
    }
    acceptDifference(order);
  }

  /**
   * Counts what a statement's execution has booked. The list of orders, or a newer live report,
   * sets the reservation.
   */
  static void addExecution(
      ProcessorContext context,
      Row<BookSource> source,
      Row<OrderState> order,
      OrderReport entry,
      long quantityChange) {
    if (quantityChange == 0 || entry.leg() || !ReportedOrders.isSameOrder(order, entry)) {
      return;
    }
    // The totals stay those of the live reports, whose next one may be of this execution.
    OpenAmounts.addValue(order, BOOKED, quantityChange * entry.getSide());
    if (entry.isAmendment()) {
      order.setBoolean(COUNTED, false); // Any of the order's totals may precede it.
      if (isCurrent(source, order, entry.statementId())
          && entry.timeMs() >= order.getLong(OrderState.REPORT_TIME_MS)) {
        invalidateStatement(context, source, entry.statementId());
      }
    }
  }

  /** Releases an order that the statement has omitted, and returns whether it did. */
  static boolean settleOrder(ProcessorContext context, Row<BookSource> source, SourceStep step) {
    String orderId = step.orderId();
    Row<OrderState> order = OrderRows.getState(context, orderId);
    boolean isReleased = false;
    if (BookSources.isOwner(context, step.source(), orderId)) {
      if (isAmbiguous(source, order)) {
        invalidateStatement(context, source, step.statementId());
        return false;
      }
      if (hasOmittedReplacement(source, order)) {
        OrderReplacements.clearReplacement(order);
      }
      if (!isCurrent(source, order)) {
        isReleased = order.getLong(LEAVES) > 0;
        ReportedOrders.markCurrent(source, order, step.statementId());
        boolean keepsReplacement = mayAwaitReplacement(source, order);
        order.setLong(LEAVES, 0);
        if (!keepsReplacement) {
          OrderReplacements.clearReplacement(order);
        }
        if (hasAcceptableDifference(order)) {
          order.setLong(CUMULATIVE, Math.max(0, order.getLong(BOOKED)));
        }
        SpreadLegs.settleSummaries(context, orderId, order);
      } else if (awaitsLegsWithoutTimeout(order)) {
        SpreadLegs.settleSummaries(context, orderId, order);
      }
      acceptDifference(order);
      LegReservations.clearAmendments(context, orderId);
    }
    OrderRows.saveState(context, orderId, order);
    return isReleased;
  }

  /**
   * Returns some of the orders that {@link #settleOrder} would change; none only if none is left.
   */
  static List<String> listUnsettledOrders(ProcessorContext context, String sourceName) {
    List<String> names = BookSources.listNames(context);
    SortedSet<String> orderIds = BookUpgrade.listUnvaluedOrders(context);
    orderIds.removeIf(
        id -> StringKeys.isGatewayId(id) && BookSources.findOwner(names, id).isEmpty());
    if (!sourceName.isEmpty()) {
      Row<BookSource> source = context.getRow(BookSource.TABLE, sourceName);
      LegReservations.listAmendedOrders(context).stream()
          .filter(id -> BookSources.findOwner(names, id).equals(sourceName))
          .forEach(orderIds::add);
      context.forEachRow(
          OrderState.OPEN_TABLE,
          order -> {
            if ((!isCurrent(source, order)
                    || hasAcceptableDifference(order)
                    || hasOmittedReplacement(source, order)
                    || isAmbiguous(source, order)
                    || awaitsLegsWithoutTimeout(order))
                && BookSources.findOwner(names, order.getStringKey()).equals(sourceName)) {
              orderIds.add(order.getStringKey());
            }
          });
    }
    return selectBatch(orderIds);
  }

  /** Returns the next ids of the source's orders that have ended since a file's time. */
  static List<String> listEndedOrders(
      ProcessorContext context, Row<BookSource> source, SourceStep step) {
    List<String> names = BookSources.listNames(context);
    SortedSet<String> orderIds = new TreeSet<>();
    context.forEachRow(
        OrderState.CLOSED_TABLE,
        order -> {
          if (followsFile(source, order, step.timeMs())
              && order.getStringKey().compareTo(step.orderId()) > 0
              && BookSources.findOwner(names, order.getStringKey()).equals(step.source())) {
            orderIds.add(order.getStringKey());
          }
        });
    return selectBatch(orderIds);
  }

  private static List<String> selectBatch(SortedSet<String> orderIds) {
    List<String> batch = new ArrayList<>();
    int length = 0;
    for (String orderId : orderIds) {
      length += orderId.getBytes(UTF_8).length + 1;
      if (length > MAX_ID_LIST_LENGTH) {
        break;
      }
      batch.add(orderId);
    }
    return batch;
  }

  /** Describes an order of the source whose trades the statement lacks, or returns "". */
  static String describeDifference(ProcessorContext context, String sourceName) {
    if (BookRows.getLimitRow(context).getInt(BookLimit.UNRECONCILED_ORDER_COUNT) == 1) {
      return ""; // That is the suspension itself.
    }
    List<String> names = BookSources.listNames(context);
    SortedSet<String> differences = new TreeSet<>();
    context.forEachRow(
        OrderState.OPEN_TABLE,
        order -> {
          if (order.getLong(BOOKED) != order.getLong(CUMULATIVE)
              && BookSources.findOwner(names, order.getStringKey()).equals(sourceName)) {
            differences.add(
                "orderId=%s has cumulativeQuantity=%d, but its executions add up to %d"
                    .formatted(
                        order.getStringKey(), order.getLong(CUMULATIVE), order.getLong(BOOKED)));
          }
        });
    return differences.isEmpty() ? "" : differences.first();
  }

  /** Describes an order that stays reserved although the statement omits it, or returns "". */
  static String describeKeptOrder(ProcessorContext context, Row<BookSource> source) {
    SortedSet<String> orderIds = new TreeSet<>();
    if (source.getBoolean(BookSource.UPGRADED)) {
      context.forEachRow(
          OrderState.OPEN_TABLE,
          order -> {
            if (mayBelongToOtherSession(source, order)
                && BookSources.isOwner(context, source.getStringKey(), order.getStringKey())) {
              orderIds.add(order.getStringKey());
            }
          });
    }
    return orderIds.isEmpty()
        ? ""
        : "orderCount=%d of release 0.1, such as orderId=%s, may belong to a session with a longer name; start that session, or run close-order"
            .formatted(orderIds.size(), orderIds.first());
  }

  /**
   * Leaves the book to a statement or a file that is produced later, unless this one is complete.
   */
  static void invalidateStatement(
      ProcessorContext context, Row<BookSource> source, long statementId) {
    if (source.getBoolean(BookSource.SUSPENDED)
        && source.getLong(BookSource.BEGUN_STATEMENT_ID) == statementId) {
      BookSources.suspendSource(context, source, context.getWallTimeMs() + 1);
    }
  }

  /** A file cannot show a replacement as pending, so it ends only one that its entry covers. */
  private static boolean endsReplacement(
      Row<BookSource> source, Row<OrderState> order, OrderReport entry) {
    long price = Math.max(order.getLong(OrderState.PRICE), Math.absExact(entry.orderPrice()));
    return entry.type() != ReportType.DELAYED_STATUS
        && (source.getLong(BookSource.FILE_TIME_MS) == 0
            || (OrderReplacements.getHeldPrice(order) <= price
                && order.getLong(OrderState.REPLACEMENT_QUANTITY) - entry.cumulativeQuantity()
                    <= entry.leavesQuantity()));
  }

  /** A file also omits an order that was filled just before, and whose replacement is pending. */
  private static boolean mayAwaitReplacement(Row<BookSource> source, Row<OrderState> order) {
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    return fileTimeMs != 0
        && (!order.getBoolean(COUNTED)
            || order.getLong(BOOKED) - order.getLong(CUMULATIVE) >= order.getLong(LEAVES))
        && order.getLong(OrderState.UPDATE_TIME_MS) > fileTimeMs - TradeTimes.CLOCK_TOLERANCE_MS;
  }

  /** The legs that a summary awaits may have preceded it, while its order was unknown. */
  private static boolean awaitsLegsWithoutTimeout(Row<OrderState> order) {
    return order.getInt(OrderState.MISSING_LEG_COUNT) > 0
        && !order.getBoolean(OrderState.LEGS_OVERDUE);
  }

  private static boolean exceedsOrder(OrderReport entry, Row<OrderState> order) {
    long difference = entry.cumulativeQuantity() - order.getLong(CUMULATIVE);
    return difference > 0 || difference + entry.leavesQuantity() > order.getLong(LEAVES);
  }

  /** Returns whether the statement follows each reservation of an order or a replacement. */
  private static boolean followsGrants(Row<BookSource> source) {
    return source.getLong(BookSource.FILE_TIME_MS) == 0 || !source.getBoolean(BookSource.RESUMED);
  }

  private static void markListed(Row<OrderState> order, OrderReport entry) {
    order.setLong(LISTED_STATEMENT_ID, entry.statementId());
    order.setLong(AMENDMENT_TIME_MS, Math.max(order.getLong(AMENDMENT_TIME_MS), entry.timeMs()));
  }

  /** Either the order has ended unseen, or a newer one with its ids has been acknowledged. */
  private static boolean isAmbiguous(Row<BookSource> source, Row<OrderState> order) {
    return order.getBoolean(OrderState.PROVISIONAL)
        && order.getBoolean(OrderState.RESERVED)
        && isCurrent(source, order)
        && isOmitted(source, order)
        && followsGrants(source);
  }

  private static boolean isOmitted(Row<BookSource> source, Row<OrderState> order) {
    return order.getLong(LISTED_STATEMENT_ID) != source.getLong(BookSource.STATEMENT_ID);
  }

  private static boolean isCurrent(Row<BookSource> source, Row<OrderState> order) {
    return isCurrent(source, order, source.getLong(BookSource.STATEMENT_ID))
        || mayBelongToOtherSession(source, order);
  }

  /**
   * Release 0.1 stored the order {@code a} of the session {@code S/DESK} under the same key as the
   * order {@code DESK/a} of {@code S}, and without a state. No statement of {@code S} shows its
   * end.
   */
  private static boolean mayBelongToOtherSession(Row<BookSource> source, Row<OrderState> order) {
    return source.getBoolean(BookSource.UPGRADED)
        && order.getLong(OrderState.STATEMENT_ID) == 0
        && order.getLong(OrderState.UPDATE_TIME_MS) == 0
        && !order.getBoolean(COUNTED)
        && !order.getBoolean(OrderState.ACKNOWLEDGED)
        && StringKeys.isGatewayId(order.getStringKey())
        && order.getStringKey().indexOf('/', source.getStringKey().length() + 1) >= 0;
  }

  /** Returns whether the stored order is at least as new as the statement, or will follow it. */
  private static boolean isCurrent(
      Row<BookSource> source, Row<OrderState> order, long statementId) {
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    return order.getLong(OrderState.STATEMENT_ID) >= statementId
        || (fileTimeMs != 0 && followsFile(source, order, fileTimeMs));
  }

  /**
   * The file's time may be from the cluster's clock or from the venue's. An order that has changed
   * since the last suspension has lost no report since, so it is kept unless both clocks agree.
   */
  private static boolean followsFile(
      Row<BookSource> source, Row<OrderState> order, long fileTimeMs) {
    long updateTimeMs = order.getLong(OrderState.UPDATE_TIME_MS);
    long reportTimeMs = order.getLong(OrderState.REPORT_TIME_MS);
    // The venue's times may have whole seconds.
    long latestReportTimeMs = reportTimeMs + (reportTimeMs % 1000 == 0 ? 999 : 0);
    return updateTimeMs > fileTimeMs
        || (updateTimeMs > source.getLong(BookSource.SUSPEND_TIME_MS)
            && updateTimeMs > fileTimeMs - TradeTimes.CLOCK_TOLERANCE_MS
            && (reportTimeMs == 0
                || latestReportTimeMs >= fileTimeMs
                || (order.getLong(OrderState.REPLACEMENT_TOKEN) != 0
                    && source.getBoolean(BookSource.RESUMED))));
  }

  /** Ends the replacement of an order with a live report, which is listed as not pending. */
  private static void settleReplacement(
      ProcessorContext context, Row<BookSource> source, Row<OrderState> order, OrderReport entry) {
    if (order.getLong(OrderState.REPLACEMENT_TOKEN) == 0) {
      return;
    }
    long cumulativeQuantity = order.getLong(CUMULATIVE);
    long leavesQuantity = order.getLong(LEAVES);
    if (entry.cumulativeQuantity() - cumulativeQuantity > leavesQuantity - entry.leavesQuantity()) {
      // Its confirmation may be in transit.
      invalidateStatement(context, source, entry.statementId());
      return;
    }
    ReportedOrders.applyTerms(order, entry);
    OrderReplacements.applyReport(order, entry);
    OrderReplacements.clearReplacement(order);
    order.setLong(CUMULATIVE, cumulativeQuantity);
    order.setLong(LEAVES, leavesQuantity);
  }

  /** A venue lists each order whose replacement is pending. */
  private static boolean hasOmittedReplacement(Row<BookSource> source, Row<OrderState> order) {
    return order.getLong(OrderState.REPLACEMENT_TOKEN) != 0
        && followsGrants(source)
        && isOmitted(source, order)
        && !mayAwaitReplacement(source, order);
  }

  /**
   * Only an order that was stored before its first fill proves that a trade is missing. Executions
   * are listed after orders, so they can exceed an order's listed total.
   */
  private static boolean hasAcceptableDifference(Row<OrderState> order) {
    long missingQuantity = order.getLong(CUMULATIVE) - order.getLong(BOOKED);
    return missingQuantity < 0
        || (missingQuantity > 0
            && !(order.getBoolean(OrderState.RESERVED) && order.getBoolean(COUNTED)));
  }

  private static void acceptDifference(Row<OrderState> order) {
    if (hasAcceptableDifference(order)) {
      order.setLong(BOOKED, order.getLong(CUMULATIVE));
      order.setBoolean(COUNTED, false);
    }
  }
}
