package io.stategrid.risk;

import static io.stategrid.risk.BookControls.ALLOWANCE_AMOUNT;
import static io.stategrid.risk.BookControls.ALLOWANCE_RISE;
import static io.stategrid.risk.BookControls.COMPOUNDING_END_EPOCH;
import static io.stategrid.risk.BookControls.EARLIER_EPOCH_AMOUNT;
import static io.stategrid.risk.BookControls.EPOCH_RISE;
import static io.stategrid.risk.BookControls.MARK_EPOCH;

import io.stategrid.DoubleField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * Bounds by how much marks and FX rates have raised the value of the orders that a book's
 * allowances have accepted but not recorded. Those can be in any instrument, and from any time
 * since their holder's last report.
 *
 * <p>Time is divided into epochs. One ends when every allowance that holds an amount has recorded
 * its orders from before that epoch. So each unrecorded order is from the current epoch or the
 * previous one, and {@link BookControls#allowanceRise} is the largest rise within those two. See
 * journal/decisions/silent-allowances.md.
 */
final class MarkRises {
  /**
   * The lowest {@linkplain Valuation#computeUnitValue unit values} of the instrument that is the
   * row key, up to its last rise. It has only fallen since, so a fall writes nothing.
   *
   * @param epochValue the lowest in {@code epoch}
   * @param earlierValue the lowest in {@code epoch} and the one before
   */
  record Low(long epoch, double epochValue, double earlierValue) {}

  static final Table<Low> TABLE = Table.ofReplicasOnly("risk.mark_lows", Low.class);

  private static final LongField<Low> EPOCH = TABLE.getSchema().getLongField("epoch");
  private static final DoubleField<Low> EPOCH_VALUE =
      TABLE.getSchema().getDoubleField("epochValue");
  private static final DoubleField<Low> EARLIER_VALUE =
      TABLE.getSchema().getDoubleField("earlierValue");

  private MarkRises() {}

  /** Follows a change of a mark price. Allocates nothing. */
  static void followMark(ProcessorContext context, long instrument, long oldPrice, long newPrice) {
    if (Math.abs(newPrice) > Math.abs(oldPrice) && hasAllowances(context)) {
      Row<PositionTerms> terms = context.getRow(PositionTerms.TABLE, instrument);
      followValue(
          context,
          instrument,
          Valuation.computeUnitValue(terms, instrument, oldPrice),
          Valuation.computeUnitValue(terms, instrument, newPrice));
    }
  }

  /** Follows a change of a unit value. No order has been accepted at one of 0. */
  static void followValue(
      ProcessorContext context, long instrument, double oldValue, double newValue) {
    if (oldValue == 0 || newValue <= oldValue || !hasAllowances(context)) {
      return;
    }
    Row<BookControls> controls = BookControls.getRow(context);
    Row<Low> low = context.getRow(TABLE, instrument);
    long epoch = controls.getLong(MARK_EPOCH);
    boolean canStore = low.exists() || !context.isRowMemoryLow();
    long age = low.exists() ? epoch - low.getLong(EPOCH) : Long.MAX_VALUE;
    double epochValue = age == 0 ? Math.min(oldValue, low.getDouble(EPOCH_VALUE)) : oldValue;
    double earlierValue =
        age > 1
            ? oldValue
            : Math.min(oldValue, low.getDouble(age == 0 ? EARLIER_VALUE : EPOCH_VALUE));
    if (!low.exists() && epoch < controls.getLong(COMPOUNDING_END_EPOCH)) {
      // It may have risen without a row, by at most the book's rise.
      epochValue /= 1 + controls.getDouble(EPOCH_RISE);
      earlierValue /= 1 + controls.getDouble(ALLOWANCE_RISE);
    }
    if (!canStore) {
      // A full row memory would reject the insert, and the tick with it.
      controls.setLong(COMPOUNDING_END_EPOCH, epoch + 2);
    } else if (age != 0 || epochValue != low.getDouble(EPOCH_VALUE)) {
      low.setLong(EPOCH, epoch);
      low.setDouble(EPOCH_VALUE, epochValue);
      low.setDouble(EARLIER_VALUE, earlierValue);
    }
    raiseField(controls, EPOCH_RISE, (newValue - epochValue) / epochValue);
    raiseField(controls, ALLOWANCE_RISE, (newValue - earlierValue) / earlierValue);
  }

  /**
   * Follows a report or the end of an allowance, which {@link BookControls#allowanceAmount}
   * includes.
   */
  static void followAllowance(Row<BookControls> controls, Allowance before, Allowance after) {
    long epoch = controls.getLong(MARK_EPOCH);
    long change = getEarlierAmount(after, epoch) - getEarlierAmount(before, epoch);
    if (change != 0) {
      OpenAmounts.addValue(controls, EARLIER_EPOCH_AMOUNT, change);
    }
    while (controls.getDouble(ALLOWANCE_RISE) > 0 && controls.getLong(EARLIER_EPOCH_AMOUNT) == 0) {
      controls.setLong(MARK_EPOCH, ++epoch);
      controls.setDouble(ALLOWANCE_RISE, controls.getDouble(EPOCH_RISE));
      controls.setDouble(EPOCH_RISE, 0);
      controls.setLong(EARLIER_EPOCH_AMOUNT, controls.getLong(ALLOWANCE_AMOUNT));
    }
  }

  /** Returns what the allowances add to each of the book's worst cases. */
  static long computeAllowanceAmount(Row<BookControls> controls) {
    long amount = controls.getLong(ALLOWANCE_AMOUNT);
    return WorstCases.addSaturating(
        amount, (long) Math.ceil((double) amount * controls.getDouble(ALLOWANCE_RISE)));
  }

  /** Returns the allowance that counts as {@code headroom} after a rise of {@code rise}. */
  static long discountHeadroom(long headroom, double rise) {
    return rise == 0 ? headroom : (long) ((double) headroom / (1 + rise));
  }

  private static boolean hasAllowances(ProcessorContext context) {
    return BookControls.getRow(context).getLong(ALLOWANCE_AMOUNT) != 0;
  }

  private static long getEarlierAmount(Allowance allowance, long epoch) {
    return allowance.markEpoch() < epoch ? allowance.getHeldAmount() : 0;
  }

  private static void raiseField(
      Row<BookControls> controls, DoubleField<BookControls> field, double value) {
    if (value > controls.getDouble(field)) {
      controls.setDouble(field, value);
    }
  }
}
