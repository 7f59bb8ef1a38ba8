package io.stategrid.testkit.simulation.seeded;

import io.stategrid.Durability;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.NetworkConditions;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Prints the local share of reads, the update latency and the repairs of 6 simulated hosts with 2
 * processes each, under pauses, reordering and loss. Each argument is a seed. Code takes no
 * simulated time, so the figures compare only the policies of the change stream.
 */
public final class FrameTimingMain {
  /** The value of every row. */
  public record Cell(long value) {}

  private static final Table<Cell> CELLS = Table.of("cells", Cell.class);
  private static final int KEY_COUNT = 1000;
  private static final long MILLISECOND_NS = 1_000_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Long> latenciesNs = new ArrayList<>();
  private long readCount;
  private long staleCount;
  private long fetchCount;
  private double pausesPerSecond;
  private double meanPauseMs;

  private FrameTimingMain(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.splitRandom();
  }

  public static void main(String[] arguments) {
    for (String seed : arguments) {
      try (SimulatedCluster cluster =
          new SimulatedCluster(
              Long.parseLong(seed),
              (_, builder) ->
                  builder
                      .addTable(CELLS)
                      .setPartitionCount(24)
                      .setDurability(Durability.PROCESS_CRASH)
                      .setTickInterval(Duration.ofNanos(480_000)))) {
        new FrameTimingMain(cluster).runPhases();
      }
    }
  }

  private void runPhases() {
    for (int index = 0; index < 6; index++) {
      cluster.addHost(2);
    }
    cluster.startAll();
    cluster.getProcesses().forEach(this::startLoad);
    runPhase("start", 2, 0, 0);
    runPhase("quiet", 1, 0, 0);
    runPhase("rare pauses", 6, 0.5, 4);
    runPhase("frequent pauses", 4, 5, 1.5);
    runPhase("burst", 1, 30, 5);
    runPhase("after burst", 2, 0, 0);
    cluster.getNetwork().setConditions(new NetworkConditions(30_000, 20_000, 0, 0, .02, 2_000_000));
    runPhase("reordering", 2, 0, 0);
    cluster.getNetwork().setConditions(NetworkConditions.LAN);
    runPhase("quiet again", 2, 0, 0);
    cluster.getNetwork().setConditions(new NetworkConditions(30_000, 20_000, .005, 0, 0, 0));
    runPhase("loss", 3, 0, 0);
  }

  private void runPhase(
      String name, int durationSeconds, double pausesPerSecond, double meanPauseMs) {
    this.pausesPerSecond = pausesPerSecond;
    this.meanPauseMs = meanPauseMs;
    latenciesNs.clear();
    readCount = 0;
    staleCount = 0;
    fetchCount = 0;
    cluster.runFor(Duration.ofSeconds(durationSeconds));
    latenciesNs.sort(null);
    System.out.printf(
        "%-16s local=%.3f%% p50=%.2f ms p99=%.2f ms fetches=%d%n",
        name,
        100 - 100.0 * staleCount / readCount,
        latenciesNs.get(latenciesNs.size() / 2) / 1e6,
        latenciesNs.get(latenciesNs.size() * 99 / 100) / 1e6,
        fetchCount);
  }

  private void startLoad(SimulatedProcess process) {
    Node node = process.getNode();
    process.interceptMessages((sourceId, buffer, offset, length) -> {
      // The byte after the partition id is isForCopy.
      if (buffer.getByte(offset) == MessageType.FETCH && buffer.getByte(offset + 3) != 0) {
        fetchCount++;
      }
      node.onMessage(sourceId, buffer, offset, length);
    });
    Row<Cell> row = CELLS.newRow();
    process.startThread(() -> {
      readCount++;
      if (process.getClient().tryRead(random.nextInt(KEY_COUNT), row) == ReadStatus.STALE) {
        staleCount++;
      }
      return random.nextLong(MILLISECOND_NS / 2);
    });
    process.startThread(() -> {
      long startNs = cluster.getScheduler().getNowNs();
      Row<Cell> written = CELLS.newRow();
      written.set(new Cell(startNs));
      var _ =
          process
              .getClient()
              .writeAsync(random.nextInt(KEY_COUNT), written)
              .thenRun(() -> latenciesNs.add(cluster.getScheduler().getNowNs() - startNs));
      return random.nextLong(2 * MILLISECOND_NS);
    });
    schedulePauses(process);
  }

  private void schedulePauses(SimulatedProcess process) {
    if (random.nextDouble(1000) < pausesPerSecond) {
      process.pause((long) (random.nextExponential() * meanPauseMs * MILLISECOND_NS));
    }
    cluster.getScheduler().schedule(MILLISECOND_NS, () -> schedulePauses(process));
  }
}
