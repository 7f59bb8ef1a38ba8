package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.internal.config.SettingParser;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A member with a later state reveals a restore, whatever the order of starts and messages. */
class RestoreDetectionTest {
  private static final Duration BACKUP_AGE = Duration.ofSeconds(66);
  private static final String LOSS_OF_ALL_PARTITIONS =
      "may be missing in partitionIds=[0, 1, 2, 3, 4, 5, 6, 7]";

  private final List<InetSocketAddress> seeds = new ArrayList<>();
  private boolean ownPartitions = true;
  private List<Table<?>> extraTables = List.of();

  public record Limit(long value) {}

  public record IncompatibleLimit(String value) {}

  @CartesianTest
  void clientThatIsFasterThanTheElectionRevealsRestore(
      @Values(ints = {0, 300}) int startIntervalMs, @Values(longs = {1, 2, 3}) long seed) {
    try (CounterCluster grid = createCluster(seed, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      SimulatedProcess client = startClient(grid);
      var backups = copyDisks(grid, servers);
      backups.values().forEach(disk -> disk.setLatency(10_000_000, 30_000_000));
      updateAndAgeBackups(grid);
      servers.forEach(SimulatedProcess::kill);

      startOnBackups(grid, backups, Duration.ofMillis(startIntervalMs));

      assertRollbackIsDetected(grid, servers);
      assertFalse(client.isRunning());
    }
  }

  @CartesianTest
  void clientRevealsRestoreBeforePartitionsOpenAfterLateElection(
      @Values(longs = {1, 2, 3}) long seed) {
    try (CounterCluster grid = createCluster(seed, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      var backups = copyDisks(grid, servers);
      startClient(grid);
      updateAndAgeBackups(grid);
      servers.forEach(SimulatedProcess::kill);
      var outage = grid.cluster.getNetwork().dropPackets(_ -> true);
      startOnBackups(grid, backups, Duration.ZERO);
      grid.cluster.runFor(Duration.ofSeconds(2)); // The wait for former leases has ended.

      outage.remove();

      assertRollbackIsDetected(grid, servers);
    }
  }

  @CartesianTest
  void restoredOwnerServesNoRowOfSiblingFromDiscardedHistory(
      @Values(ints = {0, 2}) int failoverCount) {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      SimulatedProcess client = startClient(grid);
      SimulatedProcess sibling = startClient(grid, servers.getFirst().getHost().addProcess());
      grid.assertIncrementReturns(client, 1);
      var backups = copyDisks(grid, servers);
      for (int count = 0; count < failoverCount; count++) {
        grid.getPrimary().pause(500_000_000);
        grid.cluster.runFor(Duration.ofSeconds(1));
      }
      grid.assertIncrementReturns(client, 2);
      grid.cluster.runFor(BACKUP_AGE);
      sibling.pause(3_000_000_000L);
      servers.forEach(SimulatedProcess::kill);
      startOnBackups(grid, backups, Duration.ZERO);
      grid.cluster.runUntil(() -> !client.isRunning() && !sibling.isRunning(), TIMEOUT);

      grid.acceptLoss(servers);

      grid.assertEveryCopyHolds(1);
      grid.assertIncrementReturns(servers.getLast(), 2);
      grid.assertIncrementReturns(servers.getLast(), 3);
      grid.assertEveryCopyHolds(3);
    }
  }

  @Test
  void clientThatRecoveredStateDoesNotListEnds() {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      var backups = copyDisks(grid, servers);
      backups.replaceAll((_, disk) -> disk.copyFiles());
      SimulatedProcess client = startClient(grid);
      var isolation =
          grid.cluster
              .getNetwork()
              .dropPackets(packet -> packet.crossesBoundaryOf(client.getHost()));
      servers.forEach(SimulatedProcess::kill);
      startOnBackups(grid, backups, Duration.ZERO);
      recoverServers(grid, servers);

      isolation.remove();
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertFalse(client.isRunning());
    }
  }

