package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.RowHandler;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Scans the positions on a thread of its own, once for any number of requests. A scan is as fresh
 * as a read, whereas a subscription promises no freshness. Thread-safe.
 */
final class HolderScanner {
  private static final long RETRY_INTERVAL_NS = 50_000_000;

  private final Grid grid;
  private final RowHandler<Position> handler;
  private final BooleanSupplier isStopped;
  private volatile boolean isOutdated;
  private volatile long completedCount;
  private long requestedCount;

  HolderScanner(Grid grid, RowHandler<Position> handler, BooleanSupplier isStopped) {
    this.grid = grid;
    this.handler = handler;
    this.isStopped = isStopped;
  }

  /** Records that a value has been published, whose holders no earlier scan need include. */
  void markOutdated() {
    if (!isOutdated) {
      isOutdated = true;
    }
  }

  /** Returns the number of a scan that follows every {@link #markOutdated} so far. */
  synchronized long requestScan() {
    if (isOutdated) {
      isOutdated = false;
      if (requestedCount++ == completedCount) {
        Thread.ofPlatform().name("stategrid-holder-scanner").daemon().start(this::runScans);
      }
    }
    return requestedCount;
  }

  boolean isComplete(long scanNumber) {
    return completedCount >= scanNumber;
  }

  private void runScans() {
    for (boolean hasRequest = true; hasRequest; ) {
      long scanNumber;
      synchronized (this) {
        scanNumber = requestedCount;
      }
      int partitionCount = grid.getClusterStatus().partitions().size();
      for (int partitionId = 0; partitionId < partitionCount; ) {
        if (isStopped.getAsBoolean()) {
          return;
        }
        try {
          grid.scanPartition(partitionId, Position.TABLE).forEachRow(Position.TABLE, handler);
          partitionId++;
        } catch (GridException _) {
          LockSupport.parkNanos(RETRY_INTERVAL_NS);
        }
      }
      synchronized (this) {
        completedCount = scanNumber;
        hasRequest = requestedCount > scanNumber;
      }
    }
  }
}
