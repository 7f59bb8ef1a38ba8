package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.report.MetricsRecorder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one blocking update after the other, in the phases that have {@code blocking_updates}. It
 * reserves in books of its own beyond the data set, so it checks each result by itself.
 */
final class BlockingCaller {
  /** Enough for every primary to have some. */
  private static final int BOOK_COUNT = 64;

  private static final long BOOK_LIMIT = 1_000_000_000;

  private final Grid grid;
  private final int firstBook;
  private final long[] appliedCounts = new long[BOOK_COUNT];
  private final long[] unknownCounts = new long[BOOK_COUNT];

  private BlockingCaller(Grid grid, int firstBook) {
    this.grid = grid;
    this.firstBook = firstBook;
  }

  /** Starts the thread if a phase needs it, in the first incarnation of process 0 only. */
  static @Nullable Thread startThread(
      WorkerSpec spec,
      Grid grid,
      MetricsRecorder metrics,
      long startNs,
      BooleanSupplier isStopRequested) {
    Scenario scenario = spec.scenario();
    if (spec.processIndex() > 0
        || spec.isRejoining()
        || scenario.phases().stream().noneMatch(Phase::hasBlockingUpdates)) {
      return null;
    }
    BlockingCaller caller = new BlockingCaller(grid, scenario.data().bookCount());
    return Thread.ofPlatform()
        .name("blocking-caller")
        .daemon()
        .start(() -> {
          try (MetricsRecorder threadMetrics = metrics.openThread("blocking-caller")) {
            caller.runPhases(scenario, threadMetrics, startNs, isStopRequested);
          }
        });
  }

  private void runPhases(
      Scenario scenario, MetricsRecorder metrics, long startNs, BooleanSupplier isStopRequested) {
    for (int index = 0; index < BOOK_COUNT; index++) {
      grid.update(RiskModel.CREATE_BOOK, (long) firstBook + index, new AmountArguments(BOOK_LIMIT));
      if (scenario.hasOrders()) {
        detachBook(firstBook + index);
      }
    }
    long endNs = startNs + scenario.getDurationNs();
    int index = 0;
    for (long nowNs = System.nanoTime();
        nowNs < endNs && !isStopRequested.getAsBoolean();
        nowNs = System.nanoTime()) {
      metrics.advanceTime(nowNs);
      if (nowNs >= startNs
          && scenario.phases().get(scenario.getPhaseIndex(nowNs - startNs)).hasBlockingUpdates()) {
        updateBook(index, metrics);
        index = (index + 1) % BOOK_COUNT;
      } else {
        LockSupport.parkNanos(10_000_000);
      }
    }
  }

  /** Orders give the firm a limit, under which an unlisted book rejects every reservation. */
  private void detachBook(int book) {
    try {
      new RiskControls(grid).detachBook(book);
    } catch (GridException | IllegalArgumentException _) {
      // A fault failed this call or the creation. Rejected updates have an infinite latency.
    }
  }

  private void updateBook(int index, MetricsRecorder metrics) {
    int book = firstBook + index;
    long callNs = System.nanoTime();
    UpdateResult<RiskResult> result =
        grid.update(RiskModel.RESERVE_FROM_COUNTER, book, new AmountArguments(1));
    boolean isApplied = result.outcome() == Outcome.APPLIED;
    metrics.recordBlockingUpdate(System.nanoTime() - callNs, isApplied);
    if (isApplied) {
      long expected = ++appliedCounts[index];
      long used = result.getValueOrThrow().used();
      if (used < expected || used > expected + unknownCounts[index]) {
        throw new IllegalStateException(
            "book=%d has used=%d after %d applied and %d unknown reservations of 1"
                .formatted(book, used, expected, unknownCounts[index]));
      }
    } else if (result.outcome() == Outcome.UNKNOWN) {
      unknownCounts[index]++;
    }
  }
}
