package io.stategrid.internal.stream;

import java.util.Arrays;

/** The lower median of percentages: a high one has a cause that most of the samples share. */
public final class PercentMedian {
  private final int[] countsByPercent = new int[101];
  private int sampleCount;

  public void addSample(int percent) {
    countsByPercent[Math.clamp(percent, 0, 100)]++;
    sampleCount++;
  }

  /** Returns the median, and discards the samples. A single sample blames neither end: 0. */
  public int takeMedian() {
    int percent = 0;
    if (sampleCount > 1) {
      for (int count = countsByPercent[0]; 2 * count < sampleCount; ) {
        count += countsByPercent[++percent];
      }
    }
    Arrays.fill(countsByPercent, 0);
    sampleCount = 0;
    return percent;
  }
}
