package io.stategrid;

import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.operator.SeedConnection;
import io.stategrid.internal.transport.Transport;

/** Operations on a cluster as a whole, from any process that can reach its seeds. */
public final class GridAdmin {
  private GridAdmin() {}

  /**
   * Creates a new, empty cluster, as {@code stategrid init} does. It waits for every seed to be a
   * running member, which is blocked in {@link Grid#join} until then. A call that has timed out or
   * was interrupted may be repeated, and concurrent calls create one cluster.
   *
   * <p>Call it once in a cluster's life, and <b>never from start-up code</b>: if every seed had
   * lost its data directory, that would create a second cluster.
   *
   * @param config a member's configuration. Only the cluster name, secret, seeds and join timeout
   *     are used; without seeds, the member at its advertised address is the only seed.
   * @throws GridException if a seed, or a member that has contacted one, knows a cluster; if the
   *     seeds' settings disagree; if the join timeout passes; or if this thread is interrupted
   */
  public static void createCluster(GridConfig config) {
    try (SeedConnection seeds = new SeedConnection(config, config.getJoinTimeout());
        Transport transport = seeds.openTransport(seeds.findLocalAddress())) {
      CreationStatus status = seeds.createCluster(transport, _ -> {});
      if (status.kind() != CreationStatus.Kind.CREATED) {
        throw new GridException(
            "did not create cluster " + config.getClusterName() + ": " + status.description());
      }
    }
  }
}
