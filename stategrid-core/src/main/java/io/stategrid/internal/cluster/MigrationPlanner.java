package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.PrimaryChanges.Reason;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes healthy partitions one step towards their targets. One instance serves one plan.
 *
 * <p>A missing replica first becomes a learner. When every target replica has caught up, one epoch
 * installs them all. Each member takes part in only a few copies and handoffs at a time.
 */
final class MigrationPlanner {
  private static final int MAX_OPTIONAL_COPY_COUNT = 2;
  private static final int MAX_URGENT_COPY_COUNT = 4;
  private static final int MAX_HANDOFF_COUNT = 8;
  private static final long HANDOFF_INTERVAL_NS = 200_000_000;

  /** About the time in which a JVM compiles the code that its first primary role has made hot. */
  private static final long BUSY_HANDOFF_INTERVAL_NS = 2_000_000_000;

  /** From this many roles on, a successor is busy for lack of CPU time, as the others are too. */
  private static final int WARM_ROLE_COUNT = 3;

  /** The limits hold for this many partitions. With more, each is smaller, so more move at once. */
  private static final int REFERENCE_PARTITION_COUNT = 64;

  private final int limitFactor;
  private final ClusterState state;
  private final FailureDetector detector;
  private final ReportIndex reports;
  private final Map<Long, Long> handoffTimesNs;
  private final PrimaryChanges changes;
  private final PrimaryPolicy policy;
  private final BitSet urgentPartitionIds = new BitSet();
  private final LongHashSet missingBackupNodeIds = new LongHashSet();
  private final Long2LongHashMap outgoingCopyCounts = new Long2LongHashMap(0);
  private final Long2LongHashMap incomingCopyCounts = new Long2LongHashMap(0);
  private final Long2LongHashMap slowLearnerCounts = new Long2LongHashMap(0);
  private final Long2LongHashMap proposalCounts = new Long2LongHashMap(0);

  MigrationPlanner(
      ClusterState state,
      List<Assignment> assignments,
      List<List<Long>> targets,
      PrimaryPolicy policy,
      FailureDetector detector,
      ReportIndex reports,
      Map<Long, Long> handoffTimesNs,
      PrimaryChanges changes) {
    this.changes = changes;
    limitFactor = Math.ceilDiv(assignments.size(), REFERENCE_PARTITION_COUNT);
    this.handoffTimesNs = handoffTimesNs;
    this.state = state;
    this.detector = detector;
    this.reports = reports;
    this.policy = policy;
    for (int partitionId = 0; partitionId < assignments.size(); partitionId++) {
      Assignment assignment = assignments.get(partitionId);
      ReplicaSet newest = assignment.getNewest();
      if (newest == null
          || assignment.unprovenLog() != null
          || !detector.isResponsive(newest.primary().memberId())) {
        continue;
      }
      if (lacksBackups(newest, targets.get(partitionId)) || hasLeavingReplica(newest)) {
        urgentPartitionIds.set(partitionId);
        targets.get(partitionId).stream()
            .filter(nodeId -> !newest.hasMember(state.getMemberByNodeId(nodeId).memberId()))
            .forEach(missingBackupNodeIds::add);
      }

      if (!assignment.proposed().isEmpty()) {
        incrementCount(proposalCounts, newest.primary());
        continue;
      }
      for (ReplicaId learner : assignment.learners()) {
        if (!detector.isResponsive(learner.memberId())
            || reports.isCaughtUp(partitionId, newest, learner)
            || reports.findUnreachable(partitionId, newest, learner) != null) {
          continue;
        }
        if (reports.hasReceivedLog(partitionId, newest, learner)) {
          incrementCount(slowLearnerCounts, learner);
        } else {
          incrementCount(outgoingCopyCounts, newest.primary());
          incrementCount(incomingCopyCounts, learner);
        }
      }
    }
  }

  /** Returns whether the partition lacks a backup, or is about to. */
  boolean isUrgent(int partitionId) {
    return urgentPartitionIds.get(partitionId);
  }

