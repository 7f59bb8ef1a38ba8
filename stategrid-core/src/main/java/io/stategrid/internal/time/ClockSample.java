package io.stategrid.internal.time;

/**
 * The two clocks of one replica's host at one instant. Each was at least at its value, and at most
 * {@code uncertaintyMs} beyond it.
 *
 * @param bootId samples with the same node and boot have comparable monotonic times
 */
record ClockSample(long nodeId, long bootId, long monotonicMs, long wallMs, long uncertaintyMs) {

  /** Returns whether the monotonic times of the two samples are comparable. */
  boolean hasSameBoot(ClockSample other) {
    return nodeId == other.nodeId && bootId == other.bootId;
  }

  /** Returns the least time since {@code earlier}, which has the same boot. */
  long getMinElapsedMs(ClockSample earlier) {
    return monotonicMs - earlier.monotonicMs - earlier.uncertaintyMs;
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
