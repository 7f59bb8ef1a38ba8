package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Roles move only to replicas that have loaded, and do not wait for those that have not. */
class HandoverTest {
  @Test
  void backupCountsOnlyWhenItHasLoaded() {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(1))) {
      grid.addVoterProcesses();
      SimulatedProcess backup = restartBackupWithoutCatchUp(grid);

      assertTrue(grid.getReplicas().contains(backup));
      assertFalse(grid.getPartition().hasAllBackups());

      CounterCluster.dropMessages(backup);
      grid.cluster.runUntil(() -> grid.getPartition().hasAllBackups(), Duration.ofSeconds(2));
    }
  }

  @Test
  void leaveDoesNotMakeLoadingBackupTheOnlyOne() {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess backup = restartBackupWithoutCatchUp(grid);
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess leaver =
          grid.getReplicas().stream().filter(each -> !List.of(primary, backup).contains(each)).findAny().orElseThrow();

      leaver.leave();
      grid.cluster.runFor(Duration.ofSeconds(2));

      grid.assertIncrementReturns(primary, 2);
    }
  }

  @Test
  void leaveHandsOverPrimaryRoleBeforeItsReplacementHasLoaded() {
    try (CounterCluster grid = new CounterCluster(1, 5, builder -> builder.setPartitionCount(1))) {
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.overflowLogTail(replicas.getLast());
      grid.getNonReplicas()
          .forEach(process -> CounterCluster.dropMessages(process, MessageType.FETCH_CHUNK));

      replicas.getFirst().leave();
      grid.cluster.runFor(Duration.ofMillis(500));

      assertTrue(replicas.subList(1, 3).contains(grid.getPrimary()));
      assertTrue(grid.getReplicas().containsAll(replicas));
    }
  }

  /** Restarts a backup so fast that it keeps its role. It misses entries, and gets no response. */
  private static SimulatedProcess restartBackupWithoutCatchUp(CounterCluster grid) {
    long coordinatorId = grid.getPrimary().getClusterStatus().coordinatorMemberId();
    SimulatedProcess backup =
        grid.getReplicas().stream().skip(1).filter(each -> each.getNode().getMemberId() != coordinatorId).findFirst().orElseThrow();
    backup.kill();
    backup.start();
    CounterCluster.dropMessages(backup, MessageType.FETCH_ENTRIES, MessageType.FETCH_CHUNK);
    grid.assertIncrementReturns(grid.getPrimary(), 1);
    grid.cluster.runFor(Duration.ofSeconds(2));
    return backup;
  }
}
