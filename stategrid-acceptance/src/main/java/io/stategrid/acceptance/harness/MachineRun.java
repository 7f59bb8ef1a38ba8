package io.stategrid.acceptance.harness;

import io.stategrid.acceptance.checker.Findings;
import io.stategrid.acceptance.checker.MachineReport;
import io.stategrid.acceptance.checker.PartialHistory;
import io.stategrid.acceptance.checker.PromiseChecker;
import io.stategrid.acceptance.checker.ReadBounds;
import io.stategrid.acceptance.history.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * One machine's share of a run on several machines: two processes and their faults. The machine
 * audits the final order for itself, checks its own history, and writes a {@link MachineReport}.
 */
final class MachineRun {
  private static final int CLIENT_IDS_PER_HOST = 10_000;
  private static final int CLIENT_IDS_PER_START = 500;
  private static final int MAX_FAULT_COUNT = 160; // A fault starts at most 3 clients.

  /** Keeps this machine's replicas available to the audits of slower machines. */
  private static final Duration EXIT_DELAY = Duration.ofSeconds(20);

  private final RunPlan plan;
  private final Machine machine;
  private final MachineState state;
  private final List<String> notes = new ArrayList<>();

  private MachineRun(RunPlan plan, Machine machine) throws IOException {
    this.plan = plan;
    this.machine = machine;
    if (plan.faults().size() > MAX_FAULT_COUNT) {
      throw new IllegalArgumentException(
          "faultCount=" + plan.faults().size() + " must be at most " + MAX_FAULT_COUNT);
    }
    state = new MachineState(machine.historyDirectory());
    int maxStartCount = CLIENT_IDS_PER_HOST / CLIENT_IDS_PER_START;
    if (state.getStartIndex() >= maxStartCount) {
      throw new IllegalStateException(
          "directory=" + machine.historyDirectory() + " has had " + maxStartCount + " starts");
    }
  }

  /** Uses the settings and the number of faults of {@code plan}, and returns whether it passed. */
  static boolean runShare(RunPlan plan, Machine machine, Path reportFile)
      throws IOException, InterruptedException {
    MachineReport report = new MachineRun(plan, machine).createReport();
    report.writeReport(reportFile);
    report.notes().forEach(IO::println);
    IO.println((report.hasPassed() ? "PASSED" : "FAILED") + "; merge report=" + reportFile);
    return report.hasPassed();
  }

  private MachineReport createReport() throws IOException, InterruptedException {
    List<Event> events = List.of();
    ReadBounds bounds = ReadBounds.parseSettings(getSettings());
    boolean hasPassed = false;
    try {
      events = recordHistory();
      Findings findings = PromiseChecker.checkHistory(events, bounds);
      notes.addAll(findings.toString().lines().toList());
      hasPassed = findings.getViolatedGuarantees().isEmpty();
    } catch (TimeoutException exception) {
      notes.add(exception.toString());
    }
    String runDescription =
        "seed=%d faultCount=%d %s".formatted(plan.seed(), plan.faults().size(), getSettings());
    return MachineReport.summarizeHistory(
        runDescription,
        machine.hostIndex(),
        machine.addresses().size(),
        hasPassed,
        notes,
        events,
        bounds);
  }

  private List<Event> recordHistory() throws IOException, InterruptedException, TimeoutException {
    int hostCount = machine.addresses().size();
    // Every machine records every change, so the cluster's total rate must not grow with its size.
    Duration callInterval = plan.callInterval().multipliedBy(hostCount).dividedBy(3);
    RunPlan localPlan =
        new RunPlan(
            plan.seed(), 1, 1, callInterval, plan.compilerLevel(), getSettings(), List.of());
    try (ProcessCluster cluster =
        new ProcessCluster(
            localPlan,
            machine.historyDirectory(),
            machine.dataDirectory(),
            getFirstClientId(state.getStartIndex()),
            machine::getNetworkSettings)) {
      int memberCount = hostCount * localPlan.getProcessCount();
      cluster.startProcesses();
      if (!state.hasScheduleStarted()) {
        if (machine.hostIndex() == 0 && state.getStartIndex() == 0) {
          cluster.createCluster();
        }
        cluster.awaitHealth(memberCount);
        state.startSchedule();
      }
      AcceptanceRun.printProgress("the schedule began at " + state.readScheduleStart());
      MachineFaultDriver driver =
          new MachineFaultDriver(plan.seed(), plan.faults().size(), machine, cluster);
      driver.runSchedule(state.readScheduleStart());
      notes.add("faults of start " + state.getStartIndex() + ": " + driver.getInjectedFaults());
      cluster.awaitHealth(memberCount);
      cluster.runAudit();
      Thread.sleep(EXIT_DELAY);
      cluster.killProcesses(cluster.getAllIndexes());

      int firstId = getFirstClientId(state.getFirstStartIndexOfBoot());
      List<Event> events = cluster.readEvents(firstId);
      notes.add("events: " + AcceptanceRun.countEvents(events));
      return PartialHistory.addOtherMachines(
          events, id -> id >= firstId && id / CLIENT_IDS_PER_HOST == machine.hostIndex());
    }
  }

  private int getFirstClientId(int startIndex) {
    return 1 + machine.hostIndex() * CLIENT_IDS_PER_HOST + startIndex * CLIENT_IDS_PER_START;
  }

  /** The secret in the plan is public, so the clients take theirs from the environment. */
  private List<String> getSettings() {
    List<String> settings = new ArrayList<>(plan.settings());
    settings.addAll(machine.settings());
    settings.removeIf(text -> text.startsWith("cluster_secret="));
    return settings;
  }
}
