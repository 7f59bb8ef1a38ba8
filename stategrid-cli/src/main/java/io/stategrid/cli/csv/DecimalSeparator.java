package io.stategrid.cli.csv;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A way to write numbers. The other one's separator may group thousands. */
public enum DecimalSeparator {
  POINT('.', ','),
  COMMA(',', '.');

  /** A currency symbol before or after all digits. */
  private static final Pattern CURRENCY =
      Pattern.compile("(?<=^[-+(]?)\\p{Sc}\\h*|\\h*\\p{Sc}(?=[-)]?$)");

  private static final Pattern ACCOUNTING_NEGATIVE = Pattern.compile("^\\((.*)\\)$|^(.*)-$");
  private static final Pattern LARGE_EXPONENT = Pattern.compile("[-+]?[\\d.,]+[eE]\\+?\\d+");

  private final char separator;
  private final Pattern groupedNumber;

  private final Pattern scientificNumber;

  DecimalSeparator(char separator, char groupSeparator) {
    this.separator = separator;
    groupedNumber =
        Pattern.compile(
            "[-+]?[1-9]\\d{0,2}(?:[%c\\h'\u2019]\\d{3}){1,6}(?:[%c]\\d*)?"
                .formatted(groupSeparator, separator));
    scientificNumber =
        Pattern.compile("[-+]?\\d(?:[%c]\\d+)?[eE][-+]?0?\\d{1,2}".formatted(separator));
  }

  /** Returns whether {@code text} is a number in this notation. */
  boolean matches(String text) {
    return toPlainForm(text) != null;
  }

  /** Returns null if {@code text} is not a number in this notation. */
  @Nullable BigDecimal parseNumber(String text) {
    String plain = toPlainForm(text);
    return plain == null ? null : new BigDecimal(plain);
  }

  /** Returns why {@code text} is refused if it is a number in another notation, else null. */
  @Nullable String describeNotationError(String text) {
    if (LARGE_EXPONENT.matcher(text).matches()) {
      return "has an exponent, so a spreadsheet may have dropped digits; save it with all digits";
    }
    return !matches(text) && (this == POINT ? COMMA : POINT).matches(text)
        ? "does not fit the file's decimal separator '" + separator + "'"
        : null;
  }

  /** Returns {@code text} as {@link BigDecimal} reads it, or null if it is not a number. */
  private @Nullable String toPlainForm(String text) {
    String number = text.replace('\u2212', '-');
    if (!startsAndEndsWithDigit(number)) {
      number = CURRENCY.matcher(number).replaceFirst("");
      number = ACCOUNTING_NEGATIVE.matcher(number).replaceFirst("-$1$2");
    }
    if (isPlainNumber(number)) {
      return number.replace(separator, '.');
    }
    if (scientificNumber.matcher(number).matches()) {
      // A mantissa that ends before the units digit may have lost digits.
      String plain = number.replace(separator, '.');
      return new BigDecimal(plain).scale() >= 0 ? plain : null;
    }
    if (!groupedNumber.matcher(number).matches()) {
      return null;
    }
    StringBuilder plain = new StringBuilder();
    for (int index = 0; index < number.length(); index++) {
      char character = number.charAt(index);
      if (isDigit(character) || character == '-' || character == separator) {
        plain.append(character == separator ? '.' : character);
      }
    }
    return plain.toString();
  }

  private boolean isPlainNumber(String text) {
    int startIndex = getSignLength(text);
    int separatorCount = 0;
    for (int index = startIndex; index < text.length(); index++) {
      if (text.charAt(index) == separator) {
        separatorCount++;
      } else if (!isDigit(text.charAt(index))) {
        return false;
      }
    }
    return separatorCount <= 1 && text.length() - startIndex > separatorCount;
  }

  /** Most numbers do, after their sign, and so need no search for symbols around them. */
  private static boolean startsAndEndsWithDigit(String text) {
    int startIndex = getSignLength(text);
    return text.length() > startIndex
        && isDigit(text.charAt(startIndex))
        && isDigit(text.charAt(text.length() - 1));
  }

  private static int getSignLength(String text) {
    return text.startsWith("-") || text.startsWith("+") ? 1 : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
