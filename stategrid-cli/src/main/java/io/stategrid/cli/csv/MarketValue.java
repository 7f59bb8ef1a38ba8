package io.stategrid.cli.csv;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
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
  private static final BigDecimal MAX_PRICE_MOVE_RATIO = new BigDecimal("0.02");
  private static final BigDecimal MAX_PROFIT_RATIO = new BigDecimal("0.2");

  /** Of a share, an option and a bond. */
  private static final List<BigDecimal> COMMON_MULTIPLIERS =
      List.of(BigDecimal.ONE, new BigDecimal(100), new BigDecimal("0.01"));

  /** No currency is worth that many dollars, euros or pounds. */
  private static final BigDecimal MAX_FX_RATE = new BigDecimal(4);

  private static final int MAX_MULTIPLIER_PRECISION = 3;

  /** A row that also matches a ratio with this relative error is too coarse to show it. */
  private static final BigDecimal MAX_MULTIPLIER_ERROR = new BigDecimal("0.02");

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
   * Returns the power of ten or short whole number that the value shows at {@code rate}, or null if
   * none or several do. Any other ratio is more likely an FX rate.
   */
  @Nullable BigDecimal findMultiplier(BigDecimal rate) {
    if (value.signum() == 0) {
      return null;
    }
    List<BigDecimal> common =
        COMMON_MULTIPLIERS.stream()
            .filter(multiplier -> matches(multiplier.multiply(rate)))
            .toList();
    BigDecimal unscaledValue = quantity.multiply(price).multiply(rate);
    List<BigDecimal> ratios =
        IntStream.rangeClosed(1, unscaledValue.signum() == 0 ? 0 : MAX_MULTIPLIER_PRECISION)
            .mapToObj(precision ->
                value.divide(unscaledValue, new MathContext(precision)).stripTrailingZeros())
            .filter(ratio -> ratio.signum() > 0 && (ratio.scale() <= 0 || isPowerOfTen(ratio)))
            .toList();
    for (BigDecimal ratio : ratios) {
      if (computeDifference(price, ratio.multiply(rate)).signum() == 0) {
        return common.isEmpty()
                || common.stream().anyMatch(multiplier -> multiplier.compareTo(ratio) == 0)
            ? ratio
            : null;
      }
    }
    if (!common.isEmpty()) {
      return common.size() == 1 ? common.getFirst() : null;
    }
    return ratios.stream()
        .filter(ratio ->
            matches(ratio.multiply(rate))
                && (isPowerOfTen(ratio) || isPrecise(ratio.multiply(rate))))
        .findFirst()
        .orElse(null);
  }

  private boolean isPrecise(BigDecimal factor) {
    BigDecimal error = factor.multiply(MAX_MULTIPLIER_ERROR);
    return !matches(factor.add(error)) && !matches(factor.subtract(error));
  }

  /** Returns a common multiplier that explains the value apart from accrued interest, or null. */
  @Nullable BigDecimal estimateMultiplier() {
    return COMMON_MULTIPLIERS.stream()
        .filter(multiplier ->
            computeDifference(price, multiplier).compareTo(value.abs().multiply(MAX_ACCRUAL_RATIO))
                < 0)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether an FX rate could explain the value at {@code factor}. */
  boolean mayHaveForeignPrice(BigDecimal factor) {
    return value
            .abs()
            .compareTo(quantity.multiply(price).multiply(factor).multiply(MAX_FX_RATE).abs())
        < 0;
  }

  /** Returns whether the value is only a small part of the stated price's at {@code factor}. */
  boolean mayBeProfit(BigDecimal factor) {
    return value
            .abs()
            .compareTo(quantity.multiply(price).multiply(factor).multiply(MAX_PROFIT_RATIO).abs())
        < 0;
  }

  /** Returns whether the value is that of a slightly earlier or later price than the stated one. */
  boolean isNearPrice(BigDecimal factor) {
    return computeDifference(price, factor).compareTo(value.abs().multiply(MAX_PRICE_MOVE_RATIO))
        < 0;
  }

  static boolean isPowerOfTen(BigDecimal number) {
    return number.stripTrailingZeros().unscaledValue().equals(BigInteger.ONE);
  }
}
