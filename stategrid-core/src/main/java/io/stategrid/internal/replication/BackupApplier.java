package io.stategrid.internal.replication;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.WriteBatch;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.DirectBuffer;

/**
 * Applies the entries that a member's followers have already saved and acknowledged. It waits until
 * one partition has a batch of them: its tables and completion records then stay in the cache, the
 * misses of its rows overlap, and a row that changes often is written once. Whoever needs the whole
 * state calls {@link Replica#getState}. See journal/decisions/owner-cycle.md.
 */
public final class BackupApplier {
  /** Bounds the time of one step at about 100 us. */
  static final int MAX_BATCH_COUNT = 160;

  /** Pending entries count towards no row memory limit, and keep their log segments in memory. */
  private static final long MAX_DELAY_NS = 50_000_000;

  private static final int MAX_PENDING_BATCH_COUNT = 4;
  private static final int CAPACITY = 32;

  /** An entry whose result is not recorded yet. Reusable. */
  @SuppressWarnings("NullAway.Init") // Every field is set before it is read.
  private static final class DeferredResult {
    CallerTable callers;
    CompletionRecords records;
    DirectBuffer buffer;
    int entryOffset;
    int callerId;
    long index;

    @SuppressWarnings("UnusedVariable") // It keeps the JIT compiler from removing a load.
    long loadedWord;
  }

  private final WriteBatch writeBatch;
  private final DeferredResult[] results = new DeferredResult[CAPACITY];
  private final Replica[] replicas = new Replica[Capacities.MAX_PARTITION_COUNT];

  // By partition id. A set bit may be outdated, because a replica also applies entries by itself.
  private final BitSet pendingIds = new BitSet(Capacities.MAX_PARTITION_COUNT);
  private final BitSet dueIds = new BitSet(Capacities.MAX_PARTITION_COUNT);
  private final BitSet overdueIds = new BitSet(Capacities.MAX_PARTITION_COUNT);

  private final int batchLength;
  private int resultCount;
  private int nextId;
  private long deadlineNs;

  public BackupApplier(MemoryPool rowMemory) {
    writeBatch = rowMemory.getWriteBatch();
    batchLength = rowMemory.getCapacities().logSegmentLength() / 2;
    Arrays.setAll(results, _ -> new DeferredResult());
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

  void applyEntries(ReplicaState state, LogRange entries) {
    writeBatch.begin();
    try {
      state.addEntries(entries.getBuffer(), entries.getOffset(), entries.getLength(), this);
      flushResults();
    } finally {
      writeBatch.end();
    }
  }

  /** Records the result in a log entry, at the latest in {@link #flushResults}. */
  void addResult(CallerTable callers, long index, DirectBuffer buffer, int entryOffset) {
    DeferredResult result = results[resultCount];
    result.callers = callers;
    result.buffer = buffer;
    result.entryOffset = entryOffset;
    result.callerId = LogEntry.getCallerId(buffer, entryOffset);
    result.index = index;
    if (++resultCount == CAPACITY) {
      flushResults();
    }
  }

  /** Each loop takes the misses of one level of the lookup; see {@link WriteBatch}. */
  void flushResults() {
    int count = resultCount;
    resultCount = 0;
    for (int i = 0; i < count; i++) {
      results[i].records = results[i].callers.getOrCreateRecords(results[i].callerId);
    }
    for (int i = 0; i < count; i++) {
      results[i].loadedWord = results[i].records.loadNextSlot();
    }
    for (int i = 0; i < count; i++) {
      DeferredResult result = results[i];
      result.records.add(result.index, result.buffer, result.entryOffset);
    }
  }
}
