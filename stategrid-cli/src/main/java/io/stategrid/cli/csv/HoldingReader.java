package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.stategrid.risk.Firm;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a row's instrument, its terms, and a price at which the position has the row's market
 * value. Each method throws an {@link IllegalArgumentException} if the row contradicts itself, an
 * earlier row or the cluster. See journal/decisions/real-position-files.md.
 */
final class HoldingReader {
  /** A position in its instrument's fixed-point numbers. */
  record Holding(Instrument instrument, long quantity, long markPrice) {}

  /** A lot size or a factor may be no multiplier, so only a market value can confirm it. */
  private static final Pattern MULTIPLIER_TITLE = Pattern.compile("(?i).*multiplier|point.?value");

  private static final Pattern POINT_VALUE_TITLE = Pattern.compile("(?i)point.?value");

  private static final Pattern NOTIONAL_TITLE = Pattern.compile("(?i)notional|exposure");

  /** In capitals, TOTAL is a ticker. */
  private static final Pattern ONE_WORD_SUBTOTAL =
      Pattern.compile("(?!TOTAL$)(?i)(?:sub-?)?totals?:?");

  private static final BigDecimal MINOR_UNIT_MULTIPLIER = new BigDecimal("0.01");

  private static final String NAMES_REMEDY =
      "only a named instrument has terms, so pass --instrument-names to read ids as names";

  private final CsvLayout layout;
  private final PositionFormat format;
  private final FieldReader fields;
  private final PositionCheck check;
  private final RowCurrencies currencies;
  private final KnownNames known;
  private final FileNames names;
  private final List<ColumnTitle> multiplierTitles;
  private final List<ColumnTitle> valueTitles;
  private final boolean isMultiplierMapped;
  private final boolean isExport;
  private final SubtotalCheck subtotalCheck;
  private final Map<String, Instrument> instrumentsByName = new HashMap<>();
  private BigDecimal marketValueSum = BigDecimal.ZERO;
  private boolean hasAllMarketValues = true;
  private boolean hasNames;

  HoldingReader(
      CsvLayout layout,
      PositionFormat format,
      FieldReader fields,
      PositionCheck check,
      RowCurrencies currencies,
      KnownNames known,
      FileNames names) {
    this.layout = layout;
    this.format = format;
    this.fields = fields;
    this.check = check;
    this.currencies = currencies;
    this.known = known;
    this.names = names;
    multiplierTitles = layout.getTitles(Column.MULTIPLIER);
    valueTitles = layout.getTitles(Column.MARKET_VALUE);
    isMultiplierMapped = format.isMapped(Column.MULTIPLIER);
    isExport = layout.hasColumn(Column.PRICE_DECIMAL_PLACES);
    subtotalCheck = new SubtotalCheck(layout, fields, known);
  }

  SubtotalCheck getSubtotalCheck() {
    return subtotalCheck;
  }

  /** Returns the sum in the base currency, or null unless every position has a market value. */
  @Nullable BigDecimal getMarketValueSum() {
    return hasAllMarketValues && !valueTitles.isEmpty() ? marketValueSum : null;
  }

  /** Returns whether any row, valid or not, has named its instrument. */
  boolean hasNames() {
    return hasNames;
  }

  /** Throws if {@code --multiplier} names an instrument that no row has. */
  void checkOptions() {
    for (String name : format.multipliersByName.keySet()) {
      if (!instrumentsByName.containsKey(name)) {
        throw new IllegalArgumentException(
            "--multiplier names instrument="
                + FieldReader.quoteText(name)
                + ", which is no name of the file");
      }
    }
  }