  /** Returns the first epoch of a partition, once every member of its target is usable. */
  Assignment planFirstEpoch(List<Long> targetNodeIds) {
    List<Member> target = getMembers(targetNodeIds);
    return target.stream().allMatch(detector::isUsable)
        ? Assignment.UNASSIGNED.withProposal(
            ReplicaSet.create(1, target, state.requiredBackups(), false), List.of())
        : Assignment.UNASSIGNED;
  }

  /**
   * Returns the next step of a partition that has no pending proposal.
   *
   * @param isSettled whether the targets have been stable for long enough to start optional moves
   */
  Assignment planStep(
      int partitionId,
      Assignment assignment,
      ReplicaSet active,
      List<Long> targetNodeIds,
      boolean isSettled) {
    Member primary = state.findMember(active.primary().memberId());
    boolean lacksBackups = lacksBackups(active, targetNodeIds);
    if (primary == null || !detector.isUsable(primary) || !(isSettled || lacksBackups)) {
      return assignment;
    }
    List<Member> target = getMembers(targetNodeIds);
    List<ReplicaId> learners = new ArrayList<>(assignment.getLoadingBackups());
    List<Member> readyLearners = new ArrayList<>();
    List<Member> awaited = listAwaitedMembers(partitionId, active, target);
    boolean isUrgent = lacksBackups || hasLeavingReplica(active);
    boolean isTargetReady = true;
    for (Member member : target) {
      if (active.hasMember(member.memberId())) {
        boolean hasLoaded = !learners.contains(member.toReplicaId());
        isTargetReady &=
            (hasLoaded && isReachable(partitionId, active, member)) || !awaited.contains(member);
        continue;
      }
      boolean isLearner =
          assignment.learners().stream().anyMatch(learner -> learner.nodeId() == member.nodeId());
      if (isLearner || startCopy(active, member, isUrgent)) {
        learners.add(member.toReplicaId());
      }
      if (isLearner && isPromotable(partitionId, active, member, isUrgent)) {
        readyLearners.add(member);
      } else if (awaited.contains(member)) {
        isTargetReady = false;
      }
    }
    for (Member member : listRetainedLearners(assignment, active, target)) {
      learners.add(member.toReplicaId());
      if (isPromotable(partitionId, active, member, isUrgent)) {
        readyLearners.add(member);
      }
    }
    List<Member> next = isTargetReady ? orderTarget(partitionId, active, primary, awaited) : null;
    if (next != null
        && (next.contains(primary) || !hasLeavingReplica(active))
        && !startHandoff(partitionId, active, next.getFirst())) {
      next = keepPrimary(primary, next);
    }
    if (next == null && isLeaving(primary)) {
      List<Member> replicas = addBackups(active, List.of(), 0);
      next = replicas == null ? null : handOverToBackup(partitionId, active, replicas);
    }
    if (next == null && lacksBackups) {
      next = addBackups(active, readyLearners, target.size());
    }
    if (next == null
        || isSameSet(active, next)
        || !ReplicaSet.hasDistinctHosts(next)
        || proposalCounts.get(next.getFirst().memberId())
            >= (long) limitFactor * MAX_HANDOFF_COUNT) {
      return new Assignment(active, List.of(), learners);
    }
    incrementCount(proposalCounts, next.getFirst().toReplicaId());
    if (!next.getFirst().equals(primary)) {
      Reason gain = policy.findGain(partitionId, primary, next.getFirst());
      Reason reason =
          isLeaving(primary) ? Reason.LEAVING : Objects.requireNonNullElse(gain, Reason.PLACEMENT);
      policy.recordMove(partitionId, primary.memberId(), next.getFirst(), reason);
      changes.addChange(partitionId, active, next.getFirst(), reason);
    }
    ReplicaSet set =
        ReplicaSet.create(
            state.skipLostIds(active.epoch() + 1), next, state.requiredBackups(), false);
    return assignment.withProposal(set, learners);
  }

