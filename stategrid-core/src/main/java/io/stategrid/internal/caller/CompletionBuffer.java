package io.stategrid.internal.caller;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Value;
import io.stategrid.internal.schema.AccessGuard;
import org.jspecify.annotations.Nullable;

/** A completion that the application owns and reuses, with the thread checks of a value. */
final class CompletionBuffer extends AccessGuard implements Completion {
  private final CompletionData data = new CompletionData();
  private boolean isFilled;

  CompletionBuffer() {
    super(false);
  }

  void copyContent(CompletionData source) {
    beginFill();
    try {
      data.copyContent(source);
      isFilled = true;
    } finally {
      endFill(READ_RESULT);
    }
  }

  @Override
  public long getCorrelationId() {
    long stamp = beginAccess();
    long correlationId = data.getCorrelationId();
    endRead(stamp);
    return correlationId;
  }

  @Override
  public Outcome getOutcome() {
    long stamp = beginAccess();
    Outcome outcome = data.getOutcome();
    endRead(stamp);
    return outcome;
  }

  @Override
  public long getVersion() {
    long stamp = beginAccess();
    long version = data.getVersion();
    endRead(stamp);
    return version;
  }

  @Override
  public boolean hasResult() {
    long stamp = beginAccess();
    boolean hasResult = data.hasResult();
    endRead(stamp);
    return hasResult;
  }

  @Override
  public <R> void copyResultTo(Value<R> target) {
    long stamp = beginAccess();
    try {
      data.copyResultTo(target);
    } finally {
      endRead(stamp);
    }
  }

  @Override
  public @Nullable String getError() {
    long stamp = beginAccess();
    String error = data.getError();
    endRead(stamp);
    return error;
  }

  @Override
  protected String getTypeName() {
    return "Completion";
  }

  private long beginAccess() {
    long stamp = beginCopy();
    if (!isFilled) {
      throw new IllegalStateException("this Completion is empty until poll(target) returns true");
    }
    return stamp;
  }
}
