package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three owners hold all 24 partitions, and are the primaries of 8 each. Times are simulated. */
final class MigrationOrderTest {
  private final FakeCluster cluster = FakeCluster.startCluster(3, 2);
  private final Node owner = cluster.getPrimary(0);
  private final Node sibling =
      cluster.processes.stream()
          .filter(process -> process.hostIndex == owner.hostIndex && !process.equals(owner))
          .findFirst()
          .orElseThrow();

  @Test
  void newOwnerRestoresAllBackupsBeforeItBecomesAPrimary() {
    sibling.snapshotDurationMs = 500;
    owner.kill();
    cluster.waitUntil(() -> cluster.countPrimaries(sibling) > 0, 20_000);

    assertEquals(24, countSets(sibling));
  }

  @Test
  void hottestPartitionGetsItsBackupFirstAndItsPrimaryLast() {
    cluster.loads.put(23, 50_000);
    sibling.snapshotDurationMs = 500;
    cluster.runFor(200);
    owner.kill();

    cluster.waitUntil(() -> countSets(sibling) > 0, 5_000);
    assertTrue(cluster.getNewestSets().get(23).hasMember(sibling.memberId));

    cluster.waitUntilStable();
    cluster.loads.clear();
    List<Integer> partitionIds = listPartitionIds(sibling);
    cluster.loads.put(partitionIds.getFirst(), 60_000);
    cluster.runFor(200);
    sibling.pauseEndMs = cluster.nowMs + 400;
    cluster.waitUntil(() -> cluster.countPrimaries(sibling) == 0, 400);
    cluster.waitUntil(() -> cluster.countPrimaries(sibling) == 7, 20_000);
    assertEquals(partitionIds.subList(1, 8), listPartitionIds(sibling));
  }

  @Test
  void busyOwnerReceivesItsFirstPrimaryRolesTwoSecondsApart() {
    sibling.isBusy = true;
    owner.kill();
    cluster.waitUntil(() -> cluster.countPrimaries(sibling) == 1, 20_000);

    cluster.runFor(1_900);
    assertEquals(1, cluster.countPrimaries(sibling));
    cluster.waitUntil(() -> cluster.countPrimaries(sibling) == 2, 300);
    cluster.waitUntil(() -> cluster.countPrimaries(sibling) == 8, 4_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hotPartitionOfALostOwnerJoinsNoOtherHotPartition(boolean isGraceful) {
    for (int hotIndex = 0; hotIndex < 2; hotIndex++) {
      FakeCluster hosts = FakeCluster.startCluster(4, 1);
      Node lost = hosts.getPrimary(23);
      long busyId = hosts.getNewestSets().get(23).backups().get(hotIndex).memberId();
      int otherId =
          IntStream.range(0, 24)
              .filter(id -> hosts.getPrimary(id).memberId == busyId)
              .findFirst()
              .orElseThrow();
      hosts.loads.putAll(Map.of(23, 80_000, otherId, 40_000));
      hosts.runFor(200);
      if (isGraceful) {
        lost.agent.requestLeave();
      } else {
        lost.kill();
      }

      for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 20) {
        hosts.runFor(20);
        assertNotEquals(hosts.getPrimary(otherId), hosts.getPrimary(23));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupThatIsAlreadyAPrimaryIsPreferredAsSuccessor(boolean isGraceful) {
    sibling.isCongested = true;
    owner.kill();
    cluster.waitUntil(() -> countSets(sibling) == 24, 5_000);
    cluster.runFor(500);
    Node lost = cluster.getPrimary(0);
    if (isGraceful) {
      lost.agent.requestLeave();
    } else {
      lost.kill();
    }

    cluster.waitUntil(() -> cluster.countPrimaries(lost) == 0, 1_000);
    assertEquals(0, cluster.countPrimaries(sibling));
  }

  @Test
  void newOwnerGetsItsShareAlthoughAllOwnersAreSaturated() {
    cluster.processes.forEach(process -> process.capacity = 500);
    owner.kill();

    cluster.waitUntil(() -> cluster.countPrimaries(sibling) == 8, 20_000);
  }

  @Test
  void addedHostLoadsItsCopyBeforeAnyReplica() {
    Node added = cluster.addProcess(3);
    added.joinDurationMs = 3_000;
    added.start();

    cluster.runFor(2_900);
    assertEquals(0, cluster.countReplicas(added));
    cluster.waitUntil(() -> cluster.countPrimaries(added) == 6, 10_000);
  }

  private long countSets(Node member) {
    return cluster.getNewestSets().stream().filter(set -> set.hasMember(member.memberId)).count();
  }

  private List<Integer> listPartitionIds(Node primary) {
    return IntStream.range(0, 24)
        .filter(partitionId -> primary.equals(cluster.getPrimary(partitionId)))
        .boxed()
        .toList();
  }
}
