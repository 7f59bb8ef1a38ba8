package io.stategrid.internal.transport;

/** Measures the share of recent time in which one neighbour's newest heartbeat was overdue. */
final class StallMeter {
  /** Beyond the link's usual delay; several times a tick of 5 ms. */
  private static final long OVERDUE_AGE_NS = 18_000_000;

  private static final double TIME_CONSTANT_NS = 2e9;

  /** A single pause, as for a garbage collection, predicts no further stalls. */
  private static final long MAX_COUNTED_STALL_NS = 20_000_000;

  private long lastSendTimeNs;
  private double overdueShare;

  /**
   * Records a heartbeat.
   *
   * @param remoteNowNs a lower bound of the neighbour's clock, less the link's usual delay
   * @param gapNs the time since the previous heartbeat arrived
   */
  void observeHeartbeat(long sendTimeNs, long remoteNowNs, long gapNs) {
    long overdueNs =
        Math.clamp(
            remoteNowNs - lastSendTimeNs - OVERDUE_AGE_NS,
            0,
            Math.clamp(gapNs, 0, MAX_COUNTED_STALL_NS));
    lastSendTimeNs = Math.max(lastSendTimeNs, sendTimeNs);
    if (gapNs > 0 && gapNs < TIME_CONSTANT_NS) {
      overdueShare += (overdueNs - overdueShare * gapNs) / TIME_CONSTANT_NS;
    }
  }

  /** Forgets the past, for which this process was not the receiver of the heartbeats. */
  void reset() {
    overdueShare = 0;
  }

  /** Returns the share from 0 to 1. Either end of the link may be the cause. */
  double getOverdueShare() {
    return overdueShare;
  }
}
