package io.stategrid.internal.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.clock.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlatformsTest {
  @Test
  void clockNeverDecreasesAcrossThreads() {
    Clock clock = RawMonotonicClock.INSTANCE;
    long startNs = clock.getTimeNs();
    AtomicLong latestNs = new AtomicLong(startNs);
    IntStream.range(0, 200_000)
        .parallel()
        .forEach(_ -> {
          long earlierNs = latestNs.get();
          long nowNs = clock.getTimeNs();
          assertTrue(nowNs >= earlierNs);
          latestNs.set(nowNs);
        });
    Platforms.sleepNs(1000);
    assertTrue(startNs > 0 && clock.getTimeNs() > startNs);
  }

  @Test
  void missingJvmFlagIsNamedInError() throws IOException, InterruptedException {
    assertRuntimeRefused(
        "", "-Xshare:auto", "--add-exports java.base/jdk.internal.misc=ALL-UNNAMED");
  }

  @Test
  void agronaWithOverflowingRingIsRefused() throws IOException, InterruptedException {
    assertRuntimeRefused(
        "target/old-libraries/agrona.jar:",
        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
        "Agrona 2.6.1");
  }

  @Test
  void agronaThatDoesNotLinkIsRefused(@TempDir Path directory)
      throws IOException, InterruptedException {
    Files.createFile(
        Files.createDirectories(directory.resolve("org/agrona")).resolve("UnsafeApi.class"));
    assertRuntimeRefused(
        directory + ":", "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED", "Agrona 2.6.1");
  }

  private static void assertRuntimeRefused(
      String classPathPrefix, String jvmOption, String expectedPart)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = classPathPrefix + System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(java, jvmOption, "-cp", classPath, RuntimeCheck.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertNotEquals(0, process.waitFor());
    assertTrue(output.contains(expectedPart), output);
  }

  static final class RuntimeCheck {
    private RuntimeCheck() {}

    static void main() {
      Platforms.requireSupportedRuntime();
    }
  }
}
