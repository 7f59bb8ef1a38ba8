package io.stategrid.fix.ledger;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Stream;

/** A FIX message as text, such as {@code 35=8|17=a|}. It may omit the session's header fields. */
record FixMessage(String text) {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss[.SSS]").withZone(ZoneOffset.UTC);

  static FixMessage ofType(String type) {
    return new FixMessage("").withField(35, type);
  }

  static String formatTime(long timeMs) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(timeMs));
  }

  static long parseTime(String text) {
    return TIME_FORMAT.parse(text, Instant::from).toEpochMilli();
  }

  String getType() {
    return findValue(35);
  }

  /** Returns the first value of {@code tag}, or null. */
  String findValue(int tag) {
    return findValues(tag).stream().findFirst().orElse(null);
  }

  List<String> findValues(int tag) {
    String prefix = tag + "=";
    return Stream.of(text.split("\\|", -1))
        .filter(field -> field.startsWith(prefix))
        .map(field -> field.substring(prefix.length()))
        .toList();
  }

  int getNumber(int tag) {
    return new BigDecimal(findValue(tag)).intValueExact();
  }

  /** Replaces the first field with {@code tag}, or appends one. A null value removes the field. */
  FixMessage withField(int tag, Object value) {
    String field = value == null ? "" : tag + "=" + value + "|";
    int startIndex = ("|" + text).indexOf("|" + tag + "=");
    if (startIndex < 0) {
      return new FixMessage(text + field);
    }
    int endIndex = text.indexOf('|', startIndex) + 1;
    return new FixMessage(text.substring(0, startIndex) + field + text.substring(endIndex));
  }

  /** Appends formatted fields, each of which ends with a separator. */
  FixMessage withFields(String fields) {
    return new FixMessage(text + fields);
  }
}
