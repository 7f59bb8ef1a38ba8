package io.stategrid.internal.time;

/**
 * The two clocks of one replica's host at one instant. Each was at least at its value, and at most
 * {@code uncertaintyMs} beyond it.
 *
 * @param bootId samples with the same node and boot have comparable monotonic times
 */
record ClockSample(long nodeId, long bootId, long monotonicMs, long wallMs, long uncertaintyMs) {

  /** Returns this sample with the backward steps of its wall clock since {@code earlier} undone. */
  ClockSample undoBackwardSteps(ClockSample earlier) {
    long maxWallMs = Math.max(wallMs, earlier.wallMs + monotonicMs - earlier.monotonicMs);
    return bootId == earlier.bootId
        ? new ClockSample(nodeId, bootId, monotonicMs, maxWallMs, uncertaintyMs)
        : this;
  }

  /** Returns the least time since {@code earlier}: monotonic, unless the host has rebooted. */
  long getMinElapsedMs(ClockSample earlier) {
    long elapsedMs =
        bootId == earlier.bootId ? monotonicMs - earlier.monotonicMs : wallMs - earlier.wallMs;
    return elapsedMs - earlier.uncertaintyMs;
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
