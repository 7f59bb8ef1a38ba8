package io.stategrid.internal.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stategrid.Durability;
import io.stategrid.GridException;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NativeDiskTest {
  @TempDir Path root;

  /** Appends until it is killed or its parent ends, and prints each saved index. */
  static final class AppendingProcess {
    private AppendingProcess() {}

    public static void main(String[] arguments) {
      StorageProcess process =
          startProcess(Path.of(arguments[0]), Durability.valueOf(arguments[1]));
      if (process.replicas.isEmpty()) {
        process.attachReplica(new ModelReplica(0, 2, 50_000, 0));
      }
      while (!System.out.checkError()) {
        process.waitUntil("not stalled", () -> !process.storage.isStalled());
        process.appendEntries(0, 1, 20_000);
        System.out.println(process.storage.getSavedIndex(0));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void recoversEverySavedEntryAfterSigkill(Durability durability) throws Exception {
    long savedIndex = 0;
    for (int restart = 0; restart < 2; restart++) {
      savedIndex = killChildAfterIndex(durability, savedIndex + 1000);
    }

    try (StorageProcess process = startProcess(root, durability)) {
      assertTrue(process.storage.isComplete(0));
      assertTrue(process.getReplica(0).getLastIndex() >= savedIndex);
    }
    assertEquals(List.of(), listPaths(root.resolve("memory")));
  }

  @Test
  void blockedLogHandlerDoesNotBlockDiskTask() throws InterruptedException {
    CountDownLatch handlerRelease = new CountDownLatch(1);
    CountDownLatch stepEnd = new CountDownLatch(1);
    Logger logger = Logger.getLogger(NativeDiskTest.class.getName());
    logger.setLevel(Level.INFO);
    logger.setFilter(_ -> {
      assertDoesNotThrow(() -> handlerRelease.await());
      return false;
    });
    try (Disk disk =
        NativeDisk.open(root.resolve("data"), root.resolve("memory"), new FailureLatch())) {
      disk.startWorker(
          "test",
          _ -> {
            MemberLogger.of(NativeDiskTest.class)
                .log(System.Logger.Level.WARNING, "the disk is full");
            stepEnd.countDown();
            return DiskTask.UNTIL_WOKEN;
          });
      boolean hasEnded = stepEnd.await(30, TimeUnit.SECONDS);
      handlerRelease.countDown();
      assertTrue(hasEnded);
    } finally {
      Reference.reachabilityFence(logger);
    }
  }

  @Test
  void reportsIncompleteWhenStagingMemoryIsDeletedAfterSigkill() throws Exception {
    killChildAfterIndex(Durability.PROCESS_CRASH, 10);
    for (Path path : listPaths(root.resolve("memory"))) {
      Files.delete(path);
    }

    try (StorageProcess process = startProcess(root, Durability.PROCESS_CRASH)) {
      assertFalse(process.storage.isComplete(0));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "link", "other_user"})
  void ignoresForeignEntryWithTheNameOfItsRing(String kind) throws Exception {
    killChildAfterIndex(Durability.PROCESS_CRASH, 10);
    Path ring = listPaths(root.resolve("memory")).getFirst();
    switch (kind) {
      case "directory" ->
          Files.createDirectory(Files.move(ring, root.resolve("moved")).resolveSibling(ring));
      case "link" -> Files.createSymbolicLink(ring, Files.move(ring, root.resolve("moved")));
      default -> {
        assumeTrue(
            Files.getAttribute(root, "unix:uid").equals(0), "only root can give a file away");
        Files.setAttribute(ring, "unix:uid", 2002);
      }
    }

    try (StorageProcess process = startProcess(root, Durability.PROCESS_CRASH)) {
      assertFalse(process.storage.isComplete(0));
    }

    assertEquals(List.of(ring), listPaths(root.resolve("memory")));
  }

  /** The header has a device's number at offset 8. The first release wrote no id at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesItsRingAfterNewMountButNotOneOfUnknownDirectory(boolean isUnknown) throws Exception {
    long savedIndex = killChildAfterIndex(Durability.PROCESS_CRASH, 10);
    Path ring = listPaths(root.resolve("memory")).getFirst();
    try (FileChannel channel = FileChannel.open(ring, StandardOpenOption.WRITE)) {
      channel.write(isUnknown ? ByteBuffer.allocate(16) : ByteBuffer.allocate(8).putLong(0, 77), 8);
    }

    try (StorageProcess process = startProcess(root, Durability.PROCESS_CRASH)) {
      assertTrue(
          process.storage.isComplete(0) && process.getReplica(0).getLastIndex() >= savedIndex);
    }

    assertEquals(isUnknown ? List.of(ring) : List.of(), listPaths(root.resolve("memory")));
  }

  @Test
  void fileVersionIgnoresModeAndHardLinks(@TempDir Path parent) throws Exception {
    Disk disk = NativeDisk.open(parent.resolve("data"), parent, new FailureLatch());
    try {
      Path file = Files.writeString(parent.resolve("data").resolve("segment"), "records");
      long version = disk.getFileVersion("segment");
      Thread.sleep(50); // File times have the resolution of the kernel's tick.
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      Files.createLink(parent.resolve("backup"), file);
      assertEquals(version, disk.getFileVersion("segment"));
    } finally {
      disk.close();
    }
  }

  @Test
  void resolvesRelativeDirectoryAgainstUserDir() throws Exception {
    Path workingDirectory = Files.createDirectory(root.resolve("working"));
    ProcessBuilder builder =
        TestProcesses.createJvm(RelativeDirectoryOpener.class).directory(workingDirectory.toFile());
    builder.command().add(1, "-Duser.dir=" + root);

    assertEquals(0, builder.start().waitFor());
    assertTrue(Files.exists(root.resolve("data/lock")));
  }

  static final class RelativeDirectoryOpener {
    static void main() {
      openDisk(Path.of(""), new FailureLatch()).close();
    }
  }

  @Test
  void savesWithoutUsableSharedMemoryDirectory() throws IOException {
    Files.createFile(root.resolve("memory"));
    try (StorageProcess process = startProcess(root, Durability.PROCESS_CRASH)) {
      process.attachReplica(new ModelReplica(0, 2, 10, 0));
      process.waitUntilSaved();
      process.appendEntries(0, 10, 150);
      process.waitUntilSaved();
      process.saveRegister((byte) 5);
    }

    try (StorageProcess process = startProcess(root, Durability.PROCESS_CRASH)) {
      assertEquals(10, process.storage.getSavedIndex(0));
      assertArrayEquals(new byte[] {5}, process.directory.getClusterRegister().load());
    }
  }

  @Test
  void keepsFilesPrivateAndLockedWithinOneProcess() throws IOException {
    try (StorageProcess process = startProcess(root, Durability.FSYNC)) {
      process.attachReplica(new ModelReplica(0, 2, 10, 0));
      process.waitUntilSaved();

      assertDirectoryLocked();
      for (Path directory : listPaths(root)) {
        assertEquals("rwx------", getPermissions(directory));
        for (Path file : listPaths(directory)) {
          assertEquals("rw-------", getPermissions(file), file.toString());
        }
      }
    }
  }

  @Test
  void staysLockedAfterTheApplicationHasReadTheLockFile() throws Exception {
    try (StorageProcess _ = startProcess(root, Durability.FSYNC)) {
      Files.readAllBytes(root.resolve("data/lock"));

      Process child = startChild(Durability.FSYNC);
      try (BufferedReader output = child.inputReader()) {
        assertNull(output.readLine(), "a second member runs in the directory");
      } finally {
        child.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void staysLockedAfterLockFileIsDeleted() throws IOException {
    try (StorageProcess process = startProcess(root, Durability.FSYNC)) {
      Files.delete(root.resolve("data/lock"));

      assertDirectoryLocked();

      assertFalse(Files.exists(root.resolve("data/lock")), "the refused start created a file");
      process.attachReplica(new ModelReplica(0, 2, 10, 0));
      process.waitUntilSaved();
    }
  }

  @Test
  void unmapsStagingRingAtClose() throws IOException {
    StorageProcess process = startProcess(root, Durability.PROCESS_CRASH);
    process.attachReplica(new ModelReplica(0, 2, 10, 0));
    process.waitUntilSaved();
    assertTrue(Files.readString(Path.of("/proc/self/maps")).contains(root.toString()));

    process.close();

    assertFalse(Files.readString(Path.of("/proc/self/maps")).contains(root.toString()));
    assertEquals(List.of(), process.getProblems(), "a late call does not touch the ring");
  }

  @Test
  void reportsUncheckedErrorOfWorkerAsFatal() {
    FailureLatch failureLatch = new FailureLatch();
    OutOfMemoryError error = new OutOfMemoryError("planned");
    CountDownLatch stepStarted = new CountDownLatch(1);
    try (Disk disk = openDisk(root, failureLatch)) {
      disk.startWorker(
          "failing",
          new RetryingTask("failing") {
            @Override
            long tryStep(long nowNs) {
              stepStarted.countDown();
              throw error;
            }
          });
      assertDoesNotThrow(() -> stepStarted.await());
    }

    assertEquals(error, failureLatch.getFailure());
  }

  private static StorageProcess startProcess(Path root, Durability durability) {
    return StorageProcess.startNative(
        openDisk(root, new FailureLatch()), durability, Capacities.STANDARD);
  }

  private static Disk openDisk(Path root, FailureLatch failureLatch) {
    return NativeDisk.open(root.resolve("data"), root.resolve("memory"), failureLatch);
  }

  /** Returns the highest index that the child reported as saved before it died. */
  private long killChildAfterIndex(Durability durability, long minIndex) throws Exception {
    Process child = startChild(durability);
    try (BufferedReader output = child.inputReader()) {
      long savedIndex = -1;
      while (savedIndex < minIndex) {
        String line = output.readLine();
        assertNotNull(line, "the child ended by itself");
        savedIndex = Long.parseLong(line);
      }
      assertDirectoryLocked();
      // Unlike Process.destroyForcibly, this leaves the child's output readable.
      child.toHandle().destroyForcibly();
      return output.lines().mapToLong(Long::parseLong).reduce(savedIndex, Math::max);
    } finally {
      child.destroyForcibly().waitFor();
    }
  }

  private Process startChild(Durability durability) throws IOException {
    return TestProcesses.createJvm(AppendingProcess.class, root, durability.name()).start();
  }

  private void assertDirectoryLocked() {
    GridException refusal =
        assertThrows(GridException.class, () -> startProcess(root, Durability.FSYNC));
    assertTrue(refusal.toString().contains("data is locked by another member"), refusal::toString);
  }

  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }

  private static String getPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
