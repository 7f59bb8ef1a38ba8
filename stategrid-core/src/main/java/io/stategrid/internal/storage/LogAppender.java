package io.stategrid.internal.storage;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** The agent thread's side of the staging ring: writes records, and reports them once saved. */
final class LogAppender {
  private final StagingRing ring;
  private final int capacity;
  private final AtomicLongArray appliedPositions;
  private boolean savesInRing;
  private long tailPosition;

  /** The end of the records that were reported as saved. Later ones must stay in the ring. */
  private long reportedPosition;

  /** A cached bound below which the ring may be overwritten. */
  private long releasedPosition;

  LogAppender(StagingRing ring, LogSettings settings, AtomicLongArray appliedPositions) {
    this.ring = ring;
    this.appliedPositions = appliedPositions;
    this.capacity = settings.ringCapacity();
    this.savesInRing = settings.savesInRing(ring);
    this.tailPosition = ring.getTailPosition();
    this.reportedPosition = tailPosition;
    this.releasedPosition = ring.getWrittenPosition();
  }

  long getTailPosition() {
    return tailPosition;
  }

  long getWrittenPosition() {
    return ring.getWrittenPosition();
  }

  /** Returns the end of the records that are as durable as the mode requires. */
  long getSavedPosition() {
    return savesInRing ? tailPosition : ring.getWrittenPosition();
  }

  /** Returns true once, when records stop being saved in the ring because its file is gone. */
  boolean pollRingDeletion() {
    boolean isDeleted = savesInRing && !ring.survivesKill();
    savesInRing &= !isDeleted;
    return isDeleted;
  }

  /** Returns the number of bytes in the ring that the segments do not hold yet. */
  long getBacklogLength() {
    return tailPosition - ring.getWrittenPosition();
  }

  boolean hasRoom(int payloadLength) {
    long endPosition = tailPosition + LogRecord.HEADER_LENGTH + payloadLength;
    if (endPosition - releasedPosition > capacity) {
      releasedPosition = Math.min(reportedPosition, ring.getWrittenPosition());
    }
    return endPosition - releasedPosition <= capacity;
  }

  /** Returns the next record, for the caller to write its payload after {@link #hasRoom}. */
  LogRecord getNextRecord() {
    return ring.getRecord(tailPosition);
  }

  void publishRecord(byte type, PartitionLog partition, int payloadLength) {
    LogRecord record = getNextRecord();
    record.writeHeader(
        tailPosition,
        type,
        partition.partitionId,
        partition.generation,
        partition.appendedIndex,
        payloadLength);
    if (type == LogRecord.ENTRIES
        ? partition.hasCheckpoint
        : type == LogRecord.CHECKPOINT || type == LogRecord.DISCARD) {
      appliedPositions.setRelease(partition.partitionId, tailPosition + record.getLength());
    }
    ring.publishRecord(tailPosition, record.getLength());
    tailPosition += record.getLength();
  }

  /** Passes each record that ends at or before {@code savedPosition} to the handler, once. */
  void reportSavedRecords(long savedPosition, Consumer<LogRecord> handler) {
    while (reportedPosition < savedPosition) {
      LogRecord record = ring.getRecord(reportedPosition);
      reportedPosition += record.getLength();
      handler.accept(record);
    }
  }
}
