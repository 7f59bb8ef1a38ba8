package io.stategrid.internal.storage;

import io.stategrid.GridException;
import io.stategrid.internal.logging.MemberLogger;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds replicas from a scanned log: first each one's newest intact snapshot, then all entries
 * in one pass. A replica ends before the first of its entries that a gap has taken.
 */
final class ReplicaLoader<S extends StoredReplica> {
  private static final System.Logger LOGGER = MemberLogger.of(ReplicaLoader.class);

  private final LogReader reader;
  private final SnapshotReader snapshotReader;
  private final LogScan scan;
  private final PartitionLog[] partitions;
  private final BitSet failedPartitions = new BitSet();
  private final BitSet truncatedPartitions = new BitSet();
  private final List<String> invalidFileNames = new ArrayList<>();
  private final BitSet partitionsWithInvalidFile = new BitSet();
  private final long[] appliedPositions;
  private final MutableDirectBuffer convertedEntries = new ExpandableArrayBuffer();
  private final List<S> replicas = new ArrayList<>();

  ReplicaLoader(LogReader reader, SnapshotReader snapshotReader, LogScan scan, int partitionCount) {
    this.reader = reader;
    this.snapshotReader = snapshotReader;
    this.scan = scan;
    this.partitions = new PartitionLog[partitionCount];
    Arrays.setAll(partitions, id -> new PartitionLog(id, scan.getEndPosition()));
    this.appliedPositions = new long[partitionCount];
    Arrays.setAll(appliedPositions, scan::getRemovalPosition);
  }

  /**
   * Attaches each consistent replica to its partition. A replica that rejects its records is closed
   * and counts as damaged, unless it throws a {@link GridException}, which refuses the directory.
   */
  void loadReplicas(IntFunction<S> emptyReplicaFactory) throws IOException {
    long startPosition = scan.getEndPosition();
    for (PartitionLog partition : partitions) {
      Checkpoint checkpoint = selectCheckpoint(partition.partitionId);
      if (checkpoint != null) {
        S replica = emptyReplicaFactory.apply(partition.partitionId);
        replicas.add(replica);
        partition.replica = replica;
        partition.generation = checkpoint.generation();
        partition.setCheckpoint(checkpoint);
        appliedPositions[partition.partitionId] = checkpoint.endPosition();
        startPosition = Math.min(startPosition, checkpoint.position());
        try {
          loadSnapshot(checkpoint, partition, replica);
        } catch (RuntimeException e) {
          dropReplica(replica, e);
        }
      }
    }
    replayRecords(startPosition);
    for (S replica : getLoadedReplicas()) {
      PartitionLog partition = partitions[replica.getPartitionId()];
      partition.appendedIndex = replica.getLastIndex();
      partition.recoveredIndex = replica.getLastIndex();
      if (!replica.isConsistent()) {
        dropReplica(replica, null);
      } else if (replica.getLastIndex() < Objects.requireNonNull(partition.checkpoint).index()) {
        truncatedPartitions.set(partition.partitionId);
      }
    }
  }

  PartitionLog[] getPartitions() {
    return partitions;
  }

  List<S> getLoadedReplicas() {
    return replicas.stream().filter(r -> !failedPartitions.get(r.getPartitionId())).toList();
  }

  /** Returns whether a snapshot file is invalid, or a replica has rejected its records. */
  boolean hasFailures() {
    return !failedPartitions.isEmpty() || !invalidFileNames.isEmpty();
  }

  /** Returns the snapshot files that the log names, and that are missing or corrupt. */
  List<String> getInvalidFileNames() {
    return invalidFileNames;
  }

  /** Returns the partitions whose log goes on beyond what was loaded of them. */
  BitSet getDamagedPartitions() {
    BitSet damaged = (BitSet) failedPartitions.clone();
    damaged.or(truncatedPartitions);
    damaged.or(partitionsWithInvalidFile);
    damaged.or(scan.getPartitionsWithLostCheckpoint());
    return damaged;
  }

  /** Returns, for each partition, the end of its last record that was applied. */
  List<Long> getAppliedPositions() {
    return Arrays.stream(appliedPositions).boxed().toList();
  }

