package io.stategrid.internal.caller;

/** Tells whether the updates to one partition keep timing out, with no result in between. */
final class TimeoutStreak {
  /** Longer than any failover. */
  private static final long MIN_DURATION_NS = 2_000_000_000;

  private final long updateTimeoutNs;
  private boolean isActive;
  private long startNs;
  private long lastTimeoutNs;

  TimeoutStreak(long updateTimeoutNs) {
    this.updateTimeoutNs = updateTimeoutNs;
  }

  void recordResult() {
    isActive = false;
  }

  void recordTimeout(long nowNs) {
    if (!isActive || nowNs - lastTimeoutNs > updateTimeoutNs + MIN_DURATION_NS) {
      startNs = nowNs - updateTimeoutNs;
    }
    isActive = true;
    lastTimeoutNs = nowNs;
  }

  /** While an update is pending, the next timeout may be a whole {@code update_timeout} away. */
  boolean isLasting(long nowNs, boolean hasPendingUpdate) {
    return isActive
        && lastTimeoutNs - startNs >= MIN_DURATION_NS
        && nowNs - lastTimeoutNs < MIN_DURATION_NS + (hasPendingUpdate ? updateTimeoutNs : 0);
  }
}
