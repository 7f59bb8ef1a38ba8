package io.stategrid.internal.cluster;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.cluster.Assignment.LogPosition;
import io.stategrid.internal.consensus.Proposal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives from a committed state which partitions can serve, and explains those that cannot. */
public final class Availability {
  private Availability() {}

  /**
   * Returns whether a replica on {@code hostName} that {@code assignment} does not name can be of
   * no use: the partition has all its backups, even if that host counts as one that can hold them.
   */
  public static boolean isReplicaRedundant(
      ClusterState state, Assignment assignment, String hostName) {
    Set<String> hostNames = getOwnerHostNames(state);
    hostNames.add(hostName);
    return hasAllBackups(state, assignment, hostNames.size());
  }

  /** Returns the number of hosts with a member that is up and may own partitions. */
  static int countOwnerHosts(ClusterState state) {
    return getOwnerHostNames(state).size();
  }

  private static Set<String> getOwnerHostNames(ClusterState state) {
    Set<String> hostNames = new HashSet<>();
    for (Member member : state.members()) {
      if (member.state() == MemberState.UP && member.ownPartitions()) {
        hostNames.add(member.hostName());
      }
    }
    return hostNames;
  }

  /** Returns N, the number of backups that a partition should have on {@code hostCount} hosts. */
  static int getTargetBackupCount(int requiredBackups, int hostCount) {
    return Math.min(requiredBackups + 1, hostCount - 1);
  }

  /**
   * Returns whether {@code set} can be fenced without a seal or an entry of a later epoch, by the
   * rules that its next primary applies.
   *
   * @param isLive true if the very process that the set names can answer
   * @param hasHolder true if any process can answer for the replica's directory
   */
  static boolean isFenceable(
      ReplicaSet set, Predicate<ReplicaId> isLive, Predicate<ReplicaId> hasHolder) {
    int quorumSize = set.getFenceQuorumSize();
    if (isLive.test(set.primary()) || set.backups().stream().filter(isLive).count() >= quorumSize) {
      return true;
    }
    // One restarted directory may be old, so the others must be a quorum without it.
    return set.requiredAcks() == 0
        ? hasHolder.test(set.primary())
        : set.getReplicas().stream().filter(hasHolder).count() > quorumSize;
  }

  /** Returns whether a process runs on {@code replica}'s data directory. */
  static boolean isNodeRunning(ClusterState state, ReplicaId replica) {
    Member member = state.findHolder(replica.nodeId());
    return member != null && member.isRunning();
  }

  /** Returns the status of {@code state}, which is the value of {@code proposal}. */
  static ClusterStatus createStatus(
      long localMemberId, long coordinatorMemberId, ClusterState state, Proposal proposal) {
    List<MemberInfo> members = new ArrayList<>();
    for (Member member : state.members()) {
      members.add(
          new MemberInfo(
              member.memberId(),
              member.hostName(),
              member.address(),
              member.isRunning(),
              proposal.voters().contains(member.toVoter())
                  || proposal.previousVoters().contains(member.toVoter()),
              member.state() == MemberState.LEAVING));
    }
    int hostCount = countOwnerHosts(state);
    List<PartitionInfo> partitions = new ArrayList<>();
    for (Assignment assignment : state.assignments()) {
      partitions.add(describePartition(state, partitions.size(), assignment, hostCount));
    }
    return new ClusterStatus(localMemberId, coordinatorMemberId, members, partitions);
  }

