package io.stategrid.scenario;

import io.stategrid.cli.operator.FileTrees;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.scenario.launcher.ScenarioRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code stategrid budget}: runs scenarios/budget-*.yaml, and prints what each operation costs. */
@Command(
    name = "budget",
    description = "Measures the CPU time of a read, an update and an idle process.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BudgetCommand extends RunnerCommand {
  @Parameters(
      paramLabel = "ROW",
      description = "read, batch, update, idle or blocking (default: all).")
  List<String> rowNames = new ArrayList<>();

  @Option(
      names = "--runs",
      paramLabel = "N",
      description =
          "Repeats each row in new processes, and prints the median and range (default: 1).")
  int runCount = 1;

  @Option(
      names = {"-o", "--output-directory"},
      paramLabel = "DIR",
      description = "Receives each run's reports and logs (default: a new temporary directory).")
  @Nullable Path outputDirectory;

  @Mixin WorkerOptions workerOptions;

  @Override
  boolean executeWith(ScenarioRunner runner, PrintWriter output) throws IOException {
    if (runCount < 1) {
      throw SettingParser.createError("--runs", runCount, "be at least 1");
    }
    List<BudgetRow> rows =
        rowNames.isEmpty()
            ? List.of(BudgetRow.values())
            : rowNames.stream()
                .map(name -> SettingParser.parseEnum("ROW", name, BudgetRow.class))
                .toList();
    Path directory =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("stategrid-budget-");
    output.println("Reports and logs: " + directory);
    output.flush();
    for (BudgetRow row : rows) {
      List<JsonNode> reports = new ArrayList<>();
      for (int number = 1; number <= runCount; number++) {
        Path runDirectory = directory.resolve(row.getScenarioName() + "-" + number);
        if (!runScenario(row, runDirectory)) {
          output.println("PROMISES VIOLATED: see " + runDirectory.resolve("report.html"));
          return false;
        }
        reports.add(JsonMapper.shared().readTree(runDirectory.resolve("report.json")));
      }
      output.print(row.formatFigures(reports, Runtime.getRuntime().availableProcessors()));
      output.flush();
    }
    return true;
  }

  private boolean runScenario(BudgetRow row, Path directory) throws IOException {
    Path console = Files.createDirectories(directory).resolve("console.log");
    try (PrintWriter log = new PrintWriter(Files.newBufferedWriter(console))) {
      boolean isCorrect =
          new ScenarioRunner(log)
              .runPacked(
                  readBundledScenario(row.getScenarioName()),
                  workerOptions.createRunOptions(directory, directory));
      if (isCorrect) {
        FileTrees.deleteTree(directory.resolve("history"));
      }
      return isCorrect;
    }
  }
}
