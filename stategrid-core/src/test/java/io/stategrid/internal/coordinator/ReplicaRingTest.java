package io.stategrid.internal.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.Placement.Owner;
import io.stategrid.internal.coordinator.ReplicaRing.Link;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReplicaRingTest {
  private static final int PARTITION_COUNT = 128;
  private static final List<List<Long>> UNASSIGNED =
      Collections.nCopies(PARTITION_COUNT, List.of());

  @Test
  void balancesPrimariesAndMovesFewAsHostsAreAdded() {
    List<List<Long>> previous = assignGroups(UNASSIGNED, createRing(3, Set.of()));
    for (int hostCount = 4; hostCount <= 60; hostCount++) {
      List<List<Long>> before = previous;
      List<List<Long>> targets = assignGroups(before, createRing(hostCount, Set.of()));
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
  void backupCountFollowsHostCount() {
    assertEquals(List.of(), createRing(1, Set.of()).createReplicaGroups(1));
    assertEquals(List.of(1L, 2L), assignGroups(UNASSIGNED, createRing(2, Set.of())).getFirst());
    assertEquals(List.of(1L, 2L, 3L), assignGroups(UNASSIGNED, createRing(9, Set.of())).getFirst());
  }

  @Test
  void avoidsBackupBehindCutLink() {
    List<List<Long>> targets = assignGroups(UNASSIGNED, createRing(5, Set.of(Link.between(2, 1))));

    assertEquals(List.of(1L, 3L, 4L), targets.getFirst());
  }

  @Test
  void severalOwnersOfOneHostNeverShareAPartition() {
    ReplicaRing ring = createRing(List.of(List.of(1L, 2L), List.of(3L), List.of(4L, 5L)), Set.of());
    List<List<Long>> targets = assignGroups(UNASSIGNED, ring);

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
    List<List<Long>> targets = assignGroups(UNASSIGNED, createRing(ownersByHost, Set.of()));

    assertEquals(
        PARTITION_COUNT, targets.stream().map(ids -> ids.getFirst() / 2).distinct().count());
  }

  private static ReplicaRing createRing(int hostCount, Set<Link> cutLinks) {
    return createRing(LongStream.rangeClosed(1, hostCount).mapToObj(List::of).toList(), cutLinks);
  }

  private static ReplicaRing createRing(List<List<Long>> nodeIdsByHost, Set<Link> cutLinks) {
    List<Owner> owners = new ArrayList<>();
    for (List<Long> nodeIds : nodeIdsByHost) {
      nodeIds.forEach(
          id -> owners.add(new Owner(id, "host" + nodeIds.getFirst(), new InetSocketAddress(0))));
    }
    return new ReplicaRing(owners, cutLinks);
  }

  private static List<List<Long>> assignGroups(List<List<Long>> previous, ReplicaRing ring) {
    return PartitionBalancer.assignGroups(ring.createReplicaGroups(1), previous);
  }
}
