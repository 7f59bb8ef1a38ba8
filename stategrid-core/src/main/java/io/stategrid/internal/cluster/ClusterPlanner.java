package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next cluster record and voters from the committed ones and the failure detector. It
 * sends nothing and reads no clock. A mistake here costs time, never an update: the replicas fence
 * and prove every epoch themselves.
 */
final class ClusterPlanner {
  /**
   * The result of planning.
   *
   * @param isUrgent the record replaces a failed replica
   * @param failoverCount how many of those replicas are primaries
   * @param isAwaitingTimeout an accusation is pending, so the next plan should follow soon
   * @param membersToProbe members whose immediate heartbeat would help the next plan
   */
  record Plan(
      ClusterRecord record,
      List<Voter> voters,
      boolean isUrgent,
      int failoverCount,
      boolean isAwaitingTimeout,
      List<Member> membersToProbe,
      PrimaryChanges primaryChanges) {}

  /**
   * After a cold start, absent replicas are awaited until no further one has joined for this long.
   */
  private static final long RESTART_QUIET_PERIOD_NS = 3_000_000_000L;

  private static final long SEAL_TIMEOUT_NS = 2_000_000_000;

  private final long localMemberId;
  private final int initialHostCount;
  private final FailureDetector detector;
  private final CatalogPlanner catalogPlanner;
  private final PartitionWeights weights;
  private final PlacementTracker placement;
  private final PrimaryPolicy policy;

  private final Map<Long, Long> handoffTimesNs = new HashMap<>();
  private final Set<Long> restartedNodeIds = new HashSet<>();
  private final int[] newestEpochs;
  private final long[] newestEpochTimesNs;
  private boolean isAwaitingRestarts;
  private long lastAdmissionNs;
  private long stopStartNs = -1;

  ClusterPlanner(
      long localMemberId,
      int partitionCount,
      int initialHostCount,
      int ownersPerHost,
      FailureDetector detector,
      CatalogPlanner catalogPlanner) {
    this.localMemberId = localMemberId;
    this.detector = detector;
    this.catalogPlanner = catalogPlanner;
    this.initialHostCount = initialHostCount;
    weights = new PartitionWeights(partitionCount);
    placement = new PlacementTracker(ownersPerHost, weights);
    policy = new PrimaryPolicy(detector, weights);
    newestEpochs = new int[partitionCount];
    newestEpochTimesNs = new long[partitionCount];
  }

  Plan createPlan(ClusterRecord record, List<Voter> voters, @Nullable Voter witness, long nowNs) {
    ClusterState committed = record.state();
    detector.advanceTime(committed, nowNs);
    Member self = committed.findMember(localMemberId);
    // A member that has outlived the stop of all others continues as if it had restarted.
    boolean isRestarted =
        self == null
            || (committed.isStopping() && !self.hasCallerId() && committed.areAllMembersLeaving());
    if (committed.isStopping() && !isRestarted) {
      return new Plan(
          planStop(record, nowNs),
          voters,
          true,
          0,
          false,
          List.of(),
          new PrimaryChanges(committed));
    }
    boolean wasAwaitingRestarts = isRestarted || isAwaitingRestarts;
    ClusterState state =
        OwnerEligibility.planOwnership(
            committed,
            MembershipPlanner.planMembers(committed, voters, detector, catalogPlanner),
            wasAwaitingRestarts);
    updateRestartWait(state, isRestarted, nowNs);
    Set<Integer> acceptedIds = isAwaitingRestarts ? Set.of() : findAcceptedPartitionIds(state);
    if (state.isRolledBack() && acceptedIds.size() == state.assignments().size()) {
      state = state.withRollbackSource("").withNewLossEpoch(localMemberId + state.version());
    }
    ReportIndex reports = new ReportIndex(state, detector);
    weights.updateRates(state, reports, nowNs);
    placement.updateTargets(state, voters, detector, reports);
    policy.updateLoads(state, reports, placement.getTargets(), placement.getHostCount());
    PrimaryChanges changes = new PrimaryChanges(state);
    FailoverPlanner failover =
        new FailoverPlanner(state, detector, reports, placement.getTargets(), policy, changes);
    List<Assignment> assignments = new ArrayList<>(state.assignments());

    boolean isUrgent =
        repairPartitions(assignments, failover, acceptedIds, wasAwaitingRestarts, nowNs);
    if (failover.hasAcceptedLoss()) {
      state = state.withNewLossEpoch(localMemberId + state.version());
    }
    failover.getSuspectedMemberIds().forEach(detector::addSuspicion);
    if (!isUrgent && !isAwaitingRestarts && !placement.getTargets().isEmpty()) {
      migratePartitions(state, assignments, reports, voters, changes, nowNs);
    }
    boolean isStopping = !isRestarted && isStopRequested(state);
    // A change of voters takes two commits, and may move the leadership: failover goes first.
    List<Voter> nextVoters =
        isUrgent || isStopping ? voters : planVoters(state, voters, witness, nowNs);
    return new Plan(
        new ClusterRecord(
            record.clusterId(),
            record.formerClusters(),
            state.withTable(assignments, isStopping),
            false,
            detector.getFalseSuspicionScore(),
            detector.getHostHealth().listSlowHosts(),
            record.lineage()),
        nextVoters,
        isUrgent,
        failover.getFailoverCount(),
        failover.hasPendingAccusation() || detector.getHostHealth().isAwaitingConfirmation(),
        failover.getAccusedMemberIds().stream()
            .map(state::findMember)
            .filter(Objects::nonNull)
            .toList(),
        changes);
  }

