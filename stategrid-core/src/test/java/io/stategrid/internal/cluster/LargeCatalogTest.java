package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Processor;
import io.stategrid.internal.cluster.FakeCluster.Node;
import org.junit.jupiter.api.Test;

/** A catalog near its limit, with the kernel's default socket buffers. */
final class LargeCatalogTest {
  public record Amount(long value) {}

  @Test
  void clusterAdmitsLargeDeclarationsAndThenFailsOverAndRestarts() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.receiveBufferLength = 212_992;
    Node client = cluster.addProcess(3);
    client.settings =
        builder -> {
          builder.setOwnPartitions(false);
          for (int i = 0; i < 13_000; i++) {
            builder.addProcessor(
                Processor.of(
                    "a.processor.with.a.name.of.some.length." + i,
                    1,
                    Amount.class,
                    Amount.class,
                    (_, _, _) -> {}));
          }
        };
    client.start();
    cluster.waitUntil(() -> client.dataPlane.state != null, 1_000);
    client.kill();
    cluster.processes.remove(client);
    assertTrue(
        cluster.getCoordinator().agent.createRecoveryReport().accepted().value().length > 600_000);

    cluster.getCoordinator().kill();
    cluster.waitUntil(cluster::isServing, 300);

    cluster.startAll();
    cluster.processes.forEach(Node::kill);
    cluster.processes.forEach(Node::start);
    cluster.waitUntil(cluster::isServing, 2_000);
  }
}
