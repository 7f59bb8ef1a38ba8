package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.opentest4j.AssertionFailedError;

/** A slow host harms only its own processes (I21). Five hosts; durations are in simulated time. */
class SlowHostTest {
  private static final long MAX_LATENCY_NS = 500_000_000;

  enum Fault {
    LOSS("lose at least"),
    BANDWIDTH("its links"),
    DELAY("delay packets"),
    DISK("delays saves");

    private final String expectedReason;

    Fault(String expectedReason) {
      this.expectedReason = expectedReason;
    }
  }

  @CartesianTest
  void slowHostLosesItsRolesBeforeOthersWaitHalfASecond(
      @CartesianTest.Enum Fault fault,
      @CartesianTest.Values(booleans = {false, true}) boolean isCoordinator) {
    try (CounterCluster grid = startCluster()) {
      long coordinatorId = grid.getPrimary().getClusterStatus().coordinatorMemberId();
      List<SimulatedProcess> others = new ArrayList<>(grid.cluster.getProcesses());
      SimulatedProcess slow =
          others.stream()
              .filter(each -> (each.getNode().getMemberId() == coordinatorId) == isCoordinator)
              .findFirst()
              .orElseThrow();
      others.remove(slow);
      injectFault(grid, fault, slow);

      long latencyNs = measureMaxLatencyNs(grid, others);

      assertTrue(latencyNs < MAX_LATENCY_NS, "latencyNs=" + latencyNs);
      assertFalse(listPrimaryIds(others.getFirst()).contains(slow.getNode().getMemberId()));
      assertFalse(grid.getVoters().contains(slow));
      for (SimulatedProcess process : others) {
        assertEquals(List.of(), listVerdicts(process));
        long delayNs = process.getNode().getStatistics().releaseDelayNs();
        assertTrue(delayNs < 15_000_000, "releaseDelayNs=" + delayNs);
      }
      String verdict = listVerdicts(slow).getFirst();
      assertTrue(verdict.startsWith("host " + slow.getHostName() + " is slow"), verdict);
      assertTrue(verdict.contains(fault.expectedReason), verdict);
    }
  }

