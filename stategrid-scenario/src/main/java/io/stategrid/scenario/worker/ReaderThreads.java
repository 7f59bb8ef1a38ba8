package io.stategrid.scenario.worker;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.workload.LoadShares;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that take over a process's reads if their rate is too high for its load thread, and
 * the machine has cores for them. The load thread keeps a share only if these cores are too few.
 */
final class ReaderThreads implements AutoCloseable {
  /** A checked read with cache misses takes up to 500 ns, so this leaves a thread 40% idle. */
  private static final double MAX_READS_PER_THREAD_SECOND = 1_200_000;

  private static final long PERIOD_NS = 200_000;

  private final Caller caller;
  private final WorkerSpec spec;
  private final int readerCount;
  private final int shareCount;
  private final IntConsumer threadPlacement;
  private final List<HistoryRecorder> histories;
  private final List<ReadPool> pools;
  private final List<Thread> threads = new ArrayList<>();

  ReaderThreads(
      WorkerSpec spec, Caller caller, @Nullable ThreadPlacer placer, int maxForwardedReads) {
    this.caller = caller;
    this.spec = spec;
    double peakRate =
        spec.scenario().phases().stream()
            .mapToDouble(phase ->
                phase.readsPerSecond()
                    * LoadShares.getShare(spec.scenario(), phase, spec.processIndex()))
            .max()
            .orElseThrow();
    int neededCount = (int) Math.ceil(peakRate / MAX_READS_PER_THREAD_SECOND);
    readerCount =
        placer == null || neededCount < 2 ? 0 : Math.min(neededCount, placer.getReaderCoreCount());
    shareCount = readerCount > 0 && readerCount == neededCount ? readerCount : readerCount + 1;
    threadPlacement = placer == null ? _ -> {} : placer::placeReaderThread;
    histories =
        IntStream.range(0, readerCount)
            .mapToObj(index -> caller.history().openReader(index, shareCount))
            .toList();
    pools =
        histories.stream()
            .map(history ->
                new ReadPool(
                    () -> new Read(caller.grid(), history, caller.dataSet()),
                    maxForwardedReads / shareCount))
            .toList();
  }

  /** Returns whether the load thread has a share of the scheduled reads. */
  boolean isLoadThreadReading() {
    return shareCount > readerCount;
  }

  ReadLoad.Share getLoadThreadShare() {
    return new ReadLoad.Share(spec.processIndex(), readerCount, shareCount);
  }

  /** Starts the reads of {@code scenario}, whose first phase starts at {@code startNs}. */
  void startLoad(
      Scenario scenario,
      MetricsRecorder metrics,
      CallCounts counts,
      long startNs,
      BooleanSupplier isStopRequested) {
    for (int index = 0; index < readerCount; index++) {
      int readerIndex = index;
      Runnable task =
          () -> {
            threadPlacement.accept(readerIndex);
            try (MetricsRecorder readerMetrics = metrics.openReader(readerIndex)) {
              new Reader(scenario, readerIndex, readerMetrics, counts.addThread(), startNs)
                  .runLoad(isStopRequested);
            }
          };
      threads.add(Thread.ofPlatform().name("reader-" + index).daemon().start(task));
    }
  }

  /** Waits until the started load has ended. */
  void awaitLoad() throws InterruptedException {
    while (!threads.isEmpty()) {
      threads.removeLast().join();
    }
  }

  @Override
  public void close() {
    histories.forEach(HistoryRecorder::close);
  }

  private final class Reader {
    private final Scenario scenario;
    private final HistoryRecorder history;
    private final ReadPool pool;
    private final MetricsRecorder metrics;
    private final ReadLoad load;
    private final long startNs;

    Reader(Scenario scenario, int index, MetricsRecorder metrics, CallCounts counts, long startNs) {
      this.scenario = scenario;
      this.metrics = metrics;
      this.startNs = startNs;
      history = histories.get(index);
      pool = pools.get(index);
      ReadLoad.Share share = new ReadLoad.Share(spec.processIndex(), index, shareCount);
      long beginNs = spec.getSkippedLoadNs(startNs);
      load =
          new ReadLoad(
              scenario,
              share,
              new Caller(caller.grid(), caller.dataSet(), history, caller.updates(), pool),
              metrics,
              counts,
              beginNs);
    }

    void runLoad(BooleanSupplier isStopRequested) {
      for (int number = 1; number <= scenario.phases().size(); number++) {
        long phaseEndNs = startNs + scenario.getPhaseStartNs(number);
        long nowNs;
        do {
          if (isStopRequested.getAsBoolean()) {
            drainForwardedReads(System.nanoTime() + LoadLoop.LEAVE_DRAIN_TIMEOUT_NS);
            return;
          }
          nowNs = System.nanoTime();
          // Reads that fell due during a pause count as offered in their own phase.
          load.offerDueReads(Math.min(nowNs, phaseEndNs) - startNs);
          runCycle(Math.min(nowNs, phaseEndNs), nowNs);
        } while (nowNs < phaseEndNs);
      }
      drainForwardedReads(Long.MAX_VALUE);
    }

    private void drainForwardedReads(long deadlineNs) {
      long nowNs = System.nanoTime();
      while ((runCycle(nowNs, nowNs) || pool.getForwardedCount() > 0) && nowNs < deadlineNs) {
        nowNs = System.nanoTime();
      }
    }

    /** Returns whether offered reads are left. */
    private boolean runCycle(long metricsTimeNs, long nowNs) {
      history.advanceTime(nowNs);
      metrics.advanceTime(metricsTimeNs);
      load.pollForwardedReads();
      if (load.runDueReads(nowNs - startNs)) {
        return true;
      }
      LockSupport.parkNanos(nowNs + PERIOD_NS - System.nanoTime());
      return false;
    }
  }
}
