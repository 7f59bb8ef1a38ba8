package io.stategrid.risk;

import java.util.Locale;
import java.util.regex.Pattern;

/** What a name identifies. Each kind has its own names. */
public enum NameKind {
  BOOK,
  DESK,
  /** Letter case is significant, because tickers such as BCPC and BCpC differ only in it. */
  INSTRUMENT;

  /** The most characters in a name, so that any name fits a row key. */
  public static final int MAX_NAME_LENGTH = 80;

  /** Brokers write an option as -XYZ270115C50, and data vendors a future as {@code @ES}. */
  private static final Pattern PREFIXED_SYMBOL =
      Pattern.compile("[-@](?=.*\\p{L})[\\p{L}\\d.#/ ]+");

  /** Returns the form in which two spellings of one name are equal. */
  public String formatKey(String name) {
    return name().charAt(0) + "/" + (this == INSTRUMENT ? name : name.toUpperCase(Locale.ROOT));
  }

  /** Throws an {@link IllegalArgumentException} unless {@code name} is valid. */
  public void checkName(String name) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_LENGTH
        || !name.equals(name.strip())
        || ("=+-@".indexOf(name.charAt(0)) >= 0 && !isPrefixedSymbol(name))
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "%s=\"%.80s\" must have 1 to %d characters, no control character, no surrounding space, and none of = + - @ first%s"
              .formatted(
                  getLabel(),
                  name.replaceAll("\\p{Cc}", "?"),
                  MAX_NAME_LENGTH,
                  this == INSTRUMENT
                      ? ", except - or @ before a symbol of letters, digits, points and spaces"
                      : ""));
    }
  }

  private boolean isPrefixedSymbol(String name) {
    return this == INSTRUMENT && PREFIXED_SYMBOL.matcher(name).matches();
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
