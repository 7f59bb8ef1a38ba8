package io.stategrid.scenario.launcher;

import io.stategrid.cli.RunException;
import io.stategrid.cli.operator.FileTrees;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.ScenarioParser;
import io.stategrid.scenario.fault.FaultPlan;
import io.stategrid.scenario.history.CheckOptions;
import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.History;
import io.stategrid.scenario.history.HistoryChecker;
import io.stategrid.scenario.history.HistoryFiles;
import io.stategrid.scenario.order.OrderAudit;
import io.stategrid.scenario.report.ClockProbe;
import io.stategrid.scenario.report.MachineMerge;
import io.stategrid.scenario.report.MachineOutput;
import io.stategrid.scenario.report.RunDescription;
import io.stategrid.scenario.report.RunMetrics;
import io.stategrid.scenario.report.RunReport;
import io.stategrid.scenario.workload.DataSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Runs scenarios and checks their histories. Each method returns whether every promise was kept, or
 * throws a {@link RunException} if the run could not be carried out.
 */
public final class ScenarioRunner {
  private static final int MAX_SEARCH_DEPTH = 4;

  private final PrintWriter output;

  /**
   * The machines of a distributed run.
   *
   * @param addresses each machine's address and first port
   * @param index this machine's index in {@code addresses}
   * @param isRejoinRequested whether to rejoin even without a saved start time
   * @param discardsGridMemory whether to delete the members' shared memory, as a reboot does
   */
  public record Machines(
      List<InetSocketAddress> addresses,
      int index,
      boolean isRejoinRequested,
      boolean discardsGridMemory) {}

  /** Creates a runner that prints progress and summaries to {@code output}. */
  public ScenarioRunner(PrintWriter output) {
    this.output = output;
  }

  /** Validates a scenario, and prints its values with the defaults filled in. */
  public void describeScenario(String scenarioText) {
    Scenario scenario = ScenarioParser.parseText(scenarioText);
    output.println("Scenario %s, seed %d".formatted(scenario.name(), scenario.seed()));
    Stream.of(
            List.of(scenario.topology(), "Grid" + scenario.gridSettings(), scenario.data()),
            scenario.phases(),
            scenario.faults())
        .flatMap(List::stream)
        .forEach(output::println);
  }

  /** Runs all hosts on this machine, and writes the history and the reports. */
  public boolean runPacked(String scenarioText, RunOptions options) throws IOException {
    Scenario scenario = ScenarioParser.parseText(scenarioText).scaleLoad(options.loadFactor());
    try (LoopbackReservation ports = LoopbackReservation.reserveBlock(new FaultPlan(scenario));
        RunDirectories directories = RunDirectories.openForPackedRun(options)) {
      try {
        Launcher launcher =
            new Launcher(
                scenario, ports.getLayout(), directories, options, new LocalSynchronizer(), output);
        directories.clearEarlierRun();
        RunDescription run = executeRun(launcher, scenarioText, directories::deleteWorkDirectories);
        List<History> histories = loadHistories(directories);
        DataSet dataSet = new DataSet(scenario);
        OrderAudit orders = new OrderAudit(dataSet, directories.getHistoryRingDirectory());
        directories.deleteWorkDirectories();
        CheckOptions checkOptions = createCheckOptions(launcher);
        CheckResult result =
            orders.checkOrders(
                HistoryChecker.check(dataSet, histories, checkOptions),
                histories,
                checkOptions.maxStalenessNs());
        writeReport(
            directories.getOutputDirectory(),
            run,
            RunMetrics.load(directories.getMetricsDirectory(), run),
            result);
        return judgeRun(launcher, result);
      } finally {
        directories.deleteWorkDirectories();
      }
    }
  }

