package io.stategrid.scenario.workload;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Draws Zipf-distributed ranks in constant time from a table that fits the L1 or L2 cache.
 *
 * <p>Ranks are grouped in buckets. The first 64 have one each, and every later bucket is 1/32 as
 * wide as its first rank. Walker's alias method picks a bucket with its exact probability, and the
 * rank is uniform within it, so a rank's probability is off by at most 1.6% times the exponent.
 * Immutable.
 */
public final class ZipfSampler {
  private static final int WIDTH_SHIFT = 5;
  private static final int BUCKET_BITS = 10;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int THRESHOLD_RANGE = 1 << (Integer.SIZE - BUCKET_BITS);
  private static final int MAX_SUMMED_WIDTH = 32;

  private final int[] firstRanks = new int[BUCKET_COUNT + 1];
  private final int[] thresholds = new int[BUCKET_COUNT];
  private final short[] aliases = new short[BUCKET_COUNT];

  /** Creates a sampler of {@code [0, rankCount)}; an exponent of 0 is uniform. */
  public ZipfSampler(int rankCount, double exponent) {
    double[] weights = new double[BUCKET_COUNT];
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      int first = firstRanks[bucket];
      int end = (int) Math.min(rankCount, (long) first + Math.max(1, first >> WIDTH_SHIFT));
      firstRanks[bucket + 1] = end;
      weights[bucket] = sumWeights(first, end, exponent);
    }
    buildAliasTable(weights);
  }

  /** Maps 64 uniformly random bits to a rank; 0 is the most frequent. */
  public int getRank(long randomBits) {
    int column = (int) randomBits & (BUCKET_COUNT - 1);
    int fraction = (int) randomBits >>> BUCKET_BITS;
    // Branch-free, because the comparison is unpredictable by design.
    int aliasMask = (thresholds[column] - 1 - fraction) >> 31;
    int bucket = column ^ ((column ^ aliases[column]) & aliasMask);
    int first = firstRanks[bucket];
    return first + (int) (((randomBits >>> 32) * (firstRanks[bucket + 1] - first)) >>> 32);
  }

  /** Sums the weights of a range of ranks, in equal steps by the midpoint rule if it is wide. */
  private static double sumWeights(int first, int end, double exponent) {
    int stepCount = Math.min(end - first, MAX_SUMMED_WIDTH);
    double stepWidth = (end - first) / (double) Math.max(1, stepCount);
    return IntStream.range(0, stepCount)
        .mapToDouble(
            step -> stepWidth * Math.pow(first + 0.5 + (step + 0.5) * stepWidth, -exponent))
        .sum();
  }

  private void buildAliasTable(double[] weights) {
    double scale = BUCKET_COUNT / Arrays.stream(weights).sum();
    ArrayDeque<Integer> underfull = new ArrayDeque<>();
    ArrayDeque<Integer> overfull = new ArrayDeque<>();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      weights[bucket] *= scale;
      aliases[bucket] = (short) bucket;
      (weights[bucket] < 1 ? underfull : overfull).push(bucket);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int small = underfull.pop();
      int large = overfull.pop();
      thresholds[small] = (int) Math.round(weights[small] * THRESHOLD_RANGE);
      aliases[small] = (short) large;
      weights[large] -= 1 - weights[small];
      (weights[large] < 1 ? underfull : overfull).push(large);
    }
  }
}
