package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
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
