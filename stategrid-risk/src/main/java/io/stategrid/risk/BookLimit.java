package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.DecimalPlaces;
import io.stategrid.EnumField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * A book's limit and what is reserved against it. The row key is {@link #KEY}.
 *
 * @param limit a fixed-point amount
 * @param used the sum of the amounts of {@link RiskModel#RESERVE}
 * @param sequence the book's update counter at this row's last write
 * @param checksum {@link RiskModel#computeChecksum} of {@code limit}, {@code used} and {@code
 *     sequence}
 * @param openBuyAmount how much the open orders can increase the exposure: mainly the buys, and the
 *     sells of instruments with a negative mark
 * @param openSellAmount how much they can decrease it, as a positive amount
 * @param halted whether new reservations are rejected: the book has a {@link Halt} that is not
 *     reduce-only
 * @param hasOrders whether the book has had an order, so that its limit covers its exposure
 * @param unreconciledOrderCount the number of orders whose booked quantity differs from their
 *     venue's, plus 1 during a {@link BookSuspension}; new reservations are rejected unless it is 0
 * @param maxMarkAgeSeconds the age at which a mark becomes invalid; 0 for {@link
 *     RiskModel#DEFAULT_MAX_MARK_AGE}
 * @param negativeMarkBuyAmount unused; a stored component cannot be removed
 * @param negativeMarkSeconds unused
 * @param stage whether the open amounts and {@code hasOrders} are valid
 * @param hasSources whether a {@link Reconciler} has registered a source of the book
 * @param hasKnownHistory false if release f50aa4d8 or an earlier one has stored the book
 */
public record BookLimit(
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long limit,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long used,
    long sequence,
    long checksum,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long openBuyAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long openSellAmount,
    boolean halted,
    boolean hasOrders,
    int unreconciledOrderCount,
    int maxMarkAgeSeconds,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long negativeMarkBuyAmount,
    int negativeMarkSeconds,
    Stage stage,
    boolean hasSources,
    boolean hasKnownHistory) {
  /** How far a book is reconciled after an upgrade, or after orders that preceded its limit. */
  public enum Stage {
    /** An earlier release stored the row. If the book has had orders, it rejects reservations. */
    UNCHECKED,
    /** The book rejects an amount that fits only if it has never had an order. */
    ORDERS_UNKNOWN,
    /** The open amounts lack some orders, so the book rejects reservations. */
    REBUILDING,
    CURRENT
  }

  public static final Table<BookLimit> TABLE = Table.of("risk.limits", BookLimit.class);
  public static final Schema<BookLimit> SCHEMA = TABLE.getSchema();
  public static final LongField<BookLimit> LIMIT = SCHEMA.getLongField("limit");
  public static final LongField<BookLimit> USED = SCHEMA.getLongField("used");
  public static final LongField<BookLimit> SEQUENCE = SCHEMA.getLongField("sequence");
  public static final LongField<BookLimit> CHECKSUM = SCHEMA.getLongField("checksum");
  public static final LongField<BookLimit> OPEN_BUY_AMOUNT = SCHEMA.getLongField("openBuyAmount");
  public static final LongField<BookLimit> OPEN_SELL_AMOUNT = SCHEMA.getLongField("openSellAmount");
  public static final BooleanField<BookLimit> HALTED = SCHEMA.getBooleanField("halted");
  public static final IntField<BookLimit> UNRECONCILED_ORDER_COUNT =
      SCHEMA.getIntField("unreconciledOrderCount");
  static final EnumField<BookLimit, Stage> STAGE = SCHEMA.getEnumField("stage", Stage.class);
  static final BooleanField<BookLimit> HAS_SOURCES = SCHEMA.getBooleanField("hasSources");
  static final BooleanField<BookLimit> HAS_KNOWN_HISTORY =
      SCHEMA.getBooleanField("hasKnownHistory");
  static final BooleanField<BookLimit> HAS_ORDERS = SCHEMA.getBooleanField("hasOrders");
  static final IntField<BookLimit> MAX_MARK_AGE_SECONDS = SCHEMA.getIntField("maxMarkAgeSeconds");

  /** The row key. */
  public static final long KEY = 0;

  /** Creates a row as release f50aa4d8 stored it. */
  public BookLimit(
      long limit,
      long used,
      long sequence,
      long checksum,
      long openBuyAmount,
      long openSellAmount,
      boolean halted,
      boolean hasOrders,
      int unreconciledOrderCount,
      int maxMarkAgeSeconds,
      long negativeMarkBuyAmount,
      int negativeMarkSeconds) {
    this(
        limit,
        used,
        sequence,
        checksum,
        openBuyAmount,
        openSellAmount,
        halted,
        hasOrders,
        unreconciledOrderCount,
        maxMarkAgeSeconds,
        negativeMarkBuyAmount,
        negativeMarkSeconds,
        Stage.UNCHECKED,
        false,
        false);
  }

  /**
   * Returns whether the book has had an order, or an earlier release may have left no trace of one.
   */
  public boolean mayHaveOrders() {
    return hasOrders || stage == Stage.ORDERS_UNKNOWN || (stage == Stage.UNCHECKED && sequence > 0);
  }
}
