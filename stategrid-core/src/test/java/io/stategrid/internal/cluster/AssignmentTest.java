package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A proposed set may have opened, so it is dropped only if fencing a later set fences it too. */
final class AssignmentTest {
  private static final long LIVE_MEMBER_ID = 1_000;
  private static final long LIVE_NODE_ID = 2;

  private final List<ReplicaSet> proposed = new ArrayList<>();
  private long nextMemberId = 1;

  @Test
  void dropsSetWhoseDirectoriesAndRolesLaterSetRepeats() {
    proposeSet(createExitedReplica(1), createExitedReplica(2), createExitedReplica(3));
    proposeSet(createExitedReplica(1), createExitedReplica(3), createExitedReplica(2));
    proposeSet(createExitedReplica(4), createExitedReplica(5));

    assertEquals(List.of(2, 3), compactEpochs(1));
  }

  @Test
  void keepsSetWithOtherDirectoriesOrRoles() {
    proposeSet(createExitedReplica(1), createExitedReplica(3));
    proposeSet(createExitedReplica(2), createExitedReplica(1));
    proposeSet(createExitedReplica(1), createExitedReplica(2), createExitedReplica(3));
    proposeSet(createExitedReplica(1), createExitedReplica(2));
    proposeSet(createExitedReplica(4), createExitedReplica(5));

    assertEquals(List.of(1, 2, 3, 4, 5), compactEpochs(1));
  }

  /** A live process fences by its promise, which says nothing about its predecessor's entries. */
  @Test
  void keepsSetWhoseDirectoryLaterSetNamesWithLiveProcess() {
    proposeSet(createExitedReplica(1), createExitedReplica(LIVE_NODE_ID));
    proposeSet(createExitedReplica(1), new ReplicaId(LIVE_MEMBER_ID, LIVE_NODE_ID));
    proposeSet(createExitedReplica(4), createExitedReplica(5));

    assertEquals(List.of(1, 2, 3), compactEpochs(1));
  }

  @Test
  void keepsSetThatOnlyTheNewestRepeats() {
    proposeSet(createExitedReplica(1), createExitedReplica(2));
    proposeSet(createExitedReplica(1), createExitedReplica(2));

    assertEquals(List.of(1, 2), compactEpochs(1));
  }

  @Test
  void keepsTheLastSetsAlthoughTheyAreRedundant() {
    for (int i = 0; i < 6; i++) {
      proposeSet(createExitedReplica(1), createExitedReplica(2));
    }

    assertEquals(List.of(3, 4, 5, 6), compactEpochs(4));
  }

  private ReplicaId createExitedReplica(long nodeId) {
    return new ReplicaId(nextMemberId++, nodeId);
  }

  private void proposeSet(ReplicaId primary, ReplicaId... backups) {
    proposed.add(new ReplicaSet(proposed.size() + 1, primary, List.of(backups), 1, false));
  }

  private List<Integer> compactEpochs(int retainedCount) {
    Member live =
        new Member(
            LIVE_MEMBER_ID,
            LIVE_NODE_ID,
            "host",
            0,
            true,
            1,
            FakeCluster.createAddress(0),
            1,
            Ownership.OWNER,
            List.of(),
            MemberState.UP,
            0);
    ClusterState state = new ClusterState(1, 1, false, 2, List.of(live), List.of(), Catalog.EMPTY);

    Assignment compacted =
        new Assignment(null, proposed, List.of()).withoutRedundantSets(state, retainedCount);

    return compacted.proposed().stream().map(ReplicaSet::epoch).toList();
  }
}
