package io.stategrid.internal.cluster;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four owners have six partitions each, at 1,000 updates/s. Durations are in simulated time. */
final class PrimaryPolicyTest {
  private final FakeCluster cluster = FakeCluster.startCluster(4, 2);
  private final Node owner = cluster.getPrimary(5);

  @Test
  void relievesSaturatedOwnerWithoutCopiesAndRestoresItSlowly() {
    List<Set<Long>> replicas = getReplicaNodeIds();
    List<Integer> balancedCounts = countPrimaries();

    owner.capacity = 3_500;
    cluster.runFor(2_000);
    assertEquals(3, cluster.countPrimaries(owner));
    assertEquals(replicas, getReplicaNodeIds());

    List<ReplicaSet> shiftedSets = cluster.getNewestSets();
    cluster.runFor(60_000);
    assertEquals(shiftedSets, cluster.getNewestSets(), "a busy owner gets no partition back");

    owner.capacity = 100_000;
    cluster.waitUntil(() -> cluster.countPrimaries(owner) == 4, 6_000);
    cluster.runFor(1_500);
    assertEquals(4, cluster.countPrimaries(owner));
    cluster.waitUntil(() -> countPrimaries().equals(balancedCounts), 20_000);
    assertEquals(replicas, getReplicaNodeIds());
  }

  @Test
  void relievesSaturatedOwnerSoonAfterBriefSaturationOfTheOthers() {
    cluster.processes.forEach(process -> process.capacity = 3_500);
    cluster.runFor(1_000);
    cluster.processes.forEach(process -> process.capacity = 100_000);

    owner.capacity = 3_500;
    cluster.runFor(4_000);

    assertEquals(3, cluster.countPrimaries(owner));
  }

  @Test
  void leavesDominantPartitionAloneOnItsOwner() {
    cluster.loads.put(5, 20_000);
    owner.capacity = 15_000;
    cluster.runFor(5_000);
    assertEquals(owner, cluster.getPrimary(5));
    assertEquals(1, cluster.countPrimaries(owner));
  }

  @Test
  void hotPartitionsThatFitNowhereDoNotCirculate() {
    List<Integer> hotIds =
        IntStream.range(0, 24)
            .filter(id -> owner.equals(cluster.getPrimary(id)))
            .limit(4)
            .boxed()
            .toList();
    IntStream.range(0, 24).forEach(id -> cluster.loads.put(id, hotIds.contains(id) ? 2_600 : 0));
    List<ReplicaSet> initialSets = cluster.getNewestSets();
    cluster.runFor(15_000);

    cluster.processes.forEach(process -> process.capacity = 5_000);
    cluster.runFor(40_000);

    List<ReplicaSet> sets = cluster.getNewestSets();
    int changeCount =
        IntStream.range(0, 24).map(id -> sets.get(id).epoch() - initialSets.get(id).epoch()).sum();
    assertEquals(3, hotIds.stream().map(cluster::getPrimary).distinct().count());
    assertTrue(changeCount <= 5, "changeCount=" + changeCount);
  }

  @Test
  void saturatedSuccessorPassesPartitionsOnButNotBack() {
    cluster.processes.forEach(process -> process.capacity = 100_000);
    owner.capacity = 2_500;
    cluster.runFor(2_000);
    assertEquals(2, cluster.countPrimaries(owner));
    Node successor =
        cluster.processes.stream()
            .filter(process -> cluster.countPrimaries(process) == 8)
            .findFirst()
            .orElseThrow();

    owner.capacity = 100_000;
    successor.capacity = 3_500;
    cluster.runFor(3_000);
    assertEquals(3, cluster.countPrimaries(successor));
    assertEquals(2, cluster.countPrimaries(owner));
  }

  @Test
  void relievesBackupThatIsSaturatedByPartitionsOfSlowHost() {
    owner.stallPercent = 20;
    cluster.waitUntil(() -> cluster.countPrimaries(owner) == 0, 10_000);
    Node successor = cluster.getPrimary(5);

    successor.capacity = 3_500;
    cluster.runFor(4_000);
    assertEquals(3, cluster.countPrimaries(successor));
    assertEquals(0, cluster.countPrimaries(owner));
  }

