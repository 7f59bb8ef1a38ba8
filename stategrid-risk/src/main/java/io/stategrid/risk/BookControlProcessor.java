package io.stategrid.risk;

import static io.stategrid.risk.LimitChange.NO_LIMIT;
import static io.stategrid.risk.LimitChange.UNCHANGED;
import static io.stategrid.risk.LimitChange.selectValue;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** Changes the limits of a book. */
final class BookControlProcessor {
  enum Verification {
    UNCHANGED,
    /** Changes nothing, but is rejected if {@link #REQUIRED} would be. */
    POSSIBLE,
    REQUIRED,
    NOT_REQUIRED
  }

  /**
   * The components are those of {@link LimitChange}.
   *
   * @param positionLimits pairs of an instrument and its greatest quantity
   * @param detachVersion orders a change of {@code verification}; see {@link FirmGuard}
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Arguments(
      long netLimit,
      long grossLimit,
      long maxOrderAmount,
      long collarBasisPoints,
      Verification verification,
      byte[] positionLimits,
      String caller,
      long detachVersion) {
    Arguments(
        long netLimit,
        long grossLimit,
        long maxOrderAmount,
        long collarBasisPoints,
        Verification verification,
        byte[] positionLimits,
        String caller) {
      this(
          netLimit,
          grossLimit,
          maxOrderAmount,
          collarBasisPoints,
          verification,
          positionLimits,
          caller,
          0);
    }

    Arguments(Verification verification) {
      this(verification, 0);
    }

    Arguments(Verification verification, long detachVersion) {
      this(
          UNCHANGED, UNCHANGED, UNCHANGED, UNCHANGED, verification, new byte[0], "", detachVersion);
    }
  }

  static final Processor<Arguments, ChangeResult> CHANGE_BOOK =
      Processor.of(
              "risk.change_book_limits",
              1,
              Arguments.class,
              ChangeResult.class,
              BookControlProcessor::applyChange)
          .withoutMemoryLimit();

  private BookControlProcessor() {}

  static RiskStatus changeBook(Grid grid, long book, Arguments arguments) {
    return GridCalls.callProcessor(grid, CHANGE_BOOK, RiskScope.ofBook(book), arguments).status();
  }

  private static void applyChange(
      ProcessorContext context, Value<Arguments> arguments, Value<ChangeResult> result) {
    RiskStatus status = changeLimits(context, arguments.get());
    if (status == RiskStatus.APPLIED) {
      BookRows.incrementSequence(context);
      recordChange(context, arguments.get());
    } else {
      context.reject();
    }
    result.set(new ChangeResult(status));
  }

  /** The hierarchy records that a book is listed. */
  private static void recordChange(ProcessorContext context, Arguments change) {
    String detail =
        DecisionRows.formatLimits(change.netLimit(), change.grossLimit())
            + DecisionRows.formatLimit(
                "max_order", change.maxOrderAmount(), RiskModel.DECIMAL_PLACES)
            + DecisionRows.formatLimit("collar_basis_points", change.collarBasisPoints(), 0)
            + (change.verification() == Verification.NOT_REQUIRED ? "detached" : "");
    if (!detail.isEmpty() || change.positionLimits().length > 0) {
      DecisionRows.addChange(
          context,
          Decision.Kind.LIMIT_CHANGE,
          RiskScope.ofBook(context.getRoutingKey()),
          change.caller(),
          "",
          detail,
          change.positionLimits());
    }
  }

  private static RiskStatus changeLimits(ProcessorContext context, Arguments change) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (!limit.exists()) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    Row<BookControls> row = BookControls.getRow(context);
    BookControls stored = row.exists() ? row.get() : BookControls.NONE;
    boolean isListing = change.verification() == Verification.REQUIRED;
    boolean isDetaching = change.verification() == Verification.NOT_REQUIRED;
    if (isDetaching && change.detachVersion() <= stored.listingVersion()) {
      return RiskStatus.OUT_OF_ORDER;
    }
    boolean addsPositionLimit = addsPositionLimit(context, change);
    BookControls controls =
        new BookControls(
            selectValue(change.grossLimit(), stored.grossLimit()),
            selectValue(change.maxOrderAmount(), stored.maxOrderAmount()),
            selectValue(change.collarBasisPoints(), stored.collarBasisPoints()),
            isListing || (stored.needsVerification() && !isDetaching),
            stored.allowanceAmount(),
            stored.hasHalts(),
            stored.positionLimitCount() + changePositionLimits(context, change),
            stored.positionLimitEpoch() + (addsPositionLimit ? 1 : 0),
            addsPositionLimit ? stored.allowanceAmount() : stored.outdatedAllowanceAmount(),
            stored.markEpoch(),
            stored.earlierEpochAmount(),
            stored.allowanceRise(),
            stored.epochRise(),
            Math.max(stored.listingVersion(), isListing ? change.detachVersion() : 0),
            isDetaching || (stored.isDetached() && !isListing),
            stored.unmarkedPositionCount(),
            stored.hasLaggingSource(),
            stored.compoundingEndEpoch());
    if (!controls.needsVerification() && controls.allowanceAmount() > 0) {
      return RiskStatus.ORDER_WORKING;
    }
    if (controls.grossLimit() != NO_LIMIT
        || controls.needsVerification()
        || change.verification() == Verification.POSSIBLE) {
      // Valid amounts stay valid, so the sums of the hierarchy need not check them again.
      if (!BookUpgrade.hasValidAmounts(context, limit)) {
        return RiskStatus.UNRECONCILED;
      }
      GrossAmounts.initializeAmount(context);
    }
    if (!controls.equals(stored)) {
      row.set(controls);
    }
    limit.setLong(BookLimit.LIMIT, selectValue(change.netLimit(), limit.getLong(BookLimit.LIMIT)));
    return RiskStatus.APPLIED;
  }

  private static boolean addsPositionLimit(ProcessorContext context, Arguments change) {
    long[] pairs = LongLists.decodeList(change.positionLimits());
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index + 1] != NO_LIMIT
          && !context.getRow(BookControls.POSITION_TABLE, pairs[index]).exists()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the change of their number. */
  private static int changePositionLimits(ProcessorContext context, Arguments change) {
    int countChange = 0;
    long[] pairs = LongLists.decodeList(change.positionLimits());
    for (int index = 0; index < pairs.length; index += 2) {
      Row<BookControls.PositionLimit> positionLimit =
          context.getRow(BookControls.POSITION_TABLE, pairs[index]);
      countChange += (pairs[index + 1] == NO_LIMIT ? 0 : 1) - (positionLimit.exists() ? 1 : 0);
      if (pairs[index + 1] == NO_LIMIT) {
        positionLimit.delete();
      } else {
        positionLimit.setLong(BookControls.MAX_QUANTITY, pairs[index + 1]);
      }
    }
    return countChange;
  }
}
