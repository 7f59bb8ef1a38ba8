package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.Assignment.LogPosition;
import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import io.stategrid.internal.cluster.PrimaryChanges.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

  /** A proposed set whose backups need no long snapshot opens within this time. */
  private static final long LOADING_BACKUP_TIMEOUT_NS = 250_000_000;

  private static final long SUPERSEDE_DELAY_NS = 20_000_000;
  private static final long STALL_TIMEOUT_NS = 3_000_000_000L;
  private static final long MIN_UNPROVEN_DURATION_NS = 200_000_000;
  private static final int MAX_STALLED_PROPOSAL_COUNT = 4;
  private static final int MAX_BACKOFF_SHIFT = 8;

  /**
   * The number of proposals determines the backoff, so this many stay even if they are redundant.
   */
  private static final int RETAINED_PROPOSAL_COUNT = MAX_BACKOFF_SHIFT + 1;

  private final ClusterState state;
  private final FailureDetector detector;
  private final ReportIndex reports;
  private final List<List<Long>> targets;
  private final PrimaryChanges changes;
  private final PrimaryPolicy policy;
  private final Set<Long> suspectedMemberIds = new LinkedHashSet<>();
  private final Set<Long> accusedMemberIds = new LinkedHashSet<>();
  private boolean hasPendingAccusation;
  private boolean hasAcceptedLoss;
  private int failoverCount;

  FailoverPlanner(
      ClusterState state,
      FailureDetector detector,
      ReportIndex reports,
      List<List<Long>> targets,
      PrimaryPolicy policy,
      PrimaryChanges changes) {
    this.changes = changes;
    this.state = state;
    this.detector = detector;
    this.reports = reports;
    this.targets = targets;
    this.policy = policy;
  }

  /** Returns the members that this plan removes from a role because they were accused. */
  Set<Long> getSuspectedMemberIds() {
    return suspectedMemberIds;
  }

  /** Returns the accused backups whose answer to a probe would show who is at fault. */
  Set<Long> getAccusedMemberIds() {
    return accusedMemberIds;
  }

  /** Returns the number of partitions whose primary this plan replaces. */
  int getFailoverCount() {
    return failoverCount;
  }

  /** Returns whether a recent accusation may soon have persisted for long enough. */
  boolean hasPendingAccusation() {
    return hasPendingAccusation;
  }

  /** Records what the partition's primaries have reported of their epochs and their backups. */
  Assignment applyProgress(int partitionId, Assignment assignment) {
    ReplicaSet newest = assignment.getNewest();
    return newest == null
        ? assignment
        : applyEpochProgress(partitionId, assignment)
            .withLoadedBackups(backup -> reports.hasReceivedLog(partitionId, newest, backup));
  }

  /** Activates the newest opened epoch, and records whether the newest set's log is unproven. */
  private Assignment applyEpochProgress(int partitionId, Assignment assignment) {
    List<ReplicaSet> proposed = assignment.proposed();
    for (int i = proposed.size() - 1; i >= 0; i--) {
      if (reports.findByPrimary(partitionId, proposed.get(i), ReportKind.OPENED) != null) {
        return new Assignment(
            proposed.get(i), proposed.subList(i + 1, proposed.size()), assignment.learners());
      }
    }
    if (proposed.size() > RETAINED_PROPOSAL_COUNT) {
      assignment = assignment.withoutRedundantSets(state, RETAINED_PROPOSAL_COUNT);
      proposed = assignment.proposed();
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
    return new Assignment(assignment.active(), proposed, assignment.learners(), log, false);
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
    long delayNs = detector.getAccusationDelayNs();
    if (proposalCount > 0) {
      delayNs += SUPERSEDE_DELAY_NS << Math.min(proposalCount - 1, MAX_BACKOFF_SHIFT);
    }
    boolean hasSpareBackup = newest.backups().size() > newest.requiredAcks();
    boolean isAccused =
        isPrimaryAccused(
            partitionId, newest, delayNs + (hasSpareBackup ? 0 : LAST_BACKUP_DELAY_NS));
    Reason reason = isAccused ? Reason.ACCUSED : findPrimaryFault(partitionId, newest);
    if (reason == null && isStalled(partitionId, assignment, newest, proposalAgeNs)) {
      reason = Reason.STALLED;
    }
    Assignment repaired = null;
    if (reason != null) {
      if (isAwaitingRestarts
          && !assignment.getSetReplicas().stream().allMatch(this::isNodeResponsive)) {
        return null;
      }
      repaired =
          canFence(partitionId, assignment)
              ? replacePrimary(partitionId, assignment, newest, reason)
              : null;
      failoverCount += repaired == null ? 0 : 1;
      if (repaired != null && isAccused) {
        suspectedMemberIds.add(newest.primary().memberId());
      }
    }
    if (repaired != null || !isMemberResponsive(newest.primary())) {
      return repaired;
    }
    repaired = replaceBackups(partitionId, assignment, newest, delayNs);
    return repaired == null
            && proposalCount > 0
            && proposalCount < MAX_STALLED_PROPOSAL_COUNT
            && proposalAgeNs >= LOADING_BACKUP_TIMEOUT_NS
        ? addCaughtUpLearner(partitionId, assignment, newest)
        : repaired;
  }

  /** Returns {@code assignment} with a set that accepts its loss, or null if none is in doubt. */
  @Nullable Assignment planLossAcceptance(
      int partitionId, Assignment assignment, ReplicaSet newest) {
    Assignment accepted =
        Availability.describePossibleLoss(state, assignment) == null
            ? null
            : replacePrimary(partitionId, assignment, newest, Reason.ACCEPTED_LOSS);
    hasAcceptedLoss |= accepted != null;
    return accepted;
  }

  /**
   * Returns whether the primary is absent, and the running replicas can prove the log complete, or
   * one of them has yet to report its log.
   */
  boolean mayProveLog(int partitionId, Assignment assignment, ReplicaSet newest) {
    return assignment.unprovenLog() == null
        && !Availability.isMemberRunning(state, newest.primary())
        && (canFence(partitionId, assignment)
            || assignment.getSetReplicas().stream()
                .map(replica -> state.findHolder(replica.nodeId()))
                .anyMatch(holder ->
                    holder != null
                        && isResponsive(holder)
                        && !detector.hasConfirmedAdmission(holder)));
  }

  /** Returns whether this plan lets a partition open without proof. */
  boolean hasAcceptedLoss() {
    return hasAcceptedLoss;
  }

  /**
   * A fence quorum of backups either has let the lease expire, or is unreachable for the primary
   * and yet answers the coordinator, which puts the fault on the primary's side.
   */
  private boolean isPrimaryAccused(int partitionId, ReplicaSet set, long delayNs) {
    int accuserCount = 0;
    for (ReplicaId backup : set.backups()) {
      TimedReport unreachable = reports.findUnreachable(partitionId, set, backup);
      boolean hasAnswered =
          unreachable != null
              && detector.hasAnsweredSince(backup.memberId(), unreachable.firstSeenNs());
      if (!hasAnswered && isRecent(unreachable)) {
        accusedMemberIds.add(backup.memberId());
      }
      TimedReport expiry = reports.findExpiry(partitionId, set, backup);
      hasPendingAccusation |= isRecent(expiry) || isRecent(unreachable);
      if (hasPersisted(expiry, delayNs)
          || (hasAnswered && hasPersisted(unreachable, delayNs + PROBE_TIMEOUT_NS))) {
        accuserCount++;
      }
    }
    return accuserCount >= set.getFenceQuorumSize();
  }

  private @Nullable Reason findPrimaryFault(int partitionId, ReplicaSet set) {
    Member primary = state.findMember(set.primary().memberId());
    if (primary == null || !primary.hasCallerId() || isPrimaryDown(partitionId, set, primary)) {
      return Reason.DOWN;
    }
    SlowHost verdict = detector.getHostHealth().findVerdict(primary.memberId());
    // A host that only stalls can hand its roles over, and stays a backup throughout.
    boolean isUrgent =
        verdict == null ? detector.isSlow(primary.memberId()) : verdict.symptom() != Symptom.STALLS;
    if (detector.isImpaired(primary.memberId()) || (isUrgent && hasFasterBackup(set))) {
      return verdict == null ? Reason.FAILING_DISK : Reason.SLOW_HOST;
    }
    return null;
  }

  private boolean isPrimaryDown(int partitionId, ReplicaSet set, Member primary) {
    // A primary that only the coordinator misses keeps its role while a backup grants its lease.
    return !primary.isRunning()
        && set.backups().stream()
            .noneMatch(backup ->
                isMemberResponsive(backup) && reports.findExpiry(partitionId, set, backup) == null);
  }

  private boolean hasFasterBackup(ReplicaSet set) {
    return set.backups().stream()
        .anyMatch(backup -> isMemberResponsive(backup) && !detector.isSlow(backup.memberId()));
  }

  private boolean isStalled(int partitionId, Assignment assignment, ReplicaSet newest, long ageNs) {
    int proposalCount = assignment.proposed().size();
    if (proposalCount == 0 || proposalCount >= MAX_STALLED_PROPOSAL_COUNT) {
      return false;
    }
    // Another primary helps an unproven log only if the proof needs no restarted replica.
    if (assignment.unprovenLog() != null
        && !assignment.getSets().stream()
            .allMatch(set -> Availability.isFenceable(set, this::isMemberResponsive, _ -> false))) {
      return false;
    }
    long timeoutNs = STALL_TIMEOUT_NS << (proposalCount - 1);
    TimedReport progress = reports.findByPrimary(partitionId, newest, ReportKind.RECOVERING);
    return ageNs >= timeoutNs
        && (progress == null || detector.getTimeNs() - progress.valueChangedNs() >= timeoutNs);
  }

  private @Nullable Assignment replacePrimary(
      int partitionId, Assignment assignment, ReplicaSet newest, Reason reason) {
    boolean acceptLoss = reason == Reason.ACCEPTED_LOSS;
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
        Comparator.comparingInt((Member member) -> rankTakeover(partitionId, assignment, member))
            .thenComparing(policy.compareCandidates(partitionId, true)));
    // A member that may own nothing can still hand its log to a primary from outside the sets.
    if (candidates.isEmpty()
        && !acceptLoss
        && assignment.getSetReplicas().stream().noneMatch(this::isHeldByNonOwner)) {
      return null;
    }
    List<Member> replicas = new ArrayList<>();
    for (Member candidate : candidates) {
      ReplicaSet.addOnNewHost(replicas, candidate, state.requiredBackups() + 2);
    }
    List<ReplicaId> excluded = acceptLoss ? List.of() : List.of(newest.primary());
    Assignment repaired =
        proposeSet(partitionId, assignment, newest, replicas, excluded, acceptLoss);
    if (repaired != null) {
      policy.recordMove(partitionId, newest.primary().memberId(), replicas.getFirst(), reason);
      changes.addChange(partitionId, newest, replicas.getFirst(), reason);
    }
    return repaired;
  }

  /** Ranks how soon {@code member} could open the partition, and for how long. Lower is better. */
  private int rankTakeover(int partitionId, Assignment assignment, Member member) {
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
    rank += member.state() == MemberState.LEAVING ? 4 : 0;
    return rank;
  }

  private @Nullable Assignment replaceBackups(
      int partitionId, Assignment assignment, ReplicaSet newest, long delayNs) {
    List<Member> replicas = new ArrayList<>();
    List<ReplicaId> failed = new ArrayList<>();
    List<Long> accusedIds = new ArrayList<>();
    replicas.add(state.getMemberByNodeId(newest.primary().nodeId()));
    List<Member> restarted = new ArrayList<>();
    long timeoutNs = delayNs + PROBE_TIMEOUT_NS;
    // A starved backup would leave and return all the time, and each epoch interrupts the reads.
    boolean canCommit =
        newest.backups().stream().filter(id -> reports.isCaughtUp(partitionId, newest, id)).count()
            >= newest.requiredAcks();
    for (ReplicaId backup : newest.backups()) {
      Member member = state.findMemberByNodeId(backup.nodeId());
      if (member == null || !member.isRunning() || detector.isImpaired(member.memberId())) {
        failed.add(backup);
      } else if (member.memberId() != backup.memberId()) {
        restarted.add(member);
      } else if (hasPersisted(
          reports.findUnreachable(partitionId, newest, backup),
          canCommit ? detector.extendIfStarved(backup.memberId(), timeoutNs) : timeoutNs)) {
        failed.add(backup);
        accusedIds.add(backup.memberId());
      } else {
        ReplicaSet.addOnNewHost(replicas, member, Integer.MAX_VALUE);
      }
    }
    int unchangedCount = replicas.size() - 1;
    restarted.stream()
        .filter(Member::ownPartitions)
        .forEach(member -> ReplicaSet.addOnNewHost(replicas, member, Integer.MAX_VALUE));

    // A pending set that can still commit is left to complete, which keeps the list short.
    boolean canWait = !assignment.proposed().isEmpty() && unchangedCount >= newest.requiredAcks();
    if (unchangedCount == newest.backups().size()
        || canWait
        || !canFence(partitionId, assignment)) {
      return null;
    }
    Assignment repaired = proposeSet(partitionId, assignment, newest, replicas, failed, false);
    if (repaired != null) {
      suspectedMemberIds.addAll(accusedIds);
    }
    return repaired;
  }

  /**
   * Extends a proposed set that waits for its backups by a learner that has caught up, such as a
   * backup that was replaced during a pause. Returns null if there is no such learner or no need.
   */
  private @Nullable Assignment addCaughtUpLearner(
      int partitionId, Assignment assignment, ReplicaSet newest) {
    Predicate<ReplicaId> isCaughtUp = id -> reports.isCaughtUp(partitionId, newest, id);
    if (newest.acceptLoss()
        || newest.backups().stream().filter(isCaughtUp).count() >= newest.requiredAcks()
        || !newest.getReplicas().stream().allMatch(this::isMemberResponsive)
        || !canFence(partitionId, assignment)) {
      return null;
    }
    List<Member> replicas = new ArrayList<>();
    newest.getReplicas().forEach(id -> replicas.add(state.getMemberByNodeId(id.nodeId())));
    for (ReplicaId learner : assignment.learners()) {
      Member member = keepIfUsable(state.findMember(learner.memberId()));
      if (member != null && member.state() == MemberState.UP && isCaughtUp.test(learner)) {
        ReplicaSet.addOnNewHost(replicas, member, state.requiredBackups() + 2);
      }
    }
    return replicas.size() > newest.getReplicas().size()
        ? proposeSet(partitionId, assignment, newest, replicas, List.of(), false)
        : null;
  }

  /** Completes {@code replicas} to the required number, if possible, and proposes them. */
  private @Nullable Assignment proposeSet(
      int partitionId,
      Assignment assignment,
      ReplicaSet newest,
      List<Member> replicas,
      List<ReplicaId> excluded,
      boolean acceptLoss) {
    int minReplicaCount = state.requiredBackups() + 1;
    if (replicas.size() < minReplicaCount) {
      // Two spares that the primary cannot reach would otherwise replace each other without end.
      boolean keepsPrimary =
          !replicas.isEmpty() && replicas.getFirst().toReplicaId().equals(newest.primary());
      for (long nodeId : getSpareNodeIds(partitionId, assignment)) {
        Member member = keepIfUsable(state.findMemberByNodeId(nodeId));
        if (member != null
            && member.state() == MemberState.UP
            && !excluded.contains(member.toReplicaId())
            && !(keepsPrimary
                && reports.findUnreachable(partitionId, newest, member.toReplicaId()) != null)) {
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
            state.skipLostIds(newest.epoch() + 1), replicas, state.requiredBackups(), acceptLoss);
    if (acceptLoss) {
      set =
          set.withAwaitedNodes(
              assignment.getAllReplicas().stream()
                  .map(replica -> state.findHolder(replica.nodeId()))
                  .filter(holder -> holder != null && holder.isRunning())
                  .map(Member::nodeId)
                  .distinct()
                  .toList());
    }
    return assignment.withProposal(set, List.copyOf(learners));
  }

  /** Returns the nodes that could become a backup: holders, the target, other owners, the rest. */
  private Set<Long> getSpareNodeIds(int partitionId, Assignment assignment) {
    Set<Long> nodeIds = new LinkedHashSet<>();
    assignment.getAllReplicas().forEach(replica -> nodeIds.add(replica.nodeId()));
    for (int i = 0; i < targets.size(); i++) {
      nodeIds.addAll(targets.get((partitionId + i) % targets.size()));
    }
    state.members().forEach(member -> nodeIds.add(member.nodeId()));
    return nodeIds;
  }

  private boolean canFence(int partitionId, Assignment assignment) {
    return assignment.getSets().stream()
        .allMatch(set ->
            Availability.isFenceable(set, this::isMemberResponsive, this::isNodeResponsive)
                || reports.hasLogBeyond(partitionId, set));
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
