package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.MemberInfo;
import io.stategrid.ReadStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restarts with damaged or outdated data directories. */
class RestartCasesTest {
  @Test
  void powerLossOnEveryHostLosesNothingWithFsync() {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setDurability(Durability.FSYNC))) {
      // A sync that ends within the release delay would hide a missing wait for the disk.
      grid.getReplicas().forEach(process -> process.getDisk().setLatency(10_000_000, 10_000_000));
      grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 1);
      grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(50);
    }
  }

  @Test
  void powerLossOnEveryHostWithoutFsyncNeedsOperatorToAcceptLoss() {
    try (CounterCluster grid = createWithoutFsync(3)) {
      SimulatedProcess process = grid.getPrimary();
      grid.assertAppliedInOrder(grid.submitIncrements(process, 50), 1);
      grid.cluster.runFor(Duration.ofSeconds(2));
      grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      grid.cluster.getProcesses().forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(5));

      assertFalse(process.isReady());
      assertNotNull(grid.getPartition().unavailableReason());
      process.getNode().getClusterAgent().requestAcceptLoss();
      grid.cluster.awaitHealth();
      grid.assertEveryCopyHolds(50);
    }
  }

  @ParameterizedTest
  @EnumSource
  void cleanStopLosesNothingAlthoughEveryHostIsPoweredOff(Durability durability) {
    try (CounterCluster grid = createCluster(3, durability)) {
      grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 1);
      grid.getPrimary().stopCluster();
      grid.cluster.runUntil(() -> grid.cluster.getRunningProcesses().isEmpty(), TIMEOUT);
      grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(50);
    }
  }

  @Test
  void memberWhoseSavedStateKnowsNoCurrentVoterRejoins() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> seeds = List.copyOf(grid.cluster.getProcesses());
      grid.assertIncrementReturns(seeds.getFirst(), 1);
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess outdated = seeds.getFirst();
      SimulatedDisk oldDisk = outdated.getDisk().copyWithMemory();
      grid.cluster.getHosts().forEach(SimulatedHost::addProcess);
      grid.cluster.startAll();
      grid.cluster.runUntil(() -> seeds.stream().noneMatch(RestartCasesTest::isVoter), TIMEOUT);
      seeds.forEach(SimulatedProcess::kill);
      outdated.replaceDisk(oldDisk);
      grid.cluster.runFor(Duration.ofSeconds(1));
      outdated.start();

      grid.cluster.runUntil(() -> outdated.getClusterStatus().coordinatorMemberId() != 0, TIMEOUT);
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void earlierPowerLossOfNewBackupDoesNotBlockColdStart(Durability durability) {
    try (CounterCluster grid = createCluster(4, durability)) {
      SimulatedProcess newBackup = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(newBackup, 1);
      newBackup.getHost().losePower();
      grid.cluster.startAll();
      grid.cluster.runFor(Duration.ofSeconds(1));
      assertFalse(grid.getReplicas().contains(newBackup));
      grid.getReplicas().getLast().leave();
      grid.cluster.runUntil(() -> grid.getReplicas().contains(newBackup), TIMEOUT);
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void earlierPowerLossOfBackupWithoutCheckpointDoesNotBlockColdStart(Durability durability) {
    try (CounterCluster grid = createCluster(7, durability)) {
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.assertIncrementReturns(replicas.getFirst(), 1);
      for (SimulatedProcess spare : grid.getNonReplicas()) {
        spare.getHost().losePower();
        grid.cluster.startAll();
        grid.cluster.runFor(Duration.ofSeconds(1));
      }
      assertEquals(replicas, grid.getReplicas());
      List<Long> backupIds = grid.getPartition().backupMemberIds();
      // Without a backup, the primary is given one that has nothing yet.
      replicas.subList(1, 3).forEach(SimulatedProcess::kill);
      grid.cluster.runUntil(
          () -> !backupIds.containsAll(grid.getPartition().backupMemberIds()), TIMEOUT);
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void newPrimaryWaitsForLeasesThatRestartedBackupsHaveForgotten() {
    try (CounterCluster grid =
        new CounterCluster(
            1, 4, config -> config.setRequiredBackups(2).setLeaseDuration(Duration.ofSeconds(1)))) {
      // The voter roles move to these processes, so the coordinator survives the restarts.
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess caller =
          voters.stream()
              .filter(p -> !p.getHost().equals(primary.getHost()))
              .findFirst()
              .orElseThrow();
      grid.assertIncrementReturns(caller, 1);
      grid.cluster.getNetwork().dropPackets(packet -> packet.crossesBoundaryOf(primary.getHost()));
      for (SimulatedProcess backup : grid.getReplicas().subList(1, 4)) {
        backup.kill();
        backup.start();
      }
      grid.assertIncrementReturns(caller, 2);
      grid.cluster.runFor(Duration.ofMillis(1));

      assertEquals(ReadStatus.UNAVAILABLE, primary.getClient().read(KEY, newRow()));
    }
  }

  @ParameterizedTest
  @EnumSource
  void failedSyncIsRepairedWithoutRestart(Durability durability) {
    try (CounterCluster grid = createCluster(3, durability)) {
      SimulatedProcess caller = grid.getPrimary();
      SimulatedDisk disk = grid.getReplicas().getLast().getDisk();
      disk.setSyncFailing(true);
      grid.assertAppliedInOrder(grid.submitIncrements(caller, 50), 1);
      grid.cluster.runFor(Duration.ofMillis(300));
      disk.setSyncFailing(false);
      grid.cluster.runFor(Duration.ofSeconds(2));
      grid.cluster.awaitHealth();

      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(50);
    }
  }

  @Test
  void copiesThatAreAheadOfAcceptedLossReturnToTheAdoptedLog() {
    try (CounterCluster grid = createWithoutFsync(3)) {
      SimulatedProcess caller = grid.addVoterProcesses().getFirst();
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.assertAppliedInOrder(grid.submitIncrements(caller, 10), 1);
      grid.cluster.runFor(Duration.ofSeconds(1));
      List<SimulatedDisk> oldDisks = replicas.stream().map(p -> p.getDisk().copyVolume()).toList();
      grid.assertAppliedInOrder(grid.submitIncrements(caller, 100), 11);

      for (int i = 0; i < replicas.size(); i++) {
        replicas.get(i).kill();
        replicas.get(i).replaceDisk(oldDisks.get(i));
      }
      replicas.forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(3));
      assertEquals(ReadStatus.UNAVAILABLE, caller.getClient().read(KEY, newRow()));
      grid.confirmLoss(grid.cluster.getRunningProcesses());

      grid.assertEveryCopyHolds(10);
      grid.assertAppliedInOrder(grid.submitIncrements(caller, 200), 11);
      grid.assertEveryCopyHolds(210);
    }
  }

  @Test
  void acceptedLossOfVotersReusesNoCallerIdAndNoEpoch() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      SimulatedProcess client = grid.cluster.getHosts().getLast().addProcess();
      SimulatedDisk oldDisk = voters.getFirst().getDisk().copyWithMemory();
      long value = 0;
      // Only the voters have saved the last of these admissions when every process is killed.
      while (value < 3) {
        client.kill();
        grid.cluster.startAll();
        grid.assertIncrementReturns(client, ++value);
      }
      int lostEpoch = grid.getPartition().epoch();

      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      voters.forEach(voter -> voter.replaceDisk(grid.cluster.createDisk()));
      voters.getFirst().replaceDisk(oldDisk);
      grid.cluster.getProcesses().forEach(SimulatedProcess::start);
      grid.confirmLoss(grid.cluster.getRunningProcesses());

      for (SimulatedProcess caller : grid.cluster.getProcesses()) {
        grid.assertIncrementReturns(caller, ++value);
      }
      assertTrue(grid.getPartition().epoch() > lostEpoch);
    }
  }

  static boolean isVoter(SimulatedProcess process) {
    return process.getClusterStatus().members().stream()
        .filter(MemberInfo::isVoter)
        .anyMatch(voter -> voter.address().equals(process.getAddress()));
  }

  private static CounterCluster createWithoutFsync(int hostCount) {
    return createCluster(hostCount, Durability.PROCESS_CRASH);
  }

  private static CounterCluster createCluster(int hostCount, Durability durability) {
    return new CounterCluster(1, hostCount, config -> config.setDurability(durability));
  }
}
