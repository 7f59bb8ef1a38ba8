package io.stategrid.scenario.report;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** Computes one entry of the report's {@code faults}. */
final class FaultFigures {
  /** How long after a fault's end an outage still counts for it, unless another fault starts. */
  private static final long RECOVERY_WINDOW_NS = 5 * Timeline.SECOND_NS;

  /** Faults that start within this time of each other are simultaneous. */
  private static final long SIMULTANEOUS_NS = 50_000_000;

  private FaultFigures() {}

  /**
   * Returns the figures by their names in {@code report.json}. A time may be infinite, and a figure
   * without samples is NaN.
   */
  static Map<String, Object> compute(
      RunDescription run, FaultOccurrence fault, RunMetrics metrics) {
    long nextStartNs =
        run.faults().stream()
            .mapToLong(FaultOccurrence::startNs)
            .filter(startNs -> startNs > fault.startNs() + SIMULTANEOUS_NS)
            .min()
            .orElse(Long.MAX_VALUE);
    long windowEndNs = Math.clamp(nextStartNs, fault.endNs(), fault.endNs() + RECOVERY_WINDOW_NS);
    long unwritableNs = 0;
    long unreadableNs = 0;
    List<FaultOccurrence> localFaults = listLocalFaults(run, metrics);
    boolean isLocal = localFaults.contains(fault);
    for (Outage outage : metrics.getOutages()) {
      if (outage.endNs() > fault.startNs()
          && outage.startNs() < windowEndNs
          && !belongsToNextFault(outage, fault, nextStartNs)
          && !(isLocal && fault.hitProcessIndexes().contains(outage.processIndex()))
          && !isOfHitProcess(outage, localFaults)) {
        long durationNs = outage.endNs() - Math.max(outage.startNs(), fault.startNs());
        if (outage.isUpdate()) {
          unwritableNs = Math.max(unwritableNs, durationNs);
        } else {
          unreadableNs = Math.max(unreadableNs, durationNs);
        }
      }
    }
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("action", fault.action());
    figures.put("target", fault.target());
    figures.put("scope", fault.scope());
    figures.put("at_ms", toMilliseconds(fault.startNs() - run.timeline().startNs()));
    figures.put("duration_ms", toMilliseconds(fault.endNs() - fault.startNs()));
    figures.put("processes", fault.hitProcessIndexes());
    figures.put("unwritable_ms", toMilliseconds(unwritableNs));
    figures.put("unreadable_ms", toMilliseconds(unreadableNs));
    figures.put(
        "backups_restored_ms",
        fault.backupsRestoredNs() == FaultOccurrence.NEVER
            ? Double.POSITIVE_INFINITY
            : toMilliseconds(Math.max(0, fault.backupsRestoredNs() - fault.startNs())));
    figures.put("rejoin_ms", computeRejoinMs(fault, metrics));
    Measurements others = metrics.getUnaffected().sumForFault(fault, run.timeline());
    Histogram updates = others.getUpdateHistogram();
    figures.put(
        "others_local_read_share",
        others.getReadCount() == 0 ? Double.NaN : others.getReadShare(Count.LOCAL_READS));
    figures.put(
        "others_update_p99_us",
        updates.getTotalCount() == 0 ? Double.NaN : Measurements.getPercentileUs(updates, 99));
    return figures;
  }

  /** Returns the longest outage after the warm-up, whatever its cause. */
  static Optional<Outage> findLongestOutage(
      RunDescription run, RunMetrics metrics, boolean isUpdate) {
    int warmupCount =
        (int) run.timeline().phases().stream().takeWhile(Timeline.Phase::isWarmup).count();
    long measuredFromNs = run.timeline().getPhaseStartNs(warmupCount);
    List<FaultOccurrence> localFaults = listLocalFaults(run, metrics);
    return metrics.getOutages().stream()
        .filter(outage -> outage.isUpdate() == isUpdate && outage.endNs() > measuredFromNs)
        .filter(outage -> !isOfHitProcess(outage, localFaults))
        .max(Comparator.comparingLong(Outage::getDurationNs));
  }

  static double findLongestOutageMs(RunDescription run, RunMetrics metrics, boolean isUpdate) {
    return toMilliseconds(
        findLongestOutage(run, metrics, isUpdate).map(Outage::getDurationNs).orElse(0L));
  }

  /**
   * Returns the faults that explain the outages of the processes that they hit. A degradation of
   * every process explains none, or the run would have no outage even if every call failed.
   */
  private static List<FaultOccurrence> listLocalFaults(RunDescription run, RunMetrics metrics) {
    Set<Integer> callerIndexes =
        metrics.getOutages().stream().map(Outage::processIndex).collect(Collectors.toSet());
    return run.faults().stream()
        .filter(fault ->
            fault.isDisconnecting() || !fault.hitProcessIndexes().containsAll(callerIndexes))
        .toList();
  }

  /** Returns 0 without a restart, and infinity if a restarted process never read locally. */
  private static double computeRejoinMs(FaultOccurrence fault, RunMetrics metrics) {
    if (!fault.hasRestart()) {
      return 0;
    }
    double rejoinMs = 0;
    for (int processIndex : fault.hitProcessIndexes()) {
      double processMs =
          metrics.getFirstLocalReads().stream()
              .filter(read -> read.processIndex() == processIndex && read.timeNs() >= fault.endNs())
              .mapToDouble(read -> toMilliseconds(read.timeNs() - fault.endNs()))
              .min()
              .orElse(Double.POSITIVE_INFINITY);
      rejoinMs = Math.max(rejoinMs, processMs);
    }
    return rejoinMs;
  }

  /** The calls that were in flight when the next fault struck started slightly before it. */
  private static boolean belongsToNextFault(
      Outage outage, FaultOccurrence fault, long nextStartNs) {
    return outage.endNs() > nextStartNs
        && outage.startNs()
            > Math.max(nextStartNs, fault.endNs() + SIMULTANEOUS_NS) - SIMULTANEOUS_NS;
  }

  private static boolean isOfHitProcess(Outage outage, List<FaultOccurrence> faults) {
    return faults.stream()
        .anyMatch(fault ->
            fault.startNs() <= outage.endNs()
                && outage.startNs() <= fault.endNs()
                && fault.hitProcessIndexes().contains(outage.processIndex()));
  }

  private static double toMilliseconds(long durationNs) {
    return Math.round(durationNs / 1e3) / 1e3;
  }
}
