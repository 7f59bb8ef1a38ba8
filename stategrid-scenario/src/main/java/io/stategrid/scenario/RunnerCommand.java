package io.stategrid.scenario;

import io.stategrid.cli.RootCommand;
import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that runs or checks a scenario, and whose exit code is the verdict. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class RunnerCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  /** Returns whether every promise was kept. */
  abstract boolean executeWith(ScenarioRunner runner, PrintWriter output) throws IOException;

  @Override
  public final Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    return executeWith(new ScenarioRunner(output), output) ? 0 : RootCommand.EXIT_VIOLATION;
  }

  /** Returns the text of a file in scenarios/ that the build has copied into the jar. */
  static String readBundledScenario(String name) throws IOException {
    try (InputStream input =
        RunnerCommand.class.getResourceAsStream("/scenarios/" + name + ".yaml")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
