package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.Durability;
import io.stategrid.ReadStatus;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With default settings, nothing takes effect before the primary and a backup have synced it. */
class DefaultDurabilityTest {
  private static final long SYNC_LATENCY_NS = 100_000_000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void updateWaitsForSlowSyncAndSurvivesPowerLossOfEveryHost(boolean isPrimarySlow) {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> replicas = grid.getReplicas();
      List<SimulatedProcess> slowReplicas =
          isPrimarySlow ? replicas.subList(0, 1) : replicas.subList(1, 3);
      slowReplicas.forEach(
          replica -> replica.getDisk().setLatency(SYNC_LATENCY_NS, SYNC_LATENCY_NS));
      grid.cluster.runFor(Duration.ofMillis(10));

      List<CompletableFuture<UpdateResult<Counter>>> updates =
          grid.submitIncrements(replicas.getFirst(), 1);
      grid.cluster.runFor(Duration.ofMillis(50));

      assertEquals(1, grid.executionCount);
      assertFalse(updates.getFirst().isDone());
      for (SimulatedProcess replica : replicas) {
        assertNotEquals(
            ReadStatus.PRESENT, replica.getClient().tryRead(KEY, CounterCluster.newRow()));
      }
      grid.assertAppliedInOrder(updates, 1);
      grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      slowReplicas.forEach(replica -> grid.cluster.resetDiskLatency(replica.getDisk()));
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void startWithAnotherDurabilityLeavesTheLogCompleteThroughAPowerLoss() {
    AtomicReference<Durability> durability = new AtomicReference<>(Durability.FSYNC);
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setDurability(durability.get()))) {
      SimulatedProcess process = grid.getPrimary();
      grid.assertIncrementReturns(process, 1);
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      durability.set(Durability.PROCESS_CRASH);
      process.start();
      grid.cluster.runFor(Duration.ofMillis(500));

      grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      durability.set(Durability.FSYNC);
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(1);
    }
  }
}
