package io.stategrid.internal.storage;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Set;

/** Classifies a path's file system by {@code statfs}, which needs no entry in the mount table. */
final class FileSystemType {
  private static final int STATUS_LENGTH = 256;

  /** tmpfs and ramfs. */
  private static final Set<Integer> VOLATILE_TYPES = Set.of(0x01021994, 0x858458f6);

  /** bcachefs, btrfs, ext2 to ext4, f2fs, overlay, xfs and zfs. */
  private static final Set<Integer> LOCAL_DISK_TYPES =
      Set.of(0xca451a4e, 0x9123683e, 0xef53, 0xf2f52010, 0x794c7630, 0x58465342, 0x2fc12fc1);

  private FileSystemType() {}

  static boolean isVolatile(Path path) {
    return VOLATILE_TYPES.contains(readType(path));
  }

  static boolean isLocal(Path path) {
    int type = readType(path);
    return VOLATILE_TYPES.contains(type) || LOCAL_DISK_TYPES.contains(type);
  }

  /** Returns 0 after an error. */
  private static int readType(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATUS_LENGTH, Long.BYTES);
      long name = Libc.encodePath(arena, path).address();
      int result = new Libc().invoke(SystemCall.STATFS, name, status.address(), 0, 0, 0);
      return result == 0 ? status.get(ValueLayout.JAVA_INT, 0) : 0;
    }
  }
}
