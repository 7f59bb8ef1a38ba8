package io.stategrid.cli.operator;

import io.stategrid.ClusterStatus;
import io.stategrid.PartitionInfo;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import io.stategrid.internal.cluster.OperatorView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The newest cluster state, corrected by the members' own answers.
 *
 * @param view as a member has stored it
 * @param members by host name, including the failed ones that the state no longer has
 * @param closedClients the removed non-owners with closed ports, which {@code members} omits
 * @param partitions with an unavailable reason also for each that no primary was seen to serve
 * @param laggingBackupIds by partition id, the backups that were never seen to keep up
 */
record ClusterSurvey(
    OperatorView view,
    List<SurveyedMember> members,
    List<SurveyedMember> closedClients,
    List<PartitionInfo> partitions,
    Map<Integer, Set<Long>> laggingBackupIds) {

  static ClusterSurvey createSurvey(
      OperatorView view,
      List<SurveyedMember> members,
      List<SurveyedMember> closedClients,
      Set<Integer> servedPartitionIds,
      Map<Integer, Set<Long>> laggingBackupIds) {
    Map<Long, SurveyedMember> membersById =
        members.stream().collect(Collectors.toMap(SurveyedMember::memberId, Function.identity()));
    return new ClusterSurvey(
        view,
        List.copyOf(members),
        List.copyOf(closedClients),
        view.status().partitions().stream()
            .map(partition ->
                correctPartition(
                    view,
                    membersById,
                    partition,
                    servedPartitionIds.contains(partition.partitionId())))
            .toList(),
        laggingBackupIds);
  }

  /** Returns whether a backup answers its primary, but does not save the partition's entries. */
  boolean isLagging(PartitionInfo partition, long memberId) {
    return partition.backupMemberIds().contains(memberId)
        && laggingBackupIds.getOrDefault(partition.partitionId(), Set.of()).contains(memberId);
  }

  /** Returns the running members that hold a replica of {@code partition}. */
  List<SurveyedMember> listRunningReplicas(PartitionInfo partition) {
    return members.stream()
        .filter(SurveyedMember::isRunning)
        .filter(member ->
            member.memberId() == partition.primaryMemberId()
                || partition.backupMemberIds().contains(member.memberId()))
        .toList();
  }

  /** Returns the state's members with the corrected partitions. */
  ClusterStatus getStatus() {
    ClusterStatus status = view.status();
    return new ClusterStatus(
        status.localMemberId(), status.coordinatorMemberId(), status.members(), partitions);
  }

  /** Returns the number of hosts on which a primary or a backup runs. */
  long countReplicaHosts() {
    Set<Long> ownerIds = new HashSet<>();
    for (PartitionInfo partition : partitions) {
      ownerIds.add(partition.primaryMemberId());
      ownerIds.addAll(partition.backupMemberIds());
    }
    return members.stream()
        .filter(member -> isUp(member) && ownerIds.contains(member.memberId()))
        .map(SurveyedMember::hostName)
        .distinct()
        .count();
  }

  /** Returns whether {@code member} runs, as far as can be told. */
  boolean isUp(SurveyedMember member) {
    return isUp(view, member);
  }

  /** A silent member is up if the coordinator hears it: a firewall may block only this command. */
  private static boolean isUp(OperatorView view, @Nullable SurveyedMember member) {
    return member != null
        && (member.isRunning()
            || (member.isRecordedUp()
                && member.contact() == Contact.SILENT
                && view.hasCoordinator()));
  }

  private static PartitionInfo correctPartition(
      OperatorView view,
      Map<Long, SurveyedMember> membersById,
      PartitionInfo partition,
      boolean isServed) {
    long backupCount =
        partition.backupMemberIds().stream().filter(id -> isUp(view, membersById.get(id))).count();
    String reason = partition.unavailableReason();
    if (reason == null && !isServed) {
      reason =
          describeOutage(
              view, partition, membersById.get(partition.primaryMemberId()), backupCount);
    }
    return new PartitionInfo(
        partition.partitionId(),
        partition.epoch(),
        partition.primaryMemberId(),
        partition.backupMemberIds(),
        partition.isActive(),
        partition.hasAllBackups() && backupCount == partition.backupMemberIds().size(),
        reason);
  }

  /** Returns null if nothing can be told, because the primary is up and out of reach. */
  private static @Nullable String describeOutage(
      OperatorView view,
      PartitionInfo partition,
      @Nullable SurveyedMember primary,
      long backupCount) {
    if (view.isStopping()) {
      return "the cluster has been stopped, and has not started again";
    }
    if (primary == null || !isUp(view, primary)) {
      return "the primary %sis not running, and %s"
          .formatted(
              primary == null ? "" : primary.formatName() + " ",
              view.hasCoordinator()
                  ? "has not been replaced"
                  : "there is no coordinator to replace it");
    }
    if (backupCount < view.requiredBackups()) {
      return "fewer than required_backups=" + view.requiredBackups() + " backups are running";
    }
    if (!partition.isActive()) {
      return "the new primary " + primary.formatName() + " has not completed its takeover";
    }
    return primary.isRunning()
        ? "the primary %s has committed nothing for %d s: its disk or its backups do not acknowledge"
            .formatted(primary.formatName(), ClusterSurveyor.DURATION.toSeconds())
        : null;
  }
}