  /**
   * Returns the learners outside {@code target} that stay until the partition has a spare backup. A
   * former replica that returns catches up sooner than its replacement loads.
   */
  private List<Member> listRetainedLearners(
      Assignment assignment, ReplicaSet active, List<Member> target) {
    if (active.backups().size() > active.requiredAcks()) {
      return List.of();
    }
    return assignment.learners().stream()
        .map(learner -> state.findMemberByNodeId(learner.nodeId()))
        .filter(member ->
            member != null
                && !target.contains(member)
                && !active.hasMember(member.memberId())
                && OwnerLayout.mayOwn(member, detector))
        .toList();
  }

  private boolean isPromotable(
      int partitionId, ReplicaSet active, Member learner, boolean isUrgent) {
    return isReadyForMove(partitionId, active, learner, isUrgent)
        && !detector.isQuarantinedAsBackup(learner.memberId());
  }

  /**
   * Returns the members of {@code target} that the next set must have. A leave does not wait for
   * one that runs behind a cut link, if the others can commit.
   */
  private List<Member> listAwaitedMembers(int partitionId, ReplicaSet active, List<Member> target) {
    if (!hasLeavingReplica(active)) {
      return target;
    }
    List<Member> reachable =
        target.stream().filter(member -> !isBehindCutLink(partitionId, active, member)).toList();
    return reachable.size() > state.requiredBackups() ? reachable : target;
  }

  private boolean isBehindCutLink(int partitionId, ReplicaSet active, Member member) {
    return detector.isUsable(member) && !isReachable(partitionId, active, member);
  }

  /**
   * Returns {@code replicas} with a backup first that has caught up, or null if they have none.
   * That moves no data.
   */
  private @Nullable List<Member> handOverToBackup(
      int partitionId, ReplicaSet active, List<Member> replicas) {
    return replicas.stream()
        .filter(member -> active.hasBackup(member.memberId()) && !isLeaving(member))
        .filter(
            member -> isReady(partitionId, active, member) && !detector.isSlow(member.memberId()))
        .min(policy.compareCandidates(partitionId, true))
        .map(backup -> keepPrimary(backup, replicas))
        .orElse(null);
  }

  private boolean isLeaving(Member member) {
    return detector.getLeaveDurationNs(member.memberId()) >= 0;
  }

  /**
   * Returns {@code target} with the primary that it may have now first, or null if there is none.
   */
  private @Nullable List<Member> orderTarget(
      int partitionId, ReplicaSet active, Member primary, List<Member> target) {
    // A leave moves all partitions at once, which a member whose code is cold cannot take.
    List<Member> handedOver =
        isLeaving(primary) ? handOverToBackup(partitionId, active, target) : null;
    if (handedOver != null) {
      return handedOver;
    }
    if (!target.contains(primary)) {
      Member successor = Collections.min(target, policy.compareCandidates(partitionId, false));
      return isReadyForMove(partitionId, active, successor, hasLeavingReplica(active))
          ? keepPrimary(successor, target)
          : null;
    }
    Member successor =
        target.stream()
            .filter(member ->
                !member.equals(primary) && policy.findGain(partitionId, primary, member) != null)
            .filter(member -> isReady(partitionId, active, member))
            .min(policy.compareCandidates(partitionId, false))
            .orElse(primary);
    return keepPrimary(successor, target);
  }

  /** Returns {@code target} with {@code primary} first, or null if it does not contain it. */
  private static @Nullable List<Member> keepPrimary(Member primary, List<Member> target) {
    if (!target.contains(primary)) {
      return null;
    }
    List<Member> reordered = new ArrayList<>(target);
    reordered.remove(primary);
    reordered.addFirst(primary);
    return reordered;
  }

  private @Nullable List<Member> addBackups(
      ReplicaSet active, List<Member> readyLearners, int maxReplicaCount) {
    List<Member> replicas = new ArrayList<>();
    for (ReplicaId replica : active.getReplicas()) {
      Member member = state.findMember(replica.memberId());
      if (member == null) {
        return null;
      }
      replicas.add(member);
    }
    readyLearners.forEach(learner -> ReplicaSet.addOnNewHost(replicas, learner, maxReplicaCount));
    return replicas;
  }

