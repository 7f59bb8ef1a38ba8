package io.stategrid.scenario.history;

import java.util.Arrays;

/**
 * Chooses the reads that are recorded for the offline check. Hot keys, other keys and forwarded
 * reads each earn credits at a fixed rate, so the size of a history does not depend on the read
 * rate. The rate is higher around faults. A stale answer is most likely just after a pause of the
 * process, whose accumulated credits take the next reads, and just after a miss.
 */
final class ReadSampler {
  private static final int HOT = 0;
  private static final int COLD = 1;
  private static final int FORWARDED = 2;
  private static final int AFTER_MISS = 3;
  private static final int FAULT_RATE_FACTOR = 4;
  private static final int MAX_CREDITS = 256;
  private static final long FAULT_LEAD_NS = 50_000_000;
  private static final long FAULT_LAG_NS = 1_000_000_000;

  private long intervalNs;
  private final int[] credits = new int[AFTER_MISS + 1];
  private int[] hotPositions = new int[0];
  private volatile long[] faultWindows = {Long.MAX_VALUE, Long.MAX_VALUE};
  private long creditedUntilNs = Long.MIN_VALUE;
  private boolean hasMissed;

  /** Creates a sampler that takes one read per class and {@code intervalNs}; 0 takes all reads. */
  ReadSampler(long intervalNs) {
    this.intervalNs = intervalNs;
  }

  /** Returns a sampler with the same settings, for one of {@code shareCount} threads. */
  ReadSampler createShare(int shareCount) {
    ReadSampler share = new ReadSampler(intervalNs * shareCount);
    share.hotPositions = hotPositions;
    share.faultWindows = faultWindows;
    return share;
  }

  void reduceRate(int divisor) {
    intervalNs *= divisor;
  }

  void setHotPositions(int... positions) {
    hotPositions = positions.clone();
  }

  synchronized void addFaultWindow(long startNs, long endNs) {
    long[] windows = Arrays.copyOf(faultWindows, faultWindows.length + 2);
    windows[windows.length - 2] = startNs - FAULT_LEAD_NS;
    windows[windows.length - 1] = Math.min(endNs, Long.MAX_VALUE - FAULT_LAG_NS) + FAULT_LAG_NS;
    faultWindows = windows;
  }

  void advanceTime(long nowNs) {
    if (intervalNs == 0) {
      return;
    }
    if (creditedUntilNs == Long.MIN_VALUE) {
      creditedUntilNs = nowNs;
    }
    if (nowNs - creditedUntilNs < intervalNs / FAULT_RATE_FACTOR) {
      return;
    }
    long currentIntervalNs = intervalNs / getRateFactor(nowNs);
    long earned = (nowNs - creditedUntilNs) / currentIntervalNs;
    creditedUntilNs += earned * currentIntervalNs;
    for (int i = 0; i < credits.length; i++) {
      credits[i] = (int) Math.min(MAX_CREDITS, credits[i] + earned);
    }
  }

  /** Returns false if {@link #sampleRead} would, for any key. */
  boolean maySampleRead() {
    return hasMissed
        || intervalNs == 0
        || credits[COLD] > 0
        || (credits[HOT] > 0 && hotPositions.length > 0);
  }

  boolean sampleRead(ReadKind kind, int position) {
    if (!maySampleRead()) {
      return false;
    }
    if (hasMissed) {
      hasMissed = false;
      if (takeCredit(AFTER_MISS)) {
        return true;
      }
    }
    return takeCredit(kind.hasPosition && isHot(position) ? HOT : COLD);
  }

  boolean sampleForwardedRead() {
    hasMissed = true;
    return takeCredit(FORWARDED);
  }

  private boolean takeCredit(int readClass) {
    if (credits[readClass] == 0) {
      return intervalNs == 0;
    }
    credits[readClass]--;
    return true;
  }

  private boolean isHot(int position) {
    for (int hotPosition : hotPositions) {
      if (hotPosition == position) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@link #FAULT_RATE_FACTOR} near a fault, and otherwise 1. A branch that only a fault
   * takes would make the JVM discard the compiled load loop just before each measured outage.
   */
  private int getRateFactor(long nowNs) {
    long[] windows = faultWindows;
    int outsideBit = 1;
    for (int i = 0; i < windows.length; i += 2) {
      outsideBit &= Long.signum(nowNs ^ Math.max(windows[i], Math.min(nowNs, windows[i + 1])));
    }
    return FAULT_RATE_FACTOR - outsideBit * (FAULT_RATE_FACTOR - 1);
  }
}
