package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Registry;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of a position file's fields. Each method throws an {@link
 * IllegalArgumentException} that names the column, the value and the cause.
 */
final class FieldReader {
  /** The UTF-8 decoder gives this for a byte of another encoding. */
  static final char REPLACEMENT_CHARACTER = '\uFFFD';

  static final String ENCODING_ERROR =
      "is not UTF-8; the file's encoding may be Windows-1252. If so, pass --encoding windows-1252";

  static final int MAX_FIELD_LENGTH = 64;
  private static final Pattern TOTAL = Pattern.compile("(?i).*\\b(?:(?:sub)?totals?|sum)\\b.*");
  private static final Pattern SUBTOTAL =
      Pattern.compile("(?i)(?:.*\\b)?(?:sub)?totals?:?|sub-?totals?\\b.*|totals? (?:for|of) .*");
  private static final Pattern EXPONENT = Pattern.compile("[-+]?[\\d.,]+[eE][-+]?\\d+");

  /** An account or a ticker with leading zeros, hyphens or more digits than an id has. */
  private static final Pattern NUMERIC_CODE = Pattern.compile("\\d[-\\d]*\\d");

  private static final Pattern ESCAPED_NAME = Pattern.compile("'+[-@].*");
  private static final Pattern PLACEHOLDER =
      Pattern.compile("#.*[!?]|#?N/A|n/a|NaN|nan|null|NULL|None");
  private static final Pattern DASH = Pattern.compile("\\p{Sc}?\\h*[-\\u2013\\u2014\\u2212]+");

