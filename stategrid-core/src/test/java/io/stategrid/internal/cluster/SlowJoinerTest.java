package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host with a slow disk joins three healthy ones. Durations are in simulated time. */
final class SlowJoinerTest {
  private final FakeCluster cluster = FakeCluster.startCluster(3, 1);
  private final Node joiner = cluster.addProcess(3);

  @Test
  void joinerWithLateSavesCausesNoHandoffLoop() {
    joiner.hasLateSaves = true;
    cluster.startAll();
    assertEquals(18, cluster.countReplicas(joiner));
    assertEquals(0, cluster.countPrimaries(joiner));

    joiner.hasLateSaves = false;
    cluster.waitUntil(() -> cluster.countPrimaries(joiner) == 6, 10_000);
  }

  @Test
  void joinerReplacesHealthyReplicasOnlyAfterItsDiskRecovers() {
    List<ReplicaSet> initialSets = cluster.getNewestSets();
    joiner.hasSlowDisk = true;
    cluster.startAll();
    assertEquals(initialSets, cluster.getNewestSets());
    assertEquals(2, cluster.countReplicas(joiner), "learner count");

    joiner.hasSlowDisk = false;
    cluster.waitUntil(() -> cluster.countPrimaries(joiner) == 6, 10_000);
  }

  @Test
  void joinerWithSlowDiskReplacesCrashedReplicas() {
    joiner.hasSlowDisk = true;
    cluster.startAll();

    cluster.processes.getFirst().kill();
    cluster.waitUntilStable();

    assertEquals(24, cluster.countReplicas(joiner));
  }
}
