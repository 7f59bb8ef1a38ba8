package io.stategrid.risk;

import io.stategrid.Row;

/**
 * The greatest exposures that fills of the open orders can produce at the stored marks. Each is a
 * fixed-point amount that includes {@link BookLimit#used} and the {@linkplain Allowance
 * allowances}.
 *
 * @param longAmount the exposure plus the open buys
 * @param shortAmount the open sells minus the exposure
 * @param grossAmount the sum, over the instruments, of the greater of those two
 */
public record WorstCases(long longAmount, long shortAmount, long grossAmount) {
  static final WorstCases ZERO = new WorstCases(0, 0, 0);

  /** Returns the long ({@code direction} 1) or the short (-1) worst case. */
  static long computeNetAmount(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls, int direction) {
    return Math.addExact(
        computeSidelessAmount(limit, controls),
        Math.addExact(
            Math.multiplyExact(exposure.getLong(BookExposure.EXPOSURE), direction),
            limit.getLong(OpenAmounts.getOpenAmountField(direction))));
  }

  /** Returns 1 if fills of an order of {@code quantity} raise the exposure, and otherwise -1. */
  static int getDirection(long quantity, long markPrice) {
    return (quantity > 0) == (markPrice >= 0) ? 1 : -1;
  }

  static long computeGrossAmount(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls) {
    return Math.addExact(
        computeSidelessAmount(limit, controls), exposure.getLong(BookExposure.WORST_GROSS));
  }

  /** Returns what a book could add to all three worst cases; negative past a limit. */
  static long computeHeadroom(
      Row<BookExposure> exposure, Row<BookLimit> limit, Row<BookControls> controls) {
    long netAmount =
        Math.max(
            computeNetAmount(exposure, limit, controls, 1),
            computeNetAmount(exposure, limit, controls, -1));
    return Math.min(
        limit.getLong(BookLimit.LIMIT) - netAmount,
        BookControls.getLimit(controls, BookControls.GROSS_LIMIT)
            - computeGrossAmount(exposure, limit, controls));
  }

  private static long computeSidelessAmount(Row<BookLimit> limit, Row<BookControls> controls) {
    return Math.addExact(
        LimitProcessors.getUsedAmount(limit), controls.getLong(BookControls.ALLOWANCE_AMOUNT));
  }

  long getNetAmount(int direction) {
    return direction > 0 ? longAmount : shortAmount;
  }

  WorstCases addAmounts(WorstCases other) {
    return new WorstCases(
        Math.addExact(longAmount, other.longAmount),
        Math.addExact(shortAmount, other.shortAmount),
        Math.addExact(grossAmount, other.grossAmount));
  }
}
