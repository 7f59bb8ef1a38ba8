package io.stategrid.cli.csv;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses dates and times in their common spellings. Each method throws an {@link
 * IllegalArgumentException} with {@code name} if the text has no reading, or several.
 */
public final class TimeParser {
  private static final Pattern DATE_TIME =
      Pattern.compile(
          """
          (?ix) (?<date>.+?) [\\hT,-]+ (?<hour>\\d\\d?):(?<minute>\\d\\d) (?::(?<second>\\d\\d)
          (?:[.,](?<fraction>\\d{1,9}))?)? \\h* (?:(?<half>[ap])\\.?m\\b\\.?)? \\h* (?<zone>\\S+)?
          """);
  private static final Pattern DATE_SEPARATOR =
      Pattern.compile("(?:(?<=\\d)(?:st|nd|rd|th))?[-/.,\\h]+");
  private static final List<DateTimeFormatter> DATE_FORMATS =
      Stream.of(
              "uuuuMMdd",
              "uuuu M d",
              "d M uuuu",
              "M d uuuu",
              "d MMM uuuu",
              "d MMMM uuuu",
              "MMM d uuuu",
              "MMMM d uuuu",
              "d MMM uu")
          .map(pattern ->
              new DateTimeFormatterBuilder()
                  .parseCaseInsensitive()
                  .appendPattern(pattern)
                  .toFormatter(Locale.US)
                  .withResolverStyle(ResolverStyle.STRICT))
          .toList();

  private TimeParser() {}

  /** Parses {@code now}, or a date and time with a zone that is not in the future. */
  public static Instant parsePastTime(String name, String text) {
    Instant time = text.equalsIgnoreCase("now") ? Instant.now() : parseTime(name, text, null);
    if (time.isAfter(Instant.now()) || time.toEpochMilli() <= 0) {
      throw createError(name, text, "must be between 1970 and now, which is " + Instant.now());
    }
    return time;
  }

  static Instant parseTime(String name, String text, @Nullable ZoneId defaultZone) {
    Matcher parts = DATE_TIME.matcher(text.strip());
    if (text.length() > FieldReader.MAX_FIELD_LENGTH || !parts.matches()) {
      throw createError(name, text, "must be a date and a time, such as 2027-01-08 17:00 UTC");
    }
    LocalDate date = parseDate(name, parts.group("date"));
    ZoneId zone = parts.group("zone") == null ? defaultZone : parseZone(name, parts.group("zone"));
    if (zone == null) {
      throw createError(
          name, text, "is ambiguous without a time zone, such as UTC, +01:00 or America/New_York");
    }
    try {
      LocalDateTime time = date.atTime(parseTimeOfDay(parts));
      if (zone.getRules().getValidOffsets(time).size() != 1) {
        throw createError(name, text, "is ambiguous, because the clocks change; give an offset");
      }
      return time.atZone(zone).toInstant();
    } catch (DateTimeException e) {
      throw createError(name, text, "is not a time: " + e.getMessage());
    }
  }

  /** Refuses abbreviations such as CST, which several zones share. */
  public static ZoneId parseZone(String name, String text) {
    try {
      return ZoneId.of(text.contains("/") ? text : text.toUpperCase(Locale.ROOT));
    } catch (DateTimeException _) {
      throw createError(
          name,
          text,
          "is an unknown or ambiguous time zone; write UTC, +01:00 or America/New_York");
    }
  }

  static LocalDate parseDate(String name, String text) {
    String words = DATE_SEPARATOR.matcher(text).replaceAll(" ");
    List<LocalDate> dates =
        DATE_FORMATS.stream().flatMap(format -> parseDate(words, format)).distinct().toList();
    // With points, the day is always first.
    if (dates.size() == 1 || (dates.size() > 1 && text.contains("."))) {
      return dates.getFirst();
    }
    throw createError(
        name,
        text,
        (dates.isEmpty() ? "is not a date with a four-digit year" : "is ambiguous between " + dates)
            + "; write it as YYYY-MM-DD");
  }

  private static Stream<LocalDate> parseDate(String words, DateTimeFormatter format) {
    try {
      // The first call avoids an exception for each format that does not match.
      return format.parseUnresolved(words, new ParsePosition(0)) == null
          ? Stream.empty()
          : Stream.of(LocalDate.parse(words, format));
    } catch (DateTimeException _) {
      return Stream.empty();
    }
  }

  private static LocalTime parseTimeOfDay(Matcher parts) {
    int hour = Integer.parseInt(parts.group("hour"));
    if (parts.group("half") != null) {
      if (hour > 12) {
        throw new DateTimeException("hour=" + hour + " must be at most 12 with AM or PM");
      }
      hour = hour % 12 + (parts.group("half").equalsIgnoreCase("p") ? 12 : 0);
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "") + "000000000";
    return LocalTime.of(
        hour,
        Integer.parseInt(parts.group("minute")),
        Integer.parseInt(Objects.requireNonNullElse(parts.group("second"), "0")),
        Integer.parseInt(fraction.substring(0, 9)));
  }

  private static IllegalArgumentException createError(String name, String text, String problem) {
    return new IllegalArgumentException(name + "=" + FieldReader.quoteText(text) + " " + problem);
  }
}
