package io.stategrid.internal.time;

/**
 * The two clocks of one replica's host at one instant. Each was at least at its value, and at most
 * {@code uncertaintyMs} beyond it.
 *
 * @param bootId samples with the same boot have comparable monotonic times, unless they are from
 *     clones of one running virtual machine
 */
record ClockSample(long nodeId, long bootId, long monotonicMs, long wallMs, long uncertaintyMs) {

  boolean hasSameBoot(ClockSample other) {
    return bootId == other.bootId;
  }

  boolean hasSameNode(ClockSample other) {
    return nodeId == other.nodeId;
  }

  /**
   * Returns the least time since {@code earlier}, which has the same boot. Another node id may be
   * on a cloned machine, so its wall clock must confirm that time.
   */
  long getMinElapsedMs(ClockSample earlier) {
    long elapsedMs = monotonicMs - earlier.monotonicMs;
    return (hasSameNode(earlier) ? elapsedMs : Math.min(elapsedMs, wallMs - earlier.wallMs))
        - earlier.uncertaintyMs;
  }

  /**
   * Returns the greatest time since {@code earlier} that either clock shows. The monotonic one
   * stops while its host is suspended.
   */
  long getMaxElapsedMs(ClockSample earlier) {
    long monotonicElapsedMs = bootId == earlier.bootId ? monotonicMs - earlier.monotonicMs : 0;
    return Math.max(monotonicElapsedMs, wallMs - earlier.wallMs) + uncertaintyMs;
  }
}
