package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Several failovers overlap snapshots of many chunks, which the seeded simulation rarely has.
 * Writes time out, so no retry hides a discarded entry. {@code -Dstategrid.transferSeeds=N} runs
 * more seeds.
 */
class TransferFaultsTest {
  private static final int HOST_COUNT = 6;
  private static final int ROW_COUNT = 1200;
  private static final long FIRST_ROW_KEY = 100;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(2);

  /** A {@code value} of 0 is a delete. */
  private record Write(int index, long value, CompletableFuture<UpdateResult<Void>> future) {
    boolean hasOutcome(Outcome outcome) {
      return future.isDone() && future.join().outcome() == outcome;
    }
  }

  private final List<Write> writes = new ArrayList<>();

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("stategrid.transferSeeds", 2));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replicasAndCopiesAgreeAfterFailoversDuringSnapshots(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Duration updateTimeout = Duration.ofMillis(random.nextInt(60, 300));
    try (CounterCluster grid =
        new CounterCluster(
            seed,
            HOST_COUNT,
            builder -> builder.setPartitionCount(1).setUpdateTimeout(updateTimeout))) {
      for (int index = 0; index < ROW_COUNT; index++) {
        writeRow(grid.getPrimary(), index, random);
        grid.cluster.runFor(Duration.ofNanos(200_000));
      }

      // With a queue for each link, the primary's entries overtake a backup's chunks.
      long bitsPerSecond = random.nextLong(30, 100) * 1_000_000;
      for (SimulatedProcess source : grid.cluster.getProcesses()) {
        for (SimulatedProcess target : grid.cluster.getProcesses()) {
          grid.cluster
              .getNetwork()
              .limitBandwidth(
                  packet ->
                      packet.isRemote()
                          && packet.source().equals(source)
                          && packet.target().equals(target),
                  bitsPerSecond);
        }
      }

      // A lost disk and a crash of another host together may need an operator.
      boolean losesDisk = random.nextBoolean();
      SimulatedProcess backup = grid.getReplicas().getLast();
      backup.kill();
      if (losesDisk) {
        backup.replaceDisk(grid.cluster.createDisk());
        backup.start();
      }

      runWrites(grid, random.nextInt(400) + (losesDisk ? 50 : 600), random);
      for (int count = random.nextInt(1, 7); count > 0; count--) {
        Runnable repair = injectFault(grid, !losesDisk, random);
        runWrites(grid, random.nextInt(30, 400), random);
        repair.run();
        runWrites(grid, random.nextInt(100), random);
      }

      if (!losesDisk) {
        backup.start();
      }

      grid.cluster.awaitHealth();
      grid.cluster.runFor(Duration.ofMillis(500));
      grid.cluster.awaitHealth();
      assertTrue(writes.size() > ROW_COUNT, "no write overlapped a fault");
      assertRowsAgree(grid);
    }
  }

  /** Returns the repair. Some faults end by themselves, and so overlap the next one. */
  private static Runnable injectFault(
      CounterCluster grid, boolean mayKill, SplittableRandom random) {
    List<SimulatedProcess> running = grid.cluster.getRunningProcesses();
    SimulatedProcess other = running.get(random.nextInt(running.size()));
    SimulatedProcess primary = grid.cluster.findPrimary(0);
    SimulatedProcess target = primary == null || !primary.isRunning() ? other : primary;
    SimulatedProcess loader =
        running.stream()
            .filter(each -> each.isReady() && getStatistic(each, "replica_snapshots_loading") > 0)
            .findFirst()
            .orElse(other);
    if (random.nextInt(3) == 0 && !loader.equals(target)) {
      loader.pause(random.nextLong(20, 600) * 1_000_000);
    }

    int kind = random.nextInt(mayKill ? 6 : 4);
    if (kind >= 4) {
      SimulatedProcess victim = kind == 4 ? target : other;
      victim.kill();
      return victim::start;
    }

    Predicate<Packet> isDropped =
        switch (kind) {
          case 0 -> packet -> packet.source().equals(target) && !packet.target().equals(loader);
          case 1 -> packet -> packet.target().equals(target) && !packet.source().equals(loader);
          case 2 -> packet -> packet.crossesBoundaryOf(target.getHost());
          default -> packet -> packet.crossesBoundaryOf(other.getHost());
        };
    return grid.cluster.getNetwork().dropPackets(isDropped.and(Packet::isRemote))::remove;
  }

  private void runWrites(CounterCluster grid, int durationMs, SplittableRandom random) {
    for (long count = durationMs / WRITE_INTERVAL.toMillis(); count > 0; count--) {
      SimulatedProcess caller = grid.cluster.getProcesses().get(random.nextInt(HOST_COUNT));
      if (caller.isRunning() && caller.isReady()) {
        writeRow(caller, random.nextInt(ROW_COUNT), random);
      }

      grid.cluster.runFor(WRITE_INTERVAL);
    }
  }

  private void writeRow(SimulatedProcess caller, int index, SplittableRandom random) {
    Row<Counter> row = createRow(index);
    long value = random.nextInt(4) == 0 ? 0 : writes.size() + 1;
    if (value == 0) {
      row.delete();
    } else {
      row.set(new Counter(value, "x".repeat(random.nextInt(1000, 3000))));
    }

    writes.add(new Write(index, value, caller.getClient().writeAsync(KEY, row)));
  }

  private void assertRowsAgree(CounterCluster grid) {
    List<SimulatedProcess> replicas = grid.getReplicas();
    for (int index = 0; index < ROW_COUNT; index++) {
      Row<Counter> expected = readReplica(replicas.getFirst(), index);
      assertValueIsPossible(index, expected.get().value());
      for (SimulatedProcess process : grid.cluster.getRunningProcesses()) {
        Row<Counter> row = createRow(index);
        grid.cluster.runUntil(
            () -> process.getClient().tryRead(KEY, row) != ReadStatus.STALE,
            CounterCluster.TIMEOUT);
        assertEquals(describeRow(expected), describeRow(row), process + " copy index=" + index);
        if (replicas.contains(process)) {
          assertEquals(
              describeRow(expected),
              describeRow(readReplica(process, index)),
              process + " replica index=" + index);
        }
      }
    }
  }

  /** The value is that of the applied write with the highest version, or of an unknown outcome. */
  private void assertValueIsPossible(int index, long value) {
    List<Write> rowWrites = writes.stream().filter(write -> write.index == index).toList();
    long appliedValue =
        rowWrites.stream()
            .filter(write -> write.hasOutcome(Outcome.APPLIED))
            .max(Comparator.comparingLong(write -> write.future.join().version()))
            .orElseThrow()
            .value;
    assertTrue(
        value == appliedValue
            || rowWrites.stream()
                .filter(write -> !write.future.isDone() || write.hasOutcome(Outcome.UNKNOWN))
                .anyMatch(write -> write.value == value),
        "index=" + index + " value=" + value + " appliedValue=" + appliedValue);
  }

  private static Row<Counter> readReplica(SimulatedProcess replica, int index) {
    Row<Counter> row = createRow(index);
    replica.getNode().getReplicaRows(0).read(KEY, ((RowBuffer<?>) row).getData());
    return row;
  }

  private static String describeRow(Row<Counter> row) {
    RowData data = ((RowBuffer<?>) row).getData();
    return data.isPresent() ? "value=" + row.get().value() + " version=" + data.getVersion() : "";
  }

  private static Row<Counter> createRow(int index) {
    return COUNTERS.newRow().setKey(FIRST_ROW_KEY + index);
  }
}
