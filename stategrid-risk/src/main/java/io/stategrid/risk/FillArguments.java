package io.stategrid.risk;

import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * A change of one position's quantity.
 *
 * @param instrument the position's row key
 * @param quantity the signed quantity to add
 * @param executionId unique within the book for one instrument and side
 */
public record FillArguments(long instrument, long quantity, long executionId) {
  public static final Schema<FillArguments> SCHEMA = Schema.of(FillArguments.class);
  public static final LongField<FillArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<FillArguments> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<FillArguments> EXECUTION_ID = SCHEMA.getLongField("executionId");
}
