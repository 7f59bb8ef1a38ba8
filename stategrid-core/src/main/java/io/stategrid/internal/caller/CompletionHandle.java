package io.stategrid.internal.caller;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Value;
import io.stategrid.internal.schema.AccessGuard;
import org.jspecify.annotations.Nullable;

/** One of a session's reusable updates, as its handler sees it. */
final class CompletionHandle extends AccessGuard implements Completion {
  private final PendingUpdate[] updates;

  /** An index, because a store of a reference would cost the collector's write barrier. */
  private int index;

  CompletionHandle(PendingUpdate[] updates) {
    super(true);
    this.updates = updates;
  }

  void setIndex(int index) {
    this.index = index;
  }

  @Override
  public long getCorrelationId() {
    return getUpdate().getCorrelationId();
  }

  @Override
  public Outcome getOutcome() {
    return getUpdate().getOutcome();
  }

  @Override
  public long getVersion() {
    return getUpdate().getVersion();
  }

  @Override
  public boolean hasResult() {
    return getUpdate().hasResult();
  }

  @Override
  public <R> void copyResultTo(Value<R> target) {
    getUpdate().copyResultTo(target);
  }

  @Override
  public @Nullable String getError() {
    return getUpdate().getError();
  }

  @Override
  protected String getTypeName() {
    return "Completion";
  }

  private PendingUpdate getUpdate() {
    requireLent();
    return updates[index];
  }
}
