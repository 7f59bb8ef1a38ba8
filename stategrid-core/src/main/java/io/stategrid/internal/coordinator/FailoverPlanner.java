package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.Assignment.LogPosition;
import io.stategrid.internal.cluster.Availability;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.EpochReason;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.coordinator.FailureDetector.TimedReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the urgent changes of the partition table: activations, and epochs that replace failed
 * replicas. One instance serves one plan.
 *
 * <p>Every proposed set must later be fenced, so a set of dead members would block its partition. A
 * set therefore names only members that have just been heard, and nothing is proposed while the
 * earlier sets cannot be fenced. A replica that loses its role stays on as a learner, which makes a
 * false suspicion cheap.
 */
final class FailoverPlanner {
  /** The time for an accused member to answer a probe. */
  private static final long PROBE_TIMEOUT_NS = 20_000_000;

  /**
   * Without a spare backup, the next epoch opens only after a snapshot, which takes much longer
   * than a short pause of the primary.
   */
  private static final long LAST_BACKUP_DELAY_NS = 100_000_000;

  private static final long SUPERSEDE_DELAY_NS = 20_000_000;
  private static final long STALL_TIMEOUT_NS = 3_000_000_000L;
  private static final long MIN_UNPROVEN_DURATION_NS = 200_000_000;
  private static final int MAX_STALLED_PROPOSAL_COUNT = 4;
  private static final int MAX_BACKOFF_SHIFT = 8;

  private final ClusterState state;
  private final FailureDetector detector;
  private final ReportIndex reports;
  private final PrimaryBalancer balancer;
  private final Set<Long> suspectedMemberIds = new LinkedHashSet<>();
  private final Set<Long> reportedMemberIds = new LinkedHashSet<>();
  private boolean hasPendingSuspicion;
  private int failoverCount;

  FailoverPlanner(
      ClusterState state, FailureDetector detector, ReportIndex reports, PrimaryBalancer balancer) {
    this.state = state;
    this.detector = detector;
    this.reports = reports;
    this.balancer = balancer;
  }

  /** Returns the members that this plan removes from a role because they were accused. */
  Set<Long> getSuspectedMemberIds() {
    return suspectedMemberIds;
  }

  /** Returns the accused backups whose answer to a probe would show who is at fault. */
  Set<Long> getReportedMemberIds() {
    return reportedMemberIds;
  }

  /** Returns the number of partitions whose primary this plan replaces. */
  int getFailoverCount() {
    return failoverCount;
  }

  /** Returns whether a recent accusation may soon have persisted for long enough. */
  boolean hasPendingSuspicion() {
    return hasPendingSuspicion;
  }

  /** Activates the newest opened epoch, and records whether the newest set's log is unproven. */
  Assignment applyProgress(int partitionId, Assignment assignment) {
    List<ReplicaSet> proposed = assignment.proposed();
    for (int i = proposed.size() - 1; i >= 0; i--) {
      if (reports.findByPrimary(partitionId, proposed.get(i), ReportKind.OPENED) != null) {
        return new Assignment(
            proposed.get(i), proposed.subList(i + 1, proposed.size()), assignment.learners());
      }
    }
    if (proposed.isEmpty() || !detector.hasFreshReports(proposed.getLast().primary().memberId())) {
      return assignment;
    }
    TimedReport unproven =
        reports.findByPrimary(partitionId, proposed.getLast(), ReportKind.UNPROVEN);
    if (unproven != null && !hasPersisted(unproven, MIN_UNPROVEN_DURATION_NS)) {
      return assignment;
    }
    LogPosition log =
        unproven == null
            ? null
            : new LogPosition(unproven.report().subject(), unproven.report().value());
    return new Assignment(assignment.active(), proposed, assignment.learners(), log);
  }

