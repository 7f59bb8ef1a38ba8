package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** The coordinator's reaction to failures. All durations are in simulated time. */
final class FailoverTest {
  @Test
  void movesPrimariesOffSlowHostAndBackWithoutMovingReplicas() {
    FakeCluster cluster = FakeCluster.startCluster(8, 1);
    FakeCluster.Node slowNode = cluster.getPrimary(0);
    long primaryCount = cluster.countPrimaries(slowNode);
    long replicaCount = cluster.countReplicas(slowNode);

    slowNode.stallPercent = 20;
    cluster.waitUntil(() -> cluster.countPrimaries(slowNode) == 0, 10_000);
    assertEquals(replicaCount, cluster.countReplicas(slowNode));

    slowNode.stallPercent = 0;
    cluster.runFor(5000);
    assertEquals(0, cluster.countPrimaries(slowNode));
    cluster.waitUntil(() -> cluster.countPrimaries(slowNode) == primaryCount, 20_000);
  }

  @Test
  void spreadsCrashedPrimaryOverItsBackupsInOneState() {
    FakeCluster cluster = FakeCluster.startCluster(6, 1);
    Node faultyNode = findOtherThanCoordinator(cluster);
    faultyNode.kill();
    int outageMs = cluster.waitUntil(cluster::isServing, 100);
    System.out.println("simulated primary crash: outageMs=" + outageMs);

    List<Long> primaryCounts =
        cluster.getRunning().stream().map(cluster::countPrimaries).sorted().toList();
    assertEquals(List.of(4L, 4L, 4L, 6L, 6L), primaryCounts);
    cluster.waitUntilStable();
    assertEquals(0, cluster.countReplicas(faultyNode));
    assertEquals(5, cluster.getVoters().stream().filter(Objects::nonNull).count());
  }

  @Test
  void failsOverWhenCoordinatorCrashesToo() {
    FakeCluster cluster = FakeCluster.startCluster(6, 1);
    cluster.getCoordinator().kill();
    int outageMs = cluster.waitUntil(cluster::isServing, 200);
    System.out.println("simulated coordinator crash: outageMs=" + outageMs);

    cluster.waitUntilStable();
    assertEquals(5, cluster.getVoters().stream().filter(Objects::nonNull).count());
  }

  @Test
  void pausedPrimaryIsReplacedAndGetsItsPartitionsBackAfterOneSecondForEachHost() {
    FakeCluster cluster = FakeCluster.startCluster(6, 1);
    List<ReplicaId> primaries = cluster.getNewestSets().stream().map(ReplicaSet::primary).toList();
    Node faultyNode = findOtherThanCoordinator(cluster);
    faultyNode.pauseEndMs = cluster.nowMs + 300;
    cluster.waitUntil(cluster::isServing, 100);
    assertEquals(0, cluster.countPrimaries(faultyNode));

    cluster.runFor(5_000);
    assertEquals(0, cluster.countPrimaries(faultyNode));
    cluster.runFor(3_000);
    assertEquals(primaries, cluster.getNewestSets().stream().map(ReplicaSet::primary).toList());
  }

  @Test
  void siblingTakesOverOwnerRoleAndKeepsIt() {
    FakeCluster cluster = FakeCluster.startCluster(3, 2);
    Node owner = cluster.getPrimary(0);
    owner.kill();
    cluster.waitUntilStable();
    cluster.startAll();

    assertEquals(0, cluster.countReplicas(owner));
    assertEquals(
        3,
        cluster.processes.stream().filter(process -> cluster.countReplicas(process) == 24).count());
  }

  @Test
  void addsEmptyBackupAtOnceWhenOnlyBackupCrashes() {
    FakeCluster cluster = FakeCluster.startCluster(2, 2);
    cluster.getPrimary(0).kill();

    cluster.waitUntil(cluster::isServing, 250);
    cluster.waitUntilStable();
  }

  @Test
  void keepsBrieflyPausedPrimaryWhoseSuccessorWouldNeedAnEmptyBackup() {
    FakeCluster cluster = FakeCluster.startCluster(2, 2);
    Node faultyNode = cluster.getPrimary(0);
    faultyNode.pauseEndMs = cluster.nowMs + 100;
    cluster.runFor(200);

    assertEquals(12, cluster.countPrimaries(faultyNode));
  }

