package io.stategrid.cli.operator;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.LongConsumer;

/** Prints how far a step has come, every two seconds. A shorter step prints nothing. */
final class ProgressPrinter implements LongConsumer {
  private static final long INTERVAL_NS = 2_000_000_000L;

  private final PrintWriter output;
  private final String verb;
  private final long totalCount;
  private final String unit;
  private long nextPrintNs = System.nanoTime() + INTERVAL_NS;

  /** Creates a printer of lines such as "Saved 3 of 64 partitions (4%)". */
  ProgressPrinter(PrintWriter output, String verb, long totalCount, String unit) {
    this.output = output;
    this.verb = verb;
    this.totalCount = totalCount;
    this.unit = unit;
  }

  @Override
  public void accept(long count) {
    if (System.nanoTime() - nextPrintNs > 0) {
      nextPrintNs = System.nanoTime() + INTERVAL_NS;
      output.printf(
          Locale.ROOT,
          "%s %,d of %,d %s (%d%%)%n",
          verb,
          count,
          totalCount,
          unit,
          100 * count / Math.max(1, totalCount));
    }
  }
}
