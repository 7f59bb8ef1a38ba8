package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import java.math.BigDecimal;

/**
 * The correction of a position's quantity.
 *
 * @param instrument the position's row key
 * @param expectedQuantity the quantity that is replaced
 * @param quantity the new quantity
 * @param expectedFillChecksum the {@link Position#fillChecksum} that was read with that quantity
 * @param checksFills whether that is compared. Only then is the correction safe to repeat, because
 *     fills can restore the expected quantity.
 * @param usesInstrumentScale whether the numbers have the decimal places of the {@link Instrument}.
 *     A named one needs it.
 */
public record QuantityArguments(
    long instrument,
    long expectedQuantity,
    long quantity,
    int expectedFillChecksum,
    boolean checksFills,
    boolean usesInstrumentScale) {
  private static final Schema<QuantityArguments> SCHEMA = Schema.of(QuantityArguments.class);
  static final LongField<QuantityArguments> INSTRUMENT = SCHEMA.getLongField("instrument");
  static final LongField<QuantityArguments> EXPECTED_QUANTITY =
      SCHEMA.getLongField("expectedQuantity");
  static final LongField<QuantityArguments> QUANTITY = SCHEMA.getLongField("quantity");
  static final IntField<QuantityArguments> EXPECTED_FILL_CHECKSUM =
      SCHEMA.getIntField("expectedFillChecksum");
  static final BooleanField<QuantityArguments> CHECKS_FILLS = SCHEMA.getBooleanField("checksFills");
  static final BooleanField<QuantityArguments> USES_INSTRUMENT_SCALE =
      SCHEMA.getBooleanField("usesInstrumentScale");

  /** For an instrument without a name. */
  public QuantityArguments(
      long instrument,
      long expectedQuantity,
      long quantity,
      int expectedFillChecksum,
      boolean checksFills) {
    this(instrument, expectedQuantity, quantity, expectedFillChecksum, checksFills, false);
  }

  /**
   * Corrects {@code expected} to the venue's quantity, unless it has had a fill since it was read.
   */
  public QuantityArguments(Instrument instrument, Position expected, BigDecimal quantity) {
    this(
        instrument.getRegisteredId(),
        expected.quantity(),
        instrument.encodeQuantity(quantity),
        expected.fillChecksum(),
        true,
        true);
  }

  /** Corrects {@code expected}, unless it has had a fill since it was read. */
  public QuantityArguments(long instrument, Position expected, long quantity) {
    this(instrument, expected.quantity(), quantity, expected.fillChecksum(), true);
  }

  /** Compares only the quantity, so it must not be repeated after an {@code UNKNOWN} outcome. */
  public QuantityArguments(long instrument, long expectedQuantity, long quantity) {
    this(instrument, expectedQuantity, quantity, 0, false);
  }
}