  private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=^[01])[.,]0+$");
  private static final String MISSING_INSTRUMENT_REMEDY =
      "; to name it by another column where this one has no name, pass --column instrument=TITLE"
          + " for both";
  private static final String MISSING_BOOK_REMEDY =
      "; give every row its book, and remove a row of units or totals";

  private final CsvLayout layout;
  private final @Nullable DecimalSeparator decimalSeparator;
  private final CurrencyCheck currencies;

  /**
   * Unless an option gives the decimal separator, the first number that fits only one decides it.
   */
  FieldReader(CsvLayout layout, CurrencyCheck currencies) throws IOException {
    this.layout = layout;
    DecimalSeparator separator = layout.format().getDecimalSeparator();
    decimalSeparator = separator != null ? separator : findDecimalSeparator(layout);
    this.currencies = currencies;
  }

  /**
   * Returns whether {@code text} is empty, or what a program writes for no value. NA and NAN are
   * tickers.
   */
  static boolean isPlaceholder(String text) {
    return text.isEmpty() || isDash(text) || PLACEHOLDER.matcher(text).matches();
  }

  static boolean isSubtotalLabel(String text) {
    return SUBTOTAL.matcher(text).matches();
  }

  static boolean hasTotalWord(String text) {
    return TOTAL.matcher(text).matches();
  }

  private static boolean isDash(String text) {
    return !text.isEmpty()
        && !Character.isLetterOrDigit(text.charAt(text.length() - 1))
        && DASH.matcher(text).matches();
  }

  /** Returns the user's {@code text} in quotes, shortened and without control characters. */
  static String quoteText(String text) {
    String start =
        text.length() > MAX_FIELD_LENGTH ? text.substring(0, MAX_FIELD_LENGTH) + "..." : text;
    return '"' + start.replaceAll("\\p{Cc}", "?") + '"';
  }

  boolean isEmpty(CsvRecord record, Column column) {
    return layout.getField(record, column).isEmpty();
  }

  /** Returns whether the field is empty or a dash. */
  boolean lacksFigure(CsvRecord record, Column column) {
    return lacksFigure(layout.getField(record, column));
  }

  static boolean lacksFigure(String text) {
    return text.isEmpty() || isDash(text);
  }

  /** Returns the book or instrument without what keeps a spreadsheet from interpreting it. */
  String readText(CsvRecord record, Column column) {
    String text = unwrapText(layout.getField(record, column));
    return text.startsWith("'") && ESCAPED_NAME.matcher(text).matches() ? text.substring(1) : text;
  }

  /** Returns the field for which {@link #readText} gives {@code name}. It is no formula. */
  static String escapeName(String name) {
    return "'-@".indexOf(name.charAt(0)) >= 0
            && !Registry.isId(name)
            && ESCAPED_NAME.matcher("'" + name).matches()
        ? "'" + name
        : name;
  }

  /**
   * Returns the name in the book or instrument column, or null if the field is meant as an id.
   *
   * @param isName whether digits alone are a name too
   */
  @Nullable String readName(CsvRecord record, Column column, boolean isName) {
    String text = readText(record, column);
    if (text.isEmpty() || isDash(text) || (!isName && !hasLetter(text) && !isNumericCode(text))) {
      return null;
    }
    ColumnTitle title = getTitle(column);
    if (isPlaceholder(text)) {
      throw createError(record, title, "stands for a missing value, and is no name");
    }
    // A CUSIP such as 03783E105 differs from a spreadsheet's exponent only in the sign.
    if (EXPONENT.matcher(text).matches() && !(isName && text.indexOf('+') < 0)
        || text.indexOf(REPLACEMENT_CHARACTER) >= 0
        || text.startsWith("=")
        || text.equalsIgnoreCase(title.text())
        || (isSubtotalLabel(text)
            && (column == Column.BOOK || text.indexOf(' ') > 0)
            && lacksFigure(record, Column.MARK_PRICE))) {
      throw createError(record, title, describeSyntaxError(title, text, DecimalSeparator.POINT));
    }
    (column == Column.BOOK ? NameKind.BOOK : NameKind.INSTRUMENT).checkName(text);
    return text;
  }

  /** Returns a number of an imported column in fixed point. It never rounds. */
  long readNumber(CsvRecord record, Column column) {
    return encodeNumber(record, column, readDecimal(record, column), column.getDecimalPlaces(), "");
  }

  /** {@code remedy} ends the message for a number with too many decimal places. */
  long encodeNumber(
      CsvRecord record, Column column, BigDecimal number, int decimalPlaces, String remedy) {
    try {
      return number.movePointRight(decimalPlaces).longValueExact();
    } catch (ArithmeticException e) {
      String fractionError =
          decimalPlaces == 0
              ? "is not a whole number"
              : "has more than " + decimalPlaces + " decimal places";
      String text = layout.getField(record, column);
      throw new IllegalArgumentException(
          "%s=%s %s"
              .formatted(
                  column.getTitle(),
                  quoteText(text.isEmpty() ? number.toPlainString() : text),
                  number.stripTrailingZeros().scale() > decimalPlaces
                      ? fractionError + remedy
                      : "does not fit 64 bits"),
          e);
    }
  }

  BigDecimal readDecimal(CsvRecord record, Column column) {
    if (!layout.importedTitles().containsKey(column)) {
      throw new IllegalArgumentException(column.getTitle() + " is missing");
    }
    return parseDecimal(record, getTitle(column), layout.getField(record, column));
  }

  /** Returns a number that is not negative; 0 for an empty field. */
  long readOptionalCount(CsvRecord record, Column column) {
    long number = isEmpty(record, column) ? 0 : readNumber(record, column);
    if (number < 0) {
      throw createError(record, column, "must not be negative");
    }
    return number;
  }

  /** Returns false for an empty field. */
  boolean readFlag(CsvRecord record, Column column) {
    String text = layout.getField(record, column).toLowerCase(Locale.ROOT);
    return switch (ZERO_FRACTION.matcher(text).replaceFirst("")) {
      case "1", "true", "yes", "y" -> true;
      case "0", "false", "no", "n", "" -> false;
      default -> throw createError(record, column, "must be 0 or 1");
    };
  }

  /** Returns a number with the decimal places that it is written with. */
  BigDecimal readDecimal(CsvRecord record, ColumnTitle title) {
    return parseDecimal(record, title, CsvLayout.getField(record, title));
  }

  private BigDecimal parseDecimal(CsvRecord record, ColumnTitle title, String field) {
    String text = isIdentifier(title) ? unwrapText(field) : field;
    if (isIdentifier(title) && Registry.isId(text)) {
      return new BigDecimal(text);
    }
    if (layout.format().isDashZero && !isIdentifier(title) && isDash(text)) {
      return BigDecimal.ZERO;
    }
    if (text.isEmpty()) {
      throw new IllegalArgumentException(
          getName(title)
              + " is empty"
              + (title.column() == Column.BOOK ? MISSING_BOOK_REMEDY : "")
              + (title.column() == Column.INSTRUMENT ? MISSING_INSTRUMENT_REMEDY : ""));
    }
    if (text.length() > MAX_FIELD_LENGTH) {
      throw createError(record, title, "is longer than " + MAX_FIELD_LENGTH + " characters");
    }
    if (decimalSeparator == null
        && !isIdentifier(title)
        && (text.contains(".") || text.contains(","))
        && DecimalSeparator.POINT.matches(text)) {
      throw createError(record, title, "is ambiguous; pass --decimal-separator point or comma");
    }
    DecimalSeparator separator =
        Objects.requireNonNullElse(decimalSeparator, DecimalSeparator.POINT);
    BigDecimal number = separator.parseNumber(text);
    if (number == null || (isIdentifier(title) && text.charAt(text.length() - 1) < '0')) {
      throw createError(record, title, describeSyntaxError(title, text, separator));
    }
    if (isIdentifier(title)) {
      throw createError(
          record,
          title,
          "is no id: that is a 64-bit integer without a plus sign, a separator or a fraction. Save"
              + " the column as text");
    }
    for (int index = 0; index < text.length(); index++) {
      if (Character.getType(text.charAt(index)) == Character.CURRENCY_SYMBOL) {
        if (!title.column().isAmount()) {
          throw createError(
              record, title, "has a currency symbol, but must not be an amount of money");
        }
        String symbol = text.substring(index, index + 1);
        if (title.column() == Column.MARK_PRICE || title.column() == Column.MARKET_VALUE) {
          currencies.addRowSymbol(symbol, record.getStartingLineNumber());
        } else {
          currencies.addCurrency(symbol, record.getStartingLineNumber());
        }
      }
    }
    return number;
  }

  IllegalArgumentException createError(CsvRecord record, Column column, String problem) {
    return createError(record, getTitle(column), problem);
  }

  /** Adds that the user may ignore the column. */
  IllegalArgumentException createIgnorableError(
      CsvRecord record, ColumnTitle title, String problem) {
    return createError(
        record, title, problem + ". If the figures are right, pass " + title.formatIgnoreOption());
  }

  IllegalArgumentException createError(CsvRecord record, ColumnTitle title, String problem) {
    return new IllegalArgumentException(
        "%s=%s %s"
            .formatted(getName(title), quoteText(CsvLayout.getField(record, title)), problem));
  }

  private ColumnTitle getTitle(Column column) {
    return Objects.requireNonNull(layout.importedTitles().get(column));
  }

  /** A program writes {@code ="007"} to keep a spreadsheet from reading text as a number. */
  private static String unwrapText(String text) {
    return text.length() > 2 && text.startsWith("=\"") && text.indexOf('"', 2) == text.length() - 1
        ? text.substring(2, text.length() - 1)
        : text;
  }

  private static boolean isNumericCode(String text) {
    return !Registry.isId(text) && NUMERIC_CODE.matcher(text).matches();
  }

  private static boolean hasLetter(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isLetter(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  private static String getName(ColumnTitle title) {
    return title.column().isImported() ? title.column().getTitle() : quoteText(title.text());
  }

  private static boolean isIdentifier(ColumnTitle title) {
    return title.column() == Column.BOOK || title.column() == Column.INSTRUMENT;
  }

  private static String describeSyntaxError(
      ColumnTitle title, String text, DecimalSeparator separator) {
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      return ENCODING_ERROR;
    }
    if (text.startsWith("=")) {
      return "is a spreadsheet formula; save the value alone";
    }
    if (text.equalsIgnoreCase(title.text())) {
      return "repeats the header; remove the line";
    }
    if (TOTAL.matcher(text).matches()) {
      return "marks a total row; remove a subtotal, and label the total of the file \"Total\" in"
          + " the book column";
    }
    if (DASH.matcher(text).matches()) {
      return isIdentifier(title)
          ? "is no id"
              + (title.column() == Column.BOOK ? MISSING_BOOK_REMEDY : MISSING_INSTRUMENT_REMEDY)
          : "is a dash, which may mean zero or no value; pass --dash-is-zero, or leave the field"
              + " empty";
    }
    if (text.chars().anyMatch(character -> character > '9' && Character.isDigit(character))) {
      return "has digits other than 0 to 9, such as full-width ones";
    }
    String notationError = separator.describeNotationError(text);
    if (notationError != null) {
      return notationError;
    }
    return isIdentifier(title) ? "is not a number, and a name needs a letter" : "is not a number";
  }

  private static @Nullable DecimalSeparator findDecimalSeparator(CsvLayout layout)
      throws IOException {
    List<ColumnTitle> titles =
        layout.titles().stream()
            .filter(title -> title.column().isNumeric() && !isIdentifier(title))
            .toList();
    try (Stream<CsvRecord> records = layout.openRecords()) {
      return records
          .flatMap(record -> titles.stream().map(title -> CsvLayout.getField(record, title)))
          .filter(text -> text.length() <= MAX_FIELD_LENGTH)
          .filter(
              text -> DecimalSeparator.POINT.matches(text) != DecimalSeparator.COMMA.matches(text))
          .findFirst()
          .map(text ->
              DecimalSeparator.POINT.matches(text)
                  ? DecimalSeparator.POINT
                  : DecimalSeparator.COMMA)
          .orElse(null);
    }
  }
}
