package io.stategrid.internal.storage;

import org.jspecify.annotations.Nullable;

/** The agent thread's view of one partition's records in the log. */
final class PartitionLog {
  static final long NO_POSITION = Long.MAX_VALUE;

  final int partitionId;
  @Nullable StoredReplica replica;
  int generation;

  /** The last index that was passed to append, whether or not it was written. */
  long appendedIndex;

  long savedIndex = -1;

  /** The last index at start-up, if the current generation was recovered; otherwise -1. */
  long recoveredIndex = -1;

  /** Whether the log holds a checkpoint of the current generation. */
  boolean hasCheckpoint;

  /** Whether that checkpoint is saved, so that each saved entry advances {@link #savedIndex}. */
  boolean hasSavedCheckpoint;

  /** The newest checkpoint. It may be of an earlier generation. */
  @Nullable Checkpoint checkpoint;

  /** The index at which that checkpoint's snapshot starts. */
  long snapshotIndex;

  long snapshotLength;

  /** Whether its file is known to be on the disk, so that another checkpoint may name it. */
  boolean isSnapshotSynced;

  /** Checkpoints before this position are obsolete. */
  long basePosition;

  @Nullable OpenSnapshot openSnapshot;

  boolean needsDiscardRecord;

  PartitionLog(int partitionId, long basePosition) {
    this.partitionId = partitionId;
    this.basePosition = basePosition;
  }

  /** Breaks the run of entries, so that nothing more is saved until the next checkpoint. */
  void startGeneration(int newGeneration) {
    generation = newGeneration;
    recoveredIndex = -1;
    hasCheckpoint = false;
    hasSavedCheckpoint = false;
    cancelSnapshot();
  }

  void cancelSnapshot() {
    if (openSnapshot != null) {
      openSnapshot.isCancelled = true;
      openSnapshot = null;
    }
  }

  void setCheckpoint(Checkpoint newCheckpoint) {
    checkpoint = newCheckpoint;
    hasCheckpoint = true;
    basePosition = newCheckpoint.position();
    openSnapshot = null;
  }

  /** Returns whether recovery could use entries that are appended now. */
  boolean needsEntries() {
    return hasCheckpoint || openSnapshot != null;
  }

  /** Returns whether the open snapshot is encoded whole, and waits for the disk. */
  boolean isAwaitingSnapshotFile() {
    return openSnapshot != null && openSnapshot.encoder.isDone();
  }

  /** Returns the first log position that this partition needs. */
  long getRetainedPosition() {
    if (checkpoint != null) {
      return checkpoint.position();
    }
    return openSnapshot == null ? NO_POSITION : openSnapshot.position;
  }

  /** Returns the approximate length of the next snapshot, or 0 without a replica. */
  long getLiveLength() {
    return replica == null
        ? 0
        : Math.max(replica.getByteCount(), snapshotLength)
            + LogRecord.HEADER_LENGTH
            + Checkpoint.MAX_PAYLOAD_LENGTH;
  }
}
