package io.stategrid.acceptance.client;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reports the cluster's health to the harness, and records replica sets and statistics. */
final class StatusMonitor {
  private static final int MIN_VOTER_COUNT = 3;

  private final Grid grid;
  private final Recorder recorder;
  private final String hostName;
  private final Map<Integer, Integer> epochsByPartitionId = new HashMap<>();
  private Map<String, Long> lastCounters = Map.of();
  private String lastUnavailablePartitions = "[]";

  StatusMonitor(Grid grid, Recorder recorder, String hostName) {
    this.grid = grid;
    this.recorder = recorder;
    this.hostName = hostName;
  }

  void reportStatus() {
    long nowNs = System.nanoTime();
    ClusterStatus status = grid.getClusterStatus();
    if (status.coordinatorMemberId() != 0
        && hasAllVoters(status)
        && status.partitions().stream().allMatch(PartitionInfo::hasAllBackups)) {
      long upMemberCount = status.members().stream().filter(MemberInfo::isUp).count();
      recorder.status().reportHealthy(recorder.clientId(), nowNs, upMemberCount);
    }
    String unavailablePartitions = status.getUnavailablePartitions().toString();
    if (!unavailablePartitions.equals(lastUnavailablePartitions)) {
      lastUnavailablePartitions = unavailablePartitions;
      System.getLogger(StatusMonitor.class.getName())
          .log(System.Logger.Level.INFO, status.toString());
    }
    checkOwnHostName(status);
    status.partitions().forEach(partition -> recordReplicaSet(partition, status.members(), nowNs));
  }

  void recordStatistics() {
    Map<String, Long> counters = grid.getStatistics().counters();
    for (String name : Event.STATISTIC_NAMES) {
      long increase = counters.getOrDefault(name, 0L) - lastCounters.getOrDefault(name, 0L);
      if (increase > 0) {
        recorder.recordStatistic(name, increase);
      }
    }
    lastCounters = counters;
  }

  /** Until then, the next fault could need an operator. */
  private static boolean hasAllVoters(ClusterStatus status) {
    List<MemberInfo> voters = status.members().stream().filter(MemberInfo::isVoter).toList();
    int replicaCount = 1 + status.partitions().getFirst().backupMemberIds().size();
    return voters.size() >= Math.min(replicaCount, MIN_VOTER_COUNT)
        && voters.stream().allMatch(MemberInfo::isUp);
  }

  /** Replica sets are checked by the reported names, so each member compares its true one. */
  private void checkOwnHostName(ClusterStatus status) {
    for (MemberInfo member : status.members()) {
      if (member.memberId() == status.localMemberId() && !member.hostName().equals(hostName)) {
        recorder.recordError(
            "the member with hostName=" + hostName + " is shown as " + member, null);
      }
    }
  }

  private void recordReplicaSet(PartitionInfo partition, List<MemberInfo> members, long nowNs) {
    Integer lastEpoch = epochsByPartitionId.put(partition.partitionId(), partition.epoch());
    if (lastEpoch == null || lastEpoch != partition.epoch()) {
      List<String> hostNames =
          members.stream()
              .filter(member ->
                  member.memberId() == partition.primaryMemberId()
                      || partition.backupMemberIds().contains(member.memberId()))
              .map(MemberInfo::hostName)
              .toList();
      long hostCount = hostNames.stream().distinct().count();
      recorder.recordEvent(
          Kind.REPLICA_SET, 0, 0, nowNs, hostNames.size(), partition.epoch(), 0, hostCount);
    }
  }
}
