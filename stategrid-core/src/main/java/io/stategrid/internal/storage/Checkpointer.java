package io.stategrid.internal.storage;

import io.stategrid.internal.storage.PartitionLog.OpenCheckpoint;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes checkpoints into the log in small, paced steps.
 *
 * <p>Replicas without a checkpoint come first, smallest first, because their acknowledgements wait.
 * Otherwise, while the log is longer than {@link #LOG_TO_LIVE_RATIO} times the replicas, the oldest
 * checkpoint is replaced, which makes the start of the log obsolete. A small disk lowers that
 * length, because a full one has no room for the checkpoints that would free it.
 */
final class Checkpointer {
  private static final int LOG_TO_LIVE_RATIO = 4;
  private static final int MIN_LOG_TO_LIVE_RATIO = 2;

  /** Leaves room for an overdue log, for one round of checkpoints and for undeleted segments. */
  private static final int CAPACITY_TO_LOG_RATIO = 3;

  private static final int REQUIRED_CAPACITY_TO_LIVE_RATIO = 8;
  private static final int REQUIRED_SPARE_SEGMENT_COUNT = 16;
  private static final long URGENT_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long MAX_URGENT_STEP_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long COMPACTION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A step ends with the record that reaches this length. */
  private static final int STEP_LENGTH = 16 << 10;

  /** The least length that a record is charged, which bounds the records of one step. */
  private static final int MIN_RECORD_COST = 1 << 10;

  private final PartitionLog[] partitions;
  private final LogSettings settings;
  private final LongSupplier capacitySupplier;
  private final Runnable completionHandler;
  private @Nullable PartitionLog selected;
  private long nextSelectionPosition;

  /** Whether the log is so long that checkpoints must be written as fast as entries. */
  private boolean isOverdue;

  private long previousTailPosition;
  private long previousStepNs;
  private long previousCallNs;
  private long completedCount;
  private long damagedPosition;

  Checkpointer(
      PartitionLog[] partitions,
      LogSettings settings,
      LongSupplier capacitySupplier,
      Runnable completionHandler) {
    this.partitions = partitions;
    this.settings = settings;
    this.capacitySupplier = capacitySupplier;
    this.completionHandler = completionHandler;
  }

  /** Must be called when a partition's generation changes. */
  void resetSelection() {
    nextSelectionPosition = 0;
  }

  long getDamagedPosition() {
    return damagedPosition;
  }

  /** Has every checkpoint before {@code position} replaced, so that recovery starts after it. */
  void setDamagedPosition(long position) {
    damagedPosition = position;
    resetSelection();
  }

  long getCompletedCount() {
    return completedCount;
  }

  /** Returns the length of one checkpoint of every replica. */
  long getLiveLength() {
    long liveLength = 0;
    for (PartitionLog partition : partitions) {
      if (partition.replica != null) {
        liveLength +=
            getSnapshotLength(partition, partition.replica)
                + LogRecord.HEADER_LENGTH
                + LogRecord.CHECKPOINT_PAYLOAD_LENGTH;
      }
    }
    return liveLength;
  }

  /** Returns the disk space in which the log stays, or 0 without a replica. */
  long getRequiredCapacity() {
    long liveLength = getLiveLength();
    return liveLength == 0
        ? 0
        : REQUIRED_CAPACITY_TO_LIVE_RATIO * liveLength
            + (long) REQUIRED_SPARE_SEGMENT_COUNT * settings.segmentLength();
  }

  void doWork(LogAppender appender, long nowNs) {
    long appendedLength = appender.getTailPosition() - previousTailPosition;
    PartitionLog partition = selectPartition(appender);
    if (partition != null && (isOverdue || nowNs - previousStepNs >= getIntervalNs(partition))) {
      long budget = isOverdue ? Math.clamp(appendedLength, STEP_LENGTH, 1 << 20) : STEP_LENGTH;
      if (!partition.hasCheckpoint) {
        budget = Math.max(budget, getUrgentBudget(nowNs));
      }
      while (partition != null && budget > 0 && canWrite(appender, partition)) {
        budget -= Math.max(MIN_RECORD_COST, writeRecord(appender, partition));
        previousStepNs = nowNs;
        partition = selectPartition(appender);
      }
    }
    previousTailPosition = appender.getTailPosition();
    previousCallNs = nowNs;
  }

  /** Long ticks allow few steps, so each must write more while acknowledgements are waiting. */
  private long getUrgentBudget(long nowNs) {
    long elapsedNs = Math.min(nowNs - previousCallNs, MAX_URGENT_STEP_NS);
    return elapsedNs / URGENT_INTERVAL_NS * STEP_LENGTH;
  }

  private static long getIntervalNs(PartitionLog partition) {
    return partition.hasCheckpoint ? COMPACTION_INTERVAL_NS : URGENT_INTERVAL_NS;
  }

  /** Leaves most of the ring to entries, unless that would let the log grow without bound. */
  private boolean canWrite(LogAppender appender, PartitionLog partition) {
    return appender.getBacklogLength() < settings.ringCapacity() / (isOverdue ? 2 : 4)
        && appender.hasRoom(SnapshotCursor.MAX_CHUNK_LENGTH)
        && partition.replica != null
        && partition.replica.getLastIndex() == partition.appendedIndex;
  }

  /** Writes the partition's next chunk or its CHECKPOINT record, and returns the payload length. */
  private int writeRecord(LogAppender appender, PartitionLog partition) {
    OpenCheckpoint checkpoint = partition.openCheckpoint;
    if (checkpoint == null) {
      SnapshotCursor cursor = Objects.requireNonNull(partition.replica).openSnapshot();
      checkpoint = new OpenCheckpoint(cursor, appender.getTailPosition());
      partition.openCheckpoint = checkpoint;
    }
    LogRecord record = appender.getNextRecord();
    if (!checkpoint.cursor.isDone()) {
      int length = checkpoint.cursor.writeChunk(record.getBuffer(), record.getPayloadOffset());
      if (length > 0) {
        appender.publishRecord(LogRecord.CHUNK, partition, length);
        checkpoint.length += length;
        checkpoint.chunkCount++;
      }
      return length;
    }
    record.getBuffer().putLong(record.getPayloadOffset(), checkpoint.position);
    record.getBuffer().putInt(record.getPayloadOffset() + Long.BYTES, checkpoint.chunkCount);
    appender.publishRecord(LogRecord.CHECKPOINT, partition, LogRecord.CHECKPOINT_PAYLOAD_LENGTH);
    partition.openCheckpoint = null;
    partition.hasCheckpoint = true;
    partition.checkpointPosition = checkpoint.position;
    partition.checkpointEndPosition = appender.getTailPosition();
    partition.checkpointLength = checkpoint.length;
    completedCount++;
    resetSelection();
    completionHandler.run();
    return LogRecord.CHECKPOINT_PAYLOAD_LENGTH;
  }

  private static long getSnapshotLength(PartitionLog partition, StoredReplica replica) {
    return Math.max(replica.getByteCount(), partition.checkpointLength);
  }

  /** Returns the log length at which compaction starts. */
  private long getTargetLength() {
    long liveLength = getLiveLength();
    long preferredLength = Math.max(settings.minCompactionLength(), LOG_TO_LIVE_RATIO * liveLength);
    return Math.max(
        MIN_LOG_TO_LIVE_RATIO * liveLength,
        Math.min(preferredLength, capacitySupplier.getAsLong() / CAPACITY_TO_LOG_RATIO));
  }

  private @Nullable PartitionLog selectPartition(LogAppender appender) {
    long tailPosition = appender.getTailPosition();
    if (tailPosition < nextSelectionPosition) {
      return selected;
    }
    nextSelectionPosition = tailPosition + settings.segmentLength() / 8;

    PartitionLog smallestUnsaved = null;
    PartitionLog oldest = null;
    long smallestLength = Long.MAX_VALUE;
    long startPosition = tailPosition;
    for (PartitionLog partition : partitions) {
      if (partition.replica == null) {
        continue;
      }
      long length = getSnapshotLength(partition, partition.replica);
      if (!partition.hasCheckpoint && length < smallestLength) {
        smallestUnsaved = partition;
        smallestLength = length;
      }
      if (partition.getRetainedPosition() < startPosition) {
        oldest = partition;
        startPosition = partition.getRetainedPosition();
      }
    }

    long logLength = tailPosition - startPosition;
    long targetLength = getTargetLength();
    isOverdue = logLength > targetLength + targetLength / 2;
    if (smallestUnsaved != null) {
      selected = smallestUnsaved;
    } else {
      boolean isDue =
          oldest != null
              && (logLength > targetLength
                  || startPosition < damagedPosition
                  || oldest.openCheckpoint != null);
      selected = isDue ? oldest : null;
    }
    return selected;
  }
}
