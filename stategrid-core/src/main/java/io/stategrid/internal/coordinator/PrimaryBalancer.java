package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.EpochReason;
import io.stategrid.internal.cluster.Impairment;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.coordinator.FailureDetector.TimedReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replica of a partition is its primary.
 *
 * <p>A member's <em>cost</em> is the share of its agent's time that its primaries take, plus a
 * penalty while it is saturated. A forced change picks the replica with the lowest cost. An
 * optional one either relieves a saturated member, if that gains {@link #COST_RATIO}, or restores
 * the preferred primary, unless that loses as much. So no move undoes another, and nothing moves
 * while every primary is the preferred one and none is saturated.
 */
final class PrimaryBalancer {
  /** A change of a partition's primary. */
  record Handoff(Member successor, EpochReason reason) {}

  /** The threshold: costs that differ by less than this factor count as equal. */
  private static final double COST_RATIO = 1.25;

  /** The rate limit: a member receives one optional primary role in this time. */
  private static final long HANDOFF_INTERVAL_NS = 200_000_000;

  /** A member receives optional roles once it has been healthy and caught up for this long. */
  private static final long MIN_HEALTHY_DURATION_NS = 2_000_000_000;

  /** An equal share of idle partitions costs this much, so that those are spread by count. */
  private static final int IDLE_SHARE_PERMILLE = 100;

  /** With this penalty a member that is short of CPU time sheds all, and an overloaded one some. */
  private static final int SATURATION_PERMILLE = 250;

  /** A new primary's measurement starts from zero, so its predecessor's counts for this long. */
  private static final long LOAD_SETTLING_NS = 1_000_000_000;

  private final FailureDetector detector;
  private final long[] partitionLoads;
  private final Long2LongCounterMap loadsByNodeId = new Long2LongCounterMap(0);
  private final Long2LongCounterMap countsByNodeId = new Long2LongCounterMap(0);

  /** By member id, the earliest time of its next optional primary role. */
  private final Map<Long, Long> nextHandoffTimesNs = new HashMap<>();

  private double idlePartitionCost;

  PrimaryBalancer(FailureDetector detector, int partitionCount) {
    this.detector = detector;
    partitionLoads = new long[partitionCount];
  }

  /** Starts a plan: computes the costs of {@code state}, and notes who cannot take a role yet. */
  void beginPlan(ClusterState state, ReportIndex reports) {
    long healthyTimeNs = detector.getTimeNs() + MIN_HEALTHY_DURATION_NS;
    nextHandoffTimesNs.keySet().removeIf(memberId -> state.findMember(memberId) == null);
    for (Member member : state.getMembers()) {
      if (!member.isRunning()
          || detector.findImpairment(member.memberId()) != null
          || !nextHandoffTimesNs.containsKey(member.memberId())) {
        nextHandoffTimesNs.put(member.memberId(), healthyTimeNs);
      }
    }
    int ownerCount = Math.max(1, state.getPlacement().owners().size());
    idlePartitionCost = IDLE_SHARE_PERMILLE * Math.min(1.0 * ownerCount / partitionLoads.length, 1);
    loadsByNodeId.clear();
    countsByNodeId.clear();
    for (int partitionId = 0; partitionId < partitionLoads.length; partitionId++) {
      Assignment assignment = state.getAssignments().get(partitionId);
      ReplicaSet newest = assignment.getNewest();
      if (newest == null) {
        continue;
      }
      updateLoad(partitionId, reports.findByPrimary(partitionId, newest, ReportKind.LOAD));
      addRoles(partitionId, newest.primary().nodeId(), 1);
      for (ReplicaId learner : assignment.learners()) {
        if (!reports.isCaughtUp(partitionId, newest, learner)
            && reports.findUnreachable(partitionId, newest, learner) == null
            && assignment.proposed().isEmpty()) {
          nextHandoffTimesNs.put(learner.memberId(), healthyTimeNs);
        }
      }
    }
  }

  /** Returns the order in which members are chosen for a forced change: healthy and idle first. */
  Comparator<Member> getForcedOrder() {
    return Comparator.comparing((Member member) -> Roles.hasImpairedHost(member, detector))
        .thenComparing(member -> detector.isQuarantined(member.memberId()))
        .thenComparingDouble(this::getCost);
  }

  /**
   * Returns the optional handoff of {@code partitionId} that is due, or null.
   *
   * @param candidates the other replicas that have caught up
   * @param preferred the preferred primary, or null if it is absent
   * @param isDisplaced whether {@code primary} must give up its replica
   */
  @Nullable Handoff findHandoff(
      int partitionId,
      Member primary,
      List<Member> candidates,
      @Nullable Member preferred,
      boolean isDisplaced) {
    if (preferred != null && candidates.contains(preferred) && canReceiveRole(preferred)) {
      if (isDisplaced || getCostWith(preferred, partitionId) <= COST_RATIO * getCost(primary)) {
        return new Handoff(preferred, EpochReason.REBALANCING);
      }
    }
    boolean hasNoPreferred =
        preferred == null || detector.findImpairment(preferred.memberId()) != null;
    if (!isSaturated(primary) && !(isDisplaced && hasNoPreferred)) {
      return null;
    }
    Member best =
        candidates.stream().filter(this::canReceiveRole).min(getForcedOrder()).orElse(null);
    if (best == null) {
      return null;
    }
    if (isDisplaced) {
      return new Handoff(best, EpochReason.REBALANCING);
    }
    return COST_RATIO * getCostWith(best, partitionId) < getCost(primary)
        ? new Handoff(best, EpochReason.PRIMARY_SATURATED)
        : null;
  }

  /** Records that this plan replaces the primary of {@code previous} by {@code successor}. */
  void recordChange(int partitionId, ReplicaSet previous, Member successor) {
    addRoles(partitionId, previous.primary().nodeId(), -1);
    addRoles(partitionId, successor.nodeId(), 1);
    nextHandoffTimesNs.merge(
        successor.memberId(), detector.getTimeNs() + HANDOFF_INTERVAL_NS, Math::max);
  }

  private void updateLoad(int partitionId, @Nullable TimedReport report) {
    if (report != null) {
      long load = report.report().value();
      boolean isSettled = detector.getTimeNs() - report.firstSeenNs() >= LOAD_SETTLING_NS;
      partitionLoads[partitionId] = isSettled ? load : Math.max(load, partitionLoads[partitionId]);
    }
  }

  private void addRoles(int partitionId, long nodeId, int count) {
    loadsByNodeId.addAndGet(nodeId, count * partitionLoads[partitionId]);
    countsByNodeId.addAndGet(nodeId, count);
  }

  private boolean canReceiveRole(Member member) {
    return detector.getTimeNs() >= nextHandoffTimesNs.getOrDefault(member.memberId(), 0L)
        && !detector.isQuarantined(member.memberId());
  }

  private boolean isSaturated(Member member) {
    return detector.findImpairment(member.memberId()) == Impairment.SATURATED;
  }

  private double getCostWith(Member member, int partitionId) {
    return getCost(member) + partitionLoads[partitionId] + idlePartitionCost;
  }

  private double getCost(Member member) {
    return loadsByNodeId.get(member.nodeId())
        + idlePartitionCost * countsByNodeId.get(member.nodeId())
        + (isSaturated(member) ? SATURATION_PERMILLE : 0);
  }
}
