package io.stategrid.internal.timing;

import io.stategrid.GridConfig;
import io.stategrid.internal.config.TimingLimits;
import java.time.Duration;

/**
 * Chooses the interval at which primaries close timestamps. Each tick costs every host a packet to
 * each neighbour, so the interval grows when the network is slow, the hosts many or the cores few.
 */
public final class TickPolicy {
  private static final long SPINNING_INTERVAL_NS = 100_000;
  private static final long MAX_ROUND_TRIP_INTERVAL_NS = 2_000_000;
  private static final long MAX_INTERVAL_NS = TimingLimits.MAX_AUTOMATIC_TICK.toNanos();
  private static final long INTERVAL_PER_HOST_NS = 65_000;

  private final long fixedIntervalNs;
  private final long minimumIntervalNs;

  /** A member that waits for its admission has no frames to send or to receive. */
  private long sizeIntervalNs = MAX_INTERVAL_NS;

  public TickPolicy(GridConfig config, long minTickIntervalNs) {
    Duration fixed = config.getTickInterval();
    fixedIntervalNs = fixed == null ? 0 : fixed.toNanos();
    minimumIntervalNs = config.isBusySpin() ? SPINNING_INTERVAL_NS : minTickIntervalNs;
  }

  /** Sets the size of the cluster, once the local member is admitted to it. */
  public void setHostCount(long hostCount) {
    sizeIntervalNs = hostCount * INTERVAL_PER_HOST_NS;
  }

  public long getIntervalNs(long roundTripNs) {
    if (fixedIntervalNs != 0) {
      return fixedIntervalNs;
    }
    long intervalNs = Math.max(Math.min(roundTripNs, MAX_ROUND_TRIP_INTERVAL_NS), sizeIntervalNs);
    return Math.clamp(intervalNs, minimumIntervalNs, MAX_INTERVAL_NS);
  }
}
