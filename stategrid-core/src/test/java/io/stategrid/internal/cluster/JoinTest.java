package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.cluster.FakeTransport.Datagram;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Admission and the dissemination of states. */
final class JoinTest {
  @Test
  void creatorWithEmptyDirectoryJoinsExistingCluster() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node creator = cluster.processes.getFirst();
    creator.eraseDirectory();
    cluster.startAll();

    assertEquals(3, cluster.getState().members().size());
    assertEquals(24, cluster.countReplicas(creator));
    assertTrue(cluster.getVoters().contains(creator));
  }

  @Test
  void oldDiskWithCreationRecordDoesNotStartSecondCluster() {
    FakeCluster cluster = new FakeCluster(2, 3, 1);
    Node creator = cluster.processes.getFirst();
    cluster.processes.forEach(Node::start);
    cluster.waitUntil(() -> creator.disk.getSyncedValue() != null, 1_000);
    byte[] creationRecordCopy = creator.disk.getSyncedValue();
    cluster.waitUntilStable();
    creator.kill();
    creator.savedValue = creationRecordCopy;
    cluster.isCut = (source, receiver) -> source.equals(creator) || receiver.equals(creator);
    creator.start();
    cluster.runFor(10_000);
    assertNull(creator.dataPlane.state);

    cluster.isCut = (_, _) -> false;
    cluster.waitUntilStable();
    assertEquals(8, cluster.countPrimaries(creator));
  }

  @Test
  void refusesDifferentSettings() {
    assertRefused(
        builder -> builder.setPartitionCount(7),
        "partitionCount=7 differs from partitionCount=24 in the cluster");
    assertRefused(
        builder -> builder.setRequiredBackups(2),
        "requiredBackups=2 differs from requiredBackups=1 in the cluster");
  }

  @Test
  void refusesDirectoryOfAnotherCluster() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node joiner = cluster.addProcess(3);
    joiner.copyDirectoryFrom(FakeCluster.startCluster(4, 1).processes.getLast());
    joiner.start();
    cluster.runFor(1_000);

    assertTrue(joiner.agent.describeJoinProgress().contains("belongs to clusterId="));
    assertNull(joiner.dataPlane.state);
    assertEquals(3, cluster.getState().members().size());
  }

  @Test
  void restartedMemberReplacesItsPredecessorDespiteReplayedHeartbeats() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    Node process = cluster.processes.getLast();
    long oldMemberId = process.memberId;
    List<Datagram> oldMessages = new ArrayList<>();
    cluster.datagramListener = oldMessages::add;
    cluster.runFor(200);
    cluster.datagramListener = _ -> {};
    process.kill();
    process.start();
    cluster.waitUntil(() -> process.dataPlane.state != null, 100);
    cluster.runFor(1_000);
    int callerId = cluster.getState().findMember(process.memberId).callerId();

    oldMessages.forEach(cluster.getCoordinator().transport::receive);
    cluster.waitUntilStable();
    assertNull(cluster.getState().findMember(oldMemberId));
    assertEquals(callerId, cluster.getState().findMember(process.memberId).callerId());
  }

  @Test
  void expiredMemberIsAdmittedAgainWithNewCallerId() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    Node process = cluster.processes.getLast();
    int oldCallerId = cluster.getState().findMember(process.memberId).callerId();
    process.pauseEndMs = cluster.nowMs + 7_000;
    cluster.runFor(6_900);
    assertNull(cluster.getState().findMemberByCallerId(oldCallerId));

    cluster.waitUntilStable();
    assertTrue(cluster.getState().findMember(process.memberId).callerId() > oldCallerId);
  }

  @Test
  void membersReceiveStatesWhenEveryBroadcastIsLost() {
    FakeCluster cluster = FakeCluster.startCluster(4, 3);
    cluster.isBroadcastLost = true;
    cluster.getCoordinator().kill();
    cluster.waitUntilStable();

    cluster
        .getRunning()
        .forEach(process -> assertTrue(cluster.getState().hasSameContent(process.dataPlane.state)));
  }

  @Test
  void largeClusterKeepsCoordinatorWithinPacketBudget() {
    int hostCount = Integer.getInteger("cluster.hosts", 60);
    FakeCluster cluster = new FakeCluster(3, hostCount, 4);
    cluster.commonSettings = builder -> builder.setPartitionCount(128);
    cluster.processes.forEach(Node::start);
    int startMs = cluster.waitUntil(cluster::isServing, 10_000);
    cluster.waitUntilStable();
    Node coordinator = cluster.getCoordinator();
    coordinator.transport.packetCount = 0;
    cluster.runFor(5_000);
    long packetCount = coordinator.transport.packetCount / 5;
    assertEquals(5, cluster.getVoters().stream().map(voter -> voter.hostIndex).distinct().count());
    assertFalse(cluster.getVoters().stream().anyMatch(voter -> cluster.countReplicas(voter) > 0));

    cluster.processes.stream()
        .filter(process -> process.hostIndex == coordinator.hostIndex)
        .forEach(Node::kill);
    int outageMs = cluster.waitUntil(cluster::isServing, 200);
    System.out.printf(
        "simulated hostCount=%d: startMs=%d packetsPerSecond=%d outageMs=%d%n",
        hostCount, startMs, packetCount, outageMs);
    assertTrue(packetCount < 3_500, "packetCount=" + packetCount);
  }

  @Test
  void largeClusterAwaitsBroadcastThatHeartbeatRepliesOvertake() {
    FakeCluster cluster = FakeCluster.startCluster(60, 4);
    cluster.broadcastDelayMs = 40;
    long initialCount = countStateRepairs(cluster);

    cluster.getPrimary(0).pauseEndMs = cluster.nowMs + 150;
    cluster.waitUntilStable();

    long repairCount = countStateRepairs(cluster) - initialCount;
    assertTrue(repairCount < 20, "repairCount=" + repairCount);
  }

  private static long countStateRepairs(FakeCluster cluster) {
    Map<String, Long> totals = new HashMap<>();
    cluster.processes.forEach(process ->
        process.agent.collectCounters((name, count) -> totals.merge(name, count, Long::sum)));
    return totals.get("cluster_state_repairs");
  }

  @Test
  void coordinatorDelegatesCompleteStatesWhenManyMembersJoin() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.processes.forEach(node -> node.transport.directByteCount = 0);
    List<Node> joiners = IntStream.range(0, 400).mapToObj(i -> cluster.addProcess(i % 3)).toList();
    joiners.forEach(node -> node.settings = builder -> builder.setOwnPartitions(false));
    joiners.forEach(Node::start);
    cluster.waitUntil(() -> joiners.stream().allMatch(node -> node.dataPlane.state != null), 1_000);

    long stateLength = ClusterRecord.createFirst(1, cluster.getState()).encode().length;
    long stateCount =
        cluster.processes.stream()
                .mapToLong(node -> node.transport.directByteCount)
                .max()
                .orElseThrow()
            / stateLength;
    assertTrue(stateCount < joiners.size() / 4, "stateCount=" + stateCount);
  }

  private static void assertRefused(Consumer<GridConfig.Builder> settings, String expectedError) {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node joiner = cluster.addProcess(3);
    joiner.settings = settings;
    joiner.start();
    cluster.runFor(1_000);

    assertEquals(expectedError, joiner.agent.getJoinError());
    assertEquals(3, cluster.getState().members().size());
  }
}
