package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The members' last reports by partition. Lookups check the reporter's role in the epoch. */
final class ReportIndex {
  private static final int MAX_UPDATES_PER_SECOND = 1_000_000_000;

  private final List<List<TimedReport>> reportsByPartition = new ArrayList<>();
  private final FailureDetector detector;

  ReportIndex(ClusterState state, FailureDetector detector) {
    this.detector = detector;
    for (int i = 0; i < state.assignments().size(); i++) {
      reportsByPartition.add(new ArrayList<>());
    }
    for (Member member : state.members()) {
      for (TimedReport timed : detector.getReports(member.memberId())) {
        reportsByPartition.get(timed.report().partitionId()).add(timed);
      }
    }
  }

  /** Returns the last report of {@code kind} by the primary of {@code set}, however old. */
  @Nullable TimedReport findByPrimary(int partitionId, ReplicaSet set, ReportKind kind) {
    return findReport(partitionId, set, kind, set.primary(), null);
  }

  /** Returns whether the primary of {@code set} last said that {@code replica} has caught up. */
  boolean isCaughtUp(int partitionId, ReplicaSet set, ReplicaId replica) {
    return hasReceivedLog(partitionId, set, replica)
        && !isReadyAtLevel(partitionId, set, replica, LoadLevel.SLOW_DISK);
  }

  /** Returns whether {@code replica} has caught up apart from its latest saves. */
  boolean hasReceivedLog(int partitionId, ReplicaSet set, ReplicaId replica) {
    return findReport(partitionId, set, ReportKind.LEARNER_READY, set.primary(), replica) != null;
  }

  /** Returns whether a replica that has caught up has no capacity for more work at present. */
  boolean isCongested(int partitionId, ReplicaSet set, ReplicaId replica) {
    return isReadyAtLevel(partitionId, set, replica, LoadLevel.CONGESTED);
  }

  /** Returns whether {@code replica} has caught up, and has capacity to spare. */
  boolean isLight(int partitionId, ReplicaSet set, ReplicaId replica) {
    return isReadyAtLevel(partitionId, set, replica, LoadLevel.LIGHT);
  }

  /** Returns the rate that a partition's active primary last reported, or -1 if it has not. */
  long getUpdatesPerSecond(int partitionId, Assignment assignment) {
    ReplicaSet active = assignment.active();
    TimedReport load = active == null ? null : findByPrimary(partitionId, active, ReportKind.LOAD);
    return load == null ? -1 : Math.clamp(load.report().value(), 0, MAX_UPDATES_PER_SECOND);
  }

  /** Returns the primary's current report that its agent is saturated. */
  @Nullable TimedReport findSaturation(int partitionId, ReplicaSet set) {
    return detector.hasFreshReports(set.primary().memberId())
        ? findByPrimary(partitionId, set, ReportKind.SATURATED)
        : null;
  }

  /** Returns the primary's current report that {@code replica} is unreachable. */
  @Nullable TimedReport findUnreachable(int partitionId, ReplicaSet set, ReplicaId replica) {
    return detector.hasFreshReports(set.primary().memberId())
        ? findReport(partitionId, set, ReportKind.BACKUP_UNREACHABLE, set.primary(), replica)
        : null;
  }

  /** Returns {@code backup}'s current report that the primary's lease has expired. */
  @Nullable TimedReport findExpiry(int partitionId, ReplicaSet set, ReplicaId backup) {
    return detector.hasFreshReports(backup.memberId())
        ? findReport(partitionId, set, ReportKind.PRIMARY_EXPIRED, backup, null)
        : null;
  }

  /** Returns whether a responsive replica holds the seal of {@code set}, or a later entry. */
  boolean hasLogBeyond(int partitionId, ReplicaSet set) {
    return reportsByPartition.get(partitionId).stream()
        .filter(timed -> timed.report().kind() == ReportKind.LOG_END)
        .filter(timed -> detector.isResponsive(timed.reporterId()))
        .anyMatch(timed ->
            timed.report().epoch() > set.epoch()
                || (timed.report().epoch() == set.epoch() && timed.report().subject() == 1));
  }

  private boolean isReadyAtLevel(int partitionId, ReplicaSet set, ReplicaId replica, byte level) {
    TimedReport ready =
        findReport(partitionId, set, ReportKind.LEARNER_READY, set.primary(), replica);
    return ready != null && ready.report().value() == level;
  }

  private @Nullable TimedReport findReport(
      int partitionId,
      ReplicaSet set,
      ReportKind kind,
      ReplicaId reporter,
      @Nullable ReplicaId subject) {
    for (TimedReport timed : reportsByPartition.get(partitionId)) {
      Report report = timed.report();
      if (report.kind() == kind
          && report.epoch() == set.epoch()
          && timed.reporterId() == reporter.memberId()
          && (subject == null || report.subject() == subject.memberId())) {
        return timed;
      }
    }
    return null;
  }
}
