package io.stategrid.internal.caller;

/**
 * Tells a lasting backlog of one partition's requests from a burst. A burst is absorbed; under a
 * lasting backlog, low-priority updates are refused, which keeps the wait of the others short
 * without reordering any (I6).
 *
 * <p>It is a token bucket whose tokens are time. A long wait uses them up, and they return while
 * nothing waits. A stall after an overload is thus absorbed too, and does not prolong the overload.
 */
final class OverloadDetector {
  private static final long TARGET_WAIT_NS = 5_000_000;
  private static final long MAX_BURST_NS = 1_000_000_000;

  /**
   * Another backlog can fill a session and hide this overload for a burst. If the tokens returned
   * as fast as they are used, the two would alternate without end.
   */
  private static final int REFILL_DIVISOR = 2;

  private long usedBurstNs;
  private long lastWaitNs;
  private long lastRecordNs;

  /**
   * Records that the oldest unsent request has waited for {@code waitNs} (0 if there is none), and
   * returns whether a low-priority update must be refused now. The first 0 after a backlog must be
   * recorded.
   */
  boolean recordWait(long waitNs, long nowNs) {
    advanceTime(nowNs);
    lastWaitNs = waitNs;
    return waitNs > TARGET_WAIT_NS && usedBurstNs == MAX_BURST_NS;
  }

  /** Returns whether a request was waiting at the last {@link #recordWait}. */
  boolean hasBacklog() {
    return lastWaitNs > 0;
  }

  /**
   * Lets the backlog of either detector count for both. Otherwise each partition of a window would
   * first collect a backlog of its own for a second.
   */
  void shareBacklog(OverloadDetector other, long nowNs) {
    advanceTime(nowNs);
    other.advanceTime(nowNs);
    usedBurstNs = Math.max(usedBurstNs, other.usedBurstNs);
    other.usedBurstNs = usedBurstNs;
  }

  private void advanceTime(long nowNs) {
    long elapsedNs = nowNs - lastRecordNs;
    lastRecordNs = nowNs;
    if (lastWaitNs > TARGET_WAIT_NS) {
      usedBurstNs = Math.min(MAX_BURST_NS, usedBurstNs + elapsedNs);
    } else if (lastWaitNs == 0 && usedBurstNs > 0) {
      usedBurstNs = Math.max(0, usedBurstNs - elapsedNs / REFILL_DIVISOR);
    }
  }
}
