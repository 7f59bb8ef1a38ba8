package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
  void leaveWithoutQuorumTimesOutOnceTheOutageHasLastedLeaveTimeout(boolean isOneVoterRestarted) {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    List<Node> followers = listFollowers(cluster);
    cluster.getCoordinator().kill();
    followers.getFirst().kill();
    if (isOneVoterRestarted) {
      followers.getFirst().start();
    }
    ClusterAgent agent = followers.getLast().agent;
    cluster.runFor(9_000);

    leaveCluster(cluster, followers.getLast(), 1_200);

    assertTrue(agent.hasLeaveTimedOut());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void leaveBesideCrashFailsIfClusterNeedsItsVote(int leaveDelayMs) {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    List<Node> followers = listFollowers(cluster);
    followers.getFirst().kill();
    cluster.runFor(leaveDelayMs);
    ClusterAgent agent = followers.getLast().agent;

    leaveCluster(cluster, followers.getLast(), 30_000);

    assertTrue(agent.hasLeaveTimedOut());
  }

  @Test
  void handoverCompletesAfterRestartOfSuccessorThatHasExpired() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    List<Node> followers = listFollowers(cluster);
    followers.getFirst().kill();
    followers.getLast().agent.requestLeave();
    cluster.runFor(7_000);
    assertNotNull(followers.getLast().agent);
    followers.getFirst().start();

    assertLeaveCompletes(cluster, followers.getLast());
    cluster.waitUntilStable();
  }

  @Test
  void leaveAwaitsNoHostThatExpiredBeforeIt() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    List<Node> followers = listFollowers(cluster);
    followers.getFirst().kill();
    cluster.runFor(7_000);
    ClusterAgent agent = followers.getLast().agent;

    leaveCluster(cluster, followers.getLast(), 1_200);

    assertFalse(agent.hasLeaveTimedOut());
  }

  @Test
  void lastMembersThatLeaveTogetherAfterCrashAwaitNoTimeout() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.processes.getFirst().kill();
    cluster.runFor(1_000);
    List<Node> leavers = cluster.processes.subList(1, 3);
    List<ClusterAgent> agents = leavers.stream().map(leaver -> leaver.agent).toList();

    agents.forEach(ClusterAgent::requestLeave);
    cluster.waitUntil(() -> leavers.stream().allMatch(leaver -> leaver.agent == null), 7_000);

    assertFalse(agents.stream().anyMatch(ClusterAgent::hasLeaveTimedOut));
  }

  @Test
  void memberWithoutReplicasAwaitsNoElectionWithoutQuorum() {
    FakeCluster cluster = FakeCluster.startCluster(3, 2);
    Node leaver = listFollowers(cluster).getFirst();
    assertEquals(0, cluster.countReplicas(leaver));
    cluster.processes.stream().filter(process -> !process.equals(leaver)).forEach(Node::kill);
    ClusterAgent agent = leaver.agent;

    leaveCluster(cluster, leaver, 1_200);

    assertFalse(agent.hasLeaveTimedOut());
  }

  @Test
  void membersThatLeaveInTurnAwaitNoTimeout() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    for (Node leaver : cluster.processes) {
      ClusterAgent agent = leaver.agent;

      leaveCluster(cluster, leaver, 1_200);

      assertFalse(agent.hasLeaveTimedOut());
    }
  }

  @Test
  void pauseOfBothOtherVotersDoesNotEndHandover() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    cluster.processes.subList(1, 3).forEach(other -> other.pauseEndMs = cluster.nowMs + 2_000);

    assertLeaveCompletes(cluster, cluster.processes.getFirst());
  }

  @Test
  void pauseOfOnlySuccessorDoesNotEndHandoverOfMemberWithoutVote() {
    FakeCluster cluster = FakeCluster.startCluster(3, 2);
    List<Node> owners =
        cluster.processes.stream().filter(process -> cluster.countReplicas(process) > 0).toList();
    Node leaver = owners.getFirst();
    for (Node process : cluster.processes) {
      if (process.hostIndex == owners.getLast().hostIndex) {
        process.pauseEndMs = cluster.nowMs + 2_000;
      } else if (process.hostIndex == leaver.hostIndex) {
        process.agent.requestLeave();
      }
    }

    assertLeaveCompletes(cluster, leaver);
  }

  @Test
  void handoverCompletesAfterRestartOfAllOtherMembers() {
    FakeCluster cluster = FakeCluster.startCluster(4, 1);
    cluster.processes.forEach(process -> process.snapshotDurationMs = 1_000);
    Node leaver = cluster.getCoordinator();
    List<Node> others =
        cluster.processes.stream().filter(process -> !process.equals(leaver)).toList();
    leaver.agent.requestLeave();
    cluster.runFor(500);
    assertTrue(cluster.countReplicas(leaver) > 0);
    others.forEach(Node::kill);
    cluster.runFor(3_000);
    others.forEach(Node::start);

    assertLeaveCompletes(cluster, leaver);
    cluster.waitUntilStable();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void coordinatorLeavesWithoutTimeoutWhenEveryDiskIsSlow(int hostCount) {
    FakeCluster cluster = FakeCluster.startCluster(hostCount, 1);
    cluster.processes.forEach(process -> process.saveDelayMs = 2 * SLOW_SAVE_DELAY_MS);
    Node leaver = cluster.getCoordinator();
    ClusterAgent agent = leaver.agent;

    leaveCluster(cluster, leaver, 60_000);

    assertFalse(agent.hasLeaveTimedOut());
    assertEquals(0, cluster.countReplicas(leaver));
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

  /** A vote, the successor's first commit and the failover's commit take one save each. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void electionTakesOneRoundWhenEveryDiskIsSlow(int hostCount) {
    FakeCluster cluster = FakeCluster.startCluster(hostCount, 1);
    cluster.processes.forEach(process -> process.saveDelayMs = SLOW_SAVE_DELAY_MS);

    cluster.getCoordinator().kill();

    int outageMs = cluster.waitUntil(cluster::isServing, 60_000);
    assertTrue(outageMs < 4 * SLOW_SAVE_DELAY_MS, "outageMs=" + outageMs);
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
