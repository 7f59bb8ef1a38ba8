package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Relieves saturated owners by making their backups the primaries. No data moves, because a
 * saturated owner has no time to send snapshots. A successor that saturates in turn passes
 * partitions on to its own backups. See journal/decisions/saturation.md.
 *
 * <p>Partitions leave in quick steps while the saturation lasts, and return in slow ones while
 * their owner's load is light. Only a lightly loaded member receives one. Nothing moves unless at
 * least half of the owners have been light lately: otherwise the cause is common to them.
 */
final class PrimaryShifter {
  private static final long SHIFT_INTERVAL_NS = 250_000_000;
  private static final long RETURN_INTERVAL_NS = 2_000_000_000;

  /** One step moves one in this many of an owner's partitions. */
  private static final int PARTITIONS_PER_SHIFT = 8;

  /** A partition that takes this share of its agent's time would saturate its successor too. */
  private static final int MIN_DOMINANT_PERMILLE = 250;

  private static final long NO_NODE = 0;

  /** A backup that is the primary in place of {@code ownerNodeId}. */
  private record Shift(long ownerNodeId, long primaryNodeId) {
    /** An owner on a slow host is not first in its target, but will be again. */
    boolean appliesTo(List<Long> target, LongPredicate isHealthy) {
      return target.containsAll(List.of(ownerNodeId, primaryNodeId))
          && isHealthy.test(primaryNodeId)
          && (target.getFirst() == ownerNodeId || !isHealthy.test(ownerNodeId));
    }
  }

  private record Candidate(int partitionId, ReplicaSet active, long servicePermille) {}

  private final Map<Integer, Shift> shifts = new TreeMap<>();
  private final Map<Long, SaturationBackoff> backoffs = new HashMap<>();
  private final Map<Long, Long> nextReturnTimesNs = new HashMap<>();

  private List<List<Long>> targets = List.of();
  private long nextStepNs;

  /** Returns {@code target} with {@code nodeId} in front. */
  static List<Long> withPrimary(List<Long> target, long nodeId) {
    if (target.getFirst() == nodeId) {
      return target;
    }
    List<Long> reordered = new ArrayList<>(target);
    Collections.swap(reordered, 0, target.indexOf(nodeId));
    return reordered;
  }

  /**
   * Takes a step if one is due, and returns {@code newTargets} with the shifts applied.
   *
   * @param newTargets each partition's node ids, the primary first
   * @param isHealthy whether a node id of those targets may be a primary
   */
  List<List<Long>> shiftPrimaries(
      ClusterState state,
      ReportIndex reports,
      List<List<Long>> newTargets,
      LongPredicate isHealthy,
      long nowNs) {
    targets = newTargets;
    shifts
        .entrySet()
        .removeIf(entry ->
            targets.isEmpty()
                || !entry.getValue().appliesTo(targets.get(entry.getKey()), isHealthy));

    deferHandoffs(state, isHealthy, nowNs);
    if (nowNs >= nextStepNs) {
      updateShifts(state, reports, isHealthy, nowNs);
    }
    return IntStream.range(0, targets.size())
        .mapToObj(id -> withPrimary(targets.get(id), getPrimaryNodeId(id)))
        .toList();
  }

  /** New targets even out the counts, and so would refill an owner that was just relieved. */
  private void deferHandoffs(ClusterState state, LongPredicate isHealthy, long nowNs) {
    for (int partitionId = 0; partitionId < targets.size(); partitionId++) {
      List<Long> target = targets.get(partitionId);
      ReplicaSet newest = state.assignments().get(partitionId).getNewest();
      if (newest != null
          && hasBackoff(target.getFirst(), nowNs)
          && !hasBackoff(newest.primary().nodeId(), nowNs)) {
        Shift shift = new Shift(target.getFirst(), newest.primary().nodeId());
        if (shift.primaryNodeId() != shift.ownerNodeId()
            && shift.appliesTo(target, isHealthy)
            && !shifts.containsKey(partitionId)) {
          shifts.put(partitionId, shift);
        }
      }
    }
  }

  private void updateShifts(
      ClusterState state, ReportIndex reports, LongPredicate isHealthy, long nowNs) {
    backoffs.values().removeIf(backoff -> backoff.isExpired(nowNs));
    nextReturnTimesNs.values().removeIf(timeNs -> timeNs <= nowNs);
    Map<Long, List<Candidate>> candidatesByOwner = findCandidates(state, reports);
    for (long nodeId : candidatesByOwner.keySet()) {
      backoffs.computeIfAbsent(nodeId, _ -> new SaturationBackoff()).recordSaturation(nowNs);
      nextStepNs = nowNs + SHIFT_INTERVAL_NS;
    }
    if (candidatesByOwner.isEmpty() && shifts.isEmpty()) {
      return;
    }

    if (isClusterOverloaded(state, reports, nowNs)) {
      // A saturated successor relieves nobody, so equal shares are the best placement again.
      shifts.values().removeIf(shift -> hasBackoff(shift.primaryNodeId(), nowNs));
      return;
    }
    LongPredicate isEligible = isHealthy.and(nodeId -> !hasBackoff(nodeId, nowNs));
    candidatesByOwner.values().forEach(owned -> relieveOwner(owned, state, reports, isEligible));
    shifts
        .entrySet()
        .removeIf(entry ->
            startReturn(
                entry.getKey(), entry.getValue().ownerNodeId(), state, reports, isEligible, nowNs));
  }

