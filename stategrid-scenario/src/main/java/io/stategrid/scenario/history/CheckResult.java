package io.stategrid.scenario.history;

import java.util.List;
import java.util.Locale;

/**
 * The verdict on a run.
 *
 * @param clockErrorNs the largest clock error between two machines that the check allowed for
 * @param notes anything that limited the check, such as a missing history
 */
public record CheckResult(
    Violations violations, Coverage coverage, long clockErrorNs, List<String> notes) {

  public boolean hasViolations() {
    return violations.getTotalCount() > 0;
  }

  /** Returns the verdict as lines of text, with examples of each kind of violation. */
  public String describe() {
    return describe("");
  }

  /** Does the same, and appends {@code suffix} to the first line. */
  public String describe(String suffix) {
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "Checked %,d updates (%,d unknown, %,d not applied, %,d failed), %,d reads and %,d"
                + " staleness samples: %s",
            coverage.updateCount(),
            coverage.unknownCount(),
            coverage.notAppliedCount(),
            coverage.failedCount(),
            coverage.readCount(),
            coverage.stalenessSampleCount(),
            hasViolations() ? "PROMISES VIOLATED" : "no violation"));
    text.append(suffix);
    notes.forEach(note -> text.append("\nNote: ").append(note));
    for (ViolationKind kind : ViolationKind.values()) {
      if (violations.getCount(kind) > 0) {
        text.append('\n').append(kind.getLabel()).append(": ").append(violations.getCount(kind));
        violations.getExamples(kind).forEach(example -> text.append("\n  ").append(example));
      }
    }
    return text.toString();
  }
}
