package io.stategrid.internal.backup;

import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.copy.PrimaryDirectory;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.schema.Identifiers;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.time.StoredTimes;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.transfer.LogFollower;
import io.stategrid.internal.transfer.LogSink;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The selected tables of one partition at one committed version, at least as new as a read at the
 * start. It loads a replica's snapshot from the primary, which can include uncommitted entries, and
 * then waits until the local copy shows them committed in the same epoch. A new epoch starts it
 * again. Agent thread only.
 */
final class PartitionExport implements LogSink {
  private final MemberContext context;
  private final FetchScheduler scheduler;
  private final MemoryPool memory;
  private final PrimaryDirectory primaries;
  private final LocalReader localReader;
  private final int partitionId;
  private final TableFilter tables;
  private int epoch;
  private @Nullable LogFollower follower;
  private @Nullable ReplicaState state;
  private boolean isLoaded;
  private long loadedChunkCount;
  private long maxLoadedChunkCount;

  /** The end of the primary's log when it wrote the last loaded chunk. */
  private final LogRange sourcePosition = new LogRange();

  /** Once the primary has closed this time, no later epoch had opened before the start. */
  private long minReadTimeNs;

  /** Set once the loaded state is known to be committed. */
  private @Nullable RowCursor cursor;

  PartitionExport(
      MemberContext context,
      FetchScheduler scheduler,
      MemoryPool memory,
      PrimaryDirectory primaries,
      LocalReader localReader,
      int partitionId,
      TableFilter tables) {
    this.tables = tables;
    this.context = context;
    this.scheduler = scheduler;
    this.memory = memory;
    this.primaries = primaries;
    this.localReader = localReader;
    this.partitionId = partitionId;
  }

  int getPartitionId() {
    return partitionId;
  }

  /** Returns a count that rises while the snapshot arrives, but not when it only starts again. */
  long getLoadedChunkCount() {
    return maxLoadedChunkCount;
  }

  boolean isComplete() {
    return cursor != null;
  }

  void poll() {
    if (isComplete()) {
      return;
    }
    long primaryMemberId = primaries.getReachablePrimaryId(partitionId);
    if (primaries.getEpoch(partitionId) != epoch && primaryMemberId != 0) {
      close();
      epoch = primaries.getEpoch(partitionId);
      minReadTimeNs = Long.MAX_VALUE;
      follower = new LogFollower(context, scheduler, partitionId, false, this);
      follower.follow(epoch, primaryMemberId);
      follower.fetch();
    }
    continueFollower();
    PartitionView view = localReader.openView(partitionId);
    if (view == null || view.getEpoch() != epoch) {
      return;
    }
    long readTimeNs = Math.min(minReadTimeNs, view.getMinReadTimeNs());
    boolean isCommitted =
        isLoaded
            && view.getAppliedIndex() >= getLastIndex()
            && view.getReleasedTimeNs() >= readTimeNs;
    if (view.isValid()) {
      minReadTimeNs = readTimeNs;
      if (isCommitted) {
        cursor =
            getState()
                .getRows()
                .openCursor(
                    tableId -> tableId >= Identifiers.FIRST_USER_ID && tables.isSelected(tableId));
      }
    }
  }

  void onResponse(byte type, long memberId, MessageReader reader) {
    if (follower != null) {
      follower.onResponse(type, memberId, reader);
    }
    continueFollower();
  }

  /** Reads the clocks and the ages of a complete export's rows. */
  StoredTimes readTimes() {
    return new StoredTimes(getState().getRows());
  }

  /**
   * Fills {@code buffer} with the next {@link RowCursor} items of a complete export. Returns their
   * length, which is 0 only at the end.
   */
  int readRows(MutableDirectBuffer buffer) {
    RowCursor rows = Objects.requireNonNull(cursor);
    int length = 0;
    while (!rows.isDone() && buffer.capacity() - length >= RowCursor.MIN_CAPACITY) {
      length = rows.writeRows(buffer, length, buffer.capacity());
    }
    return length;
  }

  void close() {
    closeFollower();
    abortSnapshot();
  }

  /** The replayed entries also write a few rows of other tables, which the cursor skips. */
  @Override
  public TableFilter getSnapshotTables() {
    return tables;
  }

  @Override
  public int getLastEpoch() {
    return state == null ? 0 : state.getLastEpoch();
  }

  @Override
  public long getLastIndex() {
    return state == null ? -1 : state.getLastIndex();
  }

  @Override
  public void applyEntries(LogRange entries) {
    getState().applyEntries(entries.getBuffer(), entries.getOffset(), entries.getLength());
  }

  @Override
  public void flushWrites() {}

  @Override
  public void beginSnapshot(int startEpoch, long startIndex) {
    abortSnapshot();
    state = new ReplicaState(partitionId, memory);
    loadedChunkCount = 0;
  }

  @Override
  public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
    maxLoadedChunkCount = Math.max(maxLoadedChunkCount, ++loadedChunkCount);
    sourcePosition.setPosition(epoch, SnapshotChunk.getAsOfIndex(buffer, offset));
    getState().loadSnapshotChunk(buffer, offset, length);
  }

  @Override
  public void completeSnapshot() {
    isLoaded = true;
  }

  @Override
  public void abortSnapshot() {
    if (state != null) {
      state.close();
    }
    state = null;
    isLoaded = false;
  }

  /**
   * Stops the follower of a loaded state, which must not change again. Until then it stands in for
   * the primary's pushes, which only replicas get: the follower fetches the entries that it is
   * shown to lack, before the log tail drops them.
   */
  private void continueFollower() {
    if (isLoaded) {
      closeFollower();
    } else if (follower != null
        && state != null
        && sourcePosition.getLastIndex() > getLastIndex()) {
      follower.offer(sourcePosition);
    }
  }

  private void closeFollower() {
    if (follower != null) {
      follower.close();
    }
    follower = null;
  }

  private ReplicaState getState() {
    return Objects.requireNonNull(state);
  }
}
