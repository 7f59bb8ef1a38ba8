package io.stategrid.scenario.order;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Carries out the {@code halt} fault, and records its times for {@link OrderAudit}. */
public final class HaltOperator {
  private static final long RETRY_INTERVAL_NS = 10_000_000;

  private final CompletableFuture<RiskControls> controls;
  private final OperatorLog log;
  private final Executor executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("halt-operator").daemon().factory());

  public HaltOperator(CompletableFuture<Grid> joinedGrid, Path directory) {
    controls = joinedGrid.thenApply(RiskControls::new);
    log = new OperatorLog(directory);
  }

  /** Halts or resumes the firm in the background, in the order of the calls. */
  public void setHalted(int occurrenceIndex, boolean isHalted) {
    String reason = "fault " + occurrenceIndex;
    executor.execute(() -> {
      if (isHalted) {
        repeatCall(() -> controls.join().haltScope(RiskScope.FIRM, reason, false));
        log.appendEntry(OperatorLog.Kind.HALTED, occurrenceIndex, System.nanoTime());
      } else {
        log.appendEntry(OperatorLog.Kind.RESUMING, occurrenceIndex, System.nanoTime());
        repeatCall(() -> controls.join().resumeScope(RiskScope.FIRM, reason));
      }
    });
  }

  private static void repeatCall(Runnable call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (GridException _) {
        LockSupport.parkNanos(RETRY_INTERVAL_NS);
      }
    }
  }
}