  /**
   * Returns {@code assignment} with a set that replaces its failed replicas, or null if it needs or
   * allows none.
   *
   * @param proposalAgeNs since when the newest set has been proposed
   * @param isAwaitingRestarts whether absent replicas are expected to start shortly
   */
  @Nullable Assignment planRepair(
      int partitionId,
      Assignment assignment,
      ReplicaSet newest,
      long proposalAgeNs,
      boolean isAwaitingRestarts) {
    int proposalCount = assignment.proposed().size();
    long delayNs = detector.getSuspicionTimeoutNs();
    if (proposalCount > 0) {
      delayNs += SUPERSEDE_DELAY_NS << Math.min(proposalCount - 1, MAX_BACKOFF_SHIFT);
    }
    boolean hasSpareBackup = newest.backups().size() > newest.requiredAcks();
    boolean isSuspected =
        isPrimarySuspected(
            partitionId, newest, delayNs + (hasSpareBackup ? 0 : LAST_BACKUP_DELAY_NS));
    EpochReason reason =
        isSuspected
            ? EpochReason.LEASE_EXPIRED
            : findOtherFailure(partitionId, assignment, newest, proposalAgeNs);
    Assignment repaired = null;
    if (reason != null) {
      if (isAwaitingRestarts
          && !assignment.getSetReplicas().stream().allMatch(this::isNodeResponsive)) {
        return null;
      }
      repaired =
          canFence(assignment) ? replacePrimary(partitionId, assignment, newest, reason) : null;
      failoverCount += repaired == null ? 0 : 1;
      if (repaired != null && isSuspected) {
        suspectedMemberIds.add(newest.primary().memberId());
      }
    }
    return repaired == null && isMemberResponsive(newest.primary())
        ? replaceBackups(partitionId, assignment, newest, delayNs)
        : repaired;
  }

  /** Returns {@code assignment} with a set that accepts its loss, or null if none is in doubt. */
  @Nullable Assignment planLossAcceptance(
      int partitionId, Assignment assignment, ReplicaSet newest) {
    return Availability.describePossibleLoss(state, assignment) == null
        ? null
        : replacePrimary(partitionId, assignment, newest, EpochReason.LOSS_ACCEPTED);
  }

  /**
   * A fence quorum of backups either has let the lease expire, or is unreachable for the primary
   * and yet answers the coordinator, which puts the fault on the primary's side.
   */
  private boolean isPrimarySuspected(int partitionId, ReplicaSet set, long delayNs) {
    int reporterCount = 0;
    for (ReplicaId backup : set.backups()) {
      TimedReport unreachable = reports.findUnreachable(partitionId, set, backup);
      boolean hasAnswered =
          unreachable != null
              && detector.hasAnsweredSince(backup.memberId(), unreachable.firstSeenNs());
      if (!hasAnswered && isRecent(unreachable)) {
        reportedMemberIds.add(backup.memberId());
      }
      TimedReport expiry = reports.findExpiry(partitionId, set, backup);
      hasPendingSuspicion |= isRecent(expiry) || isRecent(unreachable);
      if (hasPersisted(expiry, delayNs)
          || (hasAnswered && hasPersisted(unreachable, delayNs + PROBE_TIMEOUT_NS))) {
        reporterCount++;
      }
    }
    return reporterCount >= set.getFenceQuorumSize();
  }

  /** Returns why a primary that no quorum accuses must be replaced, or null if it need not. */
  private @Nullable EpochReason findOtherFailure(
      int partitionId, Assignment assignment, ReplicaSet newest, long proposalAgeNs) {
    Member primary = state.findMember(newest.primary().memberId());
    if (primary == null || isDown(partitionId, newest, primary)) {
      return EpochReason.PRIMARY_DOWN;
    }
    if (detector.isStorageStalled(primary.memberId())
        || (Roles.hasImpairedHost(primary, detector) && hasHealthySuccessors(assignment, newest))) {
      return EpochReason.PRIMARY_IMPAIRED;
    }
    return isStalled(partitionId, assignment, newest, proposalAgeNs)
        ? EpochReason.RECOVERY_STALLED
        : null;
  }

  /** Returns whether a backup, with other holders, could commit without any impaired host. */
  private boolean hasHealthySuccessors(Assignment assignment, ReplicaSet set) {
    return set.backups().stream().anyMatch(this::isHealthy)
        && assignment.getAllReplicas().stream().distinct().filter(this::isHealthy).count()
            > set.requiredAcks();
  }

