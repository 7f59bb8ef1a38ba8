package io.stategrid.fix;

import java.time.Duration;

/**
 * Replaces QuickFIX/J's heartbeat check, which counts a message only once it is processed. That
 * would end a healthy session while its reports wait for the grid, and so prevent cancellations.
 */
final class HeartbeatMonitor {
  /** QuickFIX/J's default, in heartbeat intervals. */
  private static final double TIMEOUT_FACTOR = 2.4;

  private final FixSession session;
  private final long intervalNs;
  private long heartbeatTimeNs = System.nanoTime();

  /** An {@code interval} of 0 disables the check. */
  HeartbeatMonitor(FixSession session, Duration interval) {
    this.session = session;
    intervalNs = interval.toNanos();
  }

  void pollHeartbeat() {
    if (intervalNs == 0 || !session.isLoggedOn()) {
      return;
    }
    long nowNs = System.nanoTime();
    if (nowNs - session.getArrivalTimeNs() > TIMEOUT_FACTOR * intervalNs) {
      session.closeConnection("the venue has sent no message within the heartbeat timeout");
    } else if (session.getCallbackDurationNs() > intervalNs
        && nowNs - heartbeatTimeNs > intervalNs / 2) {
      // QuickFIX/J sends none once it takes the venue for silent.
      heartbeatTimeNs = nowNs;
      session.sendHeartbeat();
    }
  }
}
