package io.stategrid.internal.node;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.stream.CopyScan;
import io.stategrid.internal.stream.PinnedVersion;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/** Repeats a scan on the application's thread until the copy is fresh enough. Thread-safe. */
final class BlockingScanner {
  private static final long RETRY_INTERVAL_NS = 200_000;

  /** The read timeout limits the wait for a fresh copy, and not the time that its rows take. */
  private static final int MAX_UNTIMED_ATTEMPTS = 8;

  private final GridConfig config;
  private final TableFilter tableFilter;
  private final Node node;
  private final AgentThread agent;
  private final CallTracker calls;

  BlockingScanner(GridConfig config, Node node, AgentThread agent, CallTracker calls) {
    this.config = config;
    this.tableFilter = TableFilter.of(config);
    this.node = node;
    this.agent = agent;
    this.calls = calls;
  }

  ScanResult scan(int partitionId, OptionalLong routingKey, Table<?>[] tables) {
    GuardedThread.checkCallingThread();
    if (partitionId < 0 || partitionId >= config.getPartitionCount()) {
      throw new IllegalArgumentException(
          "partitionId=%d must be between 0 and %d"
              .formatted(partitionId, config.getPartitionCount() - 1));
    }
    List<Table<?>> tableList = List.of(tables);
    tableList.forEach(tableFilter::requireCopied);
    if (Arrays.stream(tables).mapToInt(Table::getId).distinct().count() != tables.length) {
      throw new IllegalArgumentException("tables=" + tableList + " must be distinct");
    }
    CopyScan scan =
        new CopyScan(node.getLocalReader(), partitionId, routingKey, tableList, this::checkAbort);
    long deadlineNs = System.nanoTime() + config.getReadTimeout().toNanos();
    boolean needsPin = false;
    for (int failureCount = 0; ; ) {
      PinnedVersion pin =
          needsPin
              ? agent.call(
                  () -> node.getCopy(partitionId).pinVersion(routingKey, tableList), deadlineNs)
              : null;
      long startNs;
      try (pin) {
        while (pin != null && scan.isAwaitingRelease(pin)) {
          awaitRetry(partitionId, deadlineNs);
        }
        startNs = System.nanoTime();
        ScanResult result = scan.tryFreshScan(pin);
        if (result != null) {
          return result;
        }
      }
      if (scan.hasVisitedRows() && ++failureCount <= MAX_UNTIMED_ATTEMPTS) {
        deadlineNs += System.nanoTime() - startNs;
      }
      needsPin = scan.hasVisitedRows() && pin == null;
      awaitRetry(partitionId, deadlineNs);
    }
  }

  private void awaitRetry(int partitionId, long deadlineNs) {
    checkAbort();
    if (System.nanoTime() - deadlineNs > 0) {
      throw new GridException(
          "partitionId=%d had no fresh copy within read_timeout=%s"
              .formatted(partitionId, config.getReadTimeout()));
    }
    LockSupport.parkNanos(RETRY_INTERVAL_NS);
  }

  private void checkAbort() {
    String error =
        Thread.currentThread().isInterrupted() ? CallTracker.INTERRUPT_ERROR : calls.getStopError();
    if (error != null) {
      throw new GridException(error);
    }
  }
}
