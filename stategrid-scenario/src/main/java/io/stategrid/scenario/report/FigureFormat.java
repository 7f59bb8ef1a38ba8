package io.stategrid.scenario.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Formats figures for people, by the unit at the end of their names in {@code report.json}. */
final class FigureFormat {
  private FigureFormat() {}

  static String formatFigure(Map<String, Object> figures, String name) {
    Object value = figures.get(name);
    if (value instanceof Map<?, ?> parts) {
      return formatParts(parts);
    }
    if (!(value instanceof Number number)) {
      return String.valueOf(value);
    }
    if (Double.isNaN(number.doubleValue())) {
      return "-";
    }
    if (name.endsWith("_us")) {
      return formatDuration(number.doubleValue());
    }
    if (name.endsWith("_ms")) {
      return Double.isInfinite(number.doubleValue())
          ? "never"
          : formatDuration(number.doubleValue() * 1e3);
    }
    if (name.endsWith("_share")) {
      return String.format(Locale.ROOT, "%.3f%%", 100 * number.doubleValue());
    }
    return value instanceof Long
        ? String.format(Locale.ROOT, "%,d", number.longValue())
        : formatNumber(number.doubleValue());
  }

  /** Lists the parts of a figure, without those that round to 0. */
  private static String formatParts(Map<?, ?> parts) {
    StringJoiner text = new StringJoiner(", ").setEmptyValue("none");
    parts.forEach((name, part) -> {
      double rounded = Math.round(100 * ((Number) part).doubleValue()) / 100.0;
      if (rounded > 0) {
        text.add(name + " " + formatNumber(rounded));
      }
    });
    return text.toString();
  }

  /** Returns a figure's name as words, without the unit that its value shows. */
  static String formatName(String name) {
    return name.replaceFirst("_(us|ms)$", "")
        .replaceFirst("_s$", " (s)")
        .replaceFirst("_mib$", " (MiB)")
        .replace("p999", "p99.9")
        .replace('_', ' ');
  }

  static String formatDuration(double microseconds) {
    if (Double.isInfinite(microseconds)) {
      return "infinite";
    }
    if (microseconds >= 1e6) {
      return formatNumber(microseconds / 1e6) + " s";
    }
    return microseconds >= 1e3
        ? formatNumber(microseconds / 1e3) + " ms"
        : formatNumber(microseconds) + " us";
  }

  /** Rounds to three significant digits, with a k or M suffix. */
  static String formatNumber(double value) {
    if (value >= 1e6) {
      return formatNumber(value / 1e6) + "M";
    }
    if (value >= 1e3) {
      return formatNumber(value / 1e3) + "k";
    }
    return BigDecimal.valueOf(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  static String escapeHtml(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }
}
