package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.Table;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/**
 * The value of one unit of a currency in the base currency. It is stored under {@link Firm#KEY},
 * with the currency as the row key.
 *
 * @param timeMs the wall time at which it was set, which increases with each rate of a currency; 0
 *     for the base currency, whose rate never expires
 */
public record FxRate(
    String currency, @DecimalPlaces(FxRate.DECIMAL_PLACES) long rate, long timeMs) {
  public static final int DECIMAL_PLACES = 12;
  public static final Table<FxRate> TABLE = Table.of("risk.fx_rates", FxRate.class);

  /** The rate of the base currency, whatever its code. */
  public static final FxRate BASE = new FxRate("", 1_000_000_000_000L, 0);

  /** The row with this key names the base currency. */
  static final long BASE_KEY = 0;

  /** The {@code timeMs} of a rate that was imported after its expiry. */
  static final long EXPIRED_TIME_MS = 1;

  private static final Pattern CODE = Pattern.compile("[A-Z]{3,5}");

  /** Describes a rate that has not been stored. */
  public static FxRate of(String currency, BigDecimal rate) {
    checkCurrency(currency);
    long encodedRate = Instrument.encodeNumber("rate", rate, DECIMAL_PLACES);
    if (encodedRate <= 0) {
      throw new IllegalArgumentException("rate=" + rate + " must be positive");
    }
    return new FxRate(currency, encodedRate, 0);
  }

  /**
   * Returns a copy that values positions but permits no order. {@link Registry#setFxRate} stores it
   * only if the currency has no rate.
   */
  public FxRate createExpiredCopy() {
    return new FxRate(currency, rate, EXPIRED_TIME_MS);
  }

  /**
   * Returns a copy that {@link Registry#setFxRate} stores as set at {@code wallTimeMs}, not now,
   * unless the currency has a later rate.
   */
  public FxRate createBackdatedCopy(long wallTimeMs) {
    return new FxRate(currency, rate, -wallTimeMs);
  }

  /** Returns whether this rate permits orders at {@code wallTimeMs}; 0 is the default age. */
  public boolean isValid(long wallTimeMs, int maxMarkAgeSeconds) {
    return Marks.isRateValid(wallTimeMs, timeMs, Marks.getMaxAgeSeconds(maxMarkAgeSeconds));
  }

  public BigDecimal decodeRate() {
    return Instrument.decodeQuantity(rate, DECIMAL_PLACES);
  }

  static void checkCurrency(String currency) {
    if (!CODE.matcher(currency).matches()) {
      throw new IllegalArgumentException(
          "currency=" + currency + " must have 3 to 5 capital letters, such as USD");
    }
  }
}
