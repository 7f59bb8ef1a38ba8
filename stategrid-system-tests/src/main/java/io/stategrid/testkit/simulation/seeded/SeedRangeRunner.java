package io.stategrid.testkit.simulation.seeded;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs consecutive seeds on several threads. The totals do not depend on the thread count. */
public final class SeedRangeRunner {
  /**
   * The totals of a range of seeds.
   *
   * @param failures the failed runs, by ascending seed
   * @param counterTotals the sum of each counter
   * @param counterSeedCounts for each counter, the number of seeds in which it was not zero
   */
  public record Summary(
      List<SeedResult> failures,
      SortedMap<String, Long> counterTotals,
      SortedMap<String, Long> counterSeedCounts) {}

  private final Summary summary = new Summary(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
  private final AtomicLong nextIndex = new AtomicLong();
  private final SimulationOptions options;
  private final Consumer<SeedResult> resultListener;

  private SeedRangeRunner(SimulationOptions options, Consumer<SeedResult> resultListener) {
    this.options = options;
    this.resultListener = resultListener;
  }

  /**
   * Runs {@code seedCount} seeds from {@code firstSeed} on, discarding the members' log messages.
   *
   * @param resultListener receives each result as it completes, one call at a time
   */
  public static Summary runSeeds(
      long firstSeed,
      long seedCount,
      int threadCount,
      SimulationOptions options,
      Consumer<SeedResult> resultListener) {
    SeedRangeRunner runner = new SeedRangeRunner(options, resultListener);
    try (LogRedirection _ = new LogRedirection(_ -> {});
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      IntStream.range(0, threadCount)
          .mapToObj(_ ->
              CompletableFuture.runAsync(() -> runner.runShare(firstSeed, seedCount), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    runner.summary.failures().sort(Comparator.comparingLong(SeedResult::seed));
    return runner.summary;
  }

  private void runShare(long firstSeed, long seedCount) {
    for (long i = nextIndex.getAndIncrement(); i < seedCount; i = nextIndex.getAndIncrement()) {
      addResult(SeededSimulation.runSeed(firstSeed + i, options));
    }
  }

  private synchronized void addResult(SeedResult result) {
    if (result.failure() != null) {
      summary.failures().add(result);
    }
    result
        .counters()
        .forEach((name, value) -> {
          summary.counterTotals().merge(name, value, Long::sum);
          summary.counterSeedCounts().merge(name, value == 0 ? 0L : 1L, Long::sum);
        });
    resultListener.accept(result);
  }
}