  /** About one seed in 16 misses the bound, and the first one ends the test. */
  @Test
  @ExpectedToFail(
      value = "The symptom's report crosses the narrow link, and the successor then awaits a lease",
      withExceptions = AssertionFailedError.class)
  void linkThatIsNarrowInBothDirectionsDelaysOthersByUnderHalfASecond() {
    for (int seed = 1; seed <= 100; seed++) {
      try (CounterCluster grid = startThreeHosts(seed, 6, Duration.ofMillis(2))) {
        List<SimulatedProcess> others = new ArrayList<>(grid.cluster.getProcesses());
        SimulatedHost slow = others.remove(seed % others.size()).getHost();
        grid.cluster
            .getNetwork()
            .limitBandwidth(packet -> packet.crossesBoundaryOf(slow), 2_000_000);

        long latencyNs = measureMaxLatencyNs(grid, others);

        assertTrue(latencyNs < MAX_LATENCY_NS, "seed=" + seed + " latencyNs=" + latencyNs);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "601: stalls need 2 s for a verdict, and the host's primaries fall behind until then",
      withExceptions = AssertionFailedError.class)
  void stallingPrimaryOfLongRowsDelaysOthersByUnderHalfASecond() {
    try (CounterCluster grid = startCluster()) {
      grid.getPrimary().setCycleDelayNs(50_000_000);

      long latencyNs = measureMaxLatencyOfLongRowsNs(grid);

      assertTrue(latencyNs < MAX_LATENCY_NS, "latencyNs=" + latencyNs);
    }
  }

  @Test
  @ExpectedToFail(
      value = "601: the successor fetches uncommitted entries over the lossy link for up to 500 ms",
      withExceptions = AssertionFailedError.class)
  void linkThatLosesLongPacketsDelaysOthersByUnderHalfASecond() {
    try (CounterCluster grid = startCluster()) {
      SimulatedHost slow = grid.getPrimary().getHost();
      SimulatedNetwork network = grid.cluster.getNetwork();
      // The old primary's fence reply arrives before the other backup's.
      network.delayPackets(
          packet -> packet.isRemote() && !packet.crossesBoundaryOf(slow), 3_000_000);
      network.dropPackets(packet ->
          packet.isRemote() && packet.source().getHost().equals(slow) && packet.length() > 1_500);

      long latencyNs = measureMaxLatencyOfLongRowsNs(grid);

      assertTrue(latencyNs < MAX_LATENCY_NS, "latencyNs=" + latencyNs);
    }
  }

  /** Some seeds miss the bound, and the first one ends the test. */
  @Test
  @ExpectedToFail(
      value = "N146: idle traffic fills the link's queue, and no sender slows down",
      withExceptions = AssertionFailedError.class)
  void voterRestartsQuicklyBesideNarrowLinkWithLongQueue() {
    for (int seed = 1; seed <= 60; seed++) {
      try (CounterCluster grid = startThreeHosts(seed, 60, Duration.ofMillis(1))) {
        SimulatedProcess slow = grid.cluster.getProcesses().getLast();
        SimulatedProcess restarted = grid.cluster.getProcesses().getFirst();
        List<Predicate<Packet>> directions =
            List.of(packet -> slow.equals(packet.target()), packet -> slow.equals(packet.source()));
        for (Predicate<Packet> direction : directions) {
          grid.cluster
              .getNetwork()
              .limitBandwidth(direction.and(Packet::isRemote), 1_000_000, 560_000_000);
        }
        grid.cluster.runFor(Duration.ofSeconds(3));

        restarted.kill();
        restarted.start();

        assertTrue(
            grid.cluster.getScheduler().runUntil(restarted::isReady, 5_000_000_000L),
            "seed=" + seed);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "DISK"})
  void uniformlySlowClusterHasNoSlowHost(Fault fault) {
    try (CounterCluster grid = startCluster()) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      List<Long> primaryIds = listPrimaryIds(all.getFirst());
      all.forEach(process -> injectFault(grid, fault, process));

      measureMaxLatencyNs(grid, all);

      all.forEach(process -> assertEquals(List.of(), listVerdicts(process)));
      assertEquals(primaryIds, listPrimaryIds(all.getFirst()));
    }
  }

  /** The filter passes lease renewals and the probes of the links, so only the entry is lost. */
  @Test
  void primaryThatCommitsNothingIsReplaced() {
    try (CounterCluster grid = startCluster()) {
      SimulatedProcess stalled = grid.getPrimary();
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.cluster
          .getNetwork()
          .dropPackets(packet ->
              packet.source().equals(stalled) && packet.length() > 700 && packet.length() < 1_400);
      grid.submitWrite(caller, 2, new CounterCluster.Counter(0, "x".repeat(800)));

      grid.cluster.runUntil(() -> !grid.getPrimary().equals(stalled), Duration.ofSeconds(3));

      grid.assertIncrementReturns(caller, 1);
      String verdict = listVerdicts(stalled).getFirst();
      assertTrue(verdict.contains("has committed nothing"), verdict);
    }
  }

  /** Its ticks are punctual and its shortest delay is normal, so only the frames' ages show it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostWhosePacketsAreOftenLateLosesItsPrimaries(boolean isInbound) {
    try (CounterCluster grid = startCluster()) {
      SimulatedProcess slow = grid.getPrimary();
      Scheduler scheduler = grid.cluster.getScheduler();
      grid.cluster
          .getNetwork()
          .delayPackets(
              packet ->
                  packet.isRemote()
                      && slow.equals(isInbound ? packet.target() : packet.source())
                      && scheduler.getNowNs() % 100_000_000 < 45_000_000,
              50_000_000);

      grid.cluster.runFor(Duration.ofSeconds(4));

      assertTrue(listVerdicts(slow).getFirst().contains("it stalls"), listVerdicts(slow)::toString);
      assertFalse(listPrimaryIds(slow).contains(slow.getNode().getMemberId()));
    }
  }

  @Test
  void stallingHostDividesItsPrimariesBetweenItsBackups() {
    try (CounterCluster grid = startCluster()) {
      SimulatedProcess slow = grid.getPrimary();

      injectStalls(grid, List.of(slow));

      assertTrue(listVerdicts(slow).getFirst().contains("it stalls"));
      List<Long> primaryIds = listPrimaryIds(slow);
      assertEquals(
          List.of(0, 2, 2, 3, 3),
          grid.cluster.getProcesses().stream()
              .map(each -> Collections.frequency(primaryIds, each.getNode().getMemberId()))
              .sorted()
              .toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"13, 1", "13, 5", "4, 5"})
  void stallsMoveNothingWhileAllHostsAreSaturated(long cycleDelayMs, int stallingCount) {
    try (CounterCluster grid = startCluster()) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      List<Long> primaryIds = listPrimaryIds(all.getFirst());
      all.forEach(process -> process.setCycleDelayNs(cycleDelayMs * 1_000_000));

      injectStalls(grid, all.subList(0, stallingCount));

      all.forEach(process -> assertEquals(List.of(), listVerdicts(process)));
      assertEquals(primaryIds, listPrimaryIds(all.getFirst()));
    }
  }

  /** The release delay hides cycles of 4 ms, so the other hosts can take the roles. */
  @Test
  void onlyStallingHostLosesItsPrimariesWhileAllHostsAreBusy() {
    try (CounterCluster grid = startCluster()) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      long slowId = all.getFirst().getNode().getMemberId();
      List<Long> oldIds = listPrimaryIds(all.getFirst());
      all.forEach(process -> process.setCycleDelayNs(4_000_000));

      injectStalls(grid, all.subList(0, 1));

      all.stream().skip(1).forEach(process -> assertEquals(List.of(), listVerdicts(process)));
      List<Long> newIds = listPrimaryIds(all.getFirst());
      for (int index = 0; index < oldIds.size(); index++) {
        assertEquals(oldIds.get(index) != slowId, oldIds.get(index).equals(newIds.get(index)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {90, 100, 150, 300})
  void updatesApplyWhileEveryLinkIsSlowerThanTheUsualLease(long delayMs) {
    try (CounterCluster grid =
        new CounterCluster(1, 4, builder -> builder.setLeaseDuration(null))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.cluster.getNetwork().delayPackets(Packet::isRemote, delayMs * 1_000_000);
      grid.cluster.runFor(Duration.ofSeconds(3));

      for (int value = 1; value <= 10; value++) {
        long startNs = grid.cluster.getScheduler().getNowNs();
        grid.assertIncrementReturns(caller, value);
        long elapsedMs = (grid.cluster.getScheduler().getNowNs() - startNs) / 1_000_000;
        assertTrue(elapsedMs < 8 * delayMs, "elapsedMs=" + elapsedMs);
      }
    }
  }

  /** Pauses each of {@code targets} for 40 ms at random times, five times a second for 7 s. */
  private static void injectStalls(CounterCluster grid, List<SimulatedProcess> targets) {
    RandomGenerator random = grid.cluster.splitRandom();
    for (int index = 0; index < 35; index++) {
      for (SimulatedProcess target : targets) {
        grid.cluster
            .getScheduler()
            .schedule(random.nextLong(150_000_000), () -> target.pause(40_000_000));
      }
      grid.cluster.runFor(Duration.ofMillis(200));
    }
  }

  private static CounterCluster startThreeHosts(long seed, int partitionCount, Duration tick) {
    CounterCluster grid =
        new CounterCluster(
            seed,
            3,
            builder ->
                builder
                    .setPartitionCount(partitionCount)
                    .setTickInterval(tick)
                    .setReleaseDelay(null));
    grid.cluster.runFor(Duration.ofSeconds(1));
    return grid;
  }

  /** The lease outlasts the sudden delay, so that no failure detection moves a primary. */
  private static CounterCluster startCluster() {
    CounterCluster grid =
        new CounterCluster(
            1,
            5,
            builder ->
                builder
                    .setPartitionCount(10)
                    .setTickInterval(Duration.ofMillis(2))
                    .setLeaseDuration(Duration.ofMillis(150))
                    .setReleaseDelay(null));
    grid.cluster.runFor(Duration.ofSeconds(1));
    return grid;
  }

  private static void injectFault(CounterCluster grid, Fault fault, SimulatedProcess target) {
    SimulatedNetwork network = grid.cluster.getNetwork();
    RandomGenerator random = grid.cluster.splitRandom();
    Predicate<Packet> isSent = packet -> packet.isRemote() && packet.source().equals(target);
    switch (fault) {
      case LOSS -> network.dropPackets(isSent.and(_ -> random.nextDouble() < 0.3));
      case BANDWIDTH -> network.limitBandwidth(isSent, 4_000_000);
      case DELAY -> network.delayPackets(isSent, 50_000_000);
      case DISK -> target.getDisk().setLatency(400_000_000, 400_000_001);
    }
  }

  /** Submits 1,000 writes a second for 2 s, all of which must apply. */
  private static long measureMaxLatencyNs(CounterCluster grid, List<SimulatedProcess> callers) {
    return measureMaxLatencyNs(grid, callers, 2_000, index -> index % 97, 100);
  }

  /** Submits 1,000 writes of up to 9 KB in 1 s to the counter's primary, from all other hosts. */
  private static long measureMaxLatencyOfLongRowsNs(CounterCluster grid) {
    List<SimulatedProcess> callers = new ArrayList<>(grid.cluster.getProcesses());
    callers.remove(grid.getPrimary());
    return measureMaxLatencyNs(grid, callers, 1_000, _ -> CounterCluster.KEY, 3_000);
  }

  private static long measureMaxLatencyNs(
      CounterCluster grid,
      List<SimulatedProcess> callers,
      int writeCount,
      IntToLongFunction routingKeyByIndex,
      int repeatCount) {
    Scheduler scheduler = grid.cluster.getScheduler();
    List<CompletableFuture<Long>> latenciesNs = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      Row<CounterCluster.Counter> row = CounterCluster.newRow();
      row.set(new CounterCluster.Counter(index, Long.toString(index).repeat(repeatCount)));
      long startNs = scheduler.getNowNs();
      latenciesNs.add(
          callers
              .get(index % callers.size())
              .getClient()
              .writeAsync(routingKeyByIndex.applyAsLong(index), row)
              .thenApply(result -> {
                assertEquals(Outcome.APPLIED, result.outcome());
                return scheduler.getNowNs() - startNs;
              }));
      grid.cluster.runFor(Duration.ofMillis(1));
    }
    grid.cluster.runUntil(
        () -> latenciesNs.stream().allMatch(CompletableFuture::isDone), CounterCluster.TIMEOUT);
    return latenciesNs.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
  }

  private static List<Long> listPrimaryIds(SimulatedProcess observer) {
    return observer.getClusterStatus().partitions().stream()
        .map(PartitionInfo::primaryMemberId)
        .toList();
  }

  private static List<String> listVerdicts(SimulatedProcess process) {
    return process.getNode().getStatistics().problems().stream()
        .filter(problem -> problem.kind() == MemberProblem.Kind.HOST_SLOW)
        .map(MemberProblem::message)
        .toList();
  }
}
