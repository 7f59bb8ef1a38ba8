package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/**
 * The value of a quantity at a price: their product with the multiplier and the FX rate, as an
 * amount of the base currency. No method allocates. Each throws an {@link ArithmeticException} if
 * the amount overflows, and an {@link IllegalStateException} if it needs terms that are absent.
 */
public final class Valuation {
  private static final int[] POWERS_OF_TEN = {
    1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000
  };
  private static final long LOW_BITS = 0xFFFF_FFFFL;

  private Valuation() {}

  /**
   * Returns the value of a position, rounded to the nearest amount.
   *
   * @param terms the book's row of {@code instrument}; unused unless {@link Firm#hasTerms}
   */
  public static long computeValue(
      Row<PositionTerms> terms, long instrument, long quantity, long price) {
    return computeAmount(terms, instrument, quantity, price, false);
  }

  /** Returns the value of an order, rounded away from 0 so that no order counts as nothing. */
  public static long computeOrderValue(
      Row<PositionTerms> terms, long instrument, long quantity, long price) {
    return computeAmount(terms, instrument, quantity, price, true);
  }

  static long computeValue(ProcessorContext context, long instrument, long quantity, long price) {
    return computeAmount(context, instrument, quantity, price, false);
  }

  static long computeOrderValue(
      ProcessorContext context, long instrument, long quantity, long price) {
    return computeAmount(context, instrument, quantity, price, true);
  }

  /** Returns the approximate magnitude of the value of an encoded quantity of 1. */
  static double computeUnitValue(Row<PositionTerms> terms, long instrument, long price) {
    double value = Math.abs((double) price);
    int digitCount =
        Firm.getPriceDecimalPlaces(instrument)
            + Firm.getQuantityDecimalPlaces(instrument)
            - RiskModel.DECIMAL_PLACES;
    if (Firm.hasTerms(instrument)) {
      value *= (double) terms.getLong(PositionTerms.FACTOR);
      digitCount += terms.getInt(PositionTerms.FACTOR_DECIMAL_PLACES);
    }
    for (int stepDigitCount; digitCount > 0; digitCount -= stepDigitCount) {
      stepDigitCount = Math.min(digitCount, POWERS_OF_TEN.length - 1);
      value /= POWERS_OF_TEN[stepDigitCount];
    }
    return value * POWERS_OF_TEN[-digitCount];
  }

  /** Returns whether the book can value {@code instrument}. */
  static boolean knowsTerms(ProcessorContext context, long instrument) {
    return !Firm.hasTerms(instrument) || context.getRow(PositionTerms.TABLE, instrument).exists();
  }

  private static long computeAmount(
      ProcessorContext context, long instrument, long quantity, long price, boolean roundsUp) {
    if (!Firm.isNamed(instrument)) {
      return Math.multiplyExact(quantity, price);
    }
    return Firm.hasTerms(instrument)
        ? computeAmount(
            context.getRow(PositionTerms.TABLE, instrument), instrument, quantity, price, roundsUp)
        : multiplyAndRound(instrument, quantity, price, 1, 0, roundsUp);
  }

  private static long computeAmount(
      Row<PositionTerms> terms, long instrument, long quantity, long price, boolean roundsUp) {
    if (!Firm.hasTerms(instrument)) {
      return multiplyAndRound(instrument, quantity, price, 1, 0, roundsUp);
    }
    if (!terms.exists()) {
      throw new IllegalStateException(
          "the book lacks the terms of instrument="
              + instrument
              + "; call Registry.addInstrument first");
    }
    return multiplyAndRound(
        instrument,
        quantity,
        price,
        terms.getLong(PositionTerms.FACTOR),
        terms.getInt(PositionTerms.FACTOR_DECIMAL_PLACES),
        roundsUp);
  }

  /** Multiplies exactly, in 192 bits, and rounds once. {@code factor} is positive. */
  static long multiplyAndRound(
      long instrument,
      long quantity,
      long price,
      long factor,
      int factorDecimalPlaces,
      boolean roundsUp) {
    long productLow = Math.absExact(quantity) * Math.absExact(price);
    long productHigh = Math.multiplyHigh(Math.abs(quantity), Math.abs(price));
    long low = productLow * factor;
    long carry = Math.unsignedMultiplyHigh(productLow, factor);
    long middle = productHigh * factor + carry;
    long high =
        Math.multiplyHigh(productHigh, factor) + (Long.compareUnsigned(middle, carry) < 0 ? 1 : 0);
    int digitCount =
        Firm.getPriceDecimalPlaces(instrument)
            + Firm.getQuantityDecimalPlaces(instrument)
            + factorDecimalPlaces
            - RiskModel.DECIMAL_PLACES;
    boolean isInexact = false;
    boolean isAtLeastHalf = false;
    while (digitCount > 0) {
      int stepDigitCount = Math.min(digitCount, POWERS_OF_TEN.length - 1);
      long divisor = POWERS_OF_TEN[stepDigitCount];
      digitCount -= stepDigitCount;
      // A remainder is below the divisor, so the low 64 bits of this difference are all of it.
      long remainder = 0;
      if (high != 0 || middle != 0) {
        long quotient = divideLimb(high % divisor, middle, divisor);
        remainder = middle - quotient * divisor;
        high /= divisor;
        middle = quotient;
      }
      long quotient = divideLimb(remainder, low, divisor);
      remainder = low - quotient * divisor;
      low = quotient;
      isInexact |= remainder != 0;
      isAtLeastHalf = 2 * remainder >= divisor;
    }
    if (high != 0 || middle != 0 || low < 0) {
      throw new ArithmeticException(
          "the value of quantity=" + quantity + " at price=" + price + " overflows");
    }
    long amount = Math.addExact(low, (roundsUp ? isInexact : isAtLeastHalf) ? 1 : 0);
    amount = Math.multiplyExact(amount, POWERS_OF_TEN[-digitCount]);
    return (quantity < 0) == (price < 0) ? amount : -amount;
  }

  /** Divides the 128 bits of {@code remainder} and the unsigned {@code limb}. */
  private static long divideLimb(long remainder, long limb, long divisor) {
    if (remainder == 0 && limb >= 0) {
      return limb / divisor;
    }
    long upper = remainder << Integer.SIZE | limb >>> Integer.SIZE;
    return (upper / divisor) << Integer.SIZE
        | ((upper % divisor) << Integer.SIZE | (limb & LOW_BITS)) / divisor;
  }
}
