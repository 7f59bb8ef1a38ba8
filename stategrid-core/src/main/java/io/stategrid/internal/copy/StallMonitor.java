package io.stategrid.internal.copy;

import io.stategrid.internal.protocol.MemberContext;

/** Notices that one partition of a copy stays behind. It only reports: no read depends on it. */
final class StallMonitor {
  /** A copy that has missed published entries for this long is stalled. */
  private static final long STALL_TIMEOUT_NS = 3_000_000_000L;

  private final MemberContext context;
  private boolean hasFrame;
  private long lastFrameRunTimeNs;

  /** How long frames have kept arriving without one that the copy could apply completely. */
  private long behindDurationNs;

  StallMonitor(MemberContext context) {
    this.context = context;
  }

  void recordSection(boolean isApplied) {
    long gapNs = context.getRunTimeNs() - lastFrameRunTimeNs;
    behindDurationNs =
        isApplied ? 0 : behindDurationNs + Math.min(gapNs, PrimaryDirectory.SILENCE_TIMEOUT_NS);
    lastFrameRunTimeNs = context.getRunTimeNs();
    hasFrame = true;
  }

  /** Returns whether the copy has been missing changes for seconds, although frames arrive. */
  boolean isStalled() {
    return behindDurationNs > STALL_TIMEOUT_NS;
  }

  /** Returns whether the copy has received frames, but none for seconds. */
  boolean hasSilentPrimary() {
    return hasFrame && context.getRunTimeNs() - lastFrameRunTimeNs > STALL_TIMEOUT_NS;
  }
}
