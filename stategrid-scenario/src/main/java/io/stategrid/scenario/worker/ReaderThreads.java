package io.stategrid.scenario.worker;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.workload.LoadShares;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The threads that take over a process's reads if their rate is too high for its load thread, and
 * the machine has cores for them. The load thread keeps a share only if these cores are too few.
 */
final class ReaderThreads implements AutoCloseable {
  /** A checked read with cache misses takes up to 500 ns, so this leaves a thread 40% idle. */
  private static final double MAX_READS_PER_THREAD_SECOND = 1_200_000;

  /** The cores of a process that its agent and its load thread take. */
  private static final int RESERVED_CORE_COUNT = 2;

  private final Caller caller;
  private final WorkerSpec spec;
  private final int readerCount;
  private final int shareCount;

  private final List<HistoryRecorder> histories;
  private final List<ReadPool> pools;
  private final List<Thread> threads = new ArrayList<>();

  ReaderThreads(WorkerSpec spec, Caller caller, int maxForwardedReads) {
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
    int spareCoreCount =
        Runtime.getRuntime().availableProcessors() / spec.machineProcessCount()
            - RESERVED_CORE_COUNT;
    readerCount = neededCount < 2 ? 0 : Math.clamp(spareCoreCount, 0, neededCount);
    shareCount = readerCount > 0 && readerCount == neededCount ? readerCount : readerCount + 1;

    histories =
        IntStream.range(0, readerCount)
            .mapToObj(index -> caller.history().openReader(index, shareCount))
            .toList();
    pools =
        histories.stream()
            .map(history ->
                new ReadPool(
                    () -> new Read(caller.grid(), history), maxForwardedReads / shareCount))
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
            try (MetricsRecorder readerMetrics = metrics.openThread("reader-" + readerIndex)) {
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
    private final CycleTimer timer;
    private final long startNs;

    Reader(Scenario scenario, int index, MetricsRecorder metrics, CallCounts counts, long startNs) {
      this.scenario = scenario;
      timer = spec.createCycleTimer(startNs);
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
          load.offerDueReads(
              nowNs < phaseEndNs ? timer.getDueTimeNs(nowNs - startNs) : phaseEndNs - startNs);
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
      timer.waitForNextCycle(nowNs);
      return false;
    }
  }
}
