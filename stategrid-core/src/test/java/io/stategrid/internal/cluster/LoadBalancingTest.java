package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement by load, with noisy reports. All durations are in simulated time. */
final class LoadBalancingTest {
  private static final int PARTITION_COUNT = 60;
  private static final double[] TOP_SHARES = {0.078, 0.046, 0.036, 0.03};
  private static final double OTHER_SHARE = 0.81 / (PARTITION_COUNT - TOP_SHARES.length);

  private final double[] shares = new double[PARTITION_COUNT];
  private FakeCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void convergesAndStaysStableUnderSkewedClosedLoop(long seed) {
    startCluster(seed, 12);
    cluster.runFor(seed == 1 ? 21_000 : 0); // Long enough for the coordinator to become dormant.
    double initialPeakShare = computePeakShare();
    runClosedLoop(5_000);
    System.out.printf(
        "simulated balancing: peakShare=%.3f -> %.3f%n", initialPeakShare, computePeakShare());
    assertTrue(computePeakShare() < 0.16, "peakShare=" + computePeakShare());

    List<ReplicaSet> balancedSets = cluster.getNewestSets();
    runClosedLoop(10_000);
    runLoad(0, 5_000);
    runClosedLoop(5_000);
    assertEquals(balancedSets, cluster.getNewestSets());
  }

  @Test
  void restoresBalancedPrimariesAfterOwnerPause() {
    startCluster(5, 12);
    runClosedLoop(5_000);
    List<Long> primaries = getPrimaryNodeIds();
    Node owner =
        cluster.processes.stream()
            .filter(node -> !node.equals(cluster.getCoordinator()))
            .filter(node -> cluster.countPrimaries(node) > 3)
            .findFirst()
            .orElseThrow();

    owner.pauseEndMs = cluster.nowMs + 300;
    runClosedLoop(200);
    assertNotEquals(primaries, getPrimaryNodeIds());
    runClosedLoop(8_000);
    assertEquals(primaries, getPrimaryNodeIds());
  }

  @Test
  void newCoordinatorKeepsWeightsUntilTheyExpire() {
    cluster = FakeCluster.startCluster(4, 2);
    Node owner = cluster.getPrimary(5);
    for (int partitionId = 0; partitionId < 24; partitionId++) {
      cluster.loads.put(partitionId, partitionId == 5 ? 300_000 : 10_000);
    }
    cluster.runFor(5_000);
    assertEquals(owner, cluster.getPrimary(5));
    assertEquals(1, cluster.countPrimaries(owner));

    List<ReplicaSet> balancedSets = cluster.getNewestSets();
    cluster.loads.clear();
    cluster.getCoordinator().kill();
    cluster.runFor(50_000);
    assertEquals(balancedSets, cluster.getNewestSets());
    cluster.waitUntil(() -> cluster.countPrimaries(owner) == 6, 15_000);
  }

  @Test
  void movesNothingAtModerateLoadOrInShortBurst() {
    startCluster(6, 6);
    List<ReplicaSet> initialSets = cluster.getNewestSets();
    runLoad(400_000, 5_000);
    runLoad(3_000_000, 800);
    runLoad(400_000, 5_000);
    assertEquals(initialSets, cluster.getNewestSets());
  }

  @Test
  void movesNothingAtUniformHighLoad() {
    startCluster(7, 12);
    Arrays.fill(shares, 1.0 / PARTITION_COUNT);
    List<ReplicaSet> initialSets = cluster.getNewestSets();
    runLoad(3_000_000, 10_000);
    assertEquals(initialSets, cluster.getNewestSets());
  }

  private void startCluster(long seed, int hostCount) {
    cluster = new FakeCluster(seed, hostCount, 1);
    cluster.commonSettings = builder -> builder.setPartitionCount(PARTITION_COUNT);
    cluster.startAll();
    Arrays.fill(shares, OTHER_SHARE);
    cluster
        .random
        .ints(0, PARTITION_COUNT)
        .distinct()
        .limit(TOP_SHARES.length)
        .forEachOrdered(id -> shares[id] = TOP_SHARES[countTopShares()]);
  }

  private int countTopShares() {
    return (int) Arrays.stream(shares).filter(share -> share > OTHER_SHARE).count();
  }

  /** Runs at the rate that saturates the busiest owner, which changes with each move. */
  private void runClosedLoop(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 200) {
      runLoad(450_000 / computePeakShare(), 200);
    }
  }

  private void runLoad(double updatesPerSecond, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 200) {
      for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
        double noiseFactor = cluster.random.nextDouble(0.85, 1.15);
        cluster.loads.put(
            partitionId, (int) (updatesPerSecond * shares[partitionId] * noiseFactor));
      }
      cluster.runFor(200);
    }
  }

  /** Returns the busiest owner's share of the updates, counting a backup's at a third. */
  private double computePeakShare() {
    Map<Long, Double> ownerShares = new HashMap<>();
    List<ReplicaSet> sets = cluster.getNewestSets();
    for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
      ReplicaSet set = sets.get(partitionId);
      ownerShares.merge(set.primary().nodeId(), shares[partitionId], Double::sum);
      for (ReplicaId backup : set.backups()) {
        ownerShares.merge(backup.nodeId(), shares[partitionId] / 3, Double::sum);
      }
    }
    return Collections.max(ownerShares.values());
  }

  private List<Long> getPrimaryNodeIds() {
    return cluster.getNewestSets().stream().map(set -> set.primary().nodeId()).toList();
  }
}
