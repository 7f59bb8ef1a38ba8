package io.stategrid.internal.storage;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.libc.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The device and inode to which a path led when this object was created. Checking them allocates
 * nothing, so it can follow every sync. Keep the file open, or its inode number may be reused.
 */
final class FileIdentity {
  // The layout of struct stat starts alike on x86-64 and AArch64.
  private static final int STATUS_LENGTH = 256;
  private static final int DEVICE_OFFSET = 0;
  private static final int INODE_OFFSET = 8;

  /** The buffers of one {@code stat} call at a time. */
  private final class Probe {
    final Libc libc = new Libc();
    final MemorySegment status = NativeMemory.ALLOCATOR.allocate(STATUS_LENGTH, Long.BYTES);

    void verifyPath() throws IOException {
      if (!readStatus()) {
        throw new FileLostException(path + " was deleted, moved or unmounted");
      }
      if (getField(DEVICE_OFFSET) != device || getField(INODE_OFFSET) != inode) {
        throw new FileLostException(path + " was replaced or unmounted");
      }
    }

    long getField(int offset) {
      return status.get(ValueLayout.JAVA_LONG, offset);
    }

    /** Returns false if the path does not exist. */
    boolean readStatus() throws IOException {
      int result =
          libc.invoke(
              SystemCall.NEWFSTATAT, Libc.AT_FDCWD, pathName.address(), status.address(), 0, 0);
      if (result != 0 && result != -Libc.ENOENT && result != -Libc.ENOTDIR) {
        throw new IOException("cannot stat path=" + path + ": " + Libc.describeError(-result));
      }
      return result == 0;
    }
  }

  // With two probes, the agent never waits for a log writer that was preempted during its call.
  private final Probe firstProbe = new Probe();
  private final Probe secondProbe = new Probe();
  private final AtomicBoolean isFirstProbeInUse = new AtomicBoolean();

  private final Path path;
  private final MemorySegment pathName;
  private final long device;
  private final long inode;

  FileIdentity(Path path) throws IOException {
    this.path = path;
    pathName = Libc.encodePath(NativeMemory.ALLOCATOR, path);
    if (!firstProbe.readStatus()) {
      throw new FileLostException(path + " was deleted");
    }
    device = firstProbe.getField(DEVICE_OFFSET);
    inode = firstProbe.getField(INODE_OFFSET);
  }

  /** Returns a value that differs between a file and a copy of it on the same machine. */
  long getId() {
    return Long.reverse(device) ^ inode;
  }

  /** Throws a {@link FileLostException} unless the path still leads to the same file. */
  void verifyPath() throws IOException {
    if (isFirstProbeInUse.compareAndSet(false, true)) {
      try {
        firstProbe.verifyPath();
      } finally {
        isFirstProbeInUse.setRelease(false);
      }
    } else {
      synchronized (secondProbe) {
        secondProbe.verifyPath();
      }
    }
  }
}
