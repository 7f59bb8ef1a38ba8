package io.stategrid.scenario.launcher;

import static io.stategrid.scenario.definition.ScenarioParser.formatName;
import static io.stategrid.scenario.launcher.ProgressPrinter.formatCount;
import static io.stategrid.scenario.launcher.ProgressPrinter.formatSecondsSince;

import io.stategrid.GridConfig;
import io.stategrid.cli.RunException;
import io.stategrid.cli.operator.FileTrees;
import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.AppliedFault;
import io.stategrid.scenario.fault.ClusterView;
import io.stategrid.scenario.fault.FaultDriver;
import io.stategrid.scenario.report.FaultOccurrence;
import io.stategrid.scenario.report.RunDescription;
import io.stategrid.scenario.report.WorkerSetup;
import io.stategrid.scenario.worker.Command;
import io.stategrid.scenario.worker.Event;
import io.stategrid.scenario.worker.Event.Stage;
import io.stategrid.scenario.worker.Worker;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the workers of one machine through a run: join, load the data, the phases with their
 * faults, the final check, stop. Single-threaded; the thread must live as long as the workers.
 */
final class Launcher {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final long POLL_INTERVAL_NS = 10_000_000;
  private static final long SETTLE_TIMEOUT_NS = Duration.ofSeconds(20).toNanos();
  private static final long EXIT_TIMEOUT_NS = Duration.ofSeconds(60).toNanos();
  private static final long FINAL_CHECK_TIMEOUT_NS = Duration.ofMinutes(15).toNanos();

  /** Added to the grid's own timeouts, for JVM starts on a busy machine. */
  private static final Duration TIMEOUT_SLACK = Duration.ofSeconds(60);

  private final Scenario scenario;
  private final MachineLayout layout;
  private final RunDirectories directories;
  private final Synchronizer synchronizer;
  private final GridConfig config;
  private final long lightTradingNs;
  private final WorkerSetup setup;
  private final ProgressPrinter printer;
  private final WorkerPool workers;
  private final FaultDriver faults;
  private ClusterView view = ClusterView.UNKNOWN;
  private @Nullable WorkerProcess observer;
  private @Nullable Map<String, Long> markerReply;
  private boolean hasStarted;
  private boolean hasRejoined;
  private long startNs;

  /** How the machines of a run agree on its steps. */
  interface Synchronizer {
    /** Returns whether the cluster is known to exist before any worker has joined. */
    boolean isRejoining();

    /** See {@link FaultDriver#FaultDriver}. */
    long getResolutionLeadNs();

    /** Returns the {@link System#nanoTime} of the start, if the run has already started. */
    @Nullable Long findEarlierStartNs(Launcher launcher);

    /**
     * Waits until all machines have loaded their data, and returns a start just over {@code leadNs}
     * ahead.
     */
    long agreeOnStartNs(Launcher launcher, long leadNs);

    /** Waits until the running machines have reached a stage. */
    void waitForMachines(Launcher launcher, Stage stage);
  }

  Launcher(
      Scenario scenario,
      MachineLayout layout,
      RunDirectories directories,
      RunOptions options,
      Synchronizer synchronizer,
      PrintWriter output) {
    this.scenario = scenario;
    this.layout = layout;
    this.directories = directories;
    this.synchronizer = synchronizer;
    WorkerFactory factory = new WorkerFactory(scenario, layout, directories, options);
    config = factory.validateSettings();
    lightTradingNs = factory.getLightTradingNs();
    setup = factory.describeSetup();
    printer = new ProgressPrinter(output, scenario);
    workers =
        new WorkerPool(
            factory,
            directories,
            layout.getLocalProcesses(),
            synchronizer.isRejoining(),
            this::handleEvent);
    faults =
        new FaultDriver(
            scenario,
            layout.plan(),
            workers,
            this::getElapsedNs,
            synchronizer.getResolutionLeadNs(),
            printer::printFault);
  }

