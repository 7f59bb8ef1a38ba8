package io.stategrid.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks which packages a module and its runtime dependencies bring to a user's class path. */
class ClassPathTest {
  private static final String CLI = "io/stategrid/cli";
  private static final String RISK = "io/stategrid/risk";
  private static final String TESTKIT = "io/stategrid/testkit";

  /** The scenario runner, the history checker and the system tests. */
  private static final List<String> TEST_TOOL_PACKAGES =
      List.of(
          "io/stategrid/scenario",
          "io/stategrid/systemtests",
          "io/stategrid/testkit/fault",
          "io/stategrid/testkit/history",
          "io/stategrid/testkit/simulation/oracle",
          "io/stategrid/testkit/simulation/seeded",
          "org/HdrHistogram");

  @Test
  void cliHasNoTestCode() throws IOException {
    assertEquals(List.of(CLI, RISK), findPackages("stategrid-cli"));
  }

  @Test
  void testkitHasNoRunnerCheckerOrRiskModel() throws IOException {
    assertEquals(List.of(TESTKIT), findPackages("stategrid-testkit"));
  }

  /**
   * Returns those of this class's package constants that are on the class path of {@code module}.
   */
  private static List<String> findPackages(String module) throws IOException {
    Path buildDirectory = Path.of("..", module, "target");
    String dependencies = Files.readString(buildDirectory.resolve("runtime-class-path.txt"));
    List<URL> urls = new ArrayList<>();
    urls.add(buildDirectory.resolve("classes").toUri().toURL());
    for (String entry : dependencies.strip().split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (URLClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
      return Stream.concat(Stream.of(CLI, RISK, TESTKIT), TEST_TOOL_PACKAGES.stream())
          .filter(name -> loader.findResource(name + "/") != null)
          .toList();
    }
  }
}
