package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.PrimaryChanges.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The one rule that chooses primaries. A primary that can keep its role does so until {@link
 * #findGain} has a lasting reason for a move. A role that moves, for whatever reason, goes to the
 * first candidate of {@link #compareCandidates}. See journal/decisions/one-placement-rule.md.
 */
final class PrimaryPolicy {
  /** A partition that takes this share of its agent's time would saturate any successor. */
  private static final int MIN_DOMINANT_PERMILLE = 250;

  /** An idle owner wastes one share of the cluster, so its gain falls as the cluster grows. */
  private static final double BALANCE_DELAY_PER_HOST_NS = 1e9;

  /** Beyond this size, the cost of a move grows too: every process handles two cluster states. */
  private static final double SMALL_CLUSTER_HOST_COUNT = 10;

  private final FailureDetector detector;
  private final PartitionWeights weights;

  /** By member id, so that a restarted process has no history. */
  private final Map<Long, OwnerLoad> loadsByMemberId = new HashMap<>();

  /** For the partitions of saturated owners: the thousandths of the agent's time that they take. */
  private final Map<Integer, Long> permillesByPartitionId = new HashMap<>();

  private List<List<Long>> targets = List.of();
  private long balanceDelayNs;
  private boolean hasPlanned;

  PrimaryPolicy(FailureDetector detector, PartitionWeights weights) {
    this.detector = detector;
    this.weights = weights;
  }

  /**
   * Starts a plan.
   *
   * @param newTargets each partition's node ids. The first is its home: its primary in an even
   *     placement.
   */
  void updateLoads(
      ClusterState state, ReportIndex reports, List<List<Long>> newTargets, int hostCount) {
    long nowNs = detector.getTimeNs();
    targets = newTargets;
    balanceDelayNs =
        (long)
            (BALANCE_DELAY_PER_HOST_NS
                * hostCount
                * Math.max(1, hostCount / SMALL_CLUSTER_HOST_COUNT));
    permillesByPartitionId.clear();
    loadsByMemberId.keySet().removeIf(memberId -> state.findMember(memberId) == null);
    loadsByMemberId.values().forEach(load -> load.beginPlan(nowNs));
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      ReplicaSet newest = state.assignments().get(partitionId).getNewest();
      if (newest != null) {
        addPartition(partitionId, newest, reports);
      }
    }
    loadsByMemberId.forEach((memberId, load) -> {
      load.completeMeasurement(nowNs);
      // An earlier coordinator may have had a reason to move roles away from any replica.
      if (!hasPlanned || hasIncident(state.findMember(memberId))) {
        load.recordIncident(nowNs);
      }
    });
    hasPlanned = true;
  }

  /**
   * Returns the partition ids in the order of their moves: the urgent ones, then the saturated
   * owners' by descending cost, and then the others. Their light partitions get a successor's code
   * compiled before a hot one follows.
   */
  List<Integer> orderMoves(IntPredicate isUrgent) {
    List<Integer> partitionIds = new ArrayList<>(weights.orderPartitions(isUrgent));
    partitionIds.sort(
        Comparator.comparingLong(id -> isUrgent.test(id) ? Long.MIN_VALUE : -computeCost(id)));
    return partitionIds;
  }

  /**
   * Orders the candidates for a role, the best first.
   *
   * @param isSudden whether many roles move at once, which a member with cold code cannot take
   */
  Comparator<Member> compareCandidates(int partitionId, boolean isSudden) {
    return Comparator.comparing((Member member) -> detector.isSlow(member.memberId()))
        .thenComparing(member -> detector.isQuarantined(member.memberId()))
        .thenComparing(detector.getHostHealth()::isStalling)
        .thenComparing(member -> !hasRoom(member, partitionId))
        .thenComparing(member -> isSudden && countRoles(member) == 0)
        .thenComparing(this::hasRecentIncident)
        .thenComparing(member -> !isHome(partitionId, member))
        .thenComparingLong(member -> getLoad(member.memberId()).getWeight());
  }

  /** Returns why {@code candidate} should replace a running primary, or null if it should not. */
  @Nullable Reason findGain(int partitionId, Member primary, Member candidate) {
    if (detector.isQuarantined(candidate.memberId())
        || detector.getHostHealth().isStalling(candidate)) {
      return null;
    }
    if (detector.isSlow(primary.memberId())) {
      return Reason.SLOW_HOST;
    }
    OwnerLoad source = getLoad(primary.memberId());
    OwnerLoad destination = getLoad(candidate.memberId());
    long newWeight = destination.getWeight() + weights.getWeight(partitionId);
    // A capacity may date from cold code, so it forbids no relief that clearly lowers the peak.
    if (isReliefDue(partitionId, source)
        && destination.isLight()
        && (hasRoom(candidate, partitionId)
            || newWeight < OwnerLoad.USABLE_CAPACITY_SHARE * source.getWeight())) {
      return Reason.SATURATED;
    }
    // Roles move for balance only towards their homes, and so never in a cycle.
    return isHome(partitionId, candidate)
            && !hasRecentIncident(candidate)
            && destination.isWithinCapacity(newWeight, detector.getTimeNs())
            && (source.isSaturated() || !destination.isSaturated())
            && newWeight <= source.getWeight()
        ? Reason.PLACEMENT
        : null;
  }

  /** Records a move for the rest of this plan, which may not be committed. */
  void recordMove(int partitionId, long oldMemberId, Member successor, Reason reason) {
    long weight = weights.getWeight(partitionId);
    getLoad(oldMemberId).planRemoval(weight, reason == Reason.SATURATED);
    getLoad(successor.memberId()).planAddition(weight);
  }

  /** Returns the number of the member's primary roles before this plan. */
  int countRoles(Member member) {
    return getLoad(member.memberId()).getRoleCount();
  }

  private void addPartition(int partitionId, ReplicaSet set, ReportIndex reports) {
    OwnerLoad load = getLoad(set.primary().memberId());
    load.addRole(weights.getWeight(partitionId));
    FailureDetector.TimedReport saturation = reports.findSaturation(partitionId, set);
    if (saturation != null) {
      permillesByPartitionId.put(partitionId, saturation.report().value());
      load.addSaturation(partitionId, computeCost(partitionId), saturation.report().value() > 0);
    }
    for (ReplicaId backup : set.backups()) {
      getLoad(backup.memberId()).addLevel(reports.isLight(partitionId, set, backup));
    }
  }

  /** Returns 0 unless the partition's owner is saturated. The weight orders equal shares. */
  private long computeCost(int partitionId) {
    Long permille = permillesByPartitionId.get(partitionId);
    return permille == null ? 0 : (permille << Integer.SIZE) + weights.getWeight(partitionId);
  }

  /**
   * The most expensive partition goes last, because it may saturate its successor too. An idle one
   * relieves nobody, and only escapes from a partition that saturates the owner by itself.
   */
  private boolean isReliefDue(int partitionId, OwnerLoad source) {
    Long permille = permillesByPartitionId.get(partitionId);
    if (permille == null) {
      return false;
    }
    if (source.isMostExpensive(partitionId)) {
      return permille < MIN_DOMINANT_PERMILLE && source.isLastReliefDue();
    }
    return source.isReliefDue() && (permille > 0 || source.getActiveRoleCount() <= 1);
  }

  private boolean hasIncident(@Nullable Member member) {
    if (member == null) {
      return false;
    }
    long memberId = member.memberId();
    HostHealth health = detector.getHostHealth();
    return !member.isRunning()
        || (detector.isQuarantined(memberId) && !detector.isSlow(memberId))
        || health.hasSymptom(memberId)
        || health.isStalling(member);
  }

  private boolean hasRecentIncident(Member member) {
    return getLoad(member.memberId()).hasIncidentAfter(detector.getTimeNs() - balanceDelayNs);
  }

  private boolean hasRoom(Member member, int partitionId) {
    OwnerLoad load = getLoad(member.memberId());
    long newWeight = load.getWeight() + weights.getWeight(partitionId);
    return !load.isSaturated() && load.isWithinCapacity(newWeight, detector.getTimeNs());
  }

  private boolean isHome(int partitionId, Member member) {
    return !targets.isEmpty() && targets.get(partitionId).getFirst() == member.nodeId();
  }

  private OwnerLoad getLoad(long memberId) {
    return loadsByMemberId.computeIfAbsent(memberId, _ -> new OwnerLoad());
  }
}
