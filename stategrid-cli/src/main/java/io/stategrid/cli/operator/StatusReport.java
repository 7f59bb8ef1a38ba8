package io.stategrid.cli.operator;

import static io.stategrid.internal.config.SettingParser.formatAddress;

import io.stategrid.ClusterStatus;
import io.stategrid.HotKey;
import io.stategrid.MemberInfo;
import io.stategrid.MemberStatistics;
import io.stategrid.PartitionInfo;
import io.stategrid.cli.operator.ClusterProblems.Problem;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * What {@code status} shows. The components are the JSON fields.
 *
 * @param problems the causes of failing updates, followed by the warnings
 * @param coordinatorMemberId null if there is none; the other figures may then be out of date
 * @param changingPartitions those whose new primary has not completed its takeover
 * @param partitionsMissingBackups those with fewer loaded backups than the hosts allow
 * @param hostsUnsafeToStop those for which {@code safe-to-stop} would exit with 1
 */
record StatusReport(
    int formatVersion,
    String clusterName,
    List<Problem> problems,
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
      Map<String, Long> counters) {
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
          statistics.counters());
    }
  }

  static StatusReport createReport(String clusterName, ClusterSurvey survey) {
    ClusterStatus status = survey.getStatus();
    Set<Long> upMemberIds =
        survey.members().stream()
            .filter(survey::isUp)
            .map(SurveyedMember::memberId)
            .collect(Collectors.toSet());
    return new StatusReport(
        FORMAT_VERSION,
        clusterName,
        ClusterProblems.listProblems(survey),
        status.coordinatorMemberId() == 0 ? null : formatMemberId(status.coordinatorMemberId()),
        status.partitions().size(),
        status.getUnavailablePartitions().stream()
            .map(partition ->
                new Unavailability(
                    partition.partitionId(), String.valueOf(partition.unavailableReason())))
            .toList(),
        listIds(status.partitions().stream().filter(partition -> !partition.isActive())),
        listIds(
            status.partitions().stream()
                .filter(partition ->
                    partition.backupMemberIds().stream().noneMatch(upMemberIds::contains))),
        listIds(status.partitions().stream().filter(partition -> !partition.hasAllBackups())),
        survey.members().stream()
            .filter(member -> survey.isUp(member) || member.contact() == Contact.RESTARTED)
            .map(SurveyedMember::hostName)
            .distinct()
            .filter(hostName -> !StopSafety.findUnsafeReasons(survey, hostName).isEmpty())
            .toList(),
        survey.members().stream().map(member -> describeMember(survey, member)).toList());
  }

  boolean hasFailingUpdatesOrSlowHost() {
    return problems.stream()
        .anyMatch(
            problem -> problem.updatesFail() || problem.kind().equals(ClusterProblems.HOST_SLOW));
  }

  String formatJson() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(SerializationFeature.INDENT_OUTPUT)
        .build()
        .writeValueAsString(this);
  }

  private static MemberReport describeMember(ClusterSurvey survey, SurveyedMember member) {
    String runningState = member.isLeaving() ? "leaving" : "up";
    String absentState = member.contact() == Contact.RESTARTED ? "starting" : "down";
    MemberInfo info = member.info();
    MemberStatistics statistics = member.statistics();
    return new MemberReport(
        formatMemberId(member.memberId()),
        member.hostName(),
        formatAddress(member.address()),
        survey.isUp(member) ? runningState : absentState,
        info != null && info.isVoter(),
        statistics == null ? null : Figures.copyOf(statistics));
  }

  private static List<Integer> listIds(Stream<PartitionInfo> partitions) {
    return partitions.map(PartitionInfo::partitionId).toList();
  }

  private static String formatMemberId(long memberId) {
    return Long.toHexString(memberId);
  }
}
