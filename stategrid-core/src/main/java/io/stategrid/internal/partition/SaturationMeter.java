package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Measures, in fixed windows, whether the agent keeps up with its work, and what each partition
 * costs it. It counts only what harms others: requests that wait, which fewer roles would cure, and
 * stalls that the release delay cannot hide, which they would not.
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

  /** A single pause, as for a garbage collection, predicts no further stalls. */
  private static final long MAX_COUNTED_STALL_NS = 100_000_000;

  private static final long MAX_WAKE_UP_DELAY_NS = 500_000;

  /** The share of the time in which a condition holds. */
  private static final class Share {
    long durationNs;
    double last;
    double smoothed;

    void endWindow(long windowNs) {
      last = (double) durationNs / windowNs;
      smoothed += SMOOTHING_FACTOR * (last - smoothed);
      durationNs = 0;
    }

    boolean isLasting() {
      return Math.min(last, smoothed) >= MIN_SATURATED_SHARE;
    }
  }

  private final MemberContext context;
  private final LongSupplier releaseDelayLimitNs;
  private final long[] serviceTimesNs;
  private final int[] servicePermilles;
  private final Share overruns = new Share();
  private final Share backlogs = new Share();
  private final Share stalls = new Share();
  private long lastCycleNs;
  private long cycleServiceNs;
  private long windowAgeNs;

  SaturationMeter(MemberContext context, LongSupplier releaseDelayLimitNs) {
    this.context = context;
    this.releaseDelayLimitNs = releaseDelayLimitNs;
    int partitionCount = context.getConfig().getPartitionCount();
    serviceTimesNs = new long[partitionCount];
    servicePermilles = new int[partitionCount];
    lastCycleNs = context.getNowNs();
  }

  /** Records that a caller's message to {@code partitionId} took {@code durationNs} to serve. */
  void recordService(int partitionId, long durationNs) {
    serviceTimesNs[partitionId] += Math.min(durationNs, MAX_COUNTED_GAP_NS);
    cycleServiceNs += durationNs;
  }

  /** Records a tick. It is an overrun if it is late, or leaves messages of callers waiting. */
  void recordCycle(boolean hasBacklog) {
    long nowNs = context.getNowNs() - context.getIdleTimeNs();
    long gapNs = nowNs - lastCycleNs;
    lastCycleNs = nowNs;
    long tickIntervalNs = context.getRoundIntervalNs(); // A relay ticks once in a round.
    // The other half of the release delay covers the path to the copies.
    long hiddenGapNs =
        Math.max(
            tickIntervalNs + Math.max(tickIntervalNs / 2, MAX_WAKE_UP_DELAY_NS),
            releaseDelayLimitNs.getAsLong() / 2);
    long stallNs = Math.clamp(gapNs - cycleServiceNs - hiddenGapNs, 0, MAX_COUNTED_STALL_NS);
    long countedNs = Math.min(gapNs, MAX_COUNTED_GAP_NS);
    boolean isLate = gapNs > hiddenGapNs;
    overruns.durationNs += hasBacklog || isLate ? countedNs : 0;
    backlogs.durationNs += hasBacklog || (isLate && 2 * cycleServiceNs > gapNs) ? countedNs : 0;
    stalls.durationNs += stallNs;
    windowAgeNs += Math.max(countedNs, stallNs == 0 ? 0 : hiddenGapNs + stallNs);
    cycleServiceNs = 0;
    if (windowAgeNs >= WINDOW_NS) {
      endWindow();
    }
  }

  /** Returns whether overruns have been frequent for some time, and still are. */
  boolean isSaturated() {
    return overruns.isLasting();
  }

  /** Returns whether the agent is saturated by its callers. */
  boolean hasLastingBacklog() {
    return backlogs.isLasting();
  }

  /** Returns whether the agent is saturated, or close to it. */
  boolean isBusy() {
    return Math.max(overruns.last, overruns.smoothed) >= MIN_BUSY_SHARE
        || overruns.durationNs >= MIN_BUSY_SHARE * WINDOW_NS;
  }

  /** Returns the share of the last window in which closed timestamps would have been overdue. */
  int getStallPercent() {
    return (int) (100 * stalls.last);
  }

  /** Returns the share of the recent time in which requests have waited or delayed a tick. */
  int getBacklogPercent() {
    return (int) (100 * Math.max(backlogs.last, backlogs.smoothed));
  }

  /** Returns the thousandths of the last window that went to the callers of {@code partitionId}. */
  int getServicePermille(int partitionId) {
    return servicePermilles[partitionId];
  }

  private void endWindow() {
    overruns.endWindow(windowAgeNs);
    backlogs.endWindow(windowAgeNs);
    stalls.endWindow(windowAgeNs);
    if (isSaturated()) {
      context.increment(Counter.SATURATED_WINDOWS);
    }
    for (int partitionId = 0; partitionId < serviceTimesNs.length; partitionId++) {
      servicePermilles[partitionId] = (int) (1000 * serviceTimesNs[partitionId] / windowAgeNs);
    }
    Arrays.fill(serviceTimesNs, 0);
    windowAgeNs = 0;
  }
}
