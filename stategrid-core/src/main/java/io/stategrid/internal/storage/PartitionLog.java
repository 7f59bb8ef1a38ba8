package io.stategrid.internal.storage;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The agent thread's view of one partition's records in the log. */
final class PartitionLog {
  static final long NO_POSITION = Long.MAX_VALUE;

  final int partitionId;
  @Nullable StoredReplica replica;
  int generation;

  /** The end of the log when that generation started. */
  long generationPosition;

  /** The last index that was passed to append, whether or not it was written. */
  long appendedIndex;

  long savedIndex = -1;

  /** The last index at start-up, if the current generation was recovered; otherwise -1. */
  long recoveredIndex = -1;

  /** Whether the log holds a whole checkpoint of the current generation. */
  boolean hasCheckpoint;

  /** Whether that checkpoint is saved, so that each saved entry advances {@link #savedIndex}. */
  boolean hasSavedCheckpoint;

  /** Where the newest whole checkpoint starts. It may be of an earlier generation. */
  long checkpointPosition = NO_POSITION;

  /** Where that checkpoint's CHECKPOINT record ends. */
  long checkpointEndPosition;

  /** The total length of that checkpoint's chunks. */
  long checkpointLength;

  /** The checkpoint that is being written. */
  @Nullable OpenCheckpoint openCheckpoint;

  boolean needsDiscardRecord;

  /** Whether an epoch waits for the first checkpoint of the current generation. */
  boolean isExpedited;

  PartitionLog(int partitionId) {
    this.partitionId = partitionId;
  }

  /** Breaks the run of entries, so that nothing more is saved until the next checkpoint. */
  void startGeneration(int newGeneration, long position) {
    generationPosition = position;
    generation = newGeneration;
    recoveredIndex = -1;
    hasCheckpoint = false;
    hasSavedCheckpoint = false;
    isExpedited = false;
    openCheckpoint = null;
  }

  /** Writes the next chunk or the CHECKPOINT record, and returns the payload length. */
  int writeCheckpointRecord(LogAppender appender) {
    OpenCheckpoint checkpoint = openCheckpoint;
    if (checkpoint == null) {
      SnapshotCursor cursor = Objects.requireNonNull(replica).openSnapshot();
      checkpoint = new OpenCheckpoint(cursor, appender.getTailPosition());
      openCheckpoint = checkpoint;
    }
    LogRecord record = appender.getNextRecord();
    if (!checkpoint.cursor.isDone()) {
      int length = checkpoint.cursor.writeChunk(record.getBuffer(), record.getPayloadOffset());
      if (length > 0) {
        appender.publishRecord(LogRecord.CHUNK, this, length);
        checkpoint.length += length;
        checkpoint.chunkCount++;
      }
      return length;
    }
    record.getBuffer().putLong(record.getPayloadOffset(), checkpoint.position);
    record.getBuffer().putInt(record.getPayloadOffset() + Long.BYTES, checkpoint.chunkCount);
    appender.publishRecord(LogRecord.CHECKPOINT, this, LogRecord.CHECKPOINT_PAYLOAD_LENGTH);
    openCheckpoint = null;
    hasCheckpoint = true;
    checkpointPosition = checkpoint.position;
    checkpointEndPosition = appender.getTailPosition();
    checkpointLength = checkpoint.length;
    return LogRecord.CHECKPOINT_PAYLOAD_LENGTH;
  }

  /** Returns the approximate length of a checkpoint's chunks, or 0 without a replica. */
  long getSnapshotLength() {
    return replica == null ? 0 : Math.max(replica.getByteCount(), checkpointLength);
  }

  /** Returns whether recovery could use entries that are appended now. */
  boolean needsEntries() {
    return hasCheckpoint || openCheckpoint != null;
  }

  /** Returns the first log position that this partition needs. */
  long getRetainedPosition() {
    return openCheckpoint == null
        ? checkpointPosition
        : Math.min(checkpointPosition, openCheckpoint.position);
  }

  /** A checkpoint whose CHECKPOINT record is not yet written. */
  static final class OpenCheckpoint {
    final SnapshotCursor cursor;
    final long position;
    long length;
    int chunkCount;

    OpenCheckpoint(SnapshotCursor cursor, long position) {
      this.cursor = cursor;
      this.position = position;
    }
  }
}
