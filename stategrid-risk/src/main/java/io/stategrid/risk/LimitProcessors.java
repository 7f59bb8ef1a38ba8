package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.time.Duration;

/** Changes of a book's limit row. */
final class LimitProcessors {
  /** An applied update of {@link RiskModel#RESERVE}. The row key is its id. */
  record AppliedAmount(@DecimalPlaces(RiskModel.DECIMAL_PLACES) long amount) {}

  static final Table<AppliedAmount> AMOUNT_TABLE =
      Table.ofReplicasOnly("risk.applied_amounts", AppliedAmount.class, Duration.ofDays(7));
  private static final LongField<AppliedAmount> APPLIED_AMOUNT =
      AMOUNT_TABLE.getSchema().getLongField("amount");

  /** No update has this id. Its row's amount is the digest of the book's applied ids. */
  static final long ID_DIGEST_KEY = 0;

  private LimitProcessors() {}

  static void reserveAmount(
      ProcessorContext context, Value<AmountArguments> arguments, Value<RiskResult> result) {
    addAmount(context, arguments, result, false);
  }

  static void reserveFromCounter(
      ProcessorContext context, Value<AmountArguments> arguments, Value<RiskResult> result) {
    addAmount(context, arguments, result, true);
  }

  private static void addAmount(
      ProcessorContext context,
      Value<AmountArguments> arguments,
      Value<RiskResult> result,
      boolean isCounter) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long amount = arguments.getLong(AmountArguments.AMOUNT);
    long updateId = arguments.getLong(AmountArguments.UPDATE_ID);
    if (updateId != 0) {
      Row<AppliedAmount> applied = context.getRow(AMOUNT_TABLE, updateId);
      if (applied.exists()) {
        boolean isSame = applied.getLong(APPLIED_AMOUNT) == amount;
        BookRows.finishLimitUpdate(
            context, isSame ? RiskStatus.DUPLICATE : RiskStatus.EXECUTION_ID_REUSED, limit, result);
        return;
      }
      applied.setLong(APPLIED_AMOUNT, amount); // A rejection discards it.
      Row<AppliedAmount> digest = context.getRow(AMOUNT_TABLE, ID_DIGEST_KEY);
      digest.setLong(
          APPLIED_AMOUNT,
          digest.getLong(APPLIED_AMOUNT) + RiskModel.computeChecksum(amount, 0, updateId));
    }
    long storedUsed = limit.getLong(BookLimit.USED);
    long used = Math.addExact(getUsedAmount(limit), amount);
    RiskStatus status = amount > 0 ? checkBook(context, limit) : checkExistence(limit);
    if (status == RiskStatus.APPLIED) {
      limit.setLong(BookLimit.USED, used);
      if (used < 0) {
        status = RiskStatus.EXCESS_RELEASE;
      } else if (amount > 0) {
        status = checkAmount(context, limit, isCounter);
      }
    }
    if (status != RiskStatus.APPLIED) {
      // The result of a rejection shows the unchanged counter.
      limit.setLong(BookLimit.USED, storedUsed);
    }
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void setLimit(
      ProcessorContext context, Value<AmountArguments> arguments, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = checkExistence(limit);
    limit.setLong(BookLimit.LIMIT, getLimitAmount(arguments));
    recordLimit(context, limit);
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void recordLimit(ProcessorContext context, Row<BookLimit> limit) {
    DecisionRows.addBookChange(
        context,
        Decision.Kind.LIMIT_CHANGE,
        "",
        DecisionRows.formatLimits(limit.getLong(BookLimit.LIMIT), LimitChange.UNCHANGED));
  }

  static void setHalted(
      ProcessorContext context, Value<HaltArguments> arguments, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = checkExistence(limit);
    HaltProcessor.setBookHalted(context, arguments.getBoolean(HaltArguments.HALTED));
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void setMaxMarkAge(
      ProcessorContext context, Value<MarkAgeArguments> arguments, Value<RiskResult> result) {
    int maxAgeSeconds = arguments.getInt(MarkAgeArguments.MAX_AGE_SECONDS);
    if (maxAgeSeconds <= 0) {
      throw new IllegalArgumentException("maxAgeSeconds=" + maxAgeSeconds + " must be positive");
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = checkExistence(limit);
    limit.setInt(BookLimit.MAX_MARK_AGE_SECONDS, maxAgeSeconds);
    DecisionRows.addBookChange(
        context, Decision.Kind.LIMIT_CHANGE, "", "max_mark_age=" + maxAgeSeconds + "s");
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  /** Returns {@code APPLIED} if the book accepts reservations, and otherwise why it does not. */
  static RiskStatus checkBook(ProcessorContext context, Row<BookLimit> limit) {
    if (!limit.exists()) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    if (limit.getBoolean(BookLimit.HALTED)) {
      return RiskStatus.HALTED;
    }
    if (isUnreconciled(context, limit)) {
      return RiskStatus.UNRECONCILED;
    }
    return context.isRowMemoryLow() ? RiskStatus.ROW_MEMORY_LOW : RiskStatus.APPLIED;
  }

  static boolean isUnreconciled(ProcessorContext context, Row<BookLimit> limit) {
    return limit.getInt(BookLimit.UNRECONCILED_ORDER_COUNT) != 0
        || !BookUpgrade.hasValidAmounts(context, limit)
        || !BookSources.hasValidLease(context, limit)
        || LossConfirmation.isPending(context);
  }

  /**
   * Returns whether the limit holds after any fills of the open orders, above (1) or below (-1).
   */
  private static boolean isWithinLimit(
      ProcessorContext context, Row<BookLimit> limit, Row<BookControls> controls, int direction) {
    return WorstCases.computeNetAmount(BookRows.getExposureRow(context), limit, controls, direction)
        <= limit.getLong(BookLimit.LIMIT);
  }

  static long getLimitAmount(Value<AmountArguments> arguments) {
    long amount = arguments.getLong(AmountArguments.AMOUNT);
    if (amount < 0) {
      throw new IllegalArgumentException("limit=" + amount + " must not be negative");
    }
    return amount;
  }

  /** An amount has no side, so unless the limit is a plain counter, it must fit on both. */
  private static RiskStatus checkAmount(
      ProcessorContext context, Row<BookLimit> limit, boolean isCounter) {
    Row<BookControls> controls = BookControls.getRow(context);
    RiskStatus status = checkControls(context, controls, limit);
    if (status != RiskStatus.APPLIED) {
      return status;
    }
    boolean coversExposure = !isCounter || limit.getBoolean(BookLimit.HAS_ORDERS);
    if (getUsedAmount(limit) > limit.getLong(BookLimit.LIMIT)) {
      return RiskStatus.LIMIT_EXCEEDED;
    }
    if ((coversExposure || limit.getEnum(BookLimit.STAGE) == BookLimit.Stage.ORDERS_UNKNOWN)
        && !(isWithinLimit(context, limit, controls, 1)
            && isWithinLimit(context, limit, controls, -1))) {
      return coversExposure ? RiskStatus.LIMIT_EXCEEDED : RiskStatus.UNRECONCILED;
    }
    if (!coversExposure) {
      return RiskStatus.APPLIED;
    }
    UnmarkedPositions.countStoredPositions(context);
    return UnmarkedPositions.hasPositions(controls) ? RiskStatus.NO_VALID_MARK : RiskStatus.APPLIED;
  }

  private static RiskStatus checkControls(
      ProcessorContext context, Row<BookControls> controls, Row<BookLimit> limit) {
    RiskStatus status = FirmGuard.checkUnverifiedCaller(context, controls);
    if (status != RiskStatus.APPLIED) {
      return status;
    }
    return controls.exists()
            && WorstCases.computeGrossAmount(BookRows.getExposureRow(context), limit, controls)
                > controls.getLong(BookControls.GROSS_LIMIT)
        ? RiskStatus.GROSS_LIMIT_EXCEEDED
        : HaltProcessor.checkBookHalts(context, false);
  }

  /** Stored data can have a negative counter, from a repeated release. It grants no headroom. */
  static long getUsedAmount(Row<BookLimit> limit) {
    return Math.max(0, limit.getLong(BookLimit.USED));
  }

  private static RiskStatus checkExistence(Row<BookLimit> limit) {
    return limit.exists() ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_BOOK;
  }
}
