package io.stategrid.internal.cluster;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Sums each node's primary roles by weight, so that one plan spreads new ones over the candidates.
 */
final class PrimaryLoads {
  private final PartitionWeights weights;
  private final Long2LongHashMap initialCountsByNodeId = new Long2LongHashMap(0);
  private final Long2LongHashMap loadsByNodeId = new Long2LongHashMap(0);

  /** Starts with the primaries of the newest sets of {@code assignments}. */
  PrimaryLoads(List<Assignment> assignments, PartitionWeights weights) {
    this.weights = weights;
    for (int partitionId = 0; partitionId < assignments.size(); partitionId++) {
      ReplicaSet newest = assignments.get(partitionId).getNewest();
      if (newest != null) {
        long nodeId = newest.primary().nodeId();
        initialCountsByNodeId.put(nodeId, getInitialCount(nodeId) + 1);
        addRole(nodeId, partitionId);
      }
    }
  }

  /**
   * Returns whether the node had no primary role before this plan, so that its code may be cold.
   */
  boolean isCold(long nodeId) {
    return getInitialCount(nodeId) == 0;
  }

  /** Returns the number of the node's primary roles before this plan. */
  long getInitialCount(long nodeId) {
    return initialCountsByNodeId.get(nodeId);
  }

  long getLoad(long nodeId) {
    return loadsByNodeId.get(nodeId);
  }

  void addRole(long nodeId, int partitionId) {
    loadsByNodeId.put(nodeId, getLoad(nodeId) + weights.getWeight(partitionId));
  }
}
