package io.stategrid.scenario.definition;

import io.stategrid.internal.config.SettingParser;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import tools.jackson.databind.JsonNode;

/** Typed access to one YAML mapping. Every error names the field's path and its value. */
final class Fields {
  private static final Duration MAX_DURATION = Duration.ofDays(7);

  private final JsonNode node;
  private final String path;

  private Fields(JsonNode node, String path) {
    this.node = node;
    this.path = path;
    if (!node.isObject() && !node.isMissingNode() && !node.isNull()) {
      throw new ScenarioException(
          (path.isEmpty() ? "the file" : path) + " must be a mapping of fields, but is " + node);
    }
  }

  static Fields ofRoot(JsonNode node) {
    return new Fields(node, "");
  }

  /** Returns this mapping, after checking that it has no fields but the given ones. */
  Fields allowOnly(String... knownNames) {
    for (String name : node.propertyNames()) {
      if (!Arrays.asList(knownNames).contains(name)) {
        throw new ScenarioException(
            "unknown field "
                + getPath(name)
                + "; expected one of "
                + String.join(", ", knownNames));
      }
    }
    return this;
  }

  /** Returns this mapping, after checking that it has the given fields. */
  Fields require(String... names) {
    for (String name : names) {
      if (!hasField(name)) {
        throw new ScenarioException("missing field " + getPath(name));
      }
    }
    return this;
  }

  boolean hasField(String name) {
    return node.hasNonNull(name);
  }

  /** Returns a nested mapping, which is empty if the field is absent. */
  Fields getMapping(String name) {
    return new Fields(node.path(name), getPath(name));
  }

  /** Returns a list of mappings, which is empty if the field is absent. */
  List<Fields> getMappings(String name) {
    if (hasField(name) && !node.path(name).isArray()) {
      throw createError(name, "a list");
    }
    List<Fields> items = new ArrayList<>();
    for (JsonNode item : node.path(name)) {
      items.add(new Fields(item, getPath(name) + "[" + items.size() + "]"));
    }
    return items;
  }

  Map<String, String> getAllTexts() {
    Map<String, String> texts = new LinkedHashMap<>();
    node.propertyNames().forEach(name -> texts.put(name, getText(name, "")));
    return texts;
  }

  String getText(String name, String defaultValue) {
    if (!hasField(name)) {
      return defaultValue;
    }
    if (!node.path(name).isValueNode()) {
      throw createError(name, "a single value");
    }
    return node.path(name).asString().strip();
  }

  boolean getBoolean(String name) {
    return parseText(name, "false", SettingParser::parseBoolean);
  }

  <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    return parseText(
        name,
        defaultValue.name(),
        (fieldPath, text) ->
            SettingParser.parseEnum(fieldPath, text, defaultValue.getDeclaringClass()));
  }

  long getLong(String name, long defaultValue) {
    try {
      return parseDecimal(name, defaultValue).longValueExact();
    } catch (NumberFormatException | ArithmeticException e) {
      throw createError(name, "an integer");
    }
  }

  int getInt(String name, int defaultValue, int min, int max) {
    long value = getLong(name, defaultValue);
    if (value < min || value > max) {
      throw createError(name, "an integer from " + min + " to " + max);
    }
    return (int) value;
  }

  /** Returns a number from 0 to {@code max}, or 0 if the field is absent. */
  double getNumber(String name, long max) {
    String expected = "a number from 0 to " + max;
    try {
      double value = parseDecimal(name, 0).doubleValue();
      if (value < 0 || value > max) {
        throw createError(name, expected);
      }
      return value;
    } catch (NumberFormatException e) {
      throw createError(name, expected);
    }
  }

  /** Returns a duration such as {@code 300ms}, or 0 if the field is absent. */
  long getDurationNs(String name) {
    Duration duration = parseText(name, "0", SettingParser::parseDuration);
    if (duration.compareTo(MAX_DURATION) > 0) {
      throw createError(name, "at most " + MAX_DURATION.toDays() + "d");
    }
    return duration.toNanos();
  }

  /** Returns a duration above 0, or 0 if the field is absent. */
  long getPositiveDurationNs(String name) {
    long durationNs = getDurationNs(name);
    if (durationNs == 0 && hasField(name)) {
      throw createError(name, "a duration above 0");
    }
    return durationNs;
  }

  ScenarioException createError(String name, String expected) {
    return new ScenarioException(
        getPath(name) + " must be " + expected + ", but is " + node.path(name));
  }

  private BigDecimal parseDecimal(String name, long defaultValue) {
    return new BigDecimal(getText(name, Long.toString(defaultValue)).replace("_", ""));
  }

  private <T> T parseText(String name, String defaultText, BiFunction<String, String, T> parser) {
    try {
      return parser.apply(getPath(name), getText(name, defaultText));
    } catch (IllegalArgumentException e) {
      throw new ScenarioException(String.valueOf(e.getMessage()), e);
    }
  }

  private String getPath(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }
}
