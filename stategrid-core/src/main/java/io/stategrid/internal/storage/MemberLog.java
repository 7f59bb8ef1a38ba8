package io.stategrid.internal.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** One log for all replicas of a member. */
final class MemberLog implements ReplicaStorage, Closeable {
  private final LogPipeline pipeline;
  private final PartitionLog[] partitions;
  private final Checkpointer checkpointer;
  private final Consumer<LogRecord> savedRecordHandler = this::onRecordSaved;
  private final BitSet incompletePartitions;

  /** The incomplete partitions according to the log, which lags behind markComplete. */
  private final BitSet loggedIncompletePartitions;

  private final long recoveredPosition;

  /** False in FSYNC mode while the end of the recovered log is only in the ring. */
  private boolean isRecoveredLogSaved;

  private long completenessPosition;
  private int lastGeneration;
  private boolean hasPendingMarkers;
  private long droppedAppendCount;

  MemberLog(
      LogSettings settings,
      LogPipeline pipeline,
      PartitionLog[] partitions,
      BitSet incompletePartitions,
      LogScan scan) {
    this.pipeline = pipeline;
    this.partitions = partitions;
    this.checkpointer =
        new Checkpointer(partitions, settings, pipeline::getCapacity, this::onCheckpointWritten);
    this.incompletePartitions = incompletePartitions;
    this.loggedIncompletePartitions = (BitSet) incompletePartitions.clone();
    this.recoveredPosition = scan.getEndPosition();
    this.completenessPosition = recoveredPosition;
    this.lastGeneration = scan.getMaxGeneration();
    for (PartitionLog partition : partitions) {
      // Its generation may have later entries behind a gap, or in one that a later start can read.
      if (scan.hasGaps() && incompletePartitions.get(partition.partitionId)) {
        startGeneration(partition);
      }
    }
    checkpointer.setDamagedPosition(pipeline.getDamagedPosition());
    requestSyncedRetention(scan);
    publishRetention();
    reportSavedRecords();
  }

  /** Frees what is obsolete without the ring's records, which a full disk has no space for. */
  private void requestSyncedRetention(LogScan scan) {
    Retention synced = scan.getSyncedRetention();
    if (synced != null) {
      BitSet incomplete = (BitSet) incompletePartitions.clone();
      incomplete.or(synced.incompletePartitions());
      long startPosition = Math.min(synced.startPosition(), getRetainedPosition());
      pipeline.requestRetention(new Retention(startPosition, 0, incomplete));
    }
  }

  @Override
  public void attach(StoredReplica replica) {
    PartitionLog partition = partitions[replica.getPartitionId()];
    partition.replica = replica;
    partition.appendedIndex = replica.getLastIndex();
    partition.savedIndex = -1;
    partition.needsDiscardRecord = false;
    startGeneration(partition);
    pipeline.requestAppender();
  }

  @Override
  public void append(int partitionId, long lastIndex, DirectBuffer buffer, int offset, int length) {
    PartitionLog partition = partitions[partitionId];
    if (partition.replica == null || length > MAX_APPEND_LENGTH) {
      throw new IllegalArgumentException(
          "partitionId=%d needs an attached replica, and length=%d must be at most %d"
              .formatted(partitionId, length, MAX_APPEND_LENGTH));
    }
    partition.appendedIndex = lastIndex;
    LogAppender appender = pipeline.getAppender();
    if (appender == null || !partition.needsEntries()) {
      return;
    }
    if (!appender.hasRoom(length)
        || pipeline.isOverSpaceLimit()
        || !checkpointer.admitsEntries(partition)) {
      droppedAppendCount++;
      startGeneration(partition);
      return;
    }
    LogRecord record = appender.getNextRecord();
    record.getBuffer().putBytes(record.getPayloadOffset(), buffer, offset, length);
    appender.publishRecord(LogRecord.ENTRIES, partition, length);
  }

  @Override
  public void flush() {
    pipeline.requestUnsyncedEnd();
    reportSavedRecords();
  }

  @Override
  public void reportSavedRecords() {
    LogAppender appender = pipeline.getAppender();
    if (appender == null || pipeline.hasLostFiles()) {
      return;
    }
    long savedPosition = pipeline.getSavedPosition(appender);
    if (!isRecoveredLogSaved && savedPosition >= recoveredPosition) {
      isRecoveredLogSaved = true;
      for (PartitionLog partition : partitions) {
        if (partition.recoveredIndex >= 0) {
          partition.hasSavedCheckpoint = true;
          partition.savedIndex = partition.recoveredIndex;
        }
      }
    }
    appender.reportSavedRecords(savedPosition, savedRecordHandler);
    pipeline.submitRecords(appender);
  }

  @Override
  public long getSavedIndex(int partitionId) {
    return partitions[partitionId].savedIndex;
  }

  @Override
  public void discard(int partitionId) {
    if (partitions[partitionId].replica == null) {
      return;
    }
    PartitionLog emptyPartition = new PartitionLog(partitionId);
    emptyPartition.needsDiscardRecord = true;
    partitions[partitionId] = emptyPartition;
    startGeneration(emptyPartition);
    hasPendingMarkers = true;
    writeMarkers();
    publishRetention();
  }

  @Override
  public boolean isComplete(int partitionId) {
    return !incompletePartitions.get(partitionId);
  }

  @Override
  public void markComplete(int partitionId) {
    if (incompletePartitions.get(partitionId)) {
      incompletePartitions.clear(partitionId);
      hasPendingMarkers = true;
      pipeline.requestAppender();
    }
  }

