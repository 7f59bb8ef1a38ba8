package io.stategrid.testkit.simulation;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Owners return after a crash. The cluster state names the last 256 coordinators. */
class MissedCoordinatorsTest {
  @Test
  void ownerWithUnneededRowsJoinsOnlyWithinTheLimitOrWithEmptyDirectory() {
    try (CounterCluster grid = new CounterCluster(5)) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      SimulatedProcess early = removePrimary(grid);
      SimulatedProcess late = removePrimary(grid);
      grid.replaceCoordinators(grid.cluster.getRunningProcesses(), 230);
      early.start();
      grid.cluster.runUntil(early::isReady, CounterCluster.TIMEOUT);
      grid.assertIncrementReturns(early, 2);
      grid.replaceCoordinators(grid.cluster.getRunningProcesses(), 30);

      late.setRefusalExpected(true);
      for (int attempt = 0; attempt < 20; attempt++) {
        late.start();
        grid.cluster.runUntil(() -> !late.isRunning(), CounterCluster.TIMEOUT);
        grid.cluster.runFor(Duration.ofMillis(50L * attempt));
        grid.assertIncrementReturns(early, 3 + attempt);
      }

      late.setRefusalExpected(false);
      late.replaceDisk(grid.cluster.createDisk());
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(22);
    }
  }

  @Test
  void ownersWithTheOnlyReplicasJoinBeyondTheLimit() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.assertIncrementReturns(voters.getFirst(), 1);
      grid.getReplicas().forEach(SimulatedProcess::kill);
      grid.replaceCoordinators(voters, 260);

      grid.cluster.startAll();

      grid.assertEveryCopyHolds(1);
    }
  }

  private static SimulatedProcess removePrimary(CounterCluster grid) {
    grid.cluster.runFor(Duration.ofSeconds(1));
    SimulatedProcess primary = grid.getPrimary();
    primary.kill();
    grid.cluster.runFor(Duration.ofSeconds(6));
    return primary;
  }
}
