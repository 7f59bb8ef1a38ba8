package io.stategrid.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compiles the README's examples, and runs them as the README describes. */
class ReadmeExampleTest {
  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void appliesOneOfTwoReservations(@TempDir Path directory) throws Exception {
    Matcher example =
        DocumentationExamplesTest.JAVA_BLOCK.matcher(Files.readString(Path.of("..", "README.md")));
    assertTrue(example.find());
    List<String> seeds =
        TestProcesses.findFreeAddresses(2).stream()
            .map(address -> "127.0.0.1:" + address.getPort())
            .toList();
    Files.writeString(
        directory.resolve("Example.java"),
        example
            .group(1)
            .replace("127.0.0.1:7401", seeds.get(0))
            .replace("127.0.0.1:7402", seeds.get(1)));
    List<Process> processes =
        List.of(
            startExample(directory, "a", seeds.get(0)), startExample(directory, "b", seeds.get(1)));
    try {
      GridAdmin.createCluster(
          GridConfig.builder()
              .setDataDirectory(directory)
              .set("seeds", String.join(",", seeds))
              .build());
      List<String> lines = new ArrayList<>();
      for (Process process : processes) {
        lines.add(String.valueOf(process.inputReader().readLine()));
      }
      assertEquals(
          List.of("APPLIED Limit[used=60]; Enter leaves", "REJECTED Limit[used=60]; Enter leaves"),
          lines.stream().sorted().toList());
      for (Process process : processes) {
        process.getOutputStream().close();
      }
      for (Process process : processes) {
        assertEquals(0, process.waitFor());
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void acceptsOrderLocallyAndRefusesOneAfterHalt(@TempDir Path directory) throws Exception {
    Matcher example =
        DocumentationExamplesTest.JAVA_BLOCK.matcher(Files.readString(Path.of("..", "README.md")));
    assertTrue(example.find(), "the first example");
    assertTrue(example.find(), "the second example");
    String seed = "127.0.0.1:" + TestProcesses.findFreeAddresses(1).getFirst().getPort();
    Files.writeString(
        directory.resolve("Example.java"), example.group(1).replace("127.0.0.1:7401", seed));
    Process process = startExample(directory);
    try {
      GridAdmin.createCluster(
          GridConfig.builder().setDataDirectory(directory).set("seeds", seed).build());
      assertEquals(
          "OrderDecision[status=HALTED, scope=firm, detail=kill switch]",
          process.inputReader().readLine());
      assertEquals(0, process.waitFor());
    } finally {
      process.destroyForcibly();
    }
  }

  private static Process startExample(Path directory, String... arguments) throws IOException {
    return TestProcesses.createJvm("Example.java", (Object[]) arguments)
        .directory(directory.toFile())
        .start();
  }
}
