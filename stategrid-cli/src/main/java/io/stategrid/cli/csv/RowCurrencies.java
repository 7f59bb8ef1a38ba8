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
import org.jspecify.annotations.Nullable;

/**
 * Reads the currency of each row's price, and its FX rate. Without a base currency, a file has only
 * one.
 */
final class RowCurrencies {
  private final CsvLayout layout;
  private final FieldReader fields;
  private final CurrencyCheck currencies;
  private final KnownNames known;
  private final FileNames names;
  private final List<ColumnTitle> currencyTitles;
  private final List<ColumnTitle> rateTitles;
  private final boolean isRateMapped;
  private final Map<String, FxRate> optionRates = new HashMap<>();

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
    format.ratesByCurrency.forEach((code, rate) ->
        optionRates.put(
            code.toUpperCase(Locale.ROOT), FxRate.of(code.toUpperCase(Locale.ROOT), rate)));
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
    String base = declaredBase.isEmpty() ? known.baseCurrency() : declaredBase;
    // Unless the base currency is declared, a limit may be in its row's currency.
    boolean mayBeForeign =
        !base.isEmpty()
            && !fields.isEmpty(record, Column.INSTRUMENT)
            && (!declaredBase.isEmpty() || fields.isEmpty(record, Column.LIMIT));
    String currency = null;
    for (ColumnTitle title : currencyTitles) {
      String text = CsvLayout.getField(record, title);
      if (text.isEmpty()) {
        continue;
      }
      if (!CurrencyCheck.isCurrency(text) && !CurrencyCheck.isMinorUnit(text)) {
        throw fields.createIgnorableError(
            record, title, "is not a currency's ISO 4217 code or symbol");
      }
      String code = mayBeForeign ? CurrencyCheck.findCode(text) : null;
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

  /** Returns whether the row's price is in hundredths of its currency. */
  boolean hasMinorUnit(CsvRecord record) {
    return !currencyTitles.isEmpty()
        && currencyTitles.stream()
            .anyMatch(title -> CurrencyCheck.isMinorUnit(CsvLayout.getField(record, title)));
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
      if (!isRateMapped && !title.text().matches("fx_rate|(?i).*to.?base")) {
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
      if (text.length() == 1 || !CurrencyCheck.isCurrency(text)) {
        throw new IllegalArgumentException(
            "the base currency " + FieldReader.quoteText(text) + " must be an ISO 4217 code");
      }
      currencies.addCurrency(text, origin);
      declaredBase = text.toUpperCase(Locale.ROOT);
    }
  }
}
