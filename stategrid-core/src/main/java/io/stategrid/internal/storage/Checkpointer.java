package io.stategrid.internal.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which partition gets a checkpoint, and paces it in small steps.
 *
 * <p>Replicas without a checkpoint come first, smallest first, because their acknowledgements wait.
 * Otherwise, while the log is longer than {@link #LOG_TO_LIVE_RATIO} times the replicas, the oldest
 * checkpoint is replaced, which makes the start of the log obsolete. A small disk lowers that
 * length, because a full one has no room for the snapshots that would free it.
 */
final class Checkpointer {
  private static final int LOG_TO_LIVE_RATIO = 4;

  /** Leaves room for an overdue log, for the snapshots and for undeleted files. */
  private static final int CAPACITY_TO_LOG_RATIO = 3;

  private static final int REQUIRED_CAPACITY_TO_LIVE_RATIO = 8;
  private static final int REQUIRED_SPARE_SEGMENT_COUNT = 16;
  private static final long URGENT_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long COMPACTION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_URGENT_STEP_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A step ends with the chunk that reaches this length. */
  private static final int STEP_LENGTH = 16 << 10;

  private static final int MAX_STEP_LENGTH = 1 << 20;

  /** The least length that a chunk is charged, which bounds the chunks of one step. */
  private static final int MIN_CHUNK_COST = 1 << 10;

  private final PartitionLog[] partitions;
  private final LogSettings settings;
  private final LongSupplier availableLengthSupplier;
  private final CheckpointWriter writer;
  private @Nullable PartitionLog selected;
  private long nextSelectionPosition;

  /** Whether the log is so long that snapshots must be written as fast as entries. */
  private boolean isOverdue;

  private long previousStepPosition;
  private long previousStepNs;
  private long previousCallNs;
  private long damagedPosition;

  /** {@code availableLengthSupplier} returns the length of the log plus the free space. */
  Checkpointer(
      PartitionLog[] partitions,
      LogSettings settings,
      LongSupplier availableLengthSupplier,
      CheckpointWriter writer) {
    this.partitions = partitions;
    this.settings = settings;
    this.availableLengthSupplier = availableLengthSupplier;
    this.writer = writer;
  }

  /** Must be called when a partition's generation or checkpoint changes. */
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

  /** Returns the length of one snapshot of every replica. */
  long getLiveLength() {
    long liveLength = 0;
    for (PartitionLog partition : partitions) {
      liveLength += partition.getLiveLength();
    }
    return liveLength;
  }

  /** Returns the length that the log and the snapshots could reach on their file system. */
  long getCapacity() {
    long capacity = availableLengthSupplier.getAsLong();
    for (PartitionLog partition : partitions) {
      capacity += partition.snapshotLength;
    }
    return capacity;
  }

  /** Returns the disk space in which the directory stays, or 0 without a replica. */
  long getRequiredCapacity() {
    long liveLength = getLiveLength();
    return liveLength == 0
        ? 0
        : REQUIRED_CAPACITY_TO_LIVE_RATIO * liveLength
            + (long) REQUIRED_SPARE_SEGMENT_COUNT * settings.segmentLength();
  }

  /** Returns the log length at which compaction is overdue, or 0 without a replica. */
  long getMaxLogLength() {
    return getTargetLength() / 2 * 3;
  }

  void doWork(LogAppender appender, long nowNs) {
    writer.pollWrittenFiles(appender);
    PartitionLog partition = selectPartition(appender);
    long appendedLength = appender.getTailPosition() - previousStepPosition;
    if (partition == null) {
      previousStepPosition = appender.getTailPosition();
    } else if ((isOverdue && appendedLength >= STEP_LENGTH)
        || nowNs - previousStepNs >= getIntervalNs(partition)) {
      long budget =
          isOverdue ? Math.clamp(appendedLength, STEP_LENGTH, MAX_STEP_LENGTH) : STEP_LENGTH;
      runStep(
          appender,
          partition.hasCheckpoint ? budget : Math.max(budget, getUrgentBudget(nowNs)),
          nowNs);
    }
    previousCallNs = nowNs;
  }

  private void runStep(LogAppender appender, long budget, long nowNs) {
    PartitionLog partition = selected;
    for (long cost = 0; partition != null && cost < budget && canWrite(appender, partition); ) {
      int length = writer.writeChunk(appender, partition);
      if (length < 0) {
        return;
      }
      cost += Math.max(MIN_CHUNK_COST, length);
      previousStepNs = nowNs;
      previousStepPosition = appender.getTailPosition();
      if (partition.isAwaitingSnapshotFile()) {
        resetSelection();
      }
      partition = selectPartition(appender);
    }
  }

  /** Long ticks allow few steps, so each must write more while acknowledgements are waiting. */
  private long getUrgentBudget(long nowNs) {
    long elapsedNs = Math.min(nowNs - previousCallNs, MAX_URGENT_STEP_NS);
    return elapsedNs / URGENT_INTERVAL_NS * STEP_LENGTH;
  }

  private static long getIntervalNs(PartitionLog partition) {
    return partition.hasCheckpoint ? COMPACTION_INTERVAL_NS : URGENT_INTERVAL_NS;
  }

  /** A snapshot that starts while the ring is filling would lose its entries. */
  private boolean canWrite(LogAppender appender, PartitionLog partition) {
    return appender.getBacklogLength() < settings.ringCapacity() / 2
        && appender.hasRoom(SnapshotCursor.MAX_CHUNK_LENGTH)
        && partition.replica != null
        && partition.replica.getLastIndex() == partition.appendedIndex;
  }

  /** Returns the log length at which compaction starts. */
  private long getTargetLength() {
    long liveLength = getLiveLength();
    long preferredLength = Math.max(settings.minCompactionLength(), LOG_TO_LIVE_RATIO * liveLength);
    return liveLength == 0
        ? 0
        : Math.clamp(getCapacity() / CAPACITY_TO_LOG_RATIO, liveLength, preferredLength);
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
    long oldestPosition = tailPosition;
    for (PartitionLog partition : partitions) {
      if (partition.replica == null || partition.isAwaitingSnapshotFile()) {
        continue;
      }
      if (!partition.hasCheckpoint && partition.getLiveLength() < smallestLength) {
        smallestUnsaved = partition;
        smallestLength = partition.getLiveLength();
      }
      if (partition.getRetainedPosition() < oldestPosition) {
        oldest = partition;
        oldestPosition = partition.getRetainedPosition();
      }
    }

    long logLength = tailPosition - oldestPosition;
    isOverdue = logLength > getMaxLogLength();
    if (smallestUnsaved != null) {
      selected = smallestUnsaved;
    } else {
      boolean isDue =
          oldest != null
              && (logLength > getTargetLength()
                  || oldestPosition < damagedPosition
                  || oldest.openSnapshot != null);
      selected = isDue ? oldest : null;
    }
    return selected;
  }
}
