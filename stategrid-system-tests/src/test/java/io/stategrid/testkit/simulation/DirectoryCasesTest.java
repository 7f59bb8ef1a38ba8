package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberInfo;
import io.stategrid.internal.cluster.RecoveryOrder;
import io.stategrid.internal.cluster.VoterRecovery;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restored, copied, moved and erased data directories cost time, and never an update (I16). */
final class DirectoryCasesTest {
  private static final Duration OBSERVATION = Duration.ofSeconds(5);

  @Test
  void directoryRestoredFromCleanStopDoesNotResumeWithVoterThatMissedTheLastRun() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      grid.stopCluster();
      SimulatedDisk backup = all.get(0).getDisk().copyVolume();
      all.subList(0, 2).forEach(SimulatedProcess::start);
      grid.acceptLoss(all.subList(0, 2));
      grid.assertIncrementReturns(all.get(0), 11);
      grid.stopCluster();

      all.get(0).replaceDisk(backup);
      List.of(all.get(0), all.get(2)).forEach(SimulatedProcess::start);
      assertNoneBecomesReady(grid, grid.cluster.getRunningProcesses());

      grid.cluster.startAll();
      grid.assertEveryCopyHolds(11);
    }
  }

  @Test
  void secondRecoveryFromRestoredDirectoryIsNotOverriddenByTheFirst() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      grid.stopCluster();
      SimulatedDisk backup = all.get(0).getDisk().copyVolume();
      all.subList(0, 2).forEach(SimulatedProcess::start);
      grid.acceptLoss(all.subList(0, 2));
      grid.assertIncrementReturns(all.get(0), 11);
      for (int restart = 0; restart < 3; restart++) {
        grid.stopCluster();
        all.subList(0, 2).forEach(SimulatedProcess::start);
        grid.cluster.awaitHealth();
      }
      grid.stopCluster();
      all.get(0).replaceDisk(backup);
      List<SimulatedProcess> recovered = List.of(all.get(0), all.get(2));
      recovered.forEach(SimulatedProcess::start);
      grid.acceptLoss(recovered);
      grid.assertAppliedInOrder(grid.submitIncrements(all.get(0), 5), 11);

      all.get(1).start();

      assertNoneBecomesReady(grid, List.of(all.get(1)));
      grid.assertIncrementReturns(all.get(2), 16);
    }
  }

  @Test
  void directoryRestoredFromBeforeGrowthStartsNoSecondHistory() {
    try (CounterCluster grid = createWithCount(2, 10)) {
      SimulatedProcess first = grid.cluster.getProcesses().getFirst();
      SimulatedDisk backup = first.getDisk().copyWithMemory();
      grid.cluster.addHost(1);
      grid.cluster.startAll();
      grid.cluster.addHost(1);
      grid.cluster.startAll();
      first.kill();
      SimulatedProcess joiner = grid.cluster.addHost(1).getProcesses().getFirst();
      joiner.start();
      grid.cluster.awaitHealth();
      grid.assertIncrementReturns(joiner, 11);

      first.replaceDisk(backup);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(11);
    }
  }

  @Test
  void copyOfRunningMemberJoinsWithoutReplacingIt() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      SimulatedProcess original = grid.getPrimary();
      SimulatedProcess copy = original.getHost().addProcess();
      copy.replaceDisk(original.getDisk().copyWithMemory());
      int epoch = grid.getPartition().epoch();

      grid.cluster.startAll();
      grid.cluster.runFor(OBSERVATION);

      assertEquals(epoch, grid.getPartition().epoch());
      assertEquals(
          4, original.getClusterStatus().members().stream().filter(MemberInfo::isUp).count());
      assertFalse(SimulatedOperator.hasMovedDirectory(grid.cluster.getRunningProcesses()));
      grid.assertIncrementReturns(copy, 11);
    }
  }

  @Test
  void copyFromBeforeFirstSaveJoinsBesideItsOriginal() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      SimulatedProcess original = grid.getPrimary().getHost().addProcess();
      original.start();
      original.getHost().addProcess().replaceDisk(original.getDisk().copyWithMemory());

      grid.cluster.startAll();

      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void copiedClusterWithOwnSeedsNeverContactsTheOriginal() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(seeds)) {
      List<SimulatedProcess> originals = List.copyOf(grid.cluster.getProcesses());
      grid.assertAppliedInOrder(grid.submitIncrements(originals.getFirst(), 10), 1);
      List<SimulatedProcess> copies = new ArrayList<>();
      for (SimulatedProcess original : originals) {
        copies.add(original.getHost().addProcess());
        copies.getLast().replaceDisk(original.getDisk().copyWithMemory());
      }
      copies.add(grid.cluster.addHost(1).getProcesses().getFirst()); // Its directory is empty.
      copies.forEach(copy -> seeds.add(copy.getAddress()));
      List<String> contacts = new ArrayList<>();
      copies.forEach(SimulatedProcess::start);
      for (SimulatedProcess original : originals) {
        original.interceptMessages((sourceId, buffer, offset, length) -> {
          SimulatedProcess source = grid.cluster.findProcess(sourceId);
          if (copies.contains(source)) {
            contacts.add(source + " to " + original);
          }
          original.getNode().onMessage(sourceId, buffer, offset, length);
        });
      }

      assertNoneBecomesReady(grid, copies);
      String progress = copies.getFirst().getNode().getClusterAgent().describeJoinProgress();
      assertTrue(progress.contains("was moved or copied from address=127.0.1.1:7400"), progress);
      assertTrue(describeRecovery(copies).contains("nothing in them is lost"));
      grid.acceptLoss(copies);

      grid.assertAppliedInOrder(grid.submitIncrements(copies.getFirst(), 5), 11);
      grid.assertIncrementReturns(originals.getFirst(), 11);
      assertNotEquals(getClusterId(originals.getFirst()), getClusterId(copies.getFirst()));
      assertEquals(List.of(), contacts);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,false", "2,true", "2,false"})
  void oneMovedHostNeedsNoOperatorInRestartOfWholeCluster(int movedIndex, boolean isCleanStop) {
    try (CounterCluster grid = createWithCount(3, 10)) {
      endAllProcesses(grid, isCleanStop);

      grid.cluster.getProcesses().get(movedIndex).moveToNewAddress();
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterWhoseAddressesAllChangedWaitsForOperatorAndLosesNothing(boolean isCleanStop) {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      long clusterId = getClusterId(all.getFirst());
      endAllProcesses(grid, isCleanStop);

      all.forEach(SimulatedProcess::moveToNewAddress);
      all.forEach(SimulatedProcess::start);
      assertNoneBecomesReady(grid, all);
      grid.acceptLoss(all);

      grid.assertEveryCopyHolds(10);
      assertNotEquals(clusterId, getClusterId(all.getFirst()));
    }
  }

  @Test
  void stableNamesSurviveChangeOfEveryIpAddressWithOneSeed() throws UnknownHostException {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(seeds)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      grid.assertIncrementReturns(all.getFirst(), 1);
      // The first restart only gives names to the old IP addresses.
      for (byte subnet = 1; subnet <= 2; subnet++) {
        for (int index = 0; index < all.size(); index++) {
          byte[] ip = {127, 0, subnet, (byte) (index + 1)};
          all.get(index).kill();
          all.get(index)
              .moveToAddress(
                  new InetSocketAddress(InetAddress.getByAddress("h" + index + ".test", ip), 7400));
        }
        seeds.clear();
        seeds.add(new InetSocketAddress(InetAddress.ofLiteral("127.0." + subnet + ".3"), 7400));
        grid.cluster.startAll();
      }

      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void votersWithNewIpAddressesMeetAtSeedWhoseStateDoesNotNameThem() throws UnknownHostException {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(seeds)) {
      SimulatedProcess seed = grid.getPrimary();
      seeds.add(seed.getAddress());
      SimulatedDisk backup = seed.getDisk().copyVolume();
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      grid.assertIncrementReturns(seed, 1);
      for (byte subnet = 1; subnet <= 2; subnet++) {
        grid.stopCluster();
        seed.replaceDisk(backup.copyVolume());
        for (SimulatedProcess voter : voters) {
          byte[] ip = voter.getAddress().getAddress().getAddress();
          ip[2] = subnet;
          InetAddress address = InetAddress.getByAddress(voter.getHostName() + ".test", ip);
          voter.moveToAddress(new InetSocketAddress(address, voter.getAddress().getPort()));
          voter.start();
        }
        seed.start();
        grid.cluster.runUntil(() -> seed.getClusterStatus().coordinatorMemberId() != 0, TIMEOUT);
        grid.cluster.startAll();
      }

      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 300, 500, 800, 1500})
  void directoryThatMovesTwiceInRunningClusterNeedsNoOperator(int intervalMs) {
    try (CounterCluster grid = createWithCount(3, 10)) {
      SimulatedProcess moved = grid.getPrimary();
      for (int move = 0; move < 2; move++) {
        moved.kill();
        moved.moveToNewAddress();
        moved.start();
        grid.cluster.runFor(Duration.ofMillis(intervalMs));
      }

      grid.cluster.awaitHealth();
      grid.assertEveryCopyHolds(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 500, 800, 1500})
  void directoryThatMovesInTwoRestartsOfTheClusterLosesNothing(int intervalMs) {
    try (CounterCluster grid = createWithCount(3, 10)) {
      moveInTwoRestarts(grid, intervalMs);

      grid.acceptLoss(grid.cluster.getProcesses());
      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  @ExpectedToFail(
      value = "O66: a directory answers for one former id only.",
      withExceptions = AssertionError.class)
  void directoryThatMovesInTwoRestartsOfTheClusterNeedsNoOperator() {
    for (int intervalMs = 100; intervalMs <= 1500; intervalMs += 100) {
      try (CounterCluster grid = createWithCount(3, 10)) {
        moveInTwoRestarts(grid, intervalMs);

        grid.cluster.awaitHealth();
      }
    }
  }

  private static void moveInTwoRestarts(CounterCluster grid, int intervalMs) {
    SimulatedProcess moved = grid.getPrimary();
    for (int move = 0; move < 2; move++) {
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      moved.moveToNewAddress();
      grid.cluster.getProcesses().forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofMillis(intervalMs));
    }
  }

  @Test
  void copyThatAdvertisesTheAddressOfItsRunningOriginalReplacesNobody() {
    List<InetSocketAddress> advertised = new ArrayList<>();
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> advertised.forEach(config::setAdvertisedAddress))) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess original = grid.getPrimary();
      int epoch = grid.getPartition().epoch();
      SimulatedProcess copy = grid.cluster.addHost(1).getProcesses().getFirst();
      copy.replaceDisk(original.getDisk().copyWithMemory());
      advertised.add(original.getAddress());

      copy.start();

      assertNoneBecomesReady(grid, List.of(copy));
      assertEquals(epoch, grid.getPartition().epoch());
      grid.assertIncrementReturns(original, 1);
    }
  }

  @Test
  void startAtWrongAddressesIsUndoneByStartAtRecordedOnes() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      List<InetSocketAddress> addresses = all.stream().map(SimulatedProcess::getAddress).toList();
      for (int attempt = 0; attempt < 2; attempt++) {
        all.forEach(SimulatedProcess::kill);
        all.forEach(SimulatedProcess::moveToNewAddress);
        all.forEach(SimulatedProcess::start);
        assertNoneBecomesReady(grid, all);
      }

      for (int index = 0; index < all.size(); index++) {
        all.get(index).kill();
        all.get(index).moveToAddress(addresses.get(index));
      }
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void hostsThatClosedOneByOneRecoverFromAnyErasedDisk(int erasedIndex) {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      for (SimulatedProcess process : all) {
        process.leave();
        grid.cluster.runFor(Duration.ofSeconds(2));
        assertFalse(process.isRunning());
      }

      all.get(erasedIndex).replaceDisk(grid.cluster.createDisk());
      all.forEach(SimulatedProcess::start);
      grid.acceptLoss(all);

      grid.assertEveryCopyHolds(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,0", "3,1", "3,2", "5,3", "5,4"})
  void hostsThatClosedOneByOneNeedNoOperatorAfterOneHasMoved(int hostCount, int movedIndex) {
    try (CounterCluster grid = createWithCount(hostCount, 10)) {
      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        process.leave();
        grid.cluster.runUntil(() -> !process.isRunning(), TIMEOUT);
        grid.cluster.runFor(Duration.ofSeconds(1));
      }
      grid.cluster.getProcesses().get(movedIndex).moveToNewAddress();

      grid.cluster.startAll();

      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void recoversAfterMovedReplicaLeavesWhilePrimaryRestarts() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      grid.addVoterProcesses();
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess moved = grid.getReplicas().getLast();
      moved.kill();
      primary.kill();
      moved.moveToNewAddress();
      moved.start();
      grid.cluster.runUntil(
          () ->
              moved.getClusterStatus().members().stream()
                  .anyMatch(member -> member.address().equals(moved.getAddress())),
          TIMEOUT);
      moved.leave();
      primary.start();
      grid.cluster.runUntil(() -> !moved.isRunning(), TIMEOUT);

      assertTrue(
          grid.cluster.getScheduler().runUntil(grid.cluster::isHealthy, TIMEOUT.toNanos()),
          grid.cluster::findHealthProblem);
    }
  }

  @Test
  void restartAfterLossOfThirdHostNeedsNoOperator() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      all.get(0).kill();
      grid.cluster.runFor(Duration.ofSeconds(2));

      all.get(1).kill();
      all.get(1).start();
      grid.cluster.awaitHealth();

      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void oneReplicaThatWasNoVoterRecoversItsPartition() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      SimulatedProcess survivor = grid.getPrimary();
      grid.addVoterProcesses();
      assertFalse(RestartCasesTest.isVoter(survivor));
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);

      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        if (!process.equals(survivor)) {
          process.replaceDisk(grid.cluster.createDisk());
        }
        process.start();
      }
      grid.acceptLoss(grid.cluster.getProcesses());

      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void replicasThatRestartAsNonOwnersHandTheirLogToNewOwners() {
    AtomicBoolean isOwner = new AtomicBoolean(true);
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setOwnPartitions(isOwner.get()))) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.addVoterProcesses();

      replicas.forEach(SimulatedProcess::kill);
      isOwner.set(false);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 400})
  void crashOfLastReplicaDuringAcceptanceDoesNotWidenTheLoss(int delayMs) {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> replicas = grid.getReplicas();
      List<SimulatedProcess> voters = grid.addVoterProcesses();
      SimulatedProcess survivor = replicas.getLast();
      replicas.subList(0, 2).forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(2));
      voters.getFirst().getNode().getClusterAgent().requestAcceptLoss();
      grid.cluster.runFor(Duration.ofMillis(delayMs));

      survivor.kill();
      grid.cluster.runFor(Duration.ofSeconds(8));
      assertNotNull(grid.getPartition().unavailableReason());

      survivor.start();
      grid.acceptLoss(grid.cluster.getRunningProcesses());
      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void listedMemberThatMissesTheRecoveryOrderStillJoins() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      all.forEach(SimulatedProcess::kill);
      all.forEach(SimulatedProcess::moveToNewAddress);
      all.forEach(SimulatedProcess::start);
      grid.cluster.runFor(OBSERVATION);
      VoterRecovery recovery = new VoterRecovery(SimulatedOperator.collectReports(all));
      RecoveryOrder order = recovery.createOrder(recovery.listHostsToFence());
      all.getFirst().kill();
      all.getFirst().start();

      all.forEach(process -> process.getNode().getClusterAgent().applyRecoveryOrder(order));
      grid.acceptLoss(all);

      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void logThatNoEpochNamesIsKeptWhileItsPartitionIsUnavailable() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> others = List.copyOf(grid.cluster.getProcesses().subList(0, 2));
      SimulatedProcess removed = grid.cluster.getProcesses().getLast();
      others.getFirst().getHost().addProcess();
      grid.cluster.startAll();
      removed.kill();
      grid.cluster.runFor(Duration.ofSeconds(7));

      others.forEach(SimulatedProcess::kill);
      // The added process has the newest state, whose replica sets name only these directories.
      others.forEach(process -> process.replaceDisk(grid.cluster.createDisk()));

      grid.cluster.getProcesses().stream()
          .filter(process -> !process.isRunning())
          .forEach(SimulatedProcess::start);
      grid.acceptLoss(grid.cluster.getProcesses());

      grid.assertEveryCopyHolds(10);
    }
  }

  @Test
  void copyAtAnObsoleteSeedAddressOfTheOriginalStaysIsolated() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid = createWithSeeds(seeds)) {
      List<SimulatedProcess> originals = List.copyOf(grid.cluster.getProcesses());
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess copy = grid.cluster.addHost(1).getProcesses().getFirst();
      copy.replaceDisk(originals.getFirst().getDisk().copyWithMemory());
      seeds.add(copy.getAddress());
      copy.start();

      originals.getLast().kill();
      originals.getLast().start(); // Its only seed is the copy.

      assertNoneBecomesReady(grid, List.of(copy));
    }
  }

  @Test
  void absentDirectoriesCannotJoinClusterThatWasRecoveredFromMinority() {
    try (CounterCluster grid = createWithCount(3, 10)) {
      List<SimulatedProcess> all = List.copyOf(grid.cluster.getProcesses());
      all.forEach(SimulatedProcess::kill);
      SimulatedProcess spare = grid.cluster.addHost(1).getProcesses().getFirst();
      List<SimulatedProcess> recovered = List.of(all.getFirst(), spare);
      recovered.forEach(SimulatedProcess::start);
      grid.cluster.runFor(OBSERVATION);
      assertTrue(describeRecovery(recovered).contains("a separate cluster with a new id"));
      grid.acceptLoss(recovered);
      grid.assertIncrementReturns(spare, 11);

      all.subList(1, 3).forEach(SimulatedProcess::start);

      assertNoneBecomesReady(grid, all.subList(1, 3));
      grid.assertIncrementReturns(spare, 12);
    }
  }

  /** Later starts use {@code seeds}, once it is not empty. */
  private static CounterCluster createWithSeeds(List<InetSocketAddress> seeds) {
    return new CounterCluster(
        1,
        3,
        config -> {
          if (!seeds.isEmpty()) {
            config.setSeeds(seeds);
          }
        });
  }

  /** Every replica holds the count. */
  private static CounterCluster createWithCount(int hostCount, int count) {
    CounterCluster grid = new CounterCluster(hostCount);
    grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), count), 1);
    grid.cluster.runFor(Duration.ofSeconds(1));
    return grid;
  }

  private static void endAllProcesses(CounterCluster grid, boolean isCleanStop) {
    if (isCleanStop) {
      grid.stopCluster();
    } else {
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
    }
  }

  private static void assertNoneBecomesReady(
      CounterCluster grid, List<SimulatedProcess> processes) {
    grid.cluster.runFor(OBSERVATION);
    assertEquals(List.of(), processes.stream().filter(SimulatedProcess::isReady).toList());
  }

  private static String describeRecovery(List<SimulatedProcess> processes) {
    return new VoterRecovery(SimulatedOperator.collectReports(processes)).describeLoss().toString();
  }

  private static long getClusterId(SimulatedProcess process) {
    return process.getNode().getClusterAgent().createRecoveryReport().clusterId();
  }
}
