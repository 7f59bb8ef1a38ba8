package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.config.Capacities;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private final SimulatedMachine machine = new SimulatedMachine(1);
  private final GridConfig config = StorageProcess.createConfig(PROCESS_CRASH);

  @ParameterizedTest
  @ValueSource(strings = {"node-0", "node-1"})
  void keepsIdentityAndNewestValueWhenOneCopyIsCorrupt(String fileName) {
    StorageProcess first = machine.startProcess(config);
    first.saveRegister((byte) 1);
    first.saveRegister((byte) 2);
    machine.disk.killProcess();
    corruptFiles(fileName);

    StorageProcess second = machine.startProcess(config);

    assertEquals(first.directory.getNodeId(), second.directory.getNodeId());
    assertArrayEquals(new byte[] {2}, second.directory.getClusterRegister().load());
  }

  @Test
  void continuesUnderNewNodeIdWhenBothCopiesAreCorrupt() {
    StorageProcess first = machine.startProcess(config);
    first.saveRegister((byte) 1);
    first.close();
    corruptFiles("node-0", "node-1");

    StorageProcess second = machine.startProcess(config);
    machine.disk.losePower();

    assertNotEquals(first.directory.getNodeId(), second.directory.getNodeId());
    assertNull(second.directory.getClusterRegister().load());
    assertEquals(second.directory.getNodeId(), machine.startProcess(config).directory.getNodeId());
  }

  @Test
  void reportsIncompleteWhenBothManifestsAreCorrupt() {
    saveOneReplica(0);
    corruptFiles("manifest-0", "manifest-1");

    StorageProcess process = machine.startProcess(config);

    assertTrue(process.replicas.isEmpty());
    assertFalse(process.storage.isComplete(0));
  }

  @Test
  void refusesAnotherClusterNameAndChangesNothing() {
    saveOneReplica(0);

    assertRefused(
        config.toBuilder().setClusterName("pricing").build(),
        "clusterName=risk, but this member has clusterName=pricing");
    assertEquals(7, machine.startProcess(config).getReplica(0).getLastIndex());
  }

  @Test
  void refusesSmallerPartitionCount() {
    saveOneReplica(4);

    assertRefused(
        config.toBuilder().setPartitionCount(2).build(),
        "partitionId=4, but this member has partitionCount=2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-1", "manifest-0"})
  void refusesUnknownFormatVersion(String fileName) {
    machine.startProcess(config).close();
    setFormatVersion(3, fileName);

    assertRefused(config, fileName + " has formatVersion=3");
  }

  @Test
  void raisesFormatVersionOfBothNodeFilesDurablyBeforeLogIsOpened() {
    saveOneReplica(0);
    setFormatVersion(1, "node-0", "node-1", "manifest-0", "manifest-1");

    DataDirectory.open(config, machine.disk.open(), machine.random, Capacities.SMALL);
    machine.disk.losePower();

    assertEquals(2, readFile("node-0").getInt(4));
    assertEquals(2, readFile("node-1").getInt(4));
    assertEquals(7, machine.startProcess(config).getReplica(0).getLastIndex());
  }

  @Test
  void refusesStartWhenFormatVersionCannotBeRaised() {
    saveOneReplica(0);
    setFormatVersion(1, "node-0", "node-1", "manifest-0", "manifest-1");
    machine.editFile("node-0", file -> file.truncate(0));
    machine.disk.setFull(true);

    assertRefused(config, "No space left");
  }

  @Test
  void savesRegisterWhileDiskIsFull() {
    StorageProcess process = machine.startProcess(FSYNC);
    machine.disk.setFull(true);

    process.saveRegister(new byte[1000]);
    machine.disk.losePower();

    assertArrayEquals(
        new byte[1000], machine.startProcess(FSYNC).directory.getClusterRegister().load());
  }

  @Test
  void startsOnFullDiskWhenOneCopyCannotBeRepaired() {
    StorageProcess first = machine.startProcess(config);
    first.saveRegister((byte) 1);
    first.close();
    machine.editFile("node-0", file -> file.truncate(0));
    machine.disk.setFull(true);

    assertArrayEquals(
        new byte[] {1}, machine.startProcess(config).directory.getClusterRegister().load());
  }

  @Test
  void restoresTruncatedPaddingBeforeDiskIsFull() {
    machine.startProcess(config).close();
    machine.editFile("node-0", file -> file.truncate(100));
    StorageProcess process = machine.startProcess(config);
    machine.disk.setFull(true);

    process.saveRegister(new byte[1000]);

    assertEquals(1, process.directory.getClusterRegister().getSavedTicket());
  }

  @Test
  void createsNoLogWithoutReplicas() {
    StorageProcess process = machine.startProcess(config);
    process.saveRegister((byte) 1);
    machine.disk.losePower();

    assertTrue(machine.listSegments().isEmpty());
    assertTrue(machine.startProcess(config).storage.isComplete(0));
  }

  private void saveOneReplica(int partitionId) {
    try (StorageProcess process = machine.startProcess(config)) {
      process.attachReplica(new ModelReplica(partitionId, 1, 10, 7));
      process.waitUntilSaved();
    }
  }

  private ByteBuffer readFile(String fileName) {
    ByteBuffer content = MirroredFile.allocateBuffer(4096);
    machine.editFile(fileName, file -> file.read(0, content));
    return content.flip();
  }

  private void setFormatVersion(int formatVersion, String... fileNames) {
    for (String fileName : fileNames) {
      ByteBuffer content = readFile(fileName).putInt(4, formatVersion);
      CRC32C checksum = new CRC32C();
      checksum.update(content.slice(4, 16 + content.getInt(16)));
      content.putInt(0, (int) checksum.getValue());
      machine.editFile(
          fileName,
          file -> {
            file.write(0, content);
            file.sync();
          });
    }
  }

  private void corruptFiles(String... fileNames) {
    for (String fileName : fileNames) {
      machine.editFile(fileName, file -> file.write(9, ByteBuffer.wrap(new byte[] {77})));
    }
  }

  private void assertRefused(GridConfig refusedConfig, String expectedText) {
    String message =
        String.valueOf(
            assertThrows(GridException.class, () -> machine.startProcess(refusedConfig))
                .getMessage());
    assertTrue(message.contains("dataDirectory=") && message.contains(expectedText), message);
    assertFalse(machine.disk.isOpen());
  }
}
