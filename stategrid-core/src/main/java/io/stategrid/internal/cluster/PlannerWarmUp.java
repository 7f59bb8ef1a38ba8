package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.consensus.Voter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Plans the start and a failover of an imaginary cluster, once per JVM, and discards the result.
 *
 * <p>A new coordinator's first plan is on the path of a failover. Loading and linking the planners
 * there added 18 to 30 ms; see journal/decisions/placement.md.
 */
final class PlannerWarmUp {
  private static final int HOST_COUNT = 4;
  private static final int PARTITION_COUNT = 64;
  private static final int STEP_COUNT = 20;
  private static final long STEP_NS = 60_000_000;

  static {
    planFailover();
  }

  private PlannerWarmUp() {}

  /** Returns once this class is initialized, which runs the warm-up. */
  static void ensureComplete() {}

  private static void planFailover() {
    List<Member> members = new ArrayList<>();
    for (int id = 1; id <= HOST_COUNT; id++) {
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), id);
      members.add(
          new Member(
              id,
              id,
              "host" + id,
              0,
              true,
              id,
              address,
              id,
              Ownership.OWNER,
              List.of(),
              MemberState.UP,
              0));
    }
    List<Assignment> table = Collections.nCopies(PARTITION_COUNT, Assignment.UNASSIGNED);
    ClusterState state =
        new ClusterState(1, 1, false, HOST_COUNT + 1, members, table, Catalog.EMPTY);
    ClusterRecord record = ClusterRecord.createFirst(1, state);
    List<Voter> voters = List.of(members.getFirst().toVoter());
    FailureDetector detector = new FailureDetector(0, 0);
    ClusterPlanner planner =
        new ClusterPlanner(
            1, PARTITION_COUNT, HOST_COUNT, 1, detector, new CatalogPlanner(1, (_, _) -> {}));
    for (int step = 1; step <= STEP_COUNT; step++) {
      long failedId = step > 2 ? HOST_COUNT : 0;
      for (Member member : members) {
        if (member.memberId() != failedId) {
          List<Report> reports = createReports(record.state(), member.memberId(), failedId);
          detector.addHeartbeat(
              new Heartbeat(
                  member,
                  PARTITION_COUNT,
                  1,
                  step,
                  1,
                  Lineage.EMPTY.getHead(),
                  0,
                  0,
                  0,
                  0,
                  reports,
                  null,
                  null),
              step * STEP_NS);
        }
      }
      ClusterPlanner.Plan plan = planner.createPlan(record, voters, null, step * STEP_NS);
      record = plan.record();
      voters = plan.voters();
      record.encode();
    }
  }

  private static List<Report> createReports(ClusterState state, long memberId, long failedId) {
    List<Report> reports = new ArrayList<>();
    for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      ReplicaSet set = assignment.getNewest();
      if (set != null && set.primary().memberId() == memberId) {
        reports.add(new Report(ReportKind.OPENED, partitionId, set.epoch(), 0, 0));
        for (ReplicaId replica : assignment.getAllReplicas()) {
          ReportKind kind =
              replica.memberId() == failedId
                  ? ReportKind.BACKUP_UNREACHABLE
                  : ReportKind.LEARNER_READY;
          reports.add(new Report(kind, partitionId, set.epoch(), replica.memberId(), 0));
        }
      } else if (set != null && set.primary().memberId() == failedId) {
        reports.add(new Report(ReportKind.PRIMARY_EXPIRED, partitionId, set.epoch(), 0, 0));
      }
    }
    return reports;
  }
}
