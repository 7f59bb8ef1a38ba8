package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a member that leaves waits for, and what it does not. */
final class DepartureTest {
  /** Two syncs of 150 ms. */
  private static final int SLOW_SAVE_DELAY_MS = 300;

  @Test
  void coordinatorThatLeavesAwaitsSlowElectionOfItsSuccessor() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    listFollowers(cluster).getFirst().saveDelayMs = SLOW_SAVE_DELAY_MS;

    assertLeaveCompletes(cluster, cluster.getCoordinator());
  }

  @Test
  void memberThatLeavesAwaitsSlowElectionAfterCoordinatorsCrash() {
    FakeCluster cluster = FakeCluster.startCluster(5, 1);
    Node leaver = listFollowers(cluster).getFirst();
    cluster.processes.forEach(process -> process.saveDelayMs = SLOW_SAVE_DELAY_MS);
    cluster.getCoordinator().kill();

    assertLeaveCompletes(cluster, leaver);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatLeavesAwaitsNoElectionWithoutQuorum(boolean isOneVoterRestarted) {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    List<Node> followers = listFollowers(cluster);
    cluster.getCoordinator().kill();
    followers.getFirst().kill();
    if (isOneVoterRestarted) {
      followers.getFirst().start();
    }

    leaveCluster(cluster, followers.getLast(), 1_200);
  }

  @Test
  void pauseOfLoadingMemberDoesNotEndHandover() {
    FakeCluster cluster = FakeCluster.startCluster(2, 1);
    Node loading = cluster.addProcess(2);
    loading.snapshotDurationMs = 5_000;
    loading.start();
    cluster.waitUntil(() -> cluster.getVoters().size() == 3, 3_000);
    Node leaver = cluster.processes.getFirst();
    leaver.agent.requestLeave();
    cluster.runFor(800);
    loading.pauseEndMs = (int) (cluster.getTimeNs() / 1_000_000) + 2_000;
    cluster.waitUntil(() -> leaver.agent == null, 60_000);

    assertEquals(0, cluster.countReplicas(leaver));
    assertEquals(2, cluster.getVoters().size());
  }

  @Test
  void movedVoterLeavesOnlyAfterItsPredecessorsVoteHasMoved() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    Node coordinator = cluster.getCoordinator();
    Node moved = moveDirectory(cluster, listFollowers(cluster).getFirst());

    leaveCluster(cluster, moved, 2_000);
    coordinator.kill();
    coordinator.start();

    cluster.waitUntilStable();
    assertEquals(3, cluster.getVoters().size());
  }

  @Test
  void movedVoterDoesNotAwaitVoteThatNoMemberCanTake() {
    FakeCluster cluster = new FakeCluster(1, 3, 1);
    cluster.commonSettings = builder -> builder.setRequiredBackups(0);
    cluster.startAll();
    List<Node> followers = listFollowers(cluster);
    Node moved = moveDirectory(cluster, followers.getFirst());
    cluster.runFor(100);
    followers.getLast().agent.requestLeave();

    leaveCluster(cluster, moved, 2_000);
  }

  private static List<Node> listFollowers(FakeCluster cluster) {
    Node coordinator = cluster.getCoordinator();
    return cluster.getVoters().stream().filter(voter -> !voter.equals(coordinator)).toList();
  }

  private static Node moveDirectory(FakeCluster cluster, Node original) {
    original.kill();
    Node moved = cluster.addProcess(original.hostIndex);
    moved.copyDirectoryFrom(original);
    moved.start();
    cluster.waitUntil(() -> cluster.getState().findMember(moved.memberId) != null, 200);
    cluster.runFor(10);
    return moved;
  }

  private static void leaveCluster(FakeCluster cluster, Node leaver, int timeoutMs) {
    leaver.agent.requestLeave();
    cluster.waitUntil(() -> leaver.agent == null, timeoutMs);
  }

  private static void assertLeaveCompletes(FakeCluster cluster, Node leaver) {
    leaveCluster(cluster, leaver, 9_900);

    assertEquals(0, cluster.countReplicas(leaver));
    assertNull(cluster.getState().findMember(leaver.memberId));
  }
}
