package io.stategrid.internal.replication;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.EntryPacker;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.storage.StoredReplica;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.WriteBatch;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The result of applying a partition's whole log, committed or not. There is no undo log: a {@link
 * ReplicaPatch} drops conflicting entries. Application threads never read this state.
 */
public final class ReplicaState implements StoredReplica {
  private final int partitionId;
  private final ReplicaRows rows;
  private final WriteBatch batch;
  private CallerTable callers = new CallerTable();

  /** The loaded caller table already includes the entries up to this index. */
  private long callersIndex;

  private final LongArrayList expiredVersions = new LongArrayList();
  private Runnable pendingApplier = () -> {};
  private long unsweptWriteCount;
  private int lastEpoch;
  private long lastIndex;
  private boolean isSealed;
  private long snapshotEndIndex;
  private @Nullable ExpandableArrayBuffer encodedCallers;
  private int encodedCallersLength;

  /** Set while the state is read from disk. */
  private @Nullable LogMemory recoveryMemory;

  private @Nullable Consumer<ReplicaState> recoverySweeper;
  private @Nullable LogTail recoveredLog;

  /**
   * Creates a state that keeps the last entries that are read from disk. After a restart of all
   * members, a replica that lacks a few of them then needs no snapshot.
   *
   * @param sweeper removes expired rows, of which the log can hold many times the live ones
   */
  public static ReplicaState createForRecovery(
      int partitionId, MemoryPool memory, LogMemory logMemory, Consumer<ReplicaState> sweeper) {
    ReplicaState state = new ReplicaState(partitionId, memory);
    state.recoveryMemory = logMemory;
    state.recoverySweeper = sweeper;
    return state;
  }

  public ReplicaState(int partitionId, MemoryPool memory) {
    this.partitionId = partitionId;
    this.rows = new ReplicaRows(memory);
    this.batch = memory.getWriteBatch();
  }

  @Override
  public int getPartitionId() {
    return partitionId;
  }

  public int getLastEpoch() {
    return lastEpoch;
  }

  @Override
  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns whether the last entry is a seal, after which its epoch has no entry anywhere. */
  public boolean isSealed() {
    return isSealed;
  }

  /** Ends the recovery, and returns a log tail that ends at this state. The caller closes it. */
  LogTail takeLog(LogMemory logMemory) {
    LogTail log = recoveredLog != null ? recoveredLog : logMemory.createLog(lastEpoch, lastIndex);
    recoveryMemory = null;
    recoverySweeper = null;
    recoveredLog = null;
    unsweptWriteCount = 0;
    return log;
  }

  public ReplicaRows getRows() {
    return rows;
  }

  /** Returns the number of rows that entries have written since the last sweep of expired rows. */
  public long getUnsweptWriteCount() {
    return unsweptWriteCount;
  }

  public void clearUnsweptWriteCount() {
    unsweptWriteCount = 0;
  }

  /**
   * Returns the sweeper's cache of each table's expired version. It is cleared whenever the expiry
   * marks may have changed.
   */
  public LongArrayList getExpiredVersionCache() {
    return expiredVersions;
  }

  /** Sets what {@link #applyPendingEntries} runs. */
  void setPendingApplier(Runnable applier) {
    pendingApplier = applier;
  }

  @Override
  public void applyPendingEntries() {
    pendingApplier.run();
  }

  public CallerTable getCallers() {
    return callers;
  }

  @Override
  public void applyEntries(DirectBuffer buffer, int offset, int length) {
    if (recoveryMemory != null && EntryPacker.isPacked(buffer, offset, length)) {
      int plainLength = recoveryMemory.getPacker().unpackEntries(buffer, offset, length);
      applyPlainEntries(recoveryMemory.getPacker().getPlain(), 0, plainLength);
    } else {
      applyPlainEntries(buffer, offset, length);
    }
  }

  private void applyPlainEntries(DirectBuffer buffer, int offset, int length) {
    if (recoveryMemory != null) {
      if (recoveredLog == null) {
        recoveredLog = recoveryMemory.createLog(lastEpoch, lastIndex);
      }
      recoveredLog.append(buffer, offset, length);
    }
    try (WriteBatch _ = batch.begin()) {
      addEntries(buffer, offset, length, null);
    }
    if (recoverySweeper != null) {
      recoverySweeper.accept(this);
    }
  }

