package io.stategrid.fix;

import java.time.Duration;

/**
 * Replaces QuickFIX/J's heartbeat check, which counts a message only once it is processed. That
 * would end a healthy session while its reports wait for the grid, and so prevent cancellations.
 */
final class HeartbeatMonitor {
  /** QuickFIX/J's default, in heartbeat intervals. */
  private static final double TIMEOUT_FACTOR = 2.4;

  /** Twice the interval of the polls. The rest of a longer gap is a pause of this process. */
  private static final long MAX_POLL_GAP_NS = 400_000_000;

  private final FixSession session;
  private final long intervalNs;
  private long heartbeatTimeNs = System.nanoTime();
  private long pollTimeNs = heartbeatTimeNs;

  /** The time since the newest message, less the pauses, in which one may wait in the socket. */
  private long silenceNs;

  /** An {@code interval} of 0 disables the check. */
  HeartbeatMonitor(FixSession session, Duration interval) {
    this.session = session;
    intervalNs = interval.toNanos();
  }

  void pollHeartbeat() {
    long nowNs = System.nanoTime();
    silenceNs =
        Math.min(
            nowNs - session.getArrivalTimeNs(),
            silenceNs + Math.min(nowNs - pollTimeNs, MAX_POLL_GAP_NS));
    pollTimeNs = nowNs;
    if (intervalNs == 0 || !session.isLoggedOn()) {
      return;
    }
    if (silenceNs > TIMEOUT_FACTOR * intervalNs) {
      session.closeConnection("the venue has sent no message within the heartbeat timeout");
    } else if (session.getCallbackDurationNs() > intervalNs
        && nowNs - heartbeatTimeNs > intervalNs / 2) {
      // QuickFIX/J sends none once it takes the venue for silent.
      heartbeatTimeNs = nowNs;
      session.sendHeartbeat();
    }
  }
}
