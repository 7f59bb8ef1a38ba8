package io.stategrid.internal.storage;

import io.stategrid.GridException;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.storage.LogScan.Checkpoint;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds replicas from a scanned log, in two sequential passes: all chunks, then all entries. The
 * log interleaves them, but a replica needs its whole snapshot before its first entry. A replica
 * ends before the first of its entries that a gap has taken.
 */
final class ReplicaLoader<S extends StoredReplica> {
  private static final System.Logger LOGGER = MemberLogger.of(ReplicaLoader.class);

  private final LogReader reader;
  private final LogScan scan;
  private final PartitionLog[] partitions;
  private final BitSet failedPartitions = new BitSet();
  private final BitSet truncatedPartitions = new BitSet();
  private final long[] appliedPositions;
  private final List<S> replicas = new ArrayList<>();

  ReplicaLoader(LogReader reader, LogScan scan, PartitionLog[] partitions) {
    this.reader = reader;
    this.scan = scan;
    this.partitions = partitions;
    this.appliedPositions = new long[partitions.length];
    Arrays.setAll(appliedPositions, scan::getBasePosition);
  }

  /**
   * Attaches each consistent replica to its partition. A replica that rejects its records is closed
   * and reported by {@link #getFailedPartitions}, unless it throws a {@link GridException}, which
   * refuses the whole directory.
   */
  void loadReplicas(IntFunction<S> emptyReplicaFactory) throws IOException {
    long startPosition = scan.getEndPosition();
    for (PartitionLog partition : partitions) {
      Checkpoint checkpoint = scan.getCheckpoint(partition.partitionId);
      if (checkpoint != null) {
        S replica = emptyReplicaFactory.apply(partition.partitionId);
        replicas.add(replica);
        partition.replica = replica;
        partition.generation = checkpoint.generation();
        partition.hasCheckpoint = true;
        partition.checkpointPosition = checkpoint.position();
        partition.checkpointEndPosition = checkpoint.endPosition();
        startPosition = Math.min(startPosition, checkpoint.position());
      }
    }
    replayRecords(LogRecord.CHUNK, startPosition);
    replayRecords(LogRecord.ENTRIES, startPosition);
    truncatedPartitions.or(scan.getPartitionsWithLostCheckpoint());
    for (S replica : replicas) {
      PartitionLog partition = partitions[replica.getPartitionId()];
      if (partition.replica == null) {
        continue;
      }
      partition.appendedIndex = replica.getLastIndex();
      partition.recoveredIndex = replica.getLastIndex();
      if (!replica.isConsistent()) {
        dropReplica(replica, null);
      } else if (replica.getLastIndex()
          < Objects.requireNonNull(scan.getCheckpoint(partition.partitionId)).index()) {
        truncatedPartitions.set(partition.partitionId);
      }
    }
  }

  List<S> getLoadedReplicas() {
    return replicas.stream().filter(r -> !failedPartitions.get(r.getPartitionId())).toList();
  }

  BitSet getFailedPartitions() {
    return failedPartitions;
  }

  /** Returns the partitions whose log goes on beyond their loaded replica. */
  BitSet getTruncatedPartitions() {
    return truncatedPartitions;
  }

  /** Returns, for each partition, the end of its last record that was applied. */
  List<Long> getAppliedPositions() {
    return Arrays.stream(appliedPositions).boxed().toList();
  }

  private void replayRecords(byte type, long startPosition) throws IOException {
    reader.seek(startPosition);
    while (reader.getEndPosition() < scan.getEndPosition()) {
      LogRecord record = reader.readRecord();
      if (record == null) {
        long gapEnd = scan.getGapEnd(reader.getEndPosition());
        if (gapEnd == reader.getEndPosition()) {
          throw new IOException("the log changed at position=" + gapEnd);
        }
        reader.seek(gapEnd);
        continue;
      }
      PartitionLog partition = partitions[record.getPartitionId()];
      StoredReplica replica = partition.replica;
      if (replica != null
          && record.getType() == type
          && record.getGeneration() == partition.generation
          && reader.getRecordPosition() >= partition.checkpointPosition) {
        try {
          replayRecord(record, partition, replica);
        } catch (GridException e) {
          throw e;
        } catch (RuntimeException e) {
          dropReplica(replica, e);
        }
      }
    }
  }

  private void replayRecord(LogRecord record, PartitionLog partition, StoredReplica replica) {
    int length = record.getPayloadLength();
    if (record.getType() == LogRecord.ENTRIES) {
      replayEntries(record, replica);
    } else if (reader.getRecordPosition() < partition.checkpointEndPosition) {
      replica.loadSnapshotChunk(record.getBuffer(), record.getPayloadOffset(), length);
      partition.checkpointLength += length;
    }
  }

  private void replayEntries(LogRecord record, StoredReplica replica) {
    int partitionId = replica.getPartitionId();
    int offset = record.getPayloadOffset();
    int length = record.getPayloadLength();
    if (scan.hasGaps()
        && (truncatedPartitions.get(partitionId)
            || replica.getLastIndex() + replica.countEntries(record.getBuffer(), offset, length)
                != record.getIndex())) {
      truncatedPartitions.set(partitionId);
      return;
    }
    replica.applyEntries(record.getBuffer(), offset, length);
    if (replica.getLastIndex() != record.getIndex()) {
      throw new IllegalStateException(
          "lastIndex=%d, expected %d".formatted(replica.getLastIndex(), record.getIndex()));
    }
    appliedPositions[partitionId] =
        Math.max(appliedPositions[partitionId], reader.getEndPosition());
  }

  private void dropReplica(StoredReplica replica, @Nullable RuntimeException cause) {
    int partitionId = replica.getPartitionId();
    LOGGER.log(Level.ERROR, "the replica of partitionId=" + partitionId + " is invalid", cause);
    failedPartitions.set(partitionId);
    partitions[partitionId] = new PartitionLog(partitionId);
    replica.close();
  }
}
