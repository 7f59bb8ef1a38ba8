package io.stategrid.scenario.report;

import static io.stategrid.scenario.report.FigureFormat.formatFigure;

import io.stategrid.scenario.history.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    return formatSummary(figures);
  }

  private static void replaceInfinityWithNull(JsonNode node) {
    if (node instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        if (field.getValue().isDouble() && Double.isInfinite(field.getValue().doubleValue())) {
          field.setValue(object.nullNode());
        }
      }
    }
    node.forEach(RunReport::replaceInfinityWithNull);
  }

  private static String formatSummary(RunFigures figures) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < figures.phases().size(); i++) {
      if (!figures.run().timeline().phases().get(i).isWarmup()) {
        text.append("Phase ").append(i + 1).append(": ");
        text.append(
            "%s of %s updates/s, p50 %s, p99 %s (release delay p99 %s)\n"
                .formatted(
                    formatFigures(
                        figures.phases().get(i),
                        "updates_acknowledged_per_second",
                        "updates_offered_per_second",
                        "update_p50_us",
                        "update_p99_us",
                        "release_delay_p99_us")));
        text.append(
            "         %s of %s reads/s, %s local, p50 %s, p99 %s; %s cores\n"
                .formatted(
                    formatFigures(
                        figures.phases().get(i),
                        "reads_completed_per_second",
                        "reads_offered_per_second",
                        "local_read_share",
                        "read_p50_us",
                        "read_p99_us",
                        "cpu_cores")));
        text.append(
            ("         %s MiB resident, %s MiB on disk, %s primary changes (%s failovers); %s cores"
                    + " per owner, %s per other member; agents allocate %s bytes per update\n")
                .formatted(
                    formatFigures(
                        figures.phases().get(i),
                        "peak_resident_mib",
                        "peak_disk_mib",
                        "primary_changes",
                        "failovers",
                        "owner_cpu_cores",
                        "non_owner_cpu_cores",
                        "agent_allocated_bytes_per_update")));
        appendUpdateKinds(text, figures.phases().get(i));
      }
    }
    for (Map<String, Object> fault : figures.faults()) {
      text.append(
          "Fault at %s, %s %s (%s): unwritable %s, unreadable %s, backups restored: %s\n"
              .formatted(
                  formatFigures(
                      fault,
                      "at_ms",
                      "action",
                      "target",
                      "scope",
                      "unwritable_ms",
                      "unreadable_ms",
                      "backups_restored_ms")));
    }
    return text.append(figures.result().describe()).toString();
  }

  /** Shows how a phase with back pressure or failed updates has treated each kind of update. */
  private static void appendUpdateKinds(StringBuilder text, Map<String, Object> phase) {
    if (Objects.equals(phase.get("updates_failed_per_second"), 0L)
        && Objects.equals(phase.get("submissions_refused_per_second"), 0L)) {
      return;
    }
    for (String kind : List.of("mark", "fill", "reserve")) {
      String name = kind + "_acknowledged";
      text.append("         ").append(kind);
      text.append(
          ": %s acknowledged, p50 %s, p99 %s\n"
              .formatted(
                  formatFigures(phase, name + "_share", name + "_p50_us", name + "_p99_us")));
    }
  }

  private static Object[] formatFigures(Map<String, Object> figures, String... names) {
    return Arrays.stream(names).map(name -> formatFigure(figures, name)).toArray();
  }
}
