package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes where each partition's replicas should be.
 *
 * <p>Every owner is the home of the same number of partitions, give or take one, and is their first
 * primary. From then on, {@link PrimaryPolicy} chooses among the replicas. All of an owner's
 * partitions have the same further replicas: the owners of the next hosts in the ring. A partition
 * changes its home only for balance, and those whose existing replicas stay in use move first.
 * Among those, the partitions that have lost their owner go to the least loaded ones, the heaviest
 * first, and an owner above its share gives up its lightest.
 */
final class TargetPlanner {
  private static final int NO_GROUP = -1;

  private final List<List<Long>> groups;
  private final List<List<Long>> currentSets = new ArrayList<>();
  private final List<List<Long>> holders = new ArrayList<>();
  private final Map<Long, Integer> groupIndexByOwner = new HashMap<>();
  private final int[] groupIndexByPartition;
  private final int[] partitionCounts;
  private final long[] loads;
  private final PartitionWeights weights;
  private boolean hasMoved;

  private TargetPlanner(
      ClusterState state,
      List<List<Long>> groups,
      List<List<Long>> previousTargets,
      PartitionWeights weights) {
    this.groups = groups;
    this.weights = weights;
    loads = new long[groups.size()];
    for (List<Long> group : groups) {
      groupIndexByOwner.put(group.getFirst(), groupIndexByOwner.size());
    }
    groupIndexByPartition = new int[state.assignments().size()];
    partitionCounts = new int[groups.size()];
    for (Assignment assignment : state.assignments()) {
      ReplicaSet newest = assignment.getNewest();
      List<ReplicaId> replicas = newest == null ? new ArrayList<>() : newest.getReplicas();
      List<Long> nodeIds = replicas.stream().map(ReplicaId::nodeId).toList();
      groupIndexByPartition[holders.size()] =
          findGroupIndex(
              nodeIds, previousTargets.isEmpty() ? List.of() : previousTargets.get(holders.size()));
      currentSets.add(nodeIds);
      replicas.addAll(assignment.learners());
      holders.add(
          replicas.stream()
              .map(ReplicaId::nodeId)
              .filter(groupIndexByOwner::containsKey)
              .distinct()
              .toList());
    }
  }

  /**
   * Returns each partition's node ids, its home first; or an empty list if {@code layout} has too
   * few hosts for the required backups.
   */
  static List<List<Long>> planTargets(
      ClusterState state,
      OwnerLayout layout,
      List<List<Long>> previousTargets,
      PartitionWeights weights) {
    int backupCount =
        Availability.getTargetBackupCount(state.requiredBackups(), layout.ownersByHost().size());
    if (backupCount < state.requiredBackups()) {
      return List.of();
    }
    TargetPlanner planner =
        new TargetPlanner(state, layout.createReplicaGroups(backupCount), previousTargets, weights);
    if (previousTargets.isEmpty()) {
      planner.inferHomes();
    }
    planner.balanceCounts(backupCount);
    boolean keepsReplicas =
        !planner.hasMoved
            && layout.cutLinks().isEmpty()
            && planner.isCurrentBalanced(state, backupCount);
    List<List<Long>> targets = new ArrayList<>();
    for (int groupIndex : planner.groupIndexByPartition) {
      List<Long> group = planner.groups.get(groupIndex);
      if (keepsReplicas) {
        List<Long> current = new ArrayList<>(planner.currentSets.get(targets.size()));
        Collections.rotate(current, -current.indexOf(group.getFirst()));
        group = current;
      }
      targets.add(group);
    }
    return targets;
  }

  /** A partition keeps its home while that has a replica, wherever its primary role has moved. */
  private int findGroupIndex(List<Long> nodeIds, List<Long> previousTarget) {
    if (nodeIds.isEmpty()) {
      return NO_GROUP;
    }
    int primaryIndex = groupIndexByOwner.getOrDefault(nodeIds.getFirst(), NO_GROUP);
    return previousTarget.isEmpty() || !nodeIds.contains(previousTarget.getFirst())
        ? primaryIndex
        : groupIndexByOwner.getOrDefault(previousTarget.getFirst(), primaryIndex);
  }

