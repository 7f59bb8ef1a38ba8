package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.MemberProblem;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SnapshotFilesTest {
  private static final int ROW_COUNT = 100;

  private SimulatedMachine machine = new SimulatedMachine(1);

  @Test
  void flippedBitInAnyByteMakesOnlyItsPartitionIncomplete() {
    int length = machine.readFile(writeSnapshots()).limit();
    for (int offset = 0; offset < length; offset++) {
      String name = writeSnapshots();
      ByteBuffer content = machine.readFile(name);
      content.put(offset, (byte) (content.get(offset) ^ 1));
      machine.editFile(name, file -> file.write(0, content.duplicate()));

      assertOnlyFirstPartitionIsLost();

      assertEquals(content, machine.readFile(machine.findSetAsideFile(name)));
    }
  }

  @Test
  void takesNoIntactSnapshotOfAnotherMember() {
    SimulatedMachine other = new SimulatedMachine(2);
    try (StorageProcess process = other.startProcess(FSYNC)) {
      process.attachReplica(new ModelReplica(0, 5, ROW_COUNT, 0));
      process.waitUntilSaved();
    }
    String name = writeSnapshots();
    machine.editFile(name, file -> file.write(0, other.readFile(name)));

    assertOnlyFirstPartitionIsLost();
  }

  @Test
  void partitionWithMissingFileIsCompleteOnceReplaced() {
    String name = writeSnapshots();
    machine.disk.deleteFile(name);
    assertOnlyFirstPartitionIsLost();
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.attachReplica(new ModelReplica(0, 5, ROW_COUNT, 30));
      process.storage.markComplete(0);
      process.waitUntilSaved();
    }

    StorageProcess process = machine.startProcess(FSYNC);

    assertTrue(process.storage.isComplete(0));
    assertEquals(30, process.getReplica(0).getLastIndex());
  }

  @Test
  void refusesUnknownFormatVersionAndChangesNothing() {
    String name = writeSnapshots();
    ByteBuffer content = machine.readFile(name).putInt(SnapshotFile.FRAME_HEADER_LENGTH, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(4, 4 + SnapshotFile.FIRST_PAYLOAD_LENGTH));
    machine.editFile(name, file -> file.write(0, content.putInt(0, (int) checksum.getValue())));

    machine.assertRefusedUnchanged(
        StorageProcess.createConfig(FSYNC), name + " has formatVersion=2");
  }

  @ParameterizedTest
  @EnumSource
  void compactionKeepsFileOfUnchangedReplica(Durability durability) {
    writeSnapshots();
    List<String> names = machine.listSnapshots();
    try (StorageProcess process = machine.startProcess(durability)) {
      process.appendEntries(0, 1000, 500);
      process.runCycles(500);
    }

    assertFalse(machine.listSnapshots().contains(names.getFirst()));
    assertTrue(machine.listSnapshots().contains(names.getLast()));
    assertEquals(2, machine.listSnapshots().size());
    assertTrue(machine.readManifest().startPosition() > 400_000);
    assertEquals(7, machine.startProcess(durability).getReplica(1).getLastIndex());
  }

  @Test
  void deletesFileOfDiscardedReplicaOnFullDiskWithoutDamage() {
    writeSnapshots();
    StorageProcess process = machine.startProcess(FSYNC);
    machine.disk.setFull(true);
    process.appendEntries(1, 30, 1000);

    process.storage.discard(0);
    process.runCycles(500);
    machine.disk.losePower();
    machine.disk.setFull(false);

    assertTrue(machine.listSnapshots().stream().noneMatch(name -> name.startsWith("snapshot-0-")));
    StorageProcess restarted = machine.startProcess(FSYNC);
    assertEquals(Set.of(1), restarted.replicas.keySet());
    assertTrue(restarted.storage.isComplete(0));
  }

  @Test
  void powerLossInProcessCrashModeKeepsWhatWasSynced() {
    for (int seed = 0; seed < 200; seed++) {
      SimulatedMachine host = new SimulatedMachine(seed);
      StorageProcess process = host.startProcess(PROCESS_CRASH);
      process.attachReplica(new ModelReplica(0, 1, 1000, 0));
      process.appendEntries(0, 300 + seed, 500);
      host.disk.losePower();

      long lastIndex = host.startProcess(PROCESS_CRASH).getReplica(0).getLastIndex();

      assertTrue(lastIndex > 200 + seed, "seed=%d lastIndex=%d".formatted(seed, lastIndex));
    }
  }

  @Test
  void startSyncsFileThatKilledProcessLeftUnsynced() {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedMachine host = new SimulatedMachine(seed);
      StorageProcess process = host.startProcess(PROCESS_CRASH);
      process.attachReplica(new ModelReplica(0, 1, ROW_COUNT, 7));
      process.waitUntilSaved();
      host.disk.killProcess();
      host.startProcess(PROCESS_CRASH).close();
      host.disk.losePower();

      assertEquals(7, host.startProcess(PROCESS_CRASH).storage.getSavedIndex(0), "seed=" + seed);
    }
  }

  @Test
  void reportsFullDiskThatHasRoomOnlyForTheLog() {
    StorageProcess process = machine.startProcess(FSYNC);
    process.attachReplica(new ModelReplica(0, 1, 10, 0));
    process.runCycles(200);
    machine.disk.setFull(true);
    process.attachReplica(new ModelReplica(1, 3, ROW_COUNT, 0));

    process.waitUntil("isStalled", process.storage::isStalled);

    String message = process.waitForProblem(MemberProblem.Kind.DISK_FULL).message();
    assertTrue(message.contains("writing a snapshot fails"), message);
    assertEquals(-1, process.storage.getSavedIndex(1));
    machine.disk.setFull(false);
    process.waitUntilSaved();
  }

  /** Stores two replicas on a new machine, and returns the file of the first. */
  private String writeSnapshots() {
    machine = new SimulatedMachine(1);
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      process.attachReplica(new ModelReplica(0, 1, ROW_COUNT, 0));
      process.attachReplica(new ModelReplica(1, 3, ROW_COUNT, 7));
      process.waitUntilSaved();
      process.appendEntries(0, 3, 100);
    }
    return machine.listSnapshots().getFirst();
  }

  private void assertOnlyFirstPartitionIsLost() {
    try (StorageProcess process = machine.startProcess(FSYNC)) {
      assertEquals(Set.of(1), process.replicas.keySet());
      assertFalse(process.storage.isComplete(0));
      assertTrue(process.storage.isComplete(1));
    }
  }
}
