package io.stategrid.cli.csv;

import io.stategrid.risk.Firm;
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
  static ControlTotals sumBooks(List<Book> books, FileNames names) {
    BigDecimal quantity = BigDecimal.ZERO;
    BigDecimal markPrice = PositionWriter.toDecimal(0);
    BigDecimal exposure = markPrice;
    BigDecimal limit = markPrice;
    for (Book book : books) {
      for (int index = 0; index < book.getPositionCount(); index++) {
        long instrument = book.getInstrument(index);
        quantity =
            quantity.add(
                BigDecimal.valueOf(
                    book.getQuantity(index), Firm.getQuantityDecimalPlaces(instrument)));
        markPrice =
            markPrice.add(
                BigDecimal.valueOf(
                    book.getMarkPrice(index), Firm.getPriceDecimalPlaces(instrument)));
        exposure =
            exposure.add(
                PositionWriter.toDecimal(
                    names
                        .getTerms(instrument)
                        .computeValue(
                            instrument, book.getQuantity(index), book.getMarkPrice(index))));
      }
      limit = limit.add(PositionWriter.toDecimal(Objects.requireNonNullElse(book.getLimit(), 0L)));
    }
    quantity = quantity.setScale(Math.max(0, quantity.stripTrailingZeros().scale()));
    return new ControlTotals(quantity, markPrice, exposure, limit);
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
