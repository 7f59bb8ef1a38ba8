package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.TestMembers;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.node.CycleScheduler.CycleType;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the intervals that docs/guide/configuration.md states. */
final class TickPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 0, 250",
    "10, 1, 0, 450",
    "17, 1, 0, 720",
    "6, 4, 0, 960",
    "30, 1, 0, 1200",
    "15, 4, 0, 2400",
    "60, 4, 0, 9600",
    "60, 5, 0, 10000",
    "3, 1, 900, 900",
    "3, 1, 50000, 2000"
  })
  void automaticTickIsTheLargestTerm(
      int hostCount, int membersPerHost, long roundTripUs, long expectedUs) {
    TickPolicy policy = createPolicy(GridConfig.builder(), roundTripUs, false);
    policy.setMembers(TestMembers.createMembers(hostCount, membersPerHost));
    assertEquals(expectedUs * 1000, policy.getIntervalNs());
  }

  @ParameterizedTest
  @CsvSource({
    "16, 4, fan_out, automatic, 2560, AUTOMATIC, 1",
    "17, 4, fan_out, automatic, 2720, DIRECT, 2",
    "60, 4, fan_out, automatic, 9600, DIRECT, 2",
    "60, 2, fan_out, automatic, 4800, AUTOMATIC, 1",
    "84, 4, fan_out, automatic, 10000, AUTOMATIC, 1",
    "60, 4, fan_out, two_hop, 9600, TWO_HOP, 1",
    "60, 4, fan_out, direct, 9600, DIRECT, 1",
    "60, 4, tick_interval, 2ms, 2000, AUTOMATIC, 1",
    "60, 4, release_delay, 20ms, 5000, AUTOMATIC, 1",
    "60, 4, release_delay, 48ms, 9600, DIRECT, 2",
    "60, 4, lease_duration, 30ms, 6000, AUTOMATIC, 1"
  })
  void largeClusterSendsDirectlyIfItsTickIsLong(
      int hostCount,
      int membersPerHost,
      String setting,
      String value,
      long expectedUs,
      FanOut expectedFanOut,
      int expectedTicksPerRound) {
    TickPolicy policy = createPolicy(GridConfig.builder().set(setting, value), 0, false);
    policy.setMembers(TestMembers.createMembers(hostCount, membersPerHost));
    assertEquals(expectedUs * 1000, policy.getIntervalNs());
    assertEquals(expectedFanOut, policy.getFanOut());
    assertEquals(expectedTicksPerRound, policy.getTicksPerRound());
  }

  @Test
  void busySpinLowersTheMinimum() {
    TickPolicy policy = createPolicy(GridConfig.builder().setBusySpin(true), 0, false);
    policy.setMembers(TestMembers.createMembers(1, 1));
    assertEquals(100_000, policy.getIntervalNs());
  }

  @Test
  void memberHasTheLongestTickUntilItsAdmission() {
    assertEquals(10_000_000, createPolicy(GridConfig.builder(), 0, false).getIntervalNs());
  }

  @ParameterizedTest
  @CsvSource({
    "0, true, 250, 1000",
    "0, false, 250, 500",
    "10, true, 100, 500",
    "10, false, 100, 100"
  })
  void cyclesBetweenTicksAddNoTicks(
      long fixedTickMs, boolean isRelay, int expectedTickCount, int expectedCycleCount) {
    GridConfig.Builder builder = GridConfig.builder();
    if (fixedTickMs > 0) {
      builder.setTickInterval(Duration.ofMillis(fixedTickMs));
    }
    TickPolicy policy = createPolicy(builder, 0, isRelay);
    policy.setMembers(TestMembers.createMembers(25, 4));

    CycleScheduler scheduler = new CycleScheduler();
    int tickCount = 0;
    int cycleCount = 0;
    for (long nowNs = 0;
        nowNs < 1_000_000_000 && cycleCount <= expectedCycleCount;
        nowNs = scheduler.getDueTimeNs()) {
      CycleType type = scheduler.beginCycle(nowNs, policy.getIntervalNs());
      assertNotEquals(CycleType.EVENT, type);
      tickCount += type == CycleType.TICK ? 1 : 0;
      scheduler.scheduleNextCycle(
          nowNs, Long.MAX_VALUE, policy.getPollIntervalNs(policy.getIntervalNs(), false), true);
      cycleCount++;
    }

    assertEquals(expectedCycleCount, cycleCount);
    assertEquals(expectedTickCount, tickCount);
  }

  private static TickPolicy createPolicy(
      GridConfig.Builder builder, long roundTripUs, boolean isRelay) {
    MemberContext context =
        TestContexts.createContext(
            builder,
            () -> 0,
            Map.of("getRoundTripNs", _ -> roundTripUs * 1000, "isRelay", _ -> isRelay));
    return new TickPolicy(context.getConfig(), context.getTransport(), Capacities.STANDARD);
  }
}
