package io.stategrid.testkit.simulation.oracle;

import io.stategrid.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** The true durations of blocked processor calls, which decide what the grid may reject. */
final class BlockedCalls {
  /** The documented 500 ms, on a clock that may run fast. */
  private static final long OVERDUE_DURATION_NS = 499_000_000;

  private static final class Call {
    final long operationId;
    final long startTimeNs;
    long endTimeNs = Long.MAX_VALUE;

    Call(long operationId, long startTimeNs) {
      this.operationId = operationId;
      this.startTimeNs = startTimeNs;
    }
  }

  private final Scheduler scheduler;
  private final List<Call> calls = new ArrayList<>();

  BlockedCalls(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code blocker} within a call of {@code operation}, which may complete meanwhile. */
  void runBlocker(Operation operation, Runnable blocker) {
    Call call = new Call(operation.id, scheduler.getNowNs());
    calls.add(call);
    try {
      blocker.run();
    } finally {
      call.endTimeNs = scheduler.getNowNs();
      if (call.endTimeNs == call.startTimeNs) {
        calls.remove(call);
      }
    }
  }

  /** Returns whether the calls of {@code operation}, on all primaries together, are overdue. */
  boolean isCancellationAllowed(Operation operation) {
    return calls.stream()
            .filter(call -> call.operationId == operation.id)
            .mapToLong(this::getDurationNs)
            .sum()
        >= OVERDUE_DURATION_NS;
  }

  /** Returns whether two calls have each been overdue. */
  boolean isSuspensionAllowed() {
    return calls.stream().filter(call -> getDurationNs(call) >= OVERDUE_DURATION_NS).count() >= 2;
  }

  private long getDurationNs(Call call) {
    return Math.min(call.endTimeNs, scheduler.getNowNs()) - call.startTimeNs;
  }
}