  /** Carries out the run. When this returns or throws, no worker is running. */
  RunDescription executeRun(String scenarioText) {
    try {
      joinCluster();
      Long earlierStartNs = synchronizer.findEarlierStartNs(this);
      if (earlierStartNs == null) {
        loadData();
        if (lightTradingNs > 0) {
          printer.printLine(
              "Light trading for %d s".formatted(Duration.ofNanos(lightTradingNs).toSeconds()));
        }
        startNs = synchronizer.agreeOnStartNs(this, lightTradingNs);
      } else {
        startNs = earlierStartNs;
        hasRejoined = true;
        faults.skipPastFaults();
        printer.printEvent(getElapsedNs(), "rejoined the run");
      }
      runPhases();
      runFinalCheck();
      workers.stopAll();
      waitUntil(workers::isEmpty, EXIT_TIMEOUT_NS);
    } finally {
      workers.killAll();
    }
    return new RunDescription(
        scenario.name(),
        scenarioText,
        setup,
        Worker.createTimeline(scenario, startNs),
        faults.getAppliedFaults().stream().map(this::describeFault).toList());
  }

  /** Kills the workers and waits for their exits. Any thread may call this. */
  void killWorkers() {
    workers.killAll();
  }

  /** Throws if a worker has failed, which leaves the run incomplete. */
  void requireNoFailure() {
    if (!workers.getFailures().isEmpty()) {
      throw new RunException(String.join("\n", workers.getFailures()));
    }
  }

  /** Returns whether the run had started before this launcher. */
  boolean hasRejoined() {
    return hasRejoined;
  }

  GridConfig getConfig() {
    return config;
  }

  ClusterView getView() {
    return view;
  }

  /** Has a worker write and read markers; returns null if no worker has answered in time. */
  @Nullable Map<String, Long> exchangeMarkers(Command.ExchangeMarkers command) {
    markerReply = null;
    updateObserver();
    WorkerProcess worker = observer;
    if (worker != null) {
      worker.sendCommand(command);
      waitUntil(() -> markerReply != null, SETTLE_TIMEOUT_NS);
    }
    return markerReply;
  }

