package io.stategrid.internal.stream;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Chooses a primary's release delay: the configured one, or else the one that keeps at least two
 * thirds of the copies fresh by their own reports. A few dead, paused or slow copies cannot raise
 * it.
 */
public final class ReleaseDelayPolicy {
  private static final long MAX_ADAPTIVE_DELAY_NS = 25_000_000;

  /** Raises that limit in large clusters, where a frame waits for the ticks of four processes. */
  private static final int MAX_DELAY_TICK_COUNT = 10;

  private static final long REPORT_LIFETIME_NS = 2 * FrameAgeMonitor.REPORT_INTERVAL_NS;

  /** The most copies that the delay does not cover, unless that is under a sixteenth of them. */
  private static final int MAX_UNCOVERED_COUNT = 4;

  /** The newest FRAME_AGE of one member. */
  private static final class Report {
    long neededDelayNs;
    int overduePercent;
    long expiryRunTimeNs;
  }

  private final MemberContext context;

  private final boolean isAdaptive;
  private final long fixedLeaseNs;
  private final Long2ObjectHashMap<Report> reports = new Long2ObjectHashMap<>();
  private final PercentMedian overdueMedian = new PercentMedian();
  private long[] sortedDelaysNs = new long[0];
  private long delayNs;
  private int overduePercent;
  private long nextUpdateNs;

  public ReleaseDelayPolicy(MemberContext context) {
    this.context = context;

    Duration fixed = context.getConfig().getReleaseDelay();
    Duration lease = context.getConfig().getLeaseDuration();
    fixedLeaseNs = lease == null ? Long.MAX_VALUE : lease.toNanos();
    isAdaptive = fixed == null;
    delayNs = fixed == null ? 0 : fixed.toNanos();
  }

  /** Handles FRAME_AGE. */
  public void onReport(long memberId, MessageReader reader) {
    long neededDelayNs = Math.clamp(reader.getLong(), 0, getMaxDelayNs());
    int reportedPercent = reader.getByte();
    Report report = reports.computeIfAbsent(memberId, (long _) -> new Report());
    report.neededDelayNs = neededDelayNs;
    report.overduePercent = reportedPercent;
    report.expiryRunTimeNs = context.getRunTimeNs() + REPORT_LIFETIME_NS;
  }

  /** Returns the share of the time in which no delay could have kept most copies fresh. */
  public int getOverduePercent() {
    return overduePercent;
  }

  public long getDelayNs() {
    if (context.getNowNs() > nextUpdateNs) {
      nextUpdateNs = context.getNowNs() + FrameAgeMonitor.WINDOW_NS;
      updateDelay();
    }
    return delayNs;
  }

  /** Returns the longest delay that {@link #getDelayNs} can reach. */
  public long getLimitNs() {
    return isAdaptive ? getMaxDelayNs() : delayNs;
  }

  /** Returns the age of frames beyond which neither a fixed nor an adaptive delay helps. */
  static long computeMaxCoveredAgeNs(MemberContext context) {
    Duration fixed = context.getConfig().getReleaseDelay();
    return Math.max(computeMaxAdaptiveNs(context), fixed == null ? 0 : fixed.toNanos());
  }

  private static long computeMaxAdaptiveNs(MemberContext context) {
    return Math.clamp(
        MAX_DELAY_TICK_COUNT * context.getTickIntervalNs(),
        MAX_ADAPTIVE_DELAY_NS,
        4 * MAX_ADAPTIVE_DELAY_NS);
  }

  private long getMaxDelayNs() {
    return Math.min(computeMaxAdaptiveNs(context), fixedLeaseNs - 2 * context.getTickIntervalNs());
  }

  private void updateDelay() {
    if (sortedDelaysNs.length < reports.size()) {
      sortedDelaysNs = new long[2 * reports.size()];
    }
    int count = 0;
    for (Iterator<Report> iterator = reports.values().iterator(); iterator.hasNext(); ) {
      Report report = iterator.next();
      if (report.expiryRunTimeNs < context.getRunTimeNs()) {
        iterator.remove();
      } else {
        sortedDelaysNs[count++] = report.neededDelayNs;
        overdueMedian.addSample(report.overduePercent);
      }
    }
    overduePercent = overdueMedian.takeMedian();
    if (isAdaptive && count > 0) {
      Arrays.sort(sortedDelaysNs, 0, count);
      int uncoveredCount = Math.max(MAX_UNCOVERED_COUNT, count / 16);
      delayNs = sortedDelaysNs[Math.max((count - 1) * 2 / 3, count - 1 - uncoveredCount)];
    }
  }
}
