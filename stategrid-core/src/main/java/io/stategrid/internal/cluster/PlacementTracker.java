package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import io.stategrid.internal.cluster.OwnerLayout.Link;
import io.stategrid.internal.consensus.Voter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the target placement, and recomputes it only when its {@link OwnerLayout} changes. Targets
 * thus outlast a failover: an owner that was only paused keeps its replicas.
 */
final class PlacementTracker {
  private static final long MIN_CUT_DURATION_NS = 1_000_000_000;
  private static final long CUT_LINK_MEMORY_NS = 60_000_000_000L;

  private final int ownersPerHost;
  private final PartitionWeights weights;

  private final Map<Link, Long> cutLinkExpiriesNs = new HashMap<>();

  private OwnerLayout layout = new OwnerLayout(List.of(), Set.of());
  private List<List<Long>> targets = List.of();
  private long layoutChangeNs;

  PlacementTracker(int ownersPerHost, PartitionWeights weights) {
    this.weights = weights;
    this.ownersPerHost = ownersPerHost;
  }

  /** Returns the result of {@link TargetPlanner#planTargets}. */
  List<List<Long>> getTargets() {
    return targets;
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
      targets = TargetPlanner.planTargets(state, layout, targets, weights);
    }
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
