package io.stategrid.internal.platform.linux;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stategrid.internal.platform.linux.Libc.SystemCall;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An empty, private directory, out of a fixed number that the processes of one user share. That
 * number bounds their users, and the next user removes what a killed one has left.
 */
public final class ScratchDirectory implements Closeable {
  private final Path path;
  private final PathLock lock;

  private ScratchDirectory(Path path, PathLock lock) {
    this.path = path;
    this.lock = lock;
  }

  /**
   * Locks {@code prefix@uid.index} for an index below {@code count}. Returns null if none is free.
   */
  public static @Nullable ScratchDirectory tryAcquire(Path prefix, int count) throws IOException {
    int userId = new Libc().invoke(SystemCall.GETEUID, 0, 0, 0, 0, 0);
    for (int index = 0; index < count; index++) {
      Path path = Path.of(prefix + "@" + Integer.toUnsignedString(userId) + "." + index);
      PathLock lock = tryLock(path, userId);
      if (lock != null) {
        try {
          deleteTree(path, 1);
          return new ScratchDirectory(path, lock);
        } catch (IOException failure) {
          lock.close();
          throw failure;
        }
      }
    }
    return null;
  }

  public Path getPath() {
    return path;
  }

  /** Deletes the directory. */
  @Override
  public synchronized void close() throws IOException {
    try (lock) {
      deleteTree(path, 0);
    }
  }

  private static @Nullable PathLock tryLock(Path path, int userId) throws IOException {
    try {
      Files.createDirectory(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException _) {
      // It is in use, or its user was killed.
    }
    try {
      return Files.isDirectory(path, NOFOLLOW_LINKS)
              && Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(userId)
          ? PathLock.tryLockDirectory(path)
          : null;
    } catch (NoSuchFileException _) {
      return null; // Its user has just deleted it.
    }
  }

  /** Deletes everything from {@code minDepth} on, where the depth of {@code root} is 0. */
  private static void deleteTree(Path root, int minDepth) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.skip(minDepth).sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }
}
