package io.stategrid.benchmarks.api;

import io.stategrid.Completion;
import io.stategrid.Durability;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import io.stategrid.scenario.workload.FastRandom;
import io.stategrid.scenario.workload.ZipfSampler;
import io.stategrid.testkit.cluster.TestCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;

/**
 * Prints the memory, log bytes and CPU time of a fill on three members, as the ids accumulate. Then
 * it crashes the first book's primary, and checks that a sample of the fills are duplicates.
 *
 * <p>Arguments: an {@link IdForm}, the number of positions, the number of fills, and their rate.
 */
public final class FillBenchmark {
  private enum IdForm {
    /** One counter. */
    COUNTER,
    /** 240 counters with a prefix, of whose values other positions take 70%. */
    SHARED,
    /** A time in milliseconds, above 22 bits with a source and a sequence number. */
    TIMED,
    RANDOM
  }

  private static final int SOURCE_COUNT = 240;
  private static final int POSITIONS_PER_BOOK = 1000;
  private static final int MAX_IN_FLIGHT_COUNT = 2048;
  private static final int REPORT_COUNT = 10;
  private static final int SAMPLE_COUNT = 100_000;

  private final RiskModel model = new RiskModel();
  private final Value<FillArguments> fill = FillArguments.SCHEMA.newValue();
  private final IdForm form;
  private final int positionCount;
  private final ZipfSampler sampler;
  private FastRandom random = new FastRandom(1);
  private long[] counters = new long[SOURCE_COUNT];
  private long book;

  private FillBenchmark(IdForm form, int positionCount) {
    this.form = form;
    this.positionCount = positionCount;
    sampler = new ZipfSampler(positionCount, 0.99);
  }

  public static void main(String[] arguments) throws IOException {
    FillBenchmark benchmark =
        new FillBenchmark(
            IdForm.valueOf(arguments[0].toUpperCase(Locale.ROOT)), Integer.parseInt(arguments[1]));
    Path directory = Files.createTempDirectory("stategrid-benchmark-");
    Path sharedDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "stategrid-benchmark-");
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            3,
            builder ->
                benchmark
                    .model
                    .registerWith(builder)
                    .setPartitionCount(16)
                    .setDurability(Durability.PROCESS_CRASH) // All members share one disk.
                    .setSharedMemoryDirectory(sharedDirectory))) {
      benchmark.measureFills(cluster, Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
    } finally {
      IoUtil.delete(directory.toFile(), true);
      IoUtil.delete(sharedDirectory.toFile(), true);
    }
  }

  private void measureFills(TestCluster cluster, long fillCount, long fillsPerSecond) {
    int primaryIndex = cluster.findPrimaryIndex(0);
    Grid grid = cluster.getMember((primaryIndex + 1) % 3);
    loadPositions(grid);
    Map<String, Long> first = grid.getStatistics().counters();
    long stepCount = fillCount / REPORT_COUNT;
    for (long count = 0; count < fillCount; count += stepCount) {
      long startBytes = grid.getStatistics().counters().getOrDefault("storage_appended_bytes", 0L);
      long startCpuNs = measureAgentCpuNs();
      submitFills(grid, count, stepCount, 1, fillsPerSecond, Outcome.APPLIED);
      Map<String, Long> last = grid.getStatistics().counters();
      System.out.printf(
          "fills=%d rowBytes=%.2f offHeapBytes=%.2f diskBytes=%.1f agentCpuNs=%d%n",
          count + stepCount,
          computeIncrease(first, last, "row_memory_bytes") / (count + stepCount),
          computeIncrease(first, last, "off_heap_bytes") / (count + stepCount),
          (last.getOrDefault("storage_appended_bytes", 0L) - startBytes) / (double) stepCount,
          (measureAgentCpuNs() - startCpuNs) / stepCount);
    }
    System.out.println(grid.getStatistics().counters());
    random = new FastRandom(1);
    counters = new long[SOURCE_COUNT];
    cluster.crash(
        cluster.findPrimaryIndex(0) == primaryIndex ? primaryIndex : (primaryIndex + 2) % 3);
    long crashNs = System.nanoTime();
    submitFills(grid, 0, 1, 1, fillsPerSecond, Outcome.REJECTED);
    System.out.printf("outageMs=%d%n", (System.nanoTime() - crashNs) / 1_000_000);
    long stride = Math.max(1, fillCount / SAMPLE_COUNT);
    submitFills(grid, 1, stepCount * REPORT_COUNT - 1, stride, Long.MAX_VALUE, Outcome.REJECTED);
  }

  private void loadPositions(Grid grid) {
    PositionBatch batch = new PositionBatch(0);
    for (int index = 0; index < positionCount; index++) {
      batch.addPosition(index % POSITIONS_PER_BOOK, 0, 10_000);
      if (batch.isFull() || index == positionCount - 1 || (index + 1) % POSITIONS_PER_BOOK == 0) {
        LoadedCluster.requireApplied(
            grid.update(RiskModel.LOAD_POSITIONS, index / POSITIONS_PER_BOOK, batch.takeArguments())
                .outcome());
      }
    }
  }

  /** Draws {@code count} fills, submits every {@code stride}th, and waits for their results. */
  private void submitFills(
      Grid grid, long firstIndex, long count, long stride, long fillsPerSecond, Outcome expected) {
    try (UpdateSession session = grid.openSession(MAX_IN_FLIGHT_COUNT)) {
      Completion completion = session.newCompletion();
      long startNs = System.nanoTime();
      for (long index = 0; index < count; index++) {
        drawFill(firstIndex + index);
        while (index % stride == 0
            && (System.nanoTime() - startNs < 1e9 * index / fillsPerSecond
                || !session.trySubmit(model.getFillProcessor(), book, fill, index))) {
          pollResults(session, completion, expected);
        }
      }
      while (session.getInFlightCount() > 0) {
        pollResults(session, completion, expected);
      }
    }
  }

  private void drawFill(long index) {
    int rank = sampler.getRank(random.nextLong());
    int bookCount = Math.ceilDiv(positionCount, POSITIONS_PER_BOOK);
    int source = random.nextInt(SOURCE_COUNT);
    book = rank % bookCount;
    fill.setLong(FillArguments.INSTRUMENT, rank / bookCount);
    fill.setLong(
        FillArguments.QUANTITY, (1L + random.nextInt(100)) * (random.nextBoolean() ? 1 : -1));
    do {
      counters[source]++;
    } while (positionCount == 1 && random.nextDouble() < 0.7);
    fill.setLong(
        FillArguments.EXECUTION_ID,
        switch (form) {
          case COUNTER -> index;
          case SHARED -> (source + 1L) << 46 | counters[source];
          case TIMED -> (1_800_000_000_000L + index / 30) << 22 | source << 12 | index % 30;
          case RANDOM -> random.nextLong();
        });
  }

  private static void pollResults(UpdateSession session, Completion completion, Outcome expected) {
    if (!session.poll(completion)) {
      LockSupport.parkNanos(200_000);
      return;
    }
    do {
      if (completion.getOutcome() != expected || completion.getError() != null) {
        throw new GridException(
            "outcome=%s must be %s: %s"
                .formatted(completion.getOutcome(), expected, completion.getError()));
      }
    } while (session.poll(completion));
  }

  private static double computeIncrease(
      Map<String, Long> first, Map<String, Long> last, String name) {
    return last.getOrDefault(name, 0L) - first.getOrDefault(name, 0L);
  }

  private static long measureAgentCpuNs() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("stategrid-agent"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
