package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.LocalCopy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What happens to the roles of an owner whose agent cannot keep up. */
class SaturationTest {
  private static final int PARTITION_COUNT = 12;
  private static final int PARTITIONS_PER_OWNER = 4;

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

  @ParameterizedTest
  @EnumSource
  void successorOfOwnerDoesNotRelayWhileItLoadsItsReplicas(LocalCopy localCopy) {
    try (CounterCluster grid = startCluster(localCopy)) {
      SimulatedProcess owner = grid.getPrimary();
      var siblings = List.of(owner.getHost().addProcess(), owner.getHost().addProcess());
      grid.cluster.startAll();

      owner.kill();
      grid.cluster.runUntil(() -> siblings.stream().anyMatch(p -> countPrimaries(p) > 0), TIMEOUT);
      int successorIndex = countPrimaries(siblings.getFirst()) > 0 ? 0 : 1;
      SimulatedProcess other = siblings.get(1 - successorIndex);
      for (int count = 0; count < 100; count++) {
        assertTrue(other.getNode().getContext().getTransport().isRelay());
        grid.cluster.runFor(Duration.ofMillis(10));
      }
      grid.cluster.runFor(Duration.ofSeconds(8));

      // The preferred relay is the writer of a shared copy, and otherwise the owner.
      assertEquals(
          localCopy == LocalCopy.SHARED && other.getNode().getHostCopy().isHostWriter(),
          other.getNode().getContext().getTransport().isRelay());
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

  private static CounterCluster startCluster() {
    return startCluster(LocalCopy.SHARED);
  }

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
