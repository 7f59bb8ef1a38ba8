package io.stategrid.risk;

import static io.stategrid.risk.OrderState.ACKNOWLEDGED;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.FIXED_VALUE;
import static io.stategrid.risk.OrderState.INSTRUMENT;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.PRICE;
import static io.stategrid.risk.OrderState.RESERVED;
import static io.stategrid.risk.OrderState.SIDE;
import static io.stategrid.risk.OrderState.TRADE_DAY;
import static io.stategrid.risk.OrderState.UNRECONCILED;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/**
 * The rows of one order. A processor gets its {@link OrderState}, changes it, and saves it, which
 * derives the {@link OpenOrder} row and the book's totals.
 */
final class OrderRows {
  private OrderRows() {}

  /** Returns the order's state, which is absent if the order is unknown. */
  static Row<OrderState> getState(ProcessorContext context, CharSequence orderId) {
    Row<OpenOrder> reservation = context.getRow(OpenOrder.TABLE, orderId);
    if (!reservation.exists()) {
      return context.getRow(OrderState.CLOSED_TABLE, orderId);
    }
    Row<OrderState> order = context.getRow(OrderState.OPEN_TABLE, orderId);
    if (!order.exists()) {
      // Data from before order states existed.
      long quantity = reservation.getLong(OpenOrder.QUANTITY);
      order.setLong(INSTRUMENT, reservation.getLong(OpenOrder.INSTRUMENT));
      order.setInt(SIDE, Long.signum(quantity));
      order.setLong(PRICE, reservation.getLong(OpenOrder.PRICE));
      order.setLong(LEAVES, Math.abs(quantity));
      order.setBoolean(RESERVED, true);
      order.setBoolean(FIXED_VALUE, true);
    }
    return order;
  }

  static boolean isOpen(Row<OrderState> order) {
    return order.getTable().getId() == OrderState.OPEN_TABLE.getId();
  }

  /** Describes an order that has no trades yet, and values it at its price or at the mark. */
  static void initializeState(
      ProcessorContext context, Row<OrderState> order, long instrument, boolean isBuy, long price) {
    long markPrice = context.getRow(Position.TABLE, instrument).getLong(Position.MARK_PRICE);
    order.setLong(INSTRUMENT, instrument);
    order.setInt(SIDE, isBuy ? 1 : -1);
    // A price of 0 would hide the order from OpenAmounts.hasOpenAmount.
    order.setLong(PRICE, Math.max(1, Math.max(Math.absExact(price), Math.absExact(markPrice))));
    order.setLong(OrderState.LIMIT_PRICE, price);
    order.setBoolean(COUNTED, true);
  }

  /** Replaces the limit price of a known order. Its reserved price never falls. */
  static void changePrice(Row<OrderState> order, long price) {
    order.setLong(PRICE, Math.max(order.getLong(PRICE), Math.absExact(price)));
    order.setLong(OrderState.LIMIT_PRICE, price);
  }

  /** Records the average price of what is booked, or 0 if it is unknown. */
  static void setAveragePrice(Row<OrderState> order, long price) {
    order.setLong(OrderState.AVERAGE_PRICE, price);
    order.setBoolean(OrderState.PRICE_MISMATCH, false);
  }

  /**
   * Adds a change of the position, in {@code signedQuantity}, for which the venue gave no totals.
   * It first closes a difference to the reported quantity; the venue's totals follow the rest.
   */
  static void addUnreportedQuantity(Row<OrderState> order, long signedQuantity) {
    long quantity = Math.multiplyExact(signedQuantity, order.getInt(SIDE));
    long cumulativeQuantity = order.getLong(CUMULATIVE);
    long missingQuantity = Math.subtractExact(cumulativeQuantity, order.getLong(BOOKED));
    long remainder =
        quantity - Math.clamp(missingQuantity, Math.min(0, quantity), Math.max(0, quantity));
    order.setLong(BOOKED, Math.addExact(order.getLong(BOOKED), quantity));
    order.setLong(CUMULATIVE, Math.addExact(cumulativeQuantity, remainder));
    order.setLong(LEAVES, Math.max(0, order.getLong(LEAVES) - Math.max(0, remainder)));
    setAveragePrice(order, 0);
  }

