package io.stategrid.internal.platform;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The limits of a process's cgroup v2 and of its ancestors. The JDK reads only the former. */
final class CgroupLimits {
  private static final String UNIFIED_PREFIX = "0::";

  // The fields of a line of mountinfo.
  private static final int ROOT_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;

  private CgroupLimits() {}

  /**
   * Returns the lowest {@code memory.max} that the process of {@code processDirectory}, such as
   * /proc/self, can read, or Long.MAX_VALUE.
   */
  static long readMemoryLimitBytes(Path processDirectory) {
    long limitBytes = Long.MAX_VALUE;
    for (String membership : readLines(processDirectory.resolve("cgroup"))) {
      for (String mount : readLines(processDirectory.resolve("mountinfo"))) {
        if (membership.startsWith(UNIFIED_PREFIX) && mount.contains(" - cgroup2 ")) {
          String cgroup = membership.substring(UNIFIED_PREFIX.length());
          limitBytes = Math.min(limitBytes, readLowestLimit(cgroup, mount.split(" ", -1)));
        }
      }
    }
    return limitBytes;
  }

  private static long readLowestLimit(String cgroup, String[] mountFields) {
    long limitBytes = Long.MAX_VALUE;
    Path root = Path.of(mountFields[ROOT_FIELD]);
    for (Path path = Path.of(cgroup);
        path != null && path.startsWith(root);
        path = path.getParent()) {
      Path directory = Path.of(mountFields[MOUNT_POINT_FIELD]).resolve(root.relativize(path));
      for (String value : readLines(directory.resolve("memory.max"))) {
        limitBytes = value.equals("max") ? limitBytes : Math.min(limitBytes, Long.parseLong(value));
      }
    }
    return limitBytes;
  }

  /** A cgroup without the memory controller has no such file, and a kernel may have no cgroups. */
  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file, StandardCharsets.UTF_8);
    } catch (IOException _) {
      return List.of();
    }
  }
}
