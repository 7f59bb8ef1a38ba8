package io.stategrid.internal.transport;

/**
 * Allows resending for two changes of a host's relay: a pause and its end. Further changes show
 * that the host is short of CPU time, and copies of its traffic would only add to its backlog.
 */
final class ResendBudget {
  private static final int CHANGE_COUNT = 2;
  private static final long RECOVERY_NS = 3_000_000_000L;

  private long recoveryEndNs = Long.MIN_VALUE;
  private int changeCount;

  /** Counts a change. The budget is restored only by a time without any. */
  boolean tryCharge(long nowNs) {
    changeCount = nowNs >= recoveryEndNs ? 1 : Math.min(changeCount, CHANGE_COUNT) + 1;
    recoveryEndNs = nowNs + RECOVERY_NS;
    return changeCount <= CHANGE_COUNT;
  }
}