  /**
   * A new coordinator knows no homes, and finds them by their replicas. The primaries would mislead
   * it into moving every partition whose role has moved.
   */
  private void inferHomes() {
    int maxCount = Math.ceilDiv(groupIndexByPartition.length, groups.size());
    int[] counts = new int[groups.size()];
    List<Integer> displacedIds = new ArrayList<>();
    for (int partitionId = 0; partitionId < groupIndexByPartition.length; partitionId++) {
      if (hasReplicasOfGroup(partitionId, groupIndexByPartition[partitionId])) {
        counts[groupIndexByPartition[partitionId]]++;
      } else {
        displacedIds.add(partitionId);
      }
    }
    for (int partitionId : displacedIds) {
      for (long nodeId : holders.get(partitionId)) {
        int groupIndex = groupIndexByOwner.getOrDefault(nodeId, NO_GROUP);
        if (hasReplicasOfGroup(partitionId, groupIndex) && counts[groupIndex] < maxCount) {
          groupIndexByPartition[partitionId] = groupIndex;
          counts[groupIndex]++;
          break;
        }
      }
    }
  }

  private boolean hasReplicasOfGroup(int partitionId, int groupIndex) {
    return groupIndex != NO_GROUP && holders.get(partitionId).containsAll(groups.get(groupIndex));
  }

  private void balanceCounts(int backupCount) {
    for (int partitionId = 0; partitionId < groupIndexByPartition.length; partitionId++) {
      countPartition(partitionId, 1);
    }

    List<Integer> partitionIds =
        weights.orderPartitions(id -> groupIndexByPartition[id] == NO_GROUP);
    int partitionCount = groupIndexByPartition.length;
    for (int quota = partitionCount / groups.size();
        quota <= Math.ceilDiv(partitionCount, groups.size());
        quota++) {
      for (int maxLostCount = 0; maxLostCount <= backupCount + 1; maxLostCount++) {
        for (int partitionId : partitionIds) {
          movePartition(
              partitionId, quota, maxLostCount > backupCount ? Integer.MAX_VALUE : maxLostCount);
        }
      }
    }
  }

  /** Moves a partition from an owner above {@code quota} to the least loaded one below it. */
  private void movePartition(int partitionId, int quota, int maxLostCount) {
    int source = groupIndexByPartition[partitionId];
    if (source != NO_GROUP && partitionCounts[source] <= quota) {
      return;
    }
    int best = NO_GROUP;
    for (int index = 0; index < groups.size(); index++) {
      if (partitionCounts[index] < quota
          && (best == NO_GROUP || loads[index] < loads[best])
          && countLostReplicas(partitionId, groups.get(index)) <= maxLostCount) {
        best = index;
      }
    }
    if (best != NO_GROUP) {
      countPartition(partitionId, -1);
      groupIndexByPartition[partitionId] = best;
      countPartition(partitionId, 1);
      hasMoved = true;
    }
  }

  /** Adds a partition to its group's totals if {@code sign} is 1, or removes it if that is -1. */
  private void countPartition(int partitionId, int sign) {
    int groupIndex = groupIndexByPartition[partitionId];
    if (groupIndex != NO_GROUP) {
      partitionCounts[groupIndex] += sign;
      loads[groupIndex] += sign * weights.getWeight(partitionId);
    }
  }

  private int countLostReplicas(int partitionId, List<Long> group) {
    int lostCount = 0;
    for (Long nodeId : holders.get(partitionId)) {
      lostCount += group.contains(nodeId) ? 0 : 1;
    }
    return lostCount;
  }

  /** A reboot reorders the ring, which is no reason to move a complete and even placement. */
  private boolean isCurrentBalanced(ClusterState state, int backupCount) {
    Map<Long, Integer> replicaCounts = new HashMap<>();
    groupIndexByOwner.keySet().forEach(nodeId -> replicaCounts.put(nodeId, 0));
    for (int partitionId = 0; partitionId < currentSets.size(); partitionId++) {
      List<Long> nodeIds = currentSets.get(partitionId);
      if (nodeIds.size() != backupCount + 1
          || !nodeIds.equals(holders.get(partitionId))
          || !ReplicaSet.hasDistinctHosts(
              nodeIds.stream().map(state::getMemberByNodeId).toList())) {
        return false;
      }
      nodeIds.forEach(nodeId -> replicaCounts.merge(nodeId, 1, Integer::sum));
    }
    return Collections.max(replicaCounts.values()) - Collections.min(replicaCounts.values())
        <= backupCount + 1;
  }
}
