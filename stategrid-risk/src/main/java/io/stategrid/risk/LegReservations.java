package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reserves quantities in the instruments of a spread's legs, as open orders at the mark. So they
 * count in every limit of the book, its desk and the firm.
 *
 * <p>A declared leg is reserved until it is booked. A booked leg that no such reservation covers is
 * reserved on the opposite side while another leg is missing, so that it frees no headroom.
 */
final class LegReservations {
  /**
   * The legs of one order, whose id is the row key. Each component is a list of {@link OrderLeg}s.
   *
   * @param reserved what the book's price levels contain
   * @param traded what has been booked since no leg was last missing
   * @param amended the busts, corrections and legs of an unrecorded order that no statement has
   *     settled
   * @param booked what the trade processor has booked of the declared legs
   * @param filledQuantity what it has booked of the order's own instrument
   */
  record Legs(String reserved, String traded, String amended, String booked, long filledQuantity) {
    static final Legs NONE = new Legs("", "", "", "", 0);

    Legs withReports(String newTraded, String newAmended) {
      return new Legs(reserved, newTraded, newAmended, booked, filledQuantity);
    }

    Legs withTrades(String newBooked, long newFilledQuantity) {
      return new Legs(reserved, traded, amended, newBooked, newFilledQuantity);
    }
  }

  static final Table<Legs> TABLE = Table.ofReplicasOnly("risk.leg_reservations", Legs.class);

  /** The lowest price, so that a leg counts at its mark. */
  private static final long LEG_PRICE = 1;

  private LegReservations() {}

  /**
   * Records the signed {@code quantity} that a leg's report has booked.
   *
   * @param needsStatement whether no report can show that the other legs have followed
   */
  static void addBooking(
      ProcessorContext context, OrderReport report, long quantity, boolean needsStatement) {
    if (quantity == 0) {
      return;
    }
    Row<Legs> row = context.getRow(TABLE, report.orderId());
    Legs legs = row.get();
    OrderLeg leg = new OrderLeg(report.instrument(), quantity);
    row.set(
        needsStatement
            ? legs.withReports(legs.traded(), addLeg(legs.amended(), leg))
            : legs.withReports(addLeg(legs.traded(), leg), legs.amended()));
  }

  /**
   * Records a trade or a bust of the trade processor, if it is in the own instrument or a declared
   * leg of an open spread. Its caller books them in any order, and may omit the own instrument.
   */
  static boolean addTrade(
      ProcessorContext context, Row<OrderState> order, OrderLeg trade, boolean isBust) {
    if (order.getLength(OrderState.LEGS) == 0) {
      return false;
    }
    OrderLeg own =
        new OrderLeg(order.getLong(OrderState.INSTRUMENT), order.getInt(OrderState.SIDE));
    boolean isLeg =
        OrderLeg.parseLegs(order.getString(OrderState.LEGS)).stream().anyMatch(trade::hasSameSide);
    if (!OrderRows.isOpen(order) || !(isLeg || trade.hasSameSide(own))) {
      return false;
    }
    Row<Legs> row = context.getRow(TABLE, order.getStringKey());
    Legs legs = row.get();
    List<OrderLeg> booked = new ArrayList<>(OrderLeg.parseLegs(legs.booked()));
    long oldQuantity = isLeg ? Math.abs(removeQuantity(booked, trade)) : legs.filledQuantity();
    long change = Math.absExact(trade.quantity());
    long quantity = Math.max(0, Math.addExact(oldQuantity, isBust ? -change : change));
    if (isLeg && quantity != 0) {
      booked.add(new OrderLeg(trade.instrument(), quantity * trade.getSide()));
    }
    row.set(legs.withTrades(OrderLeg.formatLegs(booked), isLeg ? legs.filledQuantity() : quantity));
    return true;
  }

  /** Returns whether the trade processor has booked a fill of the order, but not all its legs. */
  static boolean awaitsLegs(Row<Legs> row, Row<OrderState> order) {
    return row.exists()
        && !OrderLeg.containsLegs(
            OrderLeg.parseLegs(row.get().booked()),
            OrderLeg.scaleDeclaredLegs(order, row.get().filledQuantity(), RoundingMode.DOWN));
  }

  /** Takes the missing legs as booked. */
  static void acceptLegs(ProcessorContext context, CharSequence orderId) {
    Row<Legs> row = context.getRow(TABLE, orderId);
    if (row.exists()) {
      row.set(row.get().withReports(row.get().traded(), "").withTrades("", 0));
    }
  }

  private static boolean hasAmendments(Row<Legs> row) {
    return row.exists() && !row.get().amended().isEmpty();
  }

  static Set<String> listAmendedOrders(ProcessorContext context) {
    Set<String> orderIds = new HashSet<>();
    context.forEachRow(
        TABLE,
        row -> {
          if (hasAmendments(row)) {
            orderIds.add(row.getStringKey());
          }
        });
    return orderIds;
  }

  static void clearAmendments(ProcessorContext context, CharSequence orderId) {
    Row<Legs> row = context.getRow(TABLE, orderId);
    if (hasAmendments(row)) {
      row.set(row.get().withReports(row.get().traded(), ""));
    }
  }

