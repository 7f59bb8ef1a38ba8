package io.stategrid.risk;

import static io.stategrid.risk.OrderState.ACKNOWLEDGED;
import static io.stategrid.risk.OrderState.BOOKED;
import static io.stategrid.risk.OrderState.COUNTED;
import static io.stategrid.risk.OrderState.CUMULATIVE;
import static io.stategrid.risk.OrderState.INSTRUMENT;
import static io.stategrid.risk.OrderState.LEAVES;
import static io.stategrid.risk.OrderState.PRICE;
import static io.stategrid.risk.OrderState.RESERVED;
import static io.stategrid.risk.OrderState.SIDE;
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
    }
    return order;
  }

  /**
   * Lets an update of a granted order apply at a full row memory. No order is granted then, so
   * these updates end, unlike those of other systems' orders.
   */
  static void exemptIfGranted(ProcessorContext context, Row<OrderState> order) {
    if (order.getBoolean(RESERVED)) {
      context.ignoreMemoryLimit();
    }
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
    order.setLong(OrderState.UPDATE_TIME_MS, context.getWallTimeMs());
    order.setBoolean(COUNTED, true);
  }

  static void setLimitPrice(Row<OrderState> order, long price) {
    order.setLong(OrderState.LIMIT_PRICE, price);
    order.setBoolean(OrderState.HAS_LIMIT_PRICE, true);
  }

  /** Returns the signed price. If that is unknown, the reserved one has the sign of the mark. */
  static long getLimitPrice(ProcessorContext context, Row<OrderState> order) {
    if (order.getBoolean(OrderState.HAS_LIMIT_PRICE)) {
      return order.getLong(OrderState.LIMIT_PRICE);
    }
    Row<Position> position = context.getRow(Position.TABLE, order.getLong(INSTRUMENT));
    return position.getLong(Position.MARK_PRICE) < 0 ? -order.getLong(PRICE) : order.getLong(PRICE);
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
  }

  /**
   * Ends the order and its pending replacement. A last fill does not, because a venue may still
   * confirm a larger quantity.
   */
  static void endOrder(Row<OrderState> order) {
    order.setLong(LEAVES, 0);
    OrderReplacements.clearReplacement(order);
  }

  /**
   * Reserves what can still be filled and what is filled but not booked. Returns whether the limit
   * row changed. {@code order} is invalid afterwards.
   */
  static boolean saveState(ProcessorContext context, CharSequence orderId, Row<OrderState> order) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long missingQuantity = Math.subtractExact(order.getLong(CUMULATIVE), order.getLong(BOOKED));
    long reservedQuantity =
        Math.addExact(
            OrderReplacements.getHeldQuantity(order),
            Math.addExact(
                Math.max(0, missingQuantity), order.getLong(OrderState.SUMMARY_QUANTITY)));
    boolean isUnreconciled = missingQuantity != 0 || order.getBoolean(OrderState.LEGS_OVERDUE);
    Row<LegReservations.Legs> legs = context.getRow(LegReservations.TABLE, orderId);
    boolean isOpen =
        reservedQuantity != 0 || isUnreconciled || LegReservations.awaitsLegs(legs, order);
    if (order.getLong(OrderState.FIRST_SEQUENCE) == 0 && order.getInt(SIDE) != 0) {
      order.setLong(
          OrderState.FIRST_SEQUENCE,
          BookRows.getSequence(BookRows.getExposureRow(context), limit) + 1);
    }
    boolean isValued = BookUpgrade.isValuingOrders(context, limit);
    boolean isFirstOrder = order.getInt(SIDE) != 0 && !limit.getBoolean(BookLimit.HAS_ORDERS);
    if (isFirstOrder && limit.exists()) {
      limit.setBoolean(BookLimit.HAS_ORDERS, true);
    } else if (isFirstOrder) {
      BookValuation.recordActivity(context, true);
    }
    if (!isOpen && !isOpen(order) && !legs.exists()) {
      return isFirstOrder && limit.exists();
    }
    Row<OpenOrder> reservation = context.getRow(OpenOrder.TABLE, orderId);
    if (isValued) {
      boolean wasUnreconciled =
          order.getBoolean(OrderState.VALUED) && order.getBoolean(UNRECONCILED);
      BookRows.addUnreconciledCount(limit, (isUnreconciled ? 1 : 0) - (wasUnreconciled ? 1 : 0));
      replaceReservation(context, order, reservation, reservedQuantity * order.getInt(SIDE));
    }
    LegReservations.saveLegs(context, legs, order, reservedQuantity, isValued);
    order.setBoolean(UNRECONCILED, isUnreconciled);
    order.setBoolean(OrderState.VALUED, isValued);
    if (isOpen) {
      reservation.setLong(OpenOrder.INSTRUMENT, order.getLong(INSTRUMENT));
      reservation.setLong(OpenOrder.QUANTITY, reservedQuantity * order.getInt(SIDE));
      reservation.setLong(OpenOrder.PRICE, OrderReplacements.getHeldPrice(order));
    } else {
      reservation.delete();
    }
    if (isOpen != isOpen(order)) {
      moveState(
          order, context.getRow(isOpen ? OrderState.OPEN_TABLE : OrderState.CLOSED_TABLE, orderId));
    }
    return limit.exists();
  }

  /** Releases what {@code reservation} holds, and reserves the signed {@code quantity} instead. */
  private static void replaceReservation(
      ProcessorContext context, Row<OrderState> order, Row<OpenOrder> reservation, long quantity) {
    long instrument = order.getLong(INSTRUMENT);
    long oldInstrument =
        reservation.exists() ? reservation.getLong(OpenOrder.INSTRUMENT) : instrument;
    if (order.getBoolean(OrderState.VALUED)) {
      OpenAmounts.removeReservation(
          context,
          oldInstrument,
          reservation.getLong(OpenOrder.QUANTITY),
          reservation.getLong(OpenOrder.PRICE));
    }
    OpenAmounts.addReservation(
        context, instrument, quantity, OrderReplacements.getHeldPrice(order));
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
    target.setInt(OrderState.MISSING_LEG_COUNT, source.getInt(OrderState.MISSING_LEG_COUNT));
    target.setLong(OrderState.SUMMARY_QUANTITY, source.getLong(OrderState.SUMMARY_QUANTITY));
    target.setLong(OrderState.VENUE_ORDER_ID, source.getLong(OrderState.VENUE_ORDER_ID));
    target.setBoolean(OrderState.LEGS_OVERDUE, source.getBoolean(OrderState.LEGS_OVERDUE));
    target.setBoolean(OrderState.VALUED, source.getBoolean(OrderState.VALUED));
    target.setLong(OrderState.STATEMENT_ID, source.getLong(OrderState.STATEMENT_ID));
    target.setLong(OrderState.UPDATE_TIME_MS, source.getLong(OrderState.UPDATE_TIME_MS));
    target.setLong(OrderState.REPORT_TIME_MS, source.getLong(OrderState.REPORT_TIME_MS));
    target.setLong(OrderState.RESERVATION_TOKEN, source.getLong(OrderState.RESERVATION_TOKEN));
    target.setLong(OrderState.FIRST_SEQUENCE, source.getLong(OrderState.FIRST_SEQUENCE));
    if (source.getBoolean(OrderState.HAS_LIMIT_PRICE)) {
      setLimitPrice(target, source.getLong(OrderState.LIMIT_PRICE));
    }
    if (source.getLength(OrderState.LEGS) > 0) {
      target.setString(OrderState.LEGS, source.getString(OrderState.LEGS));
      target.setLong(OrderState.DECLARED_QUANTITY, source.getLong(OrderState.DECLARED_QUANTITY));
    }
    target.setLong(OrderState.GRANT_TIME_MS, source.getLong(OrderState.GRANT_TIME_MS));
    target.setLong(OrderState.EXCLUDED_QUANTITY, source.getLong(OrderState.EXCLUDED_QUANTITY));
    target.setLong(OrderState.AMENDMENT_TIME_MS, source.getLong(OrderState.AMENDMENT_TIME_MS));
    target.setLong(OrderState.LISTED_STATEMENT_ID, source.getLong(OrderState.LISTED_STATEMENT_ID));
    target.setBoolean(OrderState.PROVISIONAL, source.getBoolean(OrderState.PROVISIONAL));
    target.setBoolean(
        OrderState.HAS_INITIAL_STATUS, source.getBoolean(OrderState.HAS_INITIAL_STATUS));
    if (source.getLength(OrderState.CLIENT_ORDER_ID) > 0) {
      target.setString(OrderState.CLIENT_ORDER_ID, source.getString(OrderState.CLIENT_ORDER_ID));
    }
    source.delete();
  }
}
