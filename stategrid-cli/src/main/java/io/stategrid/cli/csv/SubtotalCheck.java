package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Refuses the totals among the rows with a market value but no quantity or price, which {@code
 * --derive-prices} would load as positions. A total has a label, or is the sum of adjacent rows. No
 * sum shows that of rows which are apart, so a row without a quantity needs evidence of being cash.
 */
final class SubtotalCheck {
  /** The number and the sums of the first rows of a book or the file. */
  private record Prefix(int rowCount, BigDecimal quantity, BigDecimal value) {
    static final Prefix EMPTY = new Prefix(0, BigDecimal.ZERO, BigDecimal.ZERO);

    Prefix addRow(BigDecimal rowQuantity, BigDecimal rowValue) {
      return new Prefix(rowCount + 1, quantity.add(rowQuantity), value.add(rowValue));
    }
  }

  /**
   * A row that may be the sum of at least {@code minRowCount} others.
   *
   * @param isCash whether its label says so. Only an exact sum then counts.
   */
  private record Candidate(CsvRecord record, BigDecimal value, int minRowCount, boolean isCash) {}

  /** A candidate, and the rows of its book up to and including it. */
  private record Heading(Candidate row, Prefix prefix) {}

  private static final class BookSums {
    final TreeMap<BigDecimal, Prefix> prefixesByValue = new TreeMap<>();
    final TreeMap<BigDecimal, Prefix> prefixesByQuantity = new TreeMap<>();

    /** By the sum that the book reaches if the rows below the heading add up to it. */
    final TreeMap<BigDecimal, Heading> headingsByValue = new TreeMap<>();

    Prefix prefix = Prefix.EMPTY;
  }

  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(?i)\\b(?:(?:sub|grand)?total(?:s|e|es)?|totaal|sum|gesamt\\w*|\\w*summe)\\b|[\u5408\u5c0f][\u8a08\u8ba1]|^(?:nav|net"
              + " assets?|net liquidation|(?:account|portfolio) value)\\b");
  private static final Pattern CASH_LABEL = Pattern.compile("(?i)\\bcash\\b");

  private static final Pattern CASH_DESCRIPTION =
      Pattern.compile(
          "(?i)\\b(?:cash|money market|other assets|liabilities|receivables?|payables?|pending"
              + " activity|liquidit\\w*|kasse)\\b");

  private static final Set<String> CURRENCY_CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(Collectors.toSet());

  private final FieldReader fields;
  private final boolean hasCurrencyColumn;
  private final KnownNames known;
  private final boolean hasPriceColumn;
  private final Map<Long, BookSums> sumsByBook = new HashMap<>();
  private final List<Candidate> candidates = new ArrayList<>();

  /** The rows without a quantity that only a control total can show to be cash. */
  private final List<CsvRecord> unexplainedRows = new ArrayList<>();

  /** The file's rows before the first of each book. */
  private final TreeMap<BigDecimal, Prefix> bookStartsByValue = new TreeMap<>();

  private Prefix filePrefix = Prefix.EMPTY;

  /** The coarsest last digit of any value. */
  private BigDecimal maxUlp = BigDecimal.ZERO;

  SubtotalCheck(CsvLayout layout, FieldReader fields, KnownNames known) {
    this.fields = fields;
    this.known = known;
    hasPriceColumn = layout.hasColumn(Column.MARK_PRICE);
    hasCurrencyColumn = layout.hasColumn(Column.CURRENCY);
  }

  /** Returns whether {@code text} has a word for a total. */
  static boolean isTotalLabel(String text) {
    return TOTAL_LABEL.matcher(text).find();
  }

  /** Throws an {@link IllegalArgumentException} if this row, or one above it, is a total. */
  void addRow(
      CsvRecord record, long book, BigDecimal quantity, boolean hasPrice, BigDecimal value) {
    if (!sumsByBook.containsKey(book)) {
      bookStartsByValue.putIfAbsent(filePrefix.value(), filePrefix);
    }
    BookSums sums = sumsByBook.computeIfAbsent(book, _ -> new BookSums());
    sums.prefixesByValue.putIfAbsent(sums.prefix.value(), sums.prefix);
    if (!hasPriceColumn) {
      sums.prefixesByQuantity.putIfAbsent(sums.prefix.quantity(), sums.prefix);
    }
    if (value.signum() != 0) {
      maxUlp = maxUlp.max(value.ulp());
      if (quantity.signum() == 0 || !hasPrice) {
        checkRow(record, sums, quantity, value);
      }
    }
    sums.prefix = sums.prefix.addRow(quantity, value);
    filePrefix = filePrefix.addRow(quantity, value);
    for (Heading heading : findNear(sums.headingsByValue, sums.prefix.value(), sums.prefix)) {
      if (isSum(heading.row(), heading.prefix(), sums.prefix)) {
        CsvRecord headingRecord = heading.row().record();
        sums.headingsByValue.clear();
        throw createError(
            headingRecord,
            "on line %d has the sum of the rows below it"
                .formatted(headingRecord.getStartingLineNumber()));
      }
    }
  }

