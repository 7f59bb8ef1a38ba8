package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks a row's side, labels and unknown columns. Each method throws an {@link
 * IllegalArgumentException} if one may change the meaning of its figures.
 */
final class PositionCheck {
  private static final Set<String> LONG_SIDES = Set.of("long", "l", "buy", "b", "+");
  private static final Set<String> SHORT_SIDES =
      Set.of("short", "s", "sell", "sell short", "short sell", "ss", "-");
  private static final Pattern SHORT_LABEL =
      Pattern.compile("(?i)(?:sell )?short(?: sell| position)?|sell|sold");
  private static final Pattern UNSCALED_PRODUCT =
      Pattern.compile(
          "(?i)(?:cash |common |ordinary |preferred"
              + " )?(?:eq|equity|equities|stk|stocks?|shares?)|etfs?|funds?|adr|reit|(?:fx"
              + " )?spot|fx|cash|position|long|buy");

  private static final Pattern MARGINED_PRODUCT =
      Pattern.compile(
          "(?i)(?!.*option).*(?<![a-z])(?:futr?|futures?|fwd|forwards?|swaps?|trs|cfds?|contracts?"
              + " for differences?)(?![a-z]).*");

  private static final Pattern OPTION_PRODUCT =
      Pattern.compile("(?i).*(?<![a-z])(?:opt|options?|calls?|puts?|warrants?)(?![a-z]).*");

  private final CsvLayout layout;
  private final FieldReader fields;
  private final List<ColumnTitle> checkedTitles;
  private final List<ColumnTitle> unknownTitles = new ArrayList<>();
  private long firstSignedShortLine;
  private long firstUnsignedShortLine;

  PositionCheck(CsvLayout layout, FieldReader fields) {
    this.layout = layout;
    this.fields = fields;
    checkedTitles = layout.titles().stream().filter(title -> !title.column().isImported()).toList();
    checkedTitles.stream()
        .filter(title -> title.column() == Column.UNKNOWN)
        .forEach(unknownTitles::add);
  }

  /** Checks what applies to a row with or without a position. An unknown column fails once. */
  void checkRow(CsvRecord record) {
    for (ColumnTitle title : checkedTitles) {
      String text = CsvLayout.getField(record, title);
      if (text.isEmpty()) {
        continue;
      }
      if (title.column() == Column.UNKNOWN
          && !isRowNumber(title, text)
          && unknownTitles.remove(title)) {
        throw new IllegalArgumentException(
            title.formatName()
                + " "
                + (title.text().indexOf(FieldReader.REPLACEMENT_CHARACTER) >= 0
                    ? FieldReader.ENCODING_ERROR
                    : "is not understood, and its value %s may change the meaning of the figures. If it does not, pass %s or --ignore-other-columns"
                        .formatted(FieldReader.quoteText(text), title.formatIgnoreOption())));
      }
    }
  }

  /** Returns the row's quantity, negative for a short position. */
  BigDecimal readQuantity(CsvRecord record) {
    return readSide(record, fields.readDecimal(record, Column.QUANTITY));
  }

  /** Returns the value of a row without a quantity, negative if its side is short. */
  BigDecimal applySide(CsvRecord record, BigDecimal value) {
    if (fields.isEmpty(record, Column.SIDE)) {
      return value;
    }
    if (!readIsBuy(layout, fields, record)) {
      return value.abs().negate();
    }
    return readSide(record, value);
  }

  private BigDecimal readSide(CsvRecord record, BigDecimal quantity) {
    int sign = quantity.signum();
    if (sign == 0 || !layout.importedTitles().containsKey(Column.SIDE)) {
      return quantity;
    }
    if (readIsBuy(layout, fields, record)) {
      if (sign < 0) {
        throw fields.createError(record, Column.SIDE, "contradicts quantity=" + quantity);
      }
      return quantity;
    }
    long otherLine = sign < 0 ? firstUnsignedShortLine : firstSignedShortLine;
    if (otherLine != 0) {
      throw fields.createError(
          record,
          Column.QUANTITY,
          "is ambiguous: the short position on line %d has the other sign".formatted(otherLine));
    }
    if (sign < 0 && firstSignedShortLine == 0) {
      firstSignedShortLine = record.getStartingLineNumber();
    } else if (sign > 0 && firstUnsignedShortLine == 0) {
      firstUnsignedShortLine = record.getStartingLineNumber();
    }
    return quantity.abs().negate();
  }

  static boolean readIsBuy(CsvLayout layout, FieldReader fields, CsvRecord record) {
    String side = layout.getField(record, Column.SIDE).toLowerCase(Locale.ROOT);
    if (!LONG_SIDES.contains(side) && !SHORT_SIDES.contains(side)) {
      throw fields.createError(record, Column.SIDE, "must be long, short, buy or sell");
    }
    return LONG_SIDES.contains(side);
  }

  /** Throws if a label says that a positive quantity is short. */
  void checkLabels(CsvRecord record, BigDecimal quantity) {
    for (ColumnTitle title : checkedTitles) {
      if (quantity.signum() == 0
          || (title.column() != Column.PRODUCT_TYPE && title.column() != Column.DESCRIPTION)) {
        continue;
      }
      String text = CsvLayout.getField(record, title);
      boolean isShort = SHORT_LABEL.matcher(text).matches();
      if (isShort && quantity.signum() > 0) {
        throw fields.createIgnorableError(
            record,
            title,
            "contradicts quantity="
                + quantity
                + "; if it is the side, name it with --column side=TITLE");
      }
    }
  }

  /** Returns the column that names another product than a share, a fund or cash, or null. */
  @Nullable ColumnTitle findScaledProduct(CsvRecord record) {
    for (ColumnTitle title : checkedTitles) {
      String text = title.column() == Column.PRODUCT_TYPE ? CsvLayout.getField(record, title) : "";
      if (!FieldReader.lacksFigure(text)
          && !SHORT_LABEL.matcher(text).matches()
          && !UNSCALED_PRODUCT.matcher(text).matches()) {
        return title;
      }
    }
    return null;
  }

  /** Returns whether the row says that it is a share, a fund or cash. */
  boolean isUnscaledProduct(CsvRecord record) {
    return hasProductType(record, UNSCALED_PRODUCT);
  }

  /** Returns whether the row's product can have a market value of 0 at any price. */
  boolean isMarginedProduct(CsvRecord record) {
    return hasProductType(record, MARGINED_PRODUCT);
  }

  boolean isOption(CsvRecord record) {
    return hasProductType(record, OPTION_PRODUCT);
  }

  private boolean hasProductType(CsvRecord record, Pattern pattern) {
    return checkedTitles.stream()
        .anyMatch(title ->
            title.column() == Column.PRODUCT_TYPE
                && pattern.matcher(CsvLayout.getField(record, title)).matches());
  }

  /** Data frame libraries write the row number into a first column without a title. */
  private static boolean isRowNumber(ColumnTitle title, String text) {
    return title.index() == 0
        && title.text().isEmpty()
        && text.chars().allMatch(Character::isDigit);
  }
}