  /** {@code statedCurrency} is the result of {@link RowCurrencies#readCurrency}. */
  Holding readHolding(CsvRecord record, long book, @Nullable String statedCurrency) {
    String text = fields.readText(record, Column.INSTRUMENT);
    Instrument earlier =
        isExport && fields.isEmpty(record, Column.PRICE_DECIMAL_PLACES)
            ? null
            : instrumentsByName.get(text);
    String name = earlier != null ? earlier.name() : readName(record, text);
    hasNames |= name != null;
    if (earlier == null) {
      earlier =
          name == null
              ? Instrument.ofUnnamedId(fields.readNumber(record, Column.INSTRUMENT))
              : instrumentsByName.get(name);
    }
    Instrument defined = earlier != null ? earlier : known.instrumentsByName().get(name);
    if (defined == null
        && !layout.hasExportTotals()
        && (text.indexOf(' ') > 0 || ONE_WORD_SUBTOTAL.matcher(text).matches())
        && FieldReader.isSubtotalLabel(text)) {
      throw fields.createError(record, Column.INSTRUMENT, "marks a subtotal; remove the row");
    }
    ColumnTitle valueTitle = findTitle(record, valueTitles);
    BigDecimal value = valueTitle == null ? null : fields.readDecimal(record, valueTitle);
    boolean derivesValues = format.derivesPrices && value != null;
    BigDecimal quantity =
        derivesValues && fields.isEmpty(record, Column.QUANTITY)
            ? BigDecimal.ZERO
            : check.readQuantity(record);
    BigDecimal price =
        derivesValues && fields.isEmpty(record, Column.MARK_PRICE)
            ? null
            : fields.readDecimal(record, Column.MARK_PRICE);
    if (derivesValues && value != null) {
      subtotalCheck.addRow(record, book, quantity, price != null && price.signum() != 0, value);
    }
    boolean isCash =
        derivesValues && value != null && quantity.signum() == 0 && value.signum() != 0;
    if (isCash) {
      value = check.applySide(record, Objects.requireNonNull(value));
      quantity = value;
      price = BigDecimal.ONE;
    }
    MarketValue marketValue =
        value == null
            ? null
            : new MarketValue(value, quantity, Objects.requireNonNullElse(price, BigDecimal.ZERO));
    MarketValue evidence = price == null ? null : marketValue;
    String currency =
        statedCurrency != null ? statedCurrency : defined != null ? defined.currency() : "";
    if (name == null && !currency.isEmpty()) {
      throw new IllegalArgumentException(
          "currency=" + currency + " is not the base currency; " + NAMES_REMEDY);
    }
    boolean isUnvalued = name == null && quantity.signum() == 0;
    BigDecimal rate = isUnvalued ? BigDecimal.ONE : currencies.readRate(record, currency);
    check.checkLabels(record, quantity);
    BigDecimal multiplier =
        isUnvalued
            ? BigDecimal.ONE
            : findMultiplier(record, name, name == null ? null : defined, evidence, rate);
    Instrument instrument =
        name == null
            ? Objects.requireNonNull(earlier)
            : defineInstrument(record, name, currency, multiplier, defined, earlier);
    if (valueTitle != null && marketValue != null) {
      price = fitPrice(record, valueTitle, marketValue, price == null, instrument, rate);
    } else if (quantity.signum() != 0) {
      hasAllMarketValues = false;
      if (name != null && !valueTitles.isEmpty()) {
        throw fields.createIgnorableError(
            record,
            valueTitles.getFirst(),
            "is empty, so the exposure would not be the sum of the market values");
      }
    }
    return new Holding(
        instrument,
        encodeNumber(record, Column.QUANTITY, quantity, instrument.quantityDecimalPlaces(), name),
        encodeNumber(
            record,
            Column.MARK_PRICE,
            Objects.requireNonNull(price),
            instrument.priceDecimalPlaces(),
            name));
  }

  /** Returns the value of a quantity of 1 at a price of 1, in whole units of the currency. */
  private BigDecimal findMultiplier(
      CsvRecord record,
      @Nullable String name,
      @Nullable Instrument defined,
      @Nullable MarketValue value,
      BigDecimal rate) {
    boolean hasMinorUnit = currencies.hasMinorUnit(record);
    if (hasMinorUnit && name == null) {
      throw new IllegalArgumentException(
          "the price is in hundredths of a currency; " + NAMES_REMEDY);
    }
    BigDecimal priceUnit = hasMinorUnit ? MINOR_UNIT_MULTIPLIER : BigDecimal.ONE;
    BigDecimal stated = readMultiplier(record, name, value != null);
    if (stated != null) {
      return hasMinorUnit
          ? convertMultiplier(record, Objects.requireNonNull(name), stated, defined, value, rate)
          : stated;
    }
    if (defined == null) {
      return deriveMultiplier(record, name != null, priceUnit, value, rate);
    }
    if (hasMinorUnit && !matchesValue(value, defined.multiplier(), rate)) {
      return priceUnit; // Other terms may be those of prices in whole units.
    }
    if (value == null) {
      checkPriceUnit(record, defined);
    }
    return defined.multiplier();
  }

