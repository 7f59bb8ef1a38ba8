package io.stategrid;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.operator.SeedConnection;
import io.stategrid.internal.transport.Transport;
import java.time.Duration;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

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
   * @param config a member's configuration. Only the cluster name and id, secret, seeds and join
   *     timeout are used; without seeds, the member at its advertised address is the only seed.
   * @throws GridException if {@code config} has a cluster id; if a seed, or a member that has
   *     contacted one, knows a cluster; if the seeds' settings disagree; if the join timeout
   *     passes; or if this thread is interrupted
   */
  public static void createCluster(GridConfig config) {
    try (SeedConnection seeds = new SeedConnection(config, config.getJoinTimeout());
        Transport transport = seeds.openTransport(seeds.negotiateLocalAddress())) {
      CreationStatus status = seeds.createCluster(transport, Catalog.EMPTY, _ -> {});
      if (status.kind() != CreationStatus.Kind.CREATED) {
        throw new GridException(
            "did not create cluster " + config.getClusterName() + ": " + status.description());
      }
    }
  }

  /**
   * Returns what the members have declared, as {@code stategrid catalog list} does.
   *
   * <p>This method and those that change the catalog use {@code config} as {@link #createCluster}
   * does. They throw a {@link GridException} if no coordinator answers within its join timeout, and
   * an {@link IllegalArgumentException} if the catalog lacks the processor or the table. A change
   * is committed when its method returns, and repeating it is harmless.
   */
  public static ClusterCatalog getCatalog(GridConfig config) {
    return requestCatalog(config, null).toClusterCatalog();
  }

  /**
   * Retires every version of a processor that the catalog has, before its removal. Its calls then
   * end as {@link Outcome#NOT_APPLIED}, and members without it can own partitions.
   */
  public static void retireProcessor(GridConfig config, String name) {
    requestCatalog(config, CatalogChange.setRetired(name, OptionalInt.empty(), true));
  }

  /** Retires one version of a processor, as before a rollback to a build that lacks it. */
  public static void retireProcessor(GridConfig config, String name, int version) {
    requestCatalog(config, CatalogChange.setRetired(name, OptionalInt.of(version), true));
  }

  /** Reverses the retirement of a version, which is callable again once every owner has it. */
  public static void reinstateProcessor(GridConfig config, String name, int version) {
    requestCatalog(config, CatalogChange.setRetired(name, OptionalInt.of(version), false));
  }

  /**
   * Changes the retention of a table that has one or is replicas-only, at once, also for its stored
   * rows. Running members continue, and those that start later must declare {@code retention}.
   */
  public static void setRetention(GridConfig config, String tableName, Duration retention) {
    requestCatalog(config, CatalogChange.setRetention(tableName, retention));
  }

  /**
   * Lets members start although they store rows of {@code tableId} and do not declare that table.
   * The rows are kept, and the first later declaration of the table applies to them.
   */
  public static void ignoreTable(GridConfig config, int tableId) {
    requestCatalog(config, CatalogChange.ignoreTable(tableId));
  }

  private static Catalog requestCatalog(GridConfig config, @Nullable CatalogChange change) {
    try (SeedConnection seeds = new SeedConnection(config, config.getJoinTimeout());
        Transport transport = seeds.openTransport(seeds.negotiateLocalAddress())) {
      return seeds.requestCatalog(transport, change);
    }
  }
}
