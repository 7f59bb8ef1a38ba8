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
import io.stategrid.MemberProblem;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    machine.corruptFiles(fileName);

    StorageProcess second = machine.startProcess(config);

    assertEquals(first.directory.getNodeId(), second.directory.getNodeId());
    assertArrayEquals(new byte[] {2}, second.directory.getClusterRegister().load());
  }

  @Test
  void continuesUnderNewNodeIdWhenBothCopiesAreCorrupt() {
    StorageProcess first = machine.startProcess(config);
    first.saveRegister((byte) 1);
    first.close();
    machine.corruptFiles("node-0", "node-1", "recovery-0", "recovery-1");

    StorageProcess second = machine.startProcess(config);
    machine.disk.losePower();

    assertNotEquals(first.directory.getNodeId(), second.directory.getNodeId());
    assertNull(second.directory.getClusterRegister().load());
    assertEquals(second.directory.getNodeId(), machine.startProcess(config).directory.getNodeId());
  }

  @Test
  void keepsLogWithoutNodeFilesAndMarksTheRegisterUntilItsNextSave() {
    saveOneReplica(0);
    try (StorageProcess process = machine.startProcess(config)) {
      process.saveRegister((byte) 1);
    }
    machine.corruptFiles("node-0", "node-1");
    machine.assertRefusedUnchanged(
        config.toBuilder().setClusterName("pricing").build(), "clusterName=risk");
    machine.startProcess(config);
    machine.disk.killProcess();

    try (StorageProcess process = machine.startProcess(config)) {
      assertEquals(7, process.getReplica(0).getLastIndex());
      assertArrayEquals(new byte[] {1}, process.directory.getClusterRegister().load());
      assertTrue(process.directory.getClusterRegister().isFromCopy());
      process.saveRegister((byte) 2);
    }

    assertFalse(machine.startProcess(config).directory.getClusterRegister().isFromCopy());
  }

  /**
   * Without its node and recovery files, nothing says that the log is of the cluster that the
   * member joins.
   */
  @Test
  void setsLogAndBothCorruptNodeFilesAsideAndStartsEmpty() {
    saveOneReplica(0);
    machine.corruptFiles("node-0", "node-1", "recovery-0", "recovery-1");
    String segmentName = machine.listSegments().getFirst();
    ByteBuffer expectedSegment = machine.readFile(segmentName);
    ByteBuffer expectedNodeFile = machine.readFile("node-1");

    try (StorageProcess process = machine.startProcess(config)) {
      assertEquals(Map.of(), process.replicas);
      process.attachReplica(new ModelReplica(1, 2, 10, 3));
      process.waitUntilSaved();
    }

    assertEquals(expectedNodeFile, machine.readFile(findSetAsideFile("node-1")));
    assertEquals(expectedSegment, machine.readFile(findSetAsideFile(segmentName)));
    assertEquals(Set.of(1), machine.startProcess(config).replicas.keySet());
  }

  @Test
  void usesNoLogWithNodeFilesOfAnotherDirectory() {
    saveOneReplica(0);
    SimulatedMachine other = new SimulatedMachine(2);
    other.startProcess(config).close();
    for (String name : List.of("node-0", "node-1")) {
      machine.editFile(name, file -> file.write(0, other.readFile(name)));
    }

    StorageProcess process = machine.startProcess(config);

    assertEquals(Map.of(), process.replicas);
    assertFalse(process.storage.isComplete(0));
    process.waitForProblem(MemberProblem.Kind.DAMAGED_FILES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-0", "node-1", "manifest-0", "manifest-1"})
  void replacesOneUnreadableCopy(String fileName) {
    saveOneReplica(0);
    StorageProcess first = machine.startProcess(config);
    first.saveRegister((byte) 2);
    first.close();
    machine.disk.setUnreadable(fileName, true);

    try (StorageProcess second = machine.startProcess(config)) {
      assertEquals(first.directory.getNodeId(), second.directory.getNodeId());
      assertArrayEquals(new byte[] {2}, second.directory.getClusterRegister().load());
      assertTrue(second.storage.isComplete(0));
      assertEquals(7, second.getReplica(0).getLastIndex());
    }

    assertThrows(UncheckedIOException.class, () -> machine.readFile(findSetAsideFile(fileName)));
    String baseName = fileName.substring(0, fileName.length() - 1);
    assertEquals(machine.readFile(baseName + "0"), machine.readFile(baseName + "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "manifest"})
  void refusesStartWhileBothCopiesAreUnreadable(String name) {
    saveOneReplica(0);
    Map<String, ByteBuffer> expectedFiles = machine.readFiles();
    machine.disk.setUnreadable(name + "-0", true);
    machine.disk.setUnreadable(name + "-1", true);

    machine.assertRefused(config, name + "-1=java.io.IOException: Input/output error");

    machine.disk.setUnreadable(name + "-0", false);
    machine.disk.setUnreadable(name + "-1", false);
    assertEquals(expectedFiles, machine.readFiles());
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-0", "node-1"})
  void reportsUnwritableNodeFileWithoutAnySave(String fileName) {
    StorageProcess process = machine.startProcess(config);
    machine.disk.setUnwritable(fileName, true);

    String message = process.waitForProblem(MemberProblem.Kind.DISK_FAILING).message();

    assertTrue(message.contains("saving the cluster register fails"), message);
    assertTrue(process.storage.isImpaired());
    machine.disk.setUnwritable(fileName, false);
    process.waitUntil("not impaired", () -> !process.storage.isImpaired());
    assertEquals(List.of(), process.getProblems());
  }

  @Test
  void reportsRegisterWhoseWritesDoNotReturn() {
    StorageProcess process = machine.startProcess(config);
    machine.disk.setLatency(60_000_000_000L, 60_000_000_000L);

    process.waitForProblem(MemberProblem.Kind.DISK_FAILING);

    assertTrue(process.storage.isImpaired());
  }

  @Test
  void refusesAnotherClusterNameAndChangesNothing() {
    saveOneReplica(0);

    machine.assertRefusedUnchanged(
        config.toBuilder().setClusterName("pricing").build(),
        "clusterName=risk, but this member has clusterName=pricing");
    assertEquals(7, machine.startProcess(config).getReplica(0).getLastIndex());
  }

  @Test
  void refusesSmallerPartitionCount() {
    saveOneReplica(4);
    machine.disk.deleteFile("node-1");

    machine.assertRefusedUnchanged(
        config.toBuilder().setPartitionCount(2).build(),
        "partitionId=4, but this member has partitionCount=2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-1", "manifest-0"})
  void refusesUnknownFormatVersion(String fileName) {
    machine.startProcess(config).close();
    machine.setFormatVersion(7, fileName);

    machine.assertRefusedUnchanged(config, fileName + " has formatVersion=7");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5})
  void raisesFormatVersionOfBothNodeFilesDurablyBeforeAnyAppend(int releasedVersion) {
    saveOneReplica(0);
    machine.setFormatVersion(releasedVersion, "node-0", "node-1", "manifest-0", "manifest-1");

    machine.startProcess(config);
    machine.disk.losePower();

    assertEquals(6, machine.readFile("node-0").getInt(4));
    assertEquals(6, machine.readFile("node-1").getInt(4));
    assertEquals(7, machine.startProcess(config).getReplica(0).getLastIndex());
  }

  @Test
  void refusesStartWhenFormatVersionCannotBeRaised() {
    saveOneReplica(0);
    machine.setFormatVersion(1, "node-0", "node-1", "manifest-0", "manifest-1");
    machine.editFile("node-0", file -> file.truncate(0));
    machine.disk.setFull(true);

    machine.assertRefused(config, "No space left");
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

  private String findSetAsideFile(String fileName) {
    return machine.disk.listFiles().stream()
        .filter(name -> name.startsWith(fileName + ".damaged-"))
        .findFirst()
        .orElseThrow();
  }
}