  private boolean isHealthy(ReplicaId replica) {
    Member member = keepIfUsable(state.findMember(replica.memberId()));
    return member != null && !Roles.hasImpairedHost(member, detector);
  }

  private boolean isDown(int partitionId, ReplicaSet set, Member primary) {
    if (!primary.hasCallerId()) {
      return true;
    }
    // A primary that only the coordinator misses keeps its role while a backup grants its lease.
    return !primary.isRunning()
        && set.backups().stream()
            .noneMatch(backup ->
                isMemberResponsive(backup) && reports.findExpiry(partitionId, set, backup) == null);
  }

  private boolean isStalled(int partitionId, Assignment assignment, ReplicaSet newest, long ageNs) {
    int proposalCount = assignment.proposed().size();
    if (proposalCount == 0 || proposalCount >= MAX_STALLED_PROPOSAL_COUNT) {
      return false;
    }
    // Another primary helps an unproven log only if the proof needs no restarted replica.
    if (assignment.unprovenLog() != null
        && Availability.findUnfenceableSet(assignment, this::isMemberResponsive) != null) {
      return false;
    }
    long timeoutNs = STALL_TIMEOUT_NS << (proposalCount - 1);
    TimedReport progress = reports.findByPrimary(partitionId, newest, ReportKind.RECOVERING);
    return ageNs >= timeoutNs
        && (progress == null || detector.getTimeNs() - progress.valueChangedNs() >= timeoutNs);
  }

  private @Nullable Assignment replacePrimary(
      int partitionId, Assignment assignment, ReplicaSet newest, EpochReason reason) {
    boolean acceptLoss = reason == EpochReason.LOSS_ACCEPTED;
    List<Member> candidates = new ArrayList<>();
    for (ReplicaId holder : assignment.getSetReplicas()) {
      Member member = keepIfUsable(state.findHolder(holder.nodeId()));
      if (member != null
          && !candidates.contains(member)
          && (acceptLoss || member.memberId() != newest.primary().memberId())) {
        candidates.add(member);
      }
    }
    candidates.sort(
        Comparator.comparingInt((Member member) -> rankAsPrimary(partitionId, assignment, member))
            .thenComparing(balancer.getForcedOrder()));
    // A member that may own nothing can still hand its log to a primary from outside the sets.
    if (candidates.isEmpty()
        && !acceptLoss
        && assignment.getSetReplicas().stream().noneMatch(this::isHeldByNonOwner)) {
      return null;
    }
    List<Member> replicas = new ArrayList<>();
    for (Member candidate : candidates) {
      ReplicaSet.addOnNewHost(replicas, candidate, state.getMaxReplicaCount());
    }
    List<ReplicaId> excluded = acceptLoss ? List.of() : List.of(newest.primary());
    Assignment repaired = proposeSet(partitionId, assignment, newest, replicas, excluded, reason);
    if (repaired != null) {
      balancer.recordChange(partitionId, newest, replicas.getFirst());
    }
    return repaired;
  }

  /** Lower is better. */
  private int rankAsPrimary(int partitionId, Assignment assignment, Member member) {
    ReplicaSet oldest = assignment.getSets().getFirst();
    ReplicaId replica = member.toReplicaId();
    int rank = 0;
    if (!oldest.hasMember(member.memberId())) {
      rank += oldest.primary().nodeId() == member.nodeId() ? 16 : 24;
    } else if (!oldest.primary().equals(replica)
        && !reports.isCaughtUp(partitionId, oldest, replica)) {
      rank += 2;
    }
    rank += assignment.proposed().stream().anyMatch(set -> set.primary().equals(replica)) ? 8 : 0;
    return rank
        + (member.state() == MemberState.LEAVING || Roles.hasImpairedHost(member, detector)
            ? 4
            : 0);
  }

