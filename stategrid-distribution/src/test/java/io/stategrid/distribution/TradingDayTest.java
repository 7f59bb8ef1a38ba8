package io.stategrid.distribution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the release archive, and uses only what that contains. */
class TradingDayTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
  private static final Pattern EXPECTATION = Pattern.compile("(?m)^# → (.*)$");
  private static final Pattern PORT = Pattern.compile("\\b740([1-5])\\b");
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]+)[^)]*\\)");
  private static final String SEPARATOR = "--- end of step ---";

  @TempDir static Path directory;

  @BeforeAll
  static void unpackArchive() throws IOException, InterruptedException {
    runScript("tar -xzf \"$ARCHIVE\" --strip-components=1");
  }

  @Test
  void runsTheDayOfTheManual() throws IOException, InterruptedException {
    String script =
        SHELL_BLOCK
            .matcher(Files.readString(directory.resolve("docs/operations/trading-day.md")))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    List<String> expectedParts =
        EXPECTATION.matcher(script).results().map(match -> match.group(1)).toList();
    List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(5);
    script =
        PORT.matcher(script)
            .replaceAll(port -> "" + addresses.get(Integer.parseInt(port.group(1)) - 1).getPort());

    String output = runScript(EXPECTATION.matcher(script).replaceAll("echo " + SEPARATOR));

    String[] stepOutputs = output.split(SEPARATOR);
    assertTrue(expectedParts.size() >= 10, script);
    for (int index = 0; index < expectedParts.size(); index++) {
      assertTrue(
          stepOutputs[index].contains(expectedParts.get(index)),
          expectedParts.get(index) + " is not in its step of:\n" + output);
    }
  }

  @Test
  void printsItsVersion() throws IOException, InterruptedException {
    String output = runScript("./stategrid --version");
    assertTrue(
        output.contains("(Maven version " + System.getProperty("stategrid.version") + ","), output);
  }

  @Test
  void containsTheTargetOfEveryLink() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    int linkCount = 0;
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path page : paths.filter(path -> path.toString().endsWith(".md")).toList()) {
        for (MatchResult link : LOCAL_LINK.matcher(Files.readString(page)).results().toList()) {
          linkCount++;
          if (Files.notExists(page.resolveSibling(link.group(1)))) {
            brokenLinks.add(directory.relativize(page) + ": " + link.group(1));
          }
        }
      }
    }
    assertEquals(List.of(), brokenLinks);
    assertTrue(linkCount > 100, "linkCount=" + linkCount);
  }

  /** Returns the output. A command that fails ends the script, and its members with it. */
  private static String runScript(String script) throws IOException, InterruptedException {
    Path log = Files.createTempFile(directory, "script", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash", "-ec", "trap 'kill -9 $(jobs -p) 2>/dev/null || true' EXIT\n" + script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("STATEGRID_"));
    builder.environment().put("ARCHIVE", System.getProperty("stategrid.archive"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("XDG_CACHE_HOME", directory.resolve("cache").toString());
    Process shell = builder.start();
    try {
      assertTrue(shell.waitFor(8, TimeUnit.MINUTES), "the script has timed out");
    } finally {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
    String output = Files.readString(log);
    assertEquals(0, shell.exitValue(), output);
    return output;
  }
}
