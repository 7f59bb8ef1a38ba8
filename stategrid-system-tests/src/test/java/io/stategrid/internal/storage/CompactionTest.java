package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.internal.config.Capacities;
import io.stategrid.testkit.simulation.SimulatedDisk;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A disk of the documented size under more entries than it can write. */
class CompactionTest {
  private static final int SEGMENT_LENGTH = 128 << 10;
  private static final int ROW_COUNT = 20_000;
  private static final long CAPACITY =
      8L * StorageProcess.PARTITION_COUNT * ROW_COUNT * Long.BYTES + 16L * SEGMENT_LENGTH;

  private final SimulatedMachine machine = new SimulatedMachine(1);
  private final SimulatedDisk disk = machine.disk;

  CompactionTest() {
    // The proportions of production: a ring of 2 segments, and compaction from 32.
    Capacities small = Capacities.SMALL;
    Capacities.DiskLog diskLog =
        new Capacities.DiskLog(
            SEGMENT_LENGTH,
            2 * SEGMENT_LENGTH,
            32L * SEGMENT_LENGTH,
            128L * SEGMENT_LENGTH,
            small.diskLog().writeIntervalNs(),
            small.diskLog().syncIntervalNs());
    machine.capacities = new Capacities(small.memory(), small.requests(), diskLog, 1);
    disk.setCapacity(CAPACITY);
  }

  /** A primary waits while the storage is stalled, and a backup does not. Partition 0 is idle. */
  @ParameterizedTest
  @CsvSource({"FSYNC, true", "FSYNC, false", "PROCESS_CRASH, true", "PROCESS_CRASH, false"})
  void overloadNeverFillsDisk(Durability durability, boolean isPrimary) {
    StorageProcess process = startWithReplicas(durability);
    disk.setLatency(5_000_000, 10_000_000);

    for (int count = 0; count < 40_000; count++) {
      for (int partitionId = 1; partitionId < StorageProcess.PARTITION_COUNT; partitionId++) {
        if (!isPrimary || !process.storage.isStalled()) {
          process.getReplica(partitionId).appendEntry(process.storage, 2000);
        }
      }
      process.runCycle();
      assertTrue(disk.getUsedLength() < CAPACITY - SEGMENT_LENGTH, "count=" + count);
    }

    assertTrue(process.getCounter("storage_appended_bytes") > 5 * CAPACITY);
    process.waitUntilSaved();
  }

  @ParameterizedTest
  @CsvSource({"FSYNC, false", "FSYNC, true", "PROCESS_CRASH, false", "PROCESS_CRASH, true"})
  void resumesAfterSyncerHasHungUnderLoad(Durability durability, boolean restarts) {
    StorageProcess process = startWithReplicas(durability);
    disk.suspendWorker("log-syncer", true);
    for (int count = 0; count < 20_000; count++) {
      process.appendEntries(count % StorageProcess.PARTITION_COUNT, 1, 1000);
    }

    if (restarts) {
      disk.killProcess();
      process = machine.startProcess(durability);
    } else {
      disk.suspendWorker("log-syncer", false);
    }

    process.appendEntries(0, 1, 1000);
    process.waitUntilSaved();
  }

  /** The larger replicas do not fit the usual ring. */
  @ParameterizedTest
  @CsvSource({"FSYNC, 100", "PROCESS_CRASH, 100", "FSYNC, 20000", "PROCESS_CRASH, 20000"})
  void compactsLogWithWhichEarlierReleaseHasFilledDiskAlthoughStartIsKilled(
      Durability durability, int rowCount) {
    StorageProcess process = fillDiskAsEarlierRelease(durability, rowCount);
    long capacity = disk.getUsedLength();

    boolean isKilled = true;
    for (int operationCount = 0; isKilled; operationCount++) {
      SimulatedMachine host = machine.copyMachine();
      host.disk.setCapacity(capacity);
      isKilled = killStartAfter(host, durability, operationCount);

      StorageProcess restarted = host.startProcess(durability);

      assertTrue(restarted.storage.isComplete(0) && restarted.storage.isComplete(1));
      assertTrue(
          restarted.getReplica(1).getLastIndex()
              >= Math.max(1000, process.storage.getSavedIndex(1)));
      restarted.appendEntries(0, 1, 1000);
      restarted.waitUntilSaved();
    }
  }

  /** A container's private shared memory ends with its process. */
  @Test
  void lostRingOfFullLogLeavesNoShortenedReplicaComplete() {
    loseRingAtEachOperation(_ -> {});
  }

  @Test
  @ExpectedToFail(
      value = "the ring has the only copy of the replicas until it is written to the disk",
      withExceptions = AssertionFailedError.class)
  void ringThatIsLostWhileItIsWrittenLeavesReplicasComplete() {
    loseRingAtEachOperation(restarted -> assertTrue(restarted.storage.isComplete(1)));
  }

  /** Asserts that a complete replica has every saved entry, and runs {@code restartCheck}. */
  private void loseRingAtEachOperation(Consumer<StorageProcess> restartCheck) {
    long savedIndex = fillDiskAsEarlierRelease(FSYNC, 100).storage.getSavedIndex(1);

    boolean isKilled = true;
    for (int operationCount = 0; isKilled; operationCount++) {
      SimulatedMachine host = machine.copyMachine();
      host.disk.setCapacity(disk.getUsedLength());
      isKilled = killStartAfter(host, FSYNC, operationCount);
      host.disk.deleteStagingMemory();

      StorageProcess restarted = host.startProcess(FSYNC);

      restartCheck.accept(restarted);
      if (restarted.storage.isComplete(1)) {
        assertTrue(restarted.getReplica(1).getLastIndex() >= savedIndex);
      }
    }
  }

