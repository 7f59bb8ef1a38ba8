package io.stategrid.testkit.simulation;

import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.CreationClient;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.cluster.SeedList;
import io.stategrid.internal.operator.PrivateRings;
import io.stategrid.internal.transport.HostTransport;
import java.util.random.RandomGenerator;

/** One run of {@code stategrid init}: the production client, on a host outside the cluster. */
public final class SimulatedInit implements AutoCloseable {
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final HostTransport transport;
  private final CreationClient client;

  /** Prepares a run with the settings that a member of {@code cluster} would have now. */
  public SimulatedInit(SimulatedCluster cluster) {
    this(cluster, Catalog.EMPTY);
  }

  /** Prepares a run whose cluster starts with {@code catalog}. */
  SimulatedInit(SimulatedCluster cluster, Catalog catalog) {
    scheduler = cluster.getScheduler();
    GridConfig config = cluster.createConfig(cluster.getProcesses().getFirst());
    RandomGenerator random = cluster.splitRandom();
    process = cluster.createNeighbor((_, _) -> {}).addHost(0).addProcess();
    process.setExternallyBound(true);
    transport =
        new HostTransport(
            config,
            random.nextLong(1, Long.MAX_VALUE),
            scheduler::getNowNs,
            new SimulatedEndpoint(cluster, process, () -> true, () -> true),
            new PrivateRings(random.nextLong() | 1));
    SeedList seeds = new SeedList(config, cluster.getNameServer().openResolver());
    client = new CreationClient(transport, seeds, random.nextLong(), catalog);
  }

  /** Sends and receives. Between two calls the command is paused. */
  public CreationStatus pollStatus() {
    return client.pollStatus(scheduler.getNowNs());
  }

  /** Returns the transport, on which the client of another operator command can run. */
  HostTransport getTransport() {
    return transport;
  }

  @Override
  public void close() {
    process.setExternallyBound(false);
    transport.close();
  }
}