  @Test
  void replacesMemberThatSendsButDoesNotReceive() {
    FakeCluster cluster = FakeCluster.startCluster(5, 1);
    Node faultyNode = findOtherThanCoordinator(cluster);
    assertStableDespiteCut(cluster, (_, receiver) -> receiver.equals(faultyNode));
  }

  @Test
  void replacesMemberThatReceivesButDoesNotSend() {
    FakeCluster cluster = FakeCluster.startCluster(5, 1);
    Node faultyNode = findOtherThanCoordinator(cluster);
    assertStableDespiteCut(cluster, (source, _) -> source.equals(faultyNode));
  }

  @Test
  void cutLinkCausesNoFlappingAndNoExpiry() {
    for (int hostCount : new int[] {3, 5}) {
      FakeCluster cluster = FakeCluster.startCluster(hostCount, 1);
      List<Node> pair = List.of(cluster.getCoordinator(), findOtherThanCoordinator(cluster));
      assertStableDespiteCut(
          cluster, (source, receiver) -> pair.contains(source) && pair.contains(receiver));
      assertEquals(hostCount + 1, cluster.getState().nextCallerId());
    }
  }

  @Test
  void proposesNothingForPartitionWhoseReplicasAreCutOff() {
    FakeCluster cluster = FakeCluster.startCluster(9, 1);
    List<Node> minority =
        cluster.processes.stream()
            .filter(process -> !cluster.getVoters().contains(process))
            .toList();
    cluster.isCut = (source, receiver) -> minority.contains(source) != minority.contains(receiver);
    cluster.runFor(8_000);

    assertTrue(
        cluster.getStatus().partitions().stream()
            .anyMatch(partition -> partition.unavailableReason() != null));
    assertTrue(cluster.getState().assignments().stream().allMatch(row -> row.proposed().isEmpty()));
    cluster.isCut = (_, _) -> false;
    cluster.waitUntilStable();
    assertFalse(cluster.getNewestSets().stream().anyMatch(ReplicaSet::acceptLoss));
  }

  @Test
  void movesRolesAwayFromStalledStorage() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    Node faultyNode = cluster.getPrimary(0);
    faultyNode.isStorageStalled = true;

