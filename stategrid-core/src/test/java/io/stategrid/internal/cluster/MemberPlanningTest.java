package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.catalog.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decisions about members that the seeded simulation has shown to be wrong. */
final class MemberPlanningTest {
  private static final int OVERLOADED_SCORE = 30;
  private static final long STEP_NS = 100_000_000;

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void movedDirectoryInOverloadedClusterIsCopyOnlyIfItsOriginalIsHeard(
      boolean isOriginalRunning, long expectedFormerNodeId) {
    FailureDetector detector = new FailureDetector(OVERLOADED_SCORE, 0);
    Member original = createMember(1, "a");
    Member moved = createMember(2, "b").withFormerNodeId(1);
    ClusterState state = createState(List.of(original, moved), original);
    for (int step = 1; step <= 8; step++) {
      addHeartbeat(detector, moved, step);
      if (step == 1 || isOriginalRunning) {
        addHeartbeat(detector, original, step);
      }
      detector.advanceTime(state, step * STEP_NS);
    }

    ClusterState planned =
        MembershipPlanner.planMembers(
            state, List.of(), detector, new CatalogPlanner(2, (_, _) -> {}));

    assertEquals(expectedFormerNodeId, planned.getMemberByNodeId(2).formerNodeId());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, true"})
  void removedMemberIsAdmittedAgainOnlyByLaterHeartbeat(int sequence, boolean isAdmitted) {
    FailureDetector detector = new FailureDetector(0, 0);
    Member remaining = createMember(1, "a");
    Member removed = createMember(2, "b");
    ClusterState state = createState(List.of(remaining), remaining);
    addHeartbeat(detector, removed, 2);
    detector.advanceTime(state, 10 * STEP_NS);

    detector.addHeartbeat(createHeartbeat(removed, sequence), 10 * STEP_NS);

    assertEquals(isAdmitted ? 1 : 0, detector.getFreshHeartbeats().size());
  }

  @Test
  void ringOfHostsDoesNotDependOnWhichOwnerHoldsMoreReplicas() {
    FailureDetector detector = new FailureDetector(0, 0);
    List<Member> members =
        List.of(createMember(1, "a"), createMember(2, "b"), createMember(3, "a"));
    members.forEach(member -> addHeartbeat(detector, member, 0));

    assertEquals(
        OwnerLayout.chooseOwners(createState(members, members.getFirst()), List.of(), detector, 2),
        OwnerLayout.chooseOwners(createState(members, members.getLast()), List.of(), detector, 2));
  }

  /** {@code id} is also the member's host instance id. */
  private static Member createMember(int id, String hostName) {
    return new Member(
        id,
        id,
        hostName,
        id,
        true,
        id,
        FakeCluster.createAddress(id),
        id,
        Ownership.OWNER,
        List.of(),
        MemberState.UP,
        0);
  }

  private static ClusterState createState(List<Member> members, Member primary) {
    Assignment assignment =
        new Assignment(ReplicaSet.create(1, List.of(primary), 0, false), List.of(), List.of());
    return new ClusterState(
        1, 0, false, members.size() + 1, members, List.of(assignment), Catalog.EMPTY);
  }

  private static void addHeartbeat(FailureDetector detector, Member sender, int step) {
    detector.addHeartbeat(createHeartbeat(sender, step), step * STEP_NS);
  }

  private static Heartbeat createHeartbeat(Member sender, int sequence) {
    return new Heartbeat(
        sender, 1, 0, sequence, 1, Lineage.EMPTY.getHead(), 0, 0, 0, 0, List.of(), null, null);
  }
}
