package io.stategrid.internal.storage;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** The agent thread's side of the staging ring: writes records, and reports them once saved. */
final class LogAppender {
  private final StagingRing ring;
  private final LogRecord record;
  private final int capacity;
  private final AtomicLongArray appliedPositions;
  private long tailPosition;

  /** The end of the records that were reported as saved. Later ones must stay in the ring. */
  private long reportedPosition;

  /** A cached bound below which the ring may be overwritten. */
  private long releasedPosition;

  LogAppender(StagingRing ring, long nodeId, AtomicLongArray appliedPositions) {
    this.ring = ring;
    this.record = ring.createRecordView(nodeId);
    this.appliedPositions = appliedPositions;
    this.capacity = ring.getCapacity();
    this.tailPosition = ring.getTailPosition();
    this.reportedPosition = tailPosition;
    this.releasedPosition = ring.getSyncedPosition();
  }

  StagingRing getRing() {
    return ring;
  }

  long getTailPosition() {
    return tailPosition;
  }

  long getWrittenPosition() {
    return ring.getWrittenPosition();
  }

  /**
   * Returns the number of bytes that must stay in the ring, because they are not synced or not
   * reported as saved.
   */
  long getBacklogLength() {
    return tailPosition - Math.min(reportedPosition, ring.getSyncedPosition());
  }

  boolean hasRoom(int payloadLength) {
    long endPosition = tailPosition + LogRecord.HEADER_LENGTH + payloadLength;
    if (endPosition - releasedPosition > capacity) {
      releasedPosition = tailPosition - getBacklogLength();
    }
    return endPosition - releasedPosition <= capacity;
  }

  /** Returns the next record, for the caller to write its payload after {@link #hasRoom}. */
  LogRecord getNextRecord() {
    return record.moveTo(ring.getOffset(tailPosition)).beginRecord();
  }

  void publishRecord(byte type, PartitionLog partition, int payloadLength) {
    if (type == LogRecord.ENTRIES
        ? partition.hasCheckpoint
        : type == LogRecord.CHECKPOINT || type == LogRecord.DISCARD) {
      appliedPositions.setRelease(
          partition.partitionId, tailPosition + LogRecord.HEADER_LENGTH + payloadLength);
    }
    publishRecord(
        type, partition.partitionId, partition.generation, partition.appendedIndex, payloadLength);
  }

  void publishRingDeletion(long stagingId) {
    publishRecord(LogRecord.RING_DELETED, 0, -1, stagingId, 0);
  }

  private void publishRecord(
      byte type, int partitionId, int generation, long index, int payloadLength) {
    getNextRecord()
        .writeHeader(
            tailPosition,
            ring.getSyncedPosition(),
            type,
            partitionId,
            generation,
            index,
            payloadLength);
    ring.publishRecord(tailPosition, record.getLength());
    tailPosition += record.getLength();
  }

  /** Passes each record that ends at or before {@code savedPosition} to the handler, once. */
  void reportSavedRecords(long savedPosition, Consumer<LogRecord> handler) {
    while (reportedPosition < savedPosition) {
      record.moveTo(ring.getOffset(reportedPosition));
      reportedPosition += record.getLength();
      handler.accept(record);
    }
  }
}