  @Test
  void shiftsOutlastAvoidanceOfSlowHost() {
    owner.capacity = 3_500;
    cluster.runFor(2_000);
    owner.stallPercent = 20;
    cluster.waitUntil(() -> cluster.countPrimaries(owner) == 0, 10_000);

    owner.stallPercent = 0;
    assertEquals(3, measurePeakPrimaryCount(30_000));
  }

  @Test
  void leaveGivesNoPartitionToRelievedOwner() {
    owner.capacity = 3_500;
    cluster.runFor(2_000);
    int partitionId =
        IntStream.range(0, cluster.getNewestSets().size())
            .filter(id -> cluster.countPrimaries(cluster.getPrimary(id)) == 6)
            .findFirst()
            .orElseThrow();
    Node leaver = cluster.getPrimary(partitionId);

    leaver.agent.requestLeave();
    assertEquals(3, measurePeakPrimaryCount(3_000));
    assertNotEquals(leaver, cluster.getPrimary(partitionId));
  }

  @Test
  void onlyLightOwnerOfFourRelievesTheOthersUpToItsCapacity() {
    cluster.processes.forEach(process -> process.capacity = 500);
    owner.capacity = 10_000;
    cluster.runFor(10_000);
    long primaryCount = cluster.countPrimaries(owner);
    assertTrue(primaryCount == 9 || primaryCount == 10, "primaryCount=" + primaryCount);

    List<ReplicaSet> settledSets = cluster.getNewestSets();
    cluster.runFor(30_000);
    assertEquals(settledSets, cluster.getNewestSets());
  }

  @Test
  void movesNothingToBusyBackups() {
    List<ReplicaSet> initialSets = cluster.getNewestSets();
    cluster.processes.forEach(process -> process.capacity = 7_000);
    owner.capacity = 3_000;
    cluster.runFor(5_000);
    assertEquals(initialSets, cluster.getNewestSets());
  }

  @Test
  void relievesOwnerAgainAfterSuccessorCrashes() {
    owner.capacity = 3_500;
    cluster.runFor(2_000);
    Node successor =
        cluster.processes.stream()
            .filter(process -> cluster.countPrimaries(process) > 6)
            .findFirst()
            .orElseThrow();

    successor.kill();
    cluster.runFor(5_000);
    cluster.waitUntilStable();
    long primaryCount = cluster.countPrimaries(owner);
    assertTrue(primaryCount <= 3, "primaryCount=" + primaryCount);
  }

  @Test
  void congestedBackupsRelieveNoOwnerButReplaceOneThatCrashes() {
    cluster.processes.forEach(process -> process.isCongested = true);
    cluster.runFor(500);
    owner.capacity = 3_500;
    cluster.runFor(2_000);
    assertEquals(6, cluster.countPrimaries(owner));

    owner.kill();
    cluster.runFor(500);
    assertTrue(cluster.isServing());
  }

  @Test
  void newOwnerBecomesPrimaryOnlyAfterItsCongestionEnds() {
    Node added = cluster.addProcess(4);
    added.isCongested = true;
    added.start();
    cluster.runFor(20_000);
    assertEquals(0, cluster.countPrimaries(added));

    added.isCongested = false;
    cluster.waitUntil(() -> cluster.countPrimaries(added) >= 4, 20_000);
  }

  private long measurePeakPrimaryCount(int durationMs) {
    long peakCount = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      cluster.runFor(20);
      peakCount = Math.max(peakCount, cluster.countPrimaries(owner));
    }
    return peakCount;
  }

  private List<Set<Long>> getReplicaNodeIds() {
    return cluster.getNewestSets().stream()
        .map(set -> set.getReplicas().stream().map(ReplicaId::nodeId).collect(toSet()))
        .toList();
  }

  private List<Integer> countPrimaries() {
    return cluster.processes.stream()
        .map(process -> (int) cluster.countPrimaries(process))
        .toList();
  }
}