  /** A file is verified before it is loaded, so that an earlier checkpoint can stand in for it. */
  private @Nullable Checkpoint selectCheckpoint(int partitionId) throws IOException {
    for (Checkpoint checkpoint : scan.getCheckpoints(partitionId)) {
      SnapshotFile file = checkpoint.file();
      if (file == null || snapshotReader.readChunks(file, (_, _, _) -> {})) {
        return checkpoint;
      }
      invalidFileNames.add(file.getName());
      partitionsWithInvalidFile.set(partitionId);
    }
    return null;
  }

  private void loadSnapshot(Checkpoint checkpoint, PartitionLog partition, StoredReplica replica)
      throws IOException {
    SnapshotFile file = checkpoint.file();
    if (file != null) {
      if (!snapshotReader.readChunks(file, replica::loadSnapshotChunk)) {
        throw new IOException("file " + file.getName() + " changed");
      }
      partition.snapshotLength = file.length();
      partition.isSnapshotSynced = true; // The start syncs it.
    }
    for (long position : checkpoint.chunkPositions()) {
      reader.seek(position);
      LogRecord record = reader.readRecord();
      if (record == null) {
        throw createChangedLogError(position);
      }
      if (record.getGeneration() == checkpoint.generation()) {
        replica.loadSnapshotChunk(
            record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength());
        partition.snapshotLength += record.getPayloadLength();
      }
    }
    partition.snapshotIndex = replica.getLastIndex();
  }

  private void replayRecords(long startPosition) throws IOException {
    reader.seek(startPosition);
    while (reader.getEndPosition() < scan.getEndPosition()) {
      LogRecord record = reader.readRecord();
      if (record == null) {
        long gapEnd = scan.getGapEnd(reader.getEndPosition());
        if (gapEnd == reader.getEndPosition()) {
          throw createChangedLogError(gapEnd);
        }
        reader.seek(gapEnd);
        continue;
      }
      PartitionLog partition = partitions[record.getPartitionId()];
      StoredReplica replica = partition.replica;
      if (replica != null
          && record.getType() == LogRecord.ENTRIES
          && record.getGeneration() == partition.generation
          && reader.getRecordPosition() >= partition.basePosition) {
        try {
          replayEntries(record, replica);
        } catch (RuntimeException e) {
          dropReplica(replica, e);
        }
      }
    }
  }

  private void replayEntries(LogRecord record, StoredReplica replica) {
    int partitionId = replica.getPartitionId();
    DirectBuffer buffer = record.getBuffer();
    int offset = record.getPayloadOffset();
    int length = record.getPayloadLength();
    if (record.getFormatVersion() == LogFormat.LEGACY.version()) {
      buffer = convertedEntries;
      offset = 0;
      length = LegacyEntries.convertEntries(record, convertedEntries);
    }
    if (scan.hasGaps()
        && (truncatedPartitions.get(partitionId)
            || replica.getLastIndex() + replica.countEntries(buffer, offset, length)
                != record.getIndex())) {
      truncatedPartitions.set(partitionId);
      return;
    }
    replica.applyEntries(buffer, offset, length);
    if (replica.getLastIndex() != record.getIndex()) {
      throw new IllegalStateException(
          "lastIndex=%d, expected %d".formatted(replica.getLastIndex(), record.getIndex()));
    }
    appliedPositions[partitionId] =
        Math.max(appliedPositions[partitionId], reader.getEndPosition());
  }

  private void dropReplica(StoredReplica replica, @Nullable RuntimeException cause) {
    if (cause instanceof GridException refusal) {
      throw refusal;
    }
    int partitionId = replica.getPartitionId();
    LOGGER.log(Level.ERROR, "the replica of partitionId=" + partitionId + " is invalid", cause);
    failedPartitions.set(partitionId);
    partitions[partitionId] = new PartitionLog(partitionId, scan.getEndPosition());
    replica.close();
  }

  private static IOException createChangedLogError(long position) {
    return new IOException("the log changed at position=" + position);
  }
}
