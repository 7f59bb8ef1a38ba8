package io.stategrid.internal.cluster;

import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;

/** Measures the longest recent gap between two duty cycles of this member. */
final class PauseMeter {
  private static final System.Logger LOGGER = MemberLogger.of(PauseMeter.class);
  private static final long MIN_LOGGED_GAP_NS = 15_000_000;

  /** A pause is remembered for one to two windows. */
  private static final long WINDOW_NS = 2_000_000_000;

  private long windowAgeNs;
  private long currentLongestNs;
  private long previousLongestNs;

  void recordGap(long gapNs) {
    if (gapNs >= MIN_LOGGED_GAP_NS) {
      LOGGER.log(Level.DEBUG, "the agent was late by gapMs={0}", gapNs / 1_000_000);
    }
    windowAgeNs += gapNs;
    if (windowAgeNs > WINDOW_NS) {
      windowAgeNs = 0;
      previousLongestNs = currentLongestNs;
      currentLongestNs = 0;
    }
    currentLongestNs = Math.max(currentLongestNs, gapNs);
  }

  long getLongestPauseNs() {
    return Math.max(currentLongestNs, previousLongestNs);
  }
}
