package io.stategrid.cli.csv;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-01-13T17:00:00Z",
        "20260113-17:00:00.000 utc",
        "13.01.2026 18:00 Europe/Zurich",
        "1/13/2026 12:00 PM America/New_York",
        "13/01/2026 18:00+01:00",
        "January 13th, 2026, 5:00 p.m. GMT",
        "13-JAN-26 12:00 -0500"
      })
  void parsesEachSpellingAsTheSameInstant(String text) {
    assertEquals(Instant.parse("2026-01-13T17:00:00Z"), TimeParser.parseTime("time", text, null));
  }

  @ParameterizedTest
  @CsvSource({
    "01/02/2025 17:00 UTC,is ambiguous between",
    "2025-01-13 17:00,without a time zone",
    "2025-01-13 17:00 CST,ambiguous time zone",
    "2025-10-26 02:30 Europe/Zurich,the clocks change",
    "2025-01-13,a date and a time",
    "2025-02-30 17:00 UTC,is not a date",
    "2025-01-13 25:00 UTC,is not a time",
    "2999-01-13 17:00 UTC,and now"
  })
  void namesCauseOfRefusal(String text, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> TimeParser.parsePastTime("time", text))
            .getMessage();
    assertTrue(message.contains(expected), message);
  }
}
