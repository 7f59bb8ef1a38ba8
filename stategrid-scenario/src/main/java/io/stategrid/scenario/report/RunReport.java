package io.stategrid.scenario.report;

import io.stategrid.scenario.history.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes {@code report.json}, {@code report.html} and {@code outages.csv}. */
public final class RunReport {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long MIN_LISTED_OUTAGE_NS = 30 * MILLISECOND_NS;

  private RunReport() {}

  /** Writes the files, and returns a summary for the terminal that ends with the verdict. */
  public static String write(
      Path outputDirectory, RunDescription run, RunMetrics metrics, CheckResult result) {
    RunFigures figures = RunFigures.compute(run, metrics, result);
    JsonMapper mapper = JsonMapper.shared();
    JsonNode tree = mapper.valueToTree(figures.buildTree());
    replaceInfinityWithNull(tree);
    try {
      Files.createDirectories(outputDirectory);
      Files.writeString(
          outputDirectory.resolve("report.json"),
          mapper.writerWithDefaultPrettyPrinter().writeValueAsString(tree) + "\n");
      Files.writeString(outputDirectory.resolve("report.html"), HtmlReport.render(figures));
      Files.writeString(outputDirectory.resolve("outages.csv"), formatOutages(run, metrics));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to outputDirectory=" + outputDirectory, e);
    }
    return RunSummary.formatSummary(figures);
  }

  /** Returns one row for each outage of at least {@link #MIN_LISTED_OUTAGE_NS}, by start time. */
  private static String formatOutages(RunDescription run, RunMetrics metrics) {
    return metrics.getOutages().stream()
        .filter(outage -> outage.getDurationNs() >= MIN_LISTED_OUTAGE_NS)
        .sorted(Comparator.comparingLong(Outage::startNs))
        .map(outage ->
            String.format(
                Locale.ROOT,
                "%d,%d,%s,%d,%d\n",
                (outage.startNs() - run.timeline().startNs()) / MILLISECOND_NS,
                outage.getDurationNs() / MILLISECOND_NS,
                outage.isUpdate() ? "update" : "read",
                outage.processIndex(),
                outage.partitionId()))
        .collect(Collectors.joining("", "start_ms,duration_ms,call,process,partition\n", ""));
  }

  private static void replaceInfinityWithNull(JsonNode node) {
    if (node instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        if (field.getValue().isDouble() && !Double.isFinite(field.getValue().doubleValue())) {
          field.setValue(object.nullNode());
        }
      }
    }
    node.forEach(RunReport::replaceInfinityWithNull);
  }
}
