package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import java.math.BigDecimal;

/**
 * A tick for one position.
 *
 * @param instrument the position's row key
 * @param price the new fixed-point mark price; 0 invalidates the mark and keeps the last price
 * @param markTime the tick's time or sequence number at its source, not negative; always 0 if ticks
 *     have none
 * @param usesInstrumentScale whether the numbers have the decimal places of the {@link Instrument}.
 *     A named one needs it.
 */
public record MarkArguments(
    long instrument,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
    long markTime,
    boolean usesInstrumentScale) {
  public static final Schema<MarkArguments> SCHEMA = Schema.of(MarkArguments.class);
  public static final LongField<MarkArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<MarkArguments> PRICE = SCHEMA.getLongField("price");
  public static final LongField<MarkArguments> MARK_TIME = SCHEMA.getLongField("markTime");
  public static final BooleanField<MarkArguments> USES_INSTRUMENT_SCALE =
      SCHEMA.getBooleanField("usesInstrumentScale");

  /** For an instrument without a name. */
  public MarkArguments(long instrument, long price, long markTime) {
    this(instrument, price, markTime, false);
  }

  /** Takes the venue's numbers, and throws if one has too many decimal places. */
  public MarkArguments(Instrument instrument, BigDecimal price, long markTime) {
    this(instrument.getRegisteredId(), instrument.encodePrice(price), markTime, true);
  }
}
