package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Processor;
import java.util.SortedSet;
import java.util.concurrent.locks.LockSupport;

/** Waits until primaries have learned a {@linkplain Grid#getClusterValue cluster value}. */
final class ClusterValues {
  record Request(String name) {}

  record Reply(long value) {}

  static final Processor<Request, Reply> READ_VALUE =
      Processor.of(
          "risk.read_cluster_value",
          1,
          Request.class,
          Reply.class,
          (context, arguments, result) -> {
            result.set(new Reply(context.getClusterValue(arguments.get().name())));
            context.reject();
          });

  private static final long POLL_INTERVAL_NS = 2_000_000;

  private ClusterValues() {}

  /** Calls {@link #awaitValue} for each partition, and returns the ids of those that failed. */
  static SortedSet<Integer> awaitAllPartitions(Grid grid, String name) {
    return PartitionSweep.forEachPartition(
        grid, _ -> true, partitionId -> awaitValue(grid, findRoutingKey(grid, partitionId), name));
  }

  /**
   * Waits until the primary of {@code routingKey} has this member's value. Each later primary has
   * it too, because a later cluster state appoints that.
   */
  static void awaitValue(Grid grid, long routingKey, String name) {
    long startNs = System.nanoTime();
    RiskScope scope = RiskScope.ofBook(routingKey);
    while (GridCalls.callProcessor(grid, READ_VALUE, scope, new Request(name)).value()
        != grid.getClusterValue(name)) {
      if (System.nanoTime() - startNs > grid.getConfig().getUpdateTimeout().toNanos()) {
        throw new GridException(
            "the primary of partitionId=%d has not learned the cluster value name=%s"
                .formatted(grid.getPartitionId(routingKey), name));
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
  }

  static long findRoutingKey(Grid grid, int partitionId) {
    long routingKey = 0;
    while (grid.getPartitionId(routingKey) != partitionId) {
      routingKey++;
    }
    return routingKey;
  }
}
