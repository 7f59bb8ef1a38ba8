package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Detects an interrupted copy in a valid file without a final line end. Complete files often lack
 * that too, so the last row must also be shorter than the format of the rows above it.
 */
final class TruncationCheck {
  private final CsvLayout layout;
  private final FieldReader fields;

  /** The column in which the file ends. */
  private final ColumnTitle title;

  private final Set<String> books = new HashSet<>();
  private final Set<Integer> scales = new HashSet<>();
  private int previousFieldCount;
  private boolean hasValue;
  private boolean hasMissingValue;
  private boolean hasTrailingZero;
  private boolean hasTrailingSign;

  private TruncationCheck(CsvLayout layout, FieldReader fields, ColumnTitle title) {
    this.layout = layout;
    this.fields = fields;
    this.title = title;
    previousFieldCount = layout.header().getFieldCount();
  }

  /** Returns whether the file ends within {@code lastRecord}. */
  static boolean isTruncated(CsvLayout layout, FieldReader fields, CsvRecord lastRecord)
      throws IOException {
    int fieldCount = lastRecord.getFieldCount();
    if (layout.endsWithLineEnd()
        || layout.format().footerRowCount > 0
        || fieldCount > layout.titles().size()) {
      return false;
    }
    TruncationCheck check =
        new TruncationCheck(layout, fields, layout.titles().get(fieldCount - 1));
    try (Stream<CsvRecord> records = layout.openRecords()) {
      records
          .takeWhile(record -> record.getStartingLineNumber() < lastRecord.getStartingLineNumber())
          .forEachOrdered(check::addRecord);
    }
    return fieldCount < Math.min(check.previousFieldCount, layout.titles().size())
        || check.hasShortField(lastRecord);
  }

  private void addRecord(CsvRecord record) {
    previousFieldCount = record.getFieldCount();
    if (CsvLayout.getField(record, title).isEmpty()) {
      hasMissingValue = true;
    } else {
      hasValue = true;
      if (isFigure()) {
        BigDecimal number = fields.readDecimal(record, title);
        scales.add(number.scale());
        hasTrailingZero |= number.stripTrailingZeros().scale() < number.scale();
        hasTrailingSign |= endsWithSign(record);
      }
    }
    books.add(layout.getField(record, Column.BOOK));
  }

  private boolean hasShortField(CsvRecord record) {
    if (CsvLayout.getField(record, title).isEmpty()) {
      return hasValue && !hasMissingValue && expectsValue(record);
    }
    if (hasTrailingSign && !endsWithSign(record)) {
      return true;
    }
    // Only a writer with a fixed number of decimal places pads them with zeros.
    return hasTrailingZero
        && scales.size() == 1
        && fields.readDecimal(record, title).scale() < scales.iterator().next();
  }

  private boolean endsWithSign(CsvRecord record) {
    String text = CsvLayout.getField(record, title);
    return text.endsWith("-") || text.endsWith("\u2212");
  }

  /** A book's own values may be only on its first row. */
  private boolean expectsValue(CsvRecord record) {
    Column column = title.column();
    if (column == Column.LIMIT || Column.STATE.contains(column)) {
      return !books.contains(layout.getField(record, Column.BOOK));
    }
    return column.compareTo(Column.DESCRIPTION) < 0 && !fields.isEmpty(record, Column.INSTRUMENT);
  }

  private boolean isFigure() {
    return title.column() == Column.QUANTITY
        || (title.column().isImported() && title.column().isAmount());
  }
}
