package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.internal.cluster.RecoveryOrder;
import io.stategrid.internal.cluster.VoterRecovery;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.opentest4j.AssertionFailedError;

/** A second history of one cluster stops serving as soon as the first one can be reached. */
class SplitBrainTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWithNewerStateStopsClusterOnOldDirectoriesUntilLossIsAccepted(boolean isPaused) {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> voters = grid.getVoters();
      SimulatedProcess newer = listOthers(grid, voters).getFirst();
      List<SimulatedDisk> backups = backUpAndUpdate(grid, voters);
      if (isPaused) {
        newer.pause(Duration.ofSeconds(8).toNanos());
      } else {
        newer.kill();
      }
      restoreDirectories(voters, backups);
      grid.cluster.runFor(Duration.ofSeconds(7));
      assertTrue(voters.getFirst().isReady());

      newer.setRefusalExpected(true);
      if (!isPaused) {
        newer.start();
      }
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(ReadStatus.STALE, readCounter(voters.getFirst()));
      assertNotEquals(
          Outcome.APPLIED,
          grid.cluster
              .awaitResult(grid.submit(voters.getFirst(), CounterCluster.Ending.RETURN))
              .outcome());
      assertTrue(grid.getPartition().unavailableReason().contains("old copies of its directories"));
      assertFalse(newer.isRunning());

