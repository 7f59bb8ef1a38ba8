package io.stategrid.scenario.report;

import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.ViolationKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Everything that the reports show. */
record RunFigures(
    RunDescription run,
    RunMetrics metrics,
    CheckResult result,
    List<Map<String, Object>> phases,
    List<Map<String, Object>> minutes,
    List<Map<String, Object>> faults) {
  /** The verdict names an outage of updates from this duration on. */
  private static final long MIN_NAMED_OUTAGE_NS = 2 * Timeline.SECOND_NS;

  static RunFigures compute(RunDescription run, RunMetrics metrics, CheckResult result) {
    return new RunFigures(
        run,
        metrics,
        result,
        IntStream.range(0, run.timeline().phases().size())
            .mapToObj(phaseIndex -> PhaseFigures.compute(run.timeline(), phaseIndex, metrics))
            .toList(),
        PhaseFigures.computeMinutes(run.timeline(), metrics),
        run.faults().stream().map(fault -> FaultFigures.compute(run, fault, metrics)).toList());
  }

  /** Returns the check's result, the rejections by status, and the longest outage if it is long. */
  String describeVerdict() {
    String rejections =
        String.format(
            Locale.ROOT,
            "Rejected updates: %,d duplicates, %,d over a limit, %,d for other reasons\n",
            metrics.sumCount(Count.DUPLICATE_REJECTIONS),
            metrics.sumCount(Count.LIMIT_REJECTIONS),
            metrics.sumCount(Count.OTHER_REJECTIONS));
    return rejections
        + result.describe(
            FaultFigures.findLongestOutage(run, metrics, true)
                .filter(outage -> outage.getDurationNs() >= MIN_NAMED_OUTAGE_NS)
                .map(this::describeOutage)
                .orElse(""));
  }

  private String describeOutage(Outage outage) {
    return String.format(
        Locale.ROOT,
        "; OUTAGE: partition %d acknowledged no update of process %d for %.1f s, from %.1f s",
        outage.partitionId(),
        outage.processIndex(),
        outage.getDurationNs() / 1e9,
        (outage.startNs() - run.timeline().startNs()) / 1e9);
  }

  /** Returns the content of {@code report.json}, in which a number may be infinite. */
  Map<String, Object> buildTree() {
    Map<String, Object> violations = new LinkedHashMap<>();
    Map<String, Object> examples = new LinkedHashMap<>();
    for (ViolationKind kind : ViolationKind.values()) {
      violations.put(kind.getLabel(), result.violations().getCount(kind));
      if (result.violations().getCount(kind) > 0) {
        examples.put(kind.getLabel(), result.violations().getExamples(kind));
      }
    }
    Map<String, Object> checked = new LinkedHashMap<>();
    checked.put("updates", result.coverage().updateCount());
    checked.put("reads", result.coverage().readCount());
    checked.put("staleness_samples", result.coverage().stalenessSampleCount());
    checked.put("unknown_updates", result.coverage().unknownCount());
    checked.put("not_applied_updates", result.coverage().notAppliedCount());
    checked.put("failed_updates", result.coverage().failedCount());
    checked.put("duplicate_rejections", metrics.sumCount(Count.DUPLICATE_REJECTIONS));
    checked.put("limit_rejections", metrics.sumCount(Count.LIMIT_REJECTIONS));
    checked.put("other_rejections", metrics.sumCount(Count.OTHER_REJECTIONS));
    checked.put("clock_error_us", result.clockErrorNs() / 1e3);
    checked.put("notes", result.notes());

    Map<String, Object> tree = new LinkedHashMap<>();
    tree.put("format_version", 1);
    tree.put("name", run.name());
    tree.put("tuned", run.setup().isTuned());
    tree.put("settings", run.setup().settings());
    tree.put("jvm_options", run.setup().jvmOptions());
    tree.put("violations", violations);
    tree.put("violation_examples", examples);
    tree.put("checked", checked);
    tree.put("phases", phases);
    tree.put("minutes", minutes);
    tree.put("faults", faults);
    tree.put("longest_unwritable_ms", FaultFigures.findLongestOutageMs(run, metrics, true));
    tree.put("longest_unreadable_ms", FaultFigures.findLongestOutageMs(run, metrics, false));
    tree.put("counters", metrics.getCounters());
    return tree;
  }
}