  /**
   * Beside a price in cents, a contract's size is divided by 100, but a point value may be in
   * dollars.
   */
  private BigDecimal convertMultiplier(
      CsvRecord record,
      String name,
      BigDecimal stated,
      @Nullable Instrument defined,
      @Nullable MarketValue value,
      BigDecimal rate) {
    BigDecimal converted = stated.movePointLeft(2);
    ColumnTitle title = findTitle(record, multiplierTitles);
    if (title == null
        || format.multipliersByName.containsKey(name)
        || !POINT_VALUE_TITLE.matcher(title.text()).matches()
        || (stated.compareTo(BigDecimal.ONE) == 0 && check.findScaledProduct(record) == null)) {
      return converted;
    }
    List<BigDecimal> readings =
        Stream.of(stated, converted)
            .filter(reading ->
                defined != null
                    ? defined.multiplier().compareTo(reading) == 0
                    : matchesValue(value, reading, rate))
            .toList();
    if (readings.size() != 1) {
      throw fields.createError(
          record,
          title,
          "is beside a price in hundredths, so it may be in either unit; pass the contract's size as --multiplier %s=N"
              .formatted(FieldReader.quoteText(name)));
    }
    return readings.getFirst();
  }

  private static boolean matchesValue(
      @Nullable MarketValue value, BigDecimal multiplier, BigDecimal rate) {
    return value != null
        && value.value().signum() != 0
        && (value.matches(multiplier) || value.matches(multiplier.multiply(rate)));
  }

  /**
   * The terms do not show whether a multiplier of 0.01 is a bond's, or that of a price in pence.
   */
  private void checkPriceUnit(CsvRecord record, Instrument instrument) {
    if (instrument.multiplier().equals(MINOR_UNIT_MULTIPLIER) && currencies.hasMajorUnit(record)) {
      throw new IllegalArgumentException(
          "instrument=%s has multiplier=0.01, so its prices may be in hundredths, but the row names the whole currency. Convert the price, or pass --multiplier %1$s=0.01 if it needs that multiplier"
              .formatted(FieldReader.quoteText(instrument.name())));
    }
  }

  /** An export marks its names, so that a number beside them is always an id. */
  private @Nullable String readName(CsvRecord record, String text) {
    boolean isName =
        isExport
            ? !fields.isEmpty(record, Column.PRICE_DECIMAL_PLACES)
            : known.instrumentsByName().containsKey(text);
    return fields.readName(record, Column.INSTRUMENT, isName || format.hasInstrumentNames);
  }

  /** Returns null if neither the row nor an option states it. */
  private @Nullable BigDecimal readMultiplier(
      CsvRecord record, @Nullable String name, boolean hasMarketValue) {
    BigDecimal multiplier = null;
    for (ColumnTitle title : multiplierTitles) {
      if (CsvLayout.getField(record, title).isEmpty()) {
        continue;
      }
      BigDecimal number = fields.readDecimal(record, title);
      if (number.compareTo(BigDecimal.ONE) == 0) {
        multiplier = Objects.requireNonNullElse(multiplier, number);
        continue;
      }
      if (name == null) {
        throw fields.createIgnorableError(record, title, "is not 1; " + NAMES_REMEDY);
      }
      if (multiplier != null
          && multiplier.compareTo(BigDecimal.ONE) != 0
          && multiplier.compareTo(number) != 0) {
        throw fields.createIgnorableError(record, title, "differs from the row's other multiplier");
      }
      if (!hasMarketValue
          && !isMultiplierMapped
          && !MULTIPLIER_TITLE.matcher(title.text()).matches()) {
        throw fields.createIgnorableError(
            record,
            title,
            "is not 1; if it multiplies the value, pass --column multiplier="
                + FieldReader.quoteText(title.text()));
      }
      multiplier = number;
    }
    if (name != null && !format.multipliersByName.isEmpty()) {
      multiplier = format.multipliersByName.getOrDefault(name, multiplier);
    }
    return multiplier;
  }

