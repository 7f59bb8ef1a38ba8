package io.stategrid.cli.csv;

import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Requires all amounts of a file to be in one currency, because the risk model adds them. */
final class CurrencyCheck {
  private static final Set<String> CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(Collectors.toSet());
  private static final Set<String> MINOR_UNITS =
      Set.of("GBp", "GBX", "GBx", "ZAc", "ZAC", "ILA", "ILa", "USc", "USX", "USd", "\u00a2");

  /** The line on which each code or symbol first appeared. */
  private final Map<String, Long> linesByCurrency = new LinkedHashMap<>();

  /** Returns whether {@code text} is an ISO 4217 code, in any letter case, or a currency symbol. */
  static boolean isCurrency(String text) {
    return isSymbol(text) || CODES.contains(text.toUpperCase(Locale.ROOT));
  }

  /** Returns whether {@code text} names the hundredth of a currency, as some exchanges quote. */
  static boolean isMinorUnit(String text) {
    return MINOR_UNITS.contains(text);
  }

  /** Throws an {@link IllegalArgumentException} if an earlier amount has another currency. */
  void addCurrency(String text, long lineNumber) {
    if (isMinorUnit(text)) {
      throw new IllegalArgumentException(
          "currency=%s is a hundredth of a currency; convert the amounts to whole units"
              .formatted(text));
    }
    String currency = text.toUpperCase(Locale.ROOT);
    if (linesByCurrency.containsKey(currency)) {
      return;
    }
    linesByCurrency.forEach((earlier, earlierLine) -> {
      if (!isSymbolOf(earlier, currency) && !isSymbolOf(currency, earlier)) {
        throw new IllegalArgumentException(
            "currency=%s differs from currency=%s on line %d; convert all amounts to one currency"
                .formatted(
                    FieldReader.quoteText(text), FieldReader.quoteText(earlier), earlierLine));
      }
    });
    linesByCurrency.put(currency, lineNumber);
  }

  private static boolean isSymbol(String text) {
    return text.length() == 1 && Character.getType(text.charAt(0)) == Character.CURRENCY_SYMBOL;
  }

  /** Returns whether {@code symbol} is written for {@code code}, in English or in its country. */
  private static boolean isSymbolOf(String symbol, String code) {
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
