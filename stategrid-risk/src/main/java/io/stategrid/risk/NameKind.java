package io.stategrid.risk;

import java.util.Locale;

/** What a name identifies. Each kind has its own names. */
public enum NameKind {
  BOOK,
  DESK,
  /** Letter case is significant, because tickers such as BCPC and BCpC differ only in it. */
  INSTRUMENT;

  /** The most characters in a name, so that any name fits a row key. */
  public static final int MAX_NAME_LENGTH = 80;

  /** Returns the form in which two spellings of one name are equal. */
  public String formatKey(String name) {
    return name().charAt(0) + "/" + (this == INSTRUMENT ? name : name.toUpperCase(Locale.ROOT));
  }

  /** Throws an {@link IllegalArgumentException} unless {@code name} is valid. */
  public void checkName(String name) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_LENGTH
        || !name.equals(name.strip())
        || "=+-@".indexOf(name.charAt(0)) >= 0
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "%s=\"%.80s\" must have 1 to %d characters, no control character, no surrounding space, and none of = + - @ first"
              .formatted(getLabel(), name.replaceAll("\\p{Cc}", "?"), MAX_NAME_LENGTH));
    }
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
