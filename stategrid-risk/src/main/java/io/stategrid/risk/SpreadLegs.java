package io.stategrid.risk;

import static io.stategrid.risk.OrderState.MISSING_LEG_COUNT;

import io.stategrid.BooleanField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the quantity of a spread's summaries reserved until their legs are booked. A leg is
 * complete once it has a report for each summary, and its share of the quantities of the summaries
 * and of each other leg.
 */
final class SpreadLegs {
  /**
   * The trades of one spread order, whose id is the row key.
   *
   * @param orderQuantity the order's total quantity according to its last summary
   * @param legCount the greatest number of legs that a report of the order has declared
   * @param incomplete whether a leg was missing at this row's last write
   * @param legs {@link #LEG_LENGTH} bytes for each leg that has been reported
   * @param bookingTimeMs the wall time at which a recent trade was last booked, or 0
   * @param deferralTimeMs the wall time at which a statement first found a leg missing, or 0
   * @param bustedLegCount the legs that the venue has lowered without their summary. It may book
   *     them again, so no leg counts for a later summary while this is positive.
   * @param hasListedLeg whether the totals include a leg from a statement, which may omit summaries
   * @param hasLeadingSummary whether the venue has reported a summary before all its legs
   * @param isLeadUnconfirmed whether only a suspended source has shown that, so that a statement
   *     may still bring legs that preceded the summary
   * @param gapTimeMs the venue's time of the last live summary that showed earlier ones to be lost,
   *     or 0
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Spread(
      int summaryCount,
      long summaryQuantity,
      long orderQuantity,
      int legCount,
      boolean incomplete,
      byte[] legs,
      long bookingTimeMs,
      long deferralTimeMs,
      int bustedLegCount,
      boolean hasListedLeg,
      boolean hasLeadingSummary,
      boolean isLeadUnconfirmed,
      long gapTimeMs) {
    Spread withoutTotals() {
      return new Spread(
          0,
          0,
          0,
          legCount,
          false,
          new byte[0],
          0,
          0,
          bustedLegCount,
          false,
          hasLeadingSummary,
          isLeadUnconfirmed,
          gapTimeMs);
    }
  }

  private record LegKey(long instrument, boolean isBuy) {}

  private record Leg(int reportCount, long bookedQuantity, long orderQuantity) {}

  static final Table<Spread> TABLE =
      Table.ofReplicasOnly("risk.spread_legs", Spread.class, OrderState.CLOSED_RETENTION);

  private static final IntField<Spread> LEG_COUNT = TABLE.getSchema().getIntField("legCount");

  private static final LongField<Spread> BOOKING_TIME_MS =
      TABLE.getSchema().getLongField("bookingTimeMs");
  private static final LongField<Spread> DEFERRAL_TIME_MS =
      TABLE.getSchema().getLongField("deferralTimeMs");

  private static final IntField<Spread> BUSTED_LEG_COUNT =
      TABLE.getSchema().getIntField("bustedLegCount");

  private static final BooleanField<Spread> HAS_LEADING_SUMMARY =
      TABLE.getSchema().getBooleanField("hasLeadingSummary");
  private static final BooleanField<Spread> IS_LEAD_UNCONFIRMED =
      TABLE.getSchema().getBooleanField("isLeadUnconfirmed");
  private static final LongField<Spread> GAP_TIME_MS = TABLE.getSchema().getLongField("gapTimeMs");

  /** How long a book waits for a trade's further legs before it needs a statement. */
  private static final long LEG_TIMEOUT_MS = 5000;

  private static final int LEG_LENGTH = 3 * Long.BYTES + Integer.BYTES + 1;

  private SpreadLegs() {}

