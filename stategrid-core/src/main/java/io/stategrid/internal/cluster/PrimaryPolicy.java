package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The one rule that chooses primaries. See journal/decisions/one-placement-rule.md.
 *
 * <p>A primary that can keep its role does so until a move has shown a lasting gain. Each other
 * replica has a score, which rises while a move to it would gain, and falls otherwise. The role
 * moves at a score of 1. A role that moves, for whatever reason, goes to the first candidate in the
 * order of {@link #compareCandidates}.
 */
final class PrimaryPolicy {
  /** How long an owner must be saturated, beside a light backup, before a role leaves it. */
  private static final double RELIEF_DELAY_S = 0.75;

  /** The most expensive partition goes last, because it may saturate its successor too. */
  private static final double LAST_RELIEF_DELAY_S = 5;

  /** A partition that takes this share of its agent's time would saturate any successor. */
  private static final int MIN_DOMINANT_PERMILLE = 250;

  /** The score that a relief takes from the owner's other roles, while its effect is measured. */
  private static final double RELIEF_SCORE_COST = 0.45;

  /** That cost is divided between the moves of one in this many of an owner's partitions. */
  private static final int PARTITIONS_PER_RELIEF = 8;

  /** An idle owner wastes one share of the cluster, so its gain falls as the cluster grows. */
  private static final double BALANCE_DELAY_PER_HOST_S = 1;

  /** Beyond this size, the cost of a move grows too: every process handles two cluster states. */
  private static final double SMALL_CLUSTER_HOST_COUNT = 10;

  /** The score that a candidate loses per second, for each percent by which it stalls more. */
  private static final double SCORE_PER_STALL_PERCENT = 0.02;

  /** The score of one replica, and its change per second since the last plan. */
  private static final class Gain {
    double score;
    double ratePerSecond;
    boolean isRelief;
  }

  /** The gains of moving one partition away from its present primary, by node id. */
  private record Gains(long primaryNodeId, Map<Long, Gain> byNodeId) {}

  private final FailureDetector detector;
  private final PartitionWeights weights;
  private final OwnerLoads loads;
  private final List<Gains> gainsByPartition = new ArrayList<>();
  private List<List<Long>> targets = List.of();
  private long updateTimeNs;

  PrimaryPolicy(int partitionCount, FailureDetector detector, PartitionWeights weights) {
    this.detector = detector;
    this.weights = weights;
    loads = new OwnerLoads(weights);
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      gainsByPartition.add(new Gains(0, Map.of()));
    }
  }

  /**
   * Starts a plan.
   *
   * @param newTargets each partition's node ids. The first is its primary in an even placement.
   */
  void updateScores(
      ClusterState state, ReportIndex reports, List<List<Long>> newTargets, int hostCount) {
    double elapsedSeconds = (detector.getTimeNs() - updateTimeNs) / 1e9;
    updateTimeNs = detector.getTimeNs();
    targets = newTargets;
    for (int partitionId = 0; partitionId < gainsByPartition.size(); partitionId++) {
      for (Gain gain : gainsByPartition.get(partitionId).byNodeId().values()) {
        gain.score = Math.clamp(gain.score + gain.ratePerSecond * elapsedSeconds, 0, 1);
      }
    }
    for (int partitionId = 0; partitionId < gainsByPartition.size(); partitionId++) {
      detectMove(partitionId, state.assignments().get(partitionId).getNewest());
    }
    loads.updateLoads(state, reports, updateTimeNs);
    for (int partitionId = 0; partitionId < targets.size(); partitionId++) {
      updateRates(partitionId, state, reports, hostCount);
    }
  }

  /**
   * Orders the candidates for a role that must move, the best first.
   *
   * @param isSudden whether many roles move at once, which a member with cold code cannot take
   */
  Comparator<Member> compareCandidates(int partitionId, boolean isSudden) {
    return Comparator.comparing((Member member) -> detector.isSlow(member.memberId()))
        .thenComparing(member -> detector.isQuarantined(member.memberId()))
        .thenComparing(detector.getHostHealth()::isStalling)
        .thenComparing(member -> !loads.hasRoom(member.nodeId(), partitionId))
        .thenComparing(member -> isSudden && loads.getInitialCount(member.nodeId()) == 0)
        .thenComparing(member -> !isHome(partitionId, member.nodeId()))
        .thenComparingLong(member -> loads.getLoad(member.nodeId()));
  }

  /** Returns the one of {@code candidates} that should replace a running primary, or null. */
  @Nullable Member findSuccessor(int partitionId, Member primary, List<Member> candidates) {
    return candidates.stream()
        .filter(member -> !detector.isQuarantined(member.memberId()))
        .filter(member ->
            detector.isSlow(primary.memberId()) || hasLastingGain(partitionId, primary, member))
        .min(compareCandidates(partitionId, false))
        .orElse(null);
  }

  /** Returns why {@link #findSuccessor} has replaced {@code primary}. */
  PrimaryChanges.Reason getReason(Member primary) {
    if (detector.isSlow(primary.memberId())) {
      return PrimaryChanges.Reason.SLOW_HOST;
    }
    return loads.isSaturated(primary.nodeId())
        ? PrimaryChanges.Reason.SATURATED
        : PrimaryChanges.Reason.PLACEMENT;
  }

  /** Records a move for the rest of this plan, which may not be committed. */
  void recordMove(int partitionId, long oldNodeId, long newNodeId) {
    loads.moveRole(partitionId, oldNodeId, newNodeId);
  }

  /** Returns the number of the node's primary roles before this plan. */
  long getInitialCount(long nodeId) {
    return loads.getInitialCount(nodeId);
  }

  /**
   * Returns the partition ids in the order of their moves: the urgent ones, then the saturated
   * owners' by descending cost, and then the others. Their light partitions get a successor's code
   * compiled before a hot one follows.
   */
  List<Integer> orderMoves(IntPredicate isUrgent) {
    List<Integer> partitionIds = new ArrayList<>(weights.orderPartitions(isUrgent));
    partitionIds.sort(
        Comparator.comparingLong(id -> isUrgent.test(id) ? Long.MIN_VALUE : -loads.getCost(id)));
    return partitionIds;
  }

  private boolean hasLastingGain(int partitionId, Member primary, Member candidate) {
    Gain gain = gainsByPartition.get(partitionId).byNodeId().get(candidate.nodeId());
    if (gain == null || gain.score < 1 || gain.ratePerSecond <= 0) {
      return false;
    }
    // The earlier moves of this plan may have taken the gain.
    return gain.isRelief
        ? !loads.hasGivenUpRole(primary.nodeId())
            && canRelieve(partitionId, primary.nodeId(), candidate.nodeId())
        : canBalance(partitionId, primary.nodeId(), candidate.nodeId());
  }

  /** Discards the scores of a role that has moved. It precedes the update of the loads. */
  private void detectMove(int partitionId, @Nullable ReplicaSet newest) {
    Gains gains = gainsByPartition.get(partitionId);
    if (newest == null || newest.primary().nodeId() == gains.primaryNodeId()) {
      return;
    }
    gainsByPartition.set(partitionId, new Gains(newest.primary().nodeId(), new HashMap<>()));
    Gain taken = gains.byNodeId().get(newest.primary().nodeId());
    if (taken == null || !taken.isRelief || taken.score < 1) {
      return;
    }
    long nodeId = gains.primaryNodeId();
    loads.recordCapacity(nodeId, updateTimeNs);
    double cost =
        RELIEF_SCORE_COST
            / Math.ceilDiv(Math.max(1, loads.getInitialCount(nodeId)), PARTITIONS_PER_RELIEF);
    for (Gains other : gainsByPartition) {
      if (other.primaryNodeId() == nodeId) {
        other.byNodeId().values().forEach(gain -> gain.score = Math.min(gain.score, 1 - cost));
      }
    }
  }

  private void updateRates(
      int partitionId, ClusterState state, ReportIndex reports, int hostCount) {
    Gains gains = gainsByPartition.get(partitionId);
    ReplicaSet set = state.assignments().get(partitionId).getNewest();
    if (set == null) {
      return;
    }
    long primaryId = gains.primaryNodeId();
    List<Long> target = targets.get(partitionId);
    gains.byNodeId().keySet().retainAll(target);
    double reliefRate = computeReliefRate(partitionId, set, reports);
    double balanceRate = 1 / (BALANCE_DELAY_PER_HOST_S * hostCount * Math.max(1, hostCount / SMALL_CLUSTER_HOST_COUNT));
    for (long nodeId : target) {
      if (nodeId == primaryId) {
        continue;
      }
      Gain gain = gains.byNodeId().computeIfAbsent(nodeId, _ -> new Gain());
      Member candidate = state.getMemberByNodeId(nodeId);
      gain.isRelief =
          reliefRate > 0
              && reports.isLight(partitionId, set, candidate.toReplicaId())
              && canRelieve(partitionId, primaryId, nodeId);
      if (!detector.isUsable(candidate)) {
        gain.score = 0;
        gain.ratePerSecond = 0;
      } else if (gain.isRelief) {
        gain.ratePerSecond = reliefRate;
      } else if (isHome(partitionId, nodeId) && loads.isWithinCapacity(nodeId, partitionId)) {
        HostHealth health = detector.getHostHealth();
        long excessPercent =
            health.getStallPercent(candidate)
                - health.getStallPercent(state.findMemberByNodeId(primaryId));
        gain.ratePerSecond = balanceRate - SCORE_PER_STALL_PERCENT * Math.max(0, excessPercent);
      } else {
        gain.ratePerSecond = -1 / RELIEF_DELAY_S;
      }
    }
  }

  private double computeReliefRate(int partitionId, ReplicaSet set, ReportIndex reports) {
    TimedReport saturation = reports.findSaturation(partitionId, set);
    long nodeId = set.primary().nodeId();
    if (saturation == null) {
      return 0;
    }
    if (!loads.isMostExpensive(partitionId, nodeId)) {
      return 1 / RELIEF_DELAY_S;
    }
    return loads.getInitialCount(nodeId) == 1 && saturation.report().value() < MIN_DOMINANT_PERMILLE
        ? 1 / LAST_RELIEF_DELAY_S
        : 0;
  }

  /** A capacity may date from cold code, so it forbids no move that lowers the peak load. */
  private boolean canRelieve(int partitionId, long primaryId, long nodeId) {
    return loads.hasRoom(nodeId, partitionId)
        || loads.computeLoadWith(nodeId, partitionId) < loads.getLoad(primaryId);
  }

  /** Roles move for balance only towards the even placement, and so never in a cycle. */
  private boolean canBalance(int partitionId, long primaryId, long nodeId) {
    return isHome(partitionId, nodeId)
        && loads.isWithinCapacity(nodeId, partitionId)
        && (loads.isSaturated(primaryId) || !loads.isSaturated(nodeId))
        && loads.computeLoadWith(nodeId, partitionId) <= loads.getLoad(primaryId);
  }

  private boolean isHome(int partitionId, long nodeId) {
    return !targets.isEmpty() && targets.get(partitionId).getFirst() == nodeId;
  }
}
