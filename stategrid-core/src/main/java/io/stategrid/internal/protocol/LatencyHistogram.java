package io.stategrid.internal.protocol;

import java.util.function.ObjLongConsumer;

/** Counts durations in two buckets for each power of two of microseconds. For one thread. */
public final class LatencyHistogram {
  /** The first bucket ends at 96 us, and the last, which takes all longer ones too, at 16.8 s. */
  private static final int MIN_EXPONENT = 6;

  private static final int BUCKET_COUNT = 36;

  private final String counterPrefix;
  private final long[] counts = new long[BUCKET_COUNT];

  /** Creates a histogram whose counters are named {@code counterPrefix} and a bucket's bound. */
  LatencyHistogram(String counterPrefix) {
    this.counterPrefix = counterPrefix;
  }

  /** Returns the exclusive upper bound of each bucket, in microseconds. */
  public static long[] listBoundsUs() {
    long[] boundsUs = new long[BUCKET_COUNT];
    for (int index = 0; index < BUCKET_COUNT; index++) {
      boundsUs[index] = (3L + index % 2) << (MIN_EXPONENT - 1 + index / 2);
    }
    return boundsUs;
  }

  public void recordLatency(long latencyNs) {
    long latencyUs = Math.max(latencyNs / 1000, 1 << MIN_EXPONENT);
    int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(latencyUs);
    int index = 2 * (exponent - MIN_EXPONENT) + (int) (latencyUs >>> (exponent - 1) & 1);
    counts[Math.min(index, BUCKET_COUNT - 1)]++;
  }

  /** Reports the buckets that are not empty. */
  void collectCounters(ObjLongConsumer<String> consumer) {
    long[] boundsUs = listBoundsUs();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      if (counts[index] > 0) {
        consumer.accept(counterPrefix + boundsUs[index], counts[index]);
      }
    }
  }
}
