package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.MemberProblem.Severity;
import io.stategrid.internal.config.Capacities;
import io.stategrid.testkit.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReplicaStorageTest {
  private final SimulatedMachine machine = new SimulatedMachine(1);
  private final SimulatedDisk disk = machine.disk;

  @Test
  void savesWithinTheDutyCycleInProcessCrashMode() {
    StorageProcess process = startWithReplica(PROCESS_CRASH);

    process.getReplica(0).appendEntry(process.storage, 150);
    process.storage.flush();
    disk.killProcess();

    assertEquals(1, process.storage.getSavedIndex(0));
    assertEquals(1, machine.startProcess(PROCESS_CRASH).getReplica(0).getLastIndex());
  }

  @Test
  void savesOnlyAfterSyncInFsyncMode() {
    StorageProcess process = startWithReplica(FSYNC);

    process.getReplica(0).appendEntry(process.storage, 150);
    process.storage.flush();
    assertEquals(0, process.storage.getSavedIndex(0));
    process.waitUntilSaved();
    disk.losePower();

    StorageProcess restarted = machine.startProcess(FSYNC);
    assertEquals(1, restarted.storage.getSavedIndex(0));
    assertTrue(restarted.storage.isComplete(0));
  }

  @Test
  void staysIncompleteAfterRebootUntilMarkedComplete() {
    startWithReplica(PROCESS_CRASH).appendEntries(0, 200, 150);
    disk.losePower();
    machine.startProcess(PROCESS_CRASH).close();

    StorageProcess process = machine.startProcess(PROCESS_CRASH);
    assertFalse(process.storage.isComplete(0));
    process.storage.markComplete(0);
    process.runCycle();
    disk.killProcess();

    ReplicaStorage storage = machine.startProcess(PROCESS_CRASH).storage;
    assertTrue(storage.isComplete(0));
    assertFalse(storage.isComplete(1), "a partition of which nothing was recovered");
  }

  @Test
  void staysCompleteAfterCleanCloseAndReboot() {
    try (StorageProcess process = startWithReplica(PROCESS_CRASH)) {
      process.appendEntries(0, 200, 150);
    }
    disk.losePower();

    StorageProcess process = machine.startProcess(PROCESS_CRASH);

    assertTrue(process.storage.isComplete(0));
    assertEquals(200, process.storage.getSavedIndex(0));
  }

  @Test
  void recoversEarlierContentUntilReplacementIsCheckpointed() {
    StorageProcess process = startWithReplica(PROCESS_CRASH);
    process.appendEntries(0, 5, 150);
    process.attachReplica(new ModelReplica(0, 3, 10_000, 100));
    process.appendEntries(0, 3, 150);
    assertEquals(-1, process.storage.getSavedIndex(0));
    disk.killProcess();

    ModelReplica recovered = machine.startProcess(PROCESS_CRASH).getReplica(0);

    assertEquals(1, recovered.getLineage());
    assertEquals(5, recovered.getLastIndex());
  }

  @Test
  void doesNotRecoverOldRecordsBehindTheReplacementOfCorruptOne() {
    try (StorageProcess process = startWithReplica(PROCESS_CRASH)) {
      process.appendEntries(0, 20, 150);
    }
    machine.editFile(
        machine.listSegments().getFirst(), file -> file.write(2000, ByteBuffer.allocate(200)));
    long expectedIndex;
    try (StorageProcess process = machine.startProcess(PROCESS_CRASH)) {
      process.appendEntries(0, 3, 150);
      expectedIndex = process.getReplica(0).getLastIndex();
    }

    assertEquals(expectedIndex, machine.startProcess(PROCESS_CRASH).getReplica(0).getLastIndex());
  }

  @Test
  void doesNotRecoverDiscardedReplica() {
    try (StorageProcess process = startWithReplica(PROCESS_CRASH)) {
      process.attachReplica(new ModelReplica(1, 2, 10, 0));
      process.waitUntilSaved();
      process.storage.discard(1);
    }

    assertEquals(Set.of(0), machine.startProcess(PROCESS_CRASH).replicas.keySet());
  }

  @ParameterizedTest
  @EnumSource
  void boundsDiskUseWithIdleAndBusyReplicas(Durability durability) {
    StorageProcess process = startWithReplica(durability);
    process.attachReplica(new ModelReplica(1, 3, 3000, 10));
    long maxUsedLength = 0;
    for (int i = 0; i < 2000; i++) {
      process.appendEntries(0, 10, 1000);
      maxUsedLength = Math.max(maxUsedLength, disk.getUsedLength());
    }

    assertTrue(maxUsedLength < 500_000, "of 20 MB appended, maxUsedLength=" + maxUsedLength);
    assertEquals(0, process.getCounter("storage_dropped_appends"));
  }

  @ParameterizedTest
  @EnumSource
  void stallsOnFullDiskAndRecoversWithNewCheckpoint(Durability durability) {
    StorageProcess process = startWithReplica(durability);
    disk.setFull(true);
    process.appendEntries(0, 1000, 1000);

    assertTrue(process.storage.isStalled());
    assertTrue(process.storage.getSavedIndex(0) < 300);
    assertEquals(1, process.getCounter("storage_dropped_appends"));
    assertEquals(Severity.UPDATES_FAIL, process.waitForProblem(Kind.DISK_FULL).severity());

    disk.setFull(false);
    process.waitUntilSaved();
    disk.killProcess();
    assertEquals(1000, machine.startProcess(durability).getReplica(0).getLastIndex());
  }

  @ParameterizedTest
  @EnumSource
  void repairsLogAfterSyncFails(Durability durability) {
    StorageProcess process = startWithFailedSync(durability);
    process.waitUntilSaved();
    process.waitUntil("repaired", () -> process.getCounter("storage_damaged_bytes") == 0);
    disk.killProcess();

    StorageProcess restarted = machine.startProcess(durability);

    assertTrue(restarted.storage.isComplete(0));
    assertEquals(10, restarted.getReplica(0).getLastIndex());
  }

  @ParameterizedTest
  @EnumSource
  void losesNothingSilentlyWhenClosedBeforeFailedSyncIsRepaired(Durability durability) {
    startWithFailedSync(durability).close();

    StorageProcess restarted = machine.startProcess(durability);

    assertTrue(restarted.storage.isComplete(0));
    assertEquals(10, restarted.storage.getSavedIndex(0));
  }

  @ParameterizedTest
  @EnumSource
  void losesNothingSilentlyWhenClosedOnceSavedAfterFailedSync(Durability durability) {
    StorageProcess process = startWithFailedSync(durability);
    process.waitUntilSaved();
    process.close();

    StorageProcess restarted = machine.startProcess(durability);

    assertTrue(restarted.storage.isComplete(0));
    assertEquals(10, restarted.storage.getSavedIndex(0));
  }

  @Test
  void stallsWhileWriteIsStuck() {
    StorageProcess process = startWithReplica(FSYNC);
    disk.setLatency(5_000_000_000L, 5_000_000_000L);
    process.appendEntries(0, 1, 150);
    assertFalse(process.storage.isStalled());

    process.waitUntil("isStalled", process.storage::isStalled);

    assertEquals(0, process.storage.getSavedIndex(0));
    process.waitUntilSaved();
  }

  @Test
  void freesFullDiskWhenReplicasAreDiscarded() {
    StorageProcess process = startWithReplica(PROCESS_CRASH);
    process.appendEntries(0, 30, 1000);
    disk.setFull(true);
    process.appendEntries(0, 300, 1000);
    long usedLength = disk.getUsedLength();

    process.storage.discard(0);

    process.waitUntil("segments are deleted", () -> disk.getUsedLength() < usedLength - 16_000);
  }

  /** The documented space: 8 times the replicas plus 16 segments. */
  @ParameterizedTest
  @CsvSource({"FSYNC, 100", "FSYNC, 20000", "PROCESS_CRASH, 100", "PROCESS_CRASH, 20000"})
  void neverFillsDiskOfTheDocumentedSize(Durability durability, int rowCount) {
    Capacities.DiskLog small = Capacities.SMALL.diskLog();
    // As in production, compaction starts at 32 segments if the disk allows it.
    Capacities.DiskLog diskLog =
        new Capacities.DiskLog(
            small.segmentLength(),
            small.ringCapacity(),
            32L * small.segmentLength(),
            small.maxObsoleteLength(),
            small.writeIntervalNs(),
            small.syncIntervalNs());
    machine.capacities =
        new Capacities(Capacities.SMALL.memory(), Capacities.SMALL.requests(), diskLog, 1);
    disk.setCapacity(8L * rowCount * Long.BYTES + 16L * small.segmentLength());
    StorageProcess process = machine.startProcess(durability);
    process.attachReplica(new ModelReplica(0, 2, rowCount, 0));

    for (int count = 0; count < 20_000; count++) {
      process.appendEntries(0, 1, 200);
      assertFalse(process.storage.isStalled(), "count=" + count);
    }
  }

  @Test
  void warnsOfDiskWellBelowTheDocumentedSize() {
    disk.setCapacity(90_000);

    MemberProblem problem = startWithReplica(FSYNC).waitForProblem(Kind.DISK_FULL);

    assertEquals(Severity.WARNING, problem.severity());
  }

  @Test
  void recoversFromStagingRingUnderAnotherBootId() {
    startWithReplica(PROCESS_CRASH).appendEntries(0, 3, 150);
    disk.killProcess();
    disk.changeBootId();

    StorageProcess process = machine.startProcess(PROCESS_CRASH);

    assertTrue(process.storage.isComplete(0));
    assertEquals(3, process.getReplica(0).getLastIndex());
  }

  @Test
  void killAtAnyTimeAfterRingIsDeletedLosesNothingSilently() {
    boolean isComplete = false;
    for (int cycleCount = 0; cycleCount < 300; cycleCount++) {
      SimulatedMachine host = new SimulatedMachine(cycleCount);
      StorageProcess process = host.startProcess(PROCESS_CRASH);
      process.attachReplica(new ModelReplica(0, 1, 100, 0));
      process.waitUntilSaved();
      host.disk.deleteStagingMemory();
      process.appendEntries(0, cycleCount, 20);
      long savedIndex = process.storage.getSavedIndex(0);
      host.disk.killProcess();

      StorageProcess restarted = host.startProcess(PROCESS_CRASH);

      isComplete = restarted.storage.isComplete(0);
      assertTrue(!isComplete || restarted.getReplica(0).getLastIndex() >= savedIndex);
      assertTrue(savedIndex > cycleCount - 20, "updates continue");
    }
    assertTrue(isComplete, "the member has stopped relying on the ring");
  }

  private StorageProcess startWithFailedSync(Durability durability) {
    StorageProcess process = startWithReplica(durability);
    disk.setSyncFailing(true);
    process.appendEntries(0, 10, 150);
    process.waitUntil("isStalled", process.storage::isStalled);
    disk.setSyncFailing(false);
    return process;
  }

  private StorageProcess startWithReplica(Durability durability) {
    StorageProcess process = machine.startProcess(durability);
    process.attachReplica(new ModelReplica(0, 1, 100, 0));
    process.waitUntilSaved();
    return process;
  }
}
