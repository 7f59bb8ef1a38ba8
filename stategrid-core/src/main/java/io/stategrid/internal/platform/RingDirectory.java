package io.stategrid.internal.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/**
 * The directory of one user's rings and copies on one host, {@code
 * sharedMemoryDirectory/cluster@uid/host}.
 *
 * <p>A writer holds an {@code flock} on its file, which the kernel releases when the process ends.
 * Any sibling removes a file that is not locked.
 */
final class RingDirectory {
  private static final int O_RDWR_CREAT_EXCL = Libc.O_RDWR | 0x40 | 0x80;
  private static final int MAX_CREATE_ATTEMPTS = 100;

  /** A file in the directory, and the descriptor that holds its lock. */
  record LockedRingFile(Path path, int descriptor) {}

  private final Libc libc = new Libc();
  private final int userId = libc.invoke(SystemCall.GETEUID, 0, 0, 0, 0, 0);
  private final Path directory;

  /** If another user owns the usual path, all processes of this user select the same other one. */
  RingDirectory(Path sharedMemoryDirectory, String clusterName, String hostName) {
    String name = toFileName(clusterName) + "@" + Integer.toUnsignedString(userId);
    Path candidate = sharedMemoryDirectory.resolve(name).resolve(toFileName(hostName));
    for (int suffix = 2; hasOtherOwner(candidate); suffix++) {
      candidate = sharedMemoryDirectory.resolve(name + "." + suffix).resolve(toFileName(hostName));
    }
    directory = candidate;
  }

  Path getPath() {
    return directory;
  }

  Path getRingFile(long memberId) {
    return directory.resolve(Long.toHexString(memberId) + ".ring");
  }

  /** Retries, because a sibling may remove the empty directory or the file before it is locked. */
  LockedRingFile createLockedFile() throws IOException {
    IOException failure = new IOException("siblings removed the new file repeatedly");
    for (int attempt = 0; attempt < MAX_CREATE_ATTEMPTS; attempt++) {
      Path file = directory.resolve(UUID.randomUUID() + ".ring");
      try {
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        int descriptor = libc.openFile(file, O_RDWR_CREAT_EXCL);
        if (descriptor < 0) {
          throw new IOException("creating " + file + ": " + Libc.describeError(-descriptor));
        }
        LockedRingFile locked = new LockedRingFile(file, descriptor);
        if (hasOtherOwner(directory)) {
          removeLockedFile(locked);
          throw new IOException("the directory or its parent belongs to another user");
        }
        if (libc.tryLockFile(descriptor) == 0 && Files.exists(file)) {
          return locked;
        }
        libc.closeDescriptor(descriptor);
      } catch (IOException cause) {
        failure = cause;
      }
    }
    throw failure;
  }

  void removeLockedFile(LockedRingFile file) throws IOException {
    libc.closeDescriptor(file.descriptor());
    Files.deleteIfExists(file.path());
  }

  /**
   * Also cleans the directories of other host names: a container may get a new one at each start.
   */
  void removeUnlockedFiles() throws IOException {
    removeUnlockedFiles(directory);
    try (DirectoryStream<Path> hostDirectories = Files.newDirectoryStream(getParent(directory))) {
      for (Path hostDirectory : hostDirectories) {
        if (!directory.endsWith(hostDirectory.getFileName())) {
          try {
            removeUnlockedFiles(hostDirectory);
            Files.delete(hostDirectory);
          } catch (FileSystemException | DirectoryIteratorException _) {
            // A live process has a file in it, or another one has removed it.
          }
        }
      }
    }
  }

  /** Removes the copies in this directory that no live process has open. */
  void removeUnlockedCopies() throws IOException {
    removeUnlockedFiles(directory, "*.copy");
  }

  private void removeUnlockedFiles(Path hostDirectory) throws IOException {
    removeUnlockedFiles(hostDirectory, "*.{ring,copy}");
  }

  private void removeUnlockedFiles(Path hostDirectory, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(hostDirectory, glob)) {
      for (Path file : files) {
        removeIfUnlocked(file);
      }
    }
  }

  void removeIfUnlocked(Path file) throws IOException {
    int descriptor = libc.openFile(file, 0);
    if (descriptor >= 0) {
      try {
        if (libc.tryLockFile(descriptor) == 0) {
          Files.deleteIfExists(file);
        }
      } finally {
        libc.closeDescriptor(descriptor);
      }
    }
  }

  /** Returns whether {@code file} exists, and the process that has locked it has ended. */
  boolean isUnlocked(Path file) {
    int descriptor = libc.openFile(file, 0);
    if (descriptor < 0) {
      return false;
    }
    boolean isUnlocked = libc.tryLockFile(descriptor) == 0;
    libc.closeDescriptor(descriptor);
    return isUnlocked;
  }

  /** Removes the directory and its parent, unless a live process has a file in them. */
  void removeIfUnused() throws IOException {
    try {
      removeUnlockedFiles();
      Files.deleteIfExists(directory);
      Files.deleteIfExists(getParent(directory));
    } catch (DirectoryNotEmptyException | NoSuchFileException _) {
      // Another process removes them, or has done so.
    }
  }

  /**
   * Hashes the identity of the directory, which must hold a locked file of this process, and of the
   * clock. Containers with their own shared memory or time namespace differ.
   */
  long computeHostInstanceId() throws IOException {
    Path timeOffsets = Path.of("/proc/self/timens_offsets");
    String identity =
        String.join(
            "\n",
            String.valueOf(directory.getFileName()),
            String.valueOf(Files.readAttributes(directory, BasicFileAttributes.class).fileKey()),
            Files.readString(Path.of("/proc/sys/kernel/random/boot_id")),
            Files.exists(timeOffsets) ? Files.readString(timeOffsets) : "");
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getMostSignificantBits();
  }

  boolean hasOtherOwner() {
    return hasOtherOwner(directory);
  }

  /** The owner of a directory or of its parent could replace the rings in it. */
  private boolean hasOtherOwner(Path hostDirectory) {
    for (Path path : new Path[] {getParent(hostDirectory), hostDirectory}) {
      try {
        if (!Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(userId)) {
          return true;
        }
      } catch (IOException _) {
        return false; // It is missing, or creating a file in it will report the cause.
      }
    }
    return false;
  }

  private static Path getParent(Path path) {
    return path.resolve("..").normalize();
  }

  /** Escapes separators and a leading dot, so that no name can leave the directory. */
  private static String toFileName(String name) {
    return URLEncoder.encode(name, UTF_8).replaceFirst("^\\.", "%2E");
  }
}
