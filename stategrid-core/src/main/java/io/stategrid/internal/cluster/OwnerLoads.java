package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.FailureDetector.TimedReport;
import java.util.HashMap;
import java.util.Map;

/**
 * What {@link PrimaryPolicy} knows of each owner: the weights of its primary roles, whether it
 * keeps up with them, and the load at which it last did not.
 */
final class OwnerLoads {
  /** An owner is filled only to this share of the load that has saturated it. */
  private static final double USABLE_CAPACITY_SHARE = 0.75;

  /** Compiled code, other processes and the updates' cost change, so a capacity is not final. */
  private static final double CAPACITY_DOUBLING_TIME_NS = 120e9;

  /** A capacity is forgotten when its owner has easily carried that load for this long. */
  private static final long REFUTATION_DELAY_NS = 2_000_000_000;

  private static final class Owner {
    int initialCount;
    long initialLoad;
    long load;
    boolean hasGivenUpRole;
    boolean isSaturated;
    boolean isLight;
    int mostExpensivePartitionId;

    /** The load at which it last had to be relieved, or 0. */
    long saturatingLoad;

    long saturationTimeNs;
    long refutationStartNs = Long.MAX_VALUE;
  }

  private final PartitionWeights weights;
  private final Map<Long, Owner> ownersByNodeId = new HashMap<>();
  private final Map<Integer, Long> costsByPartitionId = new HashMap<>();
  private long nowNs;

  OwnerLoads(PartitionWeights weights) {
    this.weights = weights;
  }

  /** Starts a plan with the primaries of the newest sets of {@code state}. */
  void updateLoads(ClusterState state, ReportIndex reports, long timeNs) {
    nowNs = timeNs;
    costsByPartitionId.clear();
    ownersByNodeId.keySet().removeIf(nodeId -> state.findMemberByNodeId(nodeId) == null);
    for (Owner owner : ownersByNodeId.values()) {
      owner.initialCount = 0;
      owner.initialLoad = 0;
      owner.hasGivenUpRole = false;
      owner.isSaturated = false;
      owner.isLight = false;
    }
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      ReplicaSet newest = state.assignments().get(partitionId).getNewest();
      if (newest != null) {
        addPartition(partitionId, newest, reports);
      }
    }
    for (Owner owner : ownersByNodeId.values()) {
      owner.load = owner.initialLoad;
      if (!owner.isLight || owner.isSaturated || owner.load < owner.saturatingLoad) {
        owner.refutationStartNs = Long.MAX_VALUE;
      } else if (owner.refutationStartNs > nowNs) {
        owner.refutationStartNs = nowNs;
      } else if (nowNs - owner.refutationStartNs >= REFUTATION_DELAY_NS) {
        owner.saturatingLoad = 0;
      }
    }
  }

  /** Records that the node's load before the last plan was more than it could serve. */
  void recordCapacity(long nodeId, long timeNs) {
    Owner owner = getOwner(nodeId);
    owner.saturatingLoad = owner.initialLoad;
    owner.saturationTimeNs = timeNs;
    owner.refutationStartNs = Long.MAX_VALUE;
  }

  void moveRole(int partitionId, long oldNodeId, long newNodeId) {
    getOwner(oldNodeId).hasGivenUpRole = true;
    getOwner(oldNodeId).load -= weights.getWeight(partitionId);
    getOwner(newNodeId).load += weights.getWeight(partitionId);
  }

  /** Returns whether this plan moves a role away from the node. */
  boolean hasGivenUpRole(long nodeId) {
    return getOwner(nodeId).hasGivenUpRole;
  }

  /** Returns the number of the node's primary roles before this plan. */
  long getInitialCount(long nodeId) {
    return getOwner(nodeId).initialCount;
  }

  long getLoad(long nodeId) {
    return getOwner(nodeId).load;
  }

  long computeLoadWith(long nodeId, int partitionId) {
    return getLoad(nodeId) + weights.getWeight(partitionId);
  }

  boolean isSaturated(long nodeId) {
    return getOwner(nodeId).isSaturated;
  }

  /** Returns false if the node is saturated, or is known to be with a further role. */
  boolean hasRoom(long nodeId, int partitionId) {
    return !isSaturated(nodeId) && isWithinCapacity(nodeId, partitionId);
  }

  /** Returns false if a further role would bring the node close to an earlier saturation. */
  boolean isWithinCapacity(long nodeId, int partitionId) {
    Owner owner = getOwner(nodeId);
    if (owner.saturatingLoad == 0) {
      return true;
    }
    double growthFactor = Math.pow(2, (nowNs - owner.saturationTimeNs) / CAPACITY_DOUBLING_TIME_NS);
    return owner.isLight
        && computeLoadWith(nodeId, partitionId)
            < USABLE_CAPACITY_SHARE * growthFactor * owner.saturatingLoad;
  }

  /** Returns whether the partition takes the most time of a saturated owner. */
  boolean isMostExpensive(int partitionId, long primaryNodeId) {
    Owner owner = getOwner(primaryNodeId);
    return owner.isSaturated && owner.mostExpensivePartitionId == partitionId;
  }

  /** Returns a positive cost of a saturated owner's partition, and 0 for any other. */
  long getCost(int partitionId) {
    return costsByPartitionId.getOrDefault(partitionId, 0L);
  }

  private void addPartition(int partitionId, ReplicaSet set, ReportIndex reports) {
    Owner owner = getOwner(set.primary().nodeId());
    owner.initialCount++;
    owner.initialLoad += weights.getWeight(partitionId);
    for (ReplicaId backup : set.backups()) {
      getOwner(backup.nodeId()).isLight |= reports.isLight(partitionId, set, backup);
    }
    TimedReport saturation = reports.findSaturation(partitionId, set);
    if (saturation != null) {
      // The weight orders the partitions that take equal shares of the agent's time.
      long cost = (saturation.report().value() << Integer.SIZE) + weights.getWeight(partitionId);
      costsByPartitionId.put(partitionId, cost);
      if (!owner.isSaturated || cost > getCost(owner.mostExpensivePartitionId)) {
        owner.mostExpensivePartitionId = partitionId;
      }
      owner.isSaturated = true;
    }
  }

  private Owner getOwner(long nodeId) {
    return ownersByNodeId.computeIfAbsent(nodeId, _ -> new Owner());
  }
}
