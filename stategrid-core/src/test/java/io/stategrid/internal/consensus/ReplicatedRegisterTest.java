package io.stategrid.internal.consensus;

import static io.stategrid.internal.consensus.FakeGroup.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.consensus.ConsensusMessage.MessageKind;
import io.stategrid.internal.consensus.FakeGroup.Node;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted cases in simulated time. The first three are defects that MicroRaft 0.9 has. */
final class ReplicatedRegisterTest {
  @Test
  void voterWithUncommittedRemovalDoesNotCountItsOwnVote() {
    FakeGroup group = new FakeGroup(1, 4, 4);
    Node removed = group.nodes.getFirst();
    List<Node> remaining = group.nodes.subList(1, 4);
    group.proposeValue(removed, FakeGroup.getVoters(remaining));
    assertTrue(group.runUntil(() -> !removed.register.getAccepted().isJoint(), 100));
    remaining.get(1).crash();
    remaining.get(2).crash();
    group.setIsolated(removed, true);
    group.runFor(500);
    group.setIsolated(removed, false);

    // The own vote and one other would be 2 of 3.
    assertFalse(group.runUntil(() -> removed.register.isLeader(), 3_000));
  }

  @Test
  void evenSizedGroupCommitsOnlyWithFullMajority() {
    FakeGroup group = new FakeGroup(2, 6, 6);
    group.nodes.subList(3, 6).forEach(node -> group.setIsolated(node, true));
    assertFalse(group.commitValue(null, 2_000));

    group.isCut[0][3] = false;
    group.isCut[3][0] = false;
    assertTrue(group.commitValue(null, 5_000));
  }

  @Test
  void preCandidateAdoptsHigherTermFromRejection() {
    FakeGroup group = new FakeGroup(3, 3, 3);
    Node newest = group.nodes.get(1);
    Node outdated = group.nodes.get(2);
    group.setIsolated(outdated, true);
    assertTrue(group.commitValue(null, 100));
    Voter oldLeader = group.nodes.getFirst().voter;
    group.nodes.getFirst().crash();
    outdated.register.onMessage(
        new ConsensusMessage(MessageKind.VOTE_REQUEST, oldLeader, 0, 50, Ballot.NONE, false, null));
    group.isCut[1][2] = false;
    group.isCut[2][1] = false;

    assertTrue(group.commitValue(null, 2_000));
    assertTrue(newest.register.isLeader());
    assertTrue(newest.register.getTerm() > 50);
  }

  @Test
  void commitsAgainWithinOneElectionAfterLeaderCrash() {
    long[] durationsMs = new long[Integer.getInteger("consensus.seeds", 100)];
    for (int seed = 0; seed < durationsMs.length; seed++) {
      FakeGroup group = new FakeGroup(seed, 5, seed % 2 == 0 ? 3 : 5);
      group.runFor(group.random.nextInt(10));
      group.findReadyLeader().crash();
      long crashNs = group.nowNs;
      assertTrue(group.commitValue(null, 1_000));
      assertEquals(2, group.getTermCount());
      durationsMs[seed] = (group.nowNs - crashNs) / MILLISECOND_NS;
    }
    Arrays.sort(durationsMs);
    long maxMs = durationsMs[durationsMs.length - 1];
    System.out.println(
        "simulated failover: p50Ms=" + durationsMs[durationsMs.length / 2] + " maxMs=" + maxMs);
    assertTrue(maxMs <= 80, "maxMs=" + maxMs);
  }

  @Test
  void electsLeaderWhenSyncsAndLinksAreSlow() {
    FakeGroup group = new FakeGroup(4, 5, 5);
    group.minSyncNs = 200 * MILLISECOND_NS;
    group.maxSyncNs = 500 * MILLISECOND_NS;
    group.latencyNs = 60 * MILLISECOND_NS;
    group.findReadyLeader().crash();
    assertTrue(group.commitValue(null, 20_000));

    int termCount = group.getTermCount();
    group.runFor(30_000);
    assertEquals(termCount, group.getTermCount());
  }

  @Test
  void keepsLeaderWhileOneLinkIsCut() {
    FakeGroup group = new FakeGroup(5, 3, 3);
    group.isCut[0][2] = true;
    group.isCut[2][0] = true;
    group.runFor(5_000);

    assertTrue(group.commitValue(null, 20));
    assertEquals(1, group.getTermCount());
  }

  @Test
  void restartsAlthoughOnlyOneEndOfACutLinkHasTheNewestProposal() {
    FakeGroup group = new FakeGroup(5, 3, 3);
    Node leader = group.findReadyLeader();
    group.setIsolated(leader, true);
    group.proposeValue(leader, null);
    group.runFor(10);
    group.nodes.forEach(Node::crash);
    int middleIndex = (leader.index + 1) % 3;
    group.isCut[leader.index][middleIndex] = false;
    group.isCut[middleIndex][leader.index] = false;
    group.nodes.forEach(Node::start);

    assertTrue(group.commitValue(null, 3_000));
  }

