package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import java.util.Arrays;

/**
 * Measures, in fixed windows, whether the agent keeps up with its work, and what each partition
 * costs it.
 *
 * <p>The agent's CPU utilization would not show that. Shorter duty cycles have smaller batches, so
 * a polling agent is over 80% busy at any load.
 */
final class SaturationMeter {
  private static final long WINDOW_NS = 250_000_000;
  private static final double SMOOTHING_FACTOR = 1.0 / 8;

  /** Three windows of nothing but overruns reach this smoothed share. */
  private static final double MIN_SATURATED_SHARE = 0.3;

  /** The share of overruns, in a recent window or smoothed, at which no load should be added. */
  private static final double MIN_BUSY_SHARE = 0.2;

  /** A longer gap between two duty cycles is a pause, which says nothing about the load. */
  private static final long MAX_COUNTED_GAP_NS = 50_000_000;

  private static final long MAX_WAKE_UP_DELAY_NS = 500_000;

  private final MemberContext context;
  private final long[] serviceTimesNs;
  private final int[] servicePermilles;
  private long lastCycleNs;
  private long windowAgeNs;
  private long overrunNs;
  private double lastShare;
  private double smoothedShare;

  SaturationMeter(MemberContext context) {
    this.context = context;
    int partitionCount = context.getConfig().getPartitionCount();
    serviceTimesNs = new long[partitionCount];
    servicePermilles = new int[partitionCount];
    lastCycleNs = context.getNowNs();
  }

  /** Records that a caller's message to {@code partitionId} took {@code durationNs} to serve. */
  void recordService(int partitionId, long durationNs) {
    serviceTimesNs[partitionId] += Math.min(durationNs, MAX_COUNTED_GAP_NS);
  }

  /** Records a tick. It is an overrun if it is late, or leaves messages of callers waiting. */
  void recordCycle(boolean hasBacklog) {
    long nowNs = context.getNowNs() - context.getIdleTimeNs();
    long tickIntervalNs = context.getRoundIntervalNs(); // A relay ticks once in a round.
    long gapNs = Math.min(nowNs - lastCycleNs, MAX_COUNTED_GAP_NS);
    lastCycleNs = nowNs;
    boolean isLate = gapNs - tickIntervalNs > Math.max(tickIntervalNs / 2, MAX_WAKE_UP_DELAY_NS);
    overrunNs += hasBacklog || isLate ? gapNs : 0;
    windowAgeNs += gapNs;
    if (windowAgeNs >= WINDOW_NS) {
      endWindow();
    }
  }

  /** Returns whether overruns have been frequent for some time, and still are. */
  boolean isSaturated() {
    return Math.min(lastShare, smoothedShare) >= MIN_SATURATED_SHARE;
  }

  /** Returns whether the agent is saturated, or close to it. */
  boolean isBusy() {
    return Math.max(lastShare, smoothedShare) >= MIN_BUSY_SHARE
        || overrunNs >= MIN_BUSY_SHARE * WINDOW_NS;
  }

  /** Returns the thousandths of the last window that went to the callers of {@code partitionId}. */
  int getServicePermille(int partitionId) {
    return servicePermilles[partitionId];
  }

  private void endWindow() {
    lastShare = (double) overrunNs / windowAgeNs;
    smoothedShare += SMOOTHING_FACTOR * (lastShare - smoothedShare);
    if (isSaturated()) {
      context.increment(Counter.SATURATED_WINDOWS);
    }
    for (int partitionId = 0; partitionId < serviceTimesNs.length; partitionId++) {
      servicePermilles[partitionId] = (int) (1000 * serviceTimesNs[partitionId] / windowAgeNs);
    }
    Arrays.fill(serviceTimesNs, 0);
    windowAgeNs = 0;
    overrunNs = 0;
  }
}
