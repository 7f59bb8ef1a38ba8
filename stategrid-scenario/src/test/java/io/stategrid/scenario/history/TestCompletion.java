package io.stategrid.scenario.history;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Value;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An outcome with an optional result. */
record TestCompletion(Outcome outcome, @Nullable RiskResult result) implements Completion {
  static final TestCompletion UNKNOWN = new TestCompletion(Outcome.UNKNOWN, null);
  static final TestCompletion NOT_APPLIED = new TestCompletion(Outcome.NOT_APPLIED, null);

  TestCompletion(RiskResult result) {
    this(result.status() == RiskStatus.APPLIED ? Outcome.APPLIED : Outcome.REJECTED, result);
  }

  @Override
  public long getCorrelationId() {
    return 0;
  }

  @Override
  public Outcome getOutcome() {
    return outcome;
  }

  @Override
  public long getVersion() {
    return 0;
  }

  @Override
  public boolean hasResult() {
    return result != null;
  }

  @Override
  @SuppressWarnings("unchecked") // Every risk processor has this result schema.
  public <R> void copyResultTo(Value<R> target) {
    ((Value<RiskResult>) target).set(Objects.requireNonNull(result));
  }

  @Override
  public @Nullable String getError() {
    return null;
  }
}
