package io.stategrid.internal.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes checkpoints into the log in small, paced steps.
 *
 * <p>Replicas without a checkpoint come first, because their acknowledgements wait. Otherwise,
 * while the log is longer than {@link #LOG_TO_LIVE_RATIO} times the replicas, the oldest checkpoint
 * is replaced, which makes the start of the log obsolete. A small disk lowers that length, because
 * a full one has no room for the checkpoints that would free it.
 *
 * <p>Once the log is overdue, the oldest checkpoint always comes first, and each byte of entries is
 * matched by one of checkpoints. The space for one round of checkpoints is never given to entries.
 */
final class Checkpointer {
  private static final int LOG_TO_LIVE_RATIO = 4;
  private static final int MIN_LOG_TO_LIVE_RATIO = 2;

  /** Leaves room for an overdue log, for one round of checkpoints and for undeleted segments. */
  private static final int CAPACITY_TO_LOG_RATIO = 3;

  private static final int REQUIRED_CAPACITY_TO_LIVE_RATIO = 8;
  private static final int REQUIRED_SPARE_SEGMENT_COUNT = 16;
  private static final int RESERVED_SEGMENT_COUNT = 2;

  /** An agent without idle time writes a first checkpoint at one step in each such interval. */
  private static final long URGENT_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final long MAX_URGENT_STEP_NS = TimeUnit.MILLISECONDS.toNanos(2);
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

  /** Whether the free space is needed for the checkpoints that would shorten the log. */
  private boolean isSpaceReserved;

  /** The bytes of entries that checkpoints have not matched since the log became overdue. */
  private long owedLength;

  private long spareLength;
  private long selectionCapacity;
  private long previousTailPosition = PartitionLog.NO_POSITION;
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

  /** Returns the free space that one round of checkpoints needs. */
  static long getReservedLength(long liveLength, LogSettings settings) {
    return liveLength + (long) RESERVED_SEGMENT_COUNT * settings.segmentLength();
  }

  /** Returns the free space beyond that, which entries may use. */
  long getSpareLength() {
    return Math.max(0, spareLength);
  }

  boolean isSpaceReserved() {
    return isSpaceReserved;
  }

  /** Returns whether updates must wait, so that the ring has room for overdue checkpoints. */
  boolean isThrottling(LogAppender appender) {
    return isOverdue && appender.getBacklogLength() > settings.ringCapacity() / 2;
  }

  /** Returns false if entries, which a backup cannot delay, must give way to checkpoints. */
  boolean admitsEntries(PartitionLog partition) {
    return partition.openCheckpoint != null
        || !(isSpaceReserved || owedLength > settings.ringCapacity() / 2);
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
            partition.getSnapshotLength()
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

  /** Writes what is due. Returns whether a first checkpoint can continue at once. */
  boolean doWork(LogAppender appender, long nowNs) {
    long appendedLength = Math.max(0, appender.getTailPosition() - previousTailPosition);
    PartitionLog partition = selectPartition(appender);
    owedLength = isOverdue ? owedLength + appendedLength : 0;
    if (partition != null
        && (isOverdue
            || !partition.hasCheckpoint
            || nowNs - previousStepNs >= COMPACTION_INTERVAL_NS)) {
      long budget = Math.clamp(owedLength, STEP_LENGTH, 1 << 20);
      if (!partition.hasCheckpoint) {
        budget = Math.max(budget, getUrgentBudget(nowNs));
      }
      while (partition != null && budget > 0 && canWrite(appender, partition)) {
        int cost = Math.max(MIN_RECORD_COST, writeRecord(appender, partition));
        budget -= cost;
        owedLength = Math.max(0, owedLength - cost);
        previousStepNs = nowNs;
        partition = selectPartition(appender);
      }
    }
    previousTailPosition = appender.getTailPosition();
    previousCallNs = nowNs;
    return partition != null && !partition.hasCheckpoint && canWrite(appender, partition);
  }

  /** Long ticks allow few steps, so each must write more while acknowledgements are waiting. */
  private long getUrgentBudget(long nowNs) {
    long elapsedNs = Math.min(nowNs - previousCallNs, MAX_URGENT_STEP_NS);
    return elapsedNs / URGENT_INTERVAL_NS * STEP_LENGTH;
  }

  /** Leaves most of the ring to entries, unless that would let the log grow without bound. */
  private boolean canWrite(LogAppender appender, PartitionLog partition) {
    int capacity = settings.ringCapacity();
    if (appender.getBacklogLength() >= (owedLength > 0 ? capacity / 8 * 7 : capacity / 4)
        || !appender.hasRoom(SnapshotCursor.MAX_CHUNK_LENGTH)
        || partition.replica == null) {
      return false;
    }
    partition.replica.applyPendingEntries();
    return partition.replica.getLastIndex() == partition.appendedIndex;
  }

  /** Writes the partition's next chunk or its CHECKPOINT record, and returns the payload length. */
  private int writeRecord(LogAppender appender, PartitionLog partition) {
    int length = partition.writeCheckpointRecord(appender);
    if (partition.openCheckpoint == null) {
      completedCount++;
      resetSelection();
      completionHandler.run();
    }
    return length;
  }

  /** Returns the log length at which compaction starts. */
  private long getTargetLength(long liveLength) {
    long preferredLength = Math.max(settings.minCompactionLength(), LOG_TO_LIVE_RATIO * liveLength);
    return Math.max(
        MIN_LOG_TO_LIVE_RATIO * liveLength,
        Math.min(preferredLength, selectionCapacity / CAPACITY_TO_LOG_RATIO));
  }

  private @Nullable PartitionLog selectPartition(LogAppender appender) {
    long tailPosition = appender.getTailPosition();
    long capacity = capacitySupplier.getAsLong();
    if (tailPosition < nextSelectionPosition && capacity == selectionCapacity) {
      return selected;
    }
    selectionCapacity = capacity;
    nextSelectionPosition = tailPosition + settings.segmentLength() / 8;

    PartitionLog firstUnsaved = null;
    PartitionLog oldest = null;
    long firstDuePosition = Long.MAX_VALUE;
    long startPosition = tailPosition;
    for (PartitionLog partition : partitions) {
      if (partition.replica == null) {
        continue;
      }
      // The smallest comes first, but a large one does not wait for those that arrive much later.
      long duePosition = partition.generationPosition + partition.getSnapshotLength();
      if (!partition.hasCheckpoint && duePosition < firstDuePosition) {
        firstUnsaved = partition;
        firstDuePosition = duePosition;
      }
      if (partition.getRetainedPosition() < startPosition) {
        oldest = partition;
        startPosition = partition.getRetainedPosition();
      }
    }

    long logLength = tailPosition - startPosition;
    long liveLength = getLiveLength();
    long targetLength = getTargetLength(liveLength);
    spareLength = capacity - logLength - getReservedLength(liveLength, settings);
    isSpaceReserved = logLength > targetLength && spareLength < 0;
    isOverdue = isSpaceReserved || logLength > targetLength + targetLength / 2;
    if (firstUnsaved != null && !isOverdue) {
      selected = firstUnsaved;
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
