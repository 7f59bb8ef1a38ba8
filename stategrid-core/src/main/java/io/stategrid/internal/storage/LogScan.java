package io.stategrid.internal.storage;

import io.stategrid.GridException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The first pass of recovery: verifies the log, and finds its gaps and each partition's newest
 * whole checkpoint. A gap is a range without a valid record inside the part of the log that is
 * known to have been written.
 */
final class LogScan {
  /** A whole checkpoint: its chunks are in [position, endPosition), its entries end at index. */
  record Checkpoint(long position, long endPosition, int generation, long index) {}

  private final long startPosition;
  private final @Nullable Checkpoint[] checkpoints;

  /** For each partition, the end of its checkpoint or of the record that left it without one. */
  private final long[] basePositions;

  /** For each partition, the positions of its chunks since its last CHECKPOINT record. */
  private final LongArrayList[] chunkPositions;

  private final NavigableMap<Long, Long> gapEndsByStart = new TreeMap<>();
  private final BitSet partitionsWithLostCheckpoint = new BitSet();
  private final BitSet incompletePartitions;
  private final List<Long> expectedPositions;

  /** The partitions that have a record which ends at the manifest's applied position. */
  private final BitSet confirmedPartitions = new BitSet();

  private final long stagingId;
  private boolean hasRingDeletion;
  private @Nullable Retention syncedRetention;
  private final long endPosition;
  private int maxGeneration;

  /**
   * Reads the log to its first defect at or after {@code writtenPosition}.
   *
   * @param writtenPosition a record boundary up to which the log is known to have been written
   * @param ringPosition the position from which the log is only in the ring
   */
  LogScan(
      LogReader reader,
      Manifest manifest,
      long writtenPosition,
      long ringPosition,
      int partitionCount)
      throws IOException {
    expectedPositions = manifest.appliedPositions();
    stagingId = manifest.stagingId();
    startPosition = manifest.startPosition();
    checkpoints = new Checkpoint[partitionCount];
    basePositions = new long[partitionCount];
    chunkPositions = new LongArrayList[partitionCount];
    Arrays.setAll(chunkPositions, _ -> new LongArrayList());
    incompletePartitions = (BitSet) manifest.incompletePartitions().clone();
    reader.seek(startPosition);
    while (true) {
      long position = reader.getEndPosition();
      if (syncedRetention == null && position >= ringPosition) {
        syncedRetention = createRetention(position);
      }
      LogRecord record = reader.readRecord();
      if (record != null) {
        addRecord(record, position, manifest.damagePosition());
      } else if (position < writtenPosition) {
        reader.skipDefect(writtenPosition);
        gapEndsByStart.put(position, reader.getEndPosition());
      } else {
        break;
      }
    }
    endPosition = reader.getEndPosition();
  }

  @Nullable Checkpoint getCheckpoint(int partitionId) {
    return checkpoints[partitionId];
  }

  /** Returns the end of a partition's last CHECKPOINT or DISCARD record that takes effect, or 0. */
  long getBasePosition(int partitionId) {
    return basePositions[partitionId];
  }

  /** Returns the partitions whose newest checkpoint has lost a chunk to a gap. */
  BitSet getPartitionsWithLostCheckpoint() {
    return partitionsWithLostCheckpoint;
  }

  /** Returns the manifest's incomplete partitions without those that were marked complete since. */
  BitSet getIncompletePartitions() {
    return incompletePartitions;
  }

  /** Returns what the log needs if the ring's part is never written; null if it has no ring. */
  @Nullable Retention getSyncedRetention() {
    return syncedRetention;
  }

  /** Returns whether a record of the partition ends at the manifest's applied position. */
  boolean hasExpectedRecord(int partitionId) {
    return confirmedPartitions.get(partitionId);
  }

  /**
   * Returns whether the log has a {@link LogRecord#RING_DELETED} record for the manifest's ring.
   */
  boolean hasRingDeletion() {
    return hasRingDeletion;
  }

  /** Returns the position at which the log continues. */
  long getEndPosition() {
    return endPosition;
  }

  int getMaxGeneration() {
    return maxGeneration;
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

  private Retention createRetention(long position) {
    long retainedPosition = position;
    for (Checkpoint checkpoint : checkpoints) {
      if (checkpoint != null) {
        retainedPosition = Math.min(retainedPosition, checkpoint.position());
      }
    }
    return new Retention(retainedPosition, 0, (BitSet) incompletePartitions.clone());
  }

  private void addRecord(LogRecord record, long position, long damagePosition) {
    int partitionId = record.getPartitionId();
    if (partitionId >= checkpoints.length) {
      throw new GridException(
          "its log holds partitionId=%d, but this member has partitionCount=%d"
              .formatted(partitionId, checkpoints.length));
    }
    maxGeneration = Math.max(maxGeneration, record.getGeneration());
    long recordEnd = position + record.getLength();
    if (partitionId < expectedPositions.size() && expectedPositions.get(partitionId) == recordEnd) {
      confirmedPartitions.set(partitionId);
    }
    if (record.getType() == LogRecord.RING_DELETED) {
      hasRingDeletion |= record.getIndex() == stagingId;
    } else if (record.getType() == LogRecord.CHUNK) {
      chunkPositions[partitionId].addLong(position);
    } else if (record.getType() == LogRecord.CHECKPOINT) {
      addCheckpoint(record, recordEnd);
    } else if (record.getType() == LogRecord.DISCARD) {
      setBase(partitionId, null, recordEnd);
    } else if (record.getType() == LogRecord.COMPLETE && position >= damagePosition) {
      incompletePartitions.clear(partitionId);
    }
  }

  private void addCheckpoint(LogRecord record, long recordEnd) {
    int partitionId = record.getPartitionId();
    long position = record.getBuffer().getLong(record.getPayloadOffset());
    if (position < startPosition) {
      setBase(partitionId, null, recordEnd);
    } else if (getLastGapEnd() <= position || hasAllChunks(record, position)) {
      setBase(
          partitionId,
          new Checkpoint(position, recordEnd, record.getGeneration(), record.getIndex()),
          recordEnd);
    } else {
      partitionsWithLostCheckpoint.set(partitionId);
    }
    chunkPositions[partitionId].clear();
  }

  private boolean hasAllChunks(LogRecord checkpoint, long position) {
    return checkpoint.getPayloadLength() >= LogRecord.CHECKPOINT_PAYLOAD_LENGTH
        && checkpoint.getBuffer().getInt(checkpoint.getPayloadOffset() + Long.BYTES)
            == chunkPositions[checkpoint.getPartitionId()]
                .longStream()
                .filter(chunkPosition -> chunkPosition >= position)
                .count();
  }

  private void setBase(int partitionId, @Nullable Checkpoint checkpoint, long recordEnd) {
    checkpoints[partitionId] = checkpoint;
    basePositions[partitionId] = recordEnd;
    partitionsWithLostCheckpoint.clear(partitionId);
  }
}
