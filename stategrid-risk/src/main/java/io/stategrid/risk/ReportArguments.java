package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.EnumField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * A venue's report on an order. Quantities are positive on either side, or {@link #UNREPORTED}.
 *
 * @param type what the report says
 * @param instrument the position's row key
 * @param buy whether the order or the leg buys
 * @param summary whether the trade is a spread's, which fills the order but changes no position
 * @param tradeQuantity the quantity of the trade, the corrected trade or the busted trade
 * @param tradePrice its fixed-point price, or 0
 * @param tradeDay the epoch day of the trade, or else of the report; or 0
 * @param orderPrice the order's fixed-point limit price, or else {@code tradePrice}
 * @param orderQuantity the order's total quantity
 * @param cumulativeQuantity the order's filled quantity after this report
 * @param leavesQuantity the quantity that can still be filled after this report
 * @param orderId the order; may be empty if a trade is involved
 * @param reportId the same in each copy of this report; may be empty unless a trade is involved
 * @param referenceId the {@code reportId} of the trade or correction that is busted or corrected
 * @param executionId the id with which {@link RiskModel#getTradeProcessor} may have booked this
 *     report; may be empty
 * @param referenceExecutionId the same for the trade that is busted or corrected
 * @param leg whether the trade is a spread's leg, which changes a position but fills no order. The
 *     quantities are then those of the leg.
 * @param legCount the number of legs that are reported for a summary, or 0
 * @param resent whether the venue has marked the report as possibly sent before, out of order
 * @param doneForDay whether the order has stopped working, but may be renewed
 * @param executionIdReusable whether {@code executionId} may also name a trade of another day
 * @param venueOrderId a digest of the venue's own id of the order, or 0
 * @param clientOrderId the id by which the venue knows the order from now on; may be empty
 * @param aliasId a further id, which {@link OrderState#aliasedOrderId} then resolves to {@code
 *     orderId}; may be empty
 * @param sharedId the same in the reports of this execution on every session; may be empty
 * @param sessionId a digest of the name of the session that received the report
 * @param dropCopy whether the venue has marked the report as a copy of another session's
 * @param averagePrice the fixed-point average price of the order's trades after this report, or 0
 */
public record ReportArguments(
    ReportType type,
    long instrument,
    boolean buy,
    boolean summary,
    long tradeQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long tradePrice,
    int tradeDay,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long orderPrice,
    long orderQuantity,
    long cumulativeQuantity,
    long leavesQuantity,
    String orderId,
    String reportId,
    String referenceId,
    String executionId,
    String referenceExecutionId,
    boolean leg,
    int legCount,
    boolean resent,
    boolean doneForDay,
    boolean executionIdReusable,
    long venueOrderId,
    String clientOrderId,
    String aliasId,
    String sharedId,
    long sessionId,
    boolean dropCopy,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long averagePrice) {
  /** Stands for a quantity that the report does not give. */
  public static final long UNREPORTED = -1;

  private static final Schema<ReportArguments> SCHEMA = Schema.of(ReportArguments.class);
  static final EnumField<ReportArguments, ReportType> TYPE =
      SCHEMA.getEnumField("type", ReportType.class);
  static final LongField<ReportArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  static final BooleanField<ReportArguments> BUY = SCHEMA.getBooleanField("buy");
  static final BooleanField<ReportArguments> SUMMARY = SCHEMA.getBooleanField("summary");
  static final LongField<ReportArguments> TRADE_QUANTITY = SCHEMA.getLongField("tradeQuantity");
  static final LongField<ReportArguments> TRADE_PRICE = SCHEMA.getLongField("tradePrice");
  static final IntField<ReportArguments> TRADE_DAY = SCHEMA.getIntField("tradeDay");
  static final LongField<ReportArguments> ORDER_PRICE = SCHEMA.getLongField("orderPrice");
  static final LongField<ReportArguments> ORDER_QUANTITY = SCHEMA.getLongField("orderQuantity");
  static final LongField<ReportArguments> CUMULATIVE = SCHEMA.getLongField("cumulativeQuantity");
  static final LongField<ReportArguments> LEAVES = SCHEMA.getLongField("leavesQuantity");
  static final BytesField<ReportArguments> ORDER_ID = SCHEMA.getBytesField("orderId");
  static final BytesField<ReportArguments> REPORT_ID = SCHEMA.getBytesField("reportId");
  static final BytesField<ReportArguments> REFERENCE_ID = SCHEMA.getBytesField("referenceId");
  static final BytesField<ReportArguments> EXECUTION_ID = SCHEMA.getBytesField("executionId");
  static final BytesField<ReportArguments> REFERENCE_EXECUTION_ID =
      SCHEMA.getBytesField("referenceExecutionId");
  static final BooleanField<ReportArguments> LEG = SCHEMA.getBooleanField("leg");
  static final IntField<ReportArguments> LEG_COUNT = SCHEMA.getIntField("legCount");
  static final BooleanField<ReportArguments> RESENT = SCHEMA.getBooleanField("resent");
  static final BooleanField<ReportArguments> DONE_FOR_DAY = SCHEMA.getBooleanField("doneForDay");
  static final BooleanField<ReportArguments> EXECUTION_ID_REUSABLE =
      SCHEMA.getBooleanField("executionIdReusable");
  static final LongField<ReportArguments> VENUE_ORDER_ID = SCHEMA.getLongField("venueOrderId");
  static final BytesField<ReportArguments> CLIENT_ORDER_ID = SCHEMA.getBytesField("clientOrderId");
  static final BytesField<ReportArguments> ALIAS_ID = SCHEMA.getBytesField("aliasId");
  static final BytesField<ReportArguments> SHARED_ID = SCHEMA.getBytesField("sharedId");
  static final LongField<ReportArguments> SESSION_ID = SCHEMA.getLongField("sessionId");
  static final BooleanField<ReportArguments> DROP_COPY = SCHEMA.getBooleanField("dropCopy");
  static final LongField<ReportArguments> AVERAGE_PRICE = SCHEMA.getLongField("averagePrice");

  /** Leaves {@code averagePrice} 0. */
  public ReportArguments(
      ReportType type,
      long instrument,
      boolean buy,
      boolean summary,
      long tradeQuantity,
      long tradePrice,
      int tradeDay,
      long orderPrice,
      long orderQuantity,
      long cumulativeQuantity,
      long leavesQuantity,
      String orderId,
      String reportId,
      String referenceId,
      String executionId,
      String referenceExecutionId,
      boolean leg,
      int legCount,
      boolean resent,
      boolean doneForDay,
      boolean executionIdReusable,
      long venueOrderId,
      String clientOrderId,
      String aliasId,
      String sharedId,
      long sessionId,
      boolean dropCopy) {
    this(
        type,
        instrument,
        buy,
        summary,
        tradeQuantity,
        tradePrice,
        tradeDay,
        orderPrice,
        orderQuantity,
        cumulativeQuantity,
        leavesQuantity,
        orderId,
        reportId,
        referenceId,
        executionId,
        referenceExecutionId,
        leg,
        legCount,
        resent,
        doneForDay,
        executionIdReusable,
        venueOrderId,
        clientOrderId,
        aliasId,
        sharedId,
        sessionId,
        dropCopy,
        0);
  }

  /** Leaves the components after {@code legCount} false, 0 or empty. */
  public ReportArguments(
      ReportType type,
      long instrument,
      boolean buy,
      boolean summary,
      long tradeQuantity,
      long tradePrice,
      int tradeDay,
      long orderPrice,
      long orderQuantity,
      long cumulativeQuantity,
      long leavesQuantity,
      String orderId,
      String reportId,
      String referenceId,
      String executionId,
      String referenceExecutionId,
      boolean leg,
      int legCount) {
    this(
        type,
        instrument,
        buy,
        summary,
        tradeQuantity,
        tradePrice,
        tradeDay,
        orderPrice,
        orderQuantity,
        cumulativeQuantity,
        leavesQuantity,
        orderId,
        reportId,
        referenceId,
        executionId,
        referenceExecutionId,
        leg,
        legCount,
        false,
        false,
        false,
        0,
        "",
        "",
        "",
        0,
        false);
  }
}
