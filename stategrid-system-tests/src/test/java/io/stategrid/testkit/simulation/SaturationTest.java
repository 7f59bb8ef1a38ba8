package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.LocalCopy;
import io.stategrid.ReadStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** What happens to the roles of an owner whose agent cannot keep up. */
class SaturationTest {
  private static final int PARTITION_COUNT = 12;
  private static final int PARTITIONS_PER_OWNER = 4;

  @Test
  void slowOwnerGivesUpPrimaryAndRelayRolesUntilItRecovers() {
    try (CounterCluster grid = startCluster(LocalCopy.PRIVATE)) {
      List<SimulatedProcess> siblings = grid.addVoterProcesses();
      SimulatedProcess owner = grid.getPrimary();
      SimulatedProcess sibling = siblings.get(grid.cluster.getHosts().indexOf(owner.getHost()));
      long siblingTakeoverCount = getStatistic(sibling, "transport_relay_takeovers");

      owner.setCycleDelayNs(2_000_000);
      grid.cluster.runUntil(() -> countPrimaries(owner) == 0, Duration.ofSeconds(3));
      grid.assertIncrementReturns(sibling, 1);
      assertEquals(siblingTakeoverCount + 1, getStatistic(sibling, "transport_relay_takeovers"));
      long ownerTakeoverCount = getStatistic(owner, "transport_relay_takeovers");

      owner.setCycleDelayNs(0);
      grid.cluster.runFor(Duration.ofSeconds(5));
      assertEquals(ownerTakeoverCount, getStatistic(owner, "transport_relay_takeovers"));
      assertEquals(0, countPrimaries(owner));
      grid.cluster.runUntil(() -> countPrimaries(owner) == PARTITIONS_PER_OWNER, TIMEOUT);
      assertEquals(ownerTakeoverCount + 1, getStatistic(owner, "transport_relay_takeovers"));
      grid.assertIncrementReturns(sibling, 2);
      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        assertEquals(0, getStatistic(process, "cluster_failovers"));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "N40: the backups cannot tell a pause that outlasts the lease from a crash",
      withExceptions = AssertionFailedError.class)
  void garbageCollectionOf100MsCausesNoFailover() {
    try (CounterCluster grid = startCluster()) {
      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        process.pause(100_000_000);
        grid.cluster.runFor(Duration.ofSeconds(5));
      }

      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        assertEquals(0, getStatistic(process, "cluster_failovers"));
      }
    }
  }

  @Test
  void expensiveProcessorGetsItsOwnerToItself() {
    try (CounterCluster grid = startCluster()) {
      SimulatedProcess owner = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      SimulatedThread agent = owner.getThreads().getFirst();
      grid.executionHook = () -> agent.interruptAfter(1, () -> agent.pause(3_000_000));

      var futures = new ArrayList<>(grid.submitIncrements(caller, 1));
      while (futures.size() < 1_000) {
        grid.cluster.runFor(Duration.ofMillis(3));
        futures.addAll(grid.submitIncrements(caller, 1));
      }

      grid.assertAppliedInOrder(futures, 1);
      assertEquals(owner, grid.getPrimary());
      assertEquals(1, countPrimaries(owner));
    }
  }

  @Test
  void backlogOfRequestsMakesNoCopyStale() {
    try (CounterCluster grid =
        new CounterCluster(
            1,
            4,
            config ->
                config
                    .setTickInterval(Duration.ofMillis(4))
                    .setReleaseDelay(Duration.ofMillis(6)))) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      SimulatedThread agent = grid.getPrimary().getThreads().getFirst();
      grid.assertIncrementReturns(reader, 1);
      grid.executionHook = () -> agent.interruptAfter(1, () -> agent.pause(100_000));

      var futures = grid.submitIncrements(grid.getReplicas().getLast(), 200);
      int staleCount = 0;
      while (!futures.getLast().isDone()) {
        grid.cluster.runFor(Duration.ofNanos(100_000));
        ReadStatus status =
            reader.getNode().getLocalReads().tryRead(CounterCluster.KEY, CounterCluster.newRow());
        staleCount += status == ReadStatus.STALE ? 1 : 0;
      }

      assertEquals(0, staleCount);
      grid.assertAppliedInOrder(futures, 2);
    }
  }

  @Test
  void shortSlowdownMovesNothing() {
    try (CounterCluster grid = startCluster()) {
      SimulatedProcess owner = grid.getPrimary();

      owner.setCycleDelayNs(2_000_000);
      grid.cluster.runFor(Duration.ofMillis(500));
      owner.setCycleDelayNs(0);
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(PARTITIONS_PER_OWNER, countPrimaries(owner));
    }
  }

  @Test
  void slowdownOfAllOwnersMovesNothing() {
    try (CounterCluster grid = startCluster()) {
      grid.cluster.getProcesses().forEach(process -> process.setCycleDelayNs(2_000_000));
      grid.cluster.runFor(Duration.ofSeconds(3));

      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        assertTrue(getStatistic(process, "saturated_windows") > 0);
        assertEquals(PARTITIONS_PER_OWNER, countPrimaries(process));
      }
    }
  }

  @Test
  void successorOfOwnerDoesNotRelayWhileItLoadsItsReplicas() {
    try (CounterCluster grid = startCluster(LocalCopy.PRIVATE)) {
      SimulatedProcess owner = grid.getPrimary();
      var siblings = List.of(owner.getHost().addProcess(), owner.getHost().addProcess());
      grid.cluster.startAll();

      owner.kill();
      grid.cluster.runUntil(() -> siblings.stream().anyMatch(p -> countPrimaries(p) > 0), TIMEOUT);
      int successorIndex = countPrimaries(siblings.getFirst()) > 0 ? 0 : 1;
      SimulatedProcess other = siblings.get(1 - successorIndex);
      long earlyPacketCount = countPacketsInOneSecond(grid, other);
      grid.cluster.runFor(Duration.ofSeconds(8));

      assertTrue(earlyPacketCount > 3 * countPacketsInOneSecond(grid, other));
      grid.assertIncrementReturns(other, 1);
    }
  }

  @Test
  void leavingOwnerDividesItsPartitionsBetweenItsBackups() {
    try (CounterCluster grid = startCluster()) {
      grid.addVoterProcesses();
      List<SimulatedProcess> owners = grid.getReplicas();

      owners.getFirst().leave();
      grid.cluster.runUntil(
          () ->
              countPrimaries(owners.get(1)) + countPrimaries(owners.get(2)) >= PARTITION_COUNT - 1,
          TIMEOUT);

      assertEquals(
          PARTITION_COUNT / 2,
          Math.max(countPrimaries(owners.get(1)), countPrimaries(owners.get(2))));
    }
  }

  private static long countPacketsInOneSecond(CounterCluster grid, SimulatedProcess process) {
    long startCount = getStatistic(process, "transport_packets_received");
    grid.cluster.runFor(Duration.ofSeconds(1));
    return getStatistic(process, "transport_packets_received") - startCount;
  }

  private static CounterCluster startCluster() {
    return startCluster(LocalCopy.SHARED);
  }

  /** Only an owner with a private copy is the preferred relay of its host. */
  private static CounterCluster startCluster(LocalCopy localCopy) {
    return new CounterCluster(
        1, 3, config -> config.setPartitionCount(PARTITION_COUNT).setLocalCopy(localCopy));
  }

  private static long countPrimaries(SimulatedProcess process) {
    long memberId = process.getNode().getMemberId();
    return process.getClusterStatus().partitions().stream()
        .filter(partition -> partition.primaryMemberId() == memberId)
        .count();
  }
}
