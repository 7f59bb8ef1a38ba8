package io.stategrid.scenario.report;

import static io.stategrid.scenario.report.FigureFormat.escapeHtml;
import static io.stategrid.scenario.report.FigureFormat.formatFigure;
import static io.stategrid.scenario.report.FigureFormat.formatName;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.scenario.history.ViolationKind;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Renders {@code report.html}: one file, with no script and no external resource. */
final class HtmlReport {
  private static final List<String> HEADLINE_FIGURES =
      List.of(
          "read_p99_us",
          "local_read_share",
          "update_p99_us",
          "release_delay_p99_us",
          "updates_acknowledged_per_second",
          "reads_completed_per_second");

  private final RunFigures figures;
  private final StringBuilder html = new StringBuilder();

  private HtmlReport(RunFigures figures) {
    this.figures = figures;
  }

  static String render(RunFigures figures) throws IOException {
    HtmlReport report = new HtmlReport(figures);
    report.appendHead();
    report.appendVerdict();
    report.appendHeadline();
    report.appendElement("h2", "Over time");
    report.appendElement(
        "p",
        "One point per second. Grey is the warm-up, red bands are faults, and a ring at the top is"
            + " an infinite latency: a refused read or a failed update.");
    report.html.append("<div class=\"charts\">");
    report.html.append(new TimeCharts(figures.run(), figures.metrics()).render()).append("</div>");
    report.appendTable("Faults", figures.faults());
    if (figures.minutes().size() > 1) {
      report.appendTable("Minutes", figures.minutes());
    }
    report.appendPhases();
    report.appendDetails();
    return report.html.append("</main></body></html>\n").toString();
  }

  private void appendHead() throws IOException {
    String title = "StateGrid run: " + figures.run().name();
    html.append("<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">");
    html.append("<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">");
    appendElement("title", title);
    try (InputStream style =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
      html.append("<style>").append(new String(style.readAllBytes(), UTF_8)).append("</style>");
    }
    html.append("</head><body><main>");
    appendElement("h1", title);
    appendElement("p", figures.run().setup().describe());
  }

  private void appendVerdict() {
    html.append("<section class=\"verdict ");
    html.append(figures.result().hasViolations() ? "failed" : "passed").append("\">");
    appendElement("pre", figures.describeVerdict());
    html.append("<ul>");
    for (ViolationKind kind : ViolationKind.values()) {
      long count = figures.result().violations().getCount(kind);
      html.append(count > 0 ? "<li class=\"violated\">" : "<li>").append(kind.getLabel());
      html.append(" <b>").append(count).append("</b></li>");
    }
    html.append("</ul></section>\n");
  }

  private void appendHeadline() {
    for (int i = 0; i < figures.phases().size(); i++) {
      if (!figures.run().timeline().phases().get(i).isWarmup()) {
        appendElement("h2", "Phase " + (i + 1));
        html.append("<div class=\"tiles\">");
        for (String name : HEADLINE_FIGURES) {
          html.append("<div>");
          appendElement("b", formatFigure(figures.phases().get(i), name));
          html.append(formatName(name)).append("</div>");
        }
        html.append("</div>\n");
      }
    }
  }

  private void appendTable(String title, List<Map<String, Object>> rows) {
    if (rows.isEmpty()) {
      return;
    }
    appendElement("h2", title);
    Collection<String> names = rows.getFirst().keySet();
    html.append("<table>");
    appendRow("th", names.stream().map(FigureFormat::formatName));
    for (Map<String, Object> row : rows) {
      appendRow("td", names.stream().map(name -> formatFigure(row, name)));
    }
    html.append("</table>\n");
  }

  private void appendPhases() {
    List<Map<String, Object>> phases = figures.phases();
    if (phases.isEmpty()) {
      return;
    }
    appendElement("h2", "All figures");
    html.append("<table>");
    appendRow(
        "th", IntStream.rangeClosed(0, phases.size()).mapToObj(i -> i == 0 ? "" : "phase " + i));
    for (String name : phases.getFirst().keySet()) {
      appendRow(
          "td",
          Stream.concat(
              Stream.of(formatName(name)), phases.stream().map(p -> formatFigure(p, name))));
    }
    html.append("</table>\n");
  }

  private void appendDetails() {
    html.append(
        "<details><summary>Grid counters: sums over all processes, maxima for"
            + " times</summary><table>");
    figures
        .metrics()
        .getCounters()
        .forEach((name, value) -> appendRow("td", Stream.of(name, value.toString())));
    html.append("</table></details>\n<details><summary>Scenario</summary>");
    appendElement("pre", figures.run().scenarioText());
    html.append("</details>\n");
  }

  private void appendRow(String cellTag, Stream<String> cells) {
    html.append("<tr>");
    cells.forEach(cell -> appendElement(cellTag, cell));
    html.append("</tr>\n");
  }

  private void appendElement(String tag, String text) {
    html.append('<').append(tag).append('>').append(escapeHtml(text));
    html.append("</").append(tag).append('>');
  }
}