  /**
   * @param quantityChange the signed quantity that the report has booked
   */
  static void addReport(
      ProcessorContext context, Row<OrderState> order, OrderReport report, long quantityChange) {
    boolean isKnown = order.getInt(OrderState.SIDE) != 0;
    if (report.leg() && (isKnown || OrderRecord.mayAwaitRecord(context, order))) {
      LegReservations.addBooking(context, report, quantityChange, report.isAmendment() || !isKnown);
    }
    if (!(report.leg() || report.isSummary()) || !isKnown) {
      return;
    }
    if (report.leg()) {
      SpreadInstruments.recordLeg(context, order, report.instrument());
    }
    List<OrderLeg> declaredLegs = OrderLeg.parseLegs(order.getString(OrderState.LEGS));
    Row<Spread> row = context.getRow(TABLE, report.orderId());
    row.setInt(
        LEG_COUNT,
        Math.max(row.getInt(LEG_COUNT), Math.max(report.legCount(), declaredLegs.size())));
    // A correction adds to the legs what it adds to the summary, as another trade would.
    long addedQuantity =
        report.isAmendment() ? quantityChange * report.getSide() : report.tradeQuantity();
    if (report.isAmendment() && addedQuantity < 0) {
      int legCount = Math.max(OrderReport.MIN_LEG_COUNT, row.getInt(LEG_COUNT));
      row.setInt(BUSTED_LEG_COUNT, row.getInt(BUSTED_LEG_COUNT) + (report.leg() ? 1 : -legCount));
    }
    if (report.isAmendment() ? addedQuantity <= 0 : report.type() != ReportType.TRADE) {
      return;
    }
    Spread spread = row.get();
    order.setBoolean(OrderState.COUNTED, false); // A statement need not list the summaries.
    boolean awaitsLegs = order.getLong(OrderState.SUMMARY_QUANTITY) != 0;
    if (report.statementId() != 0
        && report.timeMs() <= spread.gapTimeMs()
        && (awaitsLegs || report.isSummary())) {
      return; // It belongs to a lost trade, and not to the awaited one.
    }
    boolean discardsTotals =
        !awaitsLegs && mayHaveSurplusLegs(context, spread, report, addedQuantity);
    if (discardsTotals) {
      row.set(spread.withoutTotals());
    }
    if (report.statementId() == 0) {
      order.setLong(OrderState.UPDATE_TIME_MS, context.getWallTimeMs());
    }
    if (isRecent(context, report)) {
      row.setLong(BOOKING_TIME_MS, context.getWallTimeMs());
    }
    int missingCount =
        storeTrade(
            row, row.get(), report, addedQuantity, getOrderQuantity(order, declaredLegs, report));
    long earlierQuantity = report.cumulativeQuantity() - addedQuantity;
    if (isLiveSummary(report) && earlierQuantity > order.getLong(OrderState.CUMULATIVE)) {
      row.setLong(GAP_TIME_MS, report.timeMs());
    }
    // Legs that preceded this summary may be discarded, lost, or in an earlier statement.
    if (isLiveSummary(report)
        && !awaitsLegs
        && missingCount >= row.getInt(LEG_COUNT)
        && !discardsTotals
        && earlierQuantity == order.getLong(OrderState.CUMULATIVE)) {
      row.setBoolean(
          IS_LEAD_UNCONFIRMED,
          (!spread.hasLeadingSummary() || spread.isLeadUnconfirmed())
              && BookSources.getSource(context, report.source()).getBoolean(BookSource.SUSPENDED));
      row.setBoolean(HAS_LEADING_SUMMARY, true);
    } else if (report.leg() && report.statementId() != 0 && spread.isLeadUnconfirmed()) {
      row.setBoolean(IS_LEAD_UNCONFIRMED, false);
      row.setBoolean(HAS_LEADING_SUMMARY, false);
    }
    long quantity =
        Math.addExact(order.getLong(OrderState.SUMMARY_QUANTITY), report.leg() ? 0 : addedQuantity);
    order.setInt(MISSING_LEG_COUNT, missingCount);
    // One leg without its offsetting leg would free headroom on the other side.
    order.setBoolean(
        OrderState.LEGS_OVERDUE,
        missingCount > 0 && (report.leg() || order.getBoolean(OrderState.LEGS_OVERDUE)));
    order.setLong(OrderState.SUMMARY_QUANTITY, missingCount > 0 ? quantity : 0);
  }

  /**
   * Counts a leg in an order without a quantity, which keeps the book unreconciled until the other
   * legs follow, or for {@link #LEG_TIMEOUT_MS} and a statement.
   *
   * @param prefix distinguishes the counters of one venue's order
   */
  static void countLeg(ProcessorContext context, String prefix, OrderReport leg, long quantity) {
    String orderId = OrderIds.selectId(leg.source(), null, prefix + leg.venueOrderId(), _ -> false);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    OrderRows.initializeState(context, order, leg.instrument(), leg.buy(), 0);
    if (leg.isAmendment()) {
      int legCount = leg.orderId().isEmpty() ? 0 : getLegCount(context, leg.orderId());
      Row<Spread> row = context.getRow(TABLE, orderId);
      row.setInt(LEG_COUNT, Math.max(row.getInt(LEG_COUNT), legCount));
    }
    addReport(
        context,
        order,
        leg.toBuilder().setType(ReportType.TRADE).setOrder(orderId).build(),
        quantity);
    OrderRows.saveState(context, orderId, order);
  }