  /** Handles events and due faults until a condition holds; returns false at the timeout. */
  boolean waitUntil(BooleanSupplier condition, long timeoutNs) {
    long waitStartNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - waitStartNs >= timeoutNs) {
        return false;
      }
      long pollNs = POLL_INTERVAL_NS;
      if (hasStarted) {
        faults.applyDueFaults();
        printer.advanceTo(getElapsedNs(), getJoinedWorkers().size());
        long nowNs = getElapsedNs();
        pollNs = Math.min(faults.getNextDeadlineNs(), nowNs + pollNs) - nowNs;
      } else {
        requireNoFailure();
      }
      updateObserver();
      workers.runTasks(pollNs);
    }
    return true;
  }

  private void joinCluster() {
    long joinStartNs = System.nanoTime();
    for (int process = 0; process < scenario.topology().getProcessCount(); process++) {
      workers.startProcess(process, Fault.Disk.KEEP);
    }
    printer.printLine(
        "Scenario %s: starting %d of %d processes on %d hosts"
            .formatted(
                scenario.name(),
                workers.getRunningWorkers().size(),
                scenario.topology().getProcessCount(),
                scenario.topology().hostCount()));
    // Links the native call now; its first use would otherwise delay the first pause.
    workers.getRunningWorkers().forEach(worker -> worker.setPaused(false));
    waitForStage(Stage.JOINED, NO_TIMEOUT); // A worker fails once its join makes no progress.
    if (!workers.isEmpty()) {
      printer.printLine("Joined the cluster in " + formatSecondsSince(joinStartNs));
    }
  }

  private void loadData() {
    long loadStartNs = System.nanoTime();
    workers.getRunningWorkers().forEach(worker -> worker.sendCommand(new Command.LoadData()));
    waitForStage(Stage.LOADED, NO_TIMEOUT);
    printer.printLine(
        "Loaded %s keys in %s"
            .formatted(
                formatCount(scenario.data().getKeyCount()), formatSecondsSince(loadStartNs)));
    if (!waitUntil(() -> view.hasAllBackups(), SETTLE_TIMEOUT_NS)) {
      printer.printLine("Warning: some partitions lack a backup at the start");
    }
    if (scenario.faults().stream().anyMatch(fault -> fault.disk() == Fault.Disk.OLD)) {
      for (int process : layout.getLocalProcesses()) {
        FileTrees.replaceTree(
            directories.getDataDirectory(process), directories.getOldDataDirectory(process));
      }
    }
  }

  private void runPhases() {
    hasStarted = true;
    faults.observeView(view);
    workers.startLoad(startNs);
    printer.printHeader(getElapsedNs());
    waitUntil(() -> faults.isFinished() && getElapsedNs() >= scenario.getDurationNs(), NO_TIMEOUT);
    waitForStage(
        Stage.DRAINED,
        config
            .getJoinTimeout()
            .plus(config.getLeaveTimeout())
            .plus(config.getUpdateTimeout())
            .plus(TIMEOUT_SLACK)
            .toNanos());
    waitUntil(
        () -> printer.hasPrintedAllRows() && (view.hasAllBackups() || workers.isEmpty()),
        SETTLE_TIMEOUT_NS);
    synchronizer.waitForMachines(this, Stage.DRAINED);
  }

  private void runFinalCheck() {
    long checkStartNs = System.nanoTime();
    List<WorkerProcess> running = workers.getRunningWorkers();
    for (int index = 0; index < running.size(); index++) {
      running.get(index).sendCommand(new Command.RunFinalCheck(index == 0));
    }
    waitForStage(Stage.CHECKED, FINAL_CHECK_TIMEOUT_NS);
    printer.printLine("Final pass over every book and key: " + formatSecondsSince(checkStartNs));
    synchronizer.waitForMachines(this, Stage.CHECKED);
  }

  private void waitForStage(Stage stage, long timeoutNs) {
    if (!waitUntil(() -> workers.haveAllReached(stage), timeoutNs)) {
      throw new RunException(
          "processes %s did not reach stage %s within %d s (see %s)"
              .formatted(
                  workers.getRunningWorkers().stream()
                      .filter(worker -> !worker.hasReached(stage))
                      .map(WorkerProcess::getProcessIndex)
                      .toList(),
                  formatName(stage),
                  Duration.ofNanos(timeoutNs).toSeconds(),
                  directories.getLogFile(0).getParent()));
    }
    if (!hasStarted) {
      requireNoFailure();
    }
  }

  /** Keeps one worker reporting the cluster's roles: one under no fault, if there is any. */
  private void updateObserver() {
    WorkerProcess current = observer;
    WorkerProcess best =
        getJoinedWorkers().stream()
            .min(
                Comparator.comparing(
                        (WorkerProcess worker) -> faults.isUnderFault(worker.getProcessIndex()))
                    .thenComparing(worker -> !worker.equals(current))
                    .thenComparing(WorkerProcess::getProcessIndex, Comparator.reverseOrder()))
            .orElse(null);
    if (best != null && !best.equals(current)) {
      best.sendCommand(new Command.SetObserver(true));
      if (current != null) {
        current.sendCommand(new Command.SetObserver(false));
      }
    }
    observer = best;
  }

  private List<WorkerProcess> getJoinedWorkers() {
    return workers.getRunningWorkers().stream()
        .filter(worker -> worker.hasReached(Stage.JOINED))
        .toList();
  }

  private void handleEvent(int processIndex, Event event) {
    switch (event) {
      case Event.Progress progress -> printer.addProgress(progress);
      case Event.Markers(Map<String, Long> values) -> markerReply = values;
      case Event.ViewChanged(ClusterView newView) -> {
        if (observer != null && observer.getProcessIndex() == processIndex) {
          view = newView;
          faults.observeView(newView);
        }
      }
      case Event.StageReached(Stage stage) -> {
        if (hasStarted && stage == Stage.JOINED) {
          printer.printEvent(getElapsedNs(), "process " + processIndex + " has joined");
        }
      }
      case Event.Failed(String message, boolean isViolation) -> {
        if (hasStarted || isViolation) {
          printer.printLine("Process " + processIndex + " failed: " + message);
        }
      }
    }
  }

  private FaultOccurrence describeFault(AppliedFault applied) {
    Fault fault = applied.getOccurrence().fault();
    long restoredNs = applied.getBackupsRestoredNs();
    return new FaultOccurrence(
        formatName(fault.action()),
        formatName(fault.target()),
        formatName(fault.scope()),
        startNs + applied.getStartNs(),
        startNs + applied.getEndNs(),
        applied.getHitProcesses(),
        restoredNs < 0 ? FaultOccurrence.NEVER : startNs + restoredNs);
  }

  private long getElapsedNs() {
    return System.nanoTime() - startNs;
  }
}
