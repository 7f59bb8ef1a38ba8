package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.Row;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that still answers heartbeats, but whose link or disk cannot do an owner's work. */
class DegradedHostTest {
  enum LinkFault {
    RISING_DELAY,
    LOSS_OF_FRAGMENTS,
    SMALL_MTU
  }

  @ParameterizedTest
  @EnumSource
  void rolesLeaveHostWithDegradedLinkAndReturnAfterItsRepair(LinkFault fault) {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess degraded = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      boolean[] isRepaired = {false};
      degradeLinks(
          grid, fault, packet -> !isRepaired[0] && packet.crossesBoundaryOf(degraded.getHost()));
      grid.cluster.runFor(Duration.ofSeconds(4));

      for (int value = 1; value <= 15; value++) {
        assertFalse(grid.getReplicas().contains(degraded));
        grid.assertIncrementReturns(caller, value);
        grid.cluster.runFor(Duration.ofSeconds(1));
      }

      isRepaired[0] = true;
      grid.cluster.runFor(Duration.ofSeconds(13));
      assertTrue(
          caller.getClusterStatus().partitions().stream()
              .anyMatch(
                  partition -> partition.primaryMemberId() == degraded.getNode().getMemberId()));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSS_OF_FRAGMENTS", "SMALL_MTU"})
  void longUpdatesBypassForwarderWithDegradedLink(LinkFault fault) {
    try (CounterCluster grid =
        new CounterCluster(1, 9, builder -> builder.setFanOut(FanOut.TWO_HOP))) {
      SimulatedProcess degraded = grid.getNonReplicas().getFirst();
      List<SimulatedProcess> callers =
          grid.cluster.getProcesses().stream()
              .filter(process -> !process.equals(degraded))
              .toList();
      degradeLinks(grid, fault, packet -> packet.crossesBoundaryOf(degraded.getHost()));
      grid.cluster.runFor(Duration.ofSeconds(4));

      for (int routingKey = 0; routingKey < 30; routingKey++) {
        for (SimulatedProcess caller : callers) {
          assertLongWriteApplies(grid, caller, routingKey);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longUpdatesBypassSingleLinkWithSmallMtu(boolean isCallerBackup) {
    try (CounterCluster grid = new CounterCluster(5)) {
      SimulatedProcess caller =
          (isCallerBackup ? grid.getReplicas() : grid.getNonReplicas()).getLast();
      List<SimulatedProcess> ends = List.of(grid.getPrimary(), caller);
      degradeLinks(
          grid,
          LinkFault.SMALL_MTU,
          packet -> ends.containsAll(List.of(packet.source(), packet.target())));

      for (int count = 0; count < 30; count++) {
        assertLongWriteApplies(grid, caller, CounterCluster.KEY);
        grid.cluster.runFor(Duration.ofMillis(250));
      }
      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void nothingMovesWhenEveryLinkDropsLongPackets() {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      var partitions = grid.getPrimary().getClusterStatus().partitions();

      degradeLinks(grid, LinkFault.SMALL_MTU, Packet::isRemote);
      grid.cluster.runFor(Duration.ofSeconds(10));

      assertEquals(partitions, grid.getPrimary().getClusterStatus().partitions());
      assertTrue(
          grid.getPrimary().getNode().getStatistics().problems().stream()
              .anyMatch(problem -> problem.kind() == MemberProblem.Kind.NETWORK_TOO_SLOW));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 60_000})
  void slowDiskDelaysUpdatesOnlyUntilItsRolesHaveMoved(int latencyMs) {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess caller = grid.getReplicas().getLast();
      long latencyNs = Duration.ofMillis(latencyMs).toNanos();
      grid.getPrimary().getDisk().setLatency(latencyNs, latencyNs + 1);

      assertIncrementWithin(grid, caller, 1, Duration.ofMillis(600));
      for (int value = 2; value < 300; value++) {
        assertIncrementWithin(grid, caller, value, Duration.ofMillis(100));
        grid.cluster.runFor(Duration.ofMillis(50));
      }
    }
  }

  @Test
  void nothingMovesWhenEveryDiskIsSlow() {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess primary = grid.getPrimary();
      List<?> partitions = primary.getClusterStatus().partitions();
      grid.cluster
          .getProcesses()
          .forEach(process -> process.getDisk().setLatency(200_000_000, 220_000_000));

      for (int value = 1; value < 20; value++) {
        grid.assertIncrementReturns(primary, value);
      }

      assertEquals(partitions, primary.getClusterStatus().partitions());
    }
  }

  @Test
  void disksThatAreSlowInTurnKeepTheirVotesAndSurviveCrash() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      RandomGenerator random = grid.cluster.splitRandom();
      int value = 1;
      for (; value < 25; value++) {
        for (SimulatedProcess process : grid.cluster.getProcesses()) {
          long latencyNs = random.nextLong(200_000_000, 700_000_000);
          process.getDisk().setLatency(latencyNs, latencyNs + 1);
        }
        grid.assertIncrementReturns(grid.getPrimary(), value);
        assertEquals(3, grid.getVoters().size());
      }
      SimulatedProcess survivor = grid.getReplicas().getLast();

      grid.getPrimary().kill();
      grid.cluster.runFor(Duration.ofSeconds(20));

      grid.assertIncrementReturns(survivor, value);
    }
  }

  private static void assertLongWriteApplies(
      CounterCluster grid, SimulatedProcess caller, long routingKey) {
    Row<CounterCluster.Counter> row = CounterCluster.newRow();
    row.set(new CounterCluster.Counter(1, "x".repeat(3_000)));
    var future = caller.getClient().writeAsync(routingKey, row);
    grid.cluster.runUntil(future::isDone, Duration.ofSeconds(1));
    assertEquals(Outcome.APPLIED, future.join().outcome());
  }

  private static void assertIncrementWithin(
      CounterCluster grid, SimulatedProcess caller, long expected, Duration timeout) {
    long startNs = grid.cluster.getScheduler().getNowNs();
    grid.assertIncrementReturns(caller, expected);
    long latencyNs = grid.cluster.getScheduler().getNowNs() - startNs;
    assertTrue(latencyNs < timeout.toNanos(), "value=" + expected + ", latencyNs=" + latencyNs);
  }

  private static void degradeLinks(
      CounterCluster grid, LinkFault fault, Predicate<Packet> isAffected) {
    SimulatedNetwork network = grid.cluster.getNetwork();
    RandomGenerator random = grid.cluster.splitRandom();
    switch (fault) {
      case RISING_DELAY -> {
        for (int step = 0; step < 110; step++) {
          network.delayPackets(isAffected, 1_000_000);
          grid.cluster.runFor(Duration.ofMillis(10));
        }
      }
      case LOSS_OF_FRAGMENTS ->
          network.dropPackets(
              isAffected.and(packet ->
                  random.nextDouble() > Math.pow(0.8, Math.ceilDiv(packet.length(), 1_500))));
      case SMALL_MTU -> network.dropPackets(isAffected.and(packet -> packet.length() > 1_500));
    }
  }
}
