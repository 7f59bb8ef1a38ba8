package io.stategrid.internal.replication;

import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The completion records of all callers of one partition.
 *
 * <p>An expired caller leaves no tombstone of its own. Caller ids are never reused, so it is enough
 * to remember the newest cluster state version that has expired anyone: a primary admits an unknown
 * caller only if it finds it in a state at least that new.
 */
public final class CallerTable {
  private final Int2ObjectHashMap<CompletionRecords> recordsByCaller = new Int2ObjectHashMap<>();
  private long expiryStateVersion;

  @SuppressWarnings("UnusedVariable") // It keeps the JIT compiler from removing a load.
  private long loadedWord;

  public @Nullable CompletionRecords findRecords(int callerId) {
    return recordsByCaller.get(callerId);
  }

  /** Loads what a caller's next result needs into the cache. Consecutive calls overlap. */
  public void prefetchRecords(int callerId) {
    CompletionRecords records = recordsByCaller.get(callerId);
    if (records != null) {
      loadedWord += records.loadNextSlot();
    }
  }

  public long getExpiryStateVersion() {
    return expiryStateVersion;
  }

  /** Returns the ids of the callers that have records, in ascending order. */
  public int[] getCallerIds() {
    return recordsByCaller.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  void addResult(long index, DirectBuffer buffer, int entryOffset) {
    getOrCreateRecords(LogEntry.getCallerId(buffer, entryOffset)).add(index, buffer, entryOffset);
  }

  private CompletionRecords getOrCreateRecords(int callerId) {
    CompletionRecords records = recordsByCaller.get(callerId);
    if (records == null) {
      records = new CompletionRecords();
      recordsByCaller.put(callerId, records);
    }
    return records;
  }

  /** Shrinks the records that have been mostly unused since the last call. */
  public void trimRecords() {
    for (CompletionRecords records : recordsByCaller.values()) {
      records.trimBuffers();
    }
  }

  /** Returns the heap bytes of all records' buffers. */
  public long getCapacity() {
    return recordsByCaller.values().stream().mapToLong(CompletionRecords::getCapacity).sum();
  }

  void releaseResults(int callerId, long awaitedSequence) {
    CompletionRecords records = recordsByCaller.get(callerId);
    if (records != null) {
      records.release(awaitedSequence);
    }
  }

  void expireCaller(int callerId, long stateVersion) {
    recordsByCaller.remove(callerId);
    expiryStateVersion = Math.max(expiryStateVersion, stateVersion);
  }

  /** Writes expiryStateVersion i64, then callerId i32 and records for each; returns the length. */
  int encode(MutableDirectBuffer buffer) {
    buffer.putLong(0, expiryStateVersion);
    int position = Long.BYTES;
    for (int callerId : getCallerIds()) {
      buffer.putInt(position, callerId);
      position =
          Objects.requireNonNull(recordsByCaller.get(callerId))
              .encode(buffer, position + Integer.BYTES);
    }
    return position;
  }

  /**
   * Loads the output of {@link #encode}, which fills {@code buffer}.
   *
   * @throws MalformedMessageException if it is invalid; this table must then be discarded
   */
  void decode(DirectBuffer buffer) {
    MessageReader reader = new MessageReader(0).wrap(buffer, 0, buffer.capacity());
    expiryStateVersion = reader.getLong();
    while (reader.getRemainingLength() > 0) {
      CompletionRecords records = new CompletionRecords();
      recordsByCaller.put(reader.getInt(), records);
      records.decode(reader);
    }
  }
}
