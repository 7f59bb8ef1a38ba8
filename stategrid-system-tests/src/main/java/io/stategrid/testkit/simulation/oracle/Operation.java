package io.stategrid.testkit.simulation.oracle;

import io.stategrid.Outcome;
import io.stategrid.testkit.simulation.Scheduler;
import org.jspecify.annotations.Nullable;

/** One submitted update. */
final class Operation {
  final long id;
  final Observer caller;
  final KeyHistory history;
  final Behavior behavior;
  final long submitTimeNs;

  /** The depth of the committed chain at submission: the operation cannot precede those updates. */
  final int minimumDepth;

  /** Whether the grid has reported that it has no effect, although its processor may have run. */
  boolean isRefused;

  @Nullable Outcome outcome;
  @Nullable Execution committedExecution;
  long completionVersion = Execution.UNKNOWN_VERSION;

  Operation(long id, Observer caller, KeyHistory history, Behavior behavior, long submitTimeNs) {
    this.id = id;
    this.caller = caller;
    this.history = history;
    this.behavior = behavior;
    this.submitTimeNs = submitTimeNs;
    this.minimumDepth = history.getTip().depth;
  }

  /** Returns the operation's index in its partition's log, if known. */
  long getVersion() {
    return committedExecution == null ? completionVersion : committedExecution.version;
  }

  @Override
  public String toString() {
    return "operation %d (%s routingKey=%d outcome=%s version=%d, submitted by %s at %s)"
        .formatted(
            id,
            behavior.kind(),
            history.routingKey,
            outcome,
            getVersion(),
            caller,
            Scheduler.formatTime(submitTimeNs));
  }
}