  /**
   * Adds an error for a row with the sum of all other rows, and for each that may not be cash.
   *
   * @param hasControlTotal whether the sum of the values is compared with a declared one
   */
  void checkRows(FileErrors errors, boolean hasControlTotal) {
    for (Candidate row : candidates) {
      if (isSum(row, Prefix.EMPTY.addRow(BigDecimal.ZERO, row.value()), filePrefix)) {
        errors.addError(
            row.record(), createError(row.record(), "has the sum of the other rows").getMessage());
        return;
      }
    }
    for (CsvRecord row : hasControlTotal ? List.<CsvRecord>of() : unexplainedRows) {
      errors.addError(
          row,
          fields
              .createError(
                  row,
                  Column.INSTRUMENT,
                  "has no quantity and is not described as cash, so it may be a subtotal. Remove"
                      + " its row; if it is cash, pass --total-exposure once, or give it a quantity"
                      + " and a price")
              .getMessage());
    }
  }

  /**
   * A fund's name may have the word "total", so the label alone decides only if a figure is
   * missing.
   */
  private void checkRow(CsvRecord record, BookSums sums, BigDecimal quantity, BigDecimal value) {
    boolean lacksQuantity = quantity.signum() == 0;
    boolean hasTotalLabel = hasLabel(record, TOTAL_LABEL);
    if (hasTotalLabel && (lacksQuantity || hasPriceColumn)) {
      throw createError(record, lacksQuantity ? "has no quantity" : "has no price");
    }
    boolean isCash = !hasTotalLabel && hasLabel(record, CASH_LABEL);
    Candidate row =
        new Candidate(record, value, hasTotalLabel || (lacksQuantity && !isCash) ? 1 : 2, isCash);
    if (!lacksQuantity && !hasPriceColumn && !hasTotalLabel) {
      // Every row of this file looks so, and a value alone would often be a sum by chance.
      Prefix start = sums.prefixesByQuantity.get(sums.prefix.quantity().subtract(quantity));
      checkRowsAbove(row, start == null ? List.of() : List.of(start), sums.prefix);
      return;
    }
    checkRowsAbove(
        row,
        findNear(sums.prefixesByValue, sums.prefix.value().subtract(value), sums.prefix),
        sums.prefix);
    checkRowsAbove(
        row,
        findNear(bookStartsByValue, filePrefix.value().subtract(value), filePrefix),
        filePrefix);
    Prefix prefix = sums.prefix.addRow(quantity, value);
    sums.headingsByValue.putIfAbsent(prefix.value().add(value), new Heading(row, prefix));
    candidates.add(row);
    if (lacksQuantity && !isKnownAsCash(record)) {
      unexplainedRows.add(record);
    }
  }

  /** Beside a column of currencies, a currency's code may be the label of its subtotal. */
  private boolean isKnownAsCash(CsvRecord record) {
    String name = fields.readText(record, Column.INSTRUMENT);
    return known.instrumentsByName().containsKey(name)
        || (!hasCurrencyColumn && CURRENCY_CODES.contains(name))
        || record.getFields().stream().anyMatch(CASH_DESCRIPTION.asPredicate());
  }

  private void checkRowsAbove(Candidate row, Collection<Prefix> starts, Prefix end) {
    if (starts.stream().anyMatch(start -> isSum(row, start, end))) {
      throw createError(row.record(), "has the sum of the rows above it");
    }
  }

  private boolean isSum(Candidate row, Prefix start, Prefix end) {
    int rowCount = end.rowCount() - start.rowCount();
    BigDecimal difference = end.value().subtract(start.value()).subtract(row.value()).abs();
    return rowCount >= row.minRowCount()
        && difference.compareTo(row.isCash() ? BigDecimal.ZERO : computeTolerance(rowCount)) <= 0;
  }

  /** Returns about five standard deviations of the rounding errors of {@code rowCount} rows. */
  private BigDecimal computeTolerance(int rowCount) {
    return maxUlp.multiply(
        BigDecimal.valueOf(Math.min((rowCount + 1) / 2, Math.round(1.5 * Math.sqrt(rowCount)))));
  }

  private <T> Collection<T> findNear(TreeMap<BigDecimal, T> map, BigDecimal value, Prefix rows) {
    BigDecimal tolerance = computeTolerance(rows.rowCount());
    return map.subMap(value.subtract(tolerance), true, value.add(tolerance), true).values();
  }

  private boolean hasLabel(CsvRecord record, Pattern label) {
    return label.matcher(fields.readText(record, Column.INSTRUMENT)).find();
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
