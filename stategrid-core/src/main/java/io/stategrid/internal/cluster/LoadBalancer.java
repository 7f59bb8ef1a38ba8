package io.stategrid.internal.cluster;

import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;

/**
 * Moves primaries between replica groups until the owners' loads are nearly equal.
 *
 * <p>Each move lowers the sum of the fourth powers of the loads, which the busiest owners dominate.
 * An owner's heaviest partition never moves, so a partition that outweighs a mean owner ends up
 * alone. The result is a fixed point: balancing it again moves nothing.
 */
final class LoadBalancer {
  /** The cost of an update at a backup, relative to its cost at the primary. */
  static final double BACKUP_LOAD_FACTOR = 1.0 / 3;

  /** Per unit of moved weight: the owners must still differ by about 5% after the move. */
  private static final double MIN_COST_REDUCTION = 1;

  private static final int NONE = TargetPlanner.NO_GROUP;

  private final int[][] ownerIndexesByGroup;
  private final int[] groupIndexByPartition;
  private final IntBinaryOperator lostReplicaCounter;

  /** In units of the mean owner's load, as are {@link #ownerLoads}. */
  private final double[] weights;

  private final double[] ownerLoads;

  /**
   * Creates a balancer that updates {@code groupIndexByPartition}.
   *
   * @param groupIndexByOwner the index of the group in which each node id is the primary
   * @param lostReplicaCounter returns how many replicas of a partition id are outside a group index
   */
  LoadBalancer(
      List<List<Long>> groups,
      Map<Long, Integer> groupIndexByOwner,
      List<Integer> partitionWeights,
      int[] groupIndexByPartition,
      IntBinaryOperator lostReplicaCounter) {
    this.groupIndexByPartition = groupIndexByPartition;
    this.lostReplicaCounter = lostReplicaCounter;
    ownerIndexesByGroup =
        groups.stream()
            .map(group -> group.stream().mapToInt(groupIndexByOwner::get).toArray())
            .toArray(int[][]::new);
    double totalLoad =
        partitionWeights.stream().mapToDouble(weight -> weight).sum()
            * (1 + BACKUP_LOAD_FACTOR * (groups.getFirst().size() - 1));
    weights =
        partitionWeights.stream()
            .mapToDouble(weight -> weight * (groups.size() / totalLoad))
            .toArray();
    ownerLoads = new double[groups.size()];
  }

  /** Assigns the partitions without a group, balances, and returns whether any partition moved. */
  boolean balanceLoad() {
    for (int partitionId = 0; partitionId < weights.length; partitionId++) {
      addLoad(groupIndexByPartition[partitionId], weights[partitionId]);
    }
    boolean hasMoved = false;
    for (int partitionId = 0; partitionId < weights.length; partitionId++) {
      if (groupIndexByPartition[partitionId] == NONE) {
        assignPartition(partitionId);
        hasMoved = true;
      }
    }
    while (relieveOwners()) {
      hasMoved = true;
    }
    return hasMoved;
  }

  private void assignPartition(int partitionId) {
    int bestGroup = NONE;
    double minCost = Double.MAX_VALUE;
    for (int group = 0; group < ownerLoads.length; group++) {
      double cost = addLoad(group, weights[partitionId]);
      addLoad(group, -weights[partitionId]);
      cost *= 1 + lostReplicaCounter.applyAsInt(partitionId, group);
      if (cost < minCost) {
        minCost = cost;
        bestGroup = group;
      }
    }
    movePartition(partitionId, bestGroup);
  }

  /** Relieves the busiest owner that has a useful move, until each has been found without one. */
  private boolean relieveOwners() {
    boolean[] isFinished = new boolean[ownerLoads.length];
    boolean hasMoved = false;
    for (int source; (source = findBusiestOwner(isFinished)) != NONE; ) {
      isFinished[source] = !applyBestMove(source);
      hasMoved |= !isFinished[source];
    }
    return hasMoved;
  }

  private int findBusiestOwner(boolean[] isFinished) {
    int busiest = NONE;
    for (int owner = 0; owner < ownerLoads.length; owner++) {
      if (!isFinished[owner] && (busiest == NONE || ownerLoads[owner] > ownerLoads[busiest])) {
        busiest = owner;
      }
    }
    return busiest;
  }

  /** Applies the move from {@code source} with the highest cost reduction per replica to copy. */
  private boolean applyBestMove(int source) {
    int heaviestId = findHeaviestPartition(source);
    int bestId = NONE;
    int bestGroup = NONE;
    double bestScore = 0;
    for (int partitionId = 0; partitionId < weights.length; partitionId++) {
      if (groupIndexByPartition[partitionId] != source || partitionId == heaviestId) {
        continue;
      }
      double weight = weights[partitionId];
      double removalGain = -addLoad(source, -weight);
      for (int group = 0; group < ownerLoads.length; group++) {
        double gain = removalGain - addLoad(group, weight);
        addLoad(group, -weight);
        if (gain > Math.max(bestScore, MIN_COST_REDUCTION * weight)) {
          double score = gain / (1 + lostReplicaCounter.applyAsInt(partitionId, group));
          if (score > bestScore) {
            bestScore = score;
            bestId = partitionId;
            bestGroup = group;
          }
        }
      }
      addLoad(source, weight);
    }
    if (bestId != NONE) {
      movePartition(bestId, bestGroup);
    }
    return bestId != NONE;
  }

  private int findHeaviestPartition(int group) {
    int heaviestId = NONE;
    for (int partitionId = 0; partitionId < weights.length; partitionId++) {
      if (groupIndexByPartition[partitionId] == group
          && (heaviestId == NONE || weights[partitionId] > weights[heaviestId])) {
        heaviestId = partitionId;
      }
    }
    return heaviestId;
  }

  private void movePartition(int partitionId, int group) {
    addLoad(groupIndexByPartition[partitionId], -weights[partitionId]);
    addLoad(group, weights[partitionId]);
    groupIndexByPartition[partitionId] = group;
  }

  /** Adds {@code weight} to the owners of {@code group}, and returns the change of the cost. */
  private double addLoad(int group, double weight) {
    double costChange = 0;
    for (int i = 0; group != NONE && i < ownerIndexesByGroup[group].length; i++) {
      int owner = ownerIndexesByGroup[group][i];
      costChange -= computeCost(ownerLoads[owner]);
      ownerLoads[owner] += i == 0 ? weight : BACKUP_LOAD_FACTOR * weight;
      costChange += computeCost(ownerLoads[owner]);
    }
    return costChange;
  }

  private static double computeCost(double load) {
    return load * load * load * load;
  }
}
