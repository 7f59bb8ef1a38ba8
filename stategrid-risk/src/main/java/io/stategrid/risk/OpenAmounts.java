package io.stategrid.risk;

import static io.stategrid.risk.OrderTotals.DECREASE;
import static io.stategrid.risk.OrderTotals.EXPIRED_DECREASE;
import static io.stategrid.risk.OrderTotals.EXPIRED_INCREASE;
import static io.stategrid.risk.OrderTotals.INCREASE;
import static io.stategrid.risk.OrderTotals.LEVEL_COUNT;
import static io.stategrid.risk.OrderTotals.MARK_PRICE;
import static io.stategrid.risk.OrderTotals.MARK_WRITE_SECONDS;
import static io.stategrid.risk.OrderTotals.VALID_DECREASE;
import static io.stategrid.risk.OrderTotals.VALID_INCREASE;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/**
 * Keeps {@link BookLimit#openBuyAmount} and {@link BookLimit#openSellAmount} at what the open
 * orders can add to the exposure. {@code direction} is 1 for the first and -1 for the second.
 */
final class OpenAmounts {
  /** Keeps the writes of {@link #revalueBook} well within those that one update may have. */
  private static final int MAX_REVALUED_COUNT = 64;

  private OpenAmounts() {}

  /** Adds an order's signed {@code quantity}. The order must not have a reservation. */
  static void addReservation(
      ProcessorContext context, long instrument, long quantity, long price, long limitPrice) {
    if (quantity != 0) {
      PriceLevels levels = loadLevels(context, instrument);
      levels.addOrder(context, quantity, price, limitPrice);
      storeTotals(context, instrument, levels);
    }
  }

  /** Reverses {@link #addReservation}. */
  static void removeReservation(
      ProcessorContext context, long instrument, long quantity, long price, long limitPrice) {
    if (quantity != 0) {
      PriceLevels levels = loadLevels(context, instrument);
      levels.removeOrder(context, quantity, price, limitPrice);
      storeTotals(context, instrument, levels);
    }
  }

  /** Deletes the totals of an instrument that has no open order left. */
  static void deleteEmptyTotals(ProcessorContext context, long instrument) {
    Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
    if (totals.exists() && totals.getInt(LEVEL_COUNT) == 0) {
      totals.delete();
    }
  }

  /**
   * Follows a change of the position's quantity or mark. A book without open orders costs no
   * lookup.
   */
  static void revalueOrders(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, long sequence) {
    if (!hasOpenAmount(limit)) {
      return;
    }
    long instrument = position.getLongKey();
    PriceLevels levels = loadLevels(context, instrument);
    if (levels.getLevelCount() > 0 && storeTotals(context, instrument, levels)) {
      BookRows.writeLimitSequence(limit, sequence);
    }
  }

  static boolean hasOpenAmount(Row<BookLimit> limit) {
    return limit.getLong(BookLimit.OPEN_BUY_AMOUNT) != 0
        || limit.getLong(BookLimit.OPEN_SELL_AMOUNT) != 0;
  }

  /** Returns the open amount at the present validity of the marks. The limit row may change. */
  static long computeOpenAmount(ProcessorContext context, Row<BookLimit> limit, int direction) {
    if (OrderMigration.isPending(context, limit)) {
      return OrderMigration.computeOpenAmount(context, direction);
    }
    long unstoredChange =
        hasOpenAmount(limit) && BookValuation.isOutdated(context, limit)
            ? revalueBook(context, limit, direction)
            : 0;
    return Math.addExact(limit.getLong(getOpenAmountField(direction)), unstoredChange);
  }

  /** Returns an amount whose change by a new order is that order's own. */
  static long getCountedAmount(ProcessorContext context, Row<BookLimit> limit, int direction) {
    return OrderMigration.isPending(context, limit)
        ? OrderMigration.computeOpenAmount(context, direction)
        : limit.getLong(getOpenAmountField(direction));
  }

