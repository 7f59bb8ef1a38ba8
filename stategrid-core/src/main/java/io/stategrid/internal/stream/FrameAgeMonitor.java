package io.stategrid.internal.stream;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;

/**
 * Measures how old one primary's newest heartbeat gets in this process, and tells the primary which
 * release delay would cover that. It takes the greatest age in each short window, and covers all
 * but two of the recent windows: a single pause of either side has no effect. Nor does it exceed
 * the greatest age of the latest few, so the delay falls soon after a burst.
 *
 * <p>It also measures the share of the time in which no release delay would have covered the age.
 *
 * <pre>
 * FRAME_AGE: neededDelayNs i64, overduePercent u8
 * </pre>
 */
public final class FrameAgeMonitor {
  static final long REPORT_INTERVAL_NS = 200_000_000;

  static final long WINDOW_NS = 25_000_000;
  private static final int WINDOW_COUNT = 64;

  private static final int LATEST_WINDOW_COUNT = 20;

  /** Without a margin, the usual jitter would exceed the delay several times a second. */
  private static final int AGE_PER_MARGIN = 8;

  /**
   * In a wide cluster, a sender that misses its round is a whole round late, and the uncovered
   * windows alone would make nearly 1% of the reads stale. See journal/decisions/direct-fan-out.md.
   */
  private static final int WIDE_MARGIN_ROUND_COUNT = 2;

  /** An age that has changed by this fraction is reported at once. */
  private static final int AGE_PER_REPORTED_CHANGE = 4;

  private static final double OVERDUE_TIME_CONSTANT_NS = 1e9;

  /** A single pause, as for a garbage collection, predicts no further stalls. */
  private static final long MAX_COUNTED_OVERDUE_NS = 100_000_000;

  private final MemberContext context;
  private final long primaryMemberId;
  private final long stalenessNs;
  private final long[] windowAgesNs = new long[WINDOW_COUNT];

  private int windowIndex;
  private long reportedAgeNs;
  private long nextReportNs;
  private long windowEndNs;
  private long greatestAgeNs;
  private long lastAgeNs;
  private long lastSendTimeNs;
  private long lastReceiveTimeNs;
  private double overdueShare;

  public FrameAgeMonitor(MemberContext context, long primaryMemberId, long stalenessNs) {
    this.context = context;
    this.primaryMemberId = primaryMemberId;
    this.stalenessNs = stalenessNs;
    this.windowEndNs = context.getNowNs() + WINDOW_NS;
    nextReportNs = context.getNowNs() + REPORT_INTERVAL_NS;
  }

  /** Records that a heartbeat has just been applied. */
  public void onHeartbeat(long sendTimeNs, ClockBounds bounds) {
    if (sendTimeNs <= lastSendTimeNs || !bounds.isKnown()) {
      return;
    }
    long nowNs = context.readClockNs();
    if (lastSendTimeNs != 0) {
      long ageNs = bounds.getHighNs(nowNs) - lastSendTimeNs;
      // The falling ages of a backlog belong to a pause that has been counted.
      if (ageNs >= lastAgeNs) {
        greatestAgeNs = Math.max(greatestAgeNs, ageNs);
      }
      lastAgeNs = ageNs;
      recordOverdueTime(ageNs, nowNs - lastReceiveTimeNs);
    }
    lastReceiveTimeNs = nowNs;
    lastSendTimeNs = sendTimeNs;
    if (nowNs > windowEndNs) {
      windowIndex = (windowIndex + 1) % WINDOW_COUNT;
      windowAgesNs[windowIndex] = greatestAgeNs;
      greatestAgeNs = 0;
      windowEndNs = nowNs + WINDOW_NS;
      sendReportIfDue(nowNs);
    }
  }

  /** Adds the overdue share to {@code median}, unless the heartbeats have ended. */
  public void addOverduePercent(PercentMedian median) {
    if (context.getNowNs() - lastReceiveTimeNs < OVERDUE_TIME_CONSTANT_NS) {
      median.addSample(getOverduePercent());
    }
  }

  private int getOverduePercent() {
    return (int) (100 * overdueShare);
  }

  private void recordOverdueTime(long ageNs, long gapNs) {
    long overdueNs =
        Math.clamp(
            ageNs - ReleaseDelayPolicy.computeMaxCoveredAgeNs(context),
            0,
            Math.clamp(gapNs, 0, MAX_COUNTED_OVERDUE_NS));
    overdueShare *= Math.max(0, 1 - gapNs / OVERDUE_TIME_CONSTANT_NS);
    overdueShare += overdueNs / OVERDUE_TIME_CONSTANT_NS;
  }

  private void sendReportIfDue(long nowNs) {
    long ageNs = selectCoveredAgeNs();
    if (nowNs >= nextReportNs
        || Math.abs(ageNs - reportedAgeNs) > reportedAgeNs / AGE_PER_REPORTED_CHANGE) {
      reportedAgeNs = ageNs;
      nextReportNs = nowNs + REPORT_INTERVAL_NS;
      long neededDelayNs = ageNs + computeMarginNs(ageNs) - stalenessNs;
      context
          .getWriter()
          .begin(MessageType.FRAME_AGE)
          .putLong(neededDelayNs)
          .putByte((byte) getOverduePercent())
          .send(primaryMemberId);
    }
  }

  private long computeMarginNs(long ageNs) {
    long roundNs = context.getRoundIntervalNs();
    boolean isWide = roundNs > context.getTickIntervalNs();
    return ageNs / AGE_PER_MARGIN + (isWide ? WIDE_MARGIN_ROUND_COUNT * roundNs : 0);
  }

  private long selectCoveredAgeNs() {
    long latestAgeNs = 0;
    for (int count = 0; count < LATEST_WINDOW_COUNT; count++) {
      latestAgeNs =
          Math.max(latestAgeNs, windowAgesNs[Math.floorMod(windowIndex - count, WINDOW_COUNT)]);
    }
    long firstNs = 0;
    long secondNs = 0;
    long thirdNs = 0;
    for (long ageNs : windowAgesNs) {
      thirdNs = Math.max(thirdNs, Math.min(secondNs, ageNs));
      secondNs = Math.max(secondNs, Math.min(firstNs, ageNs));
      firstNs = Math.max(firstNs, ageNs);
    }
    return Math.min(latestAgeNs, thirdNs);
  }
}
