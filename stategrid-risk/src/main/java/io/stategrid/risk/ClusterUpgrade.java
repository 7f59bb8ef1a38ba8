package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Row;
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

  /** The cluster value that is 1 once nothing is left to do. */
  private static final String VALUE_NAME = "risk.upgraded_from_0.4";

  private static final long RETRY_INTERVAL_NS = 100_000_000;

  private ClusterUpgrade() {}

  private static void upgradeCluster(Grid grid) {
    long startNs = System.nanoTime();
    while (grid.getClusterValue(VALUE_NAME) == 0) {
      try {
        publishGuard(grid);
        List<String> copiedNames = grid.getConfig().getCopiedTables();
        if (copiedNames != null && !copiedNames.contains(Position.TABLE.getName())) {
          return;
        }
        countUnmarkedPositions(grid);
        grid.compareAndSetClusterValue(VALUE_NAME, 0, 1);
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
