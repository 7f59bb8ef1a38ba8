package io.stategrid.internal.jit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.ClusterAgent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrapSuppressorTest {
  /** Takes a new branch in two compiled methods, of which only one suppresses traps. */
  public static final class Sample {
    private static final int CALL_COUNT = 100_000;
    private static long sum;

    private Sample() {}

    public static void main(String[] arguments) {
      if (!TrapSuppressor.recordTraps(Thread::yield)) {
        throw new IllegalStateException("C2 has not compiled the probes");
      }
      for (int index = 0; index <= CALL_COUNT; index++) {
        addWithSuppressor(index);
        addWithoutSuppressor(index);
      }
    }

    private static void addWithSuppressor(int index) {
      TrapSuppressor.suppressTraps(null);
      sum += index == CALL_COUNT ? sum / index : index;
    }

    private static void addWithoutSuppressor(int index) {
      sum += index == CALL_COUNT ? sum / index : index;
    }
  }

  @Test
  void newBranchDeoptimizesOnlyMethodWithoutSuppressor() throws Exception {
    String classPath =
        Stream.of(Sample.class, TrapSuppressor.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation().getPath())
            .collect(Collectors.joining(":"));
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "-Xlog:deoptimization=debug",
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=dontinline,*::addWith*",
                "-cp",
                classPath,
                Sample.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertEquals(0, process.waitFor(), output);
    assertTrue(output.contains("addWithoutSuppressor"), output);
    assertFalse(output.contains("addWithSuppressor"), output);
  }

  @Test
  void buildHasInsertedTheCallsOnce(@TempDir Path directory) throws IOException {
    byte[] built;
    try (InputStream input = ClusterAgent.class.getResourceAsStream("ClusterAgent.class")) {
      built = Objects.requireNonNull(input).readAllBytes();
    }
    Path file = Files.write(directory.resolve("ClusterAgent.class"), built);
    TrapSuppressorInserter.main(new String[] {directory.toString()});

    assertTrue(new String(built, UTF_8).contains("suppressTraps"));
    assertArrayEquals(built, Files.readAllBytes(file));
  }
}