  private boolean isClusterOverloaded(ClusterState state, ReportIndex reports, long nowNs) {
    Set<Long> ownerNodeIds = new HashSet<>();
    Set<Long> lightNodeIds = new HashSet<>();
    for (int partitionId = 0; partitionId < targets.size(); partitionId++) {
      ownerNodeIds.addAll(targets.get(partitionId));
      ReplicaSet active = state.assignments().get(partitionId).active();
      if (active != null) {
        lightNodeIds.addAll(
            findSuccessors(partitionId, active, reports, id -> !hasBackoff(id, nowNs)));
      }
    }
    return 2 * lightNodeIds.size() < ownerNodeIds.size();
  }

  /** Returns the node id of the primary that {@code partitionId} should have now. */
  private long getPrimaryNodeId(int partitionId) {
    Shift shift = shifts.get(partitionId);
    return shift == null ? targets.get(partitionId).getFirst() : shift.primaryNodeId();
  }

  /** Returns, for each saturated owner, the partitions that are not leaving it already. */
  private Map<Long, List<Candidate>> findCandidates(ClusterState state, ReportIndex reports) {
    Map<Long, List<Candidate>> candidatesByOwner = new TreeMap<>();
    for (int partitionId = 0; partitionId < targets.size(); partitionId++) {
      ReplicaSet active = state.assignments().get(partitionId).active();
      TimedReport report = active == null ? null : reports.findSaturation(partitionId, active);
      if (active == null || report == null) {
        continue;
      }
      long nodeId = active.primary().nodeId();
      List<Candidate> owned = candidatesByOwner.computeIfAbsent(nodeId, _ -> new ArrayList<>());
      if (getPrimaryNodeId(partitionId) == nodeId) {
        owned.add(new Candidate(partitionId, active, report.report().value()));
      }
    }
    return candidatesByOwner;
  }

  /** The most expensive partition goes last, because it is the likeliest to move the problem. */
  private void relieveOwner(
      List<Candidate> owned, ClusterState state, ReportIndex reports, LongPredicate isEligible) {
    owned.sort(Comparator.comparingLong(Candidate::servicePermille).reversed());
    if (owned.size() > 1
        || (owned.size() == 1 && owned.getFirst().servicePermille() >= MIN_DOMINANT_PERMILLE)) {
      owned.removeFirst();
    }
    int remainingCount = Math.ceilDiv(owned.size(), PARTITIONS_PER_SHIFT);
    for (int i = 0; i < owned.size() && remainingCount > 0; i++) {
      int partitionId = owned.get(i).partitionId();
      long ownerNodeId = targets.get(partitionId).getFirst();
      long successor =
          findSuccessors(partitionId, owned.get(i).active(), reports, isEligible).stream()
              .min(Comparator.comparingLong(nodeId -> estimateLoad(nodeId, state, reports)))
              .orElse(NO_NODE);
      if (successor == ownerNodeId) {
        shifts.remove(partitionId);
      } else if (successor != NO_NODE) {
        shifts.put(partitionId, new Shift(ownerNodeId, successor));
      }
      remainingCount -= successor == NO_NODE ? 0 : 1;
    }
  }

  /**
   * Returns whether a shifted partition goes back to {@code nodeId} now, and if so delays the next
   * one.
   */
  private boolean startReturn(
      int partitionId,
      long nodeId,
      ClusterState state,
      ReportIndex reports,
      LongPredicate isEligible,
      long nowNs) {
    ReplicaSet active = state.assignments().get(partitionId).active();
    return active != null
        && findSuccessors(partitionId, active, reports, isEligible).contains(nodeId)
        && nextReturnTimesNs.putIfAbsent(nodeId, nowNs + RETURN_INTERVAL_NS) == null;
  }

  /** Returns the node ids of the backups that can take the primary role of a partition. */
  private List<Long> findSuccessors(
      int partitionId, ReplicaSet active, ReportIndex reports, LongPredicate isEligible) {
    return active.backups().stream()
        .filter(backup -> reports.isLight(partitionId, active, backup))
        .map(ReplicaId::nodeId)
        .filter(nodeId -> targets.get(partitionId).contains(nodeId) && isEligible.test(nodeId))
        .toList();
  }

  /**
   * Returns the updates per second of the partitions that {@code nodeId} should be the primary of.
   * Each counts at least 1, since a saturated primary may have executed none.
   */
  private long estimateLoad(long nodeId, ClusterState state, ReportIndex reports) {
    return IntStream.range(0, targets.size())
        .filter(partitionId -> getPrimaryNodeId(partitionId) == nodeId)
        .mapToLong(id -> Math.max(1, reports.getUpdatesPerSecond(id, state.assignments().get(id))))
        .sum();
  }

  boolean hasBackoff(long nodeId, long nowNs) {
    SaturationBackoff backoff = backoffs.get(nodeId);
    return backoff != null && backoff.isActive(nowNs);
  }
}
