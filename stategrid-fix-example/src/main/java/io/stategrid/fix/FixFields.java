package io.stategrid.fix;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;

/**
 * The fields of a received message, whatever its structure. QuickFIX/J stops parsing at a repeating
 * group that is not in its dictionary, and would hide the fields behind it.
 */
final class FixFields {
  private static final char SEPARATOR = '\u0001';

  /** The bounds keep the cost of rounding small. */
  private static final Pattern DECIMAL = Pattern.compile("[-+]?[0-9.]{1,64}([eE][-+]?[0-9]{1,2})?");

  private final String text;
  private final Map<String, String> values = new HashMap<>();
  private final Set<String> ambiguousTags = new HashSet<>();

  FixFields(String text, DataDictionary dictionary) {
    this.text = text;
    String previousValue = "";
    int start = 0;
    for (int equalsIndex; (equalsIndex = text.indexOf('=', start)) >= 0; ) {
      String tag = text.substring(start, equalsIndex);
      // A data field follows its length, and may contain separators.
      int minLength =
          isNumber(tag) && dictionary.isDataField(Integer.parseInt(tag)) && isNumber(previousValue)
              ? Integer.parseInt(previousValue)
              : 0;
      int end = text.indexOf(SEPARATOR, equalsIndex + 1 + minLength);
      if (end < 0) {
        break;
      }
      String value = text.substring(equalsIndex + 1, end);
      if (!value.isEmpty() && !values.computeIfAbsent(tag, _ -> value).equals(value)) {
        ambiguousTags.add(tag);
      }
      previousValue = value;
      start = end + 1;
    }
  }

  private FixFields(FixFields original) {
    text = original.text;
    values.putAll(original.values);
    ambiguousTags.addAll(original.ambiguousTags);
  }

  /** Returns a copy in which each tag of {@code newValues} has that value. */
  FixFields withValues(Map<Integer, String> newValues) {
    FixFields copy = new FixFields(this);
    newValues.forEach((tag, value) -> copy.values.put(tag.toString(), value));
    return copy;
  }

  /**
   * Returns the tag's value, or null if it is absent or empty.
   *
   * @throws IllegalArgumentException if the tag has several values
   */
  @Nullable String findValue(int tag) {
    String key = Integer.toString(tag);
    if (ambiguousTags.contains(key)) {
      throw new IllegalArgumentException("tag=" + tag + " has several values");
    }
    return values.get(key);
  }

  String getValue(int tag) {
    String value = findValue(tag);
    if (value == null) {
      throw new IllegalArgumentException("tag=" + tag + " is missing");
    }
    return value;
  }

  BigDecimal getDecimal(int tag) {
    String value = getValue(tag);
    if (!DECIMAL.matcher(value).matches()) {
      throw new IllegalArgumentException("tag=" + tag + " value=" + value + " must be a decimal");
    }
    return new BigDecimal(value);
  }

  /** A FIX integer may have leading zeros, so it must not be compared as text. */
  int getInt(int tag) {
    String value = getValue(tag);
    try {
      return Integer.parseInt(value);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "tag=" + tag + " value=" + value + " must be an integer", exception);
    }
  }

  /** Returns whether the tag's first value is {@code value}. */
  boolean hasValue(int tag, String value) {
    return value.equals(values.get(Integer.toString(tag)));
  }

  /** Returns the value of a one-character field, or 0 if it is absent or longer. */
  char getCode(int tag) {
    String value = findValue(tag);
    return value != null && value.length() == 1 ? value.charAt(0) : 0;
  }

  boolean hasTag(int tag) {
    return values.containsKey(Integer.toString(tag));
  }

  boolean isFlagSet(int tag) {
    return getCode(tag) == 'Y';
  }

  @Override
  public String toString() {
    return text.replace(SEPARATOR, '|');
  }

  private static boolean isNumber(String value) {
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) < '0' || value.charAt(index) > '9') {
        return false;
      }
    }
    return !value.isEmpty() && value.length() < 9;
  }
}
