package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * The reservation of one order, which never expires. The row key is the order id.
 *
 * @param instrument the position's row key
 * @param quantity the quantity that is unfilled, or filled but not booked: positive to buy,
 *     negative to sell
 * @param price the fixed-point price at which the quantity was reserved, positive. A later mark can
 *     raise its value.
 */
public record OpenOrder(
    long instrument, long quantity, @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price) {
  public static final Table<OpenOrder> TABLE = Table.of("risk.orders", OpenOrder.class);
  public static final Schema<OpenOrder> SCHEMA = TABLE.getSchema();
  public static final LongField<OpenOrder> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<OpenOrder> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<OpenOrder> PRICE = SCHEMA.getLongField("price");
}