  @Test
  void restartsBesideCutLinkAfterSecondCrashDuringElection() {
    FakeGroup group = new FakeGroup(5, 3, 3);
    Node leader = group.findReadyLeader();
    long term = leader.register.getTerm();
    Node middle = group.nodes.get((leader.index + 1) % 3);
    Node otherEnd = group.nodes.get((leader.index + 2) % 3);
    group.setIsolated(leader, true);
    group.proposeValue(leader, null);
    group.runFor(10);
    group.nodes.forEach(Node::crash);
    group.setIsolated(leader, false);
    group.nodes.forEach(Node::start);
    assertTrue(group.runUntil(() -> leader.register.getTerm() > term, 1_000));
    group.setIsolated(leader, true);
    group.runFor(10);
    group.nodes.forEach(Node::crash);
    group.isCut[leader.index][middle.index] = false;
    group.isCut[middle.index][leader.index] = false;
    group.nodes.forEach(Node::start);
    assertTrue(leader.register.getTerm() > leader.register.getAccepted().ballot().term());
    assertTrue(
        leader.register.getAccepted().ballot().isAfter(otherEnd.register.getAccepted().ballot()));

    assertTrue(group.commitValue(null, 3_000));
  }

  @Test
  void replacesLeaderThatSendsButDoesNotReceive() {
    FakeGroup group = new FakeGroup(6, 3, 3);
    group.isCut[1][0] = true;
    group.isCut[2][0] = true;

    assertTrue(group.commitValue(null, 500));
    assertFalse(group.nodes.getFirst().register.isLeader());
  }

  @Test
  void restartedVoterWithOldDiskDoesNotCompleteMajority() {
    FakeGroup group = new FakeGroup(7, 3, 3);
    Node restarted = group.nodes.get(1);
    Node outdated = group.nodes.get(2);
    byte[] oldCopy = restarted.disk.getSyncedValue();
    group.setIsolated(outdated, true);
    assertTrue(group.commitValue(null, 100));
    group.nodes.getFirst().crash();
    restarted.crash();
    restarted.savedValue = oldCopy;
    restarted.start();
    group.setIsolated(outdated, false);
    assertFalse(group.commitValue(null, 3_000));

    group.nodes.getFirst().start();
    assertTrue(group.commitValue(null, 3_000));
  }

  @Test
  void coldStartNeedsAllThreeVoters() {
    FakeGroup group = new FakeGroup(8, 3, 3);
    group.nodes.forEach(Node::crash);
    List<Node> survivors = group.nodes.subList(1, 3);
    survivors.forEach(Node::start);
    assertFalse(group.commitValue(null, 3_000));

    group.nodes.getFirst().start();
    assertTrue(group.commitValue(null, 3_000));
  }

  @Test
  void restartedSoleVoterWaitsUnlessItIsTrusted() {
    FakeGroup group = new FakeGroup(11, 1, 1);
    group.nodes.getFirst().crash();
    group.nodes.getFirst().start();

    assertFalse(group.commitValue(null, 3_000));
  }

  @Test
  void restartedSoleVoterSkipsTermsThatAnOldDiskMayHaveForgotten() {
    FakeGroup group = new FakeGroup(11, 1, 1);
    Node sole = group.nodes.getFirst();
    long term = sole.register.getTerm();
    sole.crash();
    group.isSoleVoterTrusted = true;
    sole.start();

    assertTrue(group.commitValue(null, 1_000));
    assertTrue(sole.register.getTerm() > term + 100, "term=" + sole.register.getTerm());
  }

  @Test
  void twoCleanlyStoppedVotersAreNoQuorum() {
    FakeGroup group = new FakeGroup(9, 3, 3);
    group.nodes.forEach(node -> node.register.stop());
    assertTrue(
        group.runUntil(
            () -> group.nodes.stream().allMatch(node -> node.register.hasStopped()), 100));
    group.nodes.forEach(Node::crash);
    List<Node> survivors = group.nodes.subList(1, 3);
    survivors.forEach(Node::start);

    assertFalse(group.commitValue(null, 3_000));
  }

  @Test
  void removedLeaderTransfersLeadershipWithoutTimeout() {
    FakeGroup group = new FakeGroup(10, 4, 3);
    assertTrue(group.commitValue(FakeGroup.getVoters(group.nodes.subList(1, 4)), 100));

    assertTrue(group.commitValue(null, 20));
    assertFalse(group.nodes.getFirst().register.isLeader());
  }

  @Test
  void refusesSavedStateOfUnknownFormat() {
    FakeGroup group = new FakeGroup(11, 1, 1);
    Node node = group.nodes.getFirst();
    node.crash();
    node.savedValue[0] = 9;

    WireFormatException failure = assertThrows(WireFormatException.class, node::start);
    assertEquals("formatVersion=9 is not between 1 and 3", failure.getMessage());
  }
}
