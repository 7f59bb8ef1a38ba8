package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * The value of the open orders of one instrument, which is the row key.
 *
 * @param buyQuantity unused; a stored component cannot be removed
 * @param buyAmount the buys that format version 2 has counted here
 * @param sellQuantity unused
 * @param sellAmount as {@code buyAmount}, for the sells
 * @param increaseAmount this row's part of {@link BookLimit#openBuyAmount}
 * @param decreaseAmount this row's part of {@link BookLimit#openSellAmount}
 * @param negativeMarkBuyAmount unused
 * @param markPrice unused
 * @param levelCount the number of {@link PriceLevels}
 * @param markWriteSeconds unused
 * @param validIncreaseAmount unused
 * @param validDecreaseAmount unused
 * @param expiredIncreaseAmount unused
 * @param expiredDecreaseAmount unused
 * @param partlyMigrated unused
 */
record OrderTotals(
    long buyQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long buyAmount,
    long sellQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long sellAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long increaseAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long decreaseAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long negativeMarkBuyAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long markPrice,
    int levelCount,
    int markWriteSeconds,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long validIncreaseAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long validDecreaseAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long expiredIncreaseAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long expiredDecreaseAmount,
    boolean partlyMigrated) {
  static final Table<OrderTotals> TABLE =
      Table.ofReplicasOnly("risk.order_totals", OrderTotals.class);

  private static final Schema<OrderTotals> SCHEMA = TABLE.getSchema();
  static final LongField<OrderTotals> INCREASE = SCHEMA.getLongField("increaseAmount");
  static final LongField<OrderTotals> DECREASE = SCHEMA.getLongField("decreaseAmount");
  static final IntField<OrderTotals> LEVEL_COUNT = SCHEMA.getIntField("levelCount");
}
