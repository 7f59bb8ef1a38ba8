package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberProblem;
import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.transport.LinkQuality;
import java.util.ArrayList;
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

  @Test
  void starvedHostKeepsItsPrimariesOnlyWhileMostOthersAreSaturated() {
    cluster.processes.forEach(process -> process.capacity = 500);
    setSlow(second, true);
    cluster.runFor(5_000);
    assertEquals(6, cluster.countPrimaries(second));

    cluster.processes.forEach(process -> process.capacity = Integer.MAX_VALUE);
    cluster.processes.forEach(process -> process.isBusy = true);
    cluster.waitUntil(() -> cluster.countPrimaries(second) == 0, 4_000);
  }

  @Test
  void twoHostsOfFiveWithLastingLossBothLoseTheirPrimaries() {
    FakeCluster hosts = FakeCluster.startCluster(5, 1);
    List<Node> lossy = List.of(hosts.processes.get(1), hosts.processes.get(3));

    lossy.forEach(process -> process.transport.linkQuality = new LinkQuality(16, 0, List.of()));

    hosts.waitUntil(() -> lossy.stream().mapToLong(hosts::countPrimaries).sum() == 0, 3_500);
  }

  @Test
  void pausesOfStarvedHostChangeNoMembership() {
    setSlow(second, true);
    cluster.runFor(5_000);
    ClusterState state = cluster.getState();

    second.pauseEndMs = cluster.nowMs + 1_000;
    cluster.runFor(990);
    assertEquals(state.members(), cluster.getState().members());
    assertEquals(state.assignments(), cluster.getState().assignments());

    second.kill();
    cluster.waitUntil(() -> !cluster.getState().findMember(second.memberId).isRunning(), 2_100);
  }

  @Test
  void spikeOfLinkDelayMovesNoReplicaOfStarvedHost() {
    long replicaCount = cluster.countReplicas(second);
    setSlow(second, true);
    cluster.runFor(5_000);
    List<ReplicaSet> sets = cluster.getNewestSets();

    second.transport.linkQuality = new LinkQuality(0, 120, List.of());
    cluster.runFor(500);
    assertEquals(sets, cluster.getNewestSets());

    cluster.waitUntil(() -> cluster.countReplicas(second) < replicaCount, 2_000);
  }

  @Test
  void primaryIsReplacedOnlyIfMostHostsLackItsFrames() {
    second.silentMemberId = first.memberId;
    cluster.runFor(5_000);
    assertEquals(6, cluster.countPrimaries(first));

    cluster.processes.get(1).silentMemberId = first.memberId;
    cluster.waitUntil(() -> cluster.countPrimaries(first) == 0, 1_500);
    cluster.waitUntil(cluster::isServing, 100);
    List<MemberProblem> problems = new ArrayList<>();
    first.agent.collectProblems(problems::add);
    assertTrue(
        problems.getFirst().message().contains("66% of the other hosts"), problems::toString);
  }

  private void setSlow(Node process, boolean isSlow) {
    process.stallPercent = isSlow ? 20 : 0;
  }
}
