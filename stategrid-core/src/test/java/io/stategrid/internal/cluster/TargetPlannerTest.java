package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.OwnerLayout.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TargetPlannerTest {
  private static final int PARTITION_COUNT = 128;
  private static final ClusterState UNASSIGNED =
      createState(Collections.nCopies(PARTITION_COUNT, Assignment.UNASSIGNED));

  @Test
  void balancesPrimariesAndMovesFewAsHostsAreAdded() {
    List<List<Long>> previous = planTargets(UNASSIGNED, createLayout(3, Set.of()));
    for (int hostCount = 4; hostCount <= 60; hostCount++) {
      List<List<Long>> before = previous;
      List<List<Long>> targets =
          planTargets(createAssignedState(before), createLayout(hostCount, Set.of()));
      for (long nodeId = 1; nodeId <= hostCount; nodeId++) {
        int primaryCount =
            Collections.frequency(targets.stream().map(List::getFirst).toList(), nodeId);
        assertTrue(
            primaryCount >= PARTITION_COUNT / hostCount
                && primaryCount <= Math.ceilDiv(PARTITION_COUNT, hostCount));
      }
      long movedCount =
          IntStream.range(0, PARTITION_COUNT)
              .filter(id -> !targets.get(id).getFirst().equals(before.get(id).getFirst()))
              .count();
      assertTrue(
          movedCount <= 2L * Math.ceilDiv(PARTITION_COUNT, hostCount), "movedCount=" + movedCount);
      assertEquals(
          hostCount, Set.copyOf(targets).size(), "a primary's partitions share their backups");
      previous = targets;
    }
  }

  @Test
  void newCoordinatorFindsTheHomesWhereverThePrimaryRolesHaveMoved() {
    OwnerLayout layout = createLayout(PARTITION_COUNT, Set.of());
    List<List<Long>> targets = planTargets(UNASSIGNED, layout);
    SplittableRandom random = new SplittableRandom(1);
    List<List<Long>> movedSets = new ArrayList<>();
    for (List<Long> target : targets) {
      movedSets.add(new ArrayList<>(target));
      Collections.rotate(movedSets.getLast(), random.nextInt(target.size()));
    }

    assertEquals(targets, planTargets(createAssignedState(movedSets), layout));
  }

  @Test
  void backupCountFollowsHostCount() {
    assertEquals(List.of(), planTargets(UNASSIGNED, createLayout(1, Set.of())));
    assertEquals(List.of(1L, 2L), planTargets(UNASSIGNED, createLayout(2, Set.of())).getFirst());
    assertEquals(
        List.of(1L, 2L, 3L), planTargets(UNASSIGNED, createLayout(9, Set.of())).getFirst());
  }

  @Test
  void avoidsBackupBehindCutLink() {
    List<List<Long>> targets = planTargets(UNASSIGNED, createLayout(5, Set.of(Link.between(2, 1))));

    assertEquals(List.of(1L, 3L, 4L), targets.getFirst());
  }

  @Test
  void severalOwnersOfOneHostNeverShareAPartition() {
    OwnerLayout layout =
        new OwnerLayout(List.of(List.of(1L, 2L), List.of(3L), List.of(4L, 5L)), Set.of());
    List<List<Long>> targets = planTargets(UNASSIGNED, layout);

    assertEquals(5, targets.stream().map(List::getFirst).distinct().count());
    assertFalse(
        targets.stream()
            .anyMatch(ids -> ids.containsAll(List.of(1L, 2L)) || ids.containsAll(List.of(4L, 5L))));
  }

  @Test
  void spreadsPrimariesOverHostsWhenOwnersOutnumberPartitions() {
    List<List<Long>> ownersByHost =
        LongStream.rangeClosed(1, PARTITION_COUNT)
            .mapToObj(host -> List.of(2 * host, 2 * host + 1))
            .toList();
    List<List<Long>> targets = planTargets(UNASSIGNED, new OwnerLayout(ownersByHost, Set.of()));

    assertEquals(
        PARTITION_COUNT, targets.stream().map(ids -> ids.getFirst() / 2).distinct().count());
  }

  private static List<List<Long>> planTargets(ClusterState state, OwnerLayout layout) {
    return TargetPlanner.planTargets(
        state, layout, List.of(), new PartitionWeights(state.assignments().size()));
  }

  private static OwnerLayout createLayout(int hostCount, Set<Link> cutLinks) {
    return new OwnerLayout(
        LongStream.rangeClosed(1, hostCount).mapToObj(List::of).toList(), cutLinks);
  }

  private static ClusterState createAssignedState(List<List<Long>> targets) {
    return createState(targets.stream().map(TargetPlannerTest::createAssignment).toList());
  }

  private static Assignment createAssignment(List<Long> nodeIds) {
    List<ReplicaId> replicas =
        nodeIds.stream().map(nodeId -> new ReplicaId(nodeId, nodeId)).toList();
    ReplicaSet set =
        new ReplicaSet(1, replicas.getFirst(), replicas.subList(1, replicas.size()), 1, false);
    return new Assignment(set, List.of(), List.of());
  }

  private static ClusterState createState(List<Assignment> assignments) {
    return new ClusterState(
        1, 1, false, 1, TestMembers.createMembers(PARTITION_COUNT, 1), assignments, Catalog.EMPTY);
  }
}
