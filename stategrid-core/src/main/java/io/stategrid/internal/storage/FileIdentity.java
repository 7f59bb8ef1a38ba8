package io.stategrid.internal.storage;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.libc.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * The device and inode to which a path led when this object was created. Checking them allocates
 * nothing, so it can follow every sync. Keep the file open, or its inode number may be reused.
 */
final class FileIdentity {
  // The layout of struct stat starts alike on x86-64 and AArch64.
  private static final int STATUS_LENGTH = 256;
  private static final int DEVICE_OFFSET = 0;
  private static final int INODE_OFFSET = 8;

  private final Libc libc = new Libc();
  private final Path path;
  private final MemorySegment pathName;
  private final MemorySegment status;
  private final long device;
  private final long inode;

  FileIdentity(Path path) throws IOException {
    this.path = path;
    pathName = Libc.encodePath(NativeMemory.ALLOCATOR, path);
    status = NativeMemory.ALLOCATOR.allocate(STATUS_LENGTH, Long.BYTES);
    if (!readStatus()) {
      throw new FileLostException(path + " was deleted");
    }
    device = status.get(ValueLayout.JAVA_LONG, DEVICE_OFFSET);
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
    if (status.get(ValueLayout.JAVA_LONG, DEVICE_OFFSET) != device
        || status.get(ValueLayout.JAVA_LONG, INODE_OFFSET) != inode) {
      throw new FileLostException(path + " was replaced or unmounted");
    }
  }

  /** Returns false if the path does not exist. */
  private boolean readStatus() throws IOException {
    int result =
        libc.invoke(
            SystemCall.NEWFSTATAT, Libc.AT_FDCWD, pathName.address(), status.address(), 0, 0);
    if (result != 0 && result != -Libc.ENOENT && result != -Libc.ENOTDIR) {
      throw new IOException("cannot stat path=" + path + ": " + Libc.describeError(-result));
    }
    return result == 0;
  }
}
