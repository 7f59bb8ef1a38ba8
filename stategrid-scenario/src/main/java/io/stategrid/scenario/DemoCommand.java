package io.stategrid.scenario;

import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stategrid demo}: runs scenarios/small.yaml, which the build copies into the jar. */
@Command(
    name = "demo",
    description = "Trades through a paused primary and a host crash, and checks every promise.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DemoCommand extends RunnerCommand {
  @Option(
      names = {"-o", "--output-directory"},
      paramLabel = "DIR",
      description = "Receives the reports (default: a new temporary directory).")
  @Nullable Path outputDirectory;

  @Mixin WorkerOptions workerOptions;

  @Override
  boolean executeWith(ScenarioRunner runner, PrintWriter output) throws IOException {
    output.println(
        """
        Trading processes mark prices, book fills and reserve limits, and read positions from their
        own memory. Meanwhile the primary of the hottest position is paused until it is replaced, and
        then its successor's host is killed. Afterwards every update and read is checked.
        """);
    Path directory =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("stategrid-demo-");
    return runner.runPacked(readScenario(), workerOptions.createRunOptions(directory, directory));
  }

  static String readScenario() throws IOException {
    try (InputStream input = DemoCommand.class.getResourceAsStream("/scenarios/small.yaml")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
