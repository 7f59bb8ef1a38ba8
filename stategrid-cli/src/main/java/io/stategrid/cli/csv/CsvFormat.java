package io.stategrid.cli.csv;

import io.stategrid.internal.config.SettingParser;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how any CSV file is written. */
public class CsvFormat {
  /** Gives the column with a title, or a number from 1, a meaning. */
  record Mapping(Column column, String title) {}

  @Option(
      names = "--column",
      paramLabel = "MEANING=TITLE",
      description =
          "The column, by title or number, that has a meaning, such as book=Account. Of several for"
              + " the instrument, the first with a value counts.")
  List<String> columns = new ArrayList<>();

  @Option(
      names = "--join-instrument-columns",
      description = "An instrument's name consists of all of its --column values.")
  boolean joinsInstrumentColumns;

  @Option(
      names = "--ignore-column",
      paramLabel = "TITLE",
      description =
          "A column, by title or number, that does not change the meaning of the figures.")
  List<String> ignoredColumns = new ArrayList<>();

  @Option(
      names = "--ignore-other-columns",
      description = "No column whose title is not understood changes the meaning of the figures.")
  boolean ignoresOtherColumns;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "Such as windows-1252 (default: UTF-8, or what a byte order mark says).")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--decimal-separator",
      paramLabel = "point|comma",
      description = "Needed only if no number of the file shows it.")
  @Nullable String decimalSeparator;

  @Option(
      names = "--dash-is-zero",
      description = "A dash is the number 0, as in accounting formats.")
  boolean isDashZero;

  @Option(
      names = "--ignore-preamble",
      description = "The text above the header does not change the meaning of the figures.")
  boolean ignoresPreamble;

  @Option(
      names = "--footer-rows",
      paramLabel = "N",
      description = "Ignores the last N rows that are not blank.")
  int footerRowCount;

  @Option(
      names = "--instrument-names",
      description = "Instruments that consist of digits, such as 7203, are names and not ids.")
  boolean hasInstrumentNames;

  @Nullable DecimalSeparator getDecimalSeparator() {
    return decimalSeparator == null
        ? null
        : SettingParser.parseEnum("--decimal-separator", decimalSeparator, DecimalSeparator.class);
  }

  List<Mapping> parseMappings() {
    return columns.stream().map(CsvFormat::parseMapping).toList();
  }

  boolean isMapped(Column column) {
    return parseMappings().stream().anyMatch(mapping -> mapping.column() == column);
  }

  private static Mapping parseMapping(String text) {
    String[] parts = text.split("=", 2);
    String name = parts[0].replaceAll("[-_\\s]", "").toLowerCase(Locale.ROOT);
    Column column =
        Stream.of(Column.values())
            .filter(known -> known.getTitle().replace("_", "").equals(name))
            .findFirst()
            .orElse(Objects.requireNonNullElse(Column.findByCompactName(name), Column.UNKNOWN));
    if (parts.length < 2 || column.compareTo(Column.PRODUCT_TYPE) > 0) {
      throw new IllegalArgumentException(
          "--column %s must be MEANING=TITLE, with a meaning such as book, instrument, quantity, mark_price, limit, side, currency, multiplier, fx_rate or market_value"
              .formatted(FieldReader.quoteText(text)));
    }
    return new Mapping(column, parts[1].strip());
  }
}
