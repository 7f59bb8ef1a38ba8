package io.stategrid.internal.node;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.MemberContext;

/**
 * Tells a relay when a primary on its host has sent a heartbeat. A relay that sends then, and not
 * on a timer of its own, adds no wait to the age of that primary's frames. It follows one primary
 * at a time, so that several owners do not multiply its packets.
 */
final class RoundTrigger {
  private static final int SILENT_ROUND_COUNT = 2;

  private final MemberContext context;
  private long followedMemberId;
  private long followedUntilNs = Long.MIN_VALUE;
  private boolean isTriggered;

  RoundTrigger(MemberContext context) {
    this.context = context;
  }

  void onHeartbeat(long memberId) {
    if (memberId == followedMemberId
        || (context.getNowNs() > followedUntilNs && isSibling(memberId))) {
      followedMemberId = memberId;
      followedUntilNs = context.getNowNs() + SILENT_ROUND_COUNT * context.getRoundIntervalNs();
      isTriggered = true;
    }
  }

  /** Returns whether the followed primary has sent a heartbeat since the last call. */
  boolean takeTrigger() {
    boolean wasTriggered = isTriggered;
    isTriggered = false;
    return wasTriggered;
  }

  private boolean isSibling(long memberId) {
    ClockBounds bounds = context.getTransport().getClockBounds(memberId);
    return memberId != context.getMemberId() && bounds != null && bounds.isExact();
  }
}