  private static PartitionInfo describePartition(
      ClusterState state, int partitionId, Assignment assignment, int hostCount) {
    ReplicaSet newest = assignment.getNewest();
    if (newest == null) {
      String reason = "unassigned: hostCount=" + hostCount + " is below initialHostCount";
      return new PartitionInfo(partitionId, 0, 0, List.of(), false, false, reason);
    }
    long backupCount =
        newest.backups().stream().filter(backup -> isMemberRunning(state, backup)).count();
    String reason =
        assignment.isRepairDeferred()
            ? "the cluster is restarting, and waits a few seconds for absent replicas"
            : describePossibleLoss(state, assignment);
    if (state.isRolledBack()) {
      reason =
          "%s: the cluster was restarted on old copies of its directories, and %s knew a later state. All updates since those copies are missing. %s%s"
              .formatted(
                  OperatorView.POSSIBLE_LOSS_PREFIX,
                  state.rollbackSource(),
                  state.rollbackSource().equals(OldDirectoryCheck.ROLLBACK_SOURCE)
                      ? "A restart alone does not reopen the partition. If you have the current"
                          + " directories, back them up and restart the cluster on them. Then"
                          + " accept the loss"
                      : "Restart the cluster on its current directories, or accept the loss",
                  reason == null ? "" : "; also, " + reason);
    }
    if (reason == null && backupCount < newest.requiredAcks()) {
      reason =
          "runningBackupCount=%d is below requiredBackups=%d"
              .formatted(backupCount, newest.requiredAcks());
    }
    return new PartitionInfo(
        partitionId,
        newest.epoch(),
        newest.primary().memberId(),
        newest.backups().stream().map(ReplicaId::memberId).toList(),
        assignment.proposed().isEmpty(),
        reason == null && hasAllBackups(state, assignment, hostCount),
        reason);
  }

  private static boolean hasAllBackups(ClusterState state, Assignment assignment, int hostCount) {
    ReplicaSet active = assignment.active();
    return active != null
        && hasRunningPrimary(state, assignment)
        && active.backups().stream()
                .filter(backup ->
                    isMemberRunning(state, backup) && !assignment.learners().contains(backup))
                .count()
            >= getTargetBackupCount(state.requiredBackups(), hostCount);
  }

  /** Returns what accepting the partition's loss could drop, or null if nothing is in doubt. */
  static @Nullable String describePossibleLoss(ClusterState state, Assignment assignment) {
    ReplicaSet newest = assignment.getNewest();
    // A proposed primary reports by itself if it cannot prove its log.
    if (newest == null
        || (!assignment.proposed().isEmpty()
            && assignment.unprovenLog() == null
            && isMemberRunning(state, newest.primary()))) {
      return null;
    }
    LogPosition unprovenLog = assignment.unprovenLog();
    ReplicaSet unfenceable =
        assignment.getSets().stream()
            .filter(set ->
                !isFenceable(set, id -> isMemberRunning(state, id), id -> isNodeRunning(state, id)))
            .findFirst()
            .orElse(null);
    String missing;
    if (unprovenLog != null) {
      missing =
          unprovenLog.epoch() == 0
              ? "all rows"
              : "updates after epoch=%d index=%d"
                  .formatted(unprovenLog.epoch(), unprovenLog.index());
    } else if (unfenceable == null) {
      return null;
    } else if (assignment.hasRows(replica -> isNodeRunning(state, replica))) {
      missing = "the latest updates of epoch=" + unfenceable.epoch();
    } else {
      missing = "all rows";
    }
    List<String> absentReplicas =
        assignment.getSetReplicas().stream()
            .filter(replica -> !isNodeRunning(state, replica))
            .map(replica -> describeNode(state, replica))
            .distinct()
            .toList();
    if (absentReplicas.isEmpty()) {
      return "%s: %s may be missing; every replica runs, but a log is damaged or was not synced, or several directories have moved or were restored. Accept the loss"
          .formatted(OperatorView.POSSIBLE_LOSS_PREFIX, missing);
    }
    return "%s: %s may be missing; absentReplicas=%s. Start them, or accept the loss"
        .formatted(OperatorView.POSSIBLE_LOSS_PREFIX, missing, absentReplicas);
  }

  /** Returns whether the partition's newest epoch has opened, and its primary runs. */
  static boolean hasRunningPrimary(ClusterState state, Assignment assignment) {
    ReplicaSet active = assignment.active();
    return active != null
        && assignment.proposed().isEmpty()
        && isMemberRunning(state, active.primary());
  }

  /** Returns whether the very process that {@code replica} names is running. */
  public static boolean isMemberRunning(ClusterState state, ReplicaId replica) {
    Member member = state.findMember(replica.memberId());
    return member != null && member.isRunning();
  }

  private static String describeNode(ClusterState state, ReplicaId replica) {
    Member member = state.findMemberByNodeId(replica.nodeId());
    return member == null
        ? "nodeId=" + Long.toHexString(replica.nodeId())
        : member.hostName() + member.address();
  }
}
