package io.stategrid.cli.operator;

import io.stategrid.PartitionInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether the cluster stays available if every process of one host is killed. */
final class StopSafety {
  private StopSafety() {}

  /** Returns why it is not safe to stop {@code hostName}; an empty list if it is safe. */
  static List<String> findUnsafeReasons(ClusterSurvey survey, String hostName) {
    if (!survey.view().hasCoordinator()) {
      return List.of("the cluster has no coordinator");
    }
    if (survey.members().stream().noneMatch(member -> member.hostName().equals(hostName))) {
      return List.of("no member has hostName=" + hostName);
    }
    List<String> reasons = new ArrayList<>();
    if (survey.view().isStopping()) {
      reasons.add("the cluster is stopping");
    }
    Set<Long> survivorIds = new HashSet<>();
    List<String> impairments = new ArrayList<>();
    for (SurveyedMember member : survey.members()) {
      if (member.hostName().equals(hostName)) {
        continue;
      }
      String impairment = describeImpairment(member);
      if (impairment.isEmpty()) {
        survivorIds.add(member.memberId());
      } else {
        impairments.add(member.formatName() + " " + impairment);
      }
    }
    for (List<Long> voters : survey.view().voterGroups()) {
      // A voter that has restarted has another member id, and counts again once that is recorded.
      long survivorCount = voters.stream().filter(survivorIds::contains).count();
      if (survivorCount <= voters.size() / 2) {
        reasons.add(
            "survivingVoterCount=%d is no majority of voterCount=%d"
                .formatted(survivorCount, voters.size()));
      }
    }
    reasons.addAll(
        PartitionReasons.groupReasons(
            survey.partitions(), partition -> findUnsafeReason(survey, partition, survivorIds)));
    reasons.addAll(findIndispensableFaultyLinks(survey, survivorIds));
    if (!reasons.isEmpty()) {
      reasons.addAll(impairments);
    }
    return reasons;
  }

  /**
   * A faulty link is harmless only while a further host can carry a detour or take its replicas.
   */
  private static List<String> findIndispensableFaultyLinks(
      ClusterSurvey survey, Set<Long> survivorIds) {
    List<SurveyedMember> holders =
        survey.partitions().stream()
            .flatMap(partition -> survey.listRunningReplicas(partition).stream())
            .filter(member -> survivorIds.contains(member.memberId()))
            .distinct()
            .toList();
    List<String> hostNames = holders.stream().map(SurveyedMember::hostName).distinct().toList();
    if (hostNames.size() > Math.max(2, survey.view().requiredBackups() + 1)) {
      return List.of();
    }
    return survey.members().stream()
        .filter(member -> hostNames.contains(member.hostName()))
        .flatMap(member ->
            member.faultyLinkHostNames().stream()
                .filter(hostNames::contains)
                .map(other ->
                    "the link from %s to %s loses long messages, and survivingHostCount=%d cannot avoid it"
                        .formatted(member.formatName(), other, hostNames.size())))
        .toList();
  }

  /** Returns an empty text if the cluster can rely on {@code member}. */
  private static String describeImpairment(SurveyedMember member) {
    if (!member.isRunning()) {
      return member.isRecordedUp() ? "does not answer" : "is down";
    }
    return member.isLeaving()
        ? "is leaving"
        : member
            .findDisablingProblem()
            .map(problem -> "reports: " + problem.message())
            .orElse(member.lacksDiskSpace() ? "has no disk space for further updates" : "");
  }

  private static @Nullable String findUnsafeReason(
      ClusterSurvey survey, PartitionInfo partition, Set<Long> survivorIds) {
    int requiredBackups = survey.view().requiredBackups();
    if (partition.unavailableReason() != null) {
      return "unavailable: " + partition.unavailableReason();
    }
    if (!partition.isActive()) {
      return "changing owners";
    }
    boolean hasPrimary = survivorIds.contains(partition.primaryMemberId());
    if (!hasPrimary && requiredBackups == 0) {
      return "with required_backups=0, only the primary has every update";
    }
    List<Long> backupIds =
        partition.backupMemberIds().stream().filter(survivorIds::contains).toList();
    long laggingCount = backupIds.stream().filter(id -> survey.isLagging(partition, id)).count();
    long replicaCount = backupIds.size() - laggingCount + (hasPrimary ? 1 : 0);
    return replicaCount > requiredBackups
        ? null
        : "would keep replicaCount=%d with requiredBackups=%d%s"
            .formatted(
                replicaCount,
                requiredBackups,
                laggingCount == 0 ? "" : ", because a backup does not keep up");
  }
}
