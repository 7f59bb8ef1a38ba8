package io.stategrid.internal.storage;

import io.stategrid.GridException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The first pass of recovery: verifies the log, and finds its gaps and each partition's
 * checkpoints. A gap is a range without a valid record inside the part of the log that is known to
 * have been written.
 */
final class LogScan {
  private static final class PartitionScan {
    /** The checkpoints that are neither obsolete nor discarded, oldest first. */
    final List<Checkpoint> checkpoints = new ArrayList<>();

    /** The positions of the chunks since the last CHECKPOINT record. */
    final List<Long> chunkPositions = new ArrayList<>();

    /** The end of the last record that left the partition without a checkpoint. */
    long removalPosition;
  }

  private final Manifest manifest;
  private final List<PartitionScan> partitions = new ArrayList<>();
  private final NavigableMap<Long, Long> gapEndsByStart = new TreeMap<>();
  private final BitSet partitionsWithLostCheckpoint = new BitSet();
  private final BitSet incompletePartitions;
  private final long endPosition;
  private int maxGeneration;
  private long maxSnapshotId;

  /**
   * Reads the log to its first defect at or after {@code writtenPosition}.
   *
   * @param writtenPosition a record boundary up to which the log is known to have been written
   */
  LogScan(LogReader reader, Manifest manifest, long writtenPosition, int partitionCount)
      throws IOException {
    this.manifest = manifest;
    while (partitions.size() < partitionCount) {
      partitions.add(new PartitionScan());
    }
    incompletePartitions = (BitSet) manifest.incompletePartitions().clone();
    reader.seek(manifest.startPosition());
    while (true) {
      long position = reader.getEndPosition();
      LogRecord record = reader.readRecord();
      if (record != null) {
        addRecord(record, position);
      } else if (position < writtenPosition) {
        reader.skipDefect(writtenPosition);
        gapEndsByStart.put(position, reader.getEndPosition());
      } else {
        break;
      }
    }
    endPosition = reader.getEndPosition();
  }

  /** Returns the checkpoints from which a partition may be loaded, newest first. */
  List<Checkpoint> getCheckpoints(int partitionId) {
    return partitions.get(partitionId).checkpoints.reversed();
  }

  /** Returns the end of the last record that left a partition without a checkpoint, or 0. */
  long getRemovalPosition(int partitionId) {
    return partitions.get(partitionId).removalPosition;
  }

  /** Returns the partitions whose newest checkpoint has lost a chunk to a gap. */
  BitSet getPartitionsWithLostCheckpoint() {
    return partitionsWithLostCheckpoint;
  }

  /** Returns the manifest's incomplete partitions without those that were marked complete since. */
  BitSet getIncompletePartitions() {
    return incompletePartitions;
  }

  /** Returns the position at which the log continues. */
  long getEndPosition() {
    return endPosition;
  }

  int getMaxGeneration() {
    return maxGeneration;
  }

  long getMaxSnapshotId() {
    return maxSnapshotId;
  }

  boolean hasGaps() {
    return !gapEndsByStart.isEmpty();
  }

  /** Returns the start of the first gap, which must exist. */
  long getFirstGapPosition() {
    return gapEndsByStart.firstKey();
  }

  /** Returns the end of the last gap so far, or 0. */
  long getLastGapEnd() {
    return hasGaps() ? gapEndsByStart.lastEntry().getValue() : 0;
  }

  /** Returns the end of the gap that contains {@code position}, or that position if none does. */
  long getGapEnd(long position) {
    Map.Entry<Long, Long> gap = gapEndsByStart.floorEntry(position);
    return gap == null ? position : Math.max(position, gap.getValue());
  }

  private void addRecord(LogRecord record, long position) {
    int partitionId = record.getPartitionId();
    if (partitionId >= partitions.size()) {
      throw new GridException(
          "its log holds partitionId=%d, but this member has partitionCount=%d"
              .formatted(partitionId, partitions.size()));
    }
    maxGeneration = Math.max(maxGeneration, record.getGeneration());
    long recordEnd = position + record.getLength();
    if (record.getType() == LogRecord.CHUNK) {
      partitions.get(partitionId).chunkPositions.add(position);
    } else if (record.getType() == LogRecord.CHECKPOINT) {
      addCheckpoint(record, recordEnd);
    } else if (record.getType() == LogRecord.DISCARD) {
      removeCheckpoints(partitionId, recordEnd);
    } else if (record.getType() == LogRecord.COMPLETE && position >= manifest.damagePosition()) {
      incompletePartitions.clear(partitionId);
    }
  }

  private void addCheckpoint(LogRecord record, long recordEnd) {
    int partitionId = record.getPartitionId();
    PartitionScan partition = partitions.get(partitionId);
    Checkpoint checkpoint = Checkpoint.decode(record, recordEnd, partition.chunkPositions);
    partition.chunkPositions.clear();
    if (checkpoint.file() != null) {
      maxSnapshotId = Math.max(maxSnapshotId, checkpoint.file().id());
    }
    if (checkpoint.position() < manifest.getBasePosition(partitionId)) {
      removeCheckpoints(partitionId, recordEnd);
    } else if (getLastGapEnd() <= checkpoint.position()
        || Checkpoint.getChunkCount(record) == checkpoint.chunkPositions().size()) {
      partition.checkpoints.add(checkpoint);
      partitionsWithLostCheckpoint.clear(partitionId);
    } else {
      partitionsWithLostCheckpoint.set(partitionId);
    }
  }

  private void removeCheckpoints(int partitionId, long recordEnd) {
    partitions.get(partitionId).checkpoints.clear();
    partitions.get(partitionId).removalPosition = recordEnd;
    partitionsWithLostCheckpoint.clear(partitionId);
  }
}
