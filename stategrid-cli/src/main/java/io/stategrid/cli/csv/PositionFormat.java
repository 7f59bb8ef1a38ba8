package io.stategrid.cli.csv;

import io.stategrid.risk.Instrument;
import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that add what a position file does not say. */
public final class PositionFormat extends CsvFormat {
  @Option(
      names = "--book",
      paramLabel = "BOOK",
      description = "The book of a file without a book column.")
  @Nullable String book;

  @Option(
      names = "--base-currency",
      paramLabel = "CODE",
      description =
          "The currency of limits and exposures. The first import with it sets it for good.")
  @Nullable String baseCurrency;

  @Option(
      names = "--fx-rate",
      paramLabel = "CODE=RATE",
      description =
          "The value of one unit of a currency in the base currency (default: the file's, or else"
              + " the cluster's).")
  Map<String, BigDecimal> ratesByCurrency = new HashMap<>();

  @Option(
      names = "--multiplier",
      paramLabel = "INSTRUMENT=N",
      description = "An instrument's multiplier, if the file does not give it.")
  Map<String, BigDecimal> multipliersByName = new HashMap<>();

  @Option(
      names = "--derive-multipliers",
      description =
          "A new instrument's multiplier is its market value divided by quantity and price, such as"
              + " 100 for an option.")
  boolean derivesMultipliers;

  @Option(
      names = "--derive-prices",
      description =
          "A price that is missing or contradicts the market value becomes that value divided by"
              + " quantity and multiplier. A market value without a quantity is cash, if its row or"
              + " a control total shows that.")
  boolean derivesPrices;

  @Option(
      names = "--total-quantity",
      paramLabel = "N",
      description = "The expected sum of the signed quantities.")
  @Nullable BigDecimal totalQuantity;

  @Option(
      names = "--total-exposure",
      paramLabel = "AMOUNT",
      description = "The expected sum of the values of all positions.")
  @Nullable BigDecimal totalExposure;

  @Option(
      names = "--price-decimal-places",
      paramLabel = "N",
      description = "Of new named instruments, 0 to 8 (default: ${DEFAULT-VALUE}).")
  int priceDecimalPlaces = Instrument.MAX_DECIMAL_PLACES;

  @Option(
      names = "--quantity-decimal-places",
      paramLabel = "N",
      description = "Of new named instruments, 0 to 8 (default: ${DEFAULT-VALUE}).")
  int quantityDecimalPlaces = RiskModel.DECIMAL_PLACES;

  /** The caller compares it with the file's. */
  public @Nullable BigDecimal getTotalExposure() {
    return totalExposure;
  }

  /** The caller compares it with the file's. */
  public @Nullable BigDecimal getTotalQuantity() {
    return totalQuantity;
  }
}
