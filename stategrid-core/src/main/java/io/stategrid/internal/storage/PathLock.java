package io.stategrid.internal.storage;

import io.stategrid.internal.libc.Libc;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A lock on a file or directory that no other member, in this process or another, can take until it
 * is closed.
 *
 * <p>It is an {@code flock} on a descriptor of its own. The process would lose a {@link
 * java.nio.channels.FileLock} as soon as any of its threads had opened and closed the file.
 */
final class PathLock implements Closeable {
  private final Libc libc = new Libc();
  private int descriptor;

  private PathLock(Path path, int openFlags) {
    descriptor = libc.openFile(path, openFlags);
  }

  /** Returns null if the directory is locked already. */
  static @Nullable PathLock tryLockDirectory(Path path) throws IOException {
    return tryLock(path, Libc.O_RDONLY);
  }

  /** Creates the file if it is missing. Returns null if it is locked already. */
  static @Nullable PathLock tryLockFile(Path path) throws IOException {
    NativeFile.openChannel(path).close();
    return tryLock(path, Libc.O_RDWR);
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      libc.unlockFile(descriptor); // A child process shares the descriptor until its exec.
      libc.closeDescriptor(descriptor);
      descriptor = -1;
    }
  }

  private static @Nullable PathLock tryLock(Path path, int openFlags) throws IOException {
    PathLock lock = new PathLock(path, openFlags);
    int result = lock.descriptor < 0 ? lock.descriptor : lock.libc.tryLockFile(lock.descriptor);
    if (result == 0) {
      return lock;
    }
    lock.close();
    if (result != -Libc.EWOULDBLOCK) {
      throw new IOException("cannot lock path=" + path + ": " + Libc.describeError(-result));
    }
    return null;
  }
}
