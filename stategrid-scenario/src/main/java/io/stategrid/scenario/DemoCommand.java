package io.stategrid.scenario;

import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
  /** With fewer cores, the workers' optimizing compilers starve the load for the whole demo. */
  private static final int MIN_OPTIMIZING_CORE_COUNT = 6;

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
    if (Runtime.getRuntime().availableProcessors() < MIN_OPTIMIZING_CORE_COUNT) {
      workerOptions.jvmOptions.addFirst("-XX:TieredStopAtLevel=1");
    }
    boolean isCorrect =
        runner.runPacked(readScenario(), workerOptions.createRunOptions(directory, directory));
    output.println(
        """

        How to read this:
        - The figures leave out the first 4 s, a warm-up, and include both faults.
        - A local read comes from the process's own memory. While a primary is being replaced, reads
          of its keys wait instead of returning old values. If over 1% wait, p99 shows that wait.
        - Unwritable and unreadable are the longest waits for any key in the surviving processes.
        - An unknown update was in flight in a killed process, or timed out, so its caller got no
          answer. The check proves that it was applied once or not at all.\
        """);
    return isCorrect;
  }

  static String readScenario() throws IOException {
    return readBundledScenario("small");
  }
}
