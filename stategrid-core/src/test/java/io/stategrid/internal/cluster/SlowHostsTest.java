package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four hosts have six primaries each. Durations are in simulated time. */
final class SlowHostsTest {
  private final FakeCluster cluster = FakeCluster.startCluster(4, 1);
  private final Node first = cluster.processes.getFirst();
  private final Node second = cluster.processes.getLast();

  @Test
  void declarationShorterThanTheConfirmationDelayMovesNothing() {
    List<ReplicaSet> initialSets = cluster.getNewestSets();
    setSlow(first, true);
    cluster.runFor(1_200);
    setSlow(first, false);
    cluster.runFor(5_000);
    assertEquals(initialSets, cluster.getNewestSets());
  }

  @Test
  void primariesReturnEightSecondsAfterTheLastSymptom() {
    setSlow(first, true);
    cluster.waitUntil(() -> cluster.countPrimaries(first) == 0, 10_000);
    setSlow(first, false);
    cluster.runFor(7_900);
    assertEquals(0, cluster.countPrimaries(first));
    cluster.waitUntil(() -> cluster.countPrimaries(first) == 6, 10_000);
  }

  @Test
  void secondSlowHostOfFourKeepsItsPrimaries() {
    setSlow(first, true);
    cluster.waitUntil(() -> cluster.countPrimaries(first) == 0, 10_000);
    List<ReplicaSet> shiftedSets = cluster.getNewestSets();
    setSlow(second, true);
    cluster.runFor(20_000);
    assertEquals(shiftedSets, cluster.getNewestSets());
  }

  private void setSlow(Node process, boolean isSlow) {
    cluster.transports.get(process.address).isHostSlow = isSlow;
  }
}
