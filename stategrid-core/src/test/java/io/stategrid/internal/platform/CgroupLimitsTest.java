package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.platform.MachineMemory.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CgroupLimitsTest {
  private static final long HOST_BYTES = 2000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0::, cgroup2, memory.max, /, max",
    "0::, cgroup2, memory.max, /, 500",
    "0::, cgroup2, memory.max, /machine, 1500",
    "4:memory:, cgroup, memory.limit_in_bytes, /, 9223372036854771712",
    "4:memory:, cgroup, memory.limit_in_bytes, /machine, 500"
  })
  void listsEachLimitOnPathWithInodeOfItsCgroup(
      String hierarchy, String type, String fileName, String mountRoot, String leafLimit)
      throws IOException {
    Path slice = directory.resolve("tree/trading.slice");
    Path leaf = Files.createDirectories(slice.resolve("member.service"));
    Files.writeString(slice.resolve(fileName), "1000\n");
    Files.writeString(leaf.resolve(fileName), leafLimit + "\n");
    Files.writeString(
        directory.resolve("cgroup"),
        "1:cpu:/\n" + hierarchy + Path.of(mountRoot, "trading.slice/member.service") + "\n");
    Files.writeString(
        directory.resolve("mountinfo"),
        "30 20 0:26 %s %s/tree rw - %s %s rw\n".formatted(mountRoot, directory, type, type));

    Cgroup parent = createCgroup(slice, "1000");
    assertEquals(
        leafLimit.endsWith("500")
            ? List.of(createCgroup(leaf, leafLimit), parent)
            : List.of(parent),
        CgroupLimits.readLimitedCgroups(directory, HOST_BYTES));
  }

  @Test
  void processWithoutCgroupsHasNoLimit() {
    assertEquals(List.of(), CgroupLimits.readLimitedCgroups(directory, HOST_BYTES));
  }

  private static Cgroup createCgroup(Path cgroupDirectory, String limit) throws IOException {
    return new Cgroup(
        (long) Files.getAttribute(cgroupDirectory, "unix:ino"), Long.parseLong(limit));
  }
}
