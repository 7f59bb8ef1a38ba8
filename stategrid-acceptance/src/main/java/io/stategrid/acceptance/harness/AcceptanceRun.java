package io.stategrid.acceptance.harness;

import io.stategrid.Outcome;
import io.stategrid.acceptance.checker.Findings;
import io.stategrid.acceptance.checker.MachineReport;
import io.stategrid.acceptance.checker.PromiseChecker;
import io.stategrid.acceptance.checker.ReadBounds;
import io.stategrid.acceptance.checker.ReportMerger;
import io.stategrid.acceptance.history.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs real processes through a {@link RunPlan}, and checks what they recorded. */
public final class AcceptanceRun {
  private static final String USAGE =
      """
      usage: stategrid acceptance SEED FAULT_COUNT
             stategrid acceptance SEED FAULT_COUNT HOST_INDEX HOST:PORT,HOST:PORT,... \\
                 HISTORY_DIRECTORY DATA_DIRECTORY REPORT_FILE [SETTING=VALUE...]
             stategrid acceptance operator SEED [MISTAKE...]
             stategrid acceptance merge REPORT_FILE...
      """;

  private static final String MISTAKE_PATTERN =
      Stream.of(OperatorMistake.values()).map(Enum::name).collect(Collectors.joining("|"));

  private interface HistorySource {
    List<Event> recordHistory(Path outputDirectory)
        throws IOException, InterruptedException, TimeoutException;
  }

  private AcceptanceRun() {}

  /** Runs the command line. On a failure, it keeps the run's files and exits with 1. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> words = List.of(arguments);
    String line = String.join(" ", words);
    boolean hasPassed;
    if (line.matches("-?\\d{1,18} \\d{1,3}")) {
      RunPlan plan = parsePlan(words);
      hasPassed = runLocally(plan, directory -> recordHistory(plan, directory));
    } else if (line.matches("operator -?\\d{1,18}( (%s))*".formatted(MISTAKE_PATTERN))) {
      OperatorRun run =
          OperatorRun.drawRun(
              Long.parseLong(words.get(1)),
              words.stream().skip(2).map(OperatorMistake::valueOf).toList());
      hasPassed = runLocally(run.plan(), run::recordHistory);
    } else if (line.matches("-?\\d{1,18} \\d{1,3} \\d{1,2} .+") && words.size() >= 7) {
      Machine machine =
          new Machine(
              Integer.parseInt(words.get(2)),
              List.of(words.get(3).split(",")),
              Path.of(words.get(4)).toAbsolutePath(),
              Path.of(words.get(5)).toAbsolutePath(),
              words.subList(7, words.size()));
      hasPassed = MachineRun.runShare(parsePlan(words), machine, Path.of(words.get(6)));
    } else if (line.startsWith("merge ")) {
      hasPassed = mergeReports(words.subList(1, words.size()));
    } else {
      System.err.print(USAGE);
      System.exit(2);
      return;
    }
    System.exit(hasPassed ? 0 : 1);
  }

  private static RunPlan parsePlan(List<String> words) {
    return RunPlan.drawPlan(Long.parseLong(words.get(0)), Integer.parseInt(words.get(1)));
  }

  private static boolean mergeReports(List<String> files) throws IOException {
    List<MachineReport> reports = new ArrayList<>();
    for (String file : files) {
      reports.add(MachineReport.readReport(Path.of(file)));
    }
    ReportMerger merger = new ReportMerger(reports);
    IO.println(merger);
    IO.println((merger.hasPassed() ? "PASSED " : "FAILED ") + reports.getFirst().runDescription());
    return merger.hasPassed();
  }

  private static boolean runLocally(RunPlan plan, HistorySource source)
      throws IOException, InterruptedException {
    Path outputDirectory =
        Files.createTempDirectory(
            Files.createDirectories(Path.of("runs").toAbsolutePath()),
            "acceptance-" + plan.seed() + "-");
    printProgress(plan + " writes to " + outputDirectory);
    try {
      List<Event> events = source.recordHistory(outputDirectory);
      printProgress("events: " + countEvents(events));
      Findings findings =
          PromiseChecker.checkHistory(events, ReadBounds.parseSettings(plan.settings()));
      IO.println(findings);
      if (findings.getViolatedGuarantees().isEmpty()) {
        Directories.deleteDirectory(outputDirectory);
        IO.println("PASSED seed=" + plan.seed());
        return true;
      }
    } catch (TimeoutException | OperatorCommands.UnexpectedResultException exception) {
      printProgress(exception.toString());
    }
    IO.println("FAILED seed=" + plan.seed() + "; the logs are in " + outputDirectory);
    return false;
  }

  /**
   * Runs {@code plan}, and returns the events of all clients.
   *
   * @throws TimeoutException if the cluster does not recover from a fault
   */
  public static List<Event> recordHistory(RunPlan plan, Path outputDirectory)
      throws IOException, InterruptedException, TimeoutException {
    try (NetworkProxy network = new NetworkProxy(plan.getProcessCount());
        ProcessCluster cluster =
            new ProcessCluster(
                plan, outputDirectory, outputDirectory.resolve("disks"), 1, network::getSettings)) {
      FaultDriver driver = new FaultDriver(plan, cluster, network);
      cluster.startProcesses();
      cluster.createCluster();
      cluster.awaitHealth();
      for (Fault fault : plan.faults()) {
        driver.injectFault(fault);
        cluster.awaitHealth();
      }
      return cluster.finishHistory();
    }
  }

  static void printProgress(String message) {
    IO.println(
        LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS) + " " + message);
  }

  /** Counts the events by kind and the completions by outcome, and sums the statistics. */
  static Map<String, Long> countEvents(List<Event> events) {
    Map<String, Long> counts = new TreeMap<>();
    for (Event event : events) {
      int index = (int) event.detail();
      switch (event.kind()) {
        case COMPLETE -> counts.merge(Outcome.values()[index].name(), 1L, Long::sum);
        case STATISTIC ->
            counts.merge(Event.STATISTIC_NAMES.get(index), event.sequence(), Long::sum);
        default -> counts.merge(event.kind().name(), 1L, Long::sum);
      }
    }
    return counts;
  }
}
