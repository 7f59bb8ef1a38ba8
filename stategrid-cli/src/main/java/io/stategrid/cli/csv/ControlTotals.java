package io.stategrid.cli.csv;

import static io.stategrid.risk.RiskModel.DECIMAL_PLACES;

import io.stategrid.risk.Firm;
import io.stategrid.risk.Instrument;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sums with which a file is compared with its producer's record.
 *
 * @param quantity the sum of the signed quantities
 * @param limit counts each book once
 */
public record ControlTotals(
    BigDecimal quantity, BigDecimal markPrice, BigDecimal exposure, BigDecimal limit) {
  /** Adds fixed-point numbers in longs, because a file has millions. */
  private static final class Sum {
    private final long[] sumsByDecimalPlaces = new long[Instrument.MAX_DECIMAL_PLACES + 1];
    private BigDecimal overflow = BigDecimal.ZERO;

    void addNumber(long number, int decimalPlaces) {
      try {
        sumsByDecimalPlaces[decimalPlaces] =
            Math.addExact(sumsByDecimalPlaces[decimalPlaces], number);
      } catch (ArithmeticException _) {
        overflow =
            overflow.add(BigDecimal.valueOf(sumsByDecimalPlaces[decimalPlaces], decimalPlaces));
        sumsByDecimalPlaces[decimalPlaces] = number;
      }
    }

    BigDecimal getTotal(int minDecimalPlaces) {
      BigDecimal total = overflow;
      for (int count = 0; count < sumsByDecimalPlaces.length; count++) {
        total = total.add(BigDecimal.valueOf(sumsByDecimalPlaces[count], count));
      }
      return total.setScale(Math.max(minDecimalPlaces, total.stripTrailingZeros().scale()));
    }
  }

  static ControlTotals sumBooks(List<Book> books, FileNames names) {
    Sum quantities = new Sum();
    Sum prices = new Sum();
    Sum values = new Sum();
    Sum limits = new Sum();
    for (Book book : books) {
      for (int index = 0; index < book.getPositionCount(); index++) {
        long instrument = book.getInstrument(index);
        long quantity = book.getQuantity(index);
        long price = book.getMarkPrice(index);
        quantities.addNumber(quantity, Firm.getQuantityDecimalPlaces(instrument));
        prices.addNumber(price, Firm.getPriceDecimalPlaces(instrument));
        values.addNumber(
            names.getTerms(instrument).computeValue(instrument, quantity, price), DECIMAL_PLACES);
      }
      limits.addNumber(Objects.requireNonNullElse(book.getLimit(), 0L), DECIMAL_PLACES);
    }
    return new ControlTotals(
        quantities.getTotal(0),
        prices.getTotal(DECIMAL_PLACES),
        values.getTotal(DECIMAL_PLACES),
        limits.getTotal(DECIMAL_PLACES));
  }

  /**
   * Throws an {@link IllegalArgumentException} if a {@code declared} total is not the actual one.
   */
  public static void checkTotal(String name, @Nullable BigDecimal declared, BigDecimal actual) {
    if (declared != null && declared.compareTo(actual) != 0) {
      throw new IllegalArgumentException(
          "%s=%s is declared, but the rows give %s; the file is truncated or has been changed"
              .formatted(name, declared, actual.toPlainString()));
    }
  }
}
