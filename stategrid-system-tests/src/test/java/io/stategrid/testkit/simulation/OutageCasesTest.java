package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and operator requests while partitions cannot open. */
class OutageCasesTest {
  /** Either one replica stays down, or all run and have lost their unsynced entries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedJoinsDuringOutageDoNotGrowTheState(boolean isPowerLost) {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setDurability(Durability.PROCESS_CRASH))) {
      List<SimulatedProcess> owners = grid.getReplicas();
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.assertIncrementReturns(owners.getFirst(), 1);
      grid.cluster.runFor(Duration.ofSeconds(1));
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      if (isPowerLost) {
        grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      }
      voters.forEach(SimulatedProcess::start);
      List<SimulatedProcess> joining = owners.subList(0, isPowerLost ? 3 : 2);
      joining.forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(4));

      restartRepeatedly(grid, joining);
      int length = getStateLength(voters.getFirst());
      restartRepeatedly(grid, joining);

      assertTrue(getStateLength(voters.getFirst()) < 1.2 * length, "length=" + length);
      if (isPowerLost) {
        grid.acceptLoss(grid.cluster.getProcesses());
      }
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void partitionOpensWithAllItsReplicasAfterProcessWithoutReplicaHasCrashed(int crashedIndex) {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess early = grid.getPrimary();
      List<SimulatedProcess> owners = grid.getReplicas();
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      voters.forEach(SimulatedProcess::start);
      early.start();
      grid.cluster.runFor(Duration.ofSeconds(5));

      voters.get(crashedIndex).kill();
      early.kill();
      owners.forEach(SimulatedProcess::start);

      grid.cluster.awaitHealth();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyOneSealedLogOpensItsPartition(int replicaIndex) {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess replica = grid.getReplicas().get(replicaIndex);
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.assertIncrementReturns(replica, 1);
      grid.stopCluster();

      voters.forEach(SimulatedProcess::start);
      replica.start();

      grid.cluster.awaitHealth();
      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryOfMovedDirectoriesNamesLogsThatWereNotSynced(boolean isPowerLost) {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setDurability(Durability.PROCESS_CRASH))) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      List<SimulatedProcess> processes = grid.cluster.getProcesses();
      processes.forEach(SimulatedProcess::kill);
      if (isPowerLost) {
        grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      }
      processes.forEach(SimulatedProcess::moveToNewAddress);
      processes.forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(2));

      String description = SimulatedOperator.describeLoss(processes);

      assertEquals(isPowerLost, description.contains("updates may be missing"), description);
      assertEquals(!isPowerLost, description.contains("nothing in them is lost"), description);
    }
  }

  /**
   * The coordinator holds the last replica, and crashes before the request or after its proposal.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedLossWaitsForLastReplicaThatCrashes(boolean isCrashFirst) {
    int runCount = 0;
    for (int seed = 1; runCount < 3; seed++) {
      try (CounterCluster grid = new CounterCluster(seed, 7, _ -> {})) {
        SimulatedProcess operator = grid.getNonReplicas().getFirst();
        SimulatedProcess last =
            grid.cluster.findProcess(operator.getClusterStatus().coordinatorMemberId());
        List<SimulatedProcess> replicas = grid.getReplicas();
        if (replicas.indexOf(last) < 1) {
          continue;
        }
        runCount++;
        grid.assertIncrementReturns(last, 1);
        replicas.stream().filter(replica -> !replica.equals(last)).forEach(SimulatedProcess::kill);
        grid.cluster.runFor(Duration.ofSeconds(2));

        List<Runnable> steps =
            List.of(operator.getNode().getClusterAgent()::requestAcceptLoss, last::kill);
        for (Runnable step : isCrashFirst ? steps.reversed() : steps) {
          step.run();
          grid.cluster.runFor(Duration.ofMillis(200));
        }
        grid.cluster.runFor(Duration.ofSeconds(4));
        last.start();

        grid.acceptLoss(grid.cluster.getRunningProcesses());
        grid.assertEveryCopyHolds(1);
      }
    }
  }

  @Test
  void everyMemberLearnsLossEpoch() {
    try (CounterCluster grid = new CounterCluster(9)) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      SimulatedProcess reader = grid.getNonReplicas().getLast();
      grid.getReplicas().subList(0, 2).forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertEquals(0, reader.getNode().getLossEpoch());

      grid.acceptLoss(grid.cluster.getRunningProcesses());

      assertNotEquals(0, reader.getNode().getLossEpoch());
    }
  }

  @Test
  void lossIsDescribedAsAllRowsIfOnlyEmptyReplicasRun() {
    try (CounterCluster grid = new CounterCluster(9)) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      List<SimulatedProcess> replicas = grid.getReplicas();
      SimulatedProcess operator = grid.getNonReplicas().getFirst();
      replicas.subList(0, 2).forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertTrue(grid.getPartition().unavailableReason().contains("the latest updates"));

      operator.getNode().getClusterAgent().requestAcceptLoss();
      grid.cluster.runFor(Duration.ofMillis(200));
      replicas.getLast().kill();
      grid.cluster.runFor(Duration.ofSeconds(7));

      String reason = grid.getPartition().unavailableReason();
      assertTrue(reason.contains("all rows may be missing"), reason);
    }
  }

  @Test
  void acceptedLossDoesNotCoverNextOutage() {
    try (CounterCluster grid = new CounterCluster(9)) {
      SimulatedProcess operator = grid.getNonReplicas().getLast();
      grid.getReplicas().stream()
          .filter(each -> !each.equals(operator))
          .limit(2)
          .forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(6));
      operator.getNode().getClusterAgent().requestAcceptLoss();
      grid.cluster.awaitHealth();
      grid.assertIncrementReturns(operator, 1);
      List<SimulatedProcess> replicas = grid.getReplicas();

      replicas.stream().filter(each -> !each.equals(operator)).forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertNotNull(grid.getPartition().unavailableReason());
    }
  }

  @Test
  void stopRequestOfPausedMemberDoesNotStopTheNextStart() {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> voters = grid.getVoters();
      SimulatedProcess paused =
          grid.cluster.getProcesses().stream()
              .filter(each -> !voters.contains(each))
              .findFirst()
              .orElseThrow();
      var rule = grid.cluster.getNetwork().dropPackets(packet -> packet.target().equals(paused));
      paused.stopCluster();
      grid.cluster.runFor(Duration.ofMillis(10));
      paused.pause(Duration.ofSeconds(12).toNanos());
      grid.cluster.runUntil(() -> voters.stream().noneMatch(SimulatedProcess::isRunning), TIMEOUT);
      voters.forEach(SimulatedProcess::start);
      rule.remove();

      grid.cluster.runFor(Duration.ofSeconds(14));

      assertTrue(voters.stream().allMatch(SimulatedProcess::isRunning));
    }
  }

  private static void restartRepeatedly(CounterCluster grid, List<SimulatedProcess> processes) {
    for (int i = 0; i < 30; i++) {
      SimulatedProcess process = processes.get(i % processes.size());
      process.kill();
      process.start();
      grid.cluster.runFor(Duration.ofMillis(400));
      assertFalse(process.isReady());
    }
  }

  private static int getStateLength(SimulatedProcess process) {
    return process.getNode().getClusterAgent().createRecoveryReport().accepted().value().length;
  }
}
