package io.stategrid.scenario.launcher;

import static io.stategrid.scenario.definition.ScenarioParser.formatName;

import io.stategrid.internal.config.SettingParser;
import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.AppliedFault;
import io.stategrid.scenario.worker.Event.Progress;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Prints a line for each second of the load, and for each event. Times count from its start. */
final class ProgressPrinter {
  private static final long SECOND_NS = 1_000_000_000L;

  /** How long after the end of a second its line is printed, for the workers' counts to arrive. */
  private static final long COLLECTION_DELAY_NS = 150_000_000;

  private static final int MAX_LISTED_PROCESSES = 8;

  private final PrintWriter output;
  private final Scenario scenario;
  private Progress progress = Progress.NONE;
  private long nextSecond = 1;

  ProgressPrinter(PrintWriter output, Scenario scenario) {
    this.output = output;
    this.scenario = scenario;
  }

  void printLine(String text) {
    output.println(text);
    output.flush();
  }

  void printHeader(long nowNs) {
    nextSecond = Math.max(0, nowNs / SECOND_NS) + 1;
    printRow(
        "time", "updates/s", "not acked", "reads/s", "local", "forwarded", "refused", "processes");
  }

  void addProgress(Progress added) {
    progress = progress.addCounts(added);
  }

  /** Prints the line of the last second, if it is due. */
  void advanceTo(long nowNs, int processCount) {
    if (nowNs < nextSecond * SECOND_NS + COLLECTION_DELAY_NS || hasPrintedAllRows()) {
      return;
    }
    long answeredReads = progress.localReads() + progress.forwardedReads();
    long allReads = answeredReads + progress.refusedReads();
    printRow(
        nextSecond + " s",
        formatCount(progress.acknowledgedUpdates()),
        formatCount(progress.failedUpdates()),
        formatCount(answeredReads),
        allReads == 0
            ? "-"
            : String.format(Locale.ROOT, "%.3f%%", 100.0 * progress.localReads() / allReads),
        formatCount(progress.forwardedReads()),
        formatCount(progress.refusedReads()),
        formatCount(processCount));
    progress = Progress.NONE;
    nextSecond = nowNs / SECOND_NS + 1;
  }

  boolean hasPrintedAllRows() {
    return (nextSecond - 1) * SECOND_NS >= scenario.getDurationNs();
  }

  void printFault(AppliedFault applied) {
    Fault fault = applied.getOccurrence().fault();
    List<Integer> processes = applied.getHitProcesses();
    String targets =
        (fault.action() == Fault.Action.JOIN ? "" : " " + formatName(fault.target()))
            + " (%s): ".formatted(formatName(fault.scope()))
            + (processes.size() > MAX_LISTED_PROCESSES
                ? processes.size() + " processes"
                : "processes " + processes);
    Long durationNs = fault.durationNs();
    printEvent(
        applied.getStartNs(),
        formatName(fault.action())
            + (fault.action() == Fault.Action.HALT ? " the firm" : targets)
            + (durationNs == null
                ? ""
                : " for " + SettingParser.formatDuration(Duration.ofNanos(durationNs)))
            + (fault.disk() == Fault.Disk.KEEP ? "" : ", disk " + formatName(fault.disk())));
  }

  void printEvent(long nowNs, String text) {
    printLine(String.format(Locale.ROOT, "%5.1f s   >> %s", nowNs / 1e9, text));
  }

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String formatSecondsSince(long startNs) {
    return String.format(Locale.ROOT, "%.1f s", (System.nanoTime() - startNs) / 1e9);
  }

  private void printRow(Object... cells) {
    output.printf("%7s %12s %9s %12s %9s %10s %9s %10s%n", cells);
    output.flush();
  }
}
