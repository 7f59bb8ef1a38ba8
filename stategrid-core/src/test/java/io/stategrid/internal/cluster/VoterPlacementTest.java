package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.cluster.FakeTransport.Datagram;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which members vote while a voter is paused or its disk has stalled. */
final class VoterPlacementTest {
  @Test
  void delayedHeartbeatOfMemberThatLeftDoesNotMakeItVoter() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node sibling = cluster.addProcess(0);
    cluster.startAll();
    List<Datagram> oldMessages = new ArrayList<>();
    cluster.datagramListener =
        datagram -> {
          if (datagram.sourceMemberId() == sibling.memberId) {
            oldMessages.add(datagram);
          }
        };
    cluster.runFor(200);
    cluster.datagramListener = _ -> {};
    sibling.agent.requestLeave();
    cluster.waitUntilStable();
    assertNull(cluster.getState().findMember(sibling.memberId));
    List<Node> voters = cluster.getVoters();

    oldMessages.forEach(cluster.getCoordinator().transport::receive);
    for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs += 10) {
      cluster.runFor(10);
      assertEquals(voters, cluster.getVoters());
    }
  }

  @Test
  void stalledVoterIsDroppedIfNoMemberCanReplaceIt() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    stallStorage(cluster, cluster.processes.getLast());

    assertEquals(Set.copyOf(cluster.processes.subList(0, 2)), Set.copyOf(cluster.getVoters()));
  }

  @Test
  void stalledVoterIsNotReplacedBySecondVoterOnAnotherHost() {
    FakeCluster cluster = new FakeCluster(1, 3, 1);
    cluster.addProcess(0);
    cluster.startAll();
    stallStorage(cluster, cluster.processes.get(2));

    assertEquals(
        List.of(0, 1),
        cluster.getVoters().stream().map(voter -> voter.hostIndex).sorted().toList());
  }

  @Test
  void pausedVoterIsNotReplacedBySecondVoterOnAnotherHost() {
    FakeCluster cluster = new FakeCluster(1, 3, 1);
    cluster.addProcess(0);
    cluster.startAll();
    cluster.processes.get(2).pauseEndMs = cluster.nowMs + 4_000;
    cluster.runFor(3_000);

    assertEquals(
        List.of(0, 1),
        cluster.getVoters().stream().map(voter -> voter.hostIndex).sorted().toList());
  }

  @Test
  void fiveHostsHaveFiveVotersAndKeepFourWhileTwoAreSilent() {
    FakeCluster cluster = FakeCluster.startCluster(5, 1);
    assertEquals(5, cluster.getVoters().size());

    cluster.processes.get(4).kill();
    cluster.runFor(1_000);
    assertEquals(4, cluster.getVoters().size());
    cluster.processes.get(3).kill();
    cluster.runFor(1_000);
    assertEquals(4, cluster.getVoters().size());

    cluster.runFor(5_000);
    assertEquals(Set.copyOf(cluster.getRunning()), Set.copyOf(cluster.getVoters()));
  }

  @Test
  void groupOfFourDropsStalledVoterAndToleratesCrash() {
    FakeCluster cluster = FakeCluster.startCluster(5, 1);
    cluster.processes.get(4).kill();
    cluster.runFor(7_000);
    assertEquals(4, cluster.getVoters().size());
    stallStorage(cluster, cluster.processes.get(3));
    assertEquals(Set.copyOf(cluster.processes.subList(0, 3)), Set.copyOf(cluster.getVoters()));

    Node crashed = cluster.processes.getFirst();
    crashed.kill();
    cluster.waitUntil(() -> cluster.countPrimaries(crashed) == 0, 5_000);
  }

  @Test
  void stalledVoterIsReplacedByMemberOnFreeHost() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    Node stalled = cluster.getVoters().getLast();
    stallStorage(cluster, stalled);

    assertEquals(3, cluster.getVoters().size());
    assertFalse(cluster.getVoters().contains(stalled));
  }

  @Test
  void directoryThatMovesToAnotherHostDoesNotHoldTwoVotes() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node sibling = cluster.addProcess(0);
    cluster.startAll();
    stallStorage(cluster, cluster.processes.get(2));
    assertEquals(Set.of(sibling, cluster.processes.get(1)), Set.copyOf(cluster.getVoters()));

    sibling.kill();
    Node moved = cluster.addProcess(3);
    moved.copyDirectoryFrom(sibling);
    moved.start();
    cluster.waitUntil(() -> cluster.getVoters().contains(moved), 2_000);
    cluster.runFor(100);
    moved.eraseDirectory();
    cluster.processes.get(2).isStorageStalled = false;
    cluster.runFor(10_000);

    assertEquals(Set.copyOf(cluster.getRunning()), new HashSet<>(cluster.getVoters()));
  }

  private static void stallStorage(FakeCluster cluster, Node process) {
    process.isStorageStalled = true;
    cluster.runFor(2_000);
    assertEquals(0, cluster.countPrimaries(process));
  }
}
