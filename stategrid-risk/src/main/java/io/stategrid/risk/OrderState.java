package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;
import java.time.Duration;

/**
 * What is booked of an order, and what its venue has reported. The row key is the order id.
 * Quantities are positive on either side.
 *
 * @param instrument the position's row key
 * @param side 1 to buy, -1 to sell; 0 if nothing but the order's close is known
 * @param price the fixed-point price at which the order is reserved, positive
 * @param leavesQuantity the quantity that can still be filled
 * @param bookedQuantity the sum of the order's trades, less its busts
 * @param cumulativeQuantity the filled quantity according to the venue's newest report
 * @param reserved whether {@link RiskModel#RESERVE_ORDER} created the order, so that its id is
 *     unique
 * @param counted whether {@code bookedQuantity} covers the order's whole history
 * @param acknowledged whether the venue has reported the order as accepted
 * @param unreconciled whether the order counts in {@link BookLimit#unreconciledOrderCount}
 * @param fixedValue whether the order was stored without a state, in format version 1
 * @param tradeDay the epoch day of the newest reported trade, or 0
 * @param missingLegCount the legs of a spread's summaries that are not booked; negative while legs
 *     are ahead of their summary
 * @param summaryQuantity the quantity of those summaries, which stays reserved
 * @param limitPrice the signed fixed-point price at which a fill is expected; 0 if it is unknown
 * @param reservedLimitPrice the {@code limitPrice} with which the order counts in the open amounts
 * @param venueOrderId the {@link ReportArguments#venueOrderId} that goes with this row's id, or 0
 * @param reportDay the epoch day of the newest report, other than a status reply, or 0
 * @param doneForDay whether the order has stopped working, but may be renewed
 * @param restarted whether the row has described an earlier order with the same ids
 * @param clientOrderId the id by which the venue knows the order, if it is not part of the row key
 * @param aliasedOrderId in a closed row whose {@code side} is 0, the order that this id also names
 * @param averagePrice the {@link ReportArguments#averagePrice} of the newest execution, or 0
 * @param tradeSequence the book's update counter at the order's newest reported trade, or 0
 * @param priceMismatch whether a status reply had another {@code averagePrice}, while that trade
 *     had set the position's mark
 * @param legsOverdue whether a status reply has arrived before the missing legs
 */
public record OrderState(
    long instrument,
    byte side,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
    long leavesQuantity,
    long bookedQuantity,
    long cumulativeQuantity,
    boolean reserved,
    boolean counted,
    boolean acknowledged,
    boolean unreconciled,
    boolean fixedValue,
    int tradeDay,
    int missingLegCount,
    long summaryQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long limitPrice,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long reservedLimitPrice,
    long venueOrderId,
    int reportDay,
    boolean doneForDay,
    boolean restarted,
    String clientOrderId,
    String aliasedOrderId,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long averagePrice,
    long tradeSequence,
    boolean priceMismatch,
    boolean legsOverdue) {
  /** How long a closed order is remembered. */
  public static final Duration CLOSED_RETENTION = Duration.ofDays(7);

  /** The orders that have an {@link OpenOrder} row. */
  public static final Table<OrderState> OPEN_TABLE =
      Table.ofReplicasOnly("risk.order_states", OrderState.class);

  /** The other orders, for late reservations, late reports and busts. */
  public static final Table<OrderState> CLOSED_TABLE =
      Table.ofReplicasOnly("risk.closed_orders", OrderState.class, CLOSED_RETENTION);

  private static final Schema<OrderState> SCHEMA = OPEN_TABLE.getSchema();
  static final LongField<OrderState> INSTRUMENT = SCHEMA.getLongField("instrument");
  static final IntField<OrderState> SIDE = SCHEMA.getIntField("side");
  static final LongField<OrderState> PRICE = SCHEMA.getLongField("price");
  static final LongField<OrderState> LEAVES = SCHEMA.getLongField("leavesQuantity");
  static final LongField<OrderState> BOOKED = SCHEMA.getLongField("bookedQuantity");
  static final LongField<OrderState> CUMULATIVE = SCHEMA.getLongField("cumulativeQuantity");
  static final BooleanField<OrderState> RESERVED = SCHEMA.getBooleanField("reserved");
  static final BooleanField<OrderState> COUNTED = SCHEMA.getBooleanField("counted");
  static final BooleanField<OrderState> ACKNOWLEDGED = SCHEMA.getBooleanField("acknowledged");
  static final BooleanField<OrderState> UNRECONCILED = SCHEMA.getBooleanField("unreconciled");
  static final BooleanField<OrderState> FIXED_VALUE = SCHEMA.getBooleanField("fixedValue");
  static final IntField<OrderState> TRADE_DAY = SCHEMA.getIntField("tradeDay");
  static final IntField<OrderState> MISSING_LEG_COUNT = SCHEMA.getIntField("missingLegCount");
  static final LongField<OrderState> SUMMARY_QUANTITY = SCHEMA.getLongField("summaryQuantity");
  static final LongField<OrderState> LIMIT_PRICE = SCHEMA.getLongField("limitPrice");
  static final LongField<OrderState> VENUE_ORDER_ID = SCHEMA.getLongField("venueOrderId");
  static final IntField<OrderState> REPORT_DAY = SCHEMA.getIntField("reportDay");
  static final BooleanField<OrderState> DONE_FOR_DAY = SCHEMA.getBooleanField("doneForDay");
  static final BooleanField<OrderState> RESTARTED = SCHEMA.getBooleanField("restarted");
  static final BytesField<OrderState> CLIENT_ORDER_ID = SCHEMA.getBytesField("clientOrderId");
  static final BytesField<OrderState> ALIASED_ORDER_ID = SCHEMA.getBytesField("aliasedOrderId");
  static final LongField<OrderState> AVERAGE_PRICE = SCHEMA.getLongField("averagePrice");
  static final LongField<OrderState> TRADE_SEQUENCE = SCHEMA.getLongField("tradeSequence");
  static final BooleanField<OrderState> PRICE_MISMATCH = SCHEMA.getBooleanField("priceMismatch");
  static final BooleanField<OrderState> LEGS_OVERDUE = SCHEMA.getBooleanField("legsOverdue");
}
