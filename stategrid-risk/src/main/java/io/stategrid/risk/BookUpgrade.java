package io.stategrid.risk;

import static io.stategrid.risk.BookLimit.HAS_ORDERS;
import static io.stategrid.risk.BookLimit.STAGE;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.risk.BookLimit.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Rebuilds a book's open amounts from its orders, if an earlier release has stored the book or if
 * the orders precede its limit.
 */
final class BookUpgrade {
  // Both keep an update well within Limits.MAX_UPDATE_LENGTH.
  private static final int MAX_DELETED_ROW_COUNT = 128;
  private static final int MAX_VALUED_ORDER_COUNT = 8;

  private BookUpgrade() {}

  /** Returns whether the open amounts are valid. It upgrades a stored book without orders. */
  static boolean hasValidAmounts(ProcessorContext context, Row<BookLimit> limit) {
    Stage stage = limit.getEnum(STAGE);
    if (stage != Stage.UNCHECKED) {
      return stage != Stage.REBUILDING;
    }
    // f50aa4d8 wrote the valuation row once it had decided hasOrders.
    boolean isUndecided =
        limit.getLong(BookLimit.SEQUENCE) > 0 && !BookValuation.getRow(context).exists();
    if (limit.getBoolean(HAS_ORDERS)
        || OpenAmounts.hasOpenAmount(limit)
        || (isUndecided && context.hasRows(TradeProcessors.READ_ONLY_TABLE))) {
      return false;
    }
    limit.setEnum(STAGE, isUndecided ? Stage.ORDERS_UNKNOWN : Stage.CURRENT);
    return true;
  }

  /** Returns whether a changed order must be added to the open amounts. */
  static boolean isValuingOrders(ProcessorContext context, Row<BookLimit> limit) {
    return limit.exists()
        && (limit.getEnum(STAGE) == Stage.REBUILDING || hasValidAmounts(context, limit));
  }

  /** Completes a new limit row, and suspends the book's sources. */
  static void initializeLimit(ProcessorContext context, Row<BookLimit> limit) {
    limit.setBoolean(BookLimit.HAS_KNOWN_HISTORY, !hasUnknownExecutions(context));
    limit.setEnum(STAGE, Stage.REBUILDING);
    resetAmounts(context, limit);
    BookSources.suspendAllSources(context, 0);
    if (BookValuation.getHaltRow(context).exists()) {
      BookValuation.getHaltRow(context).delete();
      limit.setBoolean(BookLimit.HALTED, true);
    }
    SortedSet<String> orderIds = listUnvaluedOrders(context);
    List<String> names = orderIds.isEmpty() ? List.of() : BookSources.listNames(context);
    orderIds.stream()
        .filter(id -> !StringKeys.isGatewayId(id) || !BookSources.findOwner(names, id).isEmpty())
        .limit(MAX_VALUED_ORDER_COUNT)
        .forEach(id -> OrderRows.saveState(context, id, OrderRows.getState(context, id)));
    if (BookValuation.getRow(context).getBoolean(BookValuation.OUTDATED)) {
      limit.setBoolean(HAS_ORDERS, true);
      haltIfOrderIsLost(context, limit);
    }
    if (orderIds.isEmpty() || listUnvaluedOrders(context).isEmpty()) {
      // Once its ids have expired, a trade no longer shows whether it filled an order.
      boolean isUndecided =
          !limit.getBoolean(HAS_ORDERS)
              && BookRows.mayHaveTrades(context)
              && !BookValuation.getRow(context).exists()
              && !context.hasRows(PositionProcessors.READ_ONLY_TABLE)
              && !context.hasRows(TradeProcessors.READ_ONLY_TABLE);
      limit.setEnum(STAGE, isUndecided ? Stage.ORDERS_UNKNOWN : Stage.CURRENT);
    }
  }

