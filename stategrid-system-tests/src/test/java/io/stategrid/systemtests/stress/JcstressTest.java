package io.stategrid.systemtests.stress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.openjdk.jcstress.Main;
import org.openjdk.jcstress.infra.runners.TestList;

/** Runs every jcstress test. The report is written to {@code target/jcstress}. */
class JcstressTest {
  private static final int ACTOR_COUNT = 2;

  /** Each iteration samples for 200 ms, and each test runs its iterations in two JVMs. */
  private static final int ITERATION_COUNT = Integer.getInteger("jcstress.iterationCount", 3);

  private static final int TIMEOUT_SECONDS = 90 * ITERATION_COUNT;

  private static final String JVM_OPTIONS =
      "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED --enable-native-access=ALL-UNNAMED";

  @Test
  void noRaceHasForbiddenResult() throws IOException, InterruptedException {
    assumeTrue(
        Runtime.getRuntime().availableProcessors() >= ACTOR_COUNT, "each actor needs a core");
    Path outputDirectory = Files.createDirectories(Path.of("target", "jcstress"));
    Path logFile = outputDirectory.resolve("output.log");
    ProcessBuilder builder =
        TestProcesses.createJvm(
            Main.class,
            "-v",
            "-m=quick",
            "-iters=" + ITERATION_COUNT,
            "-c=" + ACTOR_COUNT,
            "-sc=false",
            "-af=NONE",
            "-jvmArgs=" + JVM_OPTIONS);
    // The forks inherit the options, and need C2's reorderings.
    builder.command().removeIf(option -> option.startsWith("-XX:TieredStopAtLevel"));
    Process process =
        builder
            .directory(outputDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      assertTrue(
          process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS), "jcstress timed out; see " + logFile);
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    String output = Files.readString(logFile);
    assertEquals(0, process.exitValue(), output);
    // The exit code is also 0 if jcstress skips a test.
    assertFalse(TestList.tests().isEmpty());
    for (String name : TestList.tests()) {
      assertTrue(output.contains("[OK] " + name), name + " did not run; see " + logFile);
    }
  }
}
