package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a position file with its total row, and with the columns that describe the whole file.
 */
final class TotalsCheck {
  private static final Pattern LABEL = Pattern.compile("(?i)(?:(?:grand )?totals?|sum):?");

  private static final Pattern ACCOUNT_LABEL =
      Pattern.compile("(?i)(?:account|portfolio) totals?:?");

  private final CsvLayout layout;
  private final FieldReader fields;
  private final List<ColumnTitle> summedTitles;
  private final BigDecimal[] columnSums;
  private final boolean isExport;

  /** The positions whose names have a word such as "Total". */
  private final List<CsvRecord> labelledRows = new ArrayList<>();

  private @Nullable CsvRecord totalRow;

  TotalsCheck(CsvLayout layout, FieldReader fields) {
    this.layout = layout;
    this.fields = fields;
    isExport = layout.hasExportTotals();
    summedTitles =
        layout.titles().stream()
            .filter(title ->
                title.column() == Column.LIMIT
                    || title.column() == Column.MARKET_VALUE
                    || title.column() == Column.QUANTITY
                    || title.column() == Column.MARK_PRICE)
            .toList();
    columnSums = layout.titles().stream().map(_ -> BigDecimal.ZERO).toArray(BigDecimal[]::new);
  }

  boolean hasTotalRow() {
    return totalRow != null;
  }

  /** Returns whether a total row declares the sum of the market values. */
  boolean hasTotalValue() {
    CsvRecord row = totalRow;
    return row != null
        && layout.getTitles(Column.MARKET_VALUE).stream().anyMatch(title -> hasFigure(row, title));
  }

  /** Keeps {@code record} and returns true if it is the total row. */
  boolean acceptTotalRow(CsvRecord record) {
    if (!isTotalRow(record)) {
      if (!isExport && FieldReader.hasTotalWord(layout.getField(record, Column.INSTRUMENT))) {
        labelledRows.add(record);
      }
      return false;
    }
    if (totalRow != null) {
      throw new IllegalArgumentException(
          "line %d is a total row too; remove the subtotals"
              .formatted(totalRow.getStartingLineNumber()));
    }
    totalRow = record;
    return true;
  }

  /** Checks a file whose rows are valid. A cut within {@code lastRow} leaves it without a count. */
  void checkTotals(PositionFile file, CsvRecord lastRow, FileErrors errors) throws IOException {
    ControlTotals totals = file.totals();
    BigDecimal rowCount = BigDecimal.valueOf(file.rowCount());
    CsvRecord row = totalRow;
    if (row != null) {
      try (Stream<CsvRecord> records = layout.openRecords()) {
        records
            .filter(record -> !isTotalRow(record))
            .forEachOrdered(record -> errors.runCheck(record, () -> addToSums(record)));
      }
    }
    for (ColumnTitle title : layout.titles()) {
      BigDecimal actual =
          switch (title.column()) {
            case ROW_COUNT, INSTRUMENT -> rowCount;
            case FILE_QUANTITY, QUANTITY -> totals.quantity();
            case MARK_PRICE -> totals.markPrice();
            case MARKET_VALUE -> totals.exposure();
            case LIMIT -> totals.limit();
            default -> null;
          };
      if (actual == null) {
        continue;
      }
      if (row != null && hasFigure(row, title)) {
        errors.runCheck(row, () -> checkField(row, title, actual));
      } else if (title.column() == Column.ROW_COUNT || title.column() == Column.FILE_QUANTITY) {
        errors.runCheck(lastRow, () -> checkField(lastRow, title, actual));
      }
    }
  }

  /** Returns whether the whole name of a position is a label, as the ticker TOTAL is. */
  boolean hasLabelAsName(CsvRecord record) {
    return !isExport && isLabel(layout.getField(record, Column.INSTRUMENT));
  }

  /** Adds an error for each labelled position that has the sum of the file's other quantities. */
  void checkLabelledRows(PositionFile file, FileErrors errors) {
    if (file.rowCount() > 2) {
      labelledRows.stream()
          .filter(record -> file.books().size() > 1 || !hasLabelAsName(record))
          .filter(record -> isSum(record, file.totals()))
          .forEach(record -> addSumError(record, errors));
    }
  }

  /** Returns whether the valid row has half the quantity of {@code totals}, which include it. */
  boolean isSum(CsvRecord record, ControlTotals totals) {
    if (fields.lacksFigure(record, Column.QUANTITY)) {
      return false;
    }
    BigDecimal quantity = fields.readDecimal(record, Column.QUANTITY);
    return quantity.signum() != 0 && quantity.add(quantity).compareTo(totals.quantity()) == 0;
  }

  void addSumError(CsvRecord record, FileErrors errors) {
    errors.addError(
        record,
        fields
            .createError(
                record,
                Column.INSTRUMENT,
                "has the sum of the other rows' quantities; if it is a total, remove its price. If"
                    + " it is a position, pass --total-quantity")
            .getMessage());
  }

  private boolean isTotalRow(CsvRecord record) {
    if (isLabel(layout.getField(record, Column.BOOK))) {
      return true;
    }
    // A position has a price, and TOTAL and SUM are tickers too.
    String instrument = layout.getField(record, Column.INSTRUMENT);
    if (!layout.hasColumn(Column.QUANTITY)) {
      return false;
    }
    if (!fields.lacksFigure(record, Column.MARK_PRICE)) {
      return !isExport && instrument.indexOf(' ') > 0 && isAnyLabel(instrument);
    }
    if (isAnyLabel(instrument) && !instrument.equals("SUM") && !instrument.equals("TOTAL")) {
      return true;
    }
    return record.getFields().stream()
        .filter(text -> !FieldReader.lacksFigure(text.strip()))
        .findFirst()
        .filter(text -> isAnyLabel(text.strip()) && !text.equals("SUM"))
        .isPresent();
  }

  private static boolean isLabel(String text) {
    return !text.isEmpty()
        && "tTgGsS".indexOf(text.charAt(0)) >= 0
        && LABEL.matcher(text).matches();
  }

  private static boolean hasFigure(CsvRecord record, ColumnTitle title) {
    String text = CsvLayout.getField(record, title);
    return !FieldReader.lacksFigure(text) && !isAnyLabel(text);
  }

  private static boolean isAnyLabel(String text) {
    return isLabel(text) || ACCOUNT_LABEL.matcher(text).matches();
  }

  private void addToSums(CsvRecord record) {
    for (ColumnTitle title : summedTitles) {
      if (!CsvLayout.getField(record, title).isEmpty()) {
        columnSums[title.index()] =
            columnSums[title.index()].add(fields.readDecimal(record, title));
      }
    }
  }

  /** A spreadsheet sums a column as it is written, with repeated limits and unsigned shorts. */
  private void checkField(CsvRecord record, ColumnTitle title, BigDecimal actual) {
    BigDecimal declared =
        fields.readDecimal(
            record,
            title.column() == Column.INSTRUMENT
                ? new ColumnTitle(title.index(), title.text(), Column.ROW_COUNT, List.of(), null)
                : title);
    if (!summedTitles.contains(title) || declared.compareTo(columnSums[title.index()]) != 0) {
      Column column = title.column() == Column.INSTRUMENT ? Column.ROW_COUNT : title.column();
      ControlTotals.checkTotal(column.getTitle(), declared, actual);
    }
  }
}
