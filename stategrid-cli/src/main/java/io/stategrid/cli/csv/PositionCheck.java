package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Checks that the other columns of a row agree with its value being quantity times mark price, in
 * the file's one currency. Each method throws an {@link IllegalArgumentException} if one does not.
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

  /** The most by which rounding the price may have changed a market value. */
  private static final BigDecimal MAX_ROUNDING_RATIO = new BigDecimal("0.001");

  private final CsvLayout layout;
  private final FieldReader fields;
  private final CurrencyCheck currencies;
  private final List<ColumnTitle> checkedTitles;
  private final List<ColumnTitle> unknownTitles = new ArrayList<>();
  private long firstSignedShortLine;
  private long firstUnsignedShortLine;

  PositionCheck(CsvLayout layout, FieldReader fields, CurrencyCheck currencies) {
    this.layout = layout;
    this.fields = fields;
    this.currencies = currencies;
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
      if (title.column() == Column.CURRENCY) {
        if (!CurrencyCheck.isCurrency(text) && !CurrencyCheck.isMinorUnit(text)) {
          throw createError(record, title, "is not a currency's ISO 4217 code or symbol");
        }
        currencies.addCurrency(text, record.getStartingLineNumber());
      } else if (title.column() == Column.UNKNOWN
          && !isRowNumber(title, text)
          && unknownTitles.remove(title)) {
        throw new IllegalArgumentException(
            title.formatName()
                + " "
                + (title.text().indexOf(FieldReader.REPLACEMENT_CHARACTER) >= 0
                    ? FieldReader.ENCODING_ERROR
                    : "is not understood, and its value %s may change the meaning of the figures. If it does not, pass %s"
                        .formatted(FieldReader.quoteText(text), title.formatIgnoreOption())));
      }
    }
  }

  /** Returns the row's quantity, negative for a short position. */
  long readQuantity(CsvRecord record) {
    long quantity = fields.readNumber(record, Column.QUANTITY);
    if (quantity == 0 || !layout.importedTitles().containsKey(Column.SIDE)) {
      return quantity;
    }
    if (readIsBuy(layout, fields, record)) {
      if (quantity < 0) {
        throw fields.createError(record, Column.SIDE, "contradicts quantity=" + quantity);
      }
      return quantity;
    }
    long otherLine = quantity < 0 ? firstUnsignedShortLine : firstSignedShortLine;
    if (otherLine != 0) {
      throw fields.createError(
          record,
          Column.QUANTITY,
          "is ambiguous: the short position on line %d has the other sign".formatted(otherLine));
    }
    if (quantity < 0 && firstSignedShortLine == 0) {
      firstSignedShortLine = record.getStartingLineNumber();
    } else if (quantity > 0 && firstUnsignedShortLine == 0) {
      firstUnsignedShortLine = record.getStartingLineNumber();
    }
    return quantity < 0 ? quantity : -quantity;
  }

  static boolean readIsBuy(CsvLayout layout, FieldReader fields, CsvRecord record) {
    String side = layout.getField(record, Column.SIDE).toLowerCase(Locale.ROOT);
    if (!LONG_SIDES.contains(side) && !SHORT_SIDES.contains(side)) {
      throw fields.createError(record, Column.SIDE, "must be long, short, buy or sell");
    }
    return LONG_SIDES.contains(side);
  }

  void checkPosition(CsvRecord record, long quantity) {
    for (ColumnTitle title : checkedTitles) {
      String text = CsvLayout.getField(record, title);
      if (text.isEmpty() || quantity == 0) {
        continue;
      }
      switch (title.column()) {
        case MULTIPLIER -> requireOne(record, title, "include the multiplier in mark_price");
        case EXCHANGE_RATE -> requireOne(record, title, "convert all amounts to one currency");
        case MARKET_VALUE -> checkMarketValue(record, title, quantity);
        case PRODUCT_TYPE, DESCRIPTION -> checkLabel(record, title, text, quantity);
        default -> {}
      }
    }
  }

  /** Data frame libraries write the row number into a first column without a title. */
  private static boolean isRowNumber(ColumnTitle title, String text) {
    return title.index() == 0
        && title.text().isEmpty()
        && text.chars().allMatch(Character::isDigit);
  }

  private void requireOne(CsvRecord record, ColumnTitle title, String remedy) {
    if (fields.readDecimal(record, title).compareTo(BigDecimal.ONE) != 0) {
      throw createError(
          record,
          title,
          "is not 1, but a position's value is quantity times mark_price; " + remedy);
    }
  }

  private void checkMarketValue(CsvRecord record, ColumnTitle title, long quantity) {
    BigDecimal value = fields.readDecimal(record, title);
    BigDecimal price =
        fields.readDecimal(
            record, Objects.requireNonNull(layout.importedTitles().get(Column.MARK_PRICE)));
    BigDecimal expected = price.multiply(BigDecimal.valueOf(quantity));
    BigDecimal priceRounding = price.ulp().multiply(BigDecimal.valueOf(quantity)).abs();
    BigDecimal tolerance =
        value.ulp().add(priceRounding.min(expected.abs().multiply(MAX_ROUNDING_RATIO)));
    // A gross value has no sign. A negative one beside a positive quantity reveals a short.
    BigDecimal signedValue = quantity < 0 && expected.signum() < 0 ? value.abs().negate() : value;
    if (signedValue.subtract(expected).abs().compareTo(tolerance) > 0) {
      throw createError(
          record,
          title,
          "contradicts quantity times mark_price, which is %s; give the quantity its sign, and include any multiplier or exchange rate in mark_price"
              .formatted(expected.toPlainString()));
    }
  }

  private void checkLabel(CsvRecord record, ColumnTitle title, String text, long quantity) {
    if (quantity > 0 && SHORT_LABEL.matcher(text).matches()) {
      throw createError(
          record,
          title,
          "contradicts quantity=" + quantity + "; if it is the side, title the column side");
    }
    if (title.column() == Column.PRODUCT_TYPE
        && !UNSCALED_PRODUCT.matcher(text).matches()
        && !SHORT_LABEL.matcher(text).matches()
        && !hasValueEvidence(record)) {
      throw createError(
          record,
          title,
          "may not be worth quantity times price; add a market_value column that confirms it");
    }
  }

  private boolean hasValueEvidence(CsvRecord record) {
    return checkedTitles.stream()
        .filter(
            title -> title.column() == Column.MARKET_VALUE || title.column() == Column.MULTIPLIER)
        .anyMatch(title -> !CsvLayout.getField(record, title).isEmpty());
  }

  private IllegalArgumentException createError(
      CsvRecord record, ColumnTitle title, String problem) {
    return fields.createError(
        record, title, problem + ". If the figures are right, pass " + title.formatIgnoreOption());
  }
}
