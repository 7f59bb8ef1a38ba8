package io.stategrid.scenario.report;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The few lines that end a run in the terminal. */
final class RunSummary {
  /** Faults with the shortest outages are left out, until the phases and faults fit this length. */
  private static final int MAX_FIGURES_LENGTH = 1150;

  private static final int MIN_LISTED_FAULT_COUNT = 2;
  private static final Pattern FIGURE_NAME = Pattern.compile("\\{(\\w+)}");
  private static final String PHASE_TEMPLATE =
      """
      {updates_acknowledged_per_second} of {updates_offered_per_second} updates/s, \
      p50 {update_p50_us}, p99 {update_p99_us}; {primary_changes} primary changes
        {reads_completed_per_second} of {reads_offered_per_second} reads/s, \
      {local_read_share} local, p50 {read_p50_us}, p99 {read_p99_us}
        {cpu_cores} cores: {cpu_cores_by_role}
      """;
  private static final String FAILURE_TEMPLATE =
      "  acknowledged: {mark_acknowledged_share} of marks, {fill_acknowledged_share} of fills\n";
  private static final String ORDER_TEMPLATE =
      """
        {orders_per_second} orders/s, {order_accepted_share} accepted, {order_local_share} local, \
      p50 {order_p50_us}, p99 {order_p99_us}
      """;
  private static final String FAULT_TEMPLATE =
      "At {at_ms}, {action} {target}: unwritable {unwritable_ms}, unreadable {unreadable_ms}";

  private RunSummary() {}

  /** Returns the setup, the measured phases, the faults and the verdict. */
  static String formatSummary(RunFigures figures) {
    StringBuilder text = new StringBuilder(figures.run().setup().describe()).append('\n');
    Timeline timeline = figures.run().timeline();
    for (int index = 0; index < figures.phases().size(); index++) {
      Map<String, Object> phase = figures.phases().get(index);
      if (!timeline.phases().get(index).isWarmup()) {
        text.append(
            "From %s to %s s: "
                .formatted(formatStart(timeline, index), formatStart(timeline, index + 1)));
        text.append(fillTemplate(PHASE_TEMPLATE, phase));
        if (getNumber(phase, "orders_per_second") > 0) {
          text.append(fillTemplate(ORDER_TEMPLATE, phase));
        }
        if (getNumber(phase, "updates_failed_per_second") > 0) {
          text.append(fillTemplate(FAILURE_TEMPLATE, phase));
        }
      }
    }
    text.append(formatFaults(figures.faults(), MAX_FIGURES_LENGTH - text.length()));
    return text.append(figures.describeVerdict()).toString();
  }

  private static String formatFaults(List<Map<String, Object>> faults, int maxLength) {
    List<Integer> longestFirst =
        IntStream.range(0, faults.size())
            .boxed()
            .sorted(Comparator.comparingDouble(index -> -getOutageMs(faults.get(index))))
            .toList();
    Map<Integer, String> lines = new TreeMap<>();
    int length = 0;
    for (int index : longestFirst) {
      Map<String, Object> fault = faults.get(index);
      String line =
          fillTemplate(
              FAULT_TEMPLATE
                  + (getNumber(fault, "rejoin_ms") > 0 ? ", rejoin {rejoin_ms}\n" : "\n"),
              fault);
      length += line.length();
      if (length > maxLength && lines.size() >= MIN_LISTED_FAULT_COUNT) {
        lines.put(
            faults.size(), (faults.size() - lines.size()) + " more faults had no longer outage\n");
        break;
      }
      lines.put(index, line);
    }
    return String.join("", lines.values());
  }

  private static double getOutageMs(Map<String, Object> fault) {
    return Math.max(getNumber(fault, "unwritable_ms"), getNumber(fault, "unreadable_ms"));
  }

  private static double getNumber(Map<String, Object> figures, String name) {
    return ((Number) Objects.requireNonNull(figures.get(name))).doubleValue();
  }

  private static String formatStart(Timeline timeline, int phaseIndex) {
    return FigureFormat.formatNumber(
        (timeline.getPhaseStartNs(phaseIndex) - timeline.startNs()) / 1e9);
  }

  private static String fillTemplate(String template, Map<String, Object> figures) {
    return FIGURE_NAME
        .matcher(template)
        .replaceAll(
            match -> Matcher.quoteReplacement(FigureFormat.formatFigure(figures, match.group(1))));
  }
}
