package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MemberContext;
import java.util.function.BooleanSupplier;

/**
 * Shares an agent between a transfer and the live traffic. The transfer is entitled to a quarter of
 * the time, in slices of under 1 ms. Beyond that, an agent without a backlog runs one step at a
 * time, so a transfer uses all idle time and delays a message by one step.
 */
final class TimeSlice {
  private static final long MAX_SLICE_NS = 600_000;
  private static final int SHARE_DIVISOR = 4;

  private final MemberContext context;
  private long creditNs;
  private long creditTimeNs;

  TimeSlice(MemberContext context) {
    this.context = context;
  }

  /** Runs {@code step} for one slice. Returns false once a step has found no work. */
  boolean runSteps(BooleanSupplier step, boolean hasBacklog) {
    long timeNs = context.readClockNs();
    creditNs = Math.min(MAX_SLICE_NS, creditNs + (timeNs - creditTimeNs) / SHARE_DIVISOR);
    creditTimeNs = timeNs;
    for (boolean isFree = !hasBacklog; isFree || creditNs > 0; isFree = false) {
      if (!step.getAsBoolean()) {
        return false;
      }

      long endNs = context.readClockNs();
      creditNs = Math.max(-MAX_SLICE_NS, creditNs - (endNs - timeNs));
      timeNs = endNs;
    }

    return true;
  }
}
