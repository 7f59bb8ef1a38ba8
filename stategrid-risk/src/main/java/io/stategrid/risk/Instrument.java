package io.stategrid.risk;

import java.math.BigDecimal;

/**
 * An instrument and its terms, which never change. Every processor takes, and every row holds, its
 * prices and quantities as {@link #encodePrice} and {@link #encodeQuantity} return them.
 *
 * @param id 0 until {@link Registry#registerInstrument} returns it
 * @param currency the ISO 4217 code of its prices, or empty for the base currency
 * @param multiplier the value of a quantity of 1 at a price of 1, such as 50 for a future, or 0.01
 *     for a bond or a share that is quoted in pence
 */
public record Instrument(
    long id,
    String name,
    String currency,
    BigDecimal multiplier,
    int priceDecimalPlaces,
    int quantityDecimalPlaces) {
  /** The most decimal places of a price, a quantity and a multiplier. */
  public static final int MAX_DECIMAL_PLACES = 8;

  /** Validates the terms, and removes the multiplier's trailing zeros. */
  public Instrument {
    if (Math.min(priceDecimalPlaces, quantityDecimalPlaces) < 0
        || Math.max(priceDecimalPlaces, quantityDecimalPlaces) > MAX_DECIMAL_PLACES) {
      throw new IllegalArgumentException(
          "priceDecimalPlaces=%d and quantityDecimalPlaces=%d must be between 0 and %d"
              .formatted(priceDecimalPlaces, quantityDecimalPlaces, MAX_DECIMAL_PLACES));
    }
    if (encodeNumber("multiplier", multiplier, MAX_DECIMAL_PLACES) <= 0) {
      throw new IllegalArgumentException("multiplier=" + multiplier + " must be positive");
    }
    if (!currency.isEmpty()) {
      FxRate.checkCurrency(currency);
    }
    multiplier = multiplier.setScale(Math.max(0, multiplier.stripTrailingZeros().scale()));
  }

  /** Describes an instrument with eight-place prices and four-place quantities. */
  public Instrument(String name, String currency, BigDecimal multiplier) {
    this(0, name, currency, multiplier, MAX_DECIMAL_PLACES, RiskModel.DECIMAL_PLACES);
  }

  /** Returns the instrument of an id without a name. */
  public static Instrument ofUnnamedId(long id) {
    if (Firm.isNamed(id)) {
      throw new IllegalArgumentException("instrument=" + id + " is reserved for a name");
    }
    return new Instrument(id, Long.toString(id), "", BigDecimal.ONE, RiskModel.DECIMAL_PLACES, 0);
  }

  /** Returns the id, and throws unless it is the one of an instrument with these terms. */
  public long getRegisteredId() {
    boolean hasTerms = !currency.isEmpty() || !multiplier.equals(BigDecimal.ONE);
    if (Firm.getPriceDecimalPlaces(id) != priceDecimalPlaces
        || Firm.getQuantityDecimalPlaces(id) != quantityDecimalPlaces
        || Firm.hasTerms(id) != hasTerms
        || (id == 0 && !name.equals("0"))) {
      throw new IllegalArgumentException(
          this + " must be the result of Registry.registerInstrument or getInstrument");
    }
    return id;
  }

  /** Returns {@code price} in fixed point. It throws rather than rounds. */
  public long encodePrice(BigDecimal price) {
    return encodeNumber("price", price, priceDecimalPlaces);
  }

  /** Returns {@code quantity} in fixed point. It throws rather than rounds. */
  public long encodeQuantity(BigDecimal quantity) {
    return encodeNumber("quantity", quantity, quantityDecimalPlaces);
  }

  public BigDecimal decodePrice(long price) {
    return decodePrice(price, priceDecimalPlaces);
  }

  /**
   * Returns a fixed-point {@code price} with at least four decimal places, and no further zeros.
   */
  public static BigDecimal decodePrice(long price, int decimalPlaces) {
    return decodeNumber(price, decimalPlaces, RiskModel.DECIMAL_PLACES);
  }

  public BigDecimal decodeQuantity(long quantity) {
    return decodeQuantity(quantity, quantityDecimalPlaces);
  }

  /** Returns a fixed-point {@code quantity} without zeros at the end of its fraction. */
  public static BigDecimal decodeQuantity(long quantity, int decimalPlaces) {
    return decodeNumber(quantity, decimalPlaces, 0);
  }

  public Instrument withId(long newId) {
    return new Instrument(
        newId, name, currency, multiplier, priceDecimalPlaces, quantityDecimalPlaces);
  }

  Instrument withCurrency(String newCurrency) {
    return new Instrument(
        id, name, newCurrency, multiplier, priceDecimalPlaces, quantityDecimalPlaces);
  }

  NameEntry toEntry() {
    long encodedMultiplier = encodeNumber("multiplier", multiplier, MAX_DECIMAL_PLACES);
    return new NameEntry(
        id,
        NameKind.INSTRUMENT,
        name,
        currency,
        encodedMultiplier,
        priceDecimalPlaces,
        quantityDecimalPlaces);
  }

  static long encodeNumber(String label, BigDecimal number, int decimalPlaces) {
    try {
      return number.scaleByPowerOfTen(decimalPlaces).longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "%s=%s must have at most %d decimal places, and fit 64 bits with them"
              .formatted(label, number, decimalPlaces),
          e);
    }
  }

  private static BigDecimal decodeNumber(long number, int decimalPlaces, int minDecimalPlaces) {
    BigDecimal decimal = BigDecimal.valueOf(number, decimalPlaces).stripTrailingZeros();
    return decimal.setScale(Math.max(minDecimalPlaces, decimal.scale()));
  }
}
