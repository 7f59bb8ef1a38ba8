package io.stategrid.internal.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Each partition's recent peak update rate. It outlasts a change of epoch, after which the
 * primary's own average starts at 0. Weights only choose among the moves that are due anyway.
 */
final class PartitionWeights {
  /** Added to each rate, so that partitions with few updates are spread by their number. */
  private static final long BASE_UPDATES_PER_SECOND = 1_000;

  private static final double DECAY_TIME_CONSTANT_NS = 3e9;

  private final long[] rates;
  private long updateTimeNs;

  PartitionWeights(int partitionCount) {
    rates = new long[partitionCount];
  }

  void updateRates(ClusterState state, ReportIndex reports, long nowNs) {
    double factor = Math.exp((updateTimeNs - nowNs) / DECAY_TIME_CONSTANT_NS);
    updateTimeNs = nowNs;
    for (int partitionId = 0; partitionId < rates.length; partitionId++) {
      long rate = reports.getUpdatesPerSecond(partitionId, state.assignments().get(partitionId));
      if (rate >= 0) {
        rates[partitionId] = Math.max(rate, (long) (rates[partitionId] * factor));
      }
    }
  }

  long getWeight(int partitionId) {
    return BASE_UPDATES_PER_SECOND + rates[partitionId];
  }

  /** Returns the urgent partition ids by descending weight, and then the others by ascending. */
  List<Integer> orderPartitions(IntPredicate isUrgent) {
    return IntStream.range(0, rates.length)
        .boxed()
        .sorted(Comparator.comparingLong(id -> isUrgent.test(id) ? -getWeight(id) : getWeight(id)))
        .toList();
  }
}
