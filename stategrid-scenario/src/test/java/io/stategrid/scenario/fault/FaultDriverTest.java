package io.stategrid.scenario.fault;

import static io.stategrid.scenario.definition.TestScenarios.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.ScenarioParser;
import io.stategrid.scenario.definition.TestScenarios;
import io.stategrid.scenario.workload.LoadShares;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Drives schedules on 4 hosts of 2 processes, with a manual clock and recorded actions. */
class FaultDriverTest implements ProcessControl {
  private static final Set<Integer> ALL = Set.of(0, 1, 2, 3, 4, 5, 6, 7);
  private static final ClusterView VIEW = createView(2, true, 0);

  private final List<String> actions = new ArrayList<>();
  private final Set<Integer> running = new HashSet<>();
  private final Set<Integer> paused = new HashSet<>();
  private final Map<Integer, IoFaults> ioFaults = new HashMap<>();
  private long nowNs;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          target: hot_key_primary              | [2]
          target: hot_key_primary, scope: host | [2, 3]
          target: hot_key_primary, count: 2    | [2, 4]
          target: hot_key_backup, count: 2     | [4, 6]
          target: coordinator, scope: host     | [0, 1]
          target: round_robin, count: 3        | [0, 1, 2]
          target: all                          | [0, 1, 2, 3, 4, 5, 6, 7]
          target: random, count: 99            | [0, 1, 2, 3, 4, 5, 6, 7]
          """)
  void hitsTheTarget(String fields, String expectedProcesses) {
    assertEquals(expectedProcesses, getHits("{at: 1s, action: kill, " + fields + "}").getFirst());
  }

  @Test
  void busiestWriterHasTheLargestShare() {
    String fault = "{at: 1s, action: pause, target: busiest_writer}";
    Scenario scenario = TestScenarios.createWithFaults(fault);
    runUntil(createDriver(fault, 0), 1);
    int target = paused.iterator().next();
    assertEquals(0.368, LoadShares.getShare(scenario, scenario.phases().getFirst(), target), 0.001);
  }

  @Test
  void haltHitsNoProcessAndIsResumedByItsIndex() {
    FaultDriver driver = createDriver("{at: 1s, action: halt, target: all, duration: 2s}", 0);
    runUntil(driver, 9);
    assertEquals(List.of("1 halt 0 by 0", "3 resume 0 by 0"), actions);
    assertEquals(List.of(), driver.getAppliedFaults().getFirst().getHitProcesses());
  }

  @Test
  void roundRobinTakesTheNextHostAndWraps() {
    assertEquals(
        List.of("[0, 1]", "[2, 3]", "[4, 5]", "[6, 7]", "[0, 1]"),
        getHits(
            "{at: 1s, action: leave, target: round_robin, scope: host, duration: 1s,"
                + " repeat: {every: 1s, times: 5}}"));
  }

  @Test
  void randomTargetsAreSeededAndNeverDead() {
    String fault = "{at: 1s, action: kill, repeat: {every: 1s, times: 8}}";
    List<String> hits = getHits(fault);
    assertEquals(8, Set.copyOf(hits).size());
    assertEquals(hits, getHits(fault));
  }

  @Test
  void targetIsResolvedAgainAtEachRepeat() {
    FaultDriver driver =
        createDriver(
            "{at: 1s, action: kill, target: hot_key_primary, duration: 2s, disk: old,"
                + " repeat: {every: 1s, times: 2}}",
            0);
    runUntil(driver, 1);
    driver.observeView(createView(4, true, 1));
    runUntil(driver, 9);
    assertEquals(List.of("1 kill 2", "2 kill 4", "3 start 2 OLD", "4 start 4 OLD"), actions);
  }

  @Test
  void bandwidthAndSlowDiskOverlapAndEnd() {
    FaultDriver driver =
        createDriver(
            "{at: 1s, action: bandwidth, target: coordinator, megabits: 10, duration: 2s}, {at: 1s,"
                + " action: slow_disk, target: coordinator, latency: 4ms, duration: 2s}",
            0);
    runUntil(driver, 2);
    assertEquals(new IoFaults(Set.of(), Set.of(), 0, 0, 10_000_000, 4_000_000), ioFaults.get(1));
    runUntil(driver, 4);
    assertEquals(IoFaults.NONE, ioFaults.get(1));
  }

  @Test
  void cpuLoadHasOneTargetAndCountThreads() {
    runUntil(
        createDriver("{at: 1s, action: cpu_load, target: coordinator, count: 4, duration: 2s}", 0),
        9);
    assertEquals(List.of("1 4 threads at [1]", "3 -4 threads at [1]"), actions);
  }

  @Test
  void failoverAfterTheResolutionDoesNotChangeTheTarget() {
    FaultDriver driver = createDriver("{at: 2s, action: kill, target: hot_key_primary}", SECOND_NS);
    runUntil(driver, 1);
    driver.observeView(createView(4, true, 1));
    runUntil(driver, 2);
    assertEquals(List.of("2 kill 2"), actions);
  }

  @Test
  void processStaysPausedUntilTheLastPauseEnds() {
    FaultDriver driver =
        createDriver(
            "{at: 1s, action: pause, target: coordinator, duration: 2s},"
                + " {at: 2s, action: pause, target: coordinator, duration: 2s}",
            0);
    runUntil(driver, 3);
    assertEquals(Set.of(1), paused);
    runUntil(driver, 4);
    assertEquals(Set.of(), paused);
  }

  @Test
  void faultWithoutDurationLastsUntilTheLoadEnds() {
    FaultDriver driver = createDriver("{at: 1s, action: isolate, target: coordinator}", 0);
    runUntil(driver, 19);
    assertTrue(driver.isUnderFault(1));
    runUntil(driver, 20);
    assertTrue(driver.isFinished());
  }

  @Test
  void ioFaultsAddUpAndEndSeparately() {
    FaultDriver driver =
        createDriver(
            "{at: 1s, action: isolate_inbound, target: coordinator, scope: host, duration: 1s},"
                + " {at: 1s, action: delay, target: coordinator, latency: 5ns, duration: 2s},"
                + " {at: 1s, action: packet_loss, target: all, rate: 0.5, duration: 2s}",
            0);
    runUntil(driver, 1);
    assertEquals(
        new IoFaults(Set.of(2, 3, 4, 5, 6, 7), Set.of(), 0.5, 5, IoFaults.UNLIMITED, 0),
        ioFaults.get(1));
    runUntil(driver, 2);
    assertEquals(new IoFaults(Set.of(), Set.of(), 0.5, 5, IoFaults.UNLIMITED, 0), ioFaults.get(1));
  }

  @Test
  void splitSeparatesWholeHostsFromAllOthers() {
    runUntil(createDriver("{at: 1s, action: split, target: hot_key_primary, count: 2}", 0), 1);
    Set<Integer> otherSide = new HashSet<>(ALL);
    otherSide.removeAll(ioFaults.keySet());
    assertTrue(ioFaults.keySet().containsAll(Set.of(2, 3)));
    assertEquals(4, otherSide.size());
    assertEquals(Set.of(IoFaults.blockPeers(otherSide, otherSide)), Set.copyOf(ioFaults.values()));
  }

  @Test
  void cutLinkBlocksOneOtherHost() {
    runUntil(createDriver("{at: 1s, action: cut_link, target: hot_key_primary}", 0), 1);
    List<Integer> hosts = ioFaults.get(2).blockedTargets().stream().map(p -> p / 2).toList();
    assertEquals(2, hosts.size());
    assertEquals(hosts.getFirst(), hosts.getLast());
    assertFalse(hosts.contains(1));
  }

  @Test
  void joinAddsProcessesAndHosts() {
    String faults = "{at: 2s, action: join, scope: host}, {at: 1s, action: join, duration: 3s}";
    runUntil(createDriver(faults, 0), 9);
    FaultPlan plan = new FaultPlan(TestScenarios.createWithFaults(faults));
    assertEquals(
        List.of("1 start 8 KEEP", "2 start 9 KEEP", "2 start 10 KEEP", "4 leave 8"), actions);
    assertEquals(List.of(0, 1, 8), plan.getProcessesOnHost(0));
    assertEquals(List.of(9, 10), plan.getProcessesOnHost(4));
  }

  @Test
  void rejoiningMachineSkipsPastFaultsButRepeatsJoins() {
    FaultDriver driver =
        createDriver("{at: 1s, action: kill, duration: 1s}, {at: 2s, action: join}", 0);
    nowNs = 5 * SECOND_NS;
    driver.skipPastFaults();
    runUntil(driver, 9);
    assertEquals(List.of("5 start 8 KEEP"), actions);
  }

  @Test
  void backupsAreRestoredAtTheFirstCompleteViewAfterAChange() {
    FaultDriver driver =
        createDriver(
            "{at: 1s, action: kill, target: hot_key_primary},"
                + " {at: 1s, action: kill, target: coordinator}",
            0);
    runUntil(driver, 1);
    driver.observeView(VIEW);
    assertEquals(-1, driver.getAppliedFaults().getFirst().getBackupsRestoredNs());
    driver.observeView(createView(4, false, 1));
    runUntil(driver, 3);
    driver.observeView(createView(4, true, 2));
    assertEquals(
        List.of(3 * SECOND_NS, SECOND_NS),
        driver.getAppliedFaults().stream().map(AppliedFault::getBackupsRestoredNs).toList());
  }

  @ParameterizedTest
  @EnumSource(Fault.Action.class)
  void everyCombinationStartsAndIsUndone(Fault.Action action) {
    for (Fault.Target target : Fault.Target.values()) {
      for (Fault.Scope scope : Fault.Scope.values()) {
        String fault =
            ("{at: 1s, action: %s, target: %s, scope: %s, duration: 3s, count: 2, megabits: 1,"
                    + " rate: 0.1, latency: 1ms, repeat: {every: 2s, times: 3}}")
                .formatted(ScenarioParser.formatName(action), target, scope);
        FaultDriver driver = createDriver(fault, 0);
        runUntil(driver, 20);
        assertTrue(driver.isFinished(), fault);
        assertEquals(3, driver.getAppliedFaults().size(), fault);
        assertEquals(
            action == Fault.Action.HALT,
            driver.getAppliedFaults().getFirst().getHitProcesses().isEmpty(),
            fault);
        assertEquals(ALL, running, fault);
        assertEquals(Set.of(), paused, fault);
        assertTrue(ioFaults.values().stream().allMatch(IoFaults.NONE::equals), fault);
      }
    }
  }

  @Override
  public void startProcess(int processIndex, Fault.Disk disk) {
    assertTrue(running.add(processIndex));
    recordAction("start " + processIndex + " " + disk);
  }

  @Override
  public void killProcess(int processIndex) {
    assertTrue(running.remove(processIndex));
    recordAction("kill " + processIndex);
  }

  @Override
  public void requestLeave(int processIndex) {
    assertTrue(running.remove(processIndex));
    recordAction("leave " + processIndex);
  }

  @Override
  public void setPaused(int processIndex, boolean isPaused) {
    paused.remove(processIndex);
    if (isPaused) {
      paused.add(processIndex);
    }
  }

  @Override
  public void setIoFaults(int processIndex, IoFaults faults) {
    ioFaults.put(processIndex, faults);
  }

  @Override
  public void addBusyThreads(List<Integer> processIndexes, int threadCount) {
    recordAction(threadCount + " threads at " + processIndexes);
  }

  @Override
  public void setHalted(int processIndex, int occurrenceIndex, boolean isHalted) {
    recordAction((isHalted ? "halt " : "resume ") + occurrenceIndex + " by " + processIndex);
  }

  private void recordAction(String action) {
    actions.add(nowNs / SECOND_NS + " " + action);
  }

  private List<String> getHits(String faults) {
    FaultDriver driver = createDriver(faults, 0);
    runUntil(driver, 20);
    return driver.getAppliedFaults().stream()
        .map(fault -> fault.getHitProcesses().toString())
        .toList();
  }

  private FaultDriver createDriver(String faults, long resolutionLeadNs) {
    nowNs = 0;
    running.addAll(ALL);
    Scenario scenario = TestScenarios.createWithFaults(faults);
    FaultDriver driver =
        new FaultDriver(
            scenario, new FaultPlan(scenario), this, () -> nowNs, resolutionLeadNs, _ -> {});
    driver.observeView(VIEW);
    return driver;
  }

  private void runUntil(FaultDriver driver, int second) {
    while (driver.getNextDeadlineNs() <= second * SECOND_NS) {
      nowNs = Math.max(nowNs, driver.getNextDeadlineNs());
      driver.applyDueFaults();
    }
    nowNs = second * SECOND_NS;
  }

  private static ClusterView createView(int hotKeyPrimary, boolean hasAllBackups, long epochSum) {
    return new ClusterView(
        1, hotKeyPrimary, List.of(4, 6), ALL, Set.of(0, 2, 4, 6), hasAllBackups, epochSum);
  }
}
