package io.stategrid.internal.platform;

import io.stategrid.internal.platform.MachineMemory.Cgroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The limits of a process's cgroup and of its ancestors. The JDK reads only the former. */
final class CgroupLimits {
  // The fields of a line of the file cgroup. Version 2 lists no controllers.
  private static final int CONTROLLERS_FIELD = 1;
  private static final int PATH_FIELD = 2;

  // The fields of a line of mountinfo.
  private static final int ROOT_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;

  private CgroupLimits() {}

  /**
   * Returns the cgroups with a memory limit below {@code hostBytes} that the process of {@code
   * processDirectory}, such as /proc/self, is in and can read. The innermost is first.
   */
  static List<Cgroup> readLimitedCgroups(Path processDirectory, long hostBytes) {
    List<Cgroup> cgroups = new ArrayList<>();
    for (String membership : readLines(processDirectory.resolve("cgroup"))) {
      String[] fields = membership.split(":", PATH_FIELD + 1);
      boolean isUnified = fields[CONTROLLERS_FIELD].isEmpty();
      if (isUnified || fields[CONTROLLERS_FIELD].contains("memory")) {
        for (String mount : readLines(processDirectory.resolve("mountinfo"))) {
          if (mount.contains(isUnified ? " - cgroup2 " : " - cgroup ")) {
            String fileName = isUnified ? "memory.max" : "memory.limit_in_bytes";
            cgroups.addAll(readAncestors(fields[PATH_FIELD], mount.split(" ", -1), fileName));
          }
        }
      }
    }
    return cgroups.stream().filter(cgroup -> cgroup.limitBytes() < hostBytes).distinct().toList();
  }

  private static List<Cgroup> readAncestors(String cgroup, String[] mountFields, String fileName) {
    List<Cgroup> cgroups = new ArrayList<>();
    Path root = Path.of(mountFields[ROOT_FIELD]);
    for (Path path = Path.of(cgroup);
        path != null && path.startsWith(root);
        path = path.getParent()) {
      Path directory = Path.of(mountFields[MOUNT_POINT_FIELD]).resolve(root.relativize(path));
      try {
        String value = Files.readString(directory.resolve(fileName)).strip();
        // A path depends on the cgroup namespace, but the directory's inode does not.
        long id = (long) Files.getAttribute(directory, "unix:ino");
        cgroups.add(new Cgroup(id, value.equals("max") ? Long.MAX_VALUE : Long.parseLong(value)));
      } catch (IOException _) {
        // A cgroup without the memory controller has no such file.
      }
    }
    return cgroups;
  }

  /** A kernel may have no cgroups. */
  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file, StandardCharsets.UTF_8);
    } catch (IOException _) {
      return List.of();
    }
  }
}
