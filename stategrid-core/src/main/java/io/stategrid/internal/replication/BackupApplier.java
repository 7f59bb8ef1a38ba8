package io.stategrid.internal.replication;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaBatch;
import java.util.BitSet;

/**
 * Applies the entries that a member's followers have already saved and acknowledged. It waits until
 * one partition has a log segment of them: its tables and completion records then stay in the
 * cache, the misses of its rows overlap, and a row that changes often is written once. Whoever
 * needs the whole state calls {@link Replica#getState}. See journal/decisions/owner-cycle.md.
 */
public final class BackupApplier {
  /** Pending entries count towards no row memory limit, and keep their log segments in memory. */
  private static final long MAX_DELAY_NS = 50_000_000;

  private static final int MAX_PENDING_BATCH_COUNT = 2;
  private final ReplicaBatch writes;
  private final ResultBatch results = new ResultBatch();
  private final Replica[] replicas = new Replica[Capacities.MAX_PARTITION_COUNT];

  // By partition id. A set bit may be outdated, because a replica also applies entries by itself.
  private final BitSet pendingIds = new BitSet(Capacities.MAX_PARTITION_COUNT);
  private final BitSet dueIds = new BitSet(Capacities.MAX_PARTITION_COUNT);
  private final BitSet overdueIds = new BitSet(Capacities.MAX_PARTITION_COUNT);

  private final int batchLength;
  private int nextId;
  private long deadlineNs;

  public BackupApplier(MemoryPool rowMemory) {
    writes = new ReplicaBatch(rowMemory);
    batchLength = rowMemory.getCapacities().logSegmentLength();
  }

  /**
   * Applies one batch that is due, and returns whether more are. An agent that has no idle time
   * applies further ones, so that no replica's backlog stays above a few batches.
   */
  public boolean applyDueBatches(long nowNs) {
    if (nowNs >= deadlineNs) {
      deadlineNs = nowNs + MAX_DELAY_NS;
      dueIds.or(pendingIds);
    }
    if (overdueIds.isEmpty() && !dueIds.isEmpty()) {
      int id = dueIds.nextSetBit(nextId);
      id = id >= 0 ? id : dueIds.nextSetBit(0);
      nextId = id + 1;
      applyBatch(id);
    }
    while (!overdueIds.isEmpty()) {
      applyBatch(overdueIds.nextSetBit(0));
    }
    return !dueIds.isEmpty();
  }

  /** Notes that {@code replica} has more pending entries. */
  void onEntriesReceived(Replica replica) {
    int id = replica.getPartitionId();
    if (!pendingIds.get(id)) {
      pendingIds.set(id);
      replicas[id] = replica;
    }
    if (replica.getPendingLength() >= batchLength) {
      dueIds.set(id);
      overdueIds.set(id, isOverdue(replica));
    }
  }

  private void applyBatch(int id) {
    Replica replica = replicas[id];
    if (replica.getPendingLength() > 0) {
      replica.applyNextBatch();
    }
    pendingIds.set(id, replica.getPendingLength() > 0);
    dueIds.set(id, replica.getPendingLength() >= batchLength);
    overdueIds.set(id, isOverdue(replica));
  }

  private boolean isOverdue(Replica replica) {
    return replica.getPendingLength() >= (long) MAX_PENDING_BATCH_COUNT * batchLength;
  }

  ReplicaBatch getWrites() {
    return writes;
  }

  ResultBatch getResults() {
    return results;
  }
}
