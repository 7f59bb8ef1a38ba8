package io.stategrid.internal.storage;

import static io.stategrid.Durability.FSYNC;
import static io.stategrid.Durability.PROCESS_CRASH;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.failure.FailureLatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real files that are deleted, replaced or copied under a running or killed member. */
class LostFilesTest {
  private static final String FIRST_SEGMENT = "log-0000000000000000";
  private static final String LAST_SEGMENT = "log-0000000000002000";
  private static final int ENTRY_COUNT = 10;

  @TempDir Path root;

  @Test
  void savesNothingMoreOnceDirectoryIsDeletedInFsyncMode() throws IOException {
    try (StorageProcess process = startWithEntries(FSYNC)) {
      IoUtil.delete(root.resolve("data").toFile(), false);

      process.appendEntries(0, 1, 100);

      assertLost(process, "was deleted");
      assertEquals(ENTRY_COUNT, process.storage.getSavedIndex(0));
    }
    assertFalse(Files.exists(root.resolve("data")));
    assertEquals(Map.of(), readFiles("memory"), "the ring holds no saved entry");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"node-0", "node-1", "manifest-0", "manifest-1", FIRST_SEGMENT, LAST_SEGMENT})
  void stopsSavingAndNamesDeletedFile(String fileName) throws IOException {
    try (StorageProcess process = startWithEntries(PROCESS_CRASH)) {
      Files.delete(root.resolve("data").resolve(fileName));

      assertLost(process, fileName);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest-0", FIRST_SEGMENT, LAST_SEGMENT})
  void stopsSavingWhenFileIsOverwrittenInPlace(String fileName) throws IOException {
    try (StorageProcess process = startWithEntries(FSYNC)) {
      Path file = root.resolve("data").resolve(fileName);
      Files.write(file, new byte[100]);

      // A write of the manifest that had already passed its check restores the file.
      process.waitUntil(
          "the overwritten file is reported",
          () -> {
            assertDoesNotThrow(() -> {
              if (fileName.startsWith("manifest")
                  && !Arrays.equals(new byte[100], Files.readAllBytes(file))) {
                Files.write(file, new byte[100]);
              }
            });
            return process.getProblems().stream()
                .anyMatch(problem -> problem.kind() == MemberProblem.Kind.DATA_DIRECTORY_LOST);
          });
      assertLost(process, fileName);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsSavingWhenFullSegmentGetsOtherContentOfSameLength(boolean isInPlace)
      throws IOException {
    try (StorageProcess process = startWithEntries(FSYNC)) {
      Path segment = root.resolve("data").resolve(FIRST_SEGMENT);
      // A backup by hard links changes the file's status, and must not count.
      Files.createLink(root.resolve("backup"), segment);
      for (int count = 0; count < 3000; count++) {
        process.runCycle();
      }
      assertEquals(List.of(), process.getProblems());

      byte[] zeros = new byte[(int) Files.size(segment)];
      if (isInPlace) {
        Files.write(segment, zeros, StandardOpenOption.WRITE);
      } else {
        Files.move(
            Files.write(root.resolve("zeros"), zeros), segment, StandardCopyOption.ATOMIC_MOVE);
      }

      assertLost(process, FIRST_SEGMENT);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "node-0 node-1", "manifest-0 manifest-1", FIRST_SEGMENT, LAST_SEGMENT})
  void closeSavesAnewWhatWasLost(String fileNames) throws IOException {
    StorageProcess process = startWithEntries(PROCESS_CRASH);
    process.attachReplica(new ModelReplica(1, 4, 400_000, 3));
    process.saveRegister((byte) 7);
    for (String name : fileNames.split(" ", -1)) {
      IoUtil.delete(root.resolve("data").resolve(name).toFile(), true);
    }

    process.directory.saveAndClose(false);

    try (StorageProcess restarted = startProcess("data", PROCESS_CRASH)) {
      assertEquals(process.directory.getNodeId(), restarted.directory.getNodeId());
      assertArrayEquals(new byte[] {7}, restarted.directory.getClusterRegister().load());
      assertTrue(restarted.storage.isComplete(0) && restarted.storage.isComplete(1));
      assertEquals(ENTRY_COUNT, restarted.getReplica(0).getLastIndex());
      assertEquals(3, restarted.getReplica(1).getLastIndex());
    }
  }

  @Test
  void closeSavesAnewRegisterOfVoterWithoutReplicas() {
    StorageProcess process = startProcess("data", FSYNC);
    process.saveRegister((byte) 7);
    IoUtil.delete(root.resolve("data").toFile(), false);

    process.directory.saveAndClose(true);

    try (StorageProcess restarted = startProcess("data", FSYNC)) {
      assertEquals(process.directory.getNodeId(), restarted.directory.getNodeId());
      assertArrayEquals(new byte[] {7}, restarted.directory.getClusterRegister().load());
    }
  }

  @Test
  void closeSavesBesideDirectoryThatHasTakenThePath() throws IOException {
    StorageProcess process = startWithEntries(FSYNC);
    Files.move(root.resolve("data"), root.resolve("original"));
    copyDirectory("original", "data");
    Map<String, ByteBuffer> expectedFiles = readFiles("data");

    String message =
        assertThrows(GridException.class, () -> process.directory.saveAndClose(false)).getMessage();

    assertEquals(expectedFiles, readFiles("data"));
    try (StorageProcess saved =
        startProcess(message.substring(message.indexOf("data.saved-")), FSYNC)) {
      assertEquals(ENTRY_COUNT, saved.getReplica(0).getLastIndex());
    }
  }

  /** An unmount has the same effect on the path as a rename. */
  @ParameterizedTest
  @EnumSource
  void leavesReplacementUntouchedAndResumesWhenDirectoryReturns(Durability durability)
      throws IOException {
    try (StorageProcess process = startWithEntries(durability)) {
      copyDirectory("data", "backup");
      Map<String, ByteBuffer> expectedFiles = readFiles("backup");
      Files.move(root.resolve("data"), root.resolve("original"));
      Files.move(root.resolve("backup"), root.resolve("data"));

      process.appendEntries(0, 100, 1000);

      assertLost(process, "unmounted");
      assertEquals(expectedFiles, readFiles("data"));
      Files.move(root.resolve("data"), root.resolve("backup"));
      Files.move(root.resolve("original"), root.resolve("data"));
      process.waitUntilSaved();
    }
    try (StorageProcess process = startProcess("data", durability)) {
      assertTrue(process.storage.isComplete(0));
      assertEquals(ENTRY_COUNT + 101, process.getReplica(0).getLastIndex());
    }
  }

  @Test
  void copyOfKilledMemberReadsItsRingAndLeavesItUnchanged() throws IOException {
    killWithEntryOnlyInRing(startWithEntries(PROCESS_CRASH));
    copyDirectory("data", "copy");
    Map<String, ByteBuffer> expectedRings = readFiles("memory");

    try (StorageProcess copy = startProcess("copy", PROCESS_CRASH)) {
      assertTrue(copy.storage.isComplete(0));
      assertEquals(ENTRY_COUNT + 1, copy.getReplica(0).getLastIndex());
      copy.appendEntries(0, 5, 100);
    }

    assertEquals(expectedRings, readFiles("memory"));
    try (StorageProcess original = startProcess("data", PROCESS_CRASH)) {
      assertTrue(original.storage.isComplete(0));
      assertEquals(ENTRY_COUNT + 1, original.getReplica(0).getLastIndex());
    }
    assertEquals(Map.of(), readFiles("memory"));
  }

  @Test
  void originalWaitsWhileCopyReadsItsRing() throws Exception {
    killWithEntryOnlyInRing(startWithEntries(PROCESS_CRASH));
    Path ring = root.resolve("memory").resolve(readFiles("memory").keySet().iterator().next());
    CompletableFuture<StorageProcess> start;
    try (PathLock _ = PathLock.tryLockFile(ring)) {
      start =
          CompletableFuture.supplyAsync(
              () -> startProcess("data", PROCESS_CRASH), Thread.ofPlatform()::start);
      Thread.sleep(500);
    }

    try (StorageProcess original = start.join()) {
      assertTrue(original.storage.isComplete(0));
      assertEquals(ENTRY_COUNT + 1, original.getReplica(0).getLastIndex());
    }
  }

  @Test
  void copyOfRunningMemberIsIncompleteAndLeavesItsRing() throws IOException {
    StorageProcess running = startWithEntries(PROCESS_CRASH);
    copyDirectory("data", "copy");

    try (StorageProcess copy = startProcess("copy", PROCESS_CRASH)) {
      assertFalse(copy.storage.isComplete(0));
    }

    killWithEntryOnlyInRing(running);
    try (StorageProcess original = startProcess("data", PROCESS_CRASH)) {
      assertTrue(original.storage.isComplete(0));
      assertEquals(ENTRY_COUNT + 1, original.getReplica(0).getLastIndex());
    }
  }

  @Test
  void trustsRingInTmpfsUnderAnotherBootId() throws IOException {
    Path memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "stategrid-test");
    try {
      Files.createSymbolicLink(root.resolve("memory"), memoryDirectory);
      killWithEntryOnlyInRing(startWithEntries(PROCESS_CRASH));
      Path bootIdPath = Files.writeString(root.resolve("boot_id"), UUID.randomUUID().toString());
      Disk disk =
          NativeDisk.open(root.resolve("data"), memoryDirectory, new FailureLatch(), bootIdPath);

      try (StorageProcess process =
          StorageProcess.startNative(disk, PROCESS_CRASH, Capacities.SMALL)) {
        assertTrue(process.storage.isComplete(0));
        assertEquals(ENTRY_COUNT + 1, process.getReplica(0).getLastIndex());
      }
    } finally {
      IoUtil.delete(memoryDirectory.toFile(), true);
    }
  }

  @Test
  void startsWhenOneNodeFileCannotBeOpened() throws IOException {
    StorageProcess first = startWithEntries(FSYNC);
    first.close();
    Files.delete(root.resolve("data/node-0"));
    Files.createDirectory(root.resolve("data/node-0"));

    try (StorageProcess second = startProcess("data", FSYNC)) {
      assertEquals(first.directory.getNodeId(), second.directory.getNodeId());
      second.saveRegister((byte) 1);
    }
  }

  private StorageProcess startProcess(String directoryName, Durability durability) {
    Disk disk =
        NativeDisk.open(root.resolve(directoryName), root.resolve("memory"), new FailureLatch());
    return StorageProcess.startNative(disk, durability, Capacities.SMALL);
  }

  /** Returns a process whose entries are written to two segments. */
  private StorageProcess startWithEntries(Durability durability) {
    StorageProcess process = startProcess("data", durability);
    process.attachReplica(new ModelReplica(0, 2, 10, 0));
    process.waitUntilSaved();
    process.appendEntries(0, ENTRY_COUNT, 1000);
    process.waitUntil("synced", () -> process.getCounter("storage_unsynced_bytes") == 0);
    process.waitUntilSaved();
    return process;
  }

  /** The writer cannot complete a batch while the directory has another name. */
  private void killWithEntryOnlyInRing(StorageProcess process) throws IOException {
    Files.move(root.resolve("data"), root.resolve("renamed"));
    process.getReplica(0).appendEntry(process.storage, 100);
    process.disk.close();
    Files.move(root.resolve("renamed"), root.resolve("data"));
  }

  private static void assertLost(StorageProcess process, String expectedText) {
    MemberProblem problem = process.waitForProblem(MemberProblem.Kind.DATA_DIRECTORY_LOST);
    assertEquals(MemberProblem.Severity.UPDATES_FAIL, problem.severity());
    assertTrue(problem.message().contains(expectedText), problem.message());
    assertTrue(process.storage.isStalled());
    long savedIndex = process.storage.getSavedIndex(0);
    process.appendEntries(0, 1, 100);
    for (int count = 0; count < 200; count++) {
      process.runCycle();
    }
    assertEquals(savedIndex, process.storage.getSavedIndex(0));
  }

  private void copyDirectory(String sourceName, String targetName) throws IOException {
    Path target = Files.createDirectory(root.resolve(targetName));
    for (Map.Entry<String, ByteBuffer> file : readFiles(sourceName).entrySet()) {
      Files.write(target.resolve(file.getKey()), file.getValue().array());
    }
  }

  private Map<String, ByteBuffer> readFiles(String directoryName) throws IOException {
    Map<String, ByteBuffer> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.list(root.resolve(directoryName))) {
      for (Path path : paths.toList()) {
        contents.put(path.getFileName().toString(), ByteBuffer.wrap(Files.readAllBytes(path)));
      }
    }
    return contents;
  }
}
