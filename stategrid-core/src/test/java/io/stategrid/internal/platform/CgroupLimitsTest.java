package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CgroupLimitsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"/, 1000, max, 1000", "/, 1000, 500, 500", "/machine, 300, 500, 300"})
  void lowestLimitOnPathApplies(String mountRoot, String parent, String leaf, long expectedBytes)
      throws IOException {
    Path slice = directory.resolve("tree/trading.slice");
    Files.createDirectories(slice.resolve("member.service"));
    Files.writeString(slice.resolve("memory.max"), parent + "\n");
    Files.writeString(slice.resolve("member.service/memory.max"), leaf + "\n");
    Files.writeString(
        directory.resolve("cgroup"),
        "0::" + Path.of(mountRoot, "trading.slice/member.service") + "\n");
    Files.writeString(
        directory.resolve("mountinfo"),
        "30 20 0:26 %s %s/tree rw - cgroup2 cgroup2 rw\n".formatted(mountRoot, directory));

    assertEquals(expectedBytes, CgroupLimits.readMemoryLimitBytes(directory));
  }

  @Test
  void processWithoutCgroupsHasNoLimit() {
    assertEquals(Long.MAX_VALUE, CgroupLimits.readMemoryLimitBytes(directory));
  }
}
