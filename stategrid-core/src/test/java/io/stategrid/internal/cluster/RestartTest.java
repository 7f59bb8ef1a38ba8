package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.PartitionInfo;
import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Leaves, cluster stops, cold starts and operator commands. */
final class RestartTest {
  @Test
  void leavingCoordinatorHandsOverEveryRoleWithoutOutage() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    Node leavingNode = cluster.getCoordinator();
    leavingNode.agent.requestLeave();
    cluster.waitUntil(() -> leavingNode.agent == null, 2_000);

    assertEquals(0, cluster.countReplicas(leavingNode));
    assertTrue(cluster.isServing());
    assertEquals(3, cluster.getVoters().stream().filter(Objects::nonNull).count());
  }

  @Test
  void halfOfTheHostsHandOverManyPartitionsAsFastAsFew() {
    FakeCluster cluster = new FakeCluster(1, 6, 1);
    cluster.commonSettings = builder -> builder.setPartitionCount(1024);
    cluster.startAll();
    List<Node> leaving = cluster.processes.subList(0, 3);

    leaving.forEach(process -> process.agent.requestLeave());

    cluster.waitUntil(() -> cluster.getRunning().size() == 3, 1_500);
    leaving.forEach(process -> assertEquals(0, cluster.countReplicas(process)));
  }

  @Test
  void membersLeaveOneByOneAndRestart() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    for (Node process : cluster.processes) {
      process.agent.requestLeave();
      cluster.waitUntil(() -> process.agent == null, 1_500);
    }
    cluster.startAll();
    assertEquals(3, cluster.getVoters().size());
  }

  @Test
  void simultaneousLeaveSealsEveryPartitionAndMovesNothing() {
    FakeCluster cluster = FakeCluster.startCluster(5, 2);
    List<ReplicaSet> sets = cluster.getNewestSets();
    for (Node process : cluster.processes) {
      process.agent.requestLeave();
      cluster.runFor(10);
    }
    cluster.waitUntil(() -> cluster.getRunning().isEmpty(), 500);

    assertEquals(Set.copyOf(sets), cluster.sealedSets);
    cluster.startAll();
  }

  @Test
  void restartAfterCleanStopWaitsForThirdVoterAndNamesIt() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    List<ClusterAgent> agents = cluster.processes.stream().map(process -> process.agent).toList();
    sendCommand(cluster, OperatorCommand.STOP_CLUSTER);
    cluster.waitUntil(() -> agents.stream().allMatch(ClusterAgent::hasStopped), 500);

    cluster.processes.subList(1, 3).forEach(Node::start);
    cluster.runFor(5_000);

    Node waiting = cluster.processes.getLast();
    assertNull(waiting.dataPlane.state);
    String progress = waiting.agent.describeJoinProgress();
    assertTrue(
        progress.contains(
            "needs 2 of the 3 voters, and 3 once one of those has restarted. The voters'"
                + " directories at [127.0.0.1:1] do not answer"),
        progress);
    cluster.startAll();
  }

  @Test
  void coldStartKeepsReplicasWhereDataIs() {
    FakeCluster cluster = FakeCluster.startCluster(6, 2);
    List<Set<Long>> placement = getPlacement(cluster);
    cluster.processes.forEach(Node::kill);
    cluster.hostIdMultiplier = 0x9E3779B97F4A7C15L; // A reboot reorders the hosts.
    for (Node process : cluster.processes.reversed()) {
      process.start();
      cluster.runFor(700);
    }
    cluster.waitUntilStable();

    assertEquals(placement, getPlacement(cluster));
  }

  @Test
  void coldStartCountsVoterWhoseOldDiskKnowsNoCluster() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    // The voters sync this admission, and save only later that it is committed.
    Node joiner = cluster.addProcess(0);
    joiner.settings = builder -> builder.setOwnPartitions(false);
    joiner.start();
    cluster.waitUntil(() -> cluster.getState().findMember(joiner.memberId) != null, 1_000);
    cluster.runFor(10);
    joiner.eraseDirectory();
    joiner.start();
    cluster.waitUntil(() -> cluster.getState().findMember(joiner.memberId) != null, 1_000);
    cluster.processes.forEach(Node::kill);
    List<Node> voters = cluster.processes.subList(0, 3);
    voters.getLast().savedValue = null;
    voters.forEach(Node::start);

    cluster.waitUntil(cluster::isServing, 5_000);
  }

  @Test
  void memberThatHasLeftIgnoresLateAdmissionOfItsPredecessor() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node client = cluster.addProcess(0);
    client.settings = builder -> builder.setOwnPartitions(false);
    client.start();
    long predecessorId = client.memberId;
    // Its last heartbeat then still asks for admission.
    cluster.waitUntil(() -> cluster.getState().findMember(predecessorId) != null, 100);
    client.kill();
    client.start();
    ClusterAgent agent = client.agent;
    cluster.waitUntil(() -> client.dataPlane.state != null, 100);
    agent.requestLeave();
    cluster.waitUntil(() -> cluster.getState().findMember(predecessorId) != null, 100);
    cluster.waitUntil(agent::hasLeft, 1_000);

    assertNull(agent.getJoinError());
  }

  @Test
  void soleMemberRestarts() {
    FakeCluster cluster = new FakeCluster(1, 1, 1);
    cluster.commonSettings = builder -> builder.setRequiredBackups(0);
    cluster.startAll();
    cluster.processes.getFirst().kill();
    cluster.processes.getFirst().start();

    cluster.waitUntil(cluster::isServing, 300);
  }

  @Test
  void lostPartitionStaysUnavailableUntilLossIsAccepted() {
    FakeCluster cluster = FakeCluster.startCluster(9, 1);
    List<Node> voters = cluster.getVoters();
    cluster.processes.stream().filter(process -> !voters.contains(process)).forEach(Node::kill);
    cluster.runFor(10_000);
    List<String> reasons =
        sendCommand(cluster, OperatorCommand.GET_STATUS).status().partitions().stream()
            .map(PartitionInfo::unavailableReason)
            .filter(Objects::nonNull)
            .toList();
    assertFalse(reasons.isEmpty());
    reasons.forEach(
        reason -> assertTrue(reason.contains("may be missing; absentReplicas=[host"), reason));

    voters.getFirst().agent.requestAcceptLoss();
    cluster.waitUntilStable();
  }

  @Test
  void acceptedLossReplacesMajorityOfVoters() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.processes.forEach(Node::kill);
    cluster.processes.subList(1, 3).forEach(Node::eraseDirectory);
    cluster.processes.forEach(Node::start);
    cluster.runFor(5_000);
    assertFalse(sendCommand(cluster, OperatorCommand.GET_STATUS).hasCoordinator());

    String description = cluster.recoverVoters(cluster.seeds);
    cluster.waitUntilStable();
    assertTrue(description.contains("a separate cluster with a new id"), description);
  }

  @Test
  void seedsThatHadLeftBeforeUpgradeFromFormatVersionOneJoin() {
    FakeCluster cluster = FakeCluster.startCluster(5, 1);
    for (Node seed : cluster.processes.subList(0, 3)) {
      seed.agent.requestLeave();
      cluster.waitUntil(() -> seed.agent == null, 5_000);
    }
    cluster.waitUntilStable();
    Proposal state = cluster.getCoordinator().agent.createRecoveryReport().accepted();
    cluster.processes.forEach(Node::kill);
    for (Node process : cluster.processes) {
      WireWriter writer = new WireWriter().writeByte(1).writeVarint(state.ballot().term());
      state.write(writer.writeLong(0).writeLong(0).writeBoolean(true));
      process.savedValue = writer.toByteArray();
      process.initialNodeId = process.nodeId;
    }

    cluster.startAll();

    assertEquals(5, cluster.getState().members().stream().filter(Member::isRunning).count());
  }

  private static OperatorView sendCommand(FakeCluster cluster, OperatorCommand command) {
    try (FakeTransport transport =
        new FakeTransport(cluster, 1, FakeCluster.createAddress(9_000), 1)) {
      OperatorClient client = new OperatorClient(transport, cluster.seeds, command, cluster.nowMs);
      cluster.waitUntil(() -> client.pollView(cluster.getTimeNs()) != null, 1_000);
      return client.pollView(cluster.getTimeNs());
    }
  }

  private static List<Set<Long>> getPlacement(FakeCluster cluster) {
    return cluster.getNewestSets().stream()
        .map(set -> set.getReplicas().stream().map(ReplicaId::nodeId).collect(Collectors.toSet()))
        .toList();
  }
}
