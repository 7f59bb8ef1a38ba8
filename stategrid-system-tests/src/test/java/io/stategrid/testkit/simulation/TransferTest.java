package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Snapshots of uneven partitions over narrow links, under writes that turn the log tail over many
 * times meanwhile (I20). {@code -Dstategrid.transferSeeds=N} runs more seeds.
 */
class TransferTest {
  private static final int ROW_COUNT = 2000;
  private static final int ROW_LENGTH = 2000;
  private static final int ROUTING_KEY_COUNT = 8;
  private static final long FIRST_ROW_KEY = 100;
  private static final long WRITE_INTERVAL_NS = 1_000_000;
  private static final long MILLISECOND_NS = 1_000_000;

  private final long[] expectedValues = new long[ROW_COUNT];
  private final List<CompletableFuture<UpdateResult<Void>>> writes = new ArrayList<>();
  private boolean isWriting = true;
  private long maxLatencyNs;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("stategrid.transferSeeds", 3));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void emptyHostRecoversAtTheSpeedOfItsLink(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long bitsPerSecond = random.nextLong(100, 1000) * 1_000_000;
    long delayNs = random.nextLong(30_000, 2 * MILLISECOND_NS);
    try (CounterCluster grid = new CounterCluster(seed, 3, TransferTest::coverLatency)) {
      SimulatedProcess caller = grid.getPrimary();
      SimulatedProcess target = grid.getReplicas().getLast();
      grid.cluster
          .getNetwork()
          .setConditions(new NetworkConditions(delayNs, delayNs / 4, 0, 0, 0, 0));
      loadRows(grid, caller, random);
      target.kill();
      target.replaceDisk(grid.cluster.createDisk());
      limitInboundBandwidth(grid, target.getHost(), bitsPerSecond);
      grid.cluster.runFor(Duration.ofSeconds(2));

      maxLatencyNs = 0;
      long startNs = grid.cluster.getScheduler().getNowNs();
      target.start();
      grid.cluster.awaitHealth();

      // A replica and a copy of every row, on the part of the link that the writes leave.
      long freeBitsPerSecond = bitsPerSecond - 2 * 8L * ROW_LENGTH * 1000;
      long transferMs = 2 * 8L * ROW_COUNT * ROW_LENGTH * 1000 / freeBitsPerSecond;
      long durationMs = (grid.cluster.getScheduler().getNowNs() - startNs) / MILLISECOND_NS;
      long loadedLength = getStatistic(target, "snapshot_bytes_loaded");
      assertTrue(
          durationMs < 600 + 3 * transferMs / 2,
          "durationMs=" + durationMs + " transferMs=" + transferMs);
      assertTrue(loadedLength < 2.1 * ROW_COUNT * ROW_LENGTH, "loadedLength=" + loadedLength);
      assertTrue(maxLatencyNs < 100 * MILLISECOND_NS, "maxLatencyNs=" + maxLatencyNs);
      assertRowsAreCurrent(grid, target);
    }
  }

  @Test
  void snapshotsCompleteOverLossyLink() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SplittableRandom random = new SplittableRandom(1);
      SimulatedProcess target = grid.getNonReplicas().getFirst();
      loadRows(grid, grid.getPrimary(), random);
      target.kill();
      grid.cluster
          .getNetwork()
          .setConditions(new NetworkConditions(30_000, 200_000, 0.01, 0.01, 0, 0));
      grid.cluster.runFor(Duration.ofMillis(200));
      target.start();

      grid.cluster.runUntil(target::isReady, Duration.ofSeconds(3));

      assertRowsAreCurrent(grid, target);
    }
  }

  @Test
  void hostWithStandbyLoadsItsCopyOnce() {
    try (CounterCluster grid = new CounterCluster(1, 3, _ -> {})) {
      loadRows(grid, grid.getPrimary(), new SplittableRandom(1));
      SimulatedHost host = grid.cluster.addHost(3);
      limitInboundBandwidth(grid, host, 100_000_000);
      grid.cluster.startAll();
      List<SimulatedProcess> added = host.getProcesses();
      grid.cluster.runUntil(() -> sumStatistic(added, "copy_imports") > 0, Duration.ofSeconds(2));
      grid.cluster.runFor(Duration.ofMillis(500));

      assertEquals(2, sumStatistic(added, "copies_written"));
      assertEquals(
          1, added.stream().filter(each -> getStatistic(each, "copy_snapshots") > 0).count());
      assertRowsAreCurrent(grid, added.getFirst());
    }
  }

  @Test
  void snapshotComesFromBackupAndOutlivesItsPrimary() {
    try (CounterCluster grid = new CounterCluster(1, 5, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      List<SimulatedProcess> others = grid.getNonReplicas();
      loadRows(grid, caller, new SplittableRandom(1));
      others.forEach(each -> limitInboundBandwidth(grid, each.getHost(), 100_000_000));
      grid.getReplicas().getLast().kill();
      grid.cluster.runUntil(
          () -> sumStatistic(others, "snapshot_bytes_loaded") > ROW_COUNT * ROW_LENGTH / 4,
          Duration.ofSeconds(2));
      SimulatedProcess learner =
          others.stream()
              .filter(each -> getStatistic(each, "replica_snapshots_loading") > 0)
              .findAny()
              .orElseThrow();
      assertTrue(getStatistic(learner, "replica_loaded_bytes") > ROW_COUNT * ROW_LENGTH / 4);
      assertEquals(
          ROW_COUNT * ROW_LENGTH, getStatistic(learner, "replica_expected_bytes"), 200_000);
      assertTrue(getStatistic(grid.getPrimary(), "snapshot_bytes_sent") < 2000);

      grid.getPrimary().kill();
      grid.cluster.runUntil(
          () -> getStatistic(learner, "replica_snapshots") > 0, Duration.ofSeconds(2));

      assertTrue(getStatistic(learner, "snapshot_bytes_loaded") < 1.1 * ROW_COUNT * ROW_LENGTH);
      assertRowsAreCurrent(grid, caller);
    }
  }

  /** The primary fails at a random point of the load. The new replica then serves every row. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void replicaIsCompleteAfterFaultDuringItsLoad(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (CounterCluster grid =
        new CounterCluster(
            seed,
            5,
            builder -> builder.setPartitionCount(1).setUpdateTimeout(CounterCluster.TIMEOUT))) {
      SimulatedProcess caller = grid.getPrimary();
      SimulatedProcess target = grid.getReplicas().getLast();
      loadRows(grid, caller, random);
      target.kill();
      target.replaceDisk(grid.cluster.createDisk());
      grid.cluster.getHosts().forEach(host -> limitInboundBandwidth(grid, host, 300_000_000));
      target.start();
      long faultLength = random.nextLong(ROW_COUNT * ROW_LENGTH);
      grid.cluster.runUntil(
          () ->
              sumStatistic(grid.cluster.getRunningProcesses(), "replica_loaded_bytes")
                  > faultLength / 10 * 9,
          CounterCluster.TIMEOUT);

      List<SimulatedProcess> victims = grid.getReplicas();
      SimulatedProcess victim = random.nextInt(3) == 0 ? victims.getLast() : caller;
      Duration duration = Duration.ofMillis(random.nextInt(20, 500));
      // An isolated primary still executes its caller's writes, and sends them to the learners.
      SimulatedNetwork.Rule rule =
          grid.cluster
              .getNetwork()
              .dropPackets(packet ->
                  packet.isRemote()
                      && packet.source().equals(victim)
                      && (seed % 2 == 0 || victims.contains(packet.target())));
      grid.cluster.runFor(duration);
      rule.remove();
      grid.cluster.awaitHealth();

      stopWrites(grid);
      for (SimulatedProcess replica : grid.getReplicas()) {
        grid.cluster.runFor(Duration.ofMillis(100));
        assertReplicaIsCurrent(replica);
      }
    }
  }

  /** Bug 97. The link stands for a large book: a snapshot takes at least 320 ms. */
  @ParameterizedTest
  @ValueSource(ints = {300, 900})
  void secondCrashStopsLargePartitionForUnderOneSecond(int gapMs) {
    try (CounterCluster grid =
        new CounterCluster(
            1,
            7,
            builder ->
                coverLatency(builder.setPartitionCount(1).setTickInterval(Duration.ofMillis(4))))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.cluster.getNetwork().setConditions(new NetworkConditions(1_500_000, 0, 0, 0, 0, 0));
      loadRows(grid, caller, new SplittableRandom(1));
      grid.cluster.getHosts().forEach(host -> limitInboundBandwidth(grid, host, 150_000_000));
      grid.getPrimary().kill();
      grid.cluster.runFor(Duration.ofMillis(gapMs));
      grid.getPrimary().kill();
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertRowsAreCurrent(grid, caller);
      assertTrue(maxLatencyNs < 1000 * MILLISECOND_NS, "maxLatencyNs=" + maxLatencyNs);
    }
  }

  private static long sumStatistic(List<SimulatedProcess> processes, String name) {
    return processes.stream().mapToLong(process -> getStatistic(process, name)).sum();
  }

  private static void coverLatency(GridConfig.Builder builder) {
    builder.setMaxReadLead(Duration.ofMillis(5));
  }

  private static void limitInboundBandwidth(
      CounterCluster grid, SimulatedHost host, long bitsPerSecond) {
    grid.cluster
        .getNetwork()
        .limitBandwidth(
            packet -> packet.isRemote() && packet.target().getHost().equals(host), bitsPerSecond);
  }

  /** Three quarters of the rows have one routing key. */
  private static long getRoutingKey(int index) {
    return index % 4 != 0 ? KEY : KEY + index / 4 % ROUTING_KEY_COUNT;
  }

  /** Writes every row, and from then on writes or deletes a random one in each millisecond. */
  private void loadRows(CounterCluster grid, SimulatedProcess caller, SplittableRandom random) {
    for (int index = 0; index < ROW_COUNT; index++) {
      writeRow(grid, caller, index, false);
      if (index % 100 == 99) {
        writes.forEach(grid.cluster::awaitResult);
      }
    }

    caller.startThread(() -> {
      int pendingIndex = writes.size() - SimulatedClient.MAX_IN_FLIGHT / 2;
      if (isWriting && writes.get(pendingIndex).isDone()) {
        writeRow(grid, caller, random.nextInt(ROW_COUNT), random.nextInt(20) == 0);
      }

      return WRITE_INTERVAL_NS;
    });
  }

  private void writeRow(CounterCluster grid, SimulatedProcess caller, int index, boolean isDelete) {
    Row<Counter> row = COUNTERS.newRow().setKey(FIRST_ROW_KEY + index);
    expectedValues[index] = isDelete ? 0 : writes.size() + 1;
    if (isDelete) {
      row.delete();
    } else {
      row.set(new Counter(expectedValues[index], "x".repeat(ROW_LENGTH)));
    }

    Scheduler scheduler = grid.cluster.getScheduler();
    long startNs = scheduler.getNowNs();
    writes.add(
        caller
            .getClient()
            .writeAsync(getRoutingKey(index), row)
            .whenComplete(
                (_, _) -> maxLatencyNs = Math.max(maxLatencyNs, scheduler.getNowNs() - startNs)));
  }

  private void assertReplicaIsCurrent(SimulatedProcess replica) {
    ReplicaRows rows = replica.getNode().getReplicaRows(0);
    for (int index = 0; index < ROW_COUNT; index++) {
      Row<Counter> row = COUNTERS.newRow().setKey(FIRST_ROW_KEY + index);
      rows.read(getRoutingKey(index), ((RowBuffer<?>) row).getData());
      assertEquals(expectedValues[index], row.get().value(), replica + " index=" + index);
    }
  }

  private void stopWrites(CounterCluster grid) {
    isWriting = false;
    writes.forEach(
        write -> assertEquals(Outcome.APPLIED, grid.cluster.awaitResult(write).outcome()));
  }

  private void assertRowsAreCurrent(CounterCluster grid, SimulatedProcess reader) {
    stopWrites(grid);
    grid.cluster.runFor(Duration.ofMillis(10));
    for (int index = 0; index < ROW_COUNT; index++) {
      Row<Counter> row = COUNTERS.newRow().setKey(FIRST_ROW_KEY + index);
      long routingKey = getRoutingKey(index);
      grid.cluster.runUntil(
          () -> reader.getClient().tryRead(routingKey, row) != ReadStatus.STALE,
          CounterCluster.TIMEOUT);
      assertEquals(expectedValues[index], row.get().value(), "index=" + index);
    }
  }
}
