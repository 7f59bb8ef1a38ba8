package io.stategrid.internal.cluster;

/** Measures the longest recent gap between two duty cycles of this member. */
final class PauseMeter {
  /** A pause is remembered for one to two windows. */
  private static final long WINDOW_NS = 2_000_000_000;

  private long windowAgeNs;
  private long currentLongestNs;
  private long previousLongestNs;

  void recordGap(long gapNs) {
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
