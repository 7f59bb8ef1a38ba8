package io.stategrid.internal.replication;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.EntryPacker;
import io.stategrid.internal.log.KeyList;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.transfer.LogSink;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * This member's replica of one partition, possibly empty: its state, its log tail and its part of
 * the disk log. A snapshot or a patch is loaded beside the current state, which it changes only
 * when whole.
 */
public final class Replica implements LogSink {
  /** The state and the log tail that ends at the same entry. */
  private record Content(ReplicaState state, LogTail log) {
    void close() {
      state.getRows().retire();
      log.close();
    }
  }

  /** The entries that a patch drops, and the keys that the replayed entries delete. */
  private record Patch(ConflictingTail tail, KeyList deletedKeys) {}

  private final int partitionId;
  private final MemoryPool rowMemory;
  private final LogMemory logMemory;
  private final ReplicaStorage storage;
  private final ExpiryReader expiry;
  private final BackupApplier applier;
  private final LogRange range = new LogRange();
  private final ReplayedDeletes replayedDeletes = new ReplayedDeletes();
  private Content content;
  private @Nullable Content loadingContent;
  private boolean isAttached;

  /** Set while the loading content is a patch. */
  private @Nullable Patch patch;

  /** The bytes of the log that the state lacks; see {@link BackupApplier}. */
  private long pendingLength;

  /** The last index that has been passed to the storage. */
  private long storedIndex;

  /** Creates a replica from the state that the storage has recovered, or an empty one. */
  public Replica(
      int partitionId,
      MemoryPool rowMemory,
      LogMemory logMemory,
      ReplicaStorage storage,
      @Nullable ReplicaState recovered,
      ExpiryReader expiry,
      BackupApplier applier) {
    this.applier = applier;
    this.expiry = expiry;
    this.partitionId = partitionId;
    this.rowMemory = rowMemory;
    this.logMemory = logMemory;
    this.storage = storage;
    ReplicaState state = recovered != null ? recovered : new ReplicaState(partitionId, rowMemory);
    content = new Content(state, state.takeLog(logMemory));
    state.setPendingApplier(this::applyPendingEntries);
    isAttached = recovered != null;
    storedIndex = state.getLastIndex();
  }

  public int getPartitionId() {
    return partitionId;
  }

  /** Returns the state, which then includes every entry of the log. */
  public ReplicaState getState() {
    applyPendingEntries();
    return content.state();
  }

  /** Returns the state as it is, which in a follower may lack the newest entries of the log. */
  public ReplicaState getAppliedState() {
    return content.state();
  }

  public LogTail getLog() {
    return content.log();
  }

  /** Returns whether the replica has any content. */
  public boolean isAttached() {
    return isAttached;
  }

  /** Returns the highest index that may be acknowledged. */
  public long getSavedIndex() {
    return isAttached ? Math.max(0, storage.getSavedIndex(partitionId)) : 0;
  }

  /** Applies entries to the current state. {@link #storeEntries} must follow in this duty cycle. */
  public void append(DirectBuffer buffer, int offset, int length) {
    if (!isAttached) {
      attachStorage();
    }
    applyPendingEntries();
    // The processor has just read these rows, so a write batch would have no misses to overlap.
    content.state().addEntries(buffer, offset, length, null);
    content.log().append(buffer, offset, length);
  }

  long getPendingLength() {
    return pendingLength;
  }

  /** Brings the state up to the end of the log. */
  private void applyPendingEntries() {
    while (pendingLength > 0) {
      applyNextBatch();
    }
  }

  /** Applies the pending entries of the oldest log segment. There must be some. */
  void applyNextBatch() {
    ReplicaState state = content.state();
    LogTail log = content.log();
    log.read(state.getLastIndex(), log.getLastIndex(), range).prefetchEntries();
    state.addEntries(range.getBuffer(), range.getOffset(), range.getLength(), applier);
    pendingLength -= range.getLength();
    log.setEvictionLimit(pendingLength == 0 ? Long.MAX_VALUE : range.getLastIndex());
  }

  /** Passes the entries appended since the last call to the storage. */
  public void storeEntries() {
    LogTail log = content.log();
    while (storedIndex < log.getLastIndex()) {
      storeRange(log.read(storedIndex, log.getLastIndex(), range));
    }
  }

  /** Passes {@code entries} of the log to the storage, if they are the next ones that it lacks. */
  public void storeIfNext(LogRange entries) {
    if (entries.getPreviousIndex() == storedIndex && entries.getLength() > 0) {
      storeRange(entries);
    }
  }

  public EntryPacker getPacker() {
    return logMemory.getPacker();
  }

