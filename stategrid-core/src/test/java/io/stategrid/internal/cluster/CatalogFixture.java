package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import java.util.function.Consumer;

/** A {@link FakeCluster} whose processes have declarations, and the operator of its catalog. */
final class CatalogFixture {
  private static final int TIMEOUT_MS = 10_000;

  final FakeCluster cluster;

  /** Creates one process on each host, without starting it. */
  CatalogFixture(long seed, int hostCount, Consumer<GridConfig.Builder> declarations) {
    cluster = new FakeCluster(seed, hostCount, 1);
    setDeclarations(declarations);
  }

  void setDeclarations(Consumer<GridConfig.Builder> declarations) {
    cluster.processes.forEach(process -> process.settings = declarations);
  }

  Node startOnNewHost(Consumer<GridConfig.Builder> declarations) {
    Node process = cluster.addProcess(cluster.processes.size());
    process.settings = declarations;
    process.start();
    return process;
  }

  void restartProcess(Node process, Consumer<GridConfig.Builder> declarations) {
    process.agent.requestLeave();
    cluster.waitUntil(() -> process.agent == null, TIMEOUT_MS);
    process.settings = declarations;
    cluster.startAll();
  }

  void stopCluster() {
    cluster.getRunning().getFirst().agent.requestClusterStop();
    cluster.waitUntil(() -> cluster.getRunning().isEmpty(), TIMEOUT_MS);
  }

  void changeCatalog(CatalogChange change) {
    FakeTransport transport = new FakeTransport(cluster, 1, FakeCluster.createAddress(999), 1);
    CatalogClient client =
        new CatalogClient(transport, cluster.seeds, change, cluster.random.nextLong());
    cluster.waitUntil(() -> client.pollCatalog(cluster.getTimeNs()) != null, TIMEOUT_MS);
    transport.close();
  }

  void waitForAdmission(Node process) {
    cluster.waitUntil(() -> process.dataPlane.state != null, TIMEOUT_MS);
  }

  /** Waits for the refusal of each process, asserts that it got no state, and ends it. */
  void assertRefused(List<Node> processes, String... expectedParts) {
    for (Node process : processes) {
      cluster.waitUntil(() -> process.agent.getJoinError() != null, TIMEOUT_MS);
      for (String part : expectedParts) {
        assertTrue(process.agent.getJoinError().contains(part), process.agent.getJoinError());
      }
      assertNull(process.dataPlane.state);
      process.kill();
    }
  }
}
