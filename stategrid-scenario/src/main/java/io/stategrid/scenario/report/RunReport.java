package io.stategrid.scenario.report;

import io.stategrid.scenario.history.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes {@code report.json} and {@code report.html}. */
public final class RunReport {
  private RunReport() {}

  /** Writes both reports, and returns a summary for the terminal that ends with the verdict. */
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
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to outputDirectory=" + outputDirectory, e);
    }
    return RunSummary.formatSummary(figures);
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