  @Override
  public boolean isStalled() {
    LogAppender appender = pipeline.getAppender();
    return isLogImpaired() || (appender != null && checkpointer.isThrottling(appender));
  }

  @Override
  public boolean isImpaired() {
    return isLogImpaired() || pipeline.isRegisterStalled();
  }

  private boolean isLogImpaired() {
    return pipeline.isStalled() || checkpointer.isSpaceReserved();
  }

  void collectProblems(StorageProblems problems) {
    pipeline.collectProblems(problems);
    // The margin is for the file system's own use, and for segments that await their deletion.
    if (pipeline.getCapacity() < checkpointer.getRequiredCapacity() / 4 * 3) {
      problems.addLowSpace(pipeline.getCapacity(), checkpointer.getRequiredCapacity());
    }
  }

  @Override
  public boolean doWork(long nowNs) {
    LogAppender appender = pipeline.getAppender();
    pipeline.observeProgress(nowNs);
    if (appender == null || pipeline.isOverSpaceLimit()) {
      return false;
    }

    boolean hasMore = checkpointer.doWork(appender, nowNs);
    writeMarkers();
    pipeline.submitRecords(appender);
    return hasMore;
  }

  @Override
  public void collectCounters(ObjLongConsumer<String> counters) {
    pipeline.collectCounters(counters);
    counters.accept("storage_replica_bytes", checkpointer.getLiveLength());
    counters.accept("storage_spare_bytes", checkpointer.getSpareLength());
    counters.accept("storage_checkpoints", checkpointer.getCompletedCount());
    counters.accept("storage_dropped_appends", droppedAppendCount);
  }

  @Override
  public void close() throws IOException {
    writeMarkers();
    pipeline.close();
  }

  boolean hasReplicas() {
    return Arrays.stream(partitions).anyMatch(partition -> partition.replica != null);
  }

  /** Returns a writer of the replicas as they are in memory. Call it after {@link #close}. */
  LogRewriter createRewriter(Disk disk, LogSettings settings, long nodeId) throws IOException {
    BitSet incomplete = (BitSet) incompletePartitions.clone();
    for (PartitionLog partition : partitions) {
      if (partition.replica != null) {
        partition.replica.applyPendingEntries();
        if (partition.replica.getLastIndex() < partition.savedIndex) {
          incomplete.set(partition.partitionId);
        }
      }
    }
    return new LogRewriter(disk, settings, nodeId, partitions, incomplete);
  }

  private void startGeneration(PartitionLog partition) {
    LogAppender appender = pipeline.getAppender();
    partition.startGeneration(
        ++lastGeneration, appender == null ? recoveredPosition : appender.getTailPosition());
    checkpointer.resetSelection();
  }

  private void onCheckpointWritten() {
    hasPendingMarkers |= !loggedIncompletePartitions.equals(incompletePartitions);
    publishRetention();
  }

  private void onRecordSaved(LogRecord record) {
    PartitionLog partition = partitions[record.getPartitionId()];
    if (record.getGeneration() == partition.generation) {
      partition.hasSavedCheckpoint |= record.getType() == LogRecord.CHECKPOINT;
      if (partition.hasSavedCheckpoint) {
        partition.savedIndex = record.getIndex();
      }
    }
  }

  /** Writes the pending DISCARD and COMPLETE records, as far as the ring has room. */
  private void writeMarkers() {
    LogAppender appender = pipeline.getAppender();
    if (!hasPendingMarkers || appender == null || !appender.hasRoom(0)) {
      return;
    }
    hasPendingMarkers = false;
    for (PartitionLog partition : partitions) {
      if (partition.needsDiscardRecord && tryWriteMarker(appender, LogRecord.DISCARD, partition)) {
        partition.needsDiscardRecord = false;
      }
      if (needsCompleteRecord(partition)
          && tryWriteMarker(appender, LogRecord.COMPLETE, partition)) {
        loggedIncompletePartitions.clear(partition.partitionId);
        completenessPosition = appender.getTailPosition();
      }
    }
    publishRetention();
  }

  /**
   * The record must follow the content that has caught up, or the removal of the replica. Otherwise
   * it would vouch for older content.
   */
  private boolean needsCompleteRecord(PartitionLog partition) {
    return loggedIncompletePartitions.get(partition.partitionId)
        && !incompletePartitions.get(partition.partitionId)
        && (partition.replica == null ? !partition.needsDiscardRecord : partition.hasCheckpoint);
  }

  private boolean tryWriteMarker(LogAppender appender, byte type, PartitionLog partition) {
    if (!appender.hasRoom(0)) {
      hasPendingMarkers = true;
      return false;
    }
    appender.publishRecord(type, partition, 0);
    return true;
  }

  private long getRetainedPosition() {
    LogAppender appender = pipeline.getAppender();
    long startPosition = appender == null ? recoveredPosition : appender.getTailPosition();
    for (PartitionLog partition : partitions) {
      startPosition = Math.min(startPosition, partition.getRetainedPosition());
    }
    return startPosition;
  }

  private void publishRetention() {
    long startPosition = getRetainedPosition();
    long requiredPosition = completenessPosition;
    for (PartitionLog partition : partitions) {
      requiredPosition = Math.max(requiredPosition, partition.checkpointEndPosition);
    }
    pipeline.requestRetention(
        new Retention(
            startPosition, requiredPosition, (BitSet) loggedIncompletePartitions.clone()));
  }
}
