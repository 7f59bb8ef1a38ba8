package io.stategrid.internal.time;

import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.store.RowData;
import org.agrona.collections.LongArrayList;

/**
 * Removes the expired rows of a member's replicas-only tables; see also {@link ExpiryDeleter}. A
 * replica is swept in proportion to the rows that it writes, which bounds its expired rows at about
 * a quarter of its live ones. A small, steady budget besides empties the replicas that have gone
 * idle.
 */
public final class ExpirySweeper {
  private static final int SLOTS_PER_WRITE = 6;
  private static final int MIN_WRITE_COUNT = 43;
  private static final int STEADY_SLOT_BUDGET = 1024;
  private static final long STEADY_INTERVAL_NS = 1_000_000;

  private final Retentions retentions;
  private final RowData row = new RowData();
  private int steadyIndex;
  private long nextSteadyNs;

  public ExpirySweeper(Retentions retentions) {
    this.retentions = retentions;
  }

  /** Spends the steady budget on one of {@code replicas}, if it is due. */
  public void sweepSteadily(Replica[] replicas, long nowNs) {
    if (nowNs < nextSteadyNs || replicas.length == 0) {
      return;
    }
    nextSteadyNs = nowNs + STEADY_INTERVAL_NS;
    steadyIndex %= replicas.length;
    // The budget stays with a replica for as long as most of its rows are expired.
    if (removeExpiredRows(replicas[steadyIndex].getAppliedState(), STEADY_SLOT_BUDGET)
        < STEADY_SLOT_BUDGET / 4) {
      steadyIndex++;
    }
  }

  /** Sweeps in proportion to the rows that {@code state} has written since the last call. */
  public void sweepAfterWrites(ReplicaState state) {
    if (state.getUnsweptWriteCount() >= MIN_WRITE_COUNT) {
      long slotCount = state.getUnsweptWriteCount() * SLOTS_PER_WRITE;
      state.clearUnsweptWriteCount();
      removeExpiredRows(state, (int) Math.min(slotCount, Integer.MAX_VALUE));
    }
  }

  /** Removes every expired row of {@code state}. */
  public void sweepCompletely(ReplicaState state) {
    removeExpiredRows(state, Integer.MAX_VALUE);
  }

  /**
   * Visits about {@code slotBudget} slots of each table, and returns the number of rows removed.
   */
  private int removeExpiredRows(ReplicaState state, int slotBudget) {
    int removedCount = 0;
    LongArrayList expiredVersions = state.getExpiredVersionCache();
    for (int tableIndex = 0; tableIndex < retentions.getTableCount(); tableIndex++) {
      int tableId = retentions.getTableId(tableIndex);
      if (tableIndex == expiredVersions.size()) {
        expiredVersions.addLong(ExpiryMarks.readExpiredVersion(state.getRows(), tableId, row));
      }
      long expiredVersion = expiredVersions.getLong(tableIndex);
      if (expiredVersion > 0 && !TableFilter.isCopiedAnywhere(tableId)) {
        removedCount += state.getRows().removeExpired(tableId, expiredVersion, slotBudget);
      }
    }
    return removedCount;
  }
}
