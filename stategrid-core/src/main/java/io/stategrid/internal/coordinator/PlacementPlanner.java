package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.Placement;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.coordinator.FailureDetector.TimedReport;
import io.stategrid.internal.coordinator.ReplicaRing.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Computes the next {@link Placement}. It changes only with the owners, or with a cut link. */
final class PlacementPlanner {
  private static final long MIN_CUT_DURATION_NS = 1_000_000_000;
  private static final long CUT_LINK_MEMORY_NS = 60_000_000_000L;

  private final FailureDetector detector;
  private final OwnerRoster roster;
  private final Map<Link, Long> cutLinkExpiriesNs = new HashMap<>();

  /** The cut links that the committed placement is known to avoid. */
  private Set<Link> avoidedLinks = Set.of();

  PlacementPlanner(FailureDetector detector, int ownersPerHost, long rebuildDelayNs) {
    this.detector = detector;
    roster = new OwnerRoster(detector, ownersPerHost, rebuildDelayNs);
  }

  /**
   * Returns the members that could replace a replica of {@code partitionId}, the cheapest first:
   * its holders, its preferred replicas, the owners that follow those in the ring, and the rest.
   */
  static List<Member> listSpareMembers(ClusterState state, int partitionId) {
    Placement placement = state.getPlacement();
    Set<Long> nodeIds = new LinkedHashSet<>();
    for (ReplicaId replica : state.getAssignments().get(partitionId).getAllReplicas()) {
      nodeIds.add(replica.nodeId());
    }
    List<Long> preferredIds = placement.getNodeIds(partitionId);
    nodeIds.addAll(preferredIds);
    List<Long> ringIds = placement.owners().stream().map(Placement.Owner::nodeId).toList();
    int startIndex = preferredIds.isEmpty() ? 0 : ringIds.indexOf(preferredIds.getFirst());
    nodeIds.addAll(ringIds.subList(startIndex, ringIds.size()));
    nodeIds.addAll(ringIds);
    state.getMembers().forEach(member -> nodeIds.add(member.nodeId()));
    List<Member> members = new ArrayList<>();
    for (long nodeId : nodeIds) {
      Member member = state.findMemberByNodeId(nodeId);
      if (member != null) {
        members.add(member);
      }
    }
    return members;
  }

  /** Returns the placement that follows that of {@code state}. */
  Placement planPlacement(ClusterState state, List<Voter> voters, ReportIndex reports) {
    Placement previous = state.isUnassigned() ? Placement.EMPTY : state.getPlacement();
    OwnerRoster.Result next = roster.planOwners(previous, state, voters);
    Set<Link> cutLinks = updateCutLinks(state, reports);
    if (next.owners().equals(previous.owners()) && cutLinks.equals(avoidedLinks)) {
      return previous;
    }
    List<List<Long>> groups =
        new ReplicaRing(next.owners(), cutLinks).createReplicaGroups(state.getRequiredBackups());
    if (groups.isEmpty()) {
      return previous;
    }
    List<List<Long>> currentIds = new ArrayList<>();
    for (Assignment assignment : state.getAssignments()) {
      List<Long> nodeIds = previous.getNodeIds(currentIds.size());
      ReplicaSet newest = assignment.getNewest();
      if (nodeIds.isEmpty() && newest != null) {
        nodeIds = newest.getReplicas().stream().map(ReplicaId::nodeId).toList();
      }
      currentIds.add(nodeIds.stream().map(id -> next.successorIds().getOrDefault(id, id)).toList());
    }
    Placement placement =
        new Placement(next.owners(), PartitionBalancer.assignGroups(groups, currentIds));
    if (placement.equals(previous)) {
      avoidedLinks = cutLinks;
    }
    return placement;
  }

  private Set<Link> updateCutLinks(ClusterState state, ReportIndex reports) {
    long nowNs = detector.getTimeNs();
    for (int partitionId = 0; partitionId < state.getAssignments().size(); partitionId++) {
      Assignment assignment = state.getAssignments().get(partitionId);
      ReplicaSet active = assignment.active();
      if (active == null) {
        continue;
      }
      for (ReplicaId learner : assignment.learners()) {
        TimedReport report = reports.findUnreachable(partitionId, active, learner);
        if (report != null
            && nowNs - report.firstSeenNs() >= MIN_CUT_DURATION_NS
            && detector.getContactDurationNs(learner.memberId()) >= MIN_CUT_DURATION_NS) {
          cutLinkExpiriesNs.put(
              Link.between(active.primary().nodeId(), learner.nodeId()),
              nowNs + CUT_LINK_MEMORY_NS);
        }
      }
    }
    cutLinkExpiriesNs.values().removeIf(expiryNs -> expiryNs < nowNs);
    return Set.copyOf(cutLinkExpiriesNs.keySet());
  }
}
