package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import io.stategrid.internal.cluster.OwnerLayout.Link;
import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the target placement, and recomputes it only when its {@link OwnerLayout} changes. Targets
 * thus outlast a failover: an owner that was only paused gets its own partitions back.
 */
final class PlacementTracker {
  private static final long MIN_CUT_DURATION_NS = 1_000_000_000;
  private static final long CUT_LINK_MEMORY_NS = 60_000_000_000L;

  private final int ownersPerHost;
  private final SlowHosts slowHosts = new SlowHosts();
  private final Map<Link, Long> cutLinkExpiriesNs = new HashMap<>();
  private final LoadMonitor loadMonitor;
  private OwnerLayout layout = new OwnerLayout(List.of(), Set.of(), List.of());
  private List<List<Long>> targets = List.of();
  private List<List<Long>> balancedTargets = List.of();
  private long layoutChangeNs;

  PlacementTracker(int ownersPerHost, LoadMonitor loadMonitor) {
    this.loadMonitor = loadMonitor;
    this.ownersPerHost = ownersPerHost;
  }

  /** Returns the result of {@link TargetPlanner#planTargets}, with no primary on a slow host. */
  List<List<Long>> getTargets() {
    return targets;
  }

  List<Integer> getPartitionWeights() {
    return layout.partitionWeights();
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
    layout = new OwnerLayout(List.of(), Set.of(), List.of());
    balancedTargets = List.of();
    targets = List.of();
  }

  void updateTargets(
      ClusterState state, List<Voter> voters, FailureDetector detector, ReportIndex reports) {
    long nowNs = detector.getTimeNs();
    List<List<Long>> owners = OwnerLayout.chooseOwners(state, voters, detector, ownersPerHost);
    detectCutLinks(state, detector, reports);
    loadMonitor.updateWeights(
        state,
        reports,
        layout.ownersByHost().equals(owners) ? targets : List.of(),
        weights -> TargetPlanner.planTargets(state, layout.withWeights(weights)),
        nowNs);
    cutLinkExpiriesNs.values().removeIf(expiryNs -> expiryNs < nowNs);
    OwnerLayout newLayout =
        new OwnerLayout(owners, Set.copyOf(cutLinkExpiriesNs.keySet()), loadMonitor.getWeights());
    if (!newLayout.equals(layout)) {
      layout = newLayout;
      layoutChangeNs = nowNs;
      balancedTargets = TargetPlanner.planTargets(state, layout);
    }
    slowHosts.update(detector.getFreshHeartbeats(), getHostCount(), nowNs);
    targets =
        slowHosts.isEmpty()
            ? balancedTargets
            : balancedTargets.stream().map(target -> avoidSlowPrimary(state, target)).toList();
  }

  /** Puts the first replica on a healthy host in front. No data moves for that. */
  private List<Long> avoidSlowPrimary(ClusterState state, List<Long> target) {
    for (int index = 0; index < target.size(); index++) {
      if (!slowHosts.isAvoided(state.getMemberByNodeId(target.get(index)).hostName())) {
        List<Long> reordered = new ArrayList<>(target);
        Collections.swap(reordered, 0, index);
        return reordered;
      }
    }
    return target;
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
