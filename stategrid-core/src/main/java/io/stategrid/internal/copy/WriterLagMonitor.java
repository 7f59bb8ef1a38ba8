package io.stategrid.internal.copy;

/**
 * Lets a standby notice a leader that never pauses for long, but often runs too late for reads. It
 * takes one sample at each of its checks, whose times do not depend on the leader's cycles. See
 * journal/bugs/bug-570-lagging-writer.md.
 */
final class WriterLagMonitor {
  /** About 5 s of checks. */
  private static final int WINDOW_SAMPLE_COUNT = 500;

  private static final int MIN_LAG_COUNT = WINDOW_SAMPLE_COUNT / 10;

  /** If this process is late a quarter as often as the leader, their host is short of CPU time. */
  private static final int LAGS_PER_OWN_DELAY = 4;

  /** Any writer may lag on this host, so each takeover makes the next one wait this much longer. */
  private static final int BACKOFF_FACTOR = 4;

  private static final int MAX_REQUIRED_WINDOW_COUNT = 64;

  private int sampleCount;
  private int lagCount;
  private int ownDelayCount;
  private int windowCount;
  private int requiredWindowCount = 1;

  /** Returns whether this process should now replace the leader. */
  boolean addSample(boolean isLeaderLagging, boolean isOwnCheckLate) {
    lagCount += isLeaderLagging ? 1 : 0;
    ownDelayCount += isOwnCheckLate ? 1 : 0;
    if (++sampleCount < WINDOW_SAMPLE_COUNT) {
      return false;
    }
    boolean hasLag = lagCount >= MIN_LAG_COUNT;
    windowCount = hasLag && ownDelayCount * LAGS_PER_OWN_DELAY < lagCount ? windowCount + 1 : 0;
    requiredWindowCount = hasLag ? requiredWindowCount : 1;
    sampleCount = 0;
    lagCount = 0;
    ownDelayCount = 0;
    if (windowCount < requiredWindowCount) {
      return false;
    }
    windowCount = 0;
    requiredWindowCount = Math.min(BACKOFF_FACTOR * requiredWindowCount, MAX_REQUIRED_WINDOW_COUNT);
    return true;
  }
}
