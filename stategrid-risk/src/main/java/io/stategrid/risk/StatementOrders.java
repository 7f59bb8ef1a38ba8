package io.stategrid.risk;

import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.LEAVES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Makes the orders of a source equal to those of its statement. */
final class StatementOrders {
  /** Leaves room for the other components of a {@link SourceState}. */
  private static final int MAX_ID_LIST_LENGTH = Limits.MAX_RESULT_LENGTH - 128;

  private StatementOrders() {}

  static void applyListedOrder(
      ProcessorContext context, Row<BookSource> source, Row<OrderState> order, OrderReport entry) {
    if (isCurrent(source, order) || order.getLong(OrderState.STATEMENT_ID) >= entry.statementId()) {
      return;
    }
    if (!ReportedOrders.isSameOrder(order, entry)) {
      ReportedOrders.startOrder(context, order, entry);
    }
    ReportedOrders.markCurrent(source, order, entry.statementId());
    ReportedOrders.applyTerms(order, entry);
    if (entry.type() != ReportType.DELAYED_STATUS) {
      OrderReplacements.applyReport(order, entry);
      OrderReplacements.clearReplacement(order);
    }
    SpreadLegs.releaseSummaries(context, entry.orderId(), order);
    SpreadLegs.addReport(context, order, entry, 0);
    acceptDifference(order);
  }

  /** Counts an execution that only the statement has. Its list of orders sets the reservation. */
  static void addExecution(Row<OrderState> order, OrderReport entry, long quantityChange) {
    if (entry.leg() || !ReportedOrders.isSameOrder(order, entry)) {
      return;
    }
    long leavesQuantity = order.getLong(LEAVES);
    OrderRows.addUnreportedQuantity(order, quantityChange);
    order.setLong(LEAVES, leavesQuantity);
    if (entry.isAmendment()) {
      order.setBoolean(COUNTED, false); // It may be newer than the list of orders.
    }
  }

  /** Releases an order that the statement has omitted, and returns whether it did. */
  static boolean settleOrder(ProcessorContext context, Row<BookSource> source, SourceStep step) {
    String orderId = step.orderId();
    Row<OrderState> order = OrderRows.getState(context, orderId);
    boolean isReleased = false;
    if (BookSources.findOwner(BookSources.listNames(context), orderId).equals(step.source())) {
      if (!isCurrent(source, order)) {
        isReleased = order.getLong(LEAVES) > 0;
        ReportedOrders.markCurrent(source, order, step.statementId());
        OrderRows.endOrder(order);
        SpreadLegs.releaseSummaries(context, orderId, order);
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
      Set<String> amendedIds = LegReservations.listAmendedOrders(context);
      context.forEachRow(
          OrderState.OPEN_TABLE,
          order -> {
            if ((!isCurrent(source, order)
                    || hasAcceptableDifference(order)
                    || amendedIds.contains(order.getStringKey()))
                && BookSources.findOwner(names, order.getStringKey()).equals(sourceName)) {
              orderIds.add(order.getStringKey());
            }
          });
    }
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

  /** Returns whether the stored order is at least as new as the statement. */
  private static boolean isCurrent(Row<BookSource> source, Row<OrderState> order) {
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    return order.getLong(OrderState.STATEMENT_ID) == source.getLong(BookSource.STATEMENT_ID)
        || (fileTimeMs != 0 && order.getLong(OrderState.UPDATE_TIME_MS) > fileTimeMs);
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
