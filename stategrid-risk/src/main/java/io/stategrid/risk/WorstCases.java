package io.stategrid.risk;

import io.stategrid.Row;

/**
 * The greatest exposures that fills of the open orders can produce at the stored marks. Each is a
 * fixed-point amount that includes {@link BookLimit#used} and the {@linkplain Allowance
 * allowances}. An amount beyond the range of a long is {@link Long#MAX_VALUE}.
 *
 * @param longAmount the exposure plus the open buys
 * @param shortAmount the open sells minus the exposure
 * @param grossAmount the sum, over the instruments, of the greater of those two
 */
public record WorstCases(long longAmount, long shortAmount, long grossAmount) {
  static final WorstCases ZERO = new WorstCases(0, 0, 0);

  static WorstCases computeWorstCases(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls) {
    return new WorstCases(
        computeNetAmount(exposure, limit, controls, 1),
        computeNetAmount(exposure, limit, controls, -1),
        computeGrossAmount(exposure, limit, controls));
  }

  /** Returns the long ({@code direction} 1) or the short (-1) worst case. */
  static long computeNetAmount(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls, int direction) {
    return addSaturating(
        computeSidelessAmount(limit, controls),
        addSaturating(
            Math.multiplyExact(exposure.getLong(BookExposure.EXPOSURE), direction),
            limit.getLong(OpenAmounts.getOpenAmountField(direction))));
  }

  /** Returns 1 if fills of an order of {@code quantity} raise the exposure, and otherwise -1. */
  static int getDirection(long quantity, long markPrice) {
    return (quantity > 0) == (markPrice >= 0) ? 1 : -1;
  }

  static long computeGrossAmount(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls) {
    return addSaturating(
        computeSidelessAmount(limit, controls), exposure.getLong(BookExposure.WORST_GROSS));
  }

  /** Returns what a book could add to all three worst cases; negative past a limit. */
  static long computeHeadroom(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls) {
    return computeHeadroom(
        computeNetAmount(exposure, limit, controls, 1),
        computeNetAmount(exposure, limit, controls, -1),
        computeGrossAmount(exposure, limit, controls),
        getNetLimit(limit),
        BookControls.getLimit(controls, BookControls.GROSS_LIMIT));
  }

  /** Works as the other form, for any scope. */
  static long computeHeadroom(
      long longAmount, long shortAmount, long grossAmount, long netLimit, long grossLimit) {
    // Books that are read at different times can make both net amounts negative.
    long netAmount = Math.max(0, Math.max(longAmount, shortAmount));
    return Math.min(netLimit - netAmount, grossLimit - grossAmount);
  }

  /** A book without a net limit still refuses an order whose fills would overflow its exposure. */
  static long getNetLimit(Row<BookLimit> limit) {
    return Math.min(limit.getLong(BookLimit.LIMIT), Long.MAX_VALUE - 1);
  }

  /** Returns the sum, or the nearest long. No negative amount lowers {@link Long#MAX_VALUE}. */
  static long addSaturating(long first, long second) {
    long sum = first + second;
    if (((first ^ sum) & (second ^ sum)) < 0) {
      return first < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return Math.max(first, second) == Long.MAX_VALUE ? Long.MAX_VALUE : sum;
  }

  private static long computeSidelessAmount(Row<BookLimit> limit, Row<BookControls> controls) {
    return addSaturating(
        LimitProcessors.getUsedAmount(limit), MarkRises.computeAllowanceAmount(controls));
  }

  /** Returns the worst case on the side of an {@link OrderCheck#direction}. */
  long getNetAmount(int direction) {
    if (direction == OrderCheck.BOTH_DIRECTIONS) {
      return Math.max(longAmount, shortAmount);
    }
    return direction > 0 ? longAmount : shortAmount;
  }

  WorstCases addAmounts(WorstCases other) {
    return new WorstCases(
        addSaturating(longAmount, other.longAmount),
        addSaturating(shortAmount, other.shortAmount),
        addSaturating(grossAmount, other.grossAmount));
  }
}
