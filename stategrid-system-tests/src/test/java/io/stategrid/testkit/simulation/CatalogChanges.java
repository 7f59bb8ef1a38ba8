package io.stategrid.testkit.simulation;

import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.CatalogClient;

/** Changes the catalog of a simulated cluster, as an operator's command does. */
final class CatalogChanges {
  private CatalogChanges() {}

  static void applyChange(SimulatedCluster cluster, CatalogChange change) {
    try (SimulatedInit operator = new SimulatedInit(cluster)) {
      CatalogClient client =
          new CatalogClient(
              operator.getTransport(),
              cluster.getProcesses().stream().map(SimulatedProcess::getAddress).toList(),
              change,
              1);
      cluster.runUntil(
          () -> client.pollCatalog(cluster.getScheduler().getNowNs()) != null,
          CounterCluster.TIMEOUT);
    }
  }
}