  /**
   * Follows the reservation of {@code reservedQuantity} in the order's own instrument. Halts the
   * book if it has granted the order, and a complete trade's undeclared legs have taken it past a
   * limit.
   *
   * @param isValued whether the book's open amounts include its orders
   */
  static void saveLegs(
      ProcessorContext context,
      Row<Legs> row,
      Row<OrderState> order,
      long reservedQuantity,
      boolean isValued) {
    if (!row.exists() && order.getLength(OrderState.LEGS) == 0) {
      return;
    }
    Legs stored =
        reservedQuantity != 0 || awaitsLegs(row, order) ? row.get() : row.get().withTrades("", 0);
    boolean isComplete = !order.getBoolean(OrderState.LEGS_OVERDUE);
    String traded = isComplete ? "" : stored.traded();
    List<OrderLeg> oldLegs = OrderLeg.parseLegs(stored.reserved());
    List<OrderLeg> newLegs = new ArrayList<>();
    if (isValued) {
      List<OrderLeg> booked = new ArrayList<>(OrderLeg.parseLegs(stored.booked()));
      long quantity = Math.addExact(reservedQuantity, stored.filledQuantity());
      for (OrderLeg leg : OrderLeg.scaleDeclaredLegs(order, quantity)) {
        long openQuantity = Math.abs(leg.quantity()) - Math.abs(removeQuantity(booked, leg));
        newLegs.add(new OrderLeg(leg.instrument(), Math.max(0, openQuantity) * leg.getSide()));
      }
      OrderLeg.parseLegs(traded).forEach(leg -> subtractLeg(newLegs, leg));
      OrderLeg.parseLegs(stored.amended())
          .forEach(leg -> newLegs.add(new OrderLeg(leg.instrument(), -leg.quantity())));
      newLegs.removeIf(leg -> leg.quantity() == 0);
    }
    replaceReservations(context, oldLegs, newLegs);
    Legs legs =
        new Legs(
            OrderLeg.formatLegs(newLegs),
            traded,
            stored.amended(),
            stored.booked(),
            stored.filledQuantity());
    if (legs.equals(Legs.NONE)) {
      if (row.exists()) {
        row.delete();
      }
    } else if (!legs.equals(row.get())) {
      row.set(legs);
    }
    List<OrderLeg> tradedLegs = OrderLeg.parseLegs(stored.traded());
    if (isValued
        && isComplete
        && order.getBoolean(OrderState.RESERVED)
        && hasUndeclaredLeg(order, tradedLegs)
        && OrderLimits.isTakenPastLimit(
            context, tradedLegs, computeOwnAmount(context, order, reservedQuantity), true)) {
      BookRows.haltBook(context);
    }
  }

  private static boolean hasUndeclaredLeg(Row<OrderState> order, List<OrderLeg> tradedLegs) {
    long totalQuantity =
        Math.addExact(
            order.getLong(OrderState.CUMULATIVE), OrderReplacements.getHeldQuantity(order));
    return !OrderLeg.containsLegs(OrderLeg.scaleDeclaredLegs(order, totalQuantity), tradedLegs);
  }

  private static long computeOwnAmount(
      ProcessorContext context, Row<OrderState> order, long reservedQuantity) {
    return Valuation.computeOrderValue(
        context,
        order.getLong(OrderState.INSTRUMENT),
        reservedQuantity,
        OrderReplacements.getHeldPrice(order));
  }

  private static void replaceReservations(
      ProcessorContext context, List<OrderLeg> oldLegs, List<OrderLeg> newLegs) {
    List<OrderLeg> removedLegs = new ArrayList<>(oldLegs);
    List<OrderLeg> addedLegs = new ArrayList<>();
    for (OrderLeg leg : newLegs) {
      if (!removedLegs.remove(leg)) {
        addedLegs.add(leg);
      }
    }
    removedLegs.forEach(
        leg -> OpenAmounts.removeReservation(context, leg.instrument(), leg.quantity(), LEG_PRICE));
    addedLegs.forEach(
        leg -> OpenAmounts.addReservation(context, leg.instrument(), leg.quantity(), LEG_PRICE));
    removedLegs.forEach(leg -> OpenAmounts.deleteEmptyTotals(context, leg.instrument()));
  }

  /** The result is on the opposite side if {@code legs} has less than {@code booked}. */
  private static void subtractLeg(List<OrderLeg> legs, OrderLeg booked) {
    long declaredQuantity = removeQuantity(legs, booked);
    legs.add(new OrderLeg(booked.instrument(), declaredQuantity - booked.quantity()));
  }

  private static String addLeg(String text, OrderLeg added) {
    List<OrderLeg> legs = new ArrayList<>(OrderLeg.parseLegs(text));
    long quantity = Math.addExact(removeQuantity(legs, added), added.quantity());
    legs.add(new OrderLeg(added.instrument(), quantity));
    return OrderLeg.formatLegs(legs);
  }

  /** Removes the leg with the instrument and side of {@code key}, and returns its quantity or 0. */
  private static long removeQuantity(List<OrderLeg> legs, OrderLeg key) {
    for (int index = 0; index < legs.size(); index++) {
      if (legs.get(index).hasSameSide(key)) {
        return legs.remove(index).quantity();
      }
    }
    return 0;
  }
}
