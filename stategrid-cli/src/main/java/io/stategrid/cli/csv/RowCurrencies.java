package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.stategrid.risk.FxRate;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the currency of each row's price, and its FX rate. Without a base currency, a file has only
 * one.
 */
final class RowCurrencies {
  /** One unit of each has long been worth between half and twice one unit of each other. */
  private static final Set<String> CODES_NEAR_PARITY =
      Set.of("USD", "EUR", "GBP", "CHF", "CAD", "AUD", "NZD", "SGD");

  private final CsvLayout layout;
  private final FieldReader fields;
  private final CurrencyCheck currencies;
  private final KnownNames known;
  private final FileNames names;
  private final List<ColumnTitle> currencyTitles;
  private final List<ColumnTitle> rateTitles;
  private final boolean isRateMapped;
  private final Map<String, FxRate> optionRates = new HashMap<>();

  /** The currencies whose rate the rows state only beside a price in hundredths. */
  private final Set<String> minorRateCurrencies = new TreeSet<>();

  private boolean needsBaseCurrency;

  /** What the option or the column says; empty without either. */
  private String declaredBase = "";

  RowCurrencies(
      CsvLayout layout,
      PositionFormat format,
      FieldReader fields,
      CurrencyCheck currencies,
      KnownNames known,
      FileNames names) {
    this.layout = layout;
    this.fields = fields;
    this.currencies = currencies;
    this.known = known;
    this.names = names;
    currencyTitles = layout.getTitles(Column.CURRENCY);
    rateTitles = layout.getTitles(Column.FX_RATE);
    isRateMapped = format.isMapped(Column.FX_RATE);
    if (!known.baseCurrency().isEmpty()) {
      currencies.addCurrency(known.baseCurrency(), "of the cluster");
    }
    if (format.baseCurrency != null) {
      declareBase(format.baseCurrency, "of --base-currency");
    }
    format.ratesByCurrency.forEach(this::addOptionRate);
  }

  private void addOptionRate(String text, BigDecimal rate) {
    if (CurrencyCheck.isMinorUnit(text)) {
      throw new IllegalArgumentException(
          "--fx-rate %s=%s names a hundredth of a currency; pass the value of 1 %s, as --fx-rate %3$s=RATE"
              .formatted(text, rate.toPlainString(), CurrencyCheck.findCode(text)));
    }
    String code = text.toUpperCase(Locale.ROOT);
    if (optionRates.put(code, FxRate.of(code, rate)) != null) {
      throw new IllegalArgumentException("--fx-rate names currency=" + code + " twice");
    }
  }

  /** Returns whether a row is valid only with a base currency, which the cluster may have. */
  boolean needsBaseCurrency() {
    return needsBaseCurrency;
  }

  /** Throws if an option's rate values no row, or if a stated rate may be that of a hundredth. */
  void checkRates() {
    optionRates.forEach((code, rate) -> {
      boolean isBaseRate = code.equals(getBase()) && rate.rate() == FxRate.BASE.rate();
      if (!isBaseRate && !names.getRatesByCurrency().containsKey(code)) {
        throw new IllegalArgumentException(
            "--fx-rate names currency=%s, which is the foreign currency of no row".formatted(code));
      }
    });
    minorRateCurrencies.forEach(this::checkMinorRate);
  }

  /** The two readings differ by a factor of 100, so an approximate rate tells them apart. */
  private void checkMinorRate(String currency) {
    FxRate rate = Objects.requireNonNull(names.getRatesByCurrency().get(currency));
    FxRate reference = known.ratesByCurrency().get(currency);
    if (reference == null && CODES_NEAR_PARITY.containsAll(List.of(currency, getBase()))) {
      reference = FxRate.BASE;
    }
    if (reference == null
        || rate.rate() < reference.rate() / 10
        || rate.rate() / 10 > reference.rate()) {
      throw new IllegalArgumentException(
          (CurrencyCheck.isCurrency(currency)
                  ? "fx_rate=%s is beside prices in hundredths of %s, so it may be the value of a"
                      + " hundredth; pass the value of 1 %2$s, as --fx-rate %2$s=RATE"
                  : "fx_rate=%s may be that of a whole currency of which %s is a fraction, because"
                      + " it is no ISO 4217 code; pass the value of 1 %2$s, as --fx-rate"
                      + " %2$s=RATE")
              .formatted(rate.decodeRate(), currency));
    }
  }

  boolean hasOptionRate(String currency) {
    return optionRates.containsKey(currency);
  }

  private String getBase() {
    return declaredBase.isEmpty() ? known.baseCurrency() : declaredBase;
  }

  /** Returns whether the row's limit may be in its foreign currency, for all that the file says. */
  boolean mayHaveForeignLimit(@Nullable String rowCurrency) {
    return declaredBase.isEmpty() && rowCurrency != null && !rowCurrency.isEmpty();
  }

  String getDeclaredBase() {
    return declaredBase;
  }

