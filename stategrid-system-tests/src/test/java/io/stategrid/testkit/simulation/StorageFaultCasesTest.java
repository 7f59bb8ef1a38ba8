package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.internal.protocol.MessageType;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters whose disks fail, or lose files, while the members run. */
class StorageFaultCasesTest {
  /** What can happen to the files of one host. */
  enum Damage {
    DELETED_DIRECTORY,
    DELETED_NODE_FILES,
    DELETED_MANIFESTS,
    DELETED_SEGMENTS;

    void applyTo(SimulatedDisk disk) {
      switch (this) {
        case DELETED_DIRECTORY -> disk.deleteDirectory();
        case DELETED_NODE_FILES -> deleteFiles(disk, "node-");
        case DELETED_MANIFESTS -> deleteFiles(disk, "manifest-");
        case DELETED_SEGMENTS -> deleteFiles(disk, "log-");
      }
    }

    private static void deleteFiles(SimulatedDisk disk, String prefix) {
      disk.listFiles().stream().filter(name -> name.startsWith(prefix)).forEach(disk::deleteFile);
    }
  }

  @ParameterizedTest
  @EnumSource
  void clusterWithoutDirectoriesAcknowledgesNothingAndHandsItsRowsToNewMembers(
      Durability durability) {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setDurability(durability))) {
      List<SimulatedProcess> originals = List.copyOf(grid.cluster.getProcesses());
      grid.assertIncrementReturns(originals.getFirst(), 1);
      originals.forEach(process -> process.getDisk().deleteDirectory());
      grid.cluster.runFor(Duration.ofMillis(50));

      var refused = grid.submit(originals.getFirst(), CounterCluster.Ending.RETURN);

      assertNotEquals(Outcome.APPLIED, grid.cluster.awaitResult(refused).outcome());
      originals.forEach(process -> assertProblem(process, MemberProblem.Kind.DATA_DIRECTORY_LOST));
      grid.cluster.getHosts().stream()
          .map(SimulatedHost::addProcess)
          .toList()
          .forEach(SimulatedProcess::start);
      grid.cluster.runUntil(
          () -> originals.stream().noneMatch(StorageFaultCasesTest::hasRole), TIMEOUT);
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void primaryThatLosesFilesIsReplacedAndCatchesUpAfterRestart(Damage damage) {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess damaged = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      grid.assertIncrementReturns(caller, 1);

      damage.applyTo(damaged.getDisk());

      grid.cluster.runUntil(() -> !grid.getPrimary().equals(damaged), TIMEOUT);
      assertProblem(damaged, MemberProblem.Kind.DATA_DIRECTORY_LOST);
      grid.assertIncrementReturns(caller, 2);
      damaged.kill();
      grid.cluster.startAll();
      grid.assertEveryCopyHolds(2);
    }
  }

  @Test
  void memberWhoseRingFilledDuringStallRegainsItsRoles() {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess stalled = grid.getReplicas().getLast();
      stalled.getDisk().suspendWorker("log-writer", true);
      for (int rowKey = 1000; rowKey < 1100; rowKey++) {
        grid.submitWrite(primary, rowKey, new CounterCluster.Counter(1, "x".repeat(4000)));
      }
      grid.cluster.runUntil(() -> !hasRole(stalled), TIMEOUT);
      grid.cluster.runFor(Duration.ofSeconds(3));

      stalled.getDisk().suspendWorker("log-writer", false);

      grid.cluster.runUntil(() -> hasRole(stalled), TIMEOUT);
      grid.cluster.runFor(Duration.ofSeconds(5));
      primary.kill();
      grid.assertIncrementReturns(stalled, 1);
    }
  }

  /** A member that resumes after a pause can read an APPEND after the end of its assignment. */
  @Test
  void entriesFetchedWithoutAssignmentBlockNoCheckpoint() {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(3)); // A new cluster state would discard the replica.
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess backup = grid.getReplicas().getLast();
      SimulatedProcess unassigned = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(primary, 1);
      int partitionId = grid.getPartition().partitionId();
      List<byte[]> appends = new ArrayList<>();
      backup.interceptMessages((sourceId, buffer, offset, length) -> {
        if (buffer.getByte(offset) == MessageType.APPEND
            && buffer.getShort(offset + 1) == partitionId) {
          appends.add(new byte[length]);
          buffer.getBytes(offset, appends.getLast());
        }
        backup.getNode().onMessage(sourceId, buffer, offset, length);
      });
      grid.cluster.runUntil(() -> !appends.isEmpty(), TIMEOUT);
      byte[] append = appends.getFirst();
      long checkpointCount = CounterCluster.getStatistic(unassigned, "storage_checkpoints");

      unassigned
          .getNode()
          .onMessage(primary.getNode().getMemberId(), new UnsafeBuffer(append), 0, append.length);
      grid.cluster.runFor(Duration.ofMillis(100));

      assertEquals(1, CounterCluster.getStatistic(unassigned, "replica_repairs"));
      // The first checkpoints of new replicas wait for this one.
      assertEquals(
          checkpointCount + 1, CounterCluster.getStatistic(unassigned, "storage_checkpoints"));
    }
  }

  /** The default durability: the power fails everywhere, and one of the disks is damaged. */
  @ParameterizedTest
  @EnumSource
  void noAcknowledgedUpdateIsLostWithAnyOneDamagedDisk(Damage damage) {
    for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
      try (CounterCluster grid = new CounterCluster(3)) {
        List<SimulatedProcess> replicas = grid.getReplicas();
        grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 1);
        grid.cluster.getHosts().forEach(SimulatedHost::losePower);
        damage.applyTo(replicas.get(replicaIndex).getDisk());
        replicas.forEach(SimulatedProcess::start);

        // The survivors cannot prove that neither of them was restored from a backup.
        grid.acceptLoss(replicas);

        grid.assertEveryCopyHolds(50);
      }
    }
  }

  @Test
  void onlySeedRejoinsAfterLossOfItsNodeFiles() {
    List<InetSocketAddress> seeds = new ArrayList<>();
    try (CounterCluster grid =
        new CounterCluster(
            1,
            3,
            config -> {
              if (!seeds.isEmpty()) {
                config.setSeeds(seeds);
              }
            })) {
      SimulatedProcess seed = grid.getPrimary();
      seeds.add(seed.getAddress());
      grid.cluster.runFor(Duration.ofSeconds(2));
      seed.kill();
      Damage.DELETED_NODE_FILES.applyTo(seed.getDisk());

      grid.cluster.startAll();
    }
  }

  @Test
  void voterThatCannotWriteItsNodeFileLosesItsVoteBeforeAnotherCrashes() {
    try (CounterCluster grid = new CounterCluster(7)) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      grid.cluster.runFor(Duration.ofSeconds(2));
      List<SimulatedProcess> voters =
          grid.cluster.getProcesses().stream().filter(StorageFaultCasesTest::isVoter).toList();
      SimulatedProcess unwritable = voters.getFirst();

      unwritable.getDisk().setUnwritable("node-0", true);

      grid.cluster.runUntil(() -> !hasRole(unwritable), TIMEOUT);
      assertProblem(unwritable, MemberProblem.Kind.DISK_FAILING);
      grid.cluster.runFor(Duration.ofSeconds(8));
      assertFalse(hasRole(unwritable), "it gets no role back");
      voters
          .subList(1, 1 + voters.size() / 2)
          .forEach(voter -> {
            voter.kill();
            grid.cluster.runFor(Duration.ofSeconds(1));
          });
      grid.assertIncrementReturns(unwritable, 2);
    }
  }

  @Test
  void killOfEveryProcessLosesNothingAfterRingsWereDeleted() {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setDurability(Durability.PROCESS_CRASH))) {
      grid.cluster.getProcesses().forEach(process -> process.getDisk().deleteStagingMemory());
      grid.cluster.runFor(Duration.ofMillis(200));
      grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 1);

      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(50);
    }
  }

  @Test
  void powerLossAfterRestartWithFailedSyncsLosesNothing() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> processes = List.copyOf(grid.cluster.getProcesses());
      grid.assertIncrementReturns(processes.getFirst(), 1);
      for (SimulatedProcess process : processes) {
        process.getDisk().setFailedPagesReadable(true);
        process.getDisk().setSyncFailing(true);
      }
      var _ = grid.submit(grid.getPrimary(), CounterCluster.Ending.RETURN);
      grid.cluster.runFor(Duration.ofMillis(50));
      for (SimulatedProcess process : processes) {
        process.kill();
        process.getDisk().deleteStagingMemory();
        process.getDisk().setSyncFailing(false);
      }
      grid.cluster.startAll();
      grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 3);

      grid.cluster.getHosts().forEach(SimulatedHost::losePower);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(52);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true", "3, false"})
  void logsWithoutAnyNodeFileAreRecovered(int hostCount, boolean isStopped) {
    try (CounterCluster grid =
        new CounterCluster(1, hostCount, config -> config.setRequiredBackups(hostCount / 2))) {
      List<SimulatedProcess> processes = List.copyOf(grid.cluster.getProcesses());
      grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 1);
      grid.cluster.runFor(Duration.ofSeconds(2));
      if (isStopped) {
        grid.getPrimary().stopCluster();
        grid.cluster.runUntil(() -> grid.cluster.getRunningProcesses().isEmpty(), TIMEOUT);
      }
      processes.forEach(SimulatedProcess::kill);
      processes.forEach(process -> Damage.DELETED_NODE_FILES.applyTo(process.getDisk()));
      processes.forEach(SimulatedProcess::start);

      grid.acceptLoss(processes);

      grid.assertEveryCopyHolds(50);
      grid.assertIncrementReturns(processes.getFirst(), 51);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDirectoryOfPrimaryWithoutRequiredBackupsYieldsToItsBackups(boolean isColdStart) {
    try (CounterCluster grid = new CounterCluster(1, 3, config -> config.setRequiredBackups(0))) {
      SimulatedProcess primary = grid.getPrimary();
      grid.assertIncrementReturns(primary, 1);
      grid.cluster.runFor(Duration.ofSeconds(2));
      SimulatedDisk oldDisk = primary.getDisk().copyVolume();
      grid.assertAppliedInOrder(grid.submitIncrements(primary, 49), 2);
      grid.cluster.runFor(Duration.ofSeconds(1));

      (isColdStart ? grid.cluster.getProcesses() : List.of(primary))
          .forEach(SimulatedProcess::kill);
      primary.replaceDisk(oldDisk);
      grid.cluster.startAll();

      grid.assertEveryCopyHolds(50);
    }
  }

  @Test
  void oldDirectoryOfOnlyMemberServesNoOldValue() {
    try (CounterCluster grid = new CounterCluster(1, 1, config -> config.setRequiredBackups(0))) {
      SimulatedProcess primary = grid.getPrimary();
      grid.assertIncrementReturns(primary, 1);
      grid.cluster.runFor(Duration.ofSeconds(2));
      SimulatedDisk oldDisk = primary.getDisk().copyFiles();
      grid.assertIncrementReturns(primary, 2);

      primary.kill();
      primary.replaceDisk(oldDisk);
      primary.start();
      grid.cluster.runFor(Duration.ofSeconds(5));

      assertEquals(
          ReadStatus.STALE,
          primary.getClient().tryRead(CounterCluster.KEY, CounterCluster.newRow()));
      grid.acceptLoss(List.of(primary));
      grid.assertIncrementReturns(primary, 2);
    }
  }

  private static void assertProblem(SimulatedProcess process, MemberProblem.Kind kind) {
    List<MemberProblem> problems = process.getNode().getStatistics().problems();
    assertTrue(problems.stream().anyMatch(problem -> problem.kind() == kind), problems::toString);
  }

  private static boolean isVoter(SimulatedProcess process) {
    long memberId = process.getNode().getMemberId();
    return process.getClusterStatus().members().stream()
        .anyMatch(member -> member.memberId() == memberId && member.isVoter());
  }

  private static boolean hasRole(SimulatedProcess process) {
    long memberId = process.getNode().getMemberId();
    return isVoter(process)
        || process.getClusterStatus().partitions().stream()
            .anyMatch(partition ->
                !partition.isActive()
                    || partition.primaryMemberId() == memberId
                    || partition.backupMemberIds().contains(memberId));
  }
}
