package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Refuses the totals among the rows with a market value but no quantity or price, which {@code
 * --derive-prices} would load as positions. A total has a label, or is the sum of adjacent rows.
 */
final class SubtotalCheck {
  /** The number and the quantities of a book's first rows. */
  private record Prefix(int rowCount, BigDecimal quantity) {}

  /** A row without a quantity, which may be the sum of at least {@code minRowCount} others. */
  private record CashRow(
      CsvRecord record, BigDecimal value, BigDecimal tolerance, int minRowCount) {}

  /** A cash row, and the number of its book's rows up to it. */
  private record Heading(CashRow row, int rowCount) {}

  private static final class BookSums {
    final TreeMap<BigDecimal, Prefix> prefixesByValue = new TreeMap<>();

    /** By the sum that the book reaches if the rows below the heading add up to it. */
    final TreeMap<BigDecimal, Heading> headingsByValue = new TreeMap<>();

    Prefix prefix = new Prefix(0, BigDecimal.ZERO);
    BigDecimal value = BigDecimal.ZERO;
    boolean hasPrice;
  }

  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(?i)\\b(?:(?:sub|grand)?total(?:s|e|es)?|totaal|sum|gesamt\\w*|\\w*summe)\\b|[\u5408\u5c0f][\u8a08\u8ba1]");
  private static final Pattern CASH_LABEL = Pattern.compile("(?i)\\bcash\\b");

  /** The units of its last digit by which a total may differ from the sum of rounded rows. */
  private static final BigDecimal MAX_ROUNDING = new BigDecimal(3);

  private final FieldReader fields;
  private final Map<Long, BookSums> sumsByBook = new HashMap<>();
  private final List<CashRow> cashRows = new ArrayList<>();
  private BigDecimal fileValue = BigDecimal.ZERO;

  SubtotalCheck(FieldReader fields) {
    this.fields = fields;
  }

  /** Throws an {@link IllegalArgumentException} if this row, or one above it, is a total. */
  void addRow(
      CsvRecord record, long book, BigDecimal quantity, boolean hasPrice, BigDecimal value) {
    if (value.signum() == 0) {
      return;
    }
    BookSums sums = sumsByBook.computeIfAbsent(book, _ -> new BookSums());
    sums.prefixesByValue.putIfAbsent(sums.value, sums.prefix);
    BigDecimal tolerance = value.ulp().multiply(MAX_ROUNDING);
    if (quantity.signum() == 0) {
      addCashRow(record, sums, value, tolerance);
    } else if (!hasPrice) {
      checkRowWithoutPrice(record, sums, quantity, value, tolerance);
    }
    sums.value = sums.value.add(value);
    sums.prefix = new Prefix(sums.prefix.rowCount() + 1, sums.prefix.quantity().add(quantity));
    sums.hasPrice |= hasPrice;
    fileValue = fileValue.add(value);
    for (Heading heading : findNear(sums.headingsByValue, sums.value, tolerance)) {
      CashRow row = heading.row();
      if (sums.prefix.rowCount() - heading.rowCount() >= row.minRowCount()
          && (row.tolerance().signum() != 0
              || heading.equals(sums.headingsByValue.get(sums.value)))) {
        throw createError(
            row.record(),
            "on line %d has the sum of the rows below it"
                .formatted(row.record().getStartingLineNumber()));
      }
    }
  }

  /** Adds an error for a cash row with the sum of all other rows of several books. */
  void checkRows(FileErrors errors) {
    for (CashRow row : sumsByBook.size() > 1 ? cashRows : List.<CashRow>of()) {
      BigDecimal difference = fileValue.subtract(row.value()).subtract(row.value()).abs();
      if (row.minRowCount() == 1 && difference.compareTo(row.tolerance()) <= 0) {
        errors.addError(
            row.record(), createError(row.record(), "has the sum of the other rows").getMessage());
      }
    }
  }

  private void addCashRow(CsvRecord record, BookSums sums, BigDecimal value, BigDecimal tolerance) {
    if (hasLabel(record, TOTAL_LABEL)) {
      throw createError(record, "has no quantity");
    }
    CashRow row =
        hasLabel(record, CASH_LABEL)
            ? new CashRow(record, value, BigDecimal.ZERO, 2)
            : new CashRow(record, value, tolerance, 1);
    for (Prefix start :
        findNear(sums.prefixesByValue, sums.value.subtract(value), row.tolerance())) {
      if (sums.prefix.rowCount() - start.rowCount() >= row.minRowCount()) {
        throw createError(record, "has the sum of the rows above it");
      }
    }
    sums.headingsByValue.putIfAbsent(
        sums.value.add(value).add(value), new Heading(row, sums.prefix.rowCount() + 1));
    cashRows.add(row);
  }

  /** A fund's name may have the word "total", and a whole file may lack prices. */
  private void checkRowWithoutPrice(
      CsvRecord record,
      BookSums sums,
      BigDecimal quantity,
      BigDecimal value,
      BigDecimal tolerance) {
    for (Prefix start : findNear(sums.prefixesByValue, sums.value.subtract(value), tolerance)) {
      int rowCount = sums.prefix.rowCount() - start.rowCount();
      if (sums.prefix.quantity().subtract(start.quantity()).compareTo(quantity) == 0
          && (hasLabel(record, TOTAL_LABEL) || (sums.hasPrice && rowCount > 1))) {
        throw createError(record, "has the sums of the rows above it");
      }
    }
  }

  private boolean hasLabel(CsvRecord record, Pattern label) {
    return label.matcher(fields.readText(record, Column.INSTRUMENT)).find();
  }

  private static <T> Collection<T> findNear(
      TreeMap<BigDecimal, T> map, BigDecimal key, BigDecimal tolerance) {
    return map.subMap(key.subtract(tolerance), true, key.add(tolerance), true).values();
  }

  private IllegalArgumentException createError(CsvRecord record, String evidence) {
    return fields.createError(
        record,
        Column.INSTRUMENT,
        evidence
            + ", so it may be a total. Remove its row, or pass --footer-rows; if it is a position,"
            + " give it a quantity and a price");
  }
}
