package io.stategrid.internal.transport;

/**
 * A heartbeat timeout that follows twice the longest recent gap between heartbeats, so that it is
 * short on dedicated cores and does not expire repeatedly on an overloaded machine.
 */
final class AdaptiveTimeout {
  private static final long DECAY_TIME_NS = 8_000_000_000L;

  private final long minTimeoutNs;
  private final long maxJumpNs;
  private final long maxTimeoutNs;
  private long timeoutNs;

  AdaptiveTimeout(long minTimeoutNs, long maxJumpNs, long maxTimeoutNs) {
    this.maxJumpNs = maxJumpNs;
    this.minTimeoutNs = minTimeoutNs;
    this.maxTimeoutNs = maxTimeoutNs;
    this.timeoutNs = minTimeoutNs;
  }

  long getTimeoutNs() {
    return timeoutNs;
  }

  /**
   * A gap that the longest timeout would cover was lateness, which tends to recur, so it raises the
   * timeout up to {@code maxJumpNs} at once. Otherwise one gap at most doubles the timeout, so a
   * real outage barely slows the next detection.
   */
  void observeGap(long gapNs) {
    long limitNs = 2 * gapNs <= maxTimeoutNs ? Math.max(timeoutNs, maxJumpNs / 2) : timeoutNs;
    long cappedGapNs = Math.min(gapNs, limitNs);
    long decayedNs =
        timeoutNs - Math.ceilDiv((timeoutNs - minTimeoutNs) * cappedGapNs, DECAY_TIME_NS);
    timeoutNs = Math.min(maxTimeoutNs, Math.max(decayedNs, 2 * cappedGapNs));
  }
}