  /**
   * Reserves what can still be filled and what is filled but not booked. Returns whether the limit
   * row changed. {@code order} is invalid afterwards.
   */
  static boolean saveState(ProcessorContext context, CharSequence orderId, Row<OrderState> order) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (!limit.exists()) {
      // A write would create the book, with a limit of 0.
      UnreservedOrders.recordOrder(context, orderId, order);
      return false;
    }
    long missingQuantity = Math.subtractExact(order.getLong(CUMULATIVE), order.getLong(BOOKED));
    long reservedQuantity =
        Math.addExact(
            order.getLong(LEAVES),
            Math.addExact(
                Math.max(0, missingQuantity), order.getLong(OrderState.SUMMARY_QUANTITY)));
    if (order.getInt(OrderState.MISSING_LEG_COUNT) <= 0) {
      order.setBoolean(OrderState.LEGS_OVERDUE, false);
    }
    boolean isUnreconciled =
        missingQuantity != 0
            || order.getBoolean(OrderState.PRICE_MISMATCH)
            || order.getBoolean(OrderState.LEGS_OVERDUE);
    boolean isOpen = reservedQuantity != 0 || isUnreconciled;
    boolean isFirstOrder = order.getInt(SIDE) != 0 && !limit.getBoolean(BookLimit.HAS_ORDERS);
    if (isFirstOrder) {
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
    }
    if (!isOpen && !isOpen(order)) {
      return isFirstOrder;
    }
    if (isUnreconciled != order.getBoolean(UNRECONCILED)) {
      order.setBoolean(UNRECONCILED, isUnreconciled);
      limit.setInt(
          BookLimit.UNRECONCILED_ORDER_COUNT,
          limit.getInt(BookLimit.UNRECONCILED_ORDER_COUNT) + (isUnreconciled ? 1 : -1));
    }
    Row<OpenOrder> reservation = context.getRow(OpenOrder.TABLE, orderId);
    replaceReservation(context, order, reservation, reservedQuantity * order.getInt(SIDE));
    if (isOpen) {
      reservation.setLong(OpenOrder.INSTRUMENT, order.getLong(INSTRUMENT));
      reservation.setLong(OpenOrder.QUANTITY, reservedQuantity * order.getInt(SIDE));
      reservation.setLong(OpenOrder.PRICE, order.getLong(PRICE));
    } else {
      reservation.delete();
    }
    if (isOpen != isOpen(order)) {
      moveState(
          order, context.getRow(isOpen ? OrderState.OPEN_TABLE : OrderState.CLOSED_TABLE, orderId));
    }
    return true;
  }

  /** Releases what {@code reservation} holds, and reserves the signed {@code quantity} instead. */
  private static void replaceReservation(
      ProcessorContext context, Row<OrderState> order, Row<OpenOrder> reservation, long quantity) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long instrument = order.getLong(INSTRUMENT);
    long oldInstrument =
        reservation.exists() ? reservation.getLong(OpenOrder.INSTRUMENT) : instrument;
    long oldPrice = reservation.getLong(OpenOrder.PRICE);
    OrderMigration.migrateInstrument(context, limit, oldInstrument, oldPrice);
    if (instrument != oldInstrument) {
      OrderMigration.migrateInstrument(context, limit, instrument, oldPrice);
    }
    OpenAmounts.removeReservation(
        context, oldInstrument, reservation.getLong(OpenOrder.QUANTITY), oldPrice);
    OpenAmounts.addReservation(context, instrument, quantity, order.getLong(PRICE));
    OpenAmounts.deleteEmptyTotals(context, oldInstrument);
  }

  private static void moveState(Row<OrderState> source, Row<OrderState> target) {
    target.setLong(INSTRUMENT, source.getLong(INSTRUMENT));
    target.setInt(SIDE, source.getInt(SIDE));
    target.setLong(PRICE, source.getLong(PRICE));
    target.setLong(LEAVES, source.getLong(LEAVES));
    target.setLong(BOOKED, source.getLong(BOOKED));
    target.setLong(CUMULATIVE, source.getLong(CUMULATIVE));
    target.setBoolean(RESERVED, source.getBoolean(RESERVED));
    target.setBoolean(COUNTED, source.getBoolean(COUNTED));
    target.setBoolean(ACKNOWLEDGED, source.getBoolean(ACKNOWLEDGED));
    target.setBoolean(UNRECONCILED, source.getBoolean(UNRECONCILED));
    target.setBoolean(FIXED_VALUE, source.getBoolean(FIXED_VALUE));
    target.setInt(TRADE_DAY, source.getInt(TRADE_DAY));
    target.setInt(OrderState.MISSING_LEG_COUNT, source.getInt(OrderState.MISSING_LEG_COUNT));
    target.setLong(OrderState.SUMMARY_QUANTITY, source.getLong(OrderState.SUMMARY_QUANTITY));
    target.setLong(OrderState.LIMIT_PRICE, source.getLong(OrderState.LIMIT_PRICE));
    target.setLong(OrderState.VENUE_ORDER_ID, source.getLong(OrderState.VENUE_ORDER_ID));
    target.setInt(OrderState.REPORT_DAY, source.getInt(OrderState.REPORT_DAY));
    target.setBoolean(OrderState.DONE_FOR_DAY, source.getBoolean(OrderState.DONE_FOR_DAY));
    target.setBoolean(OrderState.RESTARTED, source.getBoolean(OrderState.RESTARTED));
    target.setLong(OrderState.AVERAGE_PRICE, source.getLong(OrderState.AVERAGE_PRICE));
    target.setLong(OrderState.TRADE_SEQUENCE, source.getLong(OrderState.TRADE_SEQUENCE));
    target.setBoolean(OrderState.PRICE_MISMATCH, source.getBoolean(OrderState.PRICE_MISMATCH));
    target.setBoolean(OrderState.LEGS_OVERDUE, source.getBoolean(OrderState.LEGS_OVERDUE));
    if (source.getLength(OrderState.CLIENT_ORDER_ID) > 0) {
      target.setString(OrderState.CLIENT_ORDER_ID, source.getString(OrderState.CLIENT_ORDER_ID));
    }
    source.delete();
  }
}
