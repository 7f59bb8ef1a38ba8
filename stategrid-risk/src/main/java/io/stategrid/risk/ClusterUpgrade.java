package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Derives what release 0.4 did not store, and no routing key can find by itself: the {@link
 * FirmGuard} and the {@link UnmarkedPositions}. Each member does so at its join, before its first
 * call, until one has completed both. Each step is safe to repeat.
 */
final class ClusterUpgrade {
  static final Consumer<Grid> JOIN_HOOK = ClusterUpgrade::upgradeCluster;

  /**
   * The cluster value with the wall time by which each closed order of an earlier release has
   * expired. It is 0 until the upgrade is complete.
   */
  static final String VALUE_NAME = "risk.old_orders_expiry_ms";

  private static final Duration CLOCK_MARGIN = Duration.ofDays(1);
  private static final long RETRY_INTERVAL_NS = 100_000_000;

  private ClusterUpgrade() {}

  static boolean isComplete(ProcessorContext context) {
    return context.getClusterValue(VALUE_NAME) != 0;
  }

  /** Returns whether a closed order may be one that an earlier release has stored. */
  static boolean mayHaveOldOrders(ProcessorContext context) {
    long expiryMs = context.getClusterValue(VALUE_NAME);
    return expiryMs == 0 || context.getWallTimeMs() <= expiryMs;
  }

  private static void upgradeCluster(Grid grid) {
    long startNs = System.nanoTime();
    while (grid.getClusterValue(VALUE_NAME) == 0) {
      try {
        publishGuard(grid);
        List<String> copiedNames = grid.getConfig().getCopiedTables();
        if (copiedNames == null || copiedNames.contains(Position.TABLE.getName())) {
          countUnmarkedPositions(grid);
        } else if (!isNewCluster(grid)) {
          return; // Each book counts its own; see UnmarkedPositions.countStoredPositions.
        }
        grid.compareAndSetClusterValue(VALUE_NAME, 0, computeExpiryMs(grid));
      } catch (GridException exception) {
        if (System.nanoTime() - startNs > grid.getConfig().getJoinTimeout().toNanos()
            || grid.getTermination().isDone()
            || Thread.currentThread().isInterrupted()) {
          throw new GridException(
              "cannot upgrade the risk model's rows: " + exception.getMessage(), exception);
        }
        LockSupport.parkNanos(RETRY_INTERVAL_NS);
      }
    }
  }

  /** A restart, as in an upgrade, begins a new epoch, and a restore a new loss epoch. */
  private static boolean isNewCluster(Grid grid) {
    return grid.getLossEpoch() == 0
        && grid.getClusterStatus().partitions().stream().allMatch(info -> info.epoch() == 1);
  }

  private static long computeExpiryMs(Grid grid) {
    if (isNewCluster(grid)) {
      return 1;
    }
    MarkClock clock = MarkClock.readClock(grid, Firm.KEY);
    if (clock == null) {
      throw new GridException("the firm's partition is unavailable");
    }
    return clock.wallTimeMs() + OrderState.CLOSED_RETENTION.plus(CLOCK_MARGIN).toMillis();
  }

  private static void publishGuard(Grid grid) {
    Row<HaltSet> halts = HaltSet.createRow(RiskScope.FIRM);
    Row<HierarchyRows.Limits> limits =
        HierarchyRows.LIMIT_TABLE.newRow().setKey(RiskScope.FIRM.getRowKey());
    GridCalls.readRows(grid, RiskScope.FIRM, halts, limits);
    Set<Integer> missedIds =
        halts.exists() || limits.exists() ? FirmPropagation.propagateGuard(grid, 0) : Set.of();
    if (!missedIds.isEmpty()) {
      throw new GridException("partitionIds=%s are unavailable".formatted(missedIds));
    }
  }

  private static void countUnmarkedPositions(Grid grid) {
    int partitionCount = grid.getClusterStatus().partitions().size();
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      List<Map.Entry<Long, Long>> instrumentsByBook = new ArrayList<>();
      grid.scanPartition(partitionId, Position.TABLE)
          .forEachRow(
              Position.TABLE,
              (book, row) -> {
                if (UnmarkedPositions.isUnmarked(row)) {
                  instrumentsByBook.add(Map.entry(book, row.getLongKey()));
                }
              });
      PartitionSweep.mapConcurrently(
          instrumentsByBook,
          entry ->
              GridCalls.callProcessor(
                  grid,
                  UnmarkedPositions.COUNT_STORED,
                  RiskScope.ofBook(entry.getKey()),
                  new InstrumentArguments(entry.getValue())));
    }
  }
}
