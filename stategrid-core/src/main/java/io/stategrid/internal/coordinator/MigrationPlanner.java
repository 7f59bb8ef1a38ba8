package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.EpochReason;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.coordinator.PrimaryBalancer.Handoff;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes one healthy partition one step towards its preferred replicas.
 *
 * <p>A missing replica first becomes a learner, and enters the set when it has caught up. An absent
 * one is not replaced while enough others remain to commit, so a leave or a restart copies nothing.
 */
final class MigrationPlanner {
  private final ClusterState state;
  private final FailureDetector detector;
  private final ReportIndex reports;
  private final PrimaryBalancer balancer;
  private final int partitionId;
  private final Assignment assignment;

  /** The members that should hold the partition now. */
  private final List<Member> target = new ArrayList<>();

  /** Plans for {@code partitionId}, which has no pending proposal in {@code state}. */
  MigrationPlanner(
      ClusterState state,
      FailureDetector detector,
      ReportIndex reports,
      PrimaryBalancer balancer,
      int partitionId) {
    this.state = state;
    this.detector = detector;
    this.reports = reports;
    this.balancer = balancer;
    this.partitionId = partitionId;
    assignment = state.getAssignments().get(partitionId);
    for (long nodeId : state.getPlacement().getNodeIds(partitionId)) {
      addToTarget(state.findMemberByNodeId(nodeId), state.getMaxReplicaCount());
    }
    for (ReplicaId replica : assignment.getSetReplicas()) {
      addToTarget(state.findMember(replica.memberId()), state.getMaxReplicaCount());
    }
    if (!hasEnoughReplicas(target)) {
      for (Member spare : PlacementPlanner.listSpareMembers(state, partitionId)) {
        addToTarget(spare, state.getRequiredBackups() + 1);
      }
    }
  }

  /** Returns the first epoch of the partition, once every member of its target is usable. */
  Assignment planFirstEpoch() {
    return hasEnoughReplicas(target) && target.stream().allMatch(detector::isUsable)
        ? assignment.withProposal(
            ReplicaSet.create(1, target, state.getRequiredBackups(), EpochReason.FIRST_EPOCH),
            List.of())
        : assignment;
  }

  /** Returns the next step of the partition, whose active set is {@code active}. */
  Assignment planStep(ReplicaSet active) {
    List<ReplicaId> learners = new ArrayList<>();
    for (Member member : target) {
      if (!active.hasMember(member.memberId())) {
        learners.add(member.toReplicaId());
      }
    }
    List<Member> current = findChangeableMembers(active);
    ReplicaSet next = current == null ? null : planSet(active, current);
    return next == null
        ? new Assignment(active, List.of(), learners)
        : assignment.withProposal(next, learners);
  }

  /**
   * Returns the members of {@code active}, the primary first; or null if one may have failed, or
   * may be leaving together with all others.
   */
  private @Nullable List<Member> findChangeableMembers(ReplicaSet active) {
    List<Member> members = new ArrayList<>();
    for (ReplicaId replica : active.getReplicas()) {
      Member member = state.findMember(replica.memberId());
      if (member == null
          || !isReachable(active, member)
          || (isLeaving(member)
              && detector.getLeaveDurationNs(member.memberId()) < VoterPlanner.LEAVE_GRACE_NS)) {
        return null;
      }
      members.add(member);
    }
    return members;
  }

  private @Nullable ReplicaSet planSet(ReplicaSet active, List<Member> current) {
    if (!hasEnoughReplicas(target)) {
      boolean mustSeal =
          active.reason() != EpochReason.SEAL
              && current.stream().anyMatch(MigrationPlanner::isLeaving);
      return mustSeal ? createSet(active, current, EpochReason.SEAL) : null;
    }
    List<Member> readyTargets = new ArrayList<>(target);
    readyTargets.removeIf(member -> !current.contains(member) && !canPromote(active, member));
    boolean isTargetReady = readyTargets.size() == target.size();
    List<Member> staying = new ArrayList<>(current);
    staying.removeIf(MigrationPlanner::isLeaving);
    Handoff handoff =
        findHandoff(active, current.getFirst(), isTargetReady ? target : staying, isTargetReady);
    Member primary = handoff == null ? current.getFirst() : handoff.successor();

    List<Member> next = new ArrayList<>(List.of(primary));
    if (!isTargetReady || !target.contains(primary)) {
      addReplicas(next, staying);
    }
    addReplicas(next, readyTargets);
    if (!canCommit(active, next)) {
      addReplicas(next, current);
    }
    if (handoff == null && next.size() == current.size() && next.containsAll(current)) {
      return null;
    }
    if (!canCommit(active, next)) {
      return null;
    }
    if (handoff != null) {
      balancer.recordChange(partitionId, active, primary);
    }
    return createSet(
        active, next, handoff == null ? EpochReason.BACKUPS_CHANGED : handoff.reason());
  }

  private @Nullable Handoff findHandoff(
      ReplicaSet active, Member primary, List<Member> replicas, boolean isTargetReady) {
    List<Member> candidates = new ArrayList<>(replicas);
    candidates.removeIf(member ->
        member.memberId() == primary.memberId()
            || !target.contains(member) && !isLeaving(primary)
            || !isCaughtUp(active, member));
    if (isLeaving(primary)) {
      return candidates.stream()
          .min(balancer.getForcedOrder())
          .map(member -> new Handoff(member, EpochReason.PRIMARY_LEAVING))
          .orElse(null);
    }
    List<Long> preferredIds = state.getPlacement().getNodeIds(partitionId);
    Member first = target.getFirst();
    return balancer.findHandoff(
        partitionId,
        primary,
        candidates,
        preferredIds.indexOf(first.nodeId()) == 0 ? first : null,
        isTargetReady && !target.contains(primary));
  }

  /** Returns whether {@code replicas} could commit at once, without loading anything first. */
  private boolean canCommit(ReplicaSet active, List<Member> replicas) {
    return hasEnoughReplicas(replicas.stream().filter(each -> isCaughtUp(active, each)).toList());
  }

  private boolean canPromote(ReplicaSet active, Member learner) {
    return isReachable(active, learner)
        && isCaughtUp(active, learner)
        && !detector.isQuarantinedAsBackup(learner.memberId());
  }

  private boolean isCaughtUp(ReplicaSet active, Member member) {
    return active.primary().memberId() == member.memberId()
        || reports.isCaughtUp(partitionId, active, member.toReplicaId());
  }

  private boolean isReachable(ReplicaSet active, Member member) {
    return detector.isUsable(member)
        && reports.findUnreachable(partitionId, active, member.toReplicaId()) == null;
  }

  private boolean hasEnoughReplicas(List<Member> replicas) {
    return replicas.size() > state.getRequiredBackups();
  }

  private void addToTarget(@Nullable Member member, int maxReplicaCount) {
    if (member != null && Roles.canHoldReplicas(member, detector)) {
      ReplicaSet.addOnNewHost(target, member, maxReplicaCount);
    }
  }

  private void addReplicas(List<Member> replicas, List<Member> added) {
    added.forEach(member -> ReplicaSet.addOnNewHost(replicas, member, state.getMaxReplicaCount()));
  }

  private ReplicaSet createSet(ReplicaSet active, List<Member> replicas, EpochReason reason) {
    return ReplicaSet.create(
        state.skipLostIds(active.epoch() + 1), replicas, state.getRequiredBackups(), reason);
  }

  private static boolean isLeaving(Member member) {
    return member.state() == MemberState.LEAVING;
  }
}
