package io.stategrid.internal.node;

/**
 * A token bucket for the work that an agent does between its ticks. Its tokens are time: an
 * operation costs a share of a tick, so the budget shrinks as the cluster grows.
 */
final class EventBudget {
  /** Both the largest credit and the largest debt. */
  private static final int BURST_TICK_COUNT = 4;

  private static final int MAX_OPERATIONS_PER_TICK = 48;
  private static final int MIN_OPERATIONS_PER_TICK = 24;

  /** A longer tick shows that packets or cores are scarce, so it admits fewer operations. */
  private static final long MAX_SHORT_TICK_NS = 1_000_000;

  private long creditTimeNs = Long.MIN_VALUE;

  /** Returns the time from which the budget has credit. */
  long getCreditTimeNs() {
    return creditTimeNs;
  }

  void chargeOperations(long operationCount, long nowNs, long tickIntervalNs) {
    long operationsPerTick =
        Math.clamp(
            MAX_OPERATIONS_PER_TICK * MAX_SHORT_TICK_NS / tickIntervalNs,
            MIN_OPERATIONS_PER_TICK,
            MAX_OPERATIONS_PER_TICK);
    chargeTime(operationCount * tickIntervalNs / operationsPerTick, nowNs, tickIntervalNs);
  }

  void chargeTime(long costNs, long nowNs, long tickIntervalNs) {
    long burstNs = BURST_TICK_COUNT * tickIntervalNs;
    creditTimeNs = Math.min(Math.max(creditTimeNs, nowNs - burstNs) + costNs, nowNs + burstNs);
  }
}
