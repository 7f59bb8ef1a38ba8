package io.stategrid.internal.cluster;

import io.stategrid.ClusterStatus;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.consensus.QuorumTracker;
import java.util.List;

/**
 * A member's committed cluster state, for an operator. It may be out of date, or come from a disk.
 *
 * @param version the version of the state; 0 if the member has none
 * @param isStopping whether the whole cluster has been told to stop
 * @param voterGroups the member ids of the voters, and during a change also of the previous ones
 * @param logHolderNodeIds the directories that run and may hold logs
 * @param slowHosts the hosts that have lost roles because they would delay the others
 */
public record OperatorView(
    ClusterStatus status,
    int requiredBackups,
    long clusterId,
    long version,
    boolean isStopping,
    List<List<Long>> voterGroups,
    Catalog catalog,
    List<Long> logHolderNodeIds,
    List<SlowHost> slowHosts) {
  /** Starts the unavailable reason of each partition that accepting the loss would open. */
  public static final String POSSIBLE_LOSS_PREFIX = "the log cannot be proven complete";

  /** Returns whether the answering member is in contact with a coordinator. */
  public boolean hasCoordinator() {
    return status.coordinatorMemberId() != 0;
  }

  /** Says how many of {@code voterCount} voters a coordinator needs. */
  public static String describeQuorum(int voterCount) {
    int restartCount = Math.min(voterCount, QuorumTracker.getRestartQuorumSize(voterCount));
    return "a coordinator needs %d of the %d voters, and %d once one of those has restarted"
        .formatted(voterCount / 2 + 1, voterCount, restartCount);
  }
}
