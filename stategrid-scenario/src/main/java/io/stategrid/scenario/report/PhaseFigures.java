package io.stategrid.scenario.report;

import static io.stategrid.scenario.report.Measurements.getPercentileUs;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.stategrid.scenario.history.UpdateKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Computes the report's {@code phases} and {@code minutes}. */
final class PhaseFigures {
  private PhaseFigures() {}

  /** Returns the figures by their names in {@code report.json}. A percentile may be infinite. */
  static Map<String, Object> compute(Timeline timeline, int phaseIndex, RunMetrics metrics) {
    Measurements total = new Measurements();
    Measurements nextPhase = new Measurements();
    List<Measurements> phaseIntervals = new ArrayList<>();
    double worstSecondLocalShare = 1;
    List<Timeline.Interval> intervals = timeline.computeIntervals();
    for (int i = 0; i < intervals.size(); i++) {
      Measurements interval = metrics.getInterval(i);
      if (intervals.get(i).phaseIndex() == phaseIndex + 1) {
        nextPhase.add(interval);
      } else if (intervals.get(i).phaseIndex() == phaseIndex) {
        total.add(interval);
        phaseIntervals.add(interval);
        if (interval.getReadCount() > 0) {
          worstSecondLocalShare =
              Math.min(worstSecondLocalShare, interval.getReadShare(Count.LOCAL_READS));
        }
      }
    }
    for (Latency late :
        List.of(Latency.LATE_READ, Latency.LATE_MARK, Latency.LATE_FILL, Latency.LATE_RESERVE)) {
      total.getHistogram(late).reset();
      total.getHistogram(late).add(nextPhase.getHistogram(late));
    }

    Timeline.Phase phase = timeline.phases().get(phaseIndex);
    double seconds = (double) Math.max(1, phase.durationNs()) / Timeline.SECOND_NS;
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("warmup", phase.isWarmup());
    figures.put("duration_s", seconds);
    putRate(figures, "updates_offered", total.getCount(Count.OFFERED_UPDATES), seconds);
    putRate(figures, "updates_acknowledged", total.getCount(Count.ACKNOWLEDGED_UPDATES), seconds);
    putRate(figures, "updates_failed", total.getCount(Count.FAILED_UPDATES), seconds);
    putRate(figures, "updates_dropped", total.getCount(Count.DROPPED_UPDATES), seconds);
    putRate(figures, "submissions_refused", total.getCount(Count.REFUSED_SUBMISSIONS), seconds);
    putRate(figures, "reads_offered", total.getCount(Count.OFFERED_READS), seconds);
    putRate(figures, "reads_completed", total.getCompletedReadCount(), seconds);
    figures.put("local_read_share", total.getReadShare(Count.LOCAL_READS));
    figures.put("forwarded_read_share", total.getReadShare(Count.FORWARDED_READS));
    figures.put("refused_read_share", total.getReadShare(Count.REFUSED_READS));
    figures.put(
        "worst_second_local_read_share", total.getReadCount() == 0 ? 0.0 : worstSecondLocalShare);
    figures.put(
        "worst_process_local_read_share", metrics.getWorstProcessLocalReadShare(phaseIndex));
    putPercentiles(figures, "read", total.getReadHistogram());
    putPercentiles(figures, "update", total.getUpdateHistogram());
    putP99(figures, "hot_key_update", total.getHistogram(Latency.HOT_KEY_UPDATE));
    putP99(figures, "hot_key_neighbour_update", total.getHistogram(Latency.NEIGHBOUR_UPDATE));
    putP99(figures, "other_update", total.getHistogram(Latency.OTHER_UPDATE));
    putP99(figures, "release_delay", total.getHistogram(Latency.RELEASE_DELAY));
    putP99(figures, "generator_lag", total.getHistogram(Latency.GENERATOR_LAG));
    for (UpdateKind kind : UpdateKind.values()) {
      putUpdateKind(figures, kind, total);
    }
    putPercentiles(figures, "blocking_update", total.getHistogram(Latency.BLOCKING_UPDATE));
    putRate(figures, "orders", total.getCount(Count.ORDERS), seconds);
    figures.put("order_local_share", divideCounts(total, Count.LOCAL_ORDERS, Count.ORDERS));
    figures.put("order_accepted_share", divideCounts(total, Count.ACCEPTED_ORDERS, Count.ORDERS));
    putPercentiles(figures, "order", total.getHistogram(Latency.ORDER));
    figures.put("stale_reads_by_reason", total.getStaleReadsByReason());
    putResources(figures, total, phaseIntervals, seconds);
    putCosts(figures, total, seconds);
    figures.put("owner_cpu_cores", divideCounts(total, Count.OWNER_CPU_NS, Count.OWNER_ELAPSED_NS));
    figures.put(
        "non_owner_cpu_cores",
        divideCounts(total, Count.NON_OWNER_CPU_NS, Count.NON_OWNER_ELAPSED_NS));
    putRate(figures, "agent_allocated_bytes", total.getCount(Count.AGENT_ALLOCATED_BYTES), seconds);
    figures.put(
        "agent_allocated_bytes_per_update",
        divideCounts(total, Count.AGENT_ALLOCATED_BYTES, Count.ACKNOWLEDGED_UPDATES));
    return figures;
  }