  @Test
  void ringThatIsLostWhileItIsLoadedLeavesFullLogValid() {
    long savedIndex = fillDiskAsEarlierRelease(FSYNC, 100).storage.getSavedIndex(1);
    failStartWhileRingIsLoaded();
    disk.deleteStagingMemory();

    StorageProcess restarted = machine.startProcess(FSYNC);

    assertTrue(restarted.storage.isComplete(1));
    assertTrue(restarted.getReplica(1).getLastIndex() >= savedIndex);
  }

  @Test
  void repeatedMoveOfFullLogReplacesItsRing() {
    fillDiskAsEarlierRelease(FSYNC, 100);
    failStartWhileRingIsLoaded();
    failStartWhileRingIsLoaded();

    machine.startProcess(FSYNC).close();

    assertFalse(disk.hasStagingMemory());
  }

  @ParameterizedTest
  @CsvSource({"FSYNC, false", "FSYNC, true", "PROCESS_CRASH, false", "PROCESS_CRASH, true"})
  void laterStartCompactsFullLogWhoseRingDidNotFit(Durability durability, boolean isKilled) {
    long savedIndex = fillDiskAsEarlierRelease(durability, 20_000).storage.getSavedIndex(1);
    long capacity = disk.getUsedLength();
    disk.setStagingFull(true);
    for (int startCount = 0; startCount < 2; startCount++) {
      StorageProcess stalled = machine.startProcess(durability);
      stalled.appendEntries(1, 100, 1000);
      if (isKilled) {
        disk.killProcess();
      } else {
        stalled.close();
      }
    }
    disk.setStagingFull(false);

    StorageProcess restarted = machine.startProcess(durability);

    assertTrue(disk.getUsedLength() < capacity / 2, "usedLength=" + disk.getUsedLength());
    assertTrue(restarted.storage.isComplete(0) && restarted.storage.isComplete(1));
    assertTrue(restarted.getReplica(1).getLastIndex() >= savedIndex);
    restarted.appendEntries(0, 1, 1000);
    restarted.waitUntilSaved();
  }

  @Test
  void largeReplicaIsSavedWhileSmallOnesKeepArriving() {
    StorageProcess process = machine.startProcess(FSYNC);
    process.attachReplica(new ModelReplica(0, 1, ROW_COUNT, 0));

    for (int count = 0; count < 4000 && process.storage.getSavedIndex(0) < 0; count++) {
      process.attachReplica(new ModelReplica(1, 3, 2000, 0));
      process.runCycle();
    }

    assertEquals(0, process.storage.getSavedIndex(0));
  }

  private void failStartWhileRingIsLoaded() {
    Set<Integer> loadedIds = new HashSet<>();
    IntFunction<ModelReplica> failingFactory =
        partitionId -> {
          if (!loadedIds.add(partitionId)) {
            throw new IllegalStateException("second load of partitionId=" + partitionId);
          }
          return new ModelReplica(partitionId);
        };
    DataDirectory directory =
        DataDirectory.open(
            StorageProcess.createConfig(FSYNC), disk.open(), machine.random, machine.capacities);
    assertThrows(GridException.class, () -> directory.openReplicaStorage(failingFactory, _ -> {}));
  }

  /** Starts and kills a process, and returns whether the kill interrupted its start. */
  private static boolean killStartAfter(
      SimulatedMachine host, Durability durability, int operationCount) {
    host.disk.killProcessAfter(operationCount);
    try {
      host.startProcess(durability);
    } catch (GridException e) {
      assertFalse(host.disk.isKillPending(), e::toString);
    }
    boolean isInterrupted = !host.disk.isKillPending();
    host.disk.killProcessAfter(-1);
    host.disk.killProcess();
    return isInterrupted;
  }

  /** Returns the killed process. The disk's capacity is its used length. */
  private StorageProcess fillDiskAsEarlierRelease(Durability durability, int rowCount) {
    StorageProcess process = machine.startProcess(durability);
    disk.setCapacity(Long.MAX_VALUE);
    for (int partitionId = 0; partitionId < 2; partitionId++) {
      process.attachReplica(new ModelReplica(partitionId, 2 * partitionId + 2, rowCount, 0));
    }
    process.waitUntilSaved();
    process.appendEntries(1, 1000, 2000);
    process.waitUntilSaved();
    disk.setCapacity(disk.getUsedLength());
    process.appendEntries(1, 50, 2000);
    disk.killProcess();
    machine.setFormatVersion(2, "node-0", "node-1");
    return process;
  }

  private StorageProcess startWithReplicas(Durability durability) {
    StorageProcess process = machine.startProcess(durability);
    for (int partitionId = 0; partitionId < StorageProcess.PARTITION_COUNT; partitionId++) {
      process.attachReplica(new ModelReplica(partitionId, 2 * partitionId + 1, ROW_COUNT, 0));
    }
    process.waitUntilSaved();
    return process;
  }
}