  /** Returns whether an earlier release may have booked or imported executions of a new source. */
  static boolean isUpgraded(ProcessorContext context) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    return limit.exists()
        ? !limit.getBoolean(BookLimit.HAS_KNOWN_HISTORY)
        : hasUnknownExecutions(context);
  }

  /** Deletes some of an earlier release's totals, and returns whether none is left. */
  static boolean deleteStoredTotals(ProcessorContext context) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (!limit.exists() || isValuingOrders(context, limit)) {
      return true;
    }
    GrossAmounts.discardAmount(BookRows.getExposureRow(context));
    // A tick reads the levels through the totals, so those are deleted first.
    if (deleteRows(context, OrderTotals.TABLE) || deleteRows(context, PriceLevels.TABLE)) {
      return false;
    }
    resetAmounts(context, limit);
    limit.setBoolean(HAS_ORDERS, true);
    limit.setEnum(STAGE, Stage.REBUILDING);
    return true;
  }

  /** Returns why the book stays unreconciled, or "". */
  static String finishRebuild(ProcessorContext context, boolean hasOrders) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    SortedSet<String> orderIds = listUnvaluedOrders(context);
    if (!orderIds.isEmpty()) {
      return "orderId=" + orderIds.first() + " needs a statement of its source";
    }
    if (limit.exists()) {
      limit.setEnum(STAGE, Stage.CURRENT);
      limit.setBoolean(HAS_ORDERS, hasOrders || limit.getBoolean(HAS_ORDERS));
      BookRows.incrementSequence(context);
    }
    return "";
  }

  /** Returns the orders that the open amounts of a {@link Stage#REBUILDING} book still lack. */
  static SortedSet<String> listUnvaluedOrders(ProcessorContext context) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    SortedSet<String> orderIds = new TreeSet<>();
    if (limit.getEnum(STAGE) != Stage.REBUILDING) {
      return orderIds;
    }
    context.forEachRow(OpenOrder.TABLE, order -> orderIds.add(order.getStringKey()));
    context.forEachRow(
        OrderState.OPEN_TABLE,
        order -> {
          if (order.getBoolean(OrderState.VALUED)) {
            orderIds.remove(order.getStringKey());
          }
        });
    if (orderIds.isEmpty() && ClusterUpgrade.mayHaveOldOrders(context)) {
      // Earlier releases stored the working orders of a book without a limit as closed.
      context.forEachRow(
          OrderState.CLOSED_TABLE,
          order -> {
            if (order.getInt(OrderState.SIDE) != 0) {
              limit.setBoolean(HAS_ORDERS, true);
            }
            if (order.getLong(OrderState.LEAVES) > 0
                || order.getLong(OrderState.BOOKED) != order.getLong(OrderState.CUMULATIVE)) {
              orderIds.add(order.getStringKey());
            }
          });
    }
    return orderIds;
  }

  private static boolean hasUnknownExecutions(ProcessorContext context) {
    return BookRows.mayHaveTrades(context)
        && !context.getRow(BookSources.Lease.TABLE, BookSources.Lease.KEY).exists();
  }

  /** f50aa4d8 stored the id of a working order for good, but its state only for 7 days. */
  private static void haltIfOrderIsLost(ProcessorContext context, Row<BookLimit> limit) {
    List<String> names = BookSources.listNames(context);
    context.forEachRow(
        BookValuation.TABLE,
        row -> {
          if (row.hasStringKey()
              && BookSources.findOwner(names, row.getStringKey()).isEmpty()
              && !limit.getBoolean(BookLimit.HALTED)
              && !OrderRows.getState(context, row.getStringKey()).exists()) {
            limit.setBoolean(BookLimit.HALTED, true);
          }
        });
  }

  private static void resetAmounts(ProcessorContext context, Row<BookLimit> limit) {
    limit.setLong(BookLimit.OPEN_BUY_AMOUNT, 0);
    limit.setLong(BookLimit.OPEN_SELL_AMOUNT, 0);
    limit.setInt(
        BookLimit.UNRECONCILED_ORDER_COUNT, BookSources.getSuspension(context).exists() ? 1 : 0);
  }

  /** Returns whether the table had any row. */
  private static <T> boolean deleteRows(ProcessorContext context, Table<T> table) {
    List<Row<T>> rows = new ArrayList<>();
    context.forEachRow(table, rows::add);
    for (Row<T> row : rows.subList(0, Math.min(rows.size(), MAX_DELETED_ROW_COUNT))) {
      (row.hasStringKey()
              ? context.getRow(table, row.getStringKey())
              : context.getRow(table, row.getLongKey()))
          .delete();
    }
    return !rows.isEmpty();
  }
}
