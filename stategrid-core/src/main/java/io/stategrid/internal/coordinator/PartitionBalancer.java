package io.stategrid.internal.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives every replica group the same number of partitions, give or take one. A partition changes
 * its group only for balance, and those whose existing replicas stay in use move first.
 */
final class PartitionBalancer {
  private static final int NO_GROUP = -1;

  private final List<List<Long>> groups;
  private final List<List<Long>> holders = new ArrayList<>();
  private final int[] groupIndexByPartition;
  private final int[] partitionCounts;

  private PartitionBalancer(List<List<Long>> groups, List<List<Long>> previous) {
    this.groups = groups;
    Map<Long, Integer> groupIndexByOwner = new HashMap<>();
    for (List<Long> group : groups) {
      groupIndexByOwner.put(group.getFirst(), groupIndexByOwner.size());
    }
    groupIndexByPartition = new int[previous.size()];
    partitionCounts = new int[groups.size()];
    for (List<Long> nodeIds : previous) {
      int groupIndex =
          nodeIds.isEmpty()
              ? NO_GROUP
              : groupIndexByOwner.getOrDefault(nodeIds.getFirst(), NO_GROUP);
      groupIndexByPartition[holders.size()] = groupIndex;
      holders.add(nodeIds.stream().filter(groupIndexByOwner::containsKey).toList());
      if (groupIndex != NO_GROUP) {
        partitionCounts[groupIndex]++;
      }
    }
  }

  /**
   * Returns each partition's element of {@code groups}, which must not be empty.
   *
   * @param previous each partition's node ids so far, the primary first
   */
  static List<List<Long>> assignGroups(List<List<Long>> groups, List<List<Long>> previous) {
    PartitionBalancer balancer = new PartitionBalancer(groups, previous);
    int partitionCount = previous.size();
    int maxHolderCount = previous.stream().mapToInt(List::size).max().orElse(0);
    for (int quota = partitionCount / groups.size();
        quota <= Math.ceilDiv(partitionCount, groups.size());
        quota++) {
      for (int maxLostCount = 0; maxLostCount <= maxHolderCount; maxLostCount++) {
        for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
          balancer.movePartition(partitionId, quota, maxLostCount);
        }
      }
    }
    return Arrays.stream(balancer.groupIndexByPartition).mapToObj(groups::get).toList();
  }

  /** Moves a partition from a group above {@code quota} to the smallest one below it. */
  private void movePartition(int partitionId, int quota, int maxLostCount) {
    int source = groupIndexByPartition[partitionId];
    if (source != NO_GROUP && partitionCounts[source] <= quota) {
      return;
    }
    int best = NO_GROUP;
    for (int index = 0; index < groups.size(); index++) {
      if (partitionCounts[index] < (best == NO_GROUP ? quota : partitionCounts[best])
          && countLostReplicas(partitionId, groups.get(index)) <= maxLostCount) {
        best = index;
      }
    }
    if (best != NO_GROUP) {
      if (source != NO_GROUP) {
        partitionCounts[source]--;
      }
      partitionCounts[best]++;
      groupIndexByPartition[partitionId] = best;
    }
  }

  private int countLostReplicas(int partitionId, List<Long> group) {
    int lostCount = 0;
    for (Long nodeId : holders.get(partitionId)) {
      lostCount += group.contains(nodeId) ? 0 : 1;
    }
    return lostCount;
  }
}
