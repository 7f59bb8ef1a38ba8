package io.stategrid.internal.stream;

import io.stategrid.internal.protocol.MemberContext;

/**
 * Measures the gaps between this member's heartbeats, which lengthen when its agent is saturated.
 */
public final class CongestionMonitor {
  private static final int CONGESTED_TICK_COUNT = 4;
  private static final long CONGESTION_MEMORY_NS = 100_000_000;
  private static final long MIN_OVERLOAD_DURATION_NS = 400_000_000;

  /**
   * One long gap counts as the larger of these, so that it alone is no congestion of a long tick.
   */
  private static final int MAX_COUNTED_GAP_TICK_COUNT = CONGESTED_TICK_COUNT + 1;

  private static final long MIN_GAP_LIMIT_NS = 10_000_000;

  /** With a short tick, the timers of a busy machine alone cause longer gaps than that. */
  private static final long MIN_LONG_GAP_NS = 4_000_000;

  private final MemberContext context;
  private long heartbeatTimeNs;
  private long smoothedGapNs;
  private long congestionStartNs;
  private long congestionEndNs;
  private long longGapEndNs;

  public CongestionMonitor(MemberContext context) {
    this.context = context;
  }

  /** Records that a heartbeat is being sent. */
  public void recordHeartbeat() {
    long gapLimitNs =
        Math.max(MIN_GAP_LIMIT_NS, MAX_COUNTED_GAP_TICK_COUNT * context.getRoundIntervalNs());
    long gapNs = Math.min(context.getNowNs() - heartbeatTimeNs, gapLimitNs);
    heartbeatTimeNs = context.getNowNs();
    smoothedGapNs += (gapNs - smoothedGapNs) / 4;
    if (smoothedGapNs > CONGESTED_TICK_COUNT * context.getRoundIntervalNs()) {
      if (!isCongested()) {
        congestionStartNs = context.getNowNs();
      }
      congestionEndNs = context.getNowNs() + Math.max(CONGESTION_MEMORY_NS, 2 * gapLimitNs);
      longGapEndNs = smoothedGapNs > MIN_LONG_GAP_NS ? congestionEndNs : longGapEndNs;
    }
  }

  /** Returns whether this member's duty cycles have lately been much longer than a tick. */
  public boolean isCongested() {
    return context.getNowNs() < congestionEndNs;
  }

  /** Returns whether it is congested by gaps that are long enough to show a lack of capacity. */
  public boolean hasLongGaps() {
    return context.getNowNs() < longGapEndNs;
  }

  /** Returns whether the congestion has lasted longer than a few isolated stalls would cause. */
  public boolean isOverloaded() {
    return isCongested() && context.getNowNs() - congestionStartNs > MIN_OVERLOAD_DURATION_NS;
  }
}
