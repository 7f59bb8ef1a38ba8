package io.stategrid.internal.cluster;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Sums each node's primary roles by weight, so that one plan spreads new ones over the candidates.
 */
final class PrimaryLoads {
  private final PartitionWeights weights;
  private final LongHashSet primaryNodeIds = new LongHashSet();
  private final Long2LongHashMap loadsByNodeId = new Long2LongHashMap(0);

  /** Starts with the primaries of the newest sets of {@code assignments}. */
  PrimaryLoads(List<Assignment> assignments, PartitionWeights weights) {
    this.weights = weights;
    for (int partitionId = 0; partitionId < assignments.size(); partitionId++) {
      ReplicaSet newest = assignments.get(partitionId).getNewest();
      if (newest != null) {
        primaryNodeIds.add(newest.primary().nodeId());
        addRole(newest.primary().nodeId(), partitionId);
      }
    }
  }

  /** Returns whether the node had no primary role before this plan, so that its code may be cold. */
  boolean isCold(long nodeId) {
    return !primaryNodeIds.contains(nodeId);
  }

  long getLoad(long nodeId) {
    return loadsByNodeId.get(nodeId);
  }

  void addRole(long nodeId, int partitionId) {
    loadsByNodeId.put(nodeId, getLoad(nodeId) + weights.getWeight(partitionId));
  }
}
