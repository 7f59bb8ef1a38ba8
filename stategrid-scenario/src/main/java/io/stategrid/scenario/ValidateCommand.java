package io.stategrid.scenario;

import io.stategrid.scenario.definition.ScenarioParser;
import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stategrid validate}: reads a scenario without running it. */
@Command(name = "validate", description = "Checks a scenario file and prints what it describes.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ValidateCommand extends RunnerCommand {
  @Parameters(paramLabel = "FILE", description = "The scenario; see docs/internals/scenarios.md.")
  Path file;

  @Override
  boolean executeWith(ScenarioRunner runner, PrintWriter output) {
    runner.describeScenario(ScenarioParser.readText(file));
    return true;
  }
}
