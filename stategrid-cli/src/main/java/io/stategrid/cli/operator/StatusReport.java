package io.stategrid.cli.operator;

import static io.stategrid.internal.config.SettingParser.formatAddress;

import io.stategrid.ClusterStatus;
import io.stategrid.HotKey;
import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem;
import io.stategrid.MemberStatistics;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.cluster.OperatorView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * What {@code status} shows. The components are the JSON fields.
 *
 * @param coordinatorMemberId null if there is none; the other figures may then be out of date
 * @param changingPartitions those whose new primary has not completed its takeover
 * @param partitionsMissingBackups those with fewer backups than the hosts allow
 * @param hostsUnsafeToStop those for which {@code safe-to-stop} would exit with 1. A failed member
 *     is soon removed, and then nothing else shows that the cluster cannot lose another host.
 */
record StatusReport(
    int formatVersion,
    String clusterName,
    @Nullable String coordinatorMemberId,
    int partitionCount,
    List<Unavailability> unavailablePartitions,
    List<Integer> changingPartitions,
    List<Integer> partitionsWithoutBackup,
    List<Integer> partitionsMissingBackups,
    List<String> hostsUnsafeToStop,
    List<MemberReport> members) {
  private static final int FORMAT_VERSION = 1;

  record Unavailability(int partitionId, String reason) {}

  /** One member. Its id is text, because many JSON parsers round a 63-bit number. */
  record MemberReport(
      String memberId,
      String hostName,
      String address,
      String state,
      boolean voter,
      @Nullable Figures statistics) {}

  /** The statistics of a member that answered. */
  record Figures(
      int primaryPartitionCount,
      int readablePartitionCount,
      long copyLagNs,
      @Nullable Long releaseDelayNs,
      long forwardedReadCount,
      long refusedReadCount,
      List<HotKey> hotKeys,
      Map<String, Long> slowProcessorCalls,
      Map<String, Long> counters,
      List<MemberProblem> problems) {
    static Figures copyOf(MemberStatistics statistics) {
      return new Figures(
          statistics.primaryPartitionCount(),
          statistics.readablePartitionCount(),
          statistics.copyLagNs(),
          statistics.releaseDelayNs() < 0 ? null : statistics.releaseDelayNs(),
          statistics.getForwardedReadCount(),
          statistics.getRefusedReadCount(),
          statistics.hotKeys(),
          statistics.getSlowCallCounts(),
          statistics.counters(),
          statistics.problems());
    }
  }

  static StatusReport createReport(
      String clusterName, OperatorView view, Map<Long, MemberStatistics> statistics) {
    ClusterStatus status =
        view.hasCoordinator()
            ? view.status()
            : SilentMembers.markDown(view.status(), statistics.keySet(), view.requiredBackups());
    return new StatusReport(
        FORMAT_VERSION,
        clusterName,
        status.coordinatorMemberId() == 0 ? null : formatMemberId(status.coordinatorMemberId()),
        status.partitions().size(),
        listUnavailablePartitions(status),
        listIds(status.partitions().stream().filter(partition -> !partition.isActive())),
        listIds(status.getPartitionsWithoutBackup().stream()),
        listIds(status.partitions().stream().filter(partition -> !partition.hasAllBackups())),
        status.members().stream()
            .filter(MemberInfo::isUp)
            .map(MemberInfo::hostName)
            .distinct()
            .sorted()
            .filter(hostName -> !view.findUnsafeStopReasons(hostName).isEmpty())
            .toList(),
        status.members().stream()
            .sorted(Comparator.comparing(MemberInfo::hostName))
            .map(member -> describeMember(member, statistics.get(member.memberId())))
            .toList());
  }

  static List<Unavailability> listUnavailablePartitions(ClusterStatus status) {
    return status.getUnavailablePartitions().stream()
        .map(partition ->
            new Unavailability(
                partition.partitionId(), String.valueOf(partition.unavailableReason())))
        .toList();
  }

  String formatJson() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(SerializationFeature.INDENT_OUTPUT)
        .build()
        .writeValueAsString(this);
  }

  private static MemberReport describeMember(
      MemberInfo member, @Nullable MemberStatistics statistics) {
    String runningState = member.isLeaving() ? "leaving" : "up";
    return new MemberReport(
        formatMemberId(member.memberId()),
        member.hostName(),
        formatAddress(member.address()),
        member.isUp() ? runningState : "down",
        member.isVoter(),
        statistics == null ? null : Figures.copyOf(statistics));
  }

  private static List<Integer> listIds(Stream<PartitionInfo> partitions) {
    return partitions.map(PartitionInfo::partitionId).toList();
  }

  private static String formatMemberId(long memberId) {
    return Long.toHexString(memberId);
  }
}