  /**
   * Returns whether an open order raises the amount in {@code direction}, or its price raises the
   * move that fills can cause, which that amount may already exceed. The other orders on its side
   * are left out, because two orders with one effect would each hide the other's.
   */
  static boolean raisesAmount(ProcessorContext context, Row<OrderState> order, int direction) {
    long instrument = order.getLong(OrderState.INSTRUMENT);
    int side = order.getInt(OrderState.SIDE);
    Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    PriceLevels levels = loadLevels(context, instrument);
    levels.excludeSide(side);
    long otherAmount = computeAmount(context, totals, position, levels, direction);
    long quantity = side * order.getLong(OrderState.LEAVES);
    long price = order.getLong(OrderState.PRICE);
    levels.appendLevel(quantity, price, position.getLong(Position.MARK_PRICE));
    long moveAtMark = computeMove(totals, position, levels, direction);
    levels.excludeSide(side);
    levels.appendLevel(quantity, price, order.getLong(OrderState.LIMIT_PRICE));
    boolean hasValidTick =
        position.getBoolean(Position.TICKED)
            && Marks.getValidPrice(context, position, BookRows.getLimitRow(context)) != 0;
    return computeAmount(context, totals, position, levels, direction) > otherAmount
        || (!hasValidTick && computeMove(totals, position, levels, direction) > moveAtMark);
  }

  /** Follows a change of the maximum age, which can make marks valid or invalid. */
  static void applyMaxMarkAge(ProcessorContext context, Row<BookLimit> limit) {
    if (hasOpenAmount(limit) && OrderMigration.migrateOrders(context, limit)) {
      revalueBook(context, limit, 1);
    }
  }

  static LongField<BookLimit> getOpenAmountField(int direction) {
    return direction > 0 ? BookLimit.OPEN_BUY_AMOUNT : BookLimit.OPEN_SELL_AMOUNT;
  }

  static PriceLevels loadLevels(ProcessorContext context, long instrument) {
    return PriceLevels.loadLevels(
        context, instrument, context.getRow(OrderTotals.TABLE, instrument).getInt(LEVEL_COUNT));
  }

  /** Values {@code levels} at their position's state. Returns whether the limit row changed. */
  static boolean storeTotals(ProcessorContext context, long instrument, PriceLevels levels) {
    Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    totals.setInt(LEVEL_COUNT, levels.getLevelCount());
    totals.setInt(MARK_WRITE_SECONDS, position.getInt(Position.MARK_WRITE_SECONDS));
    if (position.getLong(Position.MARK_PRICE) != 0) {
      totals.setLong(MARK_PRICE, position.getLong(Position.MARK_PRICE));
    }
    storeAmounts(totals, position, levels, 1);
    storeAmounts(totals, position, levels, -1);
    return applyAmounts(context, totals, BookRows.getLimitRow(context));
  }

  private static void storeAmounts(
      Row<OrderTotals> totals, Row<Position> position, PriceLevels levels, int direction) {
    totals.setLong(
        direction > 0 ? VALID_INCREASE : VALID_DECREASE,
        computeAmount(totals, position, levels, true, direction));
    totals.setLong(
        direction > 0 ? EXPIRED_INCREASE : EXPIRED_DECREASE,
        computeAmount(totals, position, levels, false, direction));
  }

  /** Values {@code levels} at the present validity of the position's mark. It writes no row. */
  static long computeAmount(
      ProcessorContext context,
      Row<OrderTotals> totals,
      Row<Position> position,
      PriceLevels levels,
      int direction) {
    boolean isValid = Marks.getValidPrice(context, position, BookRows.getLimitRow(context)) != 0;
    return computeAmount(totals, position, levels, isValid, direction);
  }

