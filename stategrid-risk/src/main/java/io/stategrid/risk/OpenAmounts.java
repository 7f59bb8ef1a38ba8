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
   */
  record OrderTotals(
      long buyQuantity,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long buyAmount,
      long sellQuantity,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long sellAmount,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long increaseAmount,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long decreaseAmount) {}

  static final Table<OrderTotals> TABLE =
      Table.ofReplicasOnly("risk.order_totals", OrderTotals.class);

  private static final Schema<OrderTotals> SCHEMA = TABLE.getSchema();
  private static final LongField<OrderTotals> BUY_QUANTITY = SCHEMA.getLongField("buyQuantity");
  private static final LongField<OrderTotals> BUY_AMOUNT = SCHEMA.getLongField("buyAmount");
  private static final LongField<OrderTotals> SELL_QUANTITY = SCHEMA.getLongField("sellQuantity");
  private static final LongField<OrderTotals> SELL_AMOUNT = SCHEMA.getLongField("sellAmount");
  private static final LongField<OrderTotals> INCREASE = SCHEMA.getLongField("increaseAmount");
  private static final LongField<OrderTotals> DECREASE = SCHEMA.getLongField("decreaseAmount");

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
    revalueTotals(
        totals,
        limit,
        Marks.getValidPrice(context, context.getRow(Position.TABLE, instrument), limit));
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
    if (totals.exists()
        && revalueTotals(totals, limit, Marks.getValidPrice(context, position, limit))) {
      BookRows.writeLimitSequence(limit, sequence);
    }
  }

  static boolean hasOpenAmount(Row<BookLimit> limit) {
    return limit.getLong(BookLimit.OPEN_BUY_AMOUNT) != 0
        || limit.getLong(BookLimit.OPEN_SELL_AMOUNT) != 0;
  }

  /** Returns whether the limit row changed. */
  private static boolean revalueTotals(
      Row<OrderTotals> totals, Row<BookLimit> limit, long markPrice) {
    long buyValue = computeValue(totals, BUY_QUANTITY, BUY_AMOUNT, markPrice);
    long sellValue = computeValue(totals, SELL_QUANTITY, SELL_AMOUNT, markPrice);
    long increaseChange = (markPrice < 0 ? sellValue : buyValue) - totals.getLong(INCREASE);
    long decreaseChange = (markPrice < 0 ? buyValue : sellValue) - totals.getLong(DECREASE);
    if (increaseChange == 0 && decreaseChange == 0) {
      return false;
    }
    addValue(totals, INCREASE, increaseChange);
    addValue(totals, DECREASE, decreaseChange);
    addValue(limit, BookLimit.OPEN_BUY_AMOUNT, increaseChange);
    addValue(limit, BookLimit.OPEN_SELL_AMOUNT, decreaseChange);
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