  /**
   * Spaces the handoffs that only balance the load, since the successor's code may be cold. One
   * without a primary role first finishes its snapshots, which cold calls would slow severalfold.
   */
  private boolean startHandoff(int partitionId, ReplicaSet active, Member successor) {
    if (successor.memberId() == active.primary().memberId()) {
      return true;
    }
    long nowNs = detector.getTimeNs();
    handoffTimesNs.values().removeIf(timeNs -> nowNs - timeNs >= BUSY_HANDOFF_INTERVAL_NS);
    Long previousNs = handoffTimesNs.get(successor.memberId());
    boolean isFast =
        reports.isLight(partitionId, active, successor.toReplicaId())
            || policy.countRoles(successor) >= WARM_ROLE_COUNT
            || detector.isSlow(active.primary().memberId());
    if ((policy.countRoles(successor) == 0 && isLoading(successor))
        || reports.isCongested(partitionId, active, successor.toReplicaId())
        || (previousNs != null && !(isFast && nowNs - previousNs >= HANDOFF_INTERVAL_NS))) {
      return false;
    }

    handoffTimesNs.put(successor.memberId(), nowNs);
    return true;
  }

  private boolean isLoading(Member member) {
    return !detector.hasJoined(member.memberId())
        || missingBackupNodeIds.contains(member.nodeId())
        || incomingCopyCounts.get(member.memberId()) > 0;
  }

  private boolean startCopy(ReplicaSet active, Member destination, boolean isUrgent) {
    int maxCopyCount = isUrgent ? limitFactor * MAX_URGENT_COPY_COUNT : MAX_OPTIONAL_COPY_COUNT;
    long slowLearnerCount = isUrgent ? 0 : slowLearnerCounts.get(destination.memberId());
    if (!detector.isUsable(destination)
        || !(isUrgent || detector.hasJoined(destination.memberId()))
        || outgoingCopyCounts.get(active.primary().memberId()) >= maxCopyCount
        || incomingCopyCounts.get(destination.memberId()) + slowLearnerCount >= maxCopyCount) {
      return false;
    }
    incrementCount(outgoingCopyCounts, active.primary());
    incrementCount(incomingCopyCounts, destination.toReplicaId());
    return true;
  }

  private boolean hasLeavingReplica(ReplicaSet set) {
    return set.getReplicas().stream()
        .anyMatch(replica -> detector.getLeaveDurationNs(replica.memberId()) >= 0);
  }

  private boolean isReady(int partitionId, ReplicaSet active, Member member) {
    return isReachable(partitionId, active, member)
        && reports.isCaughtUp(partitionId, active, member.toReplicaId());
  }

  /**
   * Under steady updates, a slow disk never has the latest entries, although it keeps pace. Only an
   * urgent move accepts that, since any other would replace a healthy replica.
   */
  private boolean isReadyForMove(
      int partitionId, ReplicaSet active, Member member, boolean isUrgent) {
    if (!isUrgent) {
      return isReady(partitionId, active, member);
    }
    return isReachable(partitionId, active, member)
        && reports.hasReceivedLog(partitionId, active, member.toReplicaId());
  }

  private boolean isReachable(int partitionId, ReplicaSet active, Member member) {
    return detector.isUsable(member)
        && reports.findUnreachable(partitionId, active, member.toReplicaId()) == null;
  }

  private static boolean lacksBackups(ReplicaSet set, List<Long> targetNodeIds) {
    return set.backups().size() + 1 < targetNodeIds.size();
  }

  private static boolean isSameSet(ReplicaSet set, List<Member> replicas) {
    return set.primary().memberId() == replicas.getFirst().memberId()
        && set.backups().size() + 1 == replicas.size()
        && replicas.stream().allMatch(member -> set.hasMember(member.memberId()));
  }

  private List<Member> getMembers(List<Long> nodeIds) {
    return nodeIds.stream().map(state::getMemberByNodeId).toList();
  }

  private static void incrementCount(Long2LongHashMap counts, ReplicaId replica) {
    counts.put(replica.memberId(), counts.get(replica.memberId()) + 1);
  }
}
