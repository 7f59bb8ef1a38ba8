package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MemberContext;
import java.util.function.BooleanSupplier;

/**
 * Shares an agent between a transfer and the live traffic. The transfer is entitled to a quarter of
 * the time, in slices of under 1 ms. Beyond that, an agent without a backlog runs one step at a
 * time, so a transfer uses all idle time and delays a message by one step. While a partition is
 * unavailable until a transfer ends, that gets three quarters of the time, in longer slices.
 */
final class TimeSlice {
  private static final long MAX_SLICE_NS = 600_000;
  private static final long MAX_URGENT_SLICE_NS = 5_000_000;

  private final MemberContext context;
  private long creditNs;
  private long sliceEndNs;

  TimeSlice(MemberContext context) {
    this.context = context;
  }

  /** Runs {@code step} for one slice. Returns false once a step has found no work. */
  boolean runSteps(BooleanSupplier step, boolean hasBacklog, boolean isUrgent) {
    long timeNs = context.readClockNs();
    long otherWorkNs = Math.min(timeNs - sliceEndNs, MAX_URGENT_SLICE_NS);
    creditNs =
        isUrgent
            ? Math.min(MAX_URGENT_SLICE_NS, creditNs + 3 * otherWorkNs)
            : Math.min(MAX_SLICE_NS, creditNs + otherWorkNs / 3);
    sliceEndNs = timeNs;
    for (boolean isFree = !hasBacklog; isFree || creditNs > 0; isFree = false) {
      if (!step.getAsBoolean()) {
        return false;
      }

      timeNs = context.readClockNs();
      creditNs = Math.max(-MAX_SLICE_NS, creditNs - (timeNs - sliceEndNs));
      sliceEndNs = timeNs;
    }

    return true;
  }
}
