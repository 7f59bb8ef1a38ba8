package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;
import java.math.BigDecimal;
import java.math.MathContext;

/**
 * The multiplier and the FX rate at which a book values an instrument, which is the row key. Only
 * an instrument that {@linkplain Firm#hasTerms has terms} has such rows.
 *
 * @param factor the multiplier times the FX rate, with {@code factorDecimalPlaces}
 * @param fxRate {@link FxRate#rate}
 * @param fxRateTimeMs {@link FxRate#timeMs}
 */
public record PositionTerms(
    long factor,
    int factorDecimalPlaces,
    @DecimalPlaces(FxRate.DECIMAL_PLACES) long fxRate,
    long fxRateTimeMs) {
  public static final Table<PositionTerms> TABLE =
      Table.of("risk.position_terms", PositionTerms.class);
  private static final Schema<PositionTerms> SCHEMA = TABLE.getSchema();
  static final LongField<PositionTerms> FACTOR = SCHEMA.getLongField("factor");
  static final IntField<PositionTerms> FACTOR_DECIMAL_PLACES =
      SCHEMA.getIntField("factorDecimalPlaces");
  static final LongField<PositionTerms> FX_RATE = SCHEMA.getLongField("fxRate");
  static final LongField<PositionTerms> FX_RATE_TIME_MS = SCHEMA.getLongField("fxRateTimeMs");

  private static final MathContext FACTOR_PRECISION = new MathContext(18);

  /** Returns the terms of {@code instrument} at {@code rate}, which must be its currency's. */
  public static PositionTerms of(Instrument instrument, FxRate rate) {
    if (!rate.currency().equals(instrument.currency())) {
      throw new IllegalArgumentException(rate + " must have the currency of " + instrument);
    }
    BigDecimal factor =
        instrument.multiplier().multiply(rate.decodeRate(), FACTOR_PRECISION).stripTrailingZeros();
    int decimalPlaces = Math.max(0, factor.scale());
    return new PositionTerms(
        Instrument.encodeNumber("factor", factor, decimalPlaces),
        decimalPlaces,
        rate.rate(),
        rate.timeMs());
  }

  /** Returns what {@link Valuation#computeValue} returns in a book with these terms. */
  public long computeValue(long instrument, long quantity, long price) {
    return Valuation.multiplyAndRound(
        instrument, quantity, price, factor, factorDecimalPlaces, false);
  }
}
