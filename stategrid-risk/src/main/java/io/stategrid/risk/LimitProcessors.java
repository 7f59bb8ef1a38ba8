package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** Changes of a book's limit row. */
final class LimitProcessors {
  private LimitProcessors() {}

  static void reserveAmount(
      ProcessorContext context, Value<AmountArguments> arguments, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long amount = arguments.getLong(AmountArguments.AMOUNT);
    long used = Math.addExact(getUsedAmount(limit), amount);
    RiskStatus status = amount > 0 ? checkBook(limit) : checkExistence(limit);
    if (status == RiskStatus.APPLIED) {
      if (used < 0) {
        status = RiskStatus.EXCESS_RELEASE;
      } else if (amount > 0
          && computeTotal(context, limit, used) > limit.getLong(BookLimit.LIMIT)) {
        status = RiskStatus.LIMIT_EXCEEDED;
      } else {
        limit.setLong(BookLimit.USED, used);
      }
    }
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void setLimit(
      ProcessorContext context, Value<AmountArguments> arguments, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = checkExistence(limit);
    limit.setLong(BookLimit.LIMIT, getLimitAmount(arguments));
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  static void setHalted(
      ProcessorContext context, Value<HaltArguments> arguments, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = checkExistence(limit);
    limit.setBoolean(BookLimit.HALTED, arguments.getBoolean(HaltArguments.HALTED));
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
    BookRows.finishLimitUpdate(context, status, limit, result);
  }

  /** Returns {@code APPLIED} if the book accepts reservations, and otherwise why it does not. */
  static RiskStatus checkBook(Row<BookLimit> limit) {
    if (limit.getBoolean(BookLimit.HALTED)) {
      return RiskStatus.HALTED;
    }
    return limit.getInt(BookLimit.UNRECONCILED_ORDER_COUNT) != 0
        ? RiskStatus.UNRECONCILED
        : checkExistence(limit);
  }

  /** Returns whether the limit holds once every open order on one side has been filled. */
  static boolean isWithinLimit(
      ProcessorContext context, Row<BookLimit> limit, long exposure, boolean isIncrease) {
    return Math.addExact(
            getUsedAmount(limit), computeWorstExposure(context, limit, exposure, isIncrease))
        <= limit.getLong(BookLimit.LIMIT);
  }

  static long getLimitAmount(Value<AmountArguments> arguments) {
    long amount = arguments.getLong(AmountArguments.AMOUNT);
    if (amount < 0) {
      throw new IllegalArgumentException("limit=" + amount + " must not be negative");
    }
    return amount;
  }

  /** An amount has no side, so in a book with orders it must fit on both. */
  private static long computeTotal(ProcessorContext context, Row<BookLimit> limit, long used) {
    if (!limit.getBoolean(BookLimit.HAS_ORDERS) && !OpenAmounts.hasOpenAmount(limit)) {
      return used;
    }
    long exposure = BookRows.getExposureRow(context).getLong(BookExposure.EXPOSURE);
    return Math.addExact(
        used,
        Math.max(
            computeWorstExposure(context, limit, exposure, true),
            computeWorstExposure(context, limit, exposure, false)));
  }

  private static long computeWorstExposure(
      ProcessorContext context, Row<BookLimit> limit, long exposure, boolean isIncrease) {
    return isIncrease
        ? Math.addExact(OpenAmounts.computeIncreaseAmount(context, limit), exposure)
        : Math.subtractExact(limit.getLong(BookLimit.OPEN_SELL_AMOUNT), exposure);
  }

  /** Stored data can have a negative counter, from a repeated release. It grants no headroom. */
  private static long getUsedAmount(Row<BookLimit> limit) {
    return Math.max(0, limit.getLong(BookLimit.USED));
  }

  private static RiskStatus checkExistence(Row<BookLimit> limit) {
    return limit.exists() ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_BOOK;
  }
}
