package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The agents run on events. The tick is 10 ms and a member without a role sleeps for longer, so one
 * lost wake-up exceeds the limits of these tests.
 */
class WakeUpTest {
  private static final long MAX_UPDATE_LATENCY_NS = 5_000_000;

  @ParameterizedTest
  @EnumSource
  void updateOfEveryProcessWaitsForNoTick(Durability durability) {
    assertNoUpdateWaitsForTick(3, durability);
  }

  @Test
  void updateWaitsForNoTickInLargerCluster() {
    for (Durability durability : Durability.values()) {
      assertNoUpdateWaitsForTick(4, durability);
    }
  }

  private static void assertNoUpdateWaitsForTick(int hostCount, Durability durability) {
    try (CounterCluster grid = startCluster(hostCount, "10ms", durability)) {
      int value = 0;
      for (SimulatedProcess caller : grid.cluster.getProcesses()) {
        for (int round = 0; round < 3; round++) {
          grid.cluster.runFor(Duration.ofMillis(103));
          long startNs = grid.cluster.getScheduler().getNowNs();
          grid.assertIncrementReturns(caller, ++value);
          long latencyNs = grid.cluster.getScheduler().getNowNs() - startNs;
          assertTrue(latencyNs < MAX_UPDATE_LATENCY_NS, caller + " had latencyNs=" + latencyNs);
        }
      }
    }
  }

  @Test
  void frameOfUpdateReachesItsCallersCopyBeforeTheTick() {
    try (CounterCluster grid = startCluster(3, "10ms", Durability.PROCESS_CRASH)) {
      int value = 0;
      for (SimulatedProcess caller : grid.cluster.getProcesses()) {
        grid.cluster.runFor(Duration.ofMillis(103));
        grid.assertIncrementReturns(caller, ++value);
        grid.cluster.runFor(Duration.ofMillis(1));
        Row<CounterCluster.Counter> row = CounterCluster.newRow();
        assertEquals(
            ReadStatus.PRESENT,
            caller.getClient().tryRead(CounterCluster.KEY, row),
            caller.toString());
        assertEquals(value, row.get().value());
      }
    }
  }

  @Test
  void memberWithoutRoleRunsOnlyForItsHeartbeats() {
    try (CounterCluster grid = startCluster(3, "1ms", Durability.FSYNC)) {
      List<SimulatedProcess> processes = grid.cluster.getProcesses();
      long[] startCounts = processes.stream().mapToLong(WakeUpTest::getCycleCount).toArray();
      grid.cluster.runFor(Duration.ofSeconds(10));

      long sleepingCount =
          IntStream.range(0, startCounts.length)
              .filter(index -> getCycleCount(processes.get(index)) - startCounts[index] < 700)
              .count();
      assertTrue(sleepingCount >= 2, "sleepingCount=" + sleepingCount);
      for (SimulatedProcess process : processes) {
        assertEquals(0, CounterCluster.getStatistic(process, "cluster_members_marked_down"));
        assertEquals(0, CounterCluster.getStatistic(process, "saturated_windows"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"25ms", "adaptive"})
  void idleClusterWithLongTickDoesNotWakeForEachHeartbeat(String releaseDelay) {
    try (CounterCluster grid =
        new CounterCluster(
            1,
            3,
            config -> config.set("tick_interval", "5ms").set("release_delay", releaseDelay))) {
      grid.addVoterProcesses();
      grid.cluster.runFor(Duration.ofSeconds(3));
      List<SimulatedProcess> processes = grid.cluster.getProcesses();
      long startCount = processes.stream().mapToLong(WakeUpTest::getCycleCount).sum();

      grid.cluster.runFor(Duration.ofSeconds(1));

      long cycleCount = processes.stream().mapToLong(WakeUpTest::getCycleCount).sum() - startCount;
      assertTrue(cycleCount <= 2 * 200L * processes.size(), "cycleCount=" + cycleCount);
      grid.assertIncrementReturns(processes.getLast(), 1);
    }
  }

  private static long getCycleCount(SimulatedProcess process) {
    return process.getTraffic(TrafficMetric.DUTY_CYCLES);
  }

  /** Starts hosts that each have an owner and {@code hostCount} further processes. */
  private static CounterCluster startCluster(int hostCount, String tick, Durability durability) {
    CounterCluster grid =
        new CounterCluster(
            1,
            hostCount,
            config ->
                config
                    .set("tick_interval", tick)
                    .set("release_delay", "0")
                    .set("max_staleness", "5ms")
                    .setDurability(durability));
    for (int count = 0; count < hostCount; count++) {
      grid.addVoterProcesses();
    }
    grid.cluster.runFor(Duration.ofSeconds(3));
    return grid;
  }
}
