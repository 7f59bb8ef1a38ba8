package io.stategrid.scenario;

import io.stategrid.scenario.definition.ScenarioParser;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One measurement of {@link BudgetCommand}: some figures of a measured phase of its scenario. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum BudgetRow {
  READ(
      new Figure("CPU ns per local read", "/read_cpu_ns", 1),
      new Figure("generator and checks, ns on top", "/read_generator_cpu_ns", 1),
      new Figure("local reads, %", "/local_read_share", 100)),
  BATCH(
      new Figure("CPU ns per read in a batch of 32", "/read_cpu_ns", 1),
      new Figure("one batch, p50 us", "/read_p50_us", 1),
      new Figure("local reads, %", "/local_read_share", 100)),
  UPDATE(
      new Figure("CPU us per update, all processes", "/update_cpu_ns", 1e-3),
      new Figure("of that, caller and generator", "/update_caller_cpu_ns", 1e-3),
      new Figure("bytes allocated per update", "/allocated_bytes_per_update", 1)),
  IDLE(
      new Figure("% of a core, process without a role", "/no_role_cpu_cores", 100),
      new Figure("% of a core, owner", "/owner_cpu_cores", 100)),
  BLOCKING(
      new Figure("one blocking update, p50 us", "/blocking_update_p50_us", 1),
      new Figure("one blocking update, p99 us", "/blocking_update_p99_us", 1));

  private static final Figure BUSY_CORES = new Figure("busy cores", "/cpu_cores", 1);
  private static final Figure COMPILER_CORES =
      new Figure("of those, compilers", "/cpu_cores_by_role/compiler", 1);
  private static final double SATURATED_CORE_SHARE = 0.9;

  private final List<Figure> figures;

  private record Figure(String label, String jsonPointer, double scale) {
    /** The report has null for an infinite percentile. */
    double getValue(JsonNode phase) {
      JsonNode value = phase.requiredAt(jsonPointer);
      return value.isNull() ? Double.POSITIVE_INFINITY : scale * value.doubleValue();
    }
  }

  BudgetRow(Figure... figures) {
    this.figures = List.of(figures);
  }

  String getScenarioName() {
    return "budget-" + ScenarioParser.formatName(this);
  }

  private static JsonNode findPhase(JsonNode report) {
    return report
        .path("phases")
        .valueStream()
        .filter(phase -> !phase.path("warmup").asBoolean())
        .findFirst()
        .orElseThrow();
  }

  private static boolean isOverloaded(JsonNode phase, int coreCount) {
    return BUSY_CORES.getValue(phase) > SATURATED_CORE_SHARE * coreCount
        || phase.path("updates_failed_per_second").asLong() > 0;
  }

  /** Returns a line for each figure, from the report of each run. */
  String formatFigures(List<JsonNode> reports, int coreCount) {
    List<JsonNode> phases = reports.stream().map(BudgetRow::findPhase).toList();
    StringBuilder text = new StringBuilder();
    for (Figure figure :
        Stream.concat(figures.stream(), Stream.of(BUSY_CORES, COMPILER_CORES)).toList()) {
      double[] values = phases.stream().mapToDouble(figure::getValue).sorted().toArray();
      double median = (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
      text.append(
          String.format(
              Locale.ROOT,
              "%-9s %-36s %9.2f",
              text.isEmpty() ? ScenarioParser.formatName(this) : "",
              figure.label(),
              median));
      if (values.length > 1) {
        text.append(
            String.format(Locale.ROOT, "  (%.2f to %.2f)", values[0], values[values.length - 1]));
      }
      text.append('\n');
    }
    if (phases.stream().anyMatch(phase -> isOverloaded(phase, coreCount))) {
      text.append("Warning: saturated or failing; use more cores, or a lower --load-factor\n");
    }
    return text.toString();
  }
}
