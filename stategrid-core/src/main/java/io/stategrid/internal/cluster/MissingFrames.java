package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the primaries that hold their leases, but whose frames do not reach the other hosts. */
final class MissingFrames {
  private MissingFrames() {}

  /**
   * Returns the values of {@link Symptom#MISSING_FRAMES} by host name, without those that are 0.
   */
  static Map<String, Long> computeHostPercents(ClusterState state, FailureDetector detector) {
    Set<String> hostNames = new HashSet<>();
    Map<Integer, Set<String>> reporterNamesByPartitionId = new HashMap<>();
    for (Member member : state.members()) {
      if (!member.isRunning() || !detector.hasFreshReports(member.memberId())) {
        continue;
      }
      hostNames.add(member.hostName());
      for (TimedReport timed : detector.getReports(member.memberId())) {
        if (timed.report().kind() == ReportKind.FRAMES_MISSING) {
          reporterNamesByPartitionId
              .computeIfAbsent(timed.report().partitionId(), _ -> new HashSet<>())
              .add(member.hostName());
        }
      }
    }
    Map<String, Long> percentsByHost = new HashMap<>();
    reporterNamesByPartitionId.forEach((partitionId, reporterNames) -> {
      Member primary = findServingPrimary(state, detector, partitionId);
      // With a single other host, neither end can be blamed.
      if (primary != null && hostNames.size() > 2) {
        reporterNames.remove(primary.hostName());
        long percent = 100L * reporterNames.size() / (hostNames.size() - 1);
        percentsByHost.merge(primary.hostName(), percent, Math::max);
      }
    });
    return percentsByHost;
  }

  /** Returns the partition's primary if it has no reason to send no frames, or else null. */
  private static @Nullable Member findServingPrimary(
      ClusterState state, FailureDetector detector, int partitionId) {
    Assignment assignment = state.assignments().get(partitionId);
    ReplicaSet active = assignment.active();
    if (active == null
        || state.isRolledBack()
        || !Availability.hasRunningPrimary(state, assignment)) {
      return null;
    }
    long memberId = active.primary().memberId();
    long readyCount =
        detector.getReports(memberId).stream()
            .map(TimedReport::report)
            .filter(report ->
                report.kind() == ReportKind.LEARNER_READY
                    && report.partitionId() == partitionId
                    && active.hasBackup(report.subject()))
            .count();
    return detector.hasFreshReports(memberId) && readyCount >= active.requiredAcks()
        ? state.findMember(memberId)
        : null;
  }
}
