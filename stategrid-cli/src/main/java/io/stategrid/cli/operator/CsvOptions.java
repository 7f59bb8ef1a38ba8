package io.stategrid.cli.operator;

import io.stategrid.cli.csv.DecimalSeparator;
import io.stategrid.internal.config.SettingParser;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read a CSV file. */
final class CsvOptions {
  @Option(
      names = "--decimal-separator",
      paramLabel = "point|comma",
      description = "Needed only if no number of the file shows it.")
  @Nullable String decimalSeparator;

  @Option(
      names = "--ignore-column",
      paramLabel = "TITLE",
      description =
          "A column, by title or number, that does not change the meaning of the figures.")
  List<String> ignoredColumns = new ArrayList<>();

  @Option(
      names = "--row-count",
      paramLabel = "N",
      description = "The expected number of rows, without header and total row.")
  @Nullable BigDecimal rowCount;

  @Option(names = "--dry-run", description = "Only validates the file and prints its totals.")
  boolean isDryRun;

  @Nullable DecimalSeparator getDecimalSeparator() {
    return decimalSeparator == null
        ? null
        : SettingParser.parseEnum("--decimal-separator", decimalSeparator, DecimalSeparator.class);
  }
}
