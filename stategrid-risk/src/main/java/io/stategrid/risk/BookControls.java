package io.stategrid.risk;

import static io.stategrid.risk.LimitChange.NO_LIMIT;

import io.stategrid.BooleanField;
import io.stategrid.DecimalPlaces;
import io.stategrid.DoubleField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * A book's limits other than the net one. Fills at a mark neither read nor write the row.
 *
 * @param needsVerification whether the hierarchy may list the book, so that only an {@link
 *     OrderChecker} may reserve in it
 * @param allowanceAmount the sum of {@link Allowance#getHeldAmount}
 * @param hasHalts whether the book has a {@link HaltSet}
 * @param positionLimitEpoch increases whenever an instrument without a position limit gets one
 * @param outdatedAllowanceAmount what the allowances with an earlier epoch hold. Their unrecorded
 *     orders may be in an instrument with a position limit.
 * @param markEpoch the current epoch of {@link MarkRises}
 * @param earlierEpochAmount what the allowances with an earlier {@link Allowance#markEpoch} hold
 * @param allowanceRise the largest rise of an instrument's value since the previous epoch's start,
 *     such as 0.1 for 10%. The worst cases count {@code allowanceAmount} with it.
 * @param epochRise the largest since the current epoch's start
 * @param listingVersion the highest {@link FirmGuard#detachVersion} at which a listing has begun
 * @param isDetached whether an operator has exempted the book from the firm's limits
 * @param unmarkedPositionCount the number of {@link UnmarkedPositions}
 * @param hasLaggingSource whether one of the book's sources is {@linkplain Reconciler#submitLag
 *     behind its reports}
 * @param compoundingEndEpoch the first {@code markEpoch} that no rise without a {@link
 *     MarkRises.Low} affects
 */
record BookControls(
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long grossLimit,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long maxOrderAmount,
    long collarBasisPoints,
    boolean needsVerification,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long allowanceAmount,
    boolean hasHalts,
    long positionLimitCount,
    long positionLimitEpoch,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long outdatedAllowanceAmount,
    long markEpoch,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long earlierEpochAmount,
    double allowanceRise,
    double epochRise,
    long listingVersion,
    boolean isDetached,
    long unmarkedPositionCount,
    boolean hasLaggingSource,
    long compoundingEndEpoch) {
  /**
   * The greatest quantity, long or short, of the instrument that is the row key.
   *
   * @param maxQuantity in the units of {@link Position#quantity}
   */
  record PositionLimit(long maxQuantity) {}

  static final BookControls NONE =
      new BookControls(
          NO_LIMIT, NO_LIMIT, NO_LIMIT, false, 0, false, 0, 0, 0, 0, 0, 0, 0, 0, false, 0, false,
          0);
  static final long KEY = 0;
  static final Table<BookControls> TABLE = Table.of("risk.book_controls", BookControls.class);
  static final LongField<BookControls> GROSS_LIMIT = TABLE.getSchema().getLongField("grossLimit");
  static final LongField<BookControls> MAX_ORDER_AMOUNT =
      TABLE.getSchema().getLongField("maxOrderAmount");
  static final LongField<BookControls> COLLAR = TABLE.getSchema().getLongField("collarBasisPoints");
  static final LongField<BookControls> ALLOWANCE_AMOUNT =
      TABLE.getSchema().getLongField("allowanceAmount");
  static final LongField<BookControls> POSITION_LIMIT_COUNT =
      TABLE.getSchema().getLongField("positionLimitCount");
  static final LongField<BookControls> POSITION_LIMIT_EPOCH =
      TABLE.getSchema().getLongField("positionLimitEpoch");
  static final LongField<BookControls> OUTDATED_ALLOWANCE_AMOUNT =
      TABLE.getSchema().getLongField("outdatedAllowanceAmount");
  static final LongField<BookControls> MARK_EPOCH = TABLE.getSchema().getLongField("markEpoch");
  static final LongField<BookControls> EARLIER_EPOCH_AMOUNT =
      TABLE.getSchema().getLongField("earlierEpochAmount");
  static final DoubleField<BookControls> ALLOWANCE_RISE =
      TABLE.getSchema().getDoubleField("allowanceRise");
  static final DoubleField<BookControls> EPOCH_RISE = TABLE.getSchema().getDoubleField("epochRise");
  static final LongField<BookControls> UNMARKED_COUNT =
      TABLE.getSchema().getLongField("unmarkedPositionCount");
  static final BooleanField<BookControls> HAS_LAGGING_SOURCE =
      TABLE.getSchema().getBooleanField("hasLaggingSource");
  static final LongField<BookControls> COMPOUNDING_END_EPOCH =
      TABLE.getSchema().getLongField("compoundingEndEpoch");
  static final BooleanField<BookControls> HAS_HALTS = TABLE.getSchema().getBooleanField("hasHalts");
  static final BooleanField<BookControls> NEEDS_VERIFICATION =
      TABLE.getSchema().getBooleanField("needsVerification");
  static final BooleanField<BookControls> IS_DETACHED =
      TABLE.getSchema().getBooleanField("isDetached");

  static final Table<PositionLimit> POSITION_TABLE =
      Table.of("risk.position_limits", PositionLimit.class);
  static final LongField<PositionLimit> MAX_QUANTITY =
      POSITION_TABLE.getSchema().getLongField("maxQuantity");

  static Row<BookControls> getRow(ProcessorContext context) {
    return context.getRow(TABLE, KEY);
  }

  static Row<BookControls> getOrCreateRow(ProcessorContext context) {
    Row<BookControls> row = getRow(context);
    if (!row.exists()) {
      row.set(NONE);
    }
    return row;
  }

  /** Returns {@link LimitChange#NO_LIMIT} for an absent row. */
  static <T> long getLimit(Row<T> row, LongField<T> field) {
    return row.exists() ? row.getLong(field) : NO_LIMIT;
  }
}
