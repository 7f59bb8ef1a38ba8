package io.stategrid.testkit.application;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The application has used up its file descriptors while it joins. */
final class DescriptorLimitTest {
  @Test
  @Timeout(120)
  void joinThatFailsForLackOfDescriptorsReleasesPortAndDirectory(@TempDir Path directory)
      throws Exception {
    ProcessBuilder builder = TestProcesses.createJvm(DescriptorLimitTest.class, directory);
    builder.command().addAll(0, List.of("sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"));
    Counters.runProcess(builder);
  }

  static void main(String[] arguments) throws IOException {
    GridConfig config = Counters.createConfig(Path.of(arguments[0])).build();
    Platforms.openNative(config).close(); // Loads the classes.
    int failureCount = 0;
    for (int freeCount = 0; freeCount < 12; freeCount++) {
      List<FileInputStream> files = openAllDescriptors();
      for (int count = 0; count < freeCount; count++) {
        files.removeLast().close();
      }
      try {
        Platforms.openNative(config).close();
      } catch (RuntimeException | LinkageError _) {
        failureCount++;
      }
      for (FileInputStream file : files) {
        file.close();
      }
      Platforms.openNative(config).close();
    }
    System.exit(failureCount > 0 ? 0 : 1);
  }

  private static List<FileInputStream> openAllDescriptors() {
    List<FileInputStream> files = new ArrayList<>();
    try {
      while (true) {
        files.add(new FileInputStream("/dev/null"));
      }
    } catch (IOException _) {
      return files;
    }
  }
}
