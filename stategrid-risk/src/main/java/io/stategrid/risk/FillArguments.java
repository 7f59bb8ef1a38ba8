package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import java.math.BigDecimal;

/**
 * A change of one position's quantity.
 *
 * @param instrument the position's row key
 * @param quantity the signed quantity to add
 * @param executionId unique within the book for one instrument and side
 * @param usesInstrumentScale whether the numbers have the decimal places of the {@link Instrument}.
 *     A named one needs it.
 */
public record FillArguments(
    long instrument, long quantity, long executionId, boolean usesInstrumentScale) {
  public static final Schema<FillArguments> SCHEMA = Schema.of(FillArguments.class);
  public static final LongField<FillArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  public static final LongField<FillArguments> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<FillArguments> EXECUTION_ID = SCHEMA.getLongField("executionId");
  public static final BooleanField<FillArguments> USES_INSTRUMENT_SCALE =
      SCHEMA.getBooleanField("usesInstrumentScale");

  /** For an instrument without a name. */
  public FillArguments(long instrument, long quantity, long executionId) {
    this(instrument, quantity, executionId, false);
  }

  /** Takes the venue's numbers, and throws if one has too many decimal places. */
  public FillArguments(Instrument instrument, BigDecimal quantity, long executionId) {
    this(instrument.getRegisteredId(), instrument.encodeQuantity(quantity), executionId, true);
  }
}
