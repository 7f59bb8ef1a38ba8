package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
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
      "is not UTF-8; the file's encoding may be Windows-1252. Save it as CSV in UTF-8";

  static final int MAX_FIELD_LENGTH = 64;
  private static final Pattern TOTAL = Pattern.compile("(?i).*\\b(?:(?:sub)?totals?|sum)\\b.*");
  private static final Pattern DASH = Pattern.compile("\\p{Sc}?\\h*[-\\u2013\\u2014\\u2212]+");

  private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=^[01])[.,]0+$");
  private static final String MISSING_BOOK_REMEDY =
      "; give every row its book, and remove a row of units or totals";

  private final CsvLayout layout;
  private final @Nullable DecimalSeparator decimalSeparator;
  private final CurrencyCheck currencies;

  /** Without a {@code decimalSeparator}, the first number that fits only one decides it. */
  FieldReader(
      CsvLayout layout, @Nullable DecimalSeparator decimalSeparator, CurrencyCheck currencies)
      throws IOException {
    this.layout = layout;
    this.decimalSeparator =
        decimalSeparator != null ? decimalSeparator : findDecimalSeparator(layout);
    this.currencies = currencies;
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

  /** Returns a number of an imported column in fixed point. It never rounds. */
  long readNumber(CsvRecord record, Column column) {
    ColumnTitle title = Objects.requireNonNull(layout.importedTitles().get(column));
    BigDecimal number = readDecimal(record, title);
    int decimalPlaces = column.getDecimalPlaces();
    try {
      return number.movePointRight(decimalPlaces).longValueExact();
    } catch (ArithmeticException e) {
      String fractionError =
          decimalPlaces == 0
              ? "is not a whole number"
              : "has more than " + decimalPlaces + " decimal places";
      throw createError(
          record,
          title,
          number.stripTrailingZeros().scale() > decimalPlaces
              ? fractionError
              : "does not fit 64 bits");
    }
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
    String text = CsvLayout.getField(record, title);
    if (text.isEmpty()) {
      throw new IllegalArgumentException(
          getName(title)
              + " is empty"
              + (title.column() == Column.BOOK ? MISSING_BOOK_REMEDY : ""));
    }
    if (text.length() > MAX_FIELD_LENGTH) {
      throw createError(record, title, "is longer than " + MAX_FIELD_LENGTH + " characters");
    }
    if (decimalSeparator == null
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
    for (int index = 0; index < text.length(); index++) {
      if (Character.getType(text.charAt(index)) == Character.CURRENCY_SYMBOL) {
        if (!title.column().isAmount()) {
          throw createError(
              record, title, "has a currency symbol, but must not be an amount of money");
        }
        currencies.addCurrency(text.substring(index, index + 1), record.getStartingLineNumber());
      }
    }
    return number;
  }

  IllegalArgumentException createError(CsvRecord record, Column column, String problem) {
    return createError(
        record, Objects.requireNonNull(layout.importedTitles().get(column)), problem);
  }

  IllegalArgumentException createError(CsvRecord record, ColumnTitle title, String problem) {
    return new IllegalArgumentException(
        "%s=%s %s"
            .formatted(getName(title), quoteText(CsvLayout.getField(record, title)), problem));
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
      return title.column() == Column.BOOK
          ? "is no id" + MISSING_BOOK_REMEDY
          : "is a dash, which may mean zero or no value; write 0, or leave the field empty";
    }
    if (text.chars().anyMatch(character -> character > '9' && Character.isDigit(character))) {
      return "has digits other than 0 to 9, such as full-width ones";
    }
    String notationError = separator.describeNotationError(text);
    if (notationError != null) {
      return notationError;
    }
    return isIdentifier(title)
        ? "is not a number; names, tickers and ISINs are not supported as ids"
        : "is not a number";
  }

  private static @Nullable DecimalSeparator findDecimalSeparator(CsvLayout layout)
      throws IOException {
    List<ColumnTitle> titles =
        layout.titles().stream().filter(title -> title.column().isNumeric()).toList();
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
