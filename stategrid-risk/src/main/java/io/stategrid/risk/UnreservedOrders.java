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
   * Sets {@link BookValuation#outdated}, which only orders do. Unlike {@code order}, it never
   * expires.
   */
  static void recordOrder(ProcessorContext context, Row<OrderState> order) {
    if (order.getInt(OrderState.SIDE) != 0) {
      BookValuation.resetRow(context, true);
    }
  }

  /** Sets {@code hasOrders} in a new limit row, and {@code halted} if an order has not ended. */
  static void applyToNewLimit(ProcessorContext context, Row<BookLimit> limit) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    if (BookValuation.getRow(context).getBoolean(BookValuation.OUTDATED)) {
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
    } else if (!exposure.exists() || exposure.getBoolean(BookExposure.UNTRADED)) {
      return;
    }
    context.forEachRow(
        OrderState.CLOSED_TABLE,
        order -> {
          if (order.getInt(OrderState.SIDE) != 0) {
            // Earlier releases stored only the order's state.
            limit.setBoolean(BookLimit.HAS_ORDERS, true);
          }
          if (order.getLong(OrderState.LEAVES) > 0
              || order.getLong(OrderState.BOOKED) != order.getLong(OrderState.CUMULATIVE)) {
            limit.setBoolean(BookLimit.HALTED, true);
          }
        });
  }
}
