package io.stategrid.risk;

import static io.stategrid.risk.OrderTotals.DECREASE;
import static io.stategrid.risk.OrderTotals.INCREASE;
import static io.stategrid.risk.OrderTotals.LEVEL_COUNT;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/**
 * Keeps {@link BookLimit#openBuyAmount} and {@link BookLimit#openSellAmount} at what the open
 * orders can add to the exposure. A fill is valued at the last mark, valid or not, so the amounts
 * do not depend on time. {@code direction} is 1 for the first and -1 for the second.
 */
final class OpenAmounts {
  private OpenAmounts() {}

  /** Adds an order's signed {@code quantity}. The order must not have a reservation. */
  static void addReservation(ProcessorContext context, long instrument, long quantity, long price) {
    if (quantity != 0) {
      PriceLevels levels = loadLevels(context, instrument);
      levels.addOrder(context, quantity, price);
      storeTotals(context, instrument, levels);
    }
  }

  /** Reverses {@link #addReservation}. */
  static void removeReservation(
      ProcessorContext context, long instrument, long quantity, long price) {
    if (quantity != 0) {
      PriceLevels levels = loadLevels(context, instrument);
      levels.removeOrder(context, quantity, price);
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

  /** Follows a change of the position's mark price. A book without open orders costs no lookup. */
  static void revalueOrders(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, long sequence) {
    if (!hasOpenAmount(limit)) {
      return;
    }
    long instrument = position.getLongKey();
    int levelCount = context.getRow(OrderTotals.TABLE, instrument).getInt(LEVEL_COUNT);
    if (levelCount > 0
        && storeTotals(
            context, instrument, PriceLevels.loadLevels(context, instrument, levelCount))) {
      BookRows.writeLimitSequence(limit, sequence);
    }
  }

  static boolean hasOpenAmount(Row<BookLimit> limit) {
    return limit.getLong(BookLimit.OPEN_BUY_AMOUNT) != 0
        || limit.getLong(BookLimit.OPEN_SELL_AMOUNT) != 0;
  }

  static LongField<BookLimit> getOpenAmountField(int direction) {
    return direction > 0 ? BookLimit.OPEN_BUY_AMOUNT : BookLimit.OPEN_SELL_AMOUNT;
  }

  static PriceLevels loadLevels(ProcessorContext context, long instrument) {
    return PriceLevels.loadLevels(
        context, instrument, context.getRow(OrderTotals.TABLE, instrument).getInt(LEVEL_COUNT));
  }

  /** Values {@code levels} at their position's last mark. Returns whether the limit row changed. */
  static boolean storeTotals(ProcessorContext context, long instrument, PriceLevels levels) {
    Row<OrderTotals> totals = context.getRow(OrderTotals.TABLE, instrument);
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    long markPrice = position.getLong(Position.MARK_PRICE);
    if (totals.getInt(LEVEL_COUNT) != levels.getLevelCount()) {
      totals.setInt(LEVEL_COUNT, levels.getLevelCount());
    }
    long increaseChange = levels.computeAmount(context, markPrice, 1) - totals.getLong(INCREASE);
    long decreaseChange = levels.computeAmount(context, markPrice, -1) - totals.getLong(DECREASE);
    if (increaseChange == 0 && decreaseChange == 0) {
      return false;
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    GrossAmounts.changeOrderTotals(context, position, totals, increaseChange, decreaseChange);
    addValue(totals, INCREASE, increaseChange);
    addValue(totals, DECREASE, decreaseChange);
    addValue(limit, BookLimit.OPEN_BUY_AMOUNT, increaseChange);
    addValue(limit, BookLimit.OPEN_SELL_AMOUNT, decreaseChange);
    return true;
  }

  static <T> void addValue(Row<T> row, LongField<T> field, long change) {
    row.setLong(field, Math.addExact(row.getLong(field), change));
  }
}
