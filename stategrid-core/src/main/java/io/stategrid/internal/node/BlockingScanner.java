package io.stategrid.internal.node;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.VersionToken;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.listener.PartitionScan;
import io.stategrid.internal.listener.VersionWait;
import io.stategrid.internal.protocol.TableFilter;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a scan or a version check on the application's thread, until the copy has advanced far
 * enough. The copy's writer may be another process, which wakes nobody. Thread-safe.
 */
final class BlockingScanner {
  private static final long MIN_RETRY_INTERVAL_NS = 20_000;
  private static final long MAX_RETRY_INTERVAL_NS = 1_000_000;

  /** Polling lengthens a wait by at most this fraction, beyond the shortest interval. */
  private static final int WAIT_PER_RETRY_INTERVAL = 8;

  /** The read timeout limits the wait for a fresh copy, and not the time that its rows take. */
  private static final int MAX_UNTIMED_ATTEMPTS = 8;

  private final GridConfig config;
  private final TableFilter tableFilter;
  private final Node node;
  private final CallTracker calls;

  BlockingScanner(GridConfig config, Node node, CallTracker calls) {
    this.config = config;
    this.tableFilter = TableFilter.of(config);
    this.node = node;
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
    try (PartitionScan scan =
        node.getListenerAgent().startScan(partitionId, routingKey, tableList, this::checkAbort)) {
      return completeScan(partitionId, scan);
    }
  }

  /** Returns false after the read timeout, an interrupt, or the end of the member. */
  boolean awaitVersion(VersionToken token) {
    GuardedThread.checkCallingThread();
    VersionWait wait = node.getListenerAgent().startVersionWait(token);
    long startNs = System.nanoTime();
    while (!wait.isVisible()) {
      if (findAbortError() != null || !awaitRetry(startNs)) {
        return false;
      }
    }
    return true;
  }

  private ScanResult completeScan(int partitionId, PartitionScan scan) {
    long startNs = System.nanoTime();
    while (true) {
      int passCount = scan.getPassCount();
      long attemptStartNs = System.nanoTime();
      ScanResult result = scan.tryComplete();
      if (result != null) {
        return result;
      }
      if (scan.getPassCount() > passCount && passCount < MAX_UNTIMED_ATTEMPTS) {
        startNs += System.nanoTime() - attemptStartNs;
      }
      checkAbort();
      if (!awaitRetry(startNs)) {
        throw new GridException(
            "partitionId=%d had no fresh copy within read_timeout=%s"
                .formatted(partitionId, config.getReadTimeout()));
      }
    }
  }

  /** Returns false at once if a wait that began at {@code startNs} has timed out. */
  private boolean awaitRetry(long startNs) {
    long elapsedNs = System.nanoTime() - startNs;
    if (elapsedNs > config.getReadTimeout().toNanos()) {
      return false;
    }
    LockSupport.parkNanos(
        Math.clamp(
            elapsedNs / WAIT_PER_RETRY_INTERVAL, MIN_RETRY_INTERVAL_NS, MAX_RETRY_INTERVAL_NS));
    return true;
  }

  private void checkAbort() {
    String error = findAbortError();
    if (error != null) {
      throw new GridException(error);
    }
  }

  private @Nullable String findAbortError() {
    return Thread.currentThread().isInterrupted()
        ? CallTracker.INTERRUPT_ERROR
        : calls.getStopError();
  }
}