      grid.acceptLoss(voters);
      newer.start();
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertFalse(newer.isRunning());
      assertEquals(ReadStatus.PRESENT, readCounter(voters.getFirst()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void memberFromMistakenRestoreStopsClusterOnlyIfRestoreIsRepeated(boolean isUndone) {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> voters = grid.getVoters();
      SimulatedProcess newer = listOthers(grid, voters).getFirst();
      List<SimulatedDisk> backups = backUpAndUpdate(grid, voters);
      grid.stopCluster();
      List<SimulatedDisk> current =
          voters.stream().map(each -> each.getDisk().copyVolume()).toList();
      restoreDirectories(voters, backups.stream().map(SimulatedDisk::copyVolume).toList());
      SimulatedProcess late = voters.getFirst().getHost().addProcess();
      late.start();
      grid.cluster.runUntil(late::isReady, TIMEOUT);
      newer.setRefusalExpected(true);
      newer.start();
      grid.cluster.runFor(Duration.ofSeconds(2));
      late.kill();
      restoreDirectories(voters, isUndone ? current : backups);
      grid.cluster.runUntil(voters.getFirst()::isReady, TIMEOUT);

      late.setRefusalExpected(true);
      late.start();
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertFalse(late.isRunning());
      assertEquals(isUndone, isServing(voters));
    }
  }

  @Test
  @ExpectedToFail(
      value = "N43: the member cannot tell an undone restore from a second, mistaken one",
      withExceptions = AssertionFailedError.class)
  void memberThatExitedDuringMistakenRestoreDoesNotStopTheCorrectCluster() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> voters = grid.getVoters();
      List<SimulatedDisk> backups = backUpAndUpdate(grid, voters);
      grid.stopCluster();
      List<SimulatedDisk> current =
          voters.stream().map(each -> each.getDisk().copyVolume()).toList();
      restoreDirectories(voters, backups);
      grid.cluster.runUntil(voters.getFirst()::isReady, TIMEOUT);
      SimulatedProcess late = grid.cluster.addHost(1).getProcesses().getFirst();
      late.start();
      grid.cluster.runUntil(late::isReady, TIMEOUT);
      grid.cluster.runFor(Duration.ofSeconds(1));
      late.kill();
      restoreDirectories(voters, current);
      grid.cluster.runUntil(voters.getFirst()::isReady, TIMEOUT);

      late.setRefusalExpected(true);
      late.start();
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertTrue(isServing(voters));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "40, true, true",
    "40, false, true",
    "300, true, true",
    "300, false, true",
    "40, true, false",
    "40, false, false",
    "300, true, false",
    "300, false, false"
  })
  void memberWithNewerStateEndsAfterAnyNumberOfElections(
      int electionCount, boolean isRunning, boolean usesPauses) {
    try (CounterCluster grid = createWithSeeds(3, List.of())) {
      grid.addVoterProcesses();
      List<SimulatedProcess> voters = List.copyOf(grid.cluster.getProcesses());
      SimulatedProcess newer = grid.cluster.addHost(1).getProcesses().getFirst();
      List<SimulatedDisk> backups = backUpAndUpdate(grid, voters);
      grid.cluster.runFor(Duration.ofSeconds(3));
      var split = splitNetwork(grid, List.of(newer));
      if (!isRunning) {
        newer.kill();
      }
      restoreDirectories(voters, backups);
      grid.cluster.runUntil(() -> voters.stream().allMatch(SimulatedProcess::isReady), TIMEOUT);
      grid.submitWrite(voters.getFirst(), CounterCluster.KEY, new CounterCluster.Counter(7, ""));
      failCoordinators(grid, voters, electionCount, usesPauses);

      newer.setRefusalExpected(true);
      split.remove();
      if (!isRunning) {
        newer.start();
      }
      grid.cluster.runFor(Duration.ofSeconds(5));

      assertFalse(newer.isRunning());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void memberThatHadClosedJoinsAfterAnyNumberOfElections(boolean usesPauses) {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> voters = grid.getVoters();
      SimulatedProcess absent = listOthers(grid, voters).getFirst();
      grid.assertIncrementReturns(absent, 1);
      absent.leave();
      grid.cluster.runUntil(() -> !absent.isRunning(), TIMEOUT);
      failCoordinators(grid, voters, 300, usesPauses);

      grid.cluster.startAll();

      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void membersThatServeWithoutCoordinatorEndOnceTheyReachRecoveredMajority() {
    try (CounterCluster grid = createWithSeeds(5, 20, List.of())) {
      grid.cluster.runFor(Duration.ofSeconds(2));
      List<SimulatedProcess> minority = grid.getReplicas().subList(0, 2);
      List<SimulatedProcess> majority = listOthers(grid, minority);
      minority.forEach(process -> process.setRefusalExpected(true));
      var split = splitNetwork(grid, minority);
      majority.forEach(SimulatedProcess::kill);
      majority.forEach(SimulatedProcess::start);
      for (int step = 0; step < 5; step++) {
        grid.cluster.runFor(Duration.ofSeconds(2));
        SimulatedOperator.continueLossAcceptance(majority);
      }
      grid.assertIncrementReturns(minority.getFirst(), 1);

      split.remove();
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(majority, grid.cluster.getRunningProcesses());
    }
  }

  @Test
  void memberThatOperatorWasShownJoinsAlthoughItMissesTheRecoveryOrder() {
    try (CounterCluster grid = new CounterCluster(5)) {
      grid.cluster.runFor(Duration.ofSeconds(2));
      List<SimulatedProcess> all = List.copyOf(grid.cluster.getProcesses());
      List<SimulatedProcess> survivors = all.subList(0, 3);
      all.subList(2, 5).forEach(SimulatedProcess::kill);
      all.get(2).start();
      grid.cluster.runFor(Duration.ofSeconds(3));
      RecoveryOrder order =
          new VoterRecovery(SimulatedOperator.collectReports(survivors)).createOrder(List.of());
      grid.cluster.runFor(Duration.ofSeconds(2));

      all.subList(1, 3).forEach(each -> each.getNode().getClusterAgent().applyRecoveryOrder(order));
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(survivors, grid.cluster.getRunningProcesses());
      assertNotEquals(0, all.getFirst().getClusterStatus().coordinatorMemberId());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clusterWhoseDirectoriesAreAllOldServesNoOldValueUnlessVolumesWereRestored(
      boolean isFileCopy) {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      restoreDirectories(
          all,
          backUpAndUpdate(grid, all).stream()
              .map(disk -> isFileCopy ? disk.copyFiles() : disk)
              .toList());
      grid.cluster.runFor(Duration.ofSeconds(5));

      assertEquals(isFileCopy ? ReadStatus.STALE : ReadStatus.PRESENT, readCounter(all.getFirst()));
      grid.acceptLoss(all);
      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void restoredDirectoriesDoNotRegainTheirIdsAfterStartAtOtherAddresses() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      List<SimulatedDisk> backups =
          backUpAndUpdate(grid, all).stream().map(SimulatedDisk::copyFiles).toList();
      restoreDirectories(all, List.of(backups.get(1), backups.get(2), backups.get(0)));
      grid.cluster.runFor(Duration.ofSeconds(2));
      restoreDirectories(all, backups);
      grid.cluster.runFor(Duration.ofSeconds(5));

      assertFalse(isServing(all));
    }
  }

  @CartesianTest
  void oneRestoredDirectoryCatchesUpWithoutOperator(
      @CartesianTest.Values(booleans = {false, true}) boolean isColdStart,
      @CartesianTest.Values(ints = {0, 1, 2}) int index) {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> restored = List.of(grid.cluster.getProcesses().get(index));
      SimulatedDisk backup = backUpAndUpdate(grid, restored).getFirst().copyFiles();
      (isColdStart ? grid.cluster.getProcesses() : restored).forEach(SimulatedProcess::kill);
      restoreDirectories(restored, List.of(backup));
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityEndsOnceItReachesMinorityThatHasAcceptedItsLoss(boolean isMajorityRunning) {
    try (CounterCluster grid = new CounterCluster(5)) {
      List<SimulatedProcess> all = List.copyOf(grid.cluster.getProcesses());
      all.forEach(process -> process.setRefusalExpected(true));
      List<SimulatedProcess> majority = all.subList(isMajorityRunning ? 2 : 1, 5);
      List<SimulatedProcess> minority =
          isMajorityRunning
              ? all.subList(0, 2)
              : List.of(all.getFirst(), grid.cluster.addHost(1).getProcesses().getFirst());
      var split = splitNetwork(grid, minority);
      if (!isMajorityRunning) {
        all.forEach(SimulatedProcess::kill);
        minority.forEach(SimulatedProcess::start);
      }
      for (int step = 0; step < 3; step++) {
        grid.cluster.runFor(Duration.ofSeconds(2));
        SimulatedOperator.continueLossAcceptance(minority);
      }

      split.remove();
      majority.stream().filter(each -> !each.isRunning()).forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofMillis(500));

      for (int step = 0; step < 100; step++) {
        assertEquals(
            List.of(),
            majority.stream()
                .filter(each -> each.isRunning() && !each.getClusterStatus().members().isEmpty())
                .toList());
        grid.cluster.runFor(Duration.ofMillis(50));
      }
      assertTrue(minority.stream().allMatch(SimulatedProcess::isReady));
    }
  }

  @Test
  void minorityAcceptsLossOnlyIfEveryAbsentHostIsFenced() {
    try (CounterCluster grid = new CounterCluster(5)) {
      List<SimulatedProcess> all = List.copyOf(grid.cluster.getProcesses());
      all.forEach(process -> process.setRefusalExpected(true));
      List<SimulatedProcess> minority = all.subList(0, 2);
      splitNetwork(grid, minority);
      grid.cluster.runFor(Duration.ofSeconds(3));
      VoterRecovery recovery = new VoterRecovery(SimulatedOperator.collectReports(minority));
      List<String> absentHosts =
          SimulatedOperator.collectReports(all.subList(2, 5)).stream()
              .map(report -> report.sender().hostName())
              .sorted()
              .toList();

      assertEquals(absentHosts, recovery.listHostsToFence());
      assertThrows(GridException.class, () -> recovery.createOrder(absentHosts.subList(0, 2)));
      assertEquals(2, recovery.createOrder(absentHosts).memberIds().size());
    }
  }

  @Test
  void absentVotersJoinClusterThatWasRecoveredFromOutdatedVoters() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(3, seeds)) {
      recoverFromOutdatedVoters(grid, seeds);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void restoredVotersAreNoMajorityAndNeedFencing() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> restored = grid.cluster.getProcesses().subList(0, 2);
      List<SimulatedDisk> backups =
          backUpAndUpdate(grid, restored).stream().map(SimulatedDisk::copyFiles).toList();
      splitNetwork(grid, restored);
      restoreDirectories(restored, backups);
      grid.cluster.runFor(Duration.ofSeconds(3));
      VoterRecovery recovery = new VoterRecovery(SimulatedOperator.collectReports(restored));

      assertFalse(isServing(restored));
      assertThrows(GridException.class, () -> recovery.createOrder(List.of()));
    }
  }

  @Test
  void clusterOfSecondInitEndsOnceTheFirstReachesIt() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(3, seeds)) {
      List<SimulatedProcess> others = addNonSeeds(grid, seeds);
      eraseSeeds(grid, others, Duration.ofSeconds(6));

      createSecondCluster(grid, others).remove();
      grid.cluster.runFor(Duration.ofMillis(500));

      assertEquals(others, grid.cluster.getRunningProcesses());
      grid.assertIncrementReturns(others.getFirst(), 2);
    }
  }

  @Test
  void clusterOfSecondInitEndsEvenIfTheFirstHasNoCoordinator() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(3, 12, seeds)) {
      List<SimulatedProcess> others = addNonSeeds(grid, seeds);
      grid.cluster.runFor(Duration.ofSeconds(5));
      eraseSeeds(grid, others, Duration.ZERO);

      createSecondCluster(grid, others).remove();
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(0, others.getFirst().getClusterStatus().coordinatorMemberId());
      assertTrue(isServing(others));
      assertEquals(others, grid.cluster.getRunningProcesses());
    }
  }

  @Test
  void configuredClusterIdPreventsSecondInitDuringSplit() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid =
        new CounterCluster(
            1,
            3,
            config -> {
              config.setInitialHostCount(3).setPartitionCount(4);
              if (!seeds.isEmpty()) {
                config.setSeeds(seeds).setClusterId("1f");
              }
            })) {
      List<SimulatedProcess> others = addNonSeeds(grid, seeds);
      eraseSeeds(grid, others, Duration.ofSeconds(6));
      splitNetwork(grid, others);
      for (SimulatedProcess seed : listOthers(grid, others)) {
        seed.start();
        seed.getNode().getClusterAgent().requestCreation();
      }
      grid.cluster.runFor(Duration.ofSeconds(10));

      assertTrue(isServing(others));
      assertAtMostOneSideServes(grid, others);
    }
  }

  @Test
  void atMostOneOfTwoRecoveriesServesOnceTheyReachEachOther() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(4, seeds)) {
      List<SimulatedProcess> all = List.copyOf(grid.cluster.getProcesses());
      all.forEach(process -> process.setRefusalExpected(true));
      grid.cluster.runFor(Duration.ofSeconds(1));
      all.forEach(SimulatedProcess::kill);
      var split = splitNetwork(grid, all.subList(0, 2));
      for (List<SimulatedProcess> side : List.of(all.subList(0, 2), all.subList(2, 4))) {
        setSeeds(seeds, side);
        side.forEach(SimulatedProcess::start);
        for (int step = 0; step < 5; step++) {
          grid.cluster.runFor(Duration.ofSeconds(2));
          SimulatedOperator.continueLossAcceptance(side);
        }
        assertTrue(isServing(side));
      }

      split.remove();
      grid.cluster.runFor(Duration.ofSeconds(1));

      assertAtMostOneSideServes(grid, all.subList(0, 2));
    }
  }

  @Test
  void memberRevealsRestoreOfBackupsAfterWhichOnlyRowsChanged() {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> voters = grid.getVoters();
      List<SimulatedDisk> backups =
          voters.stream().map(each -> each.getDisk().copyVolume()).toList();
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      grid.cluster.runFor(Duration.ofSeconds(66));
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);

      restoreDirectories(voters, backups);
      SimulatedProcess newer = listOthers(grid, voters).getFirst();
      newer.setRefusalExpected(true);
      grid.cluster.runFor(Duration.ofSeconds(5));
      newer.start();
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertFalse(isServing(voters));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void memberRevealsRestoreOfBackupsFromBeforeRecovery(boolean isInBackup, boolean startsFirst) {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(3, seeds)) {
      List<SimulatedProcess> voters = List.copyOf(grid.cluster.getProcesses());
      setSeeds(seeds, voters);
      SimulatedProcess newer = grid.cluster.addHost(1).getProcesses().getFirst();
      if (isInBackup) {
        grid.cluster.startAll();
      }
      grid.assertIncrementReturns(voters.getFirst(), 1);
      grid.stopCluster();
      List<SimulatedDisk> backups =
          voters.stream().map(each -> each.getDisk().copyVolume()).toList();
      voters.getLast().replaceDisk(grid.cluster.createDisk());
      voters.forEach(SimulatedProcess::start);
      grid.acceptLoss(voters);
      grid.cluster.startAll();
      grid.assertIncrementReturns(voters.getFirst(), 2);
      grid.stopCluster();

      grid.cluster.getProcesses().forEach(each -> each.setRefusalExpected(true));
      if (startsFirst) {
        newer.start();
      }
      restoreDirectories(voters, backups);
      grid.cluster.runFor(Duration.ofSeconds(7));
      if (!startsFirst) {
        newer.start();
      }
      grid.cluster.runFor(Duration.ofSeconds(7));

      assertFalse(isServing(voters));
      String progress = newer.getNode().getClusterAgent().describeJoinProgress();
      assertTrue(progress.contains("Keep this directory"), progress);

      newer.kill();
      grid.acceptLoss(voters);
      newer.start();
      grid.cluster.runFor(Duration.ofSeconds(3));
      assertTrue(isServing(voters));
    }
  }

  @Test
  void recoveryOfVotersNamesDetectedRollback() {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> voters = grid.getVoters();
      SimulatedProcess newer = listOthers(grid, voters).getFirst();
      List<SimulatedDisk> backups = backUpAndUpdate(grid, voters);
      newer.kill();
      restoreDirectories(voters, backups);
      grid.cluster.runFor(Duration.ofSeconds(7));
      newer.setRefusalExpected(true);
      newer.start();
      grid.cluster.runFor(Duration.ofSeconds(2));
      voters.forEach(SimulatedProcess::kill);
      voters.subList(0, 2).forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(3));

      String loss = SimulatedOperator.describeLoss(voters.subList(0, 2));
      assertTrue(loss.contains("old copies of its directories"), loss);
    }
  }

  @CartesianTest
  void memberThatRunsAtTheRestoreRevealsIt(
      @CartesianTest.Values(booleans = {false, true}) boolean hasRestarted,
      @CartesianTest.Values(longs = {1, 2, 3, 4, 5}) long seed) {
    try (CounterCluster grid = new CounterCluster(seed, 3, config -> config.setPartitionCount(8))) {
      grid.cluster.addHost(1);
      grid.cluster.startAll();
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> voters = grid.getVoters();
      List<SimulatedDisk> backups =
          voters.stream().map(each -> each.getDisk().copyVolume()).toList();
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      grid.cluster.runFor(Duration.ofSeconds(66));
      SimulatedProcess newer = listOthers(grid, voters).getFirst();
      newer.setRefusalExpected(true);
      voters.forEach(SimulatedProcess::kill);
      if (hasRestarted) {
        newer.kill();
        newer.start();
      }
      grid.cluster.runFor(Duration.ofMillis(500));

      restoreDirectories(voters, backups);
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertFalse(isServing(voters));
      assertEquals(voters, voters.stream().filter(SimulatedProcess::isRunning).toList());
      assertTrue(grid.getPartition().unavailableReason().contains("old copies of its directories"));
    }
  }

  @Test
  void currentVoterRevealsThatAllReplicasOfPartitionAreOld() {
    try (CounterCluster grid = new CounterCluster(5)) {
      grid.cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedProcess> replicas = grid.getReplicas();
      List<SimulatedDisk> backups =
          replicas.stream().map(each -> each.getDisk().copyVolume()).toList();
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      grid.cluster.runFor(Duration.ofSeconds(66));

      restoreDirectories(replicas, backups);
      grid.cluster.runFor(Duration.ofSeconds(5));

      assertEquals(ReadStatus.STALE, readCounter(replicas.getFirst()));
      assertTrue(grid.getPartition().unavailableReason().contains("old copies of its directories"));
      grid.acceptLoss(grid.cluster.getProcesses());
      grid.assertIncrementReturns(replicas.getFirst(), 1);
    }
  }

  /** Restarts or pauses the coordinator {@code count} times. Not every pause causes an election. */
  private static void failCoordinators(
      CounterCluster grid, List<SimulatedProcess> voters, int count, boolean usesPauses) {
    if (!usesPauses) {
      grid.replaceCoordinators(voters, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      long memberId = voters.getFirst().getClusterStatus().coordinatorMemberId();
      grid.cluster.findProcess(memberId).pause(Duration.ofMillis(500).toNanos());
      grid.cluster.runFor(Duration.ofMillis(700));
    }
  }

  /** Replaces two voters, and recovers from their old directories. Returns the stopped members. */
  private static List<SimulatedProcess> recoverFromOutdatedVoters(
      CounterCluster grid, List<InetSocketAddress> seeds) {
    List<SimulatedProcess> recovered = List.copyOf(grid.cluster.getProcesses().subList(0, 2));
    grid.cluster.runFor(Duration.ofSeconds(1));
    List<SimulatedDisk> backups =
        recovered.stream().map(each -> each.getDisk().copyVolume()).toList();
    for (SimulatedProcess replaced : recovered) {
      grid.cluster.addHost(1);
      setSeeds(seeds, grid.cluster.getRunningProcesses());
      grid.cluster.getProcesses().getLast().start();
      grid.cluster.awaitHealth();
      replaced.leave();
      grid.cluster.runUntil(() -> !replaced.isRunning(), TIMEOUT);
    }
    List<SimulatedProcess> absent = grid.cluster.getRunningProcesses();
    grid.stopCluster();
    setSeeds(seeds, recovered);
    restoreDirectories(recovered, backups);
    grid.acceptLoss(recovered);
    grid.assertIncrementReturns(recovered.getFirst(), 1);

    setSeeds(seeds, absent);
    return absent;
  }

  /** Makes the present processes the seeds, and returns those of three new hosts. */
  private static List<SimulatedProcess> addNonSeeds(
      CounterCluster grid, List<InetSocketAddress> seeds) {
    List<SimulatedProcess> seedProcesses = List.copyOf(grid.cluster.getProcesses());
    setSeeds(seeds, seedProcesses);
    List.of(1, 1, 1).forEach(grid.cluster::addHost);
    grid.cluster.startAll();
    List<SimulatedProcess> others = listOthers(grid, seedProcesses);
    grid.assertIncrementReturns(others.getFirst(), 1);
    return others;
  }

  private static void eraseSeeds(
      CounterCluster grid, List<SimulatedProcess> others, Duration interval) {
    for (SimulatedProcess seed : listOthers(grid, others)) {
      seed.kill();
      seed.replaceDisk(grid.cluster.createDisk());
      grid.cluster.runFor(interval);
    }
  }

  /** Creates a cluster on all processes but {@code others}, behind the split that it returns. */
  private static SimulatedNetwork.Rule createSecondCluster(
      CounterCluster grid, List<SimulatedProcess> others) {
    List<SimulatedProcess> seedProcesses = listOthers(grid, others);
    var split = splitNetwork(grid, others);
    for (SimulatedProcess seed : seedProcesses) {
      seed.setRefusalExpected(true);
      seed.start();
      seed.getNode().getClusterAgent().requestCreation();
    }
    grid.cluster.runUntil(
        () -> seedProcesses.stream().allMatch(SimulatedProcess::isReady), TIMEOUT);

    return split;
  }

  private static void assertAtMostOneSideServes(CounterCluster grid, List<SimulatedProcess> side) {
    assertFalse(isServing(side) && isServing(listOthers(grid, side)), "both sides serve");
  }

  /** Returns whether one of {@code processes} can read any of the first 100 routing keys. */
  private static boolean isServing(List<SimulatedProcess> processes) {
    return processes.stream()
        .filter(SimulatedProcess::isRunning)
        .anyMatch(process ->
            LongStream.range(0, 100)
                .anyMatch(key ->
                    process.getClient().tryRead(key, CounterCluster.newRow()) != ReadStatus.STALE));
  }

  /** Copies the directories after a stop, restarts the cluster and updates the counter to 2. */
  private static List<SimulatedDisk> backUpAndUpdate(
      CounterCluster grid, List<SimulatedProcess> processes) {
    grid.assertIncrementReturns(grid.getPrimary(), 1);
    grid.stopCluster();
    List<SimulatedDisk> backups =
        processes.stream().map(each -> each.getDisk().copyVolume()).toList();
    grid.cluster.startAll();
    grid.assertIncrementReturns(grid.getPrimary(), 2);
    grid.cluster.runFor(Duration.ofSeconds(1));
    return backups;
  }

  private static void restoreDirectories(
      List<SimulatedProcess> processes, List<SimulatedDisk> backups) {
    processes.forEach(SimulatedProcess::kill);
    for (int i = 0; i < processes.size(); i++) {
      processes.get(i).replaceDisk(backups.get(i));
      processes.get(i).start();
    }
  }

  private static SimulatedNetwork.Rule splitNetwork(
      CounterCluster grid, List<SimulatedProcess> side) {
    return grid.cluster
        .getNetwork()
        .dropPackets(packet -> side.contains(packet.source()) != side.contains(packet.target()));
  }

  /** Later starts use {@code seeds}, once it is not empty. */
  private static CounterCluster createWithSeeds(int hostCount, List<InetSocketAddress> seeds) {
    return createWithSeeds(hostCount, 4, seeds);
  }

  private static CounterCluster createWithSeeds(
      int hostCount, int partitionCount, List<InetSocketAddress> seeds) {
    return new CounterCluster(
        1,
        hostCount,
        config -> {
          config.setInitialHostCount(hostCount).setPartitionCount(partitionCount);
          if (!seeds.isEmpty()) {
            config.setSeeds(seeds);
          }
        });
  }

  private static void setSeeds(List<InetSocketAddress> seeds, List<SimulatedProcess> processes) {
    seeds.clear();
    processes.forEach(process -> seeds.add(process.getAddress()));
  }

  private static ReadStatus readCounter(SimulatedProcess process) {
    return process.getClient().tryRead(CounterCluster.KEY, CounterCluster.newRow());
  }

  private static List<SimulatedProcess> listOthers(
      CounterCluster grid, List<SimulatedProcess> processes) {
    return grid.cluster.getProcesses().stream().filter(each -> !processes.contains(each)).toList();
  }
}
