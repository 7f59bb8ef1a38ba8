package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Relieves saturated owners by making their backups the primaries. No data moves, because a
 * saturated owner has no time to send snapshots. A successor that saturates in turn passes
 * partitions on to its own backups. See journal/saturation.md.
 *
 * <p>Partitions leave in quick steps while the saturation lasts, and return in slow ones while
 * their owner's load is light. Only a lightly loaded member receives one, so nothing moves when the
 * whole cluster is overloaded.
 */
final class PrimaryShifter {
  private static final long SHIFT_INTERVAL_NS = 250_000_000;
  private static final int PARTITIONS_PER_SHIFT = 8;

  /** An owner is light right after its relief, which does not show that it can take more. */
  private static final long SUCCESSOR_DELAY_NS = 10_000_000_000L;

  private static final long FIRST_RETURN_DELAY_NS = 30_000_000_000L;
  private static final long RETURN_INTERVAL_NS = 5_000_000_000L;

  /** A partition that takes this share of its agent's time would saturate its successor too. */
  private static final int MIN_DOMINANT_PERMILLE = 250;

  private static final long NO_NODE = 0;

  /** A backup that is the primary in place of {@code ownerNodeId}. */
  private record Shift(long ownerNodeId, long primaryNodeId) {
    boolean appliesTo(List<Long> target) {
      return target.getFirst() == ownerNodeId && target.contains(primaryNodeId);
    }
  }

  private record Candidate(int partitionId, ReplicaSet active, long servicePermille) {}

  private final Map<Integer, Shift> shifts = new TreeMap<>();
  private final Map<Long, Long> saturationTimesNs = new HashMap<>();
  private final Map<Long, Long> returnTimesNs = new HashMap<>();
  private long nextStepNs;

  /**
   * Takes a step if one is due.
   *
   * @param isEligible whether a node id may become a primary
   */
  void updateShifts(
      ClusterState state,
      ReportIndex reports,
      List<List<Long>> targets,
      LongPredicate isEligible,
      long nowNs) {
    shifts
        .entrySet()
        .removeIf(
            entry -> targets.isEmpty() || !entry.getValue().appliesTo(targets.get(entry.getKey())));
    if (nowNs < nextStepNs) {
      return;
    }
    saturationTimesNs.values().removeIf(timeNs -> nowNs - timeNs > SUCCESSOR_DELAY_NS);
    returnTimesNs.values().removeIf(timeNs -> timeNs <= nowNs);
    Map<Long, List<Candidate>> candidatesByOwner = findCandidates(state, reports, targets);
    for (long nodeId : candidatesByOwner.keySet()) {
      saturationTimesNs.put(nodeId, nowNs);
      returnTimesNs.put(nodeId, nowNs + FIRST_RETURN_DELAY_NS);
      nextStepNs = nowNs + SHIFT_INTERVAL_NS;
    }
    candidatesByOwner.values().forEach(owned -> relieveOwner(owned, reports, targets, isEligible));
    shifts.entrySet().removeIf(entry -> startReturn(state, reports, entry, nowNs));
  }

  /** Returns the node id of the primary that {@code partitionId} should have now. */
  long getPrimaryNodeId(int partitionId, List<List<Long>> targets) {
    Shift shift = shifts.get(partitionId);
    return shift == null ? targets.get(partitionId).getFirst() : shift.primaryNodeId();
  }

  /** Returns, for each saturated owner, the partitions that are not leaving it already. */
  private Map<Long, List<Candidate>> findCandidates(
      ClusterState state, ReportIndex reports, List<List<Long>> targets) {
    Map<Long, List<Candidate>> candidatesByOwner = new TreeMap<>();
    for (int partitionId = 0; partitionId < targets.size(); partitionId++) {
      ReplicaSet active = state.assignments().get(partitionId).active();
      TimedReport report = active == null ? null : reports.findSaturation(partitionId, active);
      if (active == null || report == null) {
        continue;
      }
      long nodeId = active.primary().nodeId();
      List<Candidate> owned = candidatesByOwner.computeIfAbsent(nodeId, _ -> new ArrayList<>());
      if (getPrimaryNodeId(partitionId, targets) == nodeId) {
        owned.add(new Candidate(partitionId, active, report.report().value()));
      }
    }
    return candidatesByOwner;
  }

  /** Shifts a few of one owner's partitions, the most expensive first. */
  private void relieveOwner(
      List<Candidate> owned,
      ReportIndex reports,
      List<List<Long>> targets,
      LongPredicate isEligible) {
    owned.sort(Comparator.comparingLong(Candidate::servicePermille).reversed());
    if (!owned.isEmpty() && owned.getFirst().servicePermille() >= MIN_DOMINANT_PERMILLE) {
      owned.removeFirst();
    }
    int remainingCount = Math.ceilDiv(owned.size(), PARTITIONS_PER_SHIFT);
    for (int i = 0; i < owned.size() && remainingCount > 0; i++) {
      Candidate candidate = owned.get(i);
      long ownerNodeId = targets.get(candidate.partitionId()).getFirst();
      long successor = chooseSuccessor(candidate, reports, targets, isEligible);
      if (successor == ownerNodeId) {
        shifts.remove(candidate.partitionId());
      } else if (successor != NO_NODE) {
        shifts.put(candidate.partitionId(), new Shift(ownerNodeId, successor));
      }
      remainingCount -= successor == NO_NODE ? 0 : 1;
    }
  }

  /** Returns the node id of the light backup with the fewest primary roles, or {@link #NO_NODE}. */
  private long chooseSuccessor(
      Candidate candidate,
      ReportIndex reports,
      List<List<Long>> targets,
      LongPredicate isEligible) {
    return candidate.active().backups().stream()
        .filter(backup -> reports.isLight(candidate.partitionId(), candidate.active(), backup))
        .map(ReplicaId::nodeId)
        .filter(targets.get(candidate.partitionId())::contains)
        .filter(nodeId -> !saturationTimesNs.containsKey(nodeId) && isEligible.test(nodeId))
        .min(Comparator.comparingLong(nodeId -> countPrimaries(nodeId, targets)))
        .orElse(NO_NODE);
  }

  private long countPrimaries(long nodeId, List<List<Long>> targets) {
    return IntStream.range(0, targets.size())
        .filter(partitionId -> getPrimaryNodeId(partitionId, targets) == nodeId)
        .count();
  }

  /** Returns whether a shifted partition goes back now, and if so delays its owner's next one. */
  private boolean startReturn(
      ClusterState state, ReportIndex reports, Map.Entry<Integer, Shift> entry, long nowNs) {
    int partitionId = entry.getKey();
    long nodeId = entry.getValue().ownerNodeId();
    ReplicaSet active = state.assignments().get(partitionId).active();
    return active != null
        && active.backups().stream()
            .anyMatch(
                backup -> backup.nodeId() == nodeId && reports.isLight(partitionId, active, backup))
        && returnTimesNs.putIfAbsent(nodeId, nowNs + RETURN_INTERVAL_NS) == null;
  }
}
