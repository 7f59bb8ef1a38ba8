package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import io.stategrid.internal.cluster.OwnerLayout.Link;
import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Keeps the target placement, and recomputes it only when its {@link OwnerLayout} changes. Targets
 * thus outlast a failover: an owner that was only paused gets its own partitions back.
 */
final class PlacementTracker {
  private static final long MIN_CUT_DURATION_NS = 1_000_000_000;
  private static final long CUT_LINK_MEMORY_NS = 60_000_000_000L;

  private final int ownersPerHost;
  private final PartitionWeights weights;

  private final PrimaryShifter shifter = new PrimaryShifter();
  private final Map<Link, Long> cutLinkExpiriesNs = new HashMap<>();

  private OwnerLayout layout = new OwnerLayout(List.of(), Set.of());
  private List<List<Long>> targets = List.of();
  private List<List<Long>> balancedTargets = List.of();
  private long layoutChangeNs;

  PlacementTracker(int ownersPerHost, PartitionWeights weights) {
    this.weights = weights;
    this.ownersPerHost = ownersPerHost;
  }

  /**
   * Returns the result of {@link TargetPlanner#planTargets}, with the primaries moved off saturated
   * owners and slow hosts.
   */
  List<List<Long>> getTargets() {
    return targets;
  }

  /** Returns whether {@code member} is on a slow host, or was recently saturated. */
  boolean isAvoided(Member member, FailureDetector detector) {
    return detector.isSlow(member.memberId())
        || shifter.hasBackoff(member.nodeId(), detector.getTimeNs());
  }

  int getHostCount() {
    return layout.ownersByHost().size();
  }

  /**
   * Returns whether the layout is old enough that members starting or leaving together are in it.
   */
  boolean isSettled(long nowNs) {
    return nowNs - layoutChangeNs >= VoterPlanner.LEAVE_GRACE_NS;
  }

  /** Forces the next update to compute the targets from where the replicas are then. */
  void discardTargets() {
    layout = new OwnerLayout(List.of(), Set.of());
    balancedTargets = List.of();
    targets = List.of();
  }

  void updateTargets(
      ClusterState state, List<Voter> voters, FailureDetector detector, ReportIndex reports) {
    long nowNs = detector.getTimeNs();
    List<List<Long>> owners = OwnerLayout.chooseOwners(state, voters, detector, ownersPerHost);
    detectCutLinks(state, detector, reports);

    cutLinkExpiriesNs.values().removeIf(expiryNs -> expiryNs < nowNs);
    OwnerLayout newLayout = new OwnerLayout(owners, Set.copyOf(cutLinkExpiriesNs.keySet()));
    if (!newLayout.equals(layout)) {
      layout = newLayout;
      layoutChangeNs = nowNs;
      balancedTargets = TargetPlanner.planTargets(state, layout, weights);
    }
    LongPredicate isHealthy =
        nodeId -> !detector.isSlow(state.getMemberByNodeId(nodeId).memberId());
    targets =
        shifter.shiftPrimaries(
            state, reports, avoidSlowPrimaries(state, isHealthy), isHealthy, nowNs);
  }

  /**
   * Puts a replica on a healthy host in front of each target. No data moves for that. A slow
   * owner's partitions are divided between its backups, because the load of a single one would
   * double.
   */
  private List<List<Long>> avoidSlowPrimaries(ClusterState state, LongPredicate isHealthy) {
    List<List<Long>> healthyTargets = new ArrayList<>(balancedTargets);
    Map<Long, Integer> extraCounts = new HashMap<>();
    for (int partitionId = 0; partitionId < healthyTargets.size(); partitionId++) {
      List<Long> target = healthyTargets.get(partitionId);
      if (isHealthy.test(target.getFirst())) {
        continue;
      }
      ReplicaSet newest = state.assignments().get(partitionId).getNewest();
      long successor =
          target.stream()
              .filter(isHealthy::test)
              .min(
                  Comparator.comparing(
                          (Long id) -> newest == null || newest.primary().nodeId() != id)
                      .thenComparing(id -> extraCounts.getOrDefault(id, 0)))
              .orElse(target.getFirst());
      extraCounts.merge(successor, 1, Integer::sum);
      healthyTargets.set(partitionId, PrimaryShifter.withPrimary(target, successor));
    }
    return healthyTargets;
  }

  private void detectCutLinks(ClusterState state, FailureDetector detector, ReportIndex reports) {
    long nowNs = detector.getTimeNs();
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      ReplicaSet active = assignment.active();
      for (ReplicaId learner : assignment.learners()) {
        TimedReport report =
            active == null ? null : reports.findUnreachable(partitionId, active, learner);
        if (active != null
            && report != null
            && nowNs - report.firstSeenNs() >= MIN_CUT_DURATION_NS
            && detector.getContactDurationNs(learner.memberId()) >= MIN_CUT_DURATION_NS) {
          cutLinkExpiriesNs.put(
              Link.between(active.primary().nodeId(), learner.nodeId()),
              nowNs + CUT_LINK_MEMORY_NS);
        }
      }
    }
  }
}
