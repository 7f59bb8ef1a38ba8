package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * Keeps {@link BookLimit#openBuyAmount} and {@link BookLimit#openSellAmount} at what the open
 * orders can add to the exposure at the current marks. Totals for each instrument let a tick
 * revalue any number of orders in constant time.
 */
final class OpenAmounts {
  /**
   * The open orders of one instrument, which is the row key.
   *
   * @param buyAmount the sum of quantity times {@link OpenOrder#price} over the buys
   * @param increaseAmount this row's part of {@link BookLimit#openBuyAmount}
   * @param decreaseAmount this row's part of {@link BookLimit#openSellAmount}
   * @param negativeMarkBuyAmount this row's part of {@link BookLimit#negativeMarkBuyAmount}
   * @param markPrice the last valid mark since the row was created, or 0
   */
  record OrderTotals(
      long buyQuantity,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long buyAmount,
      long sellQuantity,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long sellAmount,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long increaseAmount,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long decreaseAmount,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long negativeMarkBuyAmount,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long markPrice) {}

  static final Table<OrderTotals> TABLE =
      Table.ofReplicasOnly("risk.order_totals", OrderTotals.class);

  private static final Schema<OrderTotals> SCHEMA = TABLE.getSchema();
  private static final LongField<OrderTotals> BUY_QUANTITY = SCHEMA.getLongField("buyQuantity");
  private static final LongField<OrderTotals> BUY_AMOUNT = SCHEMA.getLongField("buyAmount");
  private static final LongField<OrderTotals> SELL_QUANTITY = SCHEMA.getLongField("sellQuantity");
  private static final LongField<OrderTotals> SELL_AMOUNT = SCHEMA.getLongField("sellAmount");
  private static final LongField<OrderTotals> INCREASE = SCHEMA.getLongField("increaseAmount");
  private static final LongField<OrderTotals> DECREASE = SCHEMA.getLongField("decreaseAmount");
  private static final LongField<OrderTotals> NEGATIVE_MARK_BUYS =
      SCHEMA.getLongField("negativeMarkBuyAmount");
  private static final LongField<OrderTotals> MARK_PRICE = SCHEMA.getLongField("markPrice");

  private OpenAmounts() {}

  /** Adds {@code quantityChange}, which is negative for a release, to the order's reservation. */
  static void changeReservation(
      ProcessorContext context, Row<OrderState> order, Row<BookLimit> limit, long quantityChange) {
    boolean isBuy = order.getInt(OrderState.SIDE) > 0;
    long amountChange = Math.multiplyExact(quantityChange, order.getLong(OrderState.PRICE));
    if (order.getBoolean(OrderState.FIXED_VALUE)) {
      addValue(limit, isBuy ? BookLimit.OPEN_BUY_AMOUNT : BookLimit.OPEN_SELL_AMOUNT, amountChange);
      return;
    }
    long instrument = order.getLong(OrderState.INSTRUMENT);
    Row<OrderTotals> totals = context.getRow(TABLE, instrument);
    addValue(totals, isBuy ? BUY_QUANTITY : SELL_QUANTITY, quantityChange);
    addValue(totals, isBuy ? BUY_AMOUNT : SELL_AMOUNT, amountChange);
    revalueTotals(context, totals, context.getRow(Position.TABLE, instrument), limit);
    if (totals.getLong(BUY_QUANTITY) == 0 && totals.getLong(SELL_QUANTITY) == 0) {
      totals.delete();
    }
  }

  /** Follows a change of the position's mark. A book without open orders costs no lookup. */
  static void revalueOrders(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, long sequence) {
    if (!hasOpenAmount(limit)) {
      return;
    }
    Row<OrderTotals> totals = context.getRow(TABLE, position.getLongKey());
    if (totals.exists() && revalueTotals(context, totals, position, limit)) {
      BookRows.writeLimitSequence(limit, sequence);
    }
  }

  static boolean hasOpenAmount(Row<BookLimit> limit) {
    return limit.getLong(BookLimit.OPEN_BUY_AMOUNT) != 0
        || limit.getLong(BookLimit.OPEN_SELL_AMOUNT) != 0;
  }

  /**
   * Returns the value of the open orders that increase the exposure. Without a valid mark, a buy
   * does so by its price. No update happens when a mark expires, so that is decided here.
   */
  static long computeIncreaseAmount(ProcessorContext context, Row<BookLimit> limit) {
    long amount = limit.getLong(BookLimit.OPEN_BUY_AMOUNT);
    long negativeMarkAmount = limit.getLong(BookLimit.NEGATIVE_MARK_BUY_AMOUNT);
    return negativeMarkAmount != 0
            && Marks.isExpired(context, limit.getInt(BookLimit.NEGATIVE_MARK_SECONDS), limit)
        ? Math.addExact(amount, negativeMarkAmount)
        : amount;
  }

  /**
   * Returns whether the limit row changed. Orders that outlive their mark stay valued at it, except
   * buys at a positive one, whose price bounds their fills.
   */
  private static boolean revalueTotals(
      ProcessorContext context,
      Row<OrderTotals> totals,
      Row<Position> position,
      Row<BookLimit> limit) {
    long validPrice = Marks.getValidPrice(context, position, limit);
    if (validPrice != 0 && validPrice != totals.getLong(MARK_PRICE)) {
      totals.setLong(MARK_PRICE, validPrice);
    }
    long markPrice = totals.getLong(MARK_PRICE);
    boolean isChanged =
        updateNegativeMarkBuys(
            totals, limit, validPrice == 0 ? 0 : position.getInt(Position.MARK_WRITE_SECONDS));
    long buyValue =
        computeValue(totals, BUY_QUANTITY, BUY_AMOUNT, markPrice < 0 ? markPrice : validPrice);
    long sellValue = computeValue(totals, SELL_QUANTITY, SELL_AMOUNT, markPrice);
    long increaseChange = (markPrice < 0 ? sellValue : buyValue) - totals.getLong(INCREASE);
    long decreaseChange = (markPrice < 0 ? buyValue : sellValue) - totals.getLong(DECREASE);
    if (increaseChange == 0 && decreaseChange == 0) {
      return isChanged;
    }
    addValue(totals, INCREASE, increaseChange);
    addValue(totals, DECREASE, decreaseChange);
    addValue(limit, BookLimit.OPEN_BUY_AMOUNT, increaseChange);
    addValue(limit, BookLimit.OPEN_SELL_AMOUNT, decreaseChange);
    return true;
  }

  /** Returns whether the limit row changed. The time advances only for its sole instrument. */
  private static boolean updateNegativeMarkBuys(
      Row<OrderTotals> totals, Row<BookLimit> limit, int markWriteSeconds) {
    long oldAmount = totals.getLong(NEGATIVE_MARK_BUYS);
    long amount = totals.getLong(MARK_PRICE) < 0 ? totals.getLong(BUY_AMOUNT) : 0;
    if (amount == 0 && oldAmount == 0) {
      return false;
    }
    long otherAmount = limit.getLong(BookLimit.NEGATIVE_MARK_BUY_AMOUNT) - oldAmount;
    if (otherAmount == 0
        || (amount != 0 && markWriteSeconds - limit.getInt(BookLimit.NEGATIVE_MARK_SECONDS) < 0)) {
      limit.setInt(BookLimit.NEGATIVE_MARK_SECONDS, markWriteSeconds);
    }
    totals.setLong(NEGATIVE_MARK_BUYS, amount);
    limit.setLong(BookLimit.NEGATIVE_MARK_BUY_AMOUNT, Math.addExact(otherAmount, amount));
    return true;
  }

  private static long computeValue(
      Row<OrderTotals> totals,
      LongField<OrderTotals> quantityField,
      LongField<OrderTotals> amountField,
      long markPrice) {
    return Math.max(
        totals.getLong(amountField),
        Math.multiplyExact(totals.getLong(quantityField), Math.absExact(markPrice)));
  }

  private static <T> void addValue(Row<T> row, LongField<T> field, long change) {
    row.setLong(field, Math.addExact(row.getLong(field), change));
  }
}
