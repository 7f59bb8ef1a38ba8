package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/**
 * The orders of a book without a limit row. They have no reservation, so their states are in {@link
 * OrderState#CLOSED_TABLE} even while they are working.
 */
final class UnreservedOrders {
  private UnreservedOrders() {}

  /**
   * Sets {@link BookValuation#outdated}, which only orders do. Until {@code order} has ended, that
   * table also has an empty row with the key {@code orderId}. Neither expires.
   */
  static void recordOrder(ProcessorContext context, CharSequence orderId, Row<OrderState> order) {
    if (order.getInt(OrderState.SIDE) == 0) {
      return;
    }
    BookValuation.resetRow(context, true);
    Row<BookValuation> marker = context.getRow(BookValuation.TABLE, orderId);
    if (order.getLong(OrderState.LEAVES) > 0
        || order.getLong(OrderState.BOOKED) != order.getLong(OrderState.CUMULATIVE)) {
      marker.clear();
    } else if (marker.exists()) {
      marker.delete();
    }
  }

  /**
   * Sets {@code hasOrders} in a new limit row, and {@code halted} if an order has not ended. The
   * caller must then reset the {@link BookValuation} row.
   */
  static void applyToNewLimit(ProcessorContext context, Row<BookLimit> limit) {
    Row<BookValuation> valuation = BookValuation.getRow(context);
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    if (valuation.getBoolean(BookValuation.OUTDATED)) {
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
      valuation.delete(); // Leaves only the rows of orders.
      if (context.hasRows(BookValuation.TABLE)) {
        limit.setBoolean(BookLimit.HALTED, true);
      }
    } else if (exposure.exists()
        && !exposure.getBoolean(BookExposure.UNTRADED)
        && context.hasRows(OrderState.CLOSED_TABLE)) {
      // Earlier releases stored only the order's state.
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
    }
  }
}
