package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.Table;
import java.math.BigDecimal;

/**
 * A name and what it permanently stands for. It is stored under {@link Firm#KEY} twice: with {@link
 * NameKind#formatKey} and with the id as the row key. Only an instrument has the later components.
 *
 * @param currency an ISO 4217 code, or empty for the base currency
 */
public record NameEntry(
    long id,
    NameKind kind,
    String name,
    String currency,
    @DecimalPlaces(Instrument.MAX_DECIMAL_PLACES) long multiplier,
    int priceDecimalPlaces,
    int quantityDecimalPlaces) {
  public static final Table<NameEntry> TABLE = Table.of("risk.names", NameEntry.class);

  /** A multiplier of 1. */
  static final long UNIT_MULTIPLIER = 1_0000_0000;

  static NameEntry of(NameKind kind, String name) {
    return new NameEntry(0, kind, name, "", 0, 0, 0);
  }

  NameEntry withId(long newId) {
    return new NameEntry(
        newId, kind, name, currency, multiplier, priceDecimalPlaces, quantityDecimalPlaces);
  }

  boolean hasTerms() {
    return multiplier != UNIT_MULTIPLIER || !currency.isEmpty();
  }

  /** Call it only for an instrument. */
  public Instrument toInstrument() {
    return new Instrument(
        id,
        name,
        currency,
        BigDecimal.valueOf(multiplier, Instrument.MAX_DECIMAL_PLACES),
        priceDecimalPlaces,
        quantityDecimalPlaces);
  }
}
