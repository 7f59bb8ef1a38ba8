package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A member that returns continues from the replicas that it has. */
class ReplicaRetentionTest {
  /** The longer pause also expires the member. */
  @CartesianTest
  void pausedOwnerLoadsNoSnapshot(@Values(ints = {1, 7}) int pauseSeconds) {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(12))) {
      SimulatedProcess owner = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      grid.assertIncrementReturns(caller, 1);
      grid.cluster.runFor(Duration.ofSeconds(2));

      Duration pause = Duration.ofSeconds(pauseSeconds);
      owner.pause(pause.toNanos());
      long checkpointCount = getStatistic(owner, "storage_checkpoints");
      grid.assertIncrementReturns(caller, 2);
      grid.cluster.runFor(pause.plusSeconds(1));

      assertTrue(grid.cluster.isHealthy(), grid.cluster.findHealthProblem());
      assertEquals(checkpointCount, getStatistic(owner, "storage_checkpoints"));
    }
  }

  @Test
  void pausedOwnerIsBackupAgainWhileItsReplacementLoads() {
    try (CounterCluster grid = new CounterCluster(1, 7, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.overflowLogTail(caller);
      grid.getNonReplicas()
          .forEach(process -> CounterCluster.dropMessages(process, MessageType.FETCH_CHUNK));
      SimulatedProcess backup = grid.getReplicas().getLast();

      backup.pause(Duration.ofSeconds(1).toNanos());
      grid.cluster.runFor(Duration.ofMillis(1500));

      assertTrue(grid.getReplicas().contains(backup));
      assertEquals(0, getStatistic(backup, "replica_snapshots"));
    }
  }

  @CartesianTest
  void replacedPrimaryDropsOnlyItsConflictingEntries(
      @Values(booleans = {false, true}) boolean isRestarted) {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      SimulatedProcess lostCaller = primary.getHost().addProcess();
      grid.cluster.startAll();
      grid.overflowLogTail(caller);
      grid.cluster.runFor(Duration.ofSeconds(2));
      SimulatedNetwork.Rule isolation =
          grid.cluster
              .getNetwork()
              .dropPackets(packet ->
                  packet.source().getHost().equals(primary.getHost())
                      != packet.target().getHost().equals(primary.getHost()));
      int executionCount = grid.executionCount;
      // The rows up to 149 exist, and need several chunks.
      IntStream.range(120, 160)
          .forEach(key -> grid.submitWrite(lostCaller, key, new Counter(-1, "")));
      var _ = grid.submitIncrements(lostCaller, 3);
      grid.cluster.runUntil(() -> grid.executionCount == executionCount + 3, TIMEOUT);
      lostCaller.kill();
      grid.submitWrite(caller, 121, new Counter(7, ""));
      grid.submitWrite(caller, 2, new Counter(8, ""));
      grid.assertIncrementReturns(caller, 2);

      if (isRestarted) {
        primary.kill();
      }
      isolation.remove();
      grid.cluster.startAll();
      grid.cluster.runUntil(() -> grid.getPrimary().equals(primary), TIMEOUT);
      grid.cluster.awaitHealth();

      assertEquals(0, getStatistic(primary, "replica_snapshots"));
      assertEquals(1, getStatistic(primary, "replica_patches"));
      grid.assertIncrementReturns(caller, 3);
      SimulatedProcess reader = caller.getHost().addProcess();
      grid.cluster.startAll(); // Its copy is a snapshot of the patched replica.
      Map<Integer, Long> changedValues = Map.of(121, 7L, 2, 8L);
      for (int key = 2; key < 160; key++) {
        Row<Counter> row = CounterCluster.COUNTERS.newRow().setKey(key);
        ReadStatus status = reader.getClient().tryRead(CounterCluster.KEY, row);
        assertEquals(key < 150 ? ReadStatus.PRESENT : ReadStatus.ABSENT, status, "key=" + key);
        assertEquals(changedValues.getOrDefault(key, 0L), row.get().value(), "key=" + key);
      }
    }
  }

  @Test
  void ownerThatLeavesWithoutReplacementKeepsItsFiles() {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(12))) {
      SimulatedProcess owner = grid.getPrimary();
      grid.overflowLogTail(owner);

      owner.leave();
      grid.cluster.runUntil(() -> !owner.isRunning(), TIMEOUT);
      grid.cluster.startAll();

      assertEquals(0, getStatistic(owner, "replica_snapshots"));
    }
  }

  @Test
  void replicaIsDiscardedOnceItsPartitionHasAllBackups() {
    try (CounterCluster grid = new CounterCluster(1, 4, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess backup = grid.getReplicas().getLast();
      backup.getHost().addProcess();
      grid.cluster.startAll();
      assertTrue(getStatistic(backup, "storage_replica_bytes") > 0);

      backup.pause(Duration.ofSeconds(3).toNanos());
      grid.cluster.runFor(Duration.ofSeconds(4));

      assertEquals(0, getStatistic(backup, "storage_replica_bytes"));
    }
  }
}