  /** Returns the report's {@code minutes}: the figures of the calls that ended in each minute. */
  static List<Map<String, Object>> computeMinutes(Timeline timeline, RunMetrics metrics) {
    List<Timeline.Interval> intervals = timeline.computeIntervals();
    Map<Long, List<Integer>> indexesByMinute =
        IntStream.range(0, intervals.size() - 1)
            .boxed()
            .collect(
                groupingBy(i -> timeline.getMinuteIndex(intervals.get(i)), TreeMap::new, toList()));
    List<Map<String, Object>> minutes = new ArrayList<>();
    indexesByMinute.forEach((minute, indexes) -> {
      List<Measurements> parts = indexes.stream().map(metrics::getInterval).toList();
      Measurements total = new Measurements();
      parts.forEach(total::add);
      double seconds =
          indexes.stream().mapToDouble(i -> intervals.get(i).getDurationSeconds()).sum();
      Map<String, Object> figures = new LinkedHashMap<>();
      figures.put("minute", minute + 1);
      putRate(figures, "updates_acknowledged", total.getCount(Count.ACKNOWLEDGED_UPDATES), seconds);
      figures.put("local_read_share", total.getReadShare(Count.LOCAL_READS));
      putP99(figures, "read", total.getReadHistogram());
      putPercentiles(figures, "update", total.getUpdateHistogram());
      putResources(figures, total, parts, seconds);
      minutes.add(figures);
    });
    return minutes;
  }

  /** The latencies are those of the acknowledged updates, so that they stay finite in overload. */
  private static void putUpdateKind(
      Map<String, Object> figures, UpdateKind kind, Measurements total) {
    Histogram values =
        total.combineHistograms(
            Latency.getForUpdate(kind, false), Latency.getForUpdate(kind, true));
    long endedCount = values.getTotalCount();
    values.recordValueWithCount(
        Measurements.INFINITE_NS, -values.getCountAtValue(Measurements.INFINITE_NS));
    String name = kind.name().toLowerCase(Locale.ROOT) + "_acknowledged";
    figures.put(name + "_share", (double) values.getTotalCount() / Math.max(1, endedCount));
    figures.put(name + "_p50_us", getPercentileUs(values, 50));
    putP99(figures, name, values);
  }

  private static void putResources(
      Map<String, Object> figures,
      Measurements total,
      List<Measurements> intervals,
      double seconds) {
    figures.put("cpu_cores", Math.round(total.getCount(Count.CPU_NS) / seconds / 1e7) / 100.0);
    figures.put("primary_changes", total.getCount(Count.PRIMARY_CHANGES));
    figures.put("failovers", total.getCount(Count.FAILOVERS));
    figures.put("peak_resident_mib", findPeakMib(intervals, Count.RESIDENT_BYTES));
    figures.put("peak_disk_mib", findPeakMib(intervals, Count.DISK_BYTES));
  }

  private static void putCosts(Map<String, Object> figures, Measurements total, double seconds) {
    Map<String, Double> coresByRole = new LinkedHashMap<>();
    for (ThreadRole role : ThreadRole.values()) {
      coresByRole.put(role.getLabel(), Math.round(total.getCpuTimeNs(role) / seconds / 1e6) / 1e3);
    }
    figures.put("cpu_cores_by_role", coresByRole);
    figures.put("read_cpu_ns", divideCounts(total, Count.READ_CPU_NS, Count.CPU_TIMED_READS));
    figures.put(
        "read_generator_cpu_ns",
        divideCounts(total, Count.READ_GENERATOR_CPU_NS, Count.CPU_TIMED_READS));
    figures.put(
        "update_cpu_ns",
        sumPerUpdate(
            total, Count.OWNER_CPU_NS, Count.NON_OWNER_CPU_NS, Count.UPDATE_CALLER_CPU_NS));
    figures.put("update_caller_cpu_ns", sumPerUpdate(total, Count.UPDATE_CALLER_CPU_NS));
    figures.put(
        "allocated_bytes_per_update",
        sumPerUpdate(total, Count.AGENT_ALLOCATED_BYTES, Count.APPLICATION_ALLOCATED_BYTES));
    figures.put(
        "no_role_cpu_cores", divideCounts(total, Count.NO_ROLE_CPU_NS, Count.NO_ROLE_ELAPSED_NS));
  }

  private static long sumPerUpdate(Measurements total, Count... counts) {
    return Math.round(
        Arrays.stream(counts)
            .mapToDouble(count -> divideCounts(total, count, Count.ACKNOWLEDGED_UPDATES))
            .sum());
  }

  private static long findPeakMib(List<Measurements> intervals, Count gauge) {
    return intervals.stream().mapToLong(interval -> interval.getCount(gauge)).max().orElse(0) >> 20;
  }

  /** Returns a ratio with four decimals, or 0 if the denominator is 0. */
  private static double divideCounts(Measurements total, Count numerator, Count denominator) {
    long divisor = total.getCount(denominator);
    return divisor == 0 ? 0 : Math.round(1e4 * total.getCount(numerator) / divisor) / 1e4;
  }

  private static void putRate(
      Map<String, Object> figures, String name, long count, double seconds) {
    figures.put(name + "_per_second", Math.round(count / seconds));
  }

  private static void putPercentiles(Map<String, Object> figures, String name, Histogram values) {
    figures.put(name + "_p50_us", getPercentileUs(values, 50));
    putP99(figures, name, values);
    figures.put(name + "_p999_us", getPercentileUs(values, 99.9));
  }

  private static void putP99(Map<String, Object> figures, String name, Histogram values) {
    figures.put(name + "_p99_us", getPercentileUs(values, 99));
  }
}
