package io.stategrid.cli.operator;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read a CSV file. */
final class CsvOptions {
  @Option(
      names = "--row-count",
      paramLabel = "N",
      description = "The expected number of rows, without header and total row.")
  @Nullable BigDecimal rowCount;

  @Option(names = "--dry-run", description = "Only validates the file and prints its totals.")
  boolean isDryRun;
}
