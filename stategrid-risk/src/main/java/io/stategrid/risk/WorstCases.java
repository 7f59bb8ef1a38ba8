package io.stategrid.risk;

import io.stategrid.Row;

/**
 * The greatest exposures that fills of the open orders can produce at the stored marks. Each is a
 * fixed-point amount that includes {@link BookLimit#used}.
 *
 * @param longAmount the exposure plus the open buys
 * @param shortAmount the open sells minus the exposure
 * @param grossAmount the sum, over the instruments, of the greater of those two
 */
public record WorstCases(long longAmount, long shortAmount, long grossAmount) {
  static final WorstCases ZERO = new WorstCases(0, 0, 0);

  /** The rows must be of one version. */
  static WorstCases fromRows(Row<BookExposure> exposure, Row<BookLimit> limit) {
    return new WorstCases(
        computeNetAmount(exposure, limit, 1),
        computeNetAmount(exposure, limit, -1),
        computeGrossAmount(exposure, limit));
  }

  /** Returns the long ({@code direction} 1) or the short (-1) worst case. */
  static long computeNetAmount(Row<BookExposure> exposure, Row<BookLimit> limit, int direction) {
    return Math.addExact(
        LimitProcessors.getUsedAmount(limit),
        Math.addExact(
            Math.multiplyExact(exposure.getLong(BookExposure.EXPOSURE), direction),
            limit.getLong(OpenAmounts.getOpenAmountField(direction))));
  }

  static long computeGrossAmount(Row<BookExposure> exposure, Row<BookLimit> limit) {
    return Math.addExact(
        LimitProcessors.getUsedAmount(limit), exposure.getLong(BookExposure.WORST_GROSS));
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
