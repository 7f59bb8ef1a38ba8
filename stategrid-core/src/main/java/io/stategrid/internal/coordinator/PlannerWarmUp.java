package io.stategrid.internal.coordinator;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterRecord;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Heartbeat;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.cluster.Ownership;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.Report;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.consensus.Voter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Plans the start and a failover of an imaginary cluster, and discards the result.
 *
 * <p>A new coordinator's first plan is on the path of a failover. Loading and linking the planners
 * there added 18 to 30 ms; see journal/placement.md.
 */
public final class PlannerWarmUp {
  private static final int HOST_COUNT = 4;
  private static final int PARTITION_COUNT = 64;
  private static final int STEP_COUNT = 20;
  private static final long STEP_NS = 60_000_000;

  private PlannerWarmUp() {}

  public static void planFailover() {
    List<Member> members = new ArrayList<>();
    for (int id = 1; id <= HOST_COUNT; id++) {
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), id);
      members.add(
          new Member(
              id,
              id,
              "host" + id,
              0,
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
            1,
            PARTITION_COUNT,
            HOST_COUNT,
            1,
            STEP_NS,
            detector,
            new CatalogPlanner(1, (_, _) -> {}));
    for (int step = 1; step <= STEP_COUNT; step++) {
      long failedId = step > 2 ? HOST_COUNT : 0;
      for (Member member : members) {
        if (member.memberId() != failedId) {
          List<Report> reports = createReports(record.state(), member.memberId(), failedId);
          detector.addHeartbeat(
              new Heartbeat(member, PARTITION_COUNT, 1, step, 1, 0, 0, 0, 0, reports, null),
              step * STEP_NS);
        }
      }
      ClusterPlanner.Plan plan = planner.createPlan(record, voters, step * STEP_NS);
      record = plan.record();
      voters = plan.voters();
      record.encode();
    }
  }

  private static List<Report> createReports(ClusterState state, long memberId, long failedId) {
    List<Report> reports = new ArrayList<>();
    for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
      Assignment assignment = state.getAssignments().get(partitionId);
      ReplicaSet set = assignment.getNewest();
      if (set != null && set.primary().memberId() == memberId) {
        reports.add(new Report(ReportKind.OPENED, partitionId, set.epoch(), 0, 0));
        for (ReplicaId replica : assignment.getAllReplicas()) {
          ReportKind kind =
              replica.memberId() == failedId
                  ? ReportKind.BACKUP_UNREACHABLE
                  : ReportKind.REPLICA_CAUGHT_UP;
          reports.add(new Report(kind, partitionId, set.epoch(), replica.memberId(), 0));
        }
      } else if (set != null && set.primary().memberId() == failedId) {
        reports.add(new Report(ReportKind.PRIMARY_EXPIRED, partitionId, set.epoch(), 0, 0));
      }
    }
    return reports;
  }
}