  /**
   * Applies entries: with the batches of {@code applier}, or else one by one, in the caller's write
   * batch if there is one.
   */
  void addEntries(DirectBuffer buffer, int offset, int length, @Nullable BackupApplier applier) {
    if (applier != null) {
      applier.getWrites().begin(rows, buffer);
    }
    for (int entry = offset; entry < offset + length; ) {
      int end = entry + LogEntry.getLength(buffer, entry);
      long index = ++lastIndex;
      long routingKey = LogEntry.getRoutingKey(buffer, entry);
      int record = LogEntry.getWritesOffset(buffer, entry);
      if (applier != null) {
        unsweptWriteCount += applier.getWrites().addWrites(routingKey, record, end, index);
      } else {
        for (; record < end; unsweptWriteCount++) {
          record = rows.apply(routingKey, buffer, record, index);
        }
      }
      byte kind = LogEntry.getKind(buffer, entry);
      if (index <= callersIndex) {
        // Only the entry's writes are new.
      } else if (EntryKind.isResult(kind)) {
        if (applier != null) {
          applier.getResults().addResult(callers, index, buffer, entry);
        } else {
          callers.addResult(index, buffer, entry);
        }
      } else if (kind == EntryKind.CALLER_EXPIRY || kind == EntryKind.RESULTS_RECEIVED) {
        if (applier != null) {
          applier.getResults().recordResults(callers, buffer);
        }
        int callerId = LogEntry.getCallerId(buffer, entry);
        if (kind == EntryKind.CALLER_EXPIRY) {
          callers.expireCaller(callerId, LogEntry.getSequence(buffer, entry));
        } else {
          callers.releaseResults(callerId, LogEntry.getSequence(buffer, entry));
        }
      }
      if (kind == EntryKind.MAINTENANCE) {
        expiredVersions.clear(); // No other entry writes expiry marks.
      }
      lastEpoch = LogEntry.getEpoch(buffer, entry);
      isSealed = kind == EntryKind.SEAL;
      entry = end;
    }
    if (applier != null) {
      applier.getWrites().end();
      applier.getResults().recordResults(callers, buffer);
    }
  }

  /** Opens a checkpoint. */
  @Override
  public SnapshotCursor openSnapshot() {
    return new ReplicaSnapshot(this, rows.openCursor(_ -> true), true, true, null);
  }

  /** Opens a snapshot of {@code tables} for another replica, which takes all, or an export. */
  public SnapshotCursor openReplicaSnapshot(TableFilter tables) {
    return new ReplicaSnapshot(this, rows.openCursor(tables::isSelected), true, false, null);
  }

  /** Opens the {@link ReplicaPatch} for another replica's {@code tail}. */
  public SnapshotCursor openPatch(ConflictingTail tail) {
    return new ReplicaSnapshot(this, ReplicaPatch.openCursor(rows, tail.keys()), true, false, tail);
  }

  /** Writes the rows of {@code patch}, and takes its callers and its position. */
  void applyPatch(ReplicaState patch) {
    UnsafeBuffer chunk = new UnsafeBuffer(new byte[SnapshotCursor.MAX_CHUNK_LENGTH]);
    for (RowCursor cursor = patch.rows.openCursor(_ -> true); !cursor.isDone(); ) {
      int length = cursor.writeRows(chunk, SnapshotChunk.HEADER_LENGTH, chunk.capacity());
      SnapshotChunk.loadRows(chunk, 0, length, batch, rows::apply);
    }
    callers = patch.callers;
    expiredVersions.clear();
    lastEpoch = patch.lastEpoch;
    lastIndex = patch.lastIndex;
    isSealed = patch.isSealed;
    snapshotEndIndex = patch.snapshotEndIndex;
  }

  /** Opens a snapshot of the copied tables alone. */
  public SnapshotCursor openCopySnapshot(TableFilter tables) {
    return new ReplicaSnapshot(this, rows.openCursor(tables::isCopied), false, false, null);
  }

  @Override
  public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
    if (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.FIRST)) {
      lastEpoch = SnapshotChunk.getStartEpoch(buffer, offset);
      lastIndex = SnapshotChunk.getStartIndex(buffer, offset);
      isSealed = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.SEALED);
      snapshotEndIndex = Long.MAX_VALUE;
      if (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.PATCH)) {
        callersIndex = SnapshotChunk.getAsOfIndex(buffer, offset);
      }
    }
    if (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.CALLERS)) {
      if (encodedCallers == null) {
        encodedCallers = new ExpandableArrayBuffer(length);
      }
      int payloadLength = length - SnapshotChunk.HEADER_LENGTH;
      encodedCallers.putBytes(
          encodedCallersLength, buffer, offset + SnapshotChunk.HEADER_LENGTH, payloadLength);
      encodedCallersLength += payloadLength;
      return;
    }
    if (encodedCallers != null) {
      callers.decode(new UnsafeBuffer(encodedCallers.byteArray(), 0, encodedCallersLength));
      encodedCallers = null;
    }
    rows.setKeepingNewerRows(true);
    try {
      SnapshotChunk.loadRows(buffer, offset, length, batch, rows::apply);
    } finally {
      rows.setKeepingNewerRows(false);
    }

    expiredVersions.clear();
    if (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.LAST)) {
      snapshotEndIndex = SnapshotChunk.getAsOfIndex(buffer, offset);
    }
  }

  @Override
  public int countEntries(DirectBuffer buffer, int offset, int length) {
    if (recoveryMemory != null && EntryPacker.isPacked(buffer, offset, length)) {
      int plainLength = recoveryMemory.getPacker().unpackEntries(buffer, offset, length);
      return countPlainEntries(recoveryMemory.getPacker().getPlain(), 0, plainLength);
    }
    return countPlainEntries(buffer, offset, length);
  }

  private static int countPlainEntries(DirectBuffer buffer, int offset, int length) {
    int entryCount = 0;
    for (int entry = offset; entry < offset + length; entry += LogEntry.getLength(buffer, entry)) {
      entryCount++;
    }
    return entryCount;
  }

  @Override
  public boolean isConsistent() {
    return lastIndex >= snapshotEndIndex;
  }

  @Override
  public long getByteCount() {
    return rows.getByteCount();
  }

  @Override
  public void close() {
    rows.close();
    if (recoveredLog != null) {
      recoveredLog.close();
    }
  }
}
