package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * A tick for one position.
 *
 * @param instrument the position's row key
 * @param price the new fixed-point mark price; 0 invalidates the mark and keeps the last price
 * @param markTime the tick's time or sequence number at its source, not negative; always 0 if ticks
 *     have none
 */
public record MarkArguments(
    long instrument, @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price, long markTime) {
  public static final Schema<MarkArguments> SCHEMA = Schema.of(MarkArguments.class);
  public static final LongField<MarkArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<MarkArguments> PRICE = SCHEMA.getLongField("price");
  public static final LongField<MarkArguments> MARK_TIME = SCHEMA.getLongField("markTime");
}
