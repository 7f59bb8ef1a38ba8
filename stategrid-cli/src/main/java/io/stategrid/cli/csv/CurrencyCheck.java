package io.stategrid.cli.csv;

import java.util.Currency;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Requires all amounts of a file to be in one currency, except the prices of rows that name
 * another.
 */
final class CurrencyCheck {
  private static final Set<String> CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(Collectors.toSet());

  /** ISO 4217 has no code for the yuan that is traded outside mainland China. */
  private static final String OFFSHORE_YUAN = "CNH";

  private static final Pattern OTHER_CODE = Pattern.compile("[A-Z]{3,5}");
  private static final Set<String> MINOR_UNITS =
      Set.of("GBp", "GBX", "GBx", "ZAc", "ZAC", "ILA", "ILa", "USc", "USX", "USd", "\u00a2");

  /** The currencies in whose hundredths shares are commonly quoted. */
  private static final Set<String> CODES_WITH_MINOR_QUOTES = Set.of("GBP", "\u00a3", "ZAR", "ILS");

  private static final String REMEDY =
      "Only a price may have another currency, with a currency column and --base-currency";

  /** Where each code or symbol first appeared. */
  private final Map<String, String> originsByCurrency = new LinkedHashMap<>();

  private final Map<String, Boolean> rowSymbols = new HashMap<>();
  private String rowCurrency = "";

  /** Returns whether {@code text} is an ISO 4217 code, in any letter case, or a currency symbol. */
  static boolean isCurrency(String text) {
    return isSymbol(text)
        || CODES.contains(text.toUpperCase(Locale.ROOT))
        || text.equalsIgnoreCase(OFFSHORE_YUAN);
  }

  /** Returns whether the registry accepts {@code text} as a code, as it does USDT. */
  static boolean isValidCode(String text) {
    return OTHER_CODE.matcher(text).matches();
  }

  /** Returns whether {@code text} names the hundredth of a currency, as some exchanges quote. */
  static boolean isMinorUnit(String text) {
    return MINOR_UNITS.contains(text);
  }

  /** Returns whether {@code text} names the whole unit of a currency that has such quotes. */
  static boolean isMajorUnit(String text) {
    return !isMinorUnit(text) && CODES_WITH_MINOR_QUOTES.contains(text.toUpperCase(Locale.ROOT));
  }

  /** Returns the ISO 4217 code of a code or a minor unit, or null for a symbol. */
  static @Nullable String findCode(String text) {
    String code = text.toUpperCase(Locale.ROOT);
    if (isSymbol(text) || !isMinorUnit(text)) {
      return isSymbol(text) ? null : code;
    }
    return switch (code.substring(0, 2)) {
      case "GB" -> "GBP";
      case "ZA" -> "ZAR";
      case "IL" -> "ILS";
      default -> "USD";
    };
  }

  static boolean isSpellingOf(String text, String code) {
    return text.equals(code) || isSymbolOf(text, code);
  }

  Set<String> getCurrencies() {
    return originsByCurrency.keySet();
  }

  /** Sets the foreign currency of the current row's price; empty if it has none. */
  void setRowCurrency(String code) {
    rowCurrency = code;
  }

  /** Adds the symbol of a price or a market value, unless it is that of its row's currency. */
  void addRowSymbol(String symbol, long lineNumber) {
    if (rowCurrency.isEmpty()
        || !rowSymbols.computeIfAbsent(
            symbol + rowCurrency, _ -> isSymbolOf(symbol, rowCurrency))) {
      addCurrency(symbol, lineNumber);
    }
  }

  void addCurrency(String text, long lineNumber) {
    addCurrency(text, "on line " + lineNumber);
  }

  /** Throws an {@link IllegalArgumentException} if an earlier amount has another currency. */
  void addCurrency(String text, String origin) {
    if (isMinorUnit(text)) {
      throw new IllegalArgumentException(
          "currency=%s is a hundredth of a currency; convert the amounts to whole units. %s"
              .formatted(text, REMEDY));
    }
    String currency = text.toUpperCase(Locale.ROOT);
    if (originsByCurrency.containsKey(currency)) {
      return;
    }
    originsByCurrency.forEach((earlier, earlierOrigin) -> {
      if (!isSymbolOf(earlier, currency) && !isSymbolOf(currency, earlier)) {
        throw new IllegalArgumentException(
            "currency=%s differs from currency=%s %s. %s"
                .formatted(
                    FieldReader.quoteText(text),
                    FieldReader.quoteText(earlier),
                    earlierOrigin,
                    REMEDY));
      }
    });
    originsByCurrency.put(currency, origin);
  }

  private static boolean isSymbol(String text) {
    return text.length() == 1 && Character.getType(text.charAt(0)) == Character.CURRENCY_SYMBOL;
  }

  /** Returns whether {@code symbol} is written for {@code code}, in English or in its country. */
  private static boolean isSymbolOf(String symbol, String code) {
    if (code.equals(OFFSHORE_YUAN)) {
      return isSymbolOf(symbol, "CNY");
    }
    if (!isSymbol(symbol) || !CODES.contains(code)) {
      return false;
    }
    Currency currency = Currency.getInstance(code);
    return Stream.concat(
            Stream.of(Locale.US),
            Locale.availableLocales()
                .filter(locale -> locale.getCountry().equals(code.substring(0, 2))))
        .anyMatch(locale -> currency.getSymbol(locale).endsWith(symbol));
  }
}
