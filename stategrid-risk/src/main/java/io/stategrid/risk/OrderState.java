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
 * @param fixedValue unused
 * @param tradeDay unused
 * @param missingLegCount the legs of a spread's summaries that are not booked; negative while legs
 *     are ahead of their summary
 * @param summaryQuantity the quantity of those summaries, which stays reserved
 * @param limitPrice the signed price of the order's current terms, if {@code hasLimitPrice}
 * @param reservedLimitPrice unused
 * @param venueOrderId the {@linkplain OrderReport#computeDigest digest} of the venue's id, or 0
 * @param reportDay unused
 * @param doneForDay unused
 * @param restarted unused
 * @param clientOrderId the id by which the venue knows the order, if it is not part of the row key
 * @param aliasedOrderId unused
 * @param averagePrice unused
 * @param tradeSequence unused
 * @param priceMismatch unused
 * @param legsOverdue whether only some legs of a spread's trade are booked
 * @param valued whether the order counts in the limit row
 * @param statementId its source's statement id at its last report, listing or omission
 * @param updateTimeMs the wall time of its reservation or its newest live report
 * @param reportTimeMs the venue's time of that report, or 0
 * @param reservationToken identifies the call of an {@link OrderChecker} that may release the
 *     order; negative if a close has preceded the record of an allowance
 * @param replacementToken the digest of the id of a replacement that the venue has not answered, or
 *     0
 * @param replacementQuantity its total quantity, which includes the fills so far
 * @param replacementPrice its price; release 0.4 stored the magnitude
 * @param hasLimitPrice whether {@code limitPrice} is known
 * @param legs the {@link OrderArguments#legs} of its reservation
 * @param declaredQuantity the order's quantity to which those of {@code legs} refer
 * @param firstSequence the book's update counter at the first write of the order, or 0
 * @param grantTimeMs the wall time of its reservation, which no fill precedes; or 0
 * @param excludedQuantity the signed fills that a cutoff has excluded before an allowance's record
 * @param amendmentTimeMs the venue's time of the newest bust or correction in a statement, or 0
 * @param listedStatementId the last statement that has listed it, or 0
 * @param provisional whether it was open before {@code statementId}, and has had only delayed
 *     statuses since
 * @param hasInitialStatus whether a live report has acknowledged it without fills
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
    boolean legsOverdue,
    boolean valued,
    long statementId,
    long updateTimeMs,
    long reportTimeMs,
    long reservationToken,
    long replacementToken,
    long replacementQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long replacementPrice,
    boolean hasLimitPrice,
    String legs,
    long declaredQuantity,
    long firstSequence,
    long grantTimeMs,
    long excludedQuantity,
    long amendmentTimeMs,
    long listedStatementId,
    boolean provisional,
    boolean hasInitialStatus) {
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
  static final IntField<OrderState> MISSING_LEG_COUNT = SCHEMA.getIntField("missingLegCount");
  static final LongField<OrderState> SUMMARY_QUANTITY = SCHEMA.getLongField("summaryQuantity");
  static final LongField<OrderState> VENUE_ORDER_ID = SCHEMA.getLongField("venueOrderId");
  static final BooleanField<OrderState> LEGS_OVERDUE = SCHEMA.getBooleanField("legsOverdue");
  static final BooleanField<OrderState> VALUED = SCHEMA.getBooleanField("valued");
  static final LongField<OrderState> STATEMENT_ID = SCHEMA.getLongField("statementId");
  static final LongField<OrderState> UPDATE_TIME_MS = SCHEMA.getLongField("updateTimeMs");
  static final LongField<OrderState> REPORT_TIME_MS = SCHEMA.getLongField("reportTimeMs");
  static final LongField<OrderState> RESERVATION_TOKEN = SCHEMA.getLongField("reservationToken");
  static final BytesField<OrderState> CLIENT_ORDER_ID = SCHEMA.getBytesField("clientOrderId");

  static final LongField<OrderState> REPLACEMENT_TOKEN = SCHEMA.getLongField("replacementToken");
  static final LongField<OrderState> REPLACEMENT_QUANTITY =
      SCHEMA.getLongField("replacementQuantity");
  static final LongField<OrderState> REPLACEMENT_PRICE = SCHEMA.getLongField("replacementPrice");
  static final LongField<OrderState> LIMIT_PRICE = SCHEMA.getLongField("limitPrice");
  static final BooleanField<OrderState> HAS_LIMIT_PRICE = SCHEMA.getBooleanField("hasLimitPrice");
  static final BytesField<OrderState> LEGS = SCHEMA.getBytesField("legs");
  static final LongField<OrderState> DECLARED_QUANTITY = SCHEMA.getLongField("declaredQuantity");
  static final LongField<OrderState> FIRST_SEQUENCE = SCHEMA.getLongField("firstSequence");
  static final LongField<OrderState> GRANT_TIME_MS = SCHEMA.getLongField("grantTimeMs");
  static final LongField<OrderState> EXCLUDED_QUANTITY = SCHEMA.getLongField("excludedQuantity");
  static final LongField<OrderState> AMENDMENT_TIME_MS = SCHEMA.getLongField("amendmentTimeMs");
  static final LongField<OrderState> LISTED_STATEMENT_ID = SCHEMA.getLongField("listedStatementId");
  static final BooleanField<OrderState> PROVISIONAL = SCHEMA.getBooleanField("provisional");
  static final BooleanField<OrderState> HAS_INITIAL_STATUS =
      SCHEMA.getBooleanField("hasInitialStatus");
}