  /**
   * Returns the code of a foreign currency, an empty string for the base currency, or null if the
   * row states none. Call it for every row.
   */
  @Nullable String readCurrency(CsvRecord record) {
    if (!fields.isEmpty(record, Column.BASE_CURRENCY)) {
      declareBase(
          layout.getField(record, Column.BASE_CURRENCY),
          "on line " + record.getStartingLineNumber());
    }
    String base = getBase();
    boolean mayBeForeign = !base.isEmpty() && !fields.isEmpty(record, Column.INSTRUMENT);
    String currency = null;
    for (ColumnTitle title : currencyTitles) {
      String text = CsvLayout.getField(record, title);
      if (text.isEmpty()) {
        continue;
      }
      boolean isMinorUnit = isMinorUnit(record, text);
      if (!CurrencyCheck.isCurrency(text) && !isMinorUnit) {
        checkOtherCode(record, title, text);
      }
      needsBaseCurrency |= isMinorUnit;
      String code =
          !mayBeForeign
              ? null
              : isMinorUnit || CurrencyCheck.isCurrency(text) ? CurrencyCheck.findCode(text) : text;
      if (code == null) {
        currencies.addCurrency(text, record.getStartingLineNumber());
      }
      code = code == null || code.equals(base) ? "" : code;
      if (currency != null && !currency.equals(code)) {
        throw fields.createIgnorableError(record, title, "differs from the row's other currency");
      }
      currency = code;
    }
    currencies.setRowCurrency(Objects.requireNonNullElse(currency, ""));
    return currency;
  }

  /** An unknown code may be a hundredth, so it counts only as the base currency or with a rate. */
  private void checkOtherCode(CsvRecord record, ColumnTitle title, String text) {
    if (!CurrencyCheck.isValidCode(text)) {
      throw fields.createIgnorableError(
          record, title, "is not a currency's ISO 4217 code or symbol");
    }
    needsBaseCurrency = true;
    if (getBase().isEmpty()) {
      throw fields.createError(
          record,
          title,
          "is not a currency's ISO 4217 code or symbol; if it is a currency, pass --base-currency");
    }
  }

  /** An export has the registry's codes, in which GBX is a currency with its own rate. */
  private boolean isMinorUnit(CsvRecord record, String text) {
    return CurrencyCheck.isMinorUnit(text)
        && !(CurrencyCheck.isValidCode(text)
            && layout.hasColumn(Column.FILE_QUANTITY)
            && !fields.isEmpty(record, Column.PRICE_DECIMAL_PLACES));
  }

  /** Returns whether the row's price is in hundredths of its currency. */
  boolean hasMinorUnit(CsvRecord record) {
    return !currencyTitles.isEmpty()
        && currencyTitles.stream()
            .anyMatch(title -> isMinorUnit(record, CsvLayout.getField(record, title)));
  }

  /**
   * Returns whether the row states whole units of a currency that is often quoted in hundredths.
   */
  boolean hasMajorUnit(CsvRecord record) {
    return currencyTitles.stream()
        .anyMatch(title -> CurrencyCheck.isMajorUnit(CsvLayout.getField(record, title)));
  }

  /** Returns the value of one unit of {@code currency}, which is empty for the base currency. */
  BigDecimal readRate(CsvRecord record, String currency) {
    FxRate rate = optionRates.get(currency);
    for (ColumnTitle title : rate == null ? rateTitles : List.<ColumnTitle>of()) {
      if (CsvLayout.getField(record, title).isEmpty()) {
        continue;
      }
      BigDecimal number = fields.readDecimal(record, title);
      if (currency.isEmpty()) {
        if (number.compareTo(BigDecimal.ONE) != 0) {
          throw fields.createIgnorableError(
              record,
              title,
              "is not 1, but the price is in the base currency; a foreign one needs a currency"
                  + " column and --base-currency");
        }
        continue;
      }
      if (!isRateMapped
          && !layout.hasColumn(Column.FILE_QUANTITY)
          && !title.text().matches("fx_rate|(?i).*to.?base")) {
        throw fields.createError(
            record,
            title,
            "may be quoted either way. If it is the value of 1 %s in the base currency, pass --column fx_rate=%s; otherwise pass --fx-rate %s=RATE"
                .formatted(currency, FieldReader.quoteText(title.text()), currency));
      }
      rate = FxRate.of(currency, number.setScale(FxRate.DECIMAL_PLACES, RoundingMode.HALF_EVEN));
    }
    if (currency.isEmpty()) {
      return BigDecimal.ONE;
    }
    FxRate earlier = names.getRatesByCurrency().get(currency);
    if (earlier != null && rate != null && earlier.rate() != rate.rate()) {
      throw new IllegalArgumentException(
          "the rate=%s of currency=%s differs from the %s of an earlier line; pass --fx-rate %2$s=RATE"
              .formatted(rate.decodeRate(), currency, earlier.decodeRate()));
    }
    if (rate != null && !optionRates.containsKey(currency)) {
      // A code that ISO 4217 lacks, such as USC, may be a hundredth too.
      boolean isWholeUnit =
          layout.hasColumn(Column.FILE_QUANTITY) || CurrencyCheck.isCurrency(currency);
      if (isWholeUnit && !hasMinorUnit(record)) {
        minorRateCurrencies.remove(currency);
      } else if (earlier == null) {
        minorRateCurrencies.add(currency);
      }
    }
    if (earlier == null) {
      earlier = rate != null ? rate : known.ratesByCurrency().get(currency);
      if (earlier == null) {
        throw new IllegalArgumentException(
            "currency=%s has no rate; pass --fx-rate %1$s=RATE".formatted(currency));
      }
      names.putRate(earlier);
    }
    return earlier.decodeRate();
  }

  private void declareBase(String text, String origin) {
    if (!text.equalsIgnoreCase(declaredBase)) {
      if (text.length() == 1
          || !(CurrencyCheck.isCurrency(text) || CurrencyCheck.isValidCode(text))) {
        throw new IllegalArgumentException(
            "the base currency "
                + FieldReader.quoteText(text)
                + " must be an ISO 4217 code, or 3 to 5 capital letters");
      }
      currencies.addCurrency(text, origin);
      declaredBase = text.toUpperCase(Locale.ROOT);
    }
  }
}