  /**
   * Returns whether the totals may have legs that lack a summary and precede {@code report}'s
   * trade.
   */
  private static boolean mayHaveSurplusLegs(
      ProcessorContext context, Spread spread, OrderReport report, long addedQuantity) {
    if (report.isSummary() && spread.bustedLegCount() > 0) {
      return true;
    }
    // Only totals of the order's whole history prove that legs have preceded a leading summary.
    if (isLiveSummary(report)
        && spread.hasLeadingSummary()
        && report.cumulativeQuantity() - addedQuantity != spread.summaryQuantity()) {
      return true;
    }
    long ageMs = spread.bookingTimeMs() == 0 ? 0 : context.getWallTimeMs() - spread.bookingTimeMs();
    return !spread.incomplete()
        && ((spread.hasListedLeg() && report.statementId() == 0)
            || (report.isSummary() && ageMs > LEG_TIMEOUT_MS && !isBalanced(spread)));
  }

  /** Such totals stay, because only they show that no report of the order has been lost. */
  private static boolean isBalanced(Spread spread) {
    return !spread.incomplete()
        && !spread.hasListedLeg()
        && spread.bustedLegCount() == 0
        && decodeLegs(spread.legs()).values().stream().noneMatch(leg -> isAhead(leg, spread));
  }

  private static boolean isAhead(Leg leg, Spread spread) {
    Leg summaries =
        new Leg(spread.summaryCount(), spread.summaryQuantity(), spread.orderQuantity());
    return isBehind(summaries, leg);
  }

  private static boolean isLiveSummary(OrderReport report) {
    return report.isSummary() && report.statementId() == 0;
  }

  private static int getLegCount(ProcessorContext context, String orderId) {
    return Math.max(
        context.getRow(TABLE, orderId).getInt(LEG_COUNT),
        OrderLeg.parseLegs(OrderRows.getState(context, orderId).getString(OrderState.LEGS)).size());
  }

  /** Returns whether an order of {@code source} has lacked a leg for {@link #LEG_TIMEOUT_MS}. */
  static boolean hasTimedOut(ProcessorContext context, String source) {
    boolean[] hasTimedOut = {false};
    if (BookRows.getLimitRow(context).getInt(BookLimit.UNRECONCILED_ORDER_COUNT) != 0) {
      List<String> names = BookSources.listNames(context);
      context.forEachRow(
          OrderState.OPEN_TABLE,
          order ->
              hasTimedOut[0] |=
                  order.getBoolean(OrderState.LEGS_OVERDUE)
                      && context.getWallTimeMs() - order.getLong(OrderState.UPDATE_TIME_MS)
                          > LEG_TIMEOUT_MS
                      && BookSources.findOwner(names, order.getStringKey()).equals(source));
    }
    return hasTimedOut[0];
  }

  /** Returns whether the venue may still be about to report a further leg of this execution. */
  static boolean isRecent(ProcessorContext context, OrderReport execution) {
    return execution.statementId() == 0
        || execution.timeMs()
            > context.getWallTimeMs() - TradeTimes.CLOCK_TOLERANCE_MS - LEG_TIMEOUT_MS;
  }

  /**
   * Follows a statement, which may fall between the legs of a trade. For {@link #LEG_TIMEOUT_MS}
   * the book then stays unreconciled.
   */
  static void settleSummaries(ProcessorContext context, String orderId, Row<OrderState> order) {
    Row<Spread> row = context.getRow(TABLE, orderId);
    long deferralTimeMs = row.getLong(DEFERRAL_TIME_MS);
    long waitStartMs = deferralTimeMs != 0 ? deferralTimeMs : row.getLong(BOOKING_TIME_MS);
    if (order.getInt(MISSING_LEG_COUNT) > 0
        && context.getWallTimeMs() - waitStartMs <= LEG_TIMEOUT_MS) {
      row.setLong(DEFERRAL_TIME_MS, waitStartMs);
      order.setBoolean(OrderState.LEGS_OVERDUE, true);
      order.setLong(
          OrderState.UPDATE_TIME_MS,
          Math.max(order.getLong(OrderState.UPDATE_TIME_MS), waitStartMs));
      LegReservations.clearAmendments(context, orderId);
    } else if (!row.getBoolean(HAS_LEADING_SUMMARY) || !isBalanced(row.get())) {
      int bustedLegCount = row.getInt(BUSTED_LEG_COUNT);
      boolean hasLeadingSummary = row.getBoolean(HAS_LEADING_SUMMARY);
      releaseSummaries(context, orderId, order);
      if (bustedLegCount > 0 || hasLeadingSummary) {
        row.setInt(BUSTED_LEG_COUNT, Math.max(0, bustedLegCount));
        row.setBoolean(HAS_LEADING_SUMMARY, hasLeadingSummary);
      }
    }
  }

