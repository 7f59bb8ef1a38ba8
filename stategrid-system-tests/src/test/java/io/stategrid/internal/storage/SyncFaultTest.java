package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Syncs that fail or do not return, and what they mean for entries that were reported as saved. */
class SyncFaultTest {
  private static final int CYCLES_PER_SECOND = 4000;

  private final SimulatedMachine machine = new SimulatedMachine(1);
  private final SimulatedDisk disk = machine.disk;

  @ParameterizedTest
  @CsvSource({
    "FSYNC, close",
    "FSYNC, lose_ring",
    "PROCESS_CRASH, close",
    "PROCESS_CRASH, kill",
    "PROCESS_CRASH, resume"
  })
  void bytesOfFailedSyncLeaveNoHoleBeforeLaterEntries(Durability durability, String ending) {
    StorageProcess process = startWithReplica(durability);
    disk.setFailedPagesReadable(true);
    disk.setSyncFailing(true);
    process.appendEntries(0, 10, 150);
    process.waitUntil("isStalled", process.storage::isStalled);
    switch (ending) {
      case "close" -> process.close();
      case "lose_ring" -> disk.deleteStagingMemory();
      case "resume" -> {
        disk.setSyncFailing(false);
        process.close();
      }
      default -> {}
    }
    disk.killProcess();
    disk.setSyncFailing(false);

    long expectedIndex;
    try (StorageProcess restarted = machine.startProcess(durability)) {
      assertTrue(restarted.getReplica(0).getLastIndex() >= process.storage.getSavedIndex(0));
      restarted.appendEntries(0, 5, 150);
      restarted.waitUntilSaved();
      expectedIndex = restarted.getReplica(0).getLastIndex();
    }
    disk.losePower();

    StorageProcess rebooted = machine.startProcess(durability);
    assertTrue(rebooted.storage.isComplete(0));
    assertEquals(expectedIndex, rebooted.getReplica(0).getLastIndex());
  }

  @Test
  void startDoesNotRelyOnRegisterCopyWhoseSyncHasFailed() {
    for (int seed = 0; seed < 20_000; seed++) {
      SimulatedMachine host = new SimulatedMachine(seed);
      StorageProcess process = host.startProcess(FSYNC);
      process.close();
      // Only one copy is durable, and the sync of the other fails.
      host.disk.deleteFile("node-" + seed % 2);
      host.disk.setFailedPagesReadable(true);
      ByteBuffer content = host.readFile("node-" + (1 - seed % 2));
      host.editFile(
          "node-" + seed % 2,
          file -> {
            file.write(0, content);
            host.disk.setSyncFailing(true);
            assertThrows(IOException.class, file::sync);
            host.disk.setSyncFailing(false);
          });
      host.disk.killProcessAfter(10 + seed / 2 % 30);
      try {
        host.startProcess(FSYNC);
      } catch (GridException e) {
        assertFalse(host.disk.isKillPending(), e::toString);
      }
      host.disk.killProcessAfter(-1);
      host.disk.losePower();

      assertEquals(
          process.directory.getNodeId(),
          host.startProcess(FSYNC).directory.getNodeId(),
          "seed=" + seed);
    }
  }

  @Test
  void savesAtMost100MsOfEntriesWhileSyncHangsAndReportsIt() {
    StorageProcess process = startWithReplica(PROCESS_CRASH);
    disk.suspendWorker("log-syncer", true);

    process.appendEntries(0, CYCLES_PER_SECOND, 20);

    long savedIndex = process.storage.getSavedIndex(0);
    assertTrue(savedIndex > 0 && savedIndex <= CYCLES_PER_SECOND / 10, "savedIndex=" + savedIndex);
    process.waitForProblem(Kind.DISK_FAILING);
    assertTrue(process.storage.isStalled());
    disk.suspendWorker("log-syncer", false);
    process.waitUntilSaved();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostPageCacheTakesNoSavedEntryOfMemberWithoutRingFile(boolean isRingDeleted) {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedMachine host = new SimulatedMachine(seed);
      host.disk.setStagingFull(!isRingDeleted);
      StorageProcess process = host.startProcess(PROCESS_CRASH);
      process.attachReplica(new ModelReplica(0, 1, 100, 0));
      process.waitUntilSaved();
      host.disk.deleteStagingMemory();
      process.appendEntries(0, 400 + seed * 7, 20);
      long savedIndex = process.storage.getSavedIndex(0);
      host.disk.losePageCache();

      StorageProcess restarted = host.startProcess(PROCESS_CRASH);

      assertTrue(savedIndex > 380, "savedIndex=" + savedIndex);
      assertTrue(restarted.getReplica(0).getLastIndex() >= savedIndex, "seed=" + seed);
    }
  }

  @Test
  void killAfterDeletionOfRingLosesNothingAlthoughSyncHangs() {
    StorageProcess process = startWithReplica(PROCESS_CRASH);
    disk.suspendWorker("log-syncer", true);
    process.appendEntries(0, 10, 20);
    disk.deleteStagingMemory();
    process.appendEntries(0, CYCLES_PER_SECOND / 50, 20);
    long savedIndex = process.storage.getSavedIndex(0);
    disk.killProcess();

    StorageProcess restarted = machine.startProcess(PROCESS_CRASH);

    assertTrue(restarted.storage.isComplete(0));
    assertTrue(savedIndex >= 10 && restarted.getReplica(0).getLastIndex() >= savedIndex);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesNoEntryThatFollowsDeletionOfDirectory(boolean isRemote) {
    if (isRemote) {
      disk.setRemote();
    }
    StorageProcess process = startWithReplica(PROCESS_CRASH);
    process.appendEntries(0, 3, 20);
    process.waitUntilSaved();
    disk.deleteDirectory();

    process.appendEntries(0, 100, 20);

    assertEquals(3, process.storage.getSavedIndex(0));
  }

  @Test
  void closeOnFullDiskFailsAndKeepsTheRing() {
    StorageProcess process = startWithReplica(PROCESS_CRASH);
    disk.setFull(true);
    process.appendEntries(0, 10, 150);

    String message =
        assertThrows(GridException.class, () -> process.directory.saveAndClose(false)).getMessage();

    assertTrue(message.contains("No space left") && message.contains("Do not power off"), message);
    assertEquals(10, machine.startProcess(PROCESS_CRASH).getReplica(0).getLastIndex());
  }

  private StorageProcess startWithReplica(Durability durability) {
    StorageProcess process = machine.startProcess(durability);
    process.attachReplica(new ModelReplica(0, 1, 100, 0));
    process.waitUntilSaved();
    process.waitUntil("synced", () -> process.getCounter("storage_unsynced_bytes") == 0);
    return process;
  }
}
