package io.stategrid.internal.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Identifies a file's creation with {@code statx}. The JDK's {@code creationTime} silently returns
 * the modification time if the file system has no birth time, and a copy can preserve that.
 */
final class FileBirth {
  private static final int STATX_INO = 0x100;
  private static final int STATX_BTIME = 0x800;
  private static final int STATUS_LENGTH = 256;
  private static final int MASK_OFFSET = 0;
  private static final int INODE_OFFSET = 32;
  private static final int BIRTH_SECONDS_OFFSET = 80;
  private static final int BIRTH_NANOSECONDS_OFFSET = 88;

  private FileBirth() {}

  /** Implements {@link Disk#getFileBirthId}. */
  static long readId(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATUS_LENGTH, Long.BYTES);
      long name = Libc.encodePath(arena, path).address();
      int result =
          new Libc()
              .invoke(
                  SystemCall.STATX,
                  Libc.AT_FDCWD,
                  name,
                  0,
                  STATX_INO | STATX_BTIME,
                  status.address());
      if (result != 0) {
        throw new IOException("statx of path=" + path + " failed: " + Libc.describeError(-result));
      }
      if ((status.get(JAVA_INT, MASK_OFFSET) & STATX_BTIME) == 0) {
        return 0;
      }
      long birthTimeNs =
          TimeUnit.SECONDS.toNanos(status.get(JAVA_LONG, BIRTH_SECONDS_OFFSET))
              + status.get(JAVA_INT, BIRTH_NANOSECONDS_OFFSET);
      // A FUSE or network file system may number its inodes anew at each mount.
      return birthTimeNs != 0 && FileSystemType.isLocal(path)
          ? birthTimeNs ^ Long.reverse(status.get(JAVA_LONG, INODE_OFFSET))
          : birthTimeNs;
    }
  }
}
