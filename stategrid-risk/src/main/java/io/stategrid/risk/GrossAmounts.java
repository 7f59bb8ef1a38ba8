package io.stategrid.risk;

import static io.stategrid.risk.BookExposure.HAS_WORST_GROSS;
import static io.stategrid.risk.BookExposure.WORST_GROSS;
import static io.stategrid.risk.OrderTotals.DECREASE;
import static io.stategrid.risk.OrderTotals.INCREASE;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps {@link BookExposure#worstGross} equal to the sum of one term for each instrument. A term
 * depends on the position's value and on its {@link OrderTotals}, and follows each change of
 * either.
 */
final class GrossAmounts {
  private GrossAmounts() {}

  /** A book without open orders costs no lookup. */
  static void changePositionValue(
      ProcessorContext context,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      long instrument,
      long oldValue,
      long newValue) {
    long increase = 0;
    long decrease = 0;
    if (OpenAmounts.hasOpenAmount(limit)) {
      Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
      increase = totals.getLong(INCREASE);
      decrease = totals.getLong(DECREASE);
    }
    replaceTerm(
        exposure,
        computeTerm(oldValue, increase, decrease),
        computeTerm(newValue, increase, decrease));
  }

  /** Precedes the addition of the changes to {@code totals}. */
  static void changeOrderTotals(
      ProcessorContext context,
      Row<Position> position,
      Row<OrderTotals> totals,
      long increaseChange,
      long decreaseChange) {
    long increase = totals.getLong(INCREASE);
    long decrease = totals.getLong(DECREASE);
    long value = PositionRows.computeValue(context, position);
    replaceTerm(
        BookRows.getExposureRow(context),
        computeTerm(value, increase, decrease),
        computeTerm(value, increase + increaseChange, decrease + decreaseChange));
  }

  /** Computes the amount of a book that an earlier release has stored. Its totals must be valid. */
  static void initializeAmount(ProcessorContext context) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    if (exposure.getBoolean(HAS_WORST_GROSS)) {
      return;
    }
    Map<Long, OrderTotals> totalsByInstrument = new HashMap<>();
    context.forEachRow(
        OrderTotals.TABLE, totals -> totalsByInstrument.put(totals.getLongKey(), totals.get()));
    long[] sum = {0};
    context.forEachRow(
        Position.TABLE,
        position -> {
          long value = PositionRows.computeValue(context, position);
          OrderTotals totals = totalsByInstrument.remove(position.getLongKey());
          sum[0] =
              Math.addExact(
                  sum[0], totals == null ? computeTerm(value, 0, 0) : computeTerm(value, totals));
        });
    for (OrderTotals totals : totalsByInstrument.values()) {
      sum[0] = Math.addExact(sum[0], computeTerm(0, totals));
    }
    exposure.setLong(WORST_GROSS, sum[0]);
    exposure.setBoolean(HAS_WORST_GROSS, true);
  }

  /** Leaves the amount to {@link #initializeAmount}. */
  static void discardAmount(Row<BookExposure> exposure) {
    if (exposure.getBoolean(HAS_WORST_GROSS)) {
      exposure.setLong(WORST_GROSS, 0);
      exposure.setBoolean(HAS_WORST_GROSS, false);
    }
  }

  private static long computeTerm(long value, OrderTotals totals) {
    return computeTerm(value, totals.increaseAmount(), totals.decreaseAmount());
  }

  /** Equals max(|value + increase|, |value - decrease|). */
  private static long computeTerm(long value, long increase, long decrease) {
    return Math.max(Math.addExact(value, increase), Math.subtractExact(decrease, value));
  }

  private static void replaceTerm(Row<BookExposure> exposure, long oldTerm, long newTerm) {
    if (oldTerm != newTerm && exposure.getBoolean(HAS_WORST_GROSS)) {
      OpenAmounts.addValue(exposure, WORST_GROSS, newTerm - oldTerm);
    }
  }
}
