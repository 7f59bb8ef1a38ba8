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

  /** This many consecutive submissions must follow their predecessors' results closely. */
  private static final int MIN_STREAK_LENGTH = 8;

  private final MemberContext context;
  private boolean wasIdle = true;
  private long idleStartNs;
  private int streakLength;
  private long announcementNs = Long.MIN_VALUE;

  ClosedLoopDetector(MemberContext context) {
    this.context = context;
  }

  /** Records whether this member has no update in flight, after each duty cycle's updates. */
  void observeCaller(boolean isIdle) {
    if (isIdle == wasIdle) {
      return;
    }
    wasIdle = isIdle;
    long nowNs = context.getNowNs();
    if (isIdle) {
      idleStartNs = nowNs;
      return;
    }
    boolean isPrompt = nowNs - idleStartNs <= MAX_THINK_TIME_NS;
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