  /** Stops waiting for the legs of earlier summaries. */
  static void releaseSummaries(
      ProcessorContext context, CharSequence orderId, Row<OrderState> order) {
    order.setInt(MISSING_LEG_COUNT, 0);
    order.setBoolean(OrderState.LEGS_OVERDUE, false);
    order.setLong(OrderState.SUMMARY_QUANTITY, 0);
    Row<Spread> row = context.getRow(TABLE, orderId);
    if (row.exists()) {
      row.delete();
    }
  }

  /**
   * Returns the total quantity of the report's leg or spread, or 0. Declared legs give the ratios
   * that a venue may omit.
   */
  private static long getOrderQuantity(
      Row<OrderState> order, List<OrderLeg> declaredLegs, OrderReport report) {
    if (declaredLegs.isEmpty()) {
      return report.orderQuantity();
    }
    OrderLeg reported = new OrderLeg(report.instrument(), report.getSide());
    return report.leg()
        ? declaredLegs.stream()
            .filter(reported::hasSameSide)
            .mapToLong(leg -> Math.abs(leg.quantity()))
            .sum()
        : order.getLong(OrderState.DECLARED_QUANTITY);
  }

  /** Returns the number of incomplete legs. */
  private static int storeTrade(
      Row<Spread> row, Spread spread, OrderReport trade, long addedQuantity, long totalQuantity) {
    Map<LegKey, Leg> legs = decodeLegs(spread.legs());
    if (trade.leg()) {
      legs.merge(
          new LegKey(trade.instrument(), trade.buy()),
          new Leg(1, addedQuantity, totalQuantity),
          (stored, added) ->
              new Leg(
                  stored.reportCount() + 1,
                  Math.addExact(stored.bookedQuantity(), added.bookedQuantity()),
                  added.orderQuantity()));
    }
    int summaryCount = spread.summaryCount() + (trade.leg() ? 0 : 1);
    long quantity = Math.addExact(spread.summaryQuantity(), trade.leg() ? 0 : addedQuantity);
    long orderQuantity = trade.leg() ? spread.orderQuantity() : totalQuantity;
    int legCount = Math.max(OrderReport.MIN_LEG_COUNT, spread.legCount());
    int missingCount = Math.max(legCount, legs.size());
    for (Leg leg : legs.values()) {
      if (leg.reportCount() >= summaryCount
          && hasShare(leg, quantity, orderQuantity)
          && legs.values().stream().noneMatch(other -> isBehind(leg, other))) {
        missingCount--;
      }
    }
    row.set(
        new Spread(
            summaryCount,
            quantity,
            orderQuantity,
            legCount,
            missingCount > 0,
            encodeLegs(legs),
            spread.bookingTimeMs(),
            missingCount > 0 ? spread.deferralTimeMs() : 0,
            spread.bustedLegCount(),
            spread.hasListedLeg() || (trade.leg() && trade.statementId() != 0),
            spread.hasLeadingSummary(),
            spread.isLeadUnconfirmed(),
            spread.gapTimeMs()));
    return missingCount;
  }

  /** Returns whether {@code other} shows a trade that {@code leg} lacks, as before its summary. */
  private static boolean isBehind(Leg leg, Leg other) {
    return leg.orderQuantity() > 0 && other.orderQuantity() > 0
        ? !hasShare(leg, other.bookedQuantity(), other.orderQuantity())
        : leg.reportCount() < other.reportCount();
  }

  /** A leg's ratio is that of the two order quantities. Without them, any quantity suffices. */
  private static boolean hasShare(Leg leg, long summaryQuantity, long orderQuantity) {
    if (leg.orderQuantity() <= 0 || orderQuantity <= 0) {
      return true;
    }
    BigInteger share =
        BigInteger.valueOf(summaryQuantity)
            .multiply(BigInteger.valueOf(leg.orderQuantity()))
            .divide(BigInteger.valueOf(orderQuantity));
    return share.compareTo(BigInteger.valueOf(leg.bookedQuantity())) <= 0;
  }

  private static Map<LegKey, Leg> decodeLegs(byte[] bytes) {
    Map<LegKey, Leg> legs = new LinkedHashMap<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      legs.put(
          new LegKey(buffer.getLong(), buffer.get() != 0),
          new Leg(buffer.getInt(), buffer.getLong(), buffer.getLong()));
    }
    return legs;
  }

  private static byte[] encodeLegs(Map<LegKey, Leg> legs) {
    ByteBuffer buffer = ByteBuffer.allocate(legs.size() * LEG_LENGTH);
    legs.forEach((key, leg) ->
        buffer
            .putLong(key.instrument())
            .put((byte) (key.isBuy() ? 1 : 0))
            .putInt(leg.reportCount())
            .putLong(leg.bookedQuantity())
            .putLong(leg.orderQuantity()));
    return buffer.array();
  }
}