  private @Nullable Assignment replaceBackups(
      int partitionId, Assignment assignment, ReplicaSet newest, long delayNs) {
    List<Member> replicas = new ArrayList<>();
    List<ReplicaId> failed = new ArrayList<>();
    List<Long> reportedIds = new ArrayList<>();
    replicas.add(state.getMemberByNodeId(newest.primary().nodeId()));
    int unchangedCount = 0;
    for (ReplicaId backup : newest.backups()) {
      Member member = state.findMemberByNodeId(backup.nodeId());
      if (member == null || !member.isRunning() || detector.isStorageStalled(member.memberId())) {
        failed.add(backup);
      } else if (member.memberId() != backup.memberId()) {
        ReplicaSet.addOnNewHost(replicas, member, Integer.MAX_VALUE);
      } else if (hasPersisted(
          reports.findUnreachable(partitionId, newest, backup), delayNs + PROBE_TIMEOUT_NS)) {
        failed.add(backup);
        reportedIds.add(backup.memberId());
      } else {
        replicas.add(member);
        unchangedCount++;
      }
    }
    // A pending set that can still commit is left to complete, which keeps the list short.
    boolean canWait = !assignment.proposed().isEmpty() && unchangedCount >= newest.requiredAcks();
    if (unchangedCount == newest.backups().size() || canWait || !canFence(assignment)) {
      return null;
    }
    Assignment repaired =
        proposeSet(partitionId, assignment, newest, replicas, failed, EpochReason.BACKUPS_CHANGED);
    if (repaired != null) {
      suspectedMemberIds.addAll(reportedIds);
    }
    return repaired;
  }

  /** Completes {@code replicas} to the required number, if possible, and proposes them. */
  private @Nullable Assignment proposeSet(
      int partitionId,
      Assignment assignment,
      ReplicaSet newest,
      List<Member> replicas,
      List<ReplicaId> excluded,
      EpochReason reason) {
    int minReplicaCount = state.getRequiredBackups() + 1;
    if (replicas.size() < minReplicaCount) {
      for (Member member : PlacementPlanner.listSpareMembers(state, partitionId)) {
        if (keepIfUsable(member) != null
            && member.state() == MemberState.UP
            && !excluded.contains(member.toReplicaId())) {
          ReplicaSet.addOnNewHost(replicas, member, minReplicaCount);
        }
      }
    }
    if (replicas.size() < minReplicaCount) {
      return null;
    }
    Set<ReplicaId> learners = new LinkedHashSet<>();
    for (ReplicaId replica : assignment.getAllReplicas()) {
      Member member = state.findMemberByNodeId(replica.nodeId());
      if (member != null && member.hasCallerId()) {
        learners.add(member.toReplicaId());
      }
    }
    ReplicaSet set =
        ReplicaSet.create(
            state.skipLostIds(newest.epoch() + 1), replicas, state.getRequiredBackups(), reason);
    return assignment.withProposal(set, List.copyOf(learners));
  }

  private boolean canFence(Assignment assignment) {
    return Availability.findUnfenceableSet(assignment, this::isNodeResponsive) == null;
  }

  private @Nullable Member keepIfUsable(@Nullable Member member) {
    return member != null && member.ownPartitions() && detector.isUsable(member) ? member : null;
  }

  private boolean isHeldByNonOwner(ReplicaId replica) {
    Member holder = state.findHolder(replica.nodeId());
    return holder != null && !holder.ownPartitions() && isResponsive(holder);
  }

  private boolean isNodeResponsive(ReplicaId replica) {
    return isResponsive(state.findHolder(replica.nodeId()));
  }

  private boolean isResponsive(@Nullable Member member) {
    return member != null && member.isRunning() && detector.isResponsive(member.memberId());
  }

  private boolean isMemberResponsive(ReplicaId replica) {
    return isResponsive(state.findMember(replica.memberId()));
  }

  private boolean isRecent(@Nullable TimedReport report) {
    return report != null && !hasPersisted(report, 10 * PROBE_TIMEOUT_NS);
  }

  private boolean hasPersisted(@Nullable TimedReport report, long durationNs) {
    return report != null && detector.getTimeNs() - report.firstSeenNs() >= durationNs;
  }
}