  private static long computeAmount(
      Row<OrderTotals> totals,
      Row<Position> position,
      PriceLevels levels,
      boolean isValid,
      int direction) {
    long markPrice = position.getLong(Position.MARK_PRICE);
    boolean hasMark = isValid && markPrice != 0;
    long value =
        hasMark
            ? OrderValuation.computeValueAtMark(levels, markPrice, direction)
            : OrderValuation.computeValueWithoutMark(
                levels, markPrice != 0 ? markPrice : totals.getLong(MARK_PRICE), direction);
    return hasMark && position.getBoolean(Position.TICKED)
        ? value
        : Math.max(value, computeMove(totals, position, levels, direction));
  }

  private static long computeMove(
      Row<OrderTotals> totals, Row<Position> position, PriceLevels levels, int direction) {
    return OrderValuation.computeValueAtFillPrices(
        levels,
        position.getLong(Position.QUANTITY),
        position.getLong(Position.MARK_PRICE),
        OrderMigration.hasUnknownPrices(totals),
        direction);
  }

  /** Counts the amounts for the mark's present age. Returns whether the limit row changed. */
  private static boolean applyAmounts(
      ProcessorContext context, Row<OrderTotals> totals, Row<BookLimit> limit) {
    boolean isValid = trackValidity(context, totals, limit);
    long increaseChange = computeChange(totals, isValid, 1);
    long decreaseChange = computeChange(totals, isValid, -1);
    if (increaseChange == 0 && decreaseChange == 0) {
      return false;
    }
    addValue(totals, INCREASE, increaseChange);
    addValue(totals, DECREASE, decreaseChange);
    addValue(limit, BookLimit.OPEN_BUY_AMOUNT, increaseChange);
    addValue(limit, BookLimit.OPEN_SELL_AMOUNT, decreaseChange);
    return true;
  }

  /** Returns the change in {@code direction} of the instruments that are left for a later call. */
  private static long revalueBook(ProcessorContext context, Row<BookLimit> limit, int direction) {
    BookValuation.resetRow(context, false);
    var progress =
        new Object() {
          int revaluedCount;
          long unstoredChange;
        };
    context.forEachRow(
        OrderTotals.TABLE,
        totals -> {
          boolean isValid = trackValidity(context, totals, limit);
          if (computeChange(totals, isValid, 1) == 0 && computeChange(totals, isValid, -1) == 0) {
            return;
          }
          if (progress.revaluedCount++ < MAX_REVALUED_COUNT) {
            applyAmounts(context, context.getRow(OrderTotals.TABLE, totals.getLongKey()), limit);
          } else {
            BookValuation.getRow(context).setBoolean(BookValuation.OUTDATED, true);
            progress.unstoredChange =
                Math.addExact(progress.unstoredChange, computeChange(totals, isValid, direction));
          }
        });
    return progress.unstoredChange;
  }

  /** Returns whether the mark is within the maximum age, and if so, watches for its expiry. */
  private static boolean trackValidity(
      ProcessorContext context, Row<OrderTotals> totals, Row<BookLimit> limit) {
    int markWriteSeconds = totals.getInt(MARK_WRITE_SECONDS);
    boolean isValid = !Marks.isExpired(context, markWriteSeconds, limit);
    if (isValid) {
      BookValuation.addMark(context, markWriteSeconds);
    }
    return isValid;
  }

  private static long computeChange(Row<OrderTotals> totals, boolean isValid, int direction) {
    return getAmount(totals, isValid, direction)
        - totals.getLong(direction > 0 ? INCREASE : DECREASE);
  }

  static long getAmount(Row<OrderTotals> totals, boolean isValid, int direction) {
    return direction > 0
        ? totals.getLong(isValid ? VALID_INCREASE : EXPIRED_INCREASE)
        : totals.getLong(isValid ? VALID_DECREASE : EXPIRED_DECREASE);
  }

  static <T> void addValue(Row<T> row, LongField<T> field, long change) {
    row.setLong(field, Math.addExact(row.getLong(field), change));
  }
}
