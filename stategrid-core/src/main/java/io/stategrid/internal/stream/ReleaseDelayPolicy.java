package io.stategrid.internal.stream;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import java.time.Duration;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * Chooses a primary's release delay: the configured one, or else the one that keeps at least two
 * thirds of the copies fresh by their own reports. A few dead, paused or slow copies cannot raise
 * it.
 */
public final class ReleaseDelayPolicy {
  private static final long MAX_ADAPTIVE_DELAY_NS = 25_000_000;

  /** Raises that limit in large clusters, where a frame waits for the ticks of four processes. */
  private static final int MAX_DELAY_TICK_COUNT = 10;

  private static final long UPDATE_INTERVAL_NS = FrameAgeMonitor.REPORT_INTERVAL_NS * 5 / 4;

  /** The most copies that the delay does not cover: those of a few hosts. */
  private static final int MAX_UNCOVERED_COUNT = 16;

  /** Among this many copies some are always slow, and a margin halves their stale reads. */
  private static final int MANY_COPIES = 100;

  private static final int MARGIN_TICK_COUNT = 2;

  /** A frame waits for the next one, and for the equally busy relay and receiver. */
  private static final int GAPS_PER_DELAY = 3;

  private final MemberContext context;
  private final CongestionMonitor congestion;
  private final boolean isAdaptive;
  private final long fixedLeaseNs;
  private final Long2LongHashMap neededDelaysNs = new Long2LongHashMap(-1);
  private long[] sortedDelaysNs = new long[0];
  private long delayNs;
  private long nextUpdateNs;

  public ReleaseDelayPolicy(MemberContext context, CongestionMonitor congestion) {
    this.context = context;
    this.congestion = congestion;
    Duration fixed = context.getConfig().getReleaseDelay();
    Duration lease = context.getConfig().getLeaseDuration();
    fixedLeaseNs = lease == null ? Long.MAX_VALUE : lease.toNanos();
    isAdaptive = fixed == null;
    delayNs = fixed == null ? 0 : fixed.toNanos();
  }

  /** Handles FRAME_AGE. */
  public void onReport(long memberId, MessageReader reader) {
    long neededDelayNs = Math.clamp(reader.getLong(), 0, getMaxDelayNs());
    if (isAdaptive) {
      neededDelaysNs.put(memberId, neededDelayNs);
    }
  }

  public long getDelayNs() {
    if (context.getNowNs() > nextUpdateNs) {
      nextUpdateNs = context.getNowNs() + UPDATE_INTERVAL_NS;
      updateDelay();
    }
    // When duty cycles lengthen, the delay follows within a few; the reports would take a second.
    long excessNs = isAdaptive ? congestion.getExcessGapNs() : 0;
    return excessNs == 0 ? delayNs : Math.min(delayNs + GAPS_PER_DELAY * excessNs, getMaxDelayNs());
  }

  private long getMaxDelayNs() {
    long maxDelayNs =
        Math.clamp(
            MAX_DELAY_TICK_COUNT * context.getTickIntervalNs(),
            MAX_ADAPTIVE_DELAY_NS,
            4 * MAX_ADAPTIVE_DELAY_NS);
    return Math.min(maxDelayNs, fixedLeaseNs - 2 * context.getTickIntervalNs());
  }

  private void updateDelay() {
    int count = neededDelaysNs.size();
    if (count == 0) {
      return;
    }
    if (sortedDelaysNs.length < count) {
      sortedDelaysNs = new long[2 * count];
    }
    Long2LongHashMap.ValueIterator values = neededDelaysNs.values().iterator();
    for (int i = 0; i < count; i++) {
      sortedDelaysNs[i] = values.nextValue();
    }
    Arrays.sort(sortedDelaysNs, 0, count);
    delayNs =
        sortedDelaysNs[
            Math.max((count - 1) * 2 / 3, count - 1 - Math.max(MAX_UNCOVERED_COUNT, count / 16))];
    if (count >= MANY_COPIES) {
      delayNs =
          Math.min(delayNs + MARGIN_TICK_COUNT * context.getTickIntervalNs(), getMaxDelayNs());
    }
    neededDelaysNs.clear();
  }
}