  @Test
  void clientThatStartsAfterRecoverySharesCopyOfItsHost() {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      SimulatedProcess writer = startClient(grid);
      SimulatedProcess standby = startClient(grid, writer.getHost().addProcess());
      grid.assertIncrementReturns(writer, 1);
      servers.subList(1, 3).forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(2));
      grid.cluster.addHost(1).getProcesses().forEach(SimulatedProcess::start);
      recoverServers(grid, grid.cluster.getRunningProcesses());
      List<SimulatedProcess> clients =
          List.of(
              writer,
              standby,
              startClient(grid, writer.getHost().addProcess()),
              startClient(grid, writer.getHost().addProcess()));
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertEquals(
          2, clients.stream().filter(client -> client.getNode().getHostCopy().isWriting()).count());
    }
  }

  private static void recoverServers(CounterCluster grid, List<SimulatedProcess> processes) {
    for (int step = 0; step < 4; step++) {
      grid.cluster.runFor(Duration.ofSeconds(2));
      SimulatedOperator.continueLossAcceptance(processes);
    }
    grid.cluster.runUntil(processes.getFirst()::isReady, TIMEOUT);
  }

  @Test
  void restoredOwnerWithoutVoteIsNotRefusedAsNewer() {
    try (CounterCluster grid = createCluster(1, 3)) {
      grid.addVoterProcesses();
      List<SimulatedProcess> servers = grid.cluster.getRunningProcesses();
      startClient(grid);
      var backups = copyDisks(grid, servers);
      updateAndAgeBackups(grid);
      servers.forEach(SimulatedProcess::kill);

      startOnBackups(grid, backups, Duration.ofMillis(300));

      assertRollbackIsDetected(grid, servers);
    }
  }

  @CartesianTest
  void runningClientRevealsRestoreOfBackupsFromBeforeRecovery(
      @Values(booleans = {false, true}) boolean isInBackup,
      @Values(ints = {0, 300}) int startIntervalMs) {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      if (isInBackup) {
        startClient(grid);
      }
      var backups = copyDisks(grid, servers);
      servers.forEach(SimulatedProcess::kill);
      servers.getLast().replaceDisk(grid.cluster.createDisk());
      servers.forEach(SimulatedProcess::start);
      grid.acceptLoss(grid.cluster.getProcesses());
      if (!isInBackup) {
        startClient(grid);
      }
      updateAndAgeBackups(grid);
      servers.forEach(SimulatedProcess::kill);

      startOnBackups(grid, backups, Duration.ofMillis(startIntervalMs));

      if (isInBackup) {
        // The copies take the recovered cluster's id from the client, and then lack a voter.
        assertReadsAreRefused(grid, servers);
        String loss = SimulatedOperator.describeLoss(grid.cluster.getRunningProcesses());
        assertTrue(loss.contains(LOSS_OF_ALL_PARTITIONS), loss);
      } else {
        assertRollbackIsDetected(grid, servers);
      }
    }
  }

  @Test
  void voterWhoseLastStateIsNotMarkedAsCommittedRevealsRestore() {
    try (CounterCluster grid = createCluster(1, 5)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      SimulatedProcess newer = grid.getNonReplicas().getLast();
      List<SimulatedProcess> servers =
          grid.getVoters().stream().filter(voter -> !voter.equals(newer)).toList();
      var backups = copyDisks(grid, servers);
      var secondBackups = copyDisks(grid, servers);
      updateAndAgeBackups(grid);
      var agent = newer.getNode().getClusterAgent();
      long version = agent.getCommittedVersion();
      grid.cluster.runUntil(() -> agent.getCommittedVersion() > version, BACKUP_AGE);
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      startOnBackups(grid, backups, Duration.ZERO);
      grid.cluster.runFor(Duration.ofSeconds(5));
      SimulatedProcess client = servers.getFirst().getHost().addProcess();
      client.setRefusalExpected(true);
      client.start();
      grid.cluster.runFor(Duration.ofSeconds(1));

      newer.setRefusalExpected(true);
      newer.start();
      grid.cluster.runFor(Duration.ofSeconds(1));

      assertRollbackIsDetected(grid, servers);

      // A second restore must not pass for the undo of the first, which the client has seen.
      grid.cluster.getRunningProcesses().forEach(SimulatedProcess::kill);
      startOnBackups(grid, secondBackups, Duration.ZERO);
      grid.cluster.runFor(Duration.ofSeconds(5));
      client.start();
      grid.cluster.runFor(Duration.ofSeconds(1));
      assertRollbackIsDetected(grid, servers);
    }
  }

  @CartesianTest
  void currentVoterRevealsOldReplicasThatStartOneByOne(
      @Values(ints = {300, 4000}) int startIntervalMs, @Values(longs = {1, 2, 3}) long seed) {
    try (CounterCluster grid = createCluster(seed, 5)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var backups = copyDisks(grid, replicas);
      backups.values().forEach(disk -> disk.setLatency(10_000_000, 30_000_000));
      updateAndAgeBackups(grid);
      replicas.forEach(SimulatedProcess::kill);

      startOnBackups(grid, backups, Duration.ofMillis(startIntervalMs));

      assertRollbackIsDetected(grid, replicas);
    }
  }

  @Test
  void currentVoterRevealsOldReplicaThatRestartsBeforeTheOthersRun() {
    try (CounterCluster grid = createCluster(1, 5)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var firstBackups = copyDisks(grid, replicas.subList(0, 2));
      var lastBackups = copyDisks(grid, replicas.subList(2, 3));
      updateAndAgeBackups(grid);
      replicas.forEach(SimulatedProcess::kill);
      startOnBackups(grid, firstBackups, Duration.ZERO);
      grid.cluster.runFor(Duration.ofSeconds(3));

      replicas.getFirst().kill();
      replicas.getFirst().start();
      startOnBackups(grid, lastBackups, Duration.ofSeconds(1));

      assertRollbackIsDetected(grid, replicas);
    }
  }

  @CartesianTest
  void currentVoterRevealsOldReplicasAfterRecentElection(
      @Values(booleans = {false, true}) boolean hasSlowAgents) {
    assertRestoreIsDetectedAfterOverload(hasSlowAgents, true);
  }

  @Test
  void currentVoterRevealsOldReplicasAfterSlowCoordinator() {
    assertRestoreIsDetectedAfterOverload(true, false);
  }

  private void assertRestoreIsDetectedAfterOverload(boolean hasSlowAgents, boolean hasElection) {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var backups = copyDisks(grid, replicas);
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      voters.forEach(voter -> voter.setCycleDelayNs(hasSlowAgents ? 20_000_000 : 0));
      grid.cluster.runFor(BACKUP_AGE.minusSeconds(10));
      if (hasElection) {
        long memberId = grid.getPrimary().getClusterStatus().coordinatorMemberId();
        Objects.requireNonNull(grid.cluster.findProcess(memberId))
            .pause(hasSlowAgents ? 500_000_000 : 250_000_000);
        grid.cluster.runUntil(
            () -> grid.getPrimary().getClusterStatus().coordinatorMemberId() != memberId,
            Duration.ofSeconds(1));
      }
      grid.cluster.runFor(Duration.ofSeconds(10));
      voters.forEach(voter -> voter.setCycleDelayNs(0));
      replicas.forEach(SimulatedProcess::kill);
      // A coordinator that keeps its quorum would still commit the replicas' last savedVersion.
      voters.forEach(SimulatedProcess::kill);
      voters.forEach(SimulatedProcess::start);

      startOnBackups(grid, backups, Duration.ZERO);

      assertRollbackIsDetected(grid, replicas);
    }
  }

  @Test
  void currentVoterRevealsOldReplicasWhileAnotherPartitionIsUnavailable() {
    assertRestoreIsDetectedDuringOutage(false);
  }

  @Test
  void restoredReplicasServeNothingAfterVoterRestartDuringAnotherOutage() {
    assertRestoreIsDetectedDuringOutage(true);
  }

  private void assertRestoreIsDetectedDuringOutage(boolean haveVotersRestarted) {
    try (CounterCluster grid = createCluster(1, 7)) {
      grid.addVoterProcesses();
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> nonReplicas = grid.getNonReplicas();
      grid.getPrimary().getClusterStatus().partitions().stream()
          .map(partition ->
              Stream.of(partition.primaryMemberId(), partition.backupMemberIds().getFirst())
                  .map(grid.cluster::findProcess)
                  .toList())
          .filter(nonReplicas::containsAll)
          .findFirst()
          .orElseThrow()
          .forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(20));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var backups = copyDisks(grid, replicas);
      if (haveVotersRestarted) {
        // No member knows the replicas' last version, so only their stamps show the restore.
        backups.replaceAll((_, disk) -> disk.copyFiles());
      }
      updateAndAgeBackups(grid);
      List<SimulatedProcess> restartedVoters = haveVotersRestarted ? grid.getVoters() : List.of();
      replicas.forEach(SimulatedProcess::kill);
      restartedVoters.forEach(SimulatedProcess::kill);

      startOnBackups(grid, backups, Duration.ZERO);
      restartedVoters.stream().filter(voter -> !voter.isRunning()).forEach(SimulatedProcess::start);

      if (haveVotersRestarted) {
        assertReadsAreRefused(grid, replicas);
        String reason = grid.getPartition().unavailableReason();
        assertTrue(reason.contains("moved or were restored"), reason);
      } else {
        assertRollbackIsDetected(grid, replicas);
      }
    }
  }

  @Test
  void oneOldDirectoryIsNoRollbackAfterLongAbsenceOfOtherReplicas() {
    try (CounterCluster grid = createCluster(1, 7)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var backups = copyDisks(grid, replicas.subList(2, 3));
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      replicas.subList(0, 2).forEach(SimulatedProcess::kill);
      grid.cluster.runFor(BACKUP_AGE);
      replicas.getLast().kill();

      startOnBackups(grid, backups, Duration.ZERO);
      replicas.subList(0, 2).forEach(SimulatedProcess::start);

      grid.cluster.awaitHealth();
      grid.assertEveryCopyHolds(1);
    }
  }

  @CartesianTest
  void refusedStartDoesNotChangeWhetherDirectoriesAreOld(
      @Values(booleans = {false, true}) boolean isRestored, @Values(longs = {1, 2}) long seed) {
    List<Table<?>> tables = List.of(Table.of("limits", Limit.class));
    extraTables = tables;
    try (CounterCluster grid = createCluster(seed, 5)) {
      grid.stopCluster();
      grid.cluster.startAll(); // The startVersion of this admitted start must not be retained.
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var backups = copyDisks(grid, replicas);
      updateAndAgeBackups(grid);
      replicas.forEach(SimulatedProcess::kill);
      if (isRestored) {
        backups.forEach(SimulatedProcess::replaceDisk);
      }

      extraTables = List.of(Table.of("limits", IncompatibleLimit.class));
      for (SimulatedProcess replica : replicas) {
        replica.setRefusalExpected(true);
        replica.start();
      }
      grid.cluster.runFor(BACKUP_AGE);
      replicas.forEach(replica -> assertFalse(replica.isRunning()));
      extraTables = tables;
      replicas.forEach(SimulatedProcess::start);

      if (isRestored) {
        assertRollbackIsDetected(grid, replicas);
      } else {
        grid.cluster.awaitHealth();
        grid.assertEveryCopyHolds(1);
      }
    }
  }

  @CartesianTest
  void undoneRestoreThatVoterRevealedKeepsUpdates(@Values(longs = {1, 2}) long seed) {
    assertUndoneRestoreKeepsUpdates(seed, false);
  }

  @CartesianTest
  void undoneRestoreKeepsUpdatesAfterFailoverOnOldCopies(@Values(longs = {1, 2}) long seed) {
    assertUndoneRestoreKeepsUpdates(seed, true);
  }

  private void assertUndoneRestoreKeepsUpdates(long seed, boolean hasReplicaFailed) {
    try (CounterCluster grid = createCluster(seed, 5)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var backups = copyDisks(grid, replicas);
      updateAndAgeBackups(grid);
      replicas.forEach(SimulatedProcess::kill);
      var currentDisks = copyDisks(grid, replicas);
      startOnBackups(grid, backups, Duration.ZERO);
      assertRollbackIsDetected(grid, replicas);
      String reason = grid.getPartition().unavailableReason();
      assertTrue(reason.contains("A restart alone does not reopen"), reason);
      if (hasReplicaFailed) {
        replicas.getFirst().kill();
      }
      grid.cluster.runFor(Duration.ofSeconds(20));
      grid.cluster.getRunningProcesses().forEach(SimulatedProcess::kill);

      currentDisks.forEach(SimulatedProcess::replaceDisk);
      grid.cluster.getProcesses().forEach(SimulatedProcess::start);
      grid.acceptLoss(grid.cluster.getProcesses());

      grid.assertEveryCopyHolds(1);
    }
  }

  @CartesianTest
  void acceptedRestoreAtNewAddressesOpens(@Values(longs = {1, 2, 3}) long seed) {
    try (CounterCluster grid = createCluster(seed, 3)) {
      grid.addVoterProcesses();
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      var backups = copyDisks(grid, replicas);
      grid.cluster.runFor(BACKUP_AGE);
      grid.getVoters().forEach(voter -> seeds.add(voter.getAddress()));
      replicas.forEach(SimulatedProcess::kill);
      replicas.forEach(SimulatedProcess::moveToNewAddress);
      startOnBackups(grid, backups, Duration.ZERO);
      assertRollbackIsDetected(grid, replicas);

      grid.acceptLoss(grid.cluster.getRunningProcesses());

      grid.assertEveryCopyHolds(1);
    }
  }

  @CartesianTest
  void acceptedRestoreOpensAfterRestoredReplicaHasFailed(@Values(ints = {0, 1, 2}) int index) {
    try (CounterCluster grid = createCluster(1, 5)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      var backups = copyDisks(grid, replicas);
      grid.cluster.runFor(BACKUP_AGE);
      replicas.forEach(SimulatedProcess::kill);
      startOnBackups(grid, backups, Duration.ZERO);
      assertRollbackIsDetected(grid, replicas);

      replicas.get(index).kill();
      grid.acceptLoss(grid.cluster.getRunningProcesses());

      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void recoveryOfVotersNamesPartitionsWhoseReplicasAreAllOld() {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      var backups = copyDisks(grid, grid.getReplicas());
      updateAndAgeBackups(grid);
      backups.keySet().forEach(SimulatedProcess::kill);
      voters.subList(0, 2).forEach(SimulatedProcess::kill);

      startOnBackups(grid, backups, Duration.ZERO);
      grid.cluster.runFor(Duration.ofSeconds(3));

      String loss = SimulatedOperator.describeLoss(grid.cluster.getRunningProcesses());
      assertTrue(loss.contains(LOSS_OF_ALL_PARTITIONS), loss);
    }
  }

  @CartesianTest
  void recoveryOfVotersKeepsOutMemberOfDiscardedHistory(
      @Values(booleans = {false, true}) boolean isDiscardedHistoryLonger) {
    try (CounterCluster grid = createCluster(1, 3)) {
      List<SimulatedProcess> servers = grid.getVoters();
      var backups = copyDisks(grid, servers);
      SimulatedProcess discarded = grid.cluster.addHost(1).getProcesses().getFirst();
      for (int restart = 0; restart < 6; restart++) {
        grid.stopCluster();
        grid.cluster.startAll();
      }
      grid.cluster.runFor(Duration.ofSeconds(1));
      long discardedVersion = discarded.getNode().getClusterAgent().getCommittedVersion();
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      startOnBackups(grid, backups, Duration.ZERO);
      do {
        grid.cluster.awaitHealth();
        grid.stopCluster();
        servers.forEach(SimulatedProcess::start);
      } while (!isDiscardedHistoryLonger
          && servers.getFirst().getNode().getClusterAgent().getCommittedVersion()
              <= discardedVersion);
      servers.getLast().kill();
      List<SimulatedProcess> survivors = servers.subList(0, 2);
      discarded.start();
      grid.cluster.runFor(Duration.ofSeconds(2));

      GridException refusal =
          assertThrows(
              GridException.class,
              () -> SimulatedOperator.describeLoss(grid.cluster.getRunningProcesses()));
      assertTrue(refusal.toString().contains("two histories"), refusal.toString());

      discarded.kill();
      grid.acceptLoss(survivors);
      discarded.setRefusalExpected(true);
      discarded.start();
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertFalse(discarded.isRunning());
    }
  }

  @CartesianTest
  void voterOfDiscardedHistoryRevealsRestoreAtLaterStart(
      @Values(ints = {3, 5}) int hostCount, @Values(longs = {1, 2}) long seed) {
    try (CounterCluster grid = createCluster(seed, hostCount)) {
      List<SimulatedProcess> servers =
          List.copyOf(grid.cluster.getProcesses().subList(hostCount == 5 ? 1 : 0, hostCount));
      var backups = copyDisks(grid, servers);
      while (grid.cluster.getHosts().size() < 5) {
        grid.cluster.addHost(1);
      }
      for (int restart = 0; restart < 4; restart++) {
        grid.cluster.startAll();
        grid.cluster.runFor(Duration.ofSeconds(1));
        grid.stopCluster();
      }
      startOnBackups(grid, backups, Duration.ZERO);
      grid.cluster.runFor(Duration.ofSeconds(5));
      servers.forEach(SimulatedProcess::kill);

      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        process.setRefusalExpected(!servers.contains(process));
        process.start();
      }

      assertRollbackIsDetected(grid, servers);
    }
  }

  @Test
  void waitingMemberWithOutdatedStateSaysThatVotersMayHaveChanged() {
    try (CounterCluster grid = createCluster(1, 3)) {
      SimulatedProcess outdated = grid.getPrimary();
      var backups = copyDisks(grid, List.of(outdated));
      SimulatedProcess voter = grid.addVoterProcesses().getFirst();
      grid.stopCluster();

      startOnBackups(grid, backups, Duration.ZERO);
      voter.start();
      grid.cluster.runFor(Duration.ofSeconds(3));

      for (SimulatedProcess process : List.of(outdated, voter)) {
        String progress = process.getNode().getClusterAgent().describeJoinProgress();
        assertEquals(
            process.equals(outdated), progress.contains("voters may have changed"), progress);
      }
    }
  }

  @Test
  void waitingMemberWithOutdatedStateNamesOnlyCurrentVoters() {
    try (CounterCluster grid = createCluster(1, 3)) {
      SimulatedProcess outdated = grid.getPrimary();
      var backups = copyDisks(grid, List.of(outdated));
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.stopCluster();

      startOnBackups(grid, backups, Duration.ZERO);
      var agent = outdated.getNode().getClusterAgent();
      long startVersion = agent.getCommittedVersion();
      voters.getFirst().start();
      grid.cluster.runFor(Duration.ofSeconds(8));

      assertEquals(startVersion, agent.getCommittedVersion());
      String progress = agent.describeJoinProgress();
      String absentVoters = progress.replaceAll(".*directories at (.*) do not answer.*", "$1");
      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        assertEquals(
            voters.contains(process) && !process.isRunning(),
            absentVoters.contains(SettingParser.formatAddress(process.getAddress())),
            progress);
      }
    }
  }

  private CounterCluster createCluster(long seed, int hostCount) {
    CounterCluster grid =
        new CounterCluster(
            seed,
            hostCount,
            config -> {
              config.setInitialHostCount(hostCount).setPartitionCount(8);
              config.setOwnPartitions(ownPartitions);
              extraTables.forEach(config::addTable);
              if (!seeds.isEmpty()) {
                config.setSeeds(seeds);
              }
            });
    grid.cluster.getProcesses().forEach(process -> seeds.add(process.getAddress()));
    return grid;
  }

  private SimulatedProcess startClient(CounterCluster grid) {
    return startClient(grid, grid.cluster.addHost(1).getProcesses().getFirst());
  }

  private SimulatedProcess startClient(CounterCluster grid, SimulatedProcess client) {
    ownPartitions = false;
    client.start();
    grid.cluster.runUntil(client::isReady, TIMEOUT);
    ownPartitions = true;
    client.setRefusalExpected(true);
    return client;
  }

  private static Map<SimulatedProcess, SimulatedDisk> copyDisks(
      CounterCluster grid, List<SimulatedProcess> processes) {
    grid.cluster.runFor(Duration.ofSeconds(2));
    Map<SimulatedProcess, SimulatedDisk> backups = new LinkedHashMap<>();
    processes.forEach(process -> backups.put(process, process.getDisk().copyVolume()));
    return backups;
  }

  private static void updateAndAgeBackups(CounterCluster grid) {
    grid.assertIncrementReturns(grid.getPrimary(), 1);
    grid.cluster.runFor(BACKUP_AGE);
  }

  private static void startOnBackups(
      CounterCluster grid, Map<SimulatedProcess, SimulatedDisk> backups, Duration startInterval) {
    backups.forEach((process, disk) -> {
      grid.cluster.runFor(startInterval);
      process.replaceDisk(disk);
      process.start();
    });
  }

  private static void assertReadsAreRefused(CounterCluster grid, List<SimulatedProcess> restored) {
    for (int step = 0; step < 1000; step++) {
      grid.cluster.runFor(Duration.ofMillis(5));
      for (SimulatedProcess process : restored) {
        assertEquals(
            ReadStatus.STALE,
            process.getClient().tryRead(CounterCluster.KEY, CounterCluster.newRow()));
      }
    }
  }

  /** Asserts that {@code restored} keep running, refuse every read and name the cause. */
  private static void assertRollbackIsDetected(
      CounterCluster grid, List<SimulatedProcess> restored) {
    assertReadsAreRefused(grid, restored);
    for (SimulatedProcess process : restored) {
      String progress = process.getNode().getClusterAgent().describeJoinProgress();
      assertTrue(progress.contains("old copies of its directories"), progress);
    }
  }
}
