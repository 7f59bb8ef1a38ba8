package io.stategrid.risk;

import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * The correction of a position's quantity.
 *
 * @param instrument the position's row key
 * @param expectedQuantity the quantity that is replaced
 * @param quantity the new quantity
 */
public record QuantityArguments(long instrument, long expectedQuantity, long quantity) {
  private static final Schema<QuantityArguments> SCHEMA = Schema.of(QuantityArguments.class);
  static final LongField<QuantityArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  static final LongField<QuantityArguments> EXPECTED_QUANTITY =
      SCHEMA.getLongField("expectedQuantity");
  static final LongField<QuantityArguments> QUANTITY = SCHEMA.getLongField("quantity");
}
