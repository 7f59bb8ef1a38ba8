package io.stategrid.internal.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceTallyTest {
  private static final long ISSUED_NS = 10;
  private static final long GRANTED_NS = 50;
  private static final long RESTARTED_NS = 1000;

  private static final ReplicaSet ACTIVE = createSet(1, 1, 2, 3);

  @Test
  void primaryAloneFencesItsSetUntilItsHighestTimestamp() {
    assertEquals(ISSUED_NS, getOpenTimeNs(List.of(ACTIVE), createLiveReply(1)));
  }

  @Test
  void oneOfTwoBackupsDoesNotFence() {
    assertEquals(FenceTally.NEVER, getOpenTimeNs(List.of(ACTIVE), createLiveReply(2)));
  }

  @Test
  void bothBackupsFenceUntilTheirGrantsEnd() {
    assertEquals(
        GRANTED_NS, getOpenTimeNs(List.of(ACTIVE), createLiveReply(2), createLiveReply(3)));
  }

  @Test
  void lateReplyOfThePrimaryShortensTheWait() {
    assertEquals(
        ISSUED_NS,
        getOpenTimeNs(List.of(ACTIVE), createLiveReply(2), createLiveReply(3), createLiveReply(1)));
  }

  @Test
  void fencingOnlyTheNewestSetIsNotEnough() {
    List<ReplicaSet> sets = List.of(ACTIVE, createSet(2, 1, 2));
    assertEquals(FenceTally.NEVER, getOpenTimeNs(sets, createLiveReply(2)));
    assertEquals(GRANTED_NS, getOpenTimeNs(sets, createLiveReply(2), createLiveReply(3)));
  }

  @Test
  void restartedReplicaDoesNotCountInAnEarlierEpoch() {
    assertEquals(FenceTally.NEVER, getOpenTimeNs(List.of(ACTIVE), createRestartedReply(1)));
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(List.of(ACTIVE), createLiveReply(2), createRestartedReply(3)));
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(List.of(ACTIVE), createRestartedReply(1), createRestartedReply(2)));
  }

  @Test
  void coldStartNeedsAllThreeReplicasAndWaitsForTheLongestLease() {
    assertEquals(
        RESTARTED_NS,
        getOpenTimeNs(
            List.of(ACTIVE),
            createRestartedReply(1),
            createRestartedReply(2),
            createRestartedReply(3)));
    assertEquals(
        RESTARTED_NS,
        getOpenTimeNs(
            List.of(ACTIVE), createRestartedReply(1), createLiveReply(2), createRestartedReply(3)));
  }

  @Test
  void coldStartCountsOneMovedReplicaButNotTwo() {
    assertEquals(
        RESTARTED_NS,
        getOpenTimeNs(
            List.of(ACTIVE),
            createMovedReply(11, 1),
            createRestartedReply(2),
            createRestartedReply(3)));
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(
            List.of(ACTIVE),
            createMovedReply(11, 1),
            createMovedReply(12, 2),
            createRestartedReply(3)));
  }

  @Test
  void copyOfBackupDoesNotFenceWithOtherBackup() {
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(List.of(ACTIVE), createLiveReply(2), createMovedReply(13, 3)));
  }

  @Test
  void copyThatIsReplicaDoesNotAlsoCountForItsOriginal() {
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(List.of(ACTIVE), createRestartedReply(1), createMovedReply(2, 3)));
  }

  @Test
  void copyOfPrimaryWithoutRequiredBackupDoesNotFence() {
    ReplicaSet unreplicated = new ReplicaSet(1, new ReplicaId(1, 1), List.of(), 0, false);

    assertEquals(RESTARTED_NS, getOpenTimeNs(List.of(unreplicated), createRestartedReply(1)));
    assertEquals(FenceTally.NEVER, getOpenTimeNs(List.of(unreplicated), createMovedReply(11, 1)));
  }

  @Test
  void incompleteLogDoesNotCountInAColdStart() {
    FenceReply incomplete = createReply(103, 3, 1, false, false);
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(
            List.of(ACTIVE), createRestartedReply(1), createRestartedReply(2), incomplete));
  }

  @Test
  void oneSealedLogFencesOnlyItsOwnEpoch() {
    FenceReply sealed = createReply(102, 2, 1, true, true);
    assertEquals(RESTARTED_NS, getOpenTimeNs(List.of(ACTIVE), sealed));
    assertEquals(FenceTally.NEVER, getOpenTimeNs(List.of(ACTIVE, createSet(2, 1, 2, 3)), sealed));
  }

  @Test
  void logsThatAllPrecedeTheActiveEpochProveNothing() {
    assertEquals(
        FenceTally.NEVER,
        getOpenTimeNs(
            List.of(createSet(2, 1, 2, 3)),
            createRestartedReply(1),
            createRestartedReply(2),
            createRestartedReply(3)));
  }

  @Test
  void entryOfAProposedEpochProvesThatTheOlderSetsAreFenced() {
    List<ReplicaSet> sets = List.of(ACTIVE, createSet(2, 2, 3));
    assertEquals(FenceTally.NEVER, getOpenTimeNs(sets, createLiveReply(3)));
    assertEquals(
        LeasePolicy.addDrift(LeasePolicy.MAX_LEASE_NS),
        getOpenTimeNs(sets, createReply(3, 3, 2, true, false)));
  }

  @Test
  void higherEpochBeatsLongerLog() {
    FenceTally tally = createTally(List.of(ACTIVE));
    tally.add(new FenceReply(1, 1, 0, 1, 900, true, false, 0, 0, 0), 0);
    tally.add(new FenceReply(2, 2, 0, 2, 5, true, false, 0, 0, 0), 0);
    tally.add(new FenceReply(3, 3, 0, 2, 4, true, false, 0, 0, 0), 0);
    assertEquals(2, tally.getBestReply().memberId());
  }

  private static long getOpenTimeNs(List<ReplicaSet> olderSets, FenceReply... replies) {
    FenceTally tally = createTally(olderSets);
    Arrays.stream(replies).forEach(reply -> tally.add(reply, 0));
    return tally.getOpenTimeNs();
  }

  private static FenceTally createTally(List<ReplicaSet> olderSets) {
    List<ReplicaSet> proposed = new ArrayList<>(olderSets.subList(1, olderSets.size()));
    proposed.add(createSet(9, 2, 3));
    return new FenceTally(new Assignment(olderSets.getFirst(), proposed, List.of()));
  }

  private static ReplicaSet createSet(int epoch, long primary, long... backups) {
    List<ReplicaId> backupIds =
        Arrays.stream(backups).mapToObj(id -> new ReplicaId(id, id)).toList();
    return new ReplicaSet(epoch, new ReplicaId(primary, primary), backupIds, 1, false);
  }

  private static FenceReply createLiveReply(long id) {
    return createReply(id, id, 1, true, false);
  }

  private static FenceReply createRestartedReply(long nodeId) {
    return createReply(100 + nodeId, nodeId, 1, true, false);
  }

  private static FenceReply createMovedReply(long nodeId, long formerNodeId) {
    return new FenceReply(
        100 + nodeId, nodeId, formerNodeId, 1, 7, true, false, ISSUED_NS, GRANTED_NS, RESTARTED_NS);
  }

  private static FenceReply createReply(
      long memberId, long nodeId, int lastEpoch, boolean isComplete, boolean isSealed) {
    return new FenceReply(
        memberId,
        nodeId,
        0,
        lastEpoch,
        7,
        isComplete,
        isSealed,
        ISSUED_NS,
        GRANTED_NS,
        RESTARTED_NS);
  }
}
