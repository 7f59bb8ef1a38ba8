package io.stategrid.cli.csv;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row's market value, with the quantity and the price as they are written. A {@code factor} is
 * the value of a quantity of 1 at a price of 1, in the market value's currency.
 */
record MarketValue(BigDecimal value, BigDecimal quantity, BigDecimal price) {
  /** Rounding may have changed a price by its last digit, but by no more than one of these two. */
  private static final BigDecimal MAX_ROUNDING_RATIO = new BigDecimal("0.001");

  private static final BigDecimal MAX_ROUNDING = new BigDecimal("0.01");
  private static final BigDecimal MAX_ACCRUAL_RATIO = new BigDecimal("0.2");

  /** Of a share, an option and a bond. */
  private static final List<BigDecimal> COMMON_MULTIPLIERS =
      List.of(BigDecimal.ONE, new BigDecimal(100), new BigDecimal("0.01"));

  private static final int MAX_MULTIPLIER_PRECISION = 3;

  /** A gross value has no sign. A negative one beside a positive quantity reveals a short. */
  MarketValue {
    value = quantity.signum() < 0 && price.signum() >= 0 ? value.abs().negate() : value;
  }

  /** Returns whether the value is that of the price, to its own last digit. */
  boolean matchesPrice(BigDecimal factor) {
    return computeDifference(price, factor).compareTo(value.ulp()) <= 0;
  }

  /**
   * Returns whether the value is that of a price which may have been rounded to the written one.
   */
  boolean matchesRoundedPrice(BigDecimal factor) {
    BigDecimal rounding =
        price.ulp().min(MAX_ROUNDING.max(price.abs().multiply(MAX_ROUNDING_RATIO)));
    return computeDifference(price, factor)
            .compareTo(rounding.multiply(quantity).multiply(factor).abs())
        <= 0;
  }

  boolean matches(BigDecimal factor) {
    return matchesPrice(factor) || matchesRoundedPrice(factor);
  }

  BigDecimal computeDifference(BigDecimal otherPrice, BigDecimal factor) {
    return quantity.multiply(otherPrice).multiply(factor).subtract(value).abs();
  }

  /** Returns the price that gives the value most closely. The quantity must not be 0. */
  BigDecimal computePrice(BigDecimal factor, int decimalPlaces) {
    return value.divide(quantity.multiply(factor), decimalPlaces, RoundingMode.HALF_EVEN);
  }

  /**
   * Returns a power of ten or a short whole number that matches at {@code rate}, or null. Any other
   * ratio is more likely an FX rate.
   */
  @Nullable BigDecimal findMultiplier(BigDecimal rate) {
    BigDecimal unscaledValue = quantity.multiply(price).multiply(rate);
    if (value.signum() == 0) {
      return null;
    }
    return Stream.concat(
            COMMON_MULTIPLIERS.stream(),
            IntStream.rangeClosed(1, unscaledValue.signum() == 0 ? 0 : MAX_MULTIPLIER_PRECISION)
                .mapToObj(precision ->
                    value.divide(unscaledValue, new MathContext(precision)).stripTrailingZeros())
                .filter(ratio -> ratio.scale() <= 0 || isPowerOfTen(ratio)))
        .filter(multiplier -> multiplier.signum() > 0 && matches(multiplier.multiply(rate)))
        .findFirst()
        .orElse(null);
  }

  /** Returns a common multiplier that explains the value apart from accrued interest, or else 1. */
  BigDecimal estimateMultiplier() {
    return COMMON_MULTIPLIERS.stream()
        .filter(multiplier ->
            computeDifference(price, multiplier).compareTo(value.abs().multiply(MAX_ACCRUAL_RATIO))
                < 0)
        .findFirst()
        .orElse(BigDecimal.ONE);
  }

  static boolean isPowerOfTen(BigDecimal number) {
    return number.stripTrailingZeros().unscaledValue().equals(BigInteger.ONE);
  }
}
