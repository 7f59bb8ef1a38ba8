package io.stategrid.scenario;

import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid check}: merges and checks the outputs of {@code run-host}. */
@Command(
    name = "check",
    description = "Merges the outputs of run-host, checks every promise and writes the reports.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CheckCommand extends RunnerCommand {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "The machines' output directories, or a directory that contains them.")
  List<Path> inputs;

  @Option(
      names = {"-o", "--output-directory"},
      paramLabel = "DIR",
      description = "Receives the reports (default: the first directory).")
  @Nullable Path outputDirectory;

  @Override
  boolean executeWith(ScenarioRunner runner, PrintWriter output) throws IOException {
    return runner.checkMachines(
        inputs, Objects.requireNonNullElse(outputDirectory, inputs.getFirst()));
  }
}
