package io.stategrid.internal.node;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;

/**
 * Knows whether the cluster has a closed-loop caller: one that submits its next update as soon as
 * it has the previous result. Only its throughput depends on the latency, so only then do agents
 * spin, and send more packets between their ticks. Such a caller's member tells all others.
 *
 * <pre>
 * CLOSED_LOOP: no content
 * </pre>
 */
final class ClosedLoopDetector {
  /** The time in which a blocked caller wakes and resubmits. */
  static final long MAX_THINK_TIME_NS = 200_000;

  static final long ANNOUNCEMENT_INTERVAL_NS = 100_000_000;
  private static final long EXPIRY_NS = 5 * ANNOUNCEMENT_INTERVAL_NS / 2;

  /** This many consecutive submissions must look like those of a closed loop. */
  private static final int MIN_STREAK_LENGTH = 16;

  /** A caller with more updates in flight gains more from batches. */
  private static final int MAX_PENDING_COUNT = 16;

  private final MemberContext context;
  private int lastPendingCount;
  private int peakPendingCount;
  private long promptUntilNs;
  private int streakLength;
  private long announcementNs = Long.MIN_VALUE;

  ClosedLoopDetector(MemberContext context) {
    this.context = context;
  }

  /**
   * Records the number of this member's updates in flight. In a closed loop it returns to the same
   * peak right after each result, whereas it varies at random under independent arrivals.
   *
   * @param blindNs for how long before this duty cycle the agent has ignored submissions
   */
  void observeCaller(int pendingCount, long blindNs) {
    int change = pendingCount - lastPendingCount;
    lastPendingCount = pendingCount;
    long nowNs = context.getNowNs();
    if (change < 0) {
      promptUntilNs = nowNs + MAX_THINK_TIME_NS;
    }
    if (change <= 0) {
      return;
    }
    boolean isPrompt =
        nowNs - blindNs <= promptUntilNs
            && pendingCount == peakPendingCount
            && pendingCount <= MAX_PENDING_COUNT;
    peakPendingCount = pendingCount;
    streakLength = isPrompt ? Math.min(streakLength + 1, MIN_STREAK_LENGTH) : 0;
    if (streakLength == MIN_STREAK_LENGTH && nowNs - ANNOUNCEMENT_INTERVAL_NS >= announcementNs) {
      announcementNs = nowNs;
      context.getWriter().begin(MessageType.CLOSED_LOOP).broadcast();
    }
  }

  /** Handles CLOSED_LOOP. It also postpones this member's own announcement. */
  void onAnnouncement() {
    announcementNs = context.getNowNs();
  }

  boolean isActive() {
    return context.getNowNs() - EXPIRY_NS < announcementNs;
  }
}