  /**
   * Runs one machine's share, and writes its output for {@link #checkMachines}. If it is
   * interrupted, its directories stay, so that the same call can rejoin the run.
   */
  public boolean runMachine(String scenarioText, RunOptions options, Machines machines)
      throws IOException {
    Scenario scenario = ScenarioParser.parseText(scenarioText).scaleLoad(options.loadFactor());
    int machineCount = machines.addresses().size();
    if (machineCount > scenario.topology().hostCount()) {
      throw new RunException(
          "%d addresses are more than topology.hosts=%d"
              .formatted(machineCount, scenario.topology().hostCount()));
    }
    FaultPlan plan = new FaultPlan(scenario);
    MachineLayout layout =
        MachineLayout.createForMachines(plan, machines.addresses(), machines.index());
    try (RunDirectories directories = RunDirectories.openForMachine(options, machines.index());
        ClockProbe probe = ClockProbe.start(machines.addresses(), machines.index())) {
      GridSynchronizer synchronizer =
          new GridSynchronizer(
              layout,
              directories.getStartTimeFile(),
              Integer.toHexString(Objects.hash(scenarioText, machines.addresses())),
              plan.getOccurrences().stream()
                  .mapToLong(FaultPlan.Occurrence::endNs)
                  .reduce(scenario.getDurationNs(), Math::max),
              machines.isRejoinRequested());
      Launcher launcher =
          new Launcher(scenario, layout, directories, options, synchronizer, output);
      if (!synchronizer.isRejoining()) {
        directories.clearEarlierRun();
      } else if (machines.discardsGridMemory()) {
        FileTrees.deleteTree(directories.getGridMemoryDirectory());
      }
      boolean hasEarlierHistory = Files.exists(directories.getHistoryDirectory());
      RunDescription run = executeRun(launcher, scenarioText, () -> {});
      CheckOptions checkOptions = createCheckOptions(launcher);
      Path file = directories.getOutputDirectory().resolve(RunDirectories.MACHINE_OUTPUT_NAME);
      CheckResult result =
          MachineOutput.write(
              file,
              machines.index(),
              machineCount,
              run,
              new DataSet(scenario),
              loadHistories(directories),
              RunMetrics.load(directories.getMetricsDirectory(), run),
              probe.stop(run.timeline().startNs()),
              launcher.hasRejoined() && !hasEarlierHistory
                  ? checkOptions.withMissingCallers()
                  : checkOptions);
      result =
          new OrderAudit(new DataSet(scenario), directories.getHistoryRingDirectory())
              .checkOrders(result, List.of(), checkOptions.maxStalenessNs());
      directories.deleteWorkDirectories();
      output.println("This machine alone: " + result.describe());
      output.println("Wrote " + file + "; 'stategrid check' merges the machines' outputs");
      return judgeRun(launcher, result);
    }
  }

  /** Merges the machine outputs in or below {@code inputs}, and writes the reports. */
  public boolean checkMachines(List<Path> inputs, Path outputDirectory) throws IOException {
    List<Path> files = findMachineOutputs(inputs);
    Scenario scenario = ScenarioParser.parseText(MachineOutput.readScenarioText(files));
    MachineMerge merge = MachineMerge.merge(files, new DataSet(scenario));
    writeReport(outputDirectory, merge.description(), merge.metrics(), merge.checkResult());
    return !merge.checkResult().hasViolations();
  }

  /** Executes a run; if the JVM is told to exit meanwhile, kills the workers and cleans up. */
  private static RunDescription executeRun(
      Launcher launcher, String scenarioText, Runnable cleanUp) {
    Thread shutdownHook =
        new Thread(() -> {
          launcher.killWorkers();
          cleanUp.run();
        });
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      return launcher.executeRun(scenarioText);
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      } catch (IllegalStateException _) {
        // The JVM is exiting, and the hook is running.
      }
    }
  }

  /** A violation counts even in a run that a worker's failure has left incomplete. */
  private static boolean judgeRun(Launcher launcher, CheckResult result) {
    if (!result.hasViolations()) {
      launcher.requireNoFailure();
    }
    return !result.hasViolations();
  }

  private static CheckOptions createCheckOptions(Launcher launcher) {
    return CheckOptions.DEFAULT
        .withMaxStalenessNs(launcher.getConfig().getMaxStaleness().toNanos())
        .withMaxReadLeadNs(launcher.getConfig().getMaxReadLead().toNanos());
  }

  private static List<History> loadHistories(RunDirectories directories) {
    return HistoryFiles.load(
        directories.getHistoryDirectory(), directories.getHistoryRingDirectory());
  }

  private void writeReport(
      Path outputDirectory, RunDescription run, RunMetrics metrics, CheckResult result) {
    output.println();
    output.println(RunReport.write(outputDirectory, run, metrics, result));
    output.println("Report: " + outputDirectory.resolve("report.html"));
  }

  private static List<Path> findMachineOutputs(List<Path> inputs) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path input : inputs) {
      if (Files.notExists(input)) {
        throw new RunException(input + " does not exist");
      }
      try (Stream<Path> paths = Files.walk(input.toRealPath(), MAX_SEARCH_DEPTH)) {
        paths.filter(path -> path.endsWith(RunDirectories.MACHINE_OUTPUT_NAME)).forEach(files::add);
      }
    }
    if (files.isEmpty()) {
      throw new RunException("found no " + RunDirectories.MACHINE_OUTPUT_NAME + " in " + inputs);
    }
    return files.stream().distinct().toList();
  }
}