  private boolean repairPartitions(
      List<Assignment> assignments,
      FailoverPlanner failover,
      Set<Integer> acceptedIds,
      boolean wasAwaitingRestarts,
      long nowNs) {
    boolean hasRepaired = false;
    for (int partitionId : weights.orderPartitions(_ -> true)) {
      Assignment assignment = failover.applyProgress(partitionId, assignments.get(partitionId));
      ReplicaSet newest = assignment.getNewest();
      if (newest == null) {
        continue;
      }
      if (newestEpochs[partitionId] != newest.epoch()) {
        newestEpochs[partitionId] = newest.epoch();
        newestEpochTimesNs[partitionId] = nowNs;
      }
      Assignment repaired =
          acceptedIds.contains(partitionId)
              ? failover.planLossAcceptance(partitionId, assignment, newest)
              : null;
      if (repaired == null) {
        long ageNs = nowNs - newestEpochTimesNs[partitionId];
        repaired = failover.planRepair(partitionId, assignment, newest, ageNs, isAwaitingRestarts);
      }
      hasRepaired |= repaired != null;
      assignments.set(
          partitionId,
          repaired == null
              ? assignment.withRepairDeferred(
                  wasAwaitingRestarts && failover.mayProveLog(partitionId, assignment, newest))
              : repaired);
    }
    return hasRepaired;
  }

  private void migratePartitions(
      ClusterState state,
      List<Assignment> assignments,
      ReportIndex reports,
      List<Voter> voters,
      PrimaryChanges changes,
      long nowNs) {
    MigrationPlanner migration =
        new MigrationPlanner(
            state,
            assignments,
            placement.getTargets(),
            policy,
            detector,
            reports,
            handoffTimesNs,
            changes);
    for (int partitionId : policy.orderMoves(migration::isUrgent)) {
      Assignment assignment = assignments.get(partitionId);
      List<Long> target = placement.getTargets().get(partitionId);
      ReplicaSet active = assignment.active();
      if (!assignment.proposed().isEmpty()) {
        continue;
      }
      if (active != null) {
        assignments.set(
            partitionId,
            migration.planStep(
                partitionId, assignment, active, target, placement.isSettled(nowNs)));
      } else if (canOpenFirstEpoch(voters)) {
        assignments.set(partitionId, migration.planFirstEpoch(target));
      }
    }
  }

  /** The first update must survive a crash of the coordinator, so the voters come first. */
  private boolean canOpenFirstEpoch(List<Voter> voters) {
    int hostCount = placement.getHostCount();
    return hostCount >= initialHostCount
        && voters.size() >= Math.min(VoterPlanner.SMALL_GROUP_SIZE, hostCount);
  }

