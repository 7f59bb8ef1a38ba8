package io.stategrid.internal.cluster;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Sums each node's primary roles by weight, so that one plan spreads new ones over the candidates.
 */
final class PrimaryLoads {
  private final PartitionWeights weights;
  private final Long2LongHashMap loadsByNodeId = new Long2LongHashMap(0);

  /** Starts with the primaries of the newest sets of {@code assignments}. */
  PrimaryLoads(List<Assignment> assignments, PartitionWeights weights) {
    this.weights = weights;
    for (int partitionId = 0; partitionId < assignments.size(); partitionId++) {
      ReplicaSet newest = assignments.get(partitionId).getNewest();
      if (newest != null) {
        addRole(newest.primary().nodeId(), partitionId);
      }
    }
  }

  long getLoad(long nodeId) {
    return loadsByNodeId.get(nodeId);
  }

  void addRole(long nodeId, int partitionId) {
    loadsByNodeId.put(nodeId, getLoad(nodeId) + weights.getWeight(partitionId));
  }
}
