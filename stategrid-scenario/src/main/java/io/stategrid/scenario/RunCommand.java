package io.stategrid.scenario;

import io.stategrid.scenario.definition.ScenarioParser;
import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid run}: executes a scenario with all its hosts packed onto this machine. */
@Command(
    name = "run",
    description = "Runs a scenario on this machine and checks every promise.",
    footer = "Exits with 0 if no promise was violated, 1 if one was, and 2 if the run failed.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RunCommand extends RunnerCommand {
  @Parameters(paramLabel = "FILE", description = "The scenario; see docs/internals/scenarios.md.")
  Path file;

  @Option(
      names = {"-o", "--output-directory"},
      paramLabel = "DIR",
      required = true,
      description = "Receives the reports, the history and the workers' logs.")
  Path outputDirectory;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Holds the members' disks during the run (default: the output directory).")
  @Nullable Path dataDirectory;

  @Mixin WorkerOptions workerOptions;

  @Override
  boolean executeWith(ScenarioRunner runner, PrintWriter output) throws IOException {
    return runner.runPacked(
        ScenarioParser.readText(file),
        workerOptions.createRunOptions(
            outputDirectory, Objects.requireNonNullElse(dataDirectory, outputDirectory)));
  }
}