  private List<Voter> planVoters(
      ClusterState state, List<Voter> voters, @Nullable Voter witness, long nowNs) {
    Set<Long> ownerNodeIds = new HashSet<>();
    if (!isAwaitingRestarts && placement.isSettled(nowNs)) {
      placement.getTargets().forEach(ownerNodeIds::addAll);
    }
    return VoterPlanner.planVoters(
        state,
        voters,
        witness,
        detector,
        isAwaitingRestarts,
        member -> ownerNodeIds.contains(member.nodeId()));
  }

  private void updateRestartWait(ClusterState state, boolean isRestarted, long nowNs) {
    if (!isAwaitingRestarts && !isRestarted) {
      return;
    }
    Set<Long> nodeIds = new HashSet<>();
    state
        .assignments()
        .forEach(row -> row.getAllReplicas().forEach(id -> nodeIds.add(id.nodeId())));
    boolean hasAbsentReplica = false;
    for (long nodeId : nodeIds) {
      Member member = state.findHolder(nodeId);
      if (member == null || !detector.isResponsive(member.memberId())) {
        hasAbsentReplica = true;
      } else if (restartedNodeIds.add(nodeId)) {
        lastAdmissionNs = nowNs;
      }
    }
    lastAdmissionNs = isRestarted ? nowNs : lastAdmissionNs;
    isAwaitingRestarts = hasAbsentReplica && nowNs - lastAdmissionNs < RESTART_QUIET_PERIOD_NS;
    if (!isAwaitingRestarts) {
      placement.discardTargets();
    }
  }

  /** When all members leave, they stop the cluster, so that their logs are sealed. */
  private boolean isStopRequested(ClusterState state) {
    return streamRequesters(state).anyMatch(heartbeat -> heartbeat.hasFlag(Heartbeat.STOP_CLUSTER))
        || (state.areAllMembersLeaving() && detector.getLeaveDurationNs(localMemberId) >= 0);
  }

  private Set<Integer> findAcceptedPartitionIds(ClusterState state) {
    return streamRequesters(state)
        .map(Heartbeat::lossAcceptance)
        .filter(acceptance -> acceptance != null && acceptance.appliesTo(state))
        .flatMap(acceptance -> acceptance.partitionIds().stream())
        .collect(Collectors.toSet());
  }

  /** Leaves out a member that has expired, whose requests may date from before a long pause. */
  private Stream<Heartbeat> streamRequesters(ClusterState state) {
    return detector.getFreshHeartbeats().stream()
        .filter(heartbeat -> {
          Member member = state.findMember(heartbeat.sender().memberId());
          return heartbeat.joinRequest() != null || (member != null && member.hasCallerId());
        });
  }

  /** Only activates epochs, and completes the stop when every primary that can seal has sealed. */
  private ClusterRecord planStop(ClusterRecord record, long nowNs) {
    ClusterState state = record.state();
    stopStartNs = stopStartNs < 0 ? nowNs : stopStartNs;
    ReportIndex reports = new ReportIndex(state, detector);
    FailoverPlanner failover =
        new FailoverPlanner(state, detector, reports, List.of(), policy, new PrimaryChanges(state));
    List<Assignment> assignments = new ArrayList<>();
    boolean isSealed = true;
    for (Assignment committed : state.assignments()) {
      int partitionId = assignments.size();
      Assignment assignment = failover.applyProgress(partitionId, committed);
      ReplicaSet newest = assignment.getNewest();
      assignments.add(assignment);
      isSealed &=
          newest == null
              || assignment.unprovenLog() != null
              || detector.isDown(newest.primary().memberId())
              || reports.findByPrimary(partitionId, newest, ReportKind.SEALED) != null;
    }
    boolean isStopped = record.isStopped() || isSealed || nowNs - stopStartNs >= SEAL_TIMEOUT_NS;
    return new ClusterRecord(
        record.clusterId(),
        record.formerClusters(),
        state.withTable(assignments, true),
        isStopped,
        0,
        List.of(),
        record.lineage());
  }
}
