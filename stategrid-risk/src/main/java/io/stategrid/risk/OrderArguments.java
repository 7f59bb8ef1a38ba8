package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * An order that is about to be sent.
 *
 * @param instrument the position's row key
 * @param quantity positive to buy, negative to sell
 * @param price the fixed-point limit price
 * @param orderId unique within the book, and not used again within 7 days of its close
 */
public record OrderArguments(
    long instrument,
    long quantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
    String orderId) {
  public static final Schema<OrderArguments> SCHEMA = Schema.of(OrderArguments.class);
  public static final LongField<OrderArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<OrderArguments> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<OrderArguments> PRICE = SCHEMA.getLongField("price");
  public static final BytesField<OrderArguments> ORDER_ID = SCHEMA.getBytesField("orderId");

  static void checkQuantity(long quantity) {
    if (quantity == 0) {
      throw new IllegalArgumentException("quantity=0 must be positive to buy or negative to sell");
    }
  }
}
