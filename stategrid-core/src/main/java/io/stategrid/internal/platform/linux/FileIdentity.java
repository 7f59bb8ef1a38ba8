package io.stategrid.internal.platform.linux;

import io.stategrid.internal.platform.FileLostException;
import io.stategrid.internal.platform.linux.Libc.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * The device and inode to which a path led when this object was created. Checking them allocates
 * nothing, so it can follow every sync. Keep the file open, or its inode number may be reused.
 */
final class FileIdentity {
  // The offsets are those of struct statx.
  private static final int STATUS_LENGTH = 256;
  private static final int INODE_OFFSET = 32;
  private static final int LENGTH_OFFSET = 40;
  private static final int MAJOR_OFFSET = 136;
  private static final int MINOR_OFFSET = 140;

  /**
   * Once a file's times have been read, Linux updates them, and so the inode, at the next write.
   */
  private static final int STATX_INO_AND_SIZE = 0x100 | 0x200;

  private final Libc libc = new Libc();
  private final Path path;
  private final MemorySegment pathName;
  private final MemorySegment status;
  private final long device;
  private final long inode;

  FileIdentity(Path path) throws IOException {
    Arena arena = Arena.ofAuto();
    this.path = path;
    pathName = arena.allocateFrom(path.toString());
    status = arena.allocate(STATUS_LENGTH, Long.BYTES);
    if (!readStatus()) {
      throw new FileLostException(path + " was deleted");
    }
    device = getDevice();
    inode = status.get(ValueLayout.JAVA_LONG, INODE_OFFSET);
  }

  /** Returns a value that differs between a file and a copy of it on the same machine. */
  long getId() {
    return Long.reverse(device) ^ inode;
  }

  /** Throws a {@link FileLostException} unless the path still leads to the same file. */
  synchronized void verifyPath() throws IOException {
    if (!readStatus()) {
      throw new FileLostException(path + " was deleted, moved or unmounted");
    }
    if (getDevice() != device || status.get(ValueLayout.JAVA_LONG, INODE_OFFSET) != inode) {
      throw new FileLostException(path + " was replaced or unmounted");
    }
  }

  /** Verifies the path, and returns the file's length. */
  synchronized long getVerifiedLength() throws IOException {
    verifyPath();
    return status.get(ValueLayout.JAVA_LONG, LENGTH_OFFSET);
  }

  /** Returns the device as st_dev encodes it, because staging rings store {@link #getId}. */
  private long getDevice() {
    long major = status.get(ValueLayout.JAVA_INT, MAJOR_OFFSET);
    long minor = status.get(ValueLayout.JAVA_INT, MINOR_OFFSET);
    return (minor & 0xFF) | (major << 8) | ((minor & ~0xFF) << 12);
  }

  /** Returns false if the path does not exist. */
  private boolean readStatus() throws IOException {
    int result =
        libc.invoke(
            SystemCall.STATX,
            Libc.AT_FDCWD,
            pathName.address(),
            0,
            STATX_INO_AND_SIZE,
            status.address());
    if (result != 0 && result != -Libc.ENOENT && result != -Libc.ENOTDIR) {
      throw new IOException("cannot stat path=" + path + ": " + Libc.describeError(-result));
    }
    return result == 0;
  }
}