  /**
   * A multiplier is permanent, so only a share or a row without a type gets {@code priceUnit}
   * unless its market value shows one.
   */
  private BigDecimal deriveMultiplier(
      CsvRecord record,
      boolean isNamed,
      BigDecimal priceUnit,
      @Nullable MarketValue value,
      BigDecimal rate) {
    ColumnTitle scaledProduct = check.findScaledProduct(record);
    boolean derivesMultiplier = format.derivesMultipliers && isNamed && value != null;
    boolean isShare = scaledProduct == null && check.isUnscaledProduct(record);
    boolean replacesPrice =
        format.derivesPrices
            && isNamed
            && value != null
            && value.value().signum() != 0
            && !matchesValue(value, priceUnit, rate);
    if (!derivesMultiplier
        && (scaledProduct == null ? isShare || !replacesPrice : !isNamed && value != null)) {
      return priceUnit;
    }
    BigDecimal shown = value == null ? null : findShownMultiplier(value, rate);
    if (shown == null && value != null && format.derivesPrices) {
      shown = value.estimateMultiplier();
    }
    if (shown != null && (derivesMultiplier || shown.compareTo(priceUnit) == 0)) {
      return shown;
    }
    if (scaledProduct != null && !derivesMultiplier) {
      throw fields.createIgnorableError(
          record,
          scaledProduct,
          "may not be worth quantity times price; %s, or pass --multiplier"
              .formatted(
                  shown == null
                      ? "add a market_value column that confirms it"
                      : "pass --derive-multipliers"));
    }
    boolean mayBeForeignShare =
        scaledProduct == null
            && shown == null
            && replacesPrice
            && Objects.requireNonNull(value).mayHaveForeignPrice(priceUnit);
    if (!isShare && !mayBeForeignShare) {
      throw new IllegalArgumentException(
          "the market value shows %s; pass --multiplier %s=N"
              .formatted(
                  shown == null
                      ? "no multiplier"
                      : "the multiplier "
                          + shown.toPlainString()
                          + ", which needs --derive-multipliers",
                  FieldReader.quoteText(layout.getField(record, Column.INSTRUMENT))));
    }
    return priceUnit;
  }

  /** With a rate, any ratio but a power of ten could be that of a value in the other currency. */
  private static @Nullable BigDecimal findShownMultiplier(MarketValue value, BigDecimal rate) {
    List<BigDecimal> multipliers =
        Stream.of(rate, BigDecimal.ONE)
            .map(value::findMultiplier)
            .filter(Objects::nonNull)
            .filter(ratio -> rate.compareTo(BigDecimal.ONE) == 0 || MarketValue.isPowerOfTen(ratio))
            .map(BigDecimal::stripTrailingZeros)
            .distinct()
            .toList();
    return multipliers.size() == 1 ? multipliers.getFirst() : null;
  }

  private Instrument defineInstrument(
      CsvRecord record,
      String name,
      String currency,
      BigDecimal multiplier,
      @Nullable Instrument defined,
      @Nullable Instrument earlier) {
    if (defined != null
        && !(defined.currency().equals(currency)
            && defined.multiplier().compareTo(multiplier) == 0)) {
      throw new IllegalArgumentException(
          "instrument=%s has %s, but %s %s. Terms never change, so give it another name"
              .formatted(
                  FieldReader.quoteText(name),
                  formatTerms(currency, multiplier),
                  formatTerms(defined.currency(), defined.multiplier()),
                  known.instrumentsByName().containsKey(name)
                      ? "in the cluster"
                      : "on an earlier line"));
    }
    if (earlier != null) {
      return earlier;
    }
    Instrument instrument =
        names.addInstrument(
            defined != null
                ? defined
                : new Instrument(
                    0,
                    name,
                    currency,
                    multiplier,
                    readDecimalPlaces(
                        record, Column.PRICE_DECIMAL_PLACES, format.priceDecimalPlaces),
                    readDecimalPlaces(
                        record, Column.QUANTITY_DECIMAL_PLACES, format.quantityDecimalPlaces)));
    instrumentsByName.put(name, instrument);
    return instrument;
  }

  private int readDecimalPlaces(CsvRecord record, Column column, int defaultCount) {
    return fields.isEmpty(record, column)
        ? defaultCount
        : Math.clamp(fields.readNumber(record, column), -1, Integer.MAX_VALUE);
  }