  /** Makes the replica empty, in memory and on disk. */
  public void discard() {
    storage.discard(partitionId);
    content.close();
    content = createContent(0, 0);
    pendingLength = 0;
    isAttached = false;
    storedIndex = 0;
  }

  @Override
  public int getLastEpoch() {
    return getNewestContent().log().getLastEpoch();
  }

  @Override
  public long getLastIndex() {
    return getNewestContent().log().getLastIndex();
  }

  /** The buffered ranges of a replica are applied outside any write batch. */
  @Override
  public void flushWrites() {}

  @Override
  public void applyEntries(LogRange entries) {
    if (loadingContent != null) {
      loadingContent
          .state()
          .addEntries(entries.getBuffer(), entries.getOffset(), entries.getLength(), applier);
      loadingContent.log().append(entries.getBuffer(), entries.getOffset(), entries.getLength());
      if (patch == null) {
        replayedDeletes.addEntries(entries);
      } else if (!hasTooManyDeletes(patch)) {
        ReplicaPatch.collectKeys(entries, true, patch.deletedKeys());
      }
      return;
    }
    if (!isAttached) {
      attachStorage();
    }
    if (pendingLength == 0) {
      content.log().setEvictionLimit(content.log().getLastIndex());
    }
    content.log().append(entries.getBuffer(), entries.getOffset(), entries.getLength());
    pendingLength += entries.getLength();
    applier.onEntriesReceived(this);
    storeRange(entries);
  }

  @Override
  public void beginSnapshot(int startEpoch, long startIndex) {
    loadingContent = createContent(startEpoch, startIndex);
    rowMemory.beginReplacement(content.state().getRows(), loadingContent.state().getRows());
  }

  @Override
  public @Nullable ConflictingTail findConflictingTail(int sourceEpoch, long sourceIndex) {
    return ReplicaPatch.findConflictingTail(content.log(), sourceEpoch, sourceIndex);
  }

  @Override
  public void beginPatch(ConflictingTail tail) {
    beginSnapshot(tail.commonEpoch(), tail.commonIndex());
    patch = new Patch(tail, new KeyList());
  }

  @Override
  public boolean canCompleteSnapshot() {
    return patch == null
        || (!hasTooManyDeletes(patch)
            && ReplicaPatch.coversExpiredRows(
                patch.tail(), getState().getRows(), getNewestContent().state().getRows(), expiry));
  }

  @Override
  public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
    rowMemory.freeRetiredSegment(); // Keeps pace with snapshots that start again and again.
    ReplicaState state = getNewestContent().state();
    state.loadSnapshotChunk(buffer, offset, length);
    boolean isLast = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.LAST);
    replayedDeletes.repeatDeletes(
        state.getRows(), isLast ? Long.MAX_VALUE : SnapshotChunk.getAsOfIndex(buffer, offset));
  }

  @Override
  public boolean acceptsOlderChunks() {
    return patch == null;
  }

  @Override
  public void completeSnapshot() {
    Content replaced = content;
    Content loaded = getNewestContent();
    if (patch == null) {
      content = loaded;
    } else {
      ReplicaState state = getState();
      patch.tail().keys().deleteRows(state.getRows()::apply);
      patch.deletedKeys().deleteRows(state.getRows()::apply);
      state.applyPatch(loaded.state());
      content = new Content(replaced.state(), loaded.log());
      replaced = new Content(loaded.state(), replaced.log());
    }
    loadingContent = null;
    replayedDeletes.clear();
    patch = null;
    pendingLength = 0;
    attachStorage();
    replaced.close();
  }

  @Override
  public void abortSnapshot() {
    Objects.requireNonNull(loadingContent).close();
    loadingContent = null;
    replayedDeletes.clear();
    patch = null;
  }

  private static boolean hasTooManyDeletes(Patch patch) {
    return patch.deletedKeys().getLength() > ReplicaPatch.MAX_DELETED_KEYS_LENGTH;
  }

  private void storeRange(LogRange entries) {
    storedIndex = entries.getLastIndex();
    storage.append(
        partitionId,
        storedIndex,
        entries.getEncodedBuffer(),
        entries.getEncodedOffset(),
        entries.getEncodedLength());
  }

  private void attachStorage() {
    content.state().setPendingApplier(this::applyPendingEntries);
    storage.attach(content.state());
    isAttached = true;
    storedIndex = content.state().getLastIndex();
  }

  private Content getNewestContent() {
    return loadingContent != null ? loadingContent : content;
  }

  private Content createContent(int lastEpoch, long lastIndex) {
    return new Content(
        new ReplicaState(partitionId, rowMemory), logMemory.createLog(lastEpoch, lastIndex));
  }
}
