package io.stategrid.internal.replication;

import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.WriteBatch;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Applies the pending entries of a member's replicas together, so that the cache misses of their
 * rows and completion records overlap. One partition alone has too few entries for that.
 */
public final class BackupApplier {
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
  private int resultCount;

  public BackupApplier(MemoryPool rowMemory) {
    writeBatch = rowMemory.getWriteBatch();
    Arrays.setAll(results, _ -> new DeferredResult());
  }

  /** Brings the state of each of {@code replicas} up to the end of its log. */
  public void applyPendingEntries(Replica[] replicas) {
    writeBatch.begin();
    try {
      for (Replica replica : replicas) {
        replica.applyPendingEntries(this);
      }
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
