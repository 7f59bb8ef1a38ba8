package io.stategrid.internal.cluster;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.Long2LongHashMap;

/**
 * Derives the partition weights from the primaries' load reports.
 *
 * <p>The weights change only if, in each of several consecutive samples, an owner is overloaded and
 * the new weights would relieve the busiest owner markedly. Samples are taken only while every
 * primary is on its target, so a failover or a migration is never mistaken for an imbalance.
 */
final class LoadMonitor {
  /** An owner whose primaries together reach this rate is overloaded. */
  static final long HIGH_UPDATES_PER_SECOND = 150_000;

  private static final long SAMPLE_INTERVAL_NS = 400_000_000;
  private static final int SAMPLE_COUNT = 4;
  private static final double MAX_PEAK_LOAD_RATIO = 0.88;

  /** The weights are dropped when no owner has had half the high rate for this long. */
  private static final long WEIGHT_MEMORY_NS = 60_000_000_000L;

  /** An idle partition still weighs this fraction of the mean, since it holds data. */
  private static final double MIN_WEIGHT_FRACTION = 0.1;

  private final ArrayDeque<long[]> samples = new ArrayDeque<>();
  private List<Integer> weights;
  private long nextSampleNs;
  private long weightExpiryNs;

  /** Continues with the previous coordinator's {@code weights}. */
  LoadMonitor(List<Integer> weights, long nowNs) {
    this.weights = weights;
    weightExpiryNs = nowNs + WEIGHT_MEMORY_NS;
  }

  /** Returns each partition's weight, or an empty list if primaries are balanced by count. */
  List<Integer> getWeights() {
    return weights;
  }

  /**
   * Takes a sample if one is due, and updates the weights.
   *
   * @param targets the result of the current weights
   * @param shiftedTargets those targets with the primaries that relieve a saturated or slow owner
   * @param planner returns the targets that a list of weights would lead to
   */
  void updateWeights(
      ClusterState state,
      ReportIndex reports,
      List<List<Long>> targets,
      List<List<Long>> shiftedTargets,
      Function<List<Integer>, List<List<Long>>> planner,
      long nowNs) {
    if (nowNs < nextSampleNs || targets.isEmpty()) {
      return;
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    long[] loads = new long[targets.size()];
    boolean isOnTarget = readLoads(state, reports, shiftedTargets, loads);
    long peakPrimaryLoad = computePeakLoad(targets, loads, 0);
    if (peakPrimaryLoad >= HIGH_UPDATES_PER_SECOND / 2) {
      weightExpiryNs = nowNs + WEIGHT_MEMORY_NS;
    } else if (nowNs > weightExpiryNs) {
      weights = List.of();
    }
    if (!isOnTarget || peakPrimaryLoad < HIGH_UPDATES_PER_SECOND) {
      samples.clear();
      return;
    }
    samples.addLast(loads);
    if (samples.size() == SAMPLE_COUNT) {
      List<Integer> newWeights = computeWeights(loads.length);
      if (isImprovement(targets, planner.apply(newWeights))) {
        weights = newWeights;
        samples.clear();
      } else {
        samples.removeFirst();
      }
    }
  }

  /** Fills {@code loads}, and returns whether every primary is its target's and has reported. */
  private static boolean readLoads(
      ClusterState state, ReportIndex reports, List<List<Long>> targets, long[] loads) {
    boolean isOnTarget = true;
    for (int partitionId = 0; partitionId < loads.length; partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      ReplicaSet active = assignment.active();
      long load = reports.getUpdatesPerSecond(partitionId, assignment);
      loads[partitionId] = Math.max(0, load);
      isOnTarget &=
          active != null
              && load >= 0
              && active.primary().nodeId() == targets.get(partitionId).getFirst();
    }
    return isOnTarget;
  }

  private List<Integer> computeWeights(int partitionCount) {
    double[] means = new double[partitionCount];
    for (long[] loads : samples) {
      for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
        means[partitionId] += (double) loads[partitionId] / SAMPLE_COUNT;
      }
    }
    double minWeight = MIN_WEIGHT_FRACTION * Arrays.stream(means).sum() / partitionCount;
    return Arrays.stream(means)
        .mapToObj(mean -> (int) Math.ceil(Math.max(mean, minWeight)))
        .toList();
  }

  private boolean isImprovement(List<List<Long>> targets, List<List<Long>> newTargets) {
    double factor = LoadBalancer.BACKUP_LOAD_FACTOR;
    return samples.stream()
        .allMatch(loads ->
            computePeakLoad(newTargets, loads, factor)
                <= MAX_PEAK_LOAD_RATIO * computePeakLoad(targets, loads, factor));
  }

  /** Returns the load of the busiest owner in {@code targets}. */
  private static long computePeakLoad(List<List<Long>> targets, long[] loads, double backupFactor) {
    Long2LongHashMap ownerLoads = new Long2LongHashMap(-1);
    long peakLoad = 0;
    for (int partitionId = 0; partitionId < loads.length; partitionId++) {
      List<Long> nodeIds = targets.get(partitionId);
      for (int i = 0; i < nodeIds.size(); i++) {
        long nodeId = nodeIds.get(i);
        long load = (long) (loads[partitionId] * (i == 0 ? 1 : backupFactor));
        long ownerLoad = ownerLoads.getOrDefault(nodeId, 0) + load;
        ownerLoads.put(nodeId, ownerLoad);
        peakLoad = Math.max(peakLoad, ownerLoad);
      }
    }
    return peakLoad;
  }
}