    cluster.waitUntil(() -> cluster.countPrimaries(faultyNode) == 0 && cluster.isServing(), 500);
    faultyNode.isStorageStalled = false;
    cluster.waitUntil(() -> cluster.countPrimaries(faultyNode) == 6, 10_000);
  }

  @Test
  void waitsLongerForDisksThatStallTogether() {
    FakeCluster cluster = FakeCluster.startCluster(6, 1);
    List<ReplicaSet> sets = cluster.getNewestSets();
    List<Node> faultyNodes = cluster.processes.subList(0, 2);
    faultyNodes.forEach(node -> node.isStorageStalled = true);
    cluster.runFor(3_000);
    assertEquals(sets, cluster.getNewestSets());

    cluster.waitUntil(
        () -> faultyNodes.stream().allMatch(node -> cluster.countPrimaries(node) == 0), 3_000);
  }

  @Test
  void movesNoPrimaryWhenMostHostsBecomeSlow() {
    FakeCluster cluster = FakeCluster.startCluster(8, 1);
    List<ReplicaSet> sets = cluster.getNewestSets();
    for (Node node : cluster.processes.subList(0, 6)) {
      node.stallPercent = 20;
      cluster.runFor(300);
    }
    cluster.runFor(10_000);
    assertEquals(sets, cluster.getNewestSets());
  }

  @Test
  void toleratesLongPauseOnlyWhileOtherHostsPauseToo() {
    FakeCluster cluster = FakeCluster.startCluster(6, 1);
    List<ReplicaSet> sets = cluster.getNewestSets();
    Node faultyNode = findOtherThanCoordinator(cluster);
    cluster.processes.forEach(node -> node.pauseEndMs = cluster.nowMs + 70);
    cluster.runFor(300);
    faultyNode.pauseEndMs = cluster.nowMs + 200;
    cluster.runFor(6_000);
    assertEquals(sets, cluster.getNewestSets());

    faultyNode.pauseEndMs = cluster.nowMs + 200;
    cluster.waitUntil(() -> cluster.countPrimaries(faultyNode) == 0 && cluster.isServing(), 100);
    Map<String, Long> counters = new HashMap<>();
    cluster.getCoordinator().agent.collectCounters(counters::put);
    assertEquals(4, counters.get("cluster_failovers"));
  }

  @Test
  void dampsFailoversWhenEveryMemberStallsRepeatedly() {
    FakeCluster cluster = FakeCluster.startCluster(12, 1);
    int pauseCount = 0;
    int failoverCount = 0;
    while (pauseCount++ < 150) {
      Node faultyNode = cluster.processes.get(cluster.random.nextInt(12));
      long primaryCount = cluster.countPrimaries(faultyNode);
      faultyNode.pauseEndMs = cluster.nowMs + 120;
      cluster.runFor(120);
      failoverCount += primaryCount > 0 && cluster.countPrimaries(faultyNode) == 0 ? 1 : 0;
    }
    System.out.println("simulated stalls=150: failoverCount=" + failoverCount);
    assertTrue(failoverCount < 40, "failoverCount=" + failoverCount);
    cluster.waitUntilStable();
  }

  @Test
  void recoversFromRandomFaults() {
    for (int seed = 0; seed < Integer.getInteger("cluster.seeds", 15); seed++) {
      FakeCluster cluster = new FakeCluster(seed, 2 + seed % 7, 1 + seed % 2);
      try {
        cluster.startAll();
        cluster.lossRate = cluster.random.nextDouble(0.1);
        for (int i = 0; i < 25; i++) {
          injectRandomFault(cluster);
          cluster.runFor(cluster.random.nextInt(cluster.random.nextBoolean() ? 100 : 1_000));
        }
        cluster.lossRate = 0;
        cluster.isCut = (_, _) -> false;
        for (int i = 0; i < 12; i++) {
          cluster.runFor(1_000); // Members that were asked to leave do so, and start again.
          cluster.processes.stream().filter(process -> process.agent == null).forEach(Node::start);
        }
        cluster.waitUntilStable();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  private static void injectRandomFault(FakeCluster cluster) {
    Node process = cluster.processes.get(cluster.random.nextInt(cluster.processes.size()));
    int sideMask = cluster.random.nextInt();
    switch (cluster.random.nextInt(10)) {
      case 0, 1 -> process.kill();
      case 2 -> process.pauseEndMs = cluster.nowMs + cluster.random.nextInt(1_000);
      case 3 ->
          cluster.isCut =
              (source, receiver) ->
                  ((sideMask >> source.hostIndex) & 1) != ((sideMask >> receiver.hostIndex) & 1);
      case 4 ->
          cluster.isCut = (source, receiver) -> (sideMask > 0 ? source : receiver).equals(process);
      case 5 -> {
        if (process.agent != null) {
          process.agent.requestLeave();
        }
      }
      case 6, 7 -> cluster.isCut = (_, _) -> false;
      default ->
          cluster.processes.stream().filter(other -> other.agent == null).forEach(Node::start);
    }
  }

  private static void assertStableDespiteCut(FakeCluster cluster, BiPredicate<Node, Node> isCut) {
    cluster.isCut = isCut;
    cluster.waitUntil(cluster::isServing, 200);
    cluster.runFor(8_000);
    List<ReplicaSet> sets = cluster.getNewestSets();
    cluster.runFor(20_000);
    assertEquals(sets, cluster.getNewestSets());
    assertTrue(cluster.isServing());

    cluster.isCut = (_, _) -> false;
    cluster.waitUntilStable();
  }

  private static Node findOtherThanCoordinator(FakeCluster cluster) {
    Node coordinator = cluster.getCoordinator();
    return cluster.processes.get(
        (cluster.processes.indexOf(coordinator) + 1) % cluster.processes.size());
  }
}
