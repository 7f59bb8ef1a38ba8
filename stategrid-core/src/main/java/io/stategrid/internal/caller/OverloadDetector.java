package io.stategrid.internal.caller;

/**
 * Tells a lasting backlog of one partition's requests from a burst, as CoDel does for packets. A
 * burst is absorbed; under a lasting backlog, low-priority updates are refused, which keeps the
 * wait of the others short without reordering any (I6).
 */
final class OverloadDetector {
  private static final long TARGET_WAIT_NS = 5_000_000;
  private static final long MAX_BURST_NS = 1_000_000_000;

  /**
   * Longer than a burst. Another backlog can fill a session and hide this overload for that long,
   * and the two would then take turns.
   */
  private static final long OVERLOAD_MEMORY_NS = 3 * MAX_BURST_NS;

  private long shortWaitTimeNs;
  private long overloadEndNs;

  /**
   * Records that the oldest unsent request has waited for {@code waitNs} (0 if there is none), and
   * returns whether a low-priority update must be refused now.
   */
  boolean recordWait(long waitNs, long nowNs) {
    if (waitNs <= TARGET_WAIT_NS) {
      shortWaitTimeNs = nowNs;
      return false;
    }
    if (nowNs < overloadEndNs || nowNs - shortWaitTimeNs > MAX_BURST_NS) {
      overloadEndNs = nowNs + OVERLOAD_MEMORY_NS;
      return true;
    }
    return false;
  }

  /**
   * Lets an overload of either detector count for both. Otherwise each partition of a window would
   * first collect a backlog of its own for a second.
   */
  void shareOverload(OverloadDetector other) {
    overloadEndNs = Math.max(overloadEndNs, other.overloadEndNs);
    other.overloadEndNs = overloadEndNs;
  }
}
