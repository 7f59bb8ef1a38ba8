package io.stategrid.internal.replication;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.store.RowCursor;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Writes a fuzzy snapshot of a {@link ReplicaState} as {@link SnapshotChunk}s. */
final class ReplicaSnapshot implements SnapshotCursor {
  private static final int MAX_PAYLOAD_LENGTH = MAX_CHUNK_LENGTH - SnapshotChunk.HEADER_LENGTH;

  /** No window limits a transfer's first chunk, so it has no rows and at most this many bytes. */
  private static final int FIRST_PAYLOAD_LENGTH = 1024;

  /** Short, because each chunk of a checkpoint delays a healthy primary. */
  private static final int CHECKPOINT_CHUNK_LENGTH =
      SnapshotChunk.HEADER_LENGTH + RowCursor.MIN_CAPACITY;

  private final ReplicaState state;
  private final RowCursor rows;
  private final boolean isCheckpoint;
  private final int startEpoch;
  private final long startIndex;
  private final int startFlags;

  /** Encoded at one position, because replaying an entry over it is not idempotent. */
  private final ExpandableArrayBuffer callers = new ExpandableArrayBuffer(0);

  private int callersLength;
  private int callersPosition;
  private boolean hasStarted;
  private boolean isDone;

  /** Opens a whole snapshot, or the patch of {@code tail}. */
  ReplicaSnapshot(
      ReplicaState state,
      RowCursor rows,
      boolean hasCallers,
      boolean isCheckpoint,
      @Nullable ConflictingTail tail) {
    this.isCheckpoint = isCheckpoint;
    this.state = state;
    this.rows = rows;
    startEpoch = tail == null ? state.getLastEpoch() : tail.commonEpoch();
    startIndex = tail == null ? state.getLastIndex() : tail.commonIndex();
    // If a patch starts before the last entry, the replay sets whether its state is sealed.
    startFlags =
        SnapshotChunk.FIRST
            | (state.isSealed() ? SnapshotChunk.SEALED : 0)
            | (tail == null ? 0 : SnapshotChunk.PATCH);
    callersLength = hasCallers && tail == null ? state.getCallers().encode(callers) : 0;
  }

  @Override
  public int writeChunk(MutableDirectBuffer buffer, int offset) {
    state.applyPendingEntries();
    boolean isFirst = !hasStarted;
    int flags = isFirst ? startFlags : 0;
    hasStarted = true;
    if ((flags & SnapshotChunk.PATCH) != 0) {
      callersLength = state.getCallers().encode(callers);
    }
    int end = offset + SnapshotChunk.HEADER_LENGTH;
    if (callersPosition < callersLength) {
      int length =
          Math.min(
              isFirst ? FIRST_PAYLOAD_LENGTH : MAX_PAYLOAD_LENGTH, callersLength - callersPosition);
      buffer.putBytes(end, callers, callersPosition, length);
      callersPosition += length;
      end += length;
      flags |= SnapshotChunk.CALLERS;
    } else if (!isFirst) {
      boolean isSized = !isCheckpoint && (startFlags & SnapshotChunk.PATCH) == 0;
      int rowsOffset = end + (isSized ? Integer.BYTES : 0);
      end =
          rows.writeRows(
              buffer,
              rowsOffset,
              offset + (isCheckpoint ? CHECKPOINT_CHUNK_LENGTH : MAX_CHUNK_LENGTH));
      if (isSized) {
        long rowCount =
            end == rowsOffset
                ? 0
                : state.getRows().estimateRowCount(SnapshotChunk.getTableId(buffer, rowsOffset));
        buffer.putInt(rowsOffset - Integer.BYTES, Math.clamp(rowCount, 0, Integer.MAX_VALUE));
        flags |= SnapshotChunk.SIZED;
      }

      isDone = rows.isDone();
      flags |= isDone ? SnapshotChunk.LAST : 0;
    }
    SnapshotChunk.putHeader(buffer, offset, flags, startEpoch, startIndex, state.getLastIndex());
    return end - offset;
  }

  @Override
  public long estimateLength() {
    return callersLength > 0 && (startFlags & SnapshotChunk.PATCH) == 0 ? state.getByteCount() : 0;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }
}