  /** Returns the written price, or the unrounded one that the market value implies. */
  private BigDecimal fitPrice(
      CsvRecord record,
      ColumnTitle title,
      MarketValue value,
      boolean isPriceMissing,
      Instrument instrument,
      BigDecimal rate) {
    BigDecimal multiplier = instrument.multiplier();
    BigDecimal baseFactor = multiplier.multiply(rate);
    boolean derivesPrice =
        isPriceMissing
            || (format.derivesPrices && !value.matches(multiplier) && !value.matches(baseFactor));
    if (derivesPrice && !instrument.currency().isEmpty()) {
      throw fields.createError(
          record,
          title,
          "may be in either currency, so a foreign instrument needs a price that matches it");
    }
    if (derivesPrice
        && value.value().signum() == 0
        && value.quantity().signum() != 0
        && (!isPriceMissing || check.isMarginedProduct(record))) {
      throw fields.createError(
          record,
          title,
          "would give the position no exposure; state its price, and its notional value or pass "
              + title.formatIgnoreOption());
    }
    if (derivesPrice
        && value.quantity().signum() != 0
        && !NOTIONAL_TITLE.matcher(title.text()).find()
        && mayBeProfit(record, value, multiplier)) {
      throw fields.createError(
          record,
          title,
          "may be a contract's unrealized profit; state its price, and its notional value or pass %s. If the column has notional values, title it \"Notional\""
              .formatted(title.formatIgnoreOption()));
    }
    // A broker gives values in the base currency, or in that of the price.
    boolean isLocal =
        value
                .computeDifference(value.price(), multiplier)
                .compareTo(value.computeDifference(value.price(), baseFactor))
            < 0;
    BigDecimal factor = isLocal ? multiplier : baseFactor;
    marketValueSum = marketValueSum.add(isLocal ? value.value().multiply(rate) : value.value());
    boolean isNamed = Firm.isNamed(instrument.id());
    BigDecimal price = value.price();
    if (value.quantity().signum() != 0
        && (derivesPrice
            || (value.matchesRoundedPrice(factor) && (isNamed || !value.matchesPrice(factor))))) {
      price = value.computePrice(factor, instrument.priceDecimalPlaces());
      // A negative price must be stated. It would otherwise turn an unsigned short into a long.
      if (price.signum() != 0 && (price.signum() < 0) != (value.price().signum() < 0)) {
        throw fields.createError(
            record,
            title,
            "has the other sign than the quantity and the price imply; give each its sign");
      }
      if (!isNamed
          && !new MarketValue(value.value(), value.quantity(), price).matchesPrice(factor)) {
        throw fields.createIgnorableError(
            record, title, "needs a price with more than 4 decimal places; " + NAMES_REMEDY);
      }
    } else if (!value.matchesPrice(factor)) {
      throw createContradiction(record, title, value, baseFactor);
    }
    for (ColumnTitle other : valueTitles) {
      if (other.index() > title.index() && !CsvLayout.getField(record, other).isEmpty()) {
        MarketValue otherValue =
            new MarketValue(
                fields.readDecimal(record, other),
                value.quantity(),
                derivesPrice ? price : value.price());
        if (!otherValue.matches(multiplier) && !otherValue.matches(baseFactor)) {
          throw createContradiction(record, other, otherValue, baseFactor);
        }
      }
    }
    return price;
  }

  private boolean mayBeProfit(CsvRecord record, MarketValue value, BigDecimal multiplier) {
    if (check.isMarginedProduct(record)) {
      return multiplier.compareTo(BigDecimal.ONE) < 0 || !value.isNearPrice(multiplier);
    }
    return multiplier.compareTo(BigDecimal.ONE) > 0
        && !check.isOption(record)
        && value.mayBeProfit(multiplier);
  }

  private IllegalArgumentException createContradiction(
      CsvRecord record, ColumnTitle title, MarketValue value, BigDecimal factor) {
    BigDecimal expected = value.quantity().multiply(value.price()).multiply(factor);
    return fields.createIgnorableError(
        record,
        title,
        "contradicts quantity times mark_price%s, which is %s; give the quantity its sign. A named option, future or bond may need --derive-multipliers, and a price without accrued interest or in another currency --derive-prices"
            .formatted(
                factor.compareTo(BigDecimal.ONE) == 0 ? "" : " times " + factor.toPlainString(),
                expected
                    .setScale(
                        Math.min(expected.scale(), RiskModel.DECIMAL_PLACES), RoundingMode.HALF_UP)
                    .toPlainString()));
  }

  private long encodeNumber(
      CsvRecord record,
      Column column,
      BigDecimal number,
      int decimalPlaces,
      @Nullable String name) {
    boolean isNew =
        name != null
            && !known.instrumentsByName().containsKey(name)
            && decimalPlaces < Instrument.MAX_DECIMAL_PLACES;
    return fields.encodeNumber(
        record,
        column,
        number,
        decimalPlaces,
        name == null
            ? "; only a named instrument has more, so pass --instrument-names to read ids as names"
            : isNew && column == Column.QUANTITY ? "; pass --quantity-decimal-places 8" : "");
  }

  private static @Nullable ColumnTitle findTitle(CsvRecord record, List<ColumnTitle> titles) {
    for (ColumnTitle title : titles) {
      if (!CsvLayout.getField(record, title).isEmpty()) {
        return title;
      }
    }
    return null;
  }

  private static String formatTerms(String currency, BigDecimal multiplier) {
    return "multiplier=%s and %s"
        .formatted(
            multiplier.toPlainString(),
            currency.isEmpty() ? "the base currency" : "currency=" + currency);
  }
}
