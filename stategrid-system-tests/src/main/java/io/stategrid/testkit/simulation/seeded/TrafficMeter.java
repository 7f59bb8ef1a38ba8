package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.TrafficMetric;
import java.util.HashMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Splits the processes' traffic by phase, for the mean process, the busiest and the coordinator.
 */
final class TrafficMeter {
  private record Source(SimulatedProcess process, TrafficMetric metric) {}

  private final SimulatedCluster cluster;
  private final Map<Source, Long> previousTotals = new HashMap<>();
  private final SortedMap<String, Long> counters = new TreeMap<>();
  private long phaseStartNs;

  TrafficMeter(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Attributes the traffic since the previous call to {@code phase}. */
  void endPhase(String phase) {
    long nowNs = cluster.getScheduler().getNowNs();
    counters.put("traffic." + phase + ".duration_ms", (nowNs - phaseStartNs) / MILLISECOND_NS);
    phaseStartNs = nowNs;
    for (TrafficMetric metric : TrafficMetric.values()) {
      String prefix = "traffic." + phase + "." + metric.name().toLowerCase(Locale.ROOT);
      LongSummaryStatistics statistics = new LongSummaryStatistics();
      for (SimulatedProcess process : cluster.getProcesses()) {
        Source source = new Source(process, metric);
        long count = process.getTraffic(metric) - previousTotals.getOrDefault(source, 0L);
        previousTotals.put(source, process.getTraffic(metric));
        statistics.accept(count);
        if (isCoordinator(process)) {
          counters.put(prefix + ".coordinator", count);
        }
      }
      counters.put(prefix + ".mean", Math.round(statistics.getAverage()));
      counters.put(prefix + ".max", statistics.getMax());
    }
  }

  SortedMap<String, Long> getCounters() {
    return counters;
  }

  private static boolean isCoordinator(SimulatedProcess process) {
    return process.isRunning()
        && process.getClusterStatus().coordinatorMemberId() == process.getNode().getMemberId();
  }
}
