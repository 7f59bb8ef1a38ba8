package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MemberContext;
import java.util.function.BooleanSupplier;

/**
 * Shares an agent between a transfer and the live traffic. The transfer is entitled to a quarter of
 * the time, in slices of under 1 ms. Beyond that, an agent without a backlog runs one step at a
 * time, so a transfer uses all idle time and delays a message by one step. While a partition is
 * unavailable until a transfer ends, that gets three quarters of the time, in longer slices.
 *
 * <p>The slices of a saturated agent grow with its duty cycles. Otherwise its callers' backlog
 * would starve the transfers that restore the backups.
 */
final class TimeSlice {
  private static final long MAX_SLICE_NS = 600_000;
  private static final long MAX_URGENT_SLICE_NS = 5_000_000;

  /** A longer gap between two slices is a pause, or precedes a new transfer. */
  private static final long MAX_CYCLE_NS = 40_000_000;

  private final MemberContext context;
  private long creditNs;
  private long sliceEndNs;

  TimeSlice(MemberContext context) {
    this.context = context;
  }

  /** Runs {@code step} for one slice. Returns false once a step has found no work. */
  boolean runSteps(BooleanSupplier step, boolean hasBacklog, boolean isUrgent) {
    long timeNs = context.readClockNs();
    long otherWorkNs = Math.min(timeNs - sliceEndNs, MAX_CYCLE_NS);
    long cycleNs = hasBacklog && otherWorkNs < MAX_CYCLE_NS ? otherWorkNs : 0;
    creditNs =
        isUrgent
            ? Math.min(Math.max(MAX_URGENT_SLICE_NS, cycleNs), creditNs + 3 * otherWorkNs)
            : Math.min(Math.max(MAX_SLICE_NS, cycleNs / 3), creditNs + otherWorkNs / 3);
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
