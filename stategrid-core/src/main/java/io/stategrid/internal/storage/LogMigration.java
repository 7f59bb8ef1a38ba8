package io.stategrid.internal.storage;

import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stores the replicas of a legacy log as a closed log of the current format: a snapshot file and a
 * CHECKPOINT record for each. It changes no legacy file, so it can be repeated until the manifest
 * that it returns is saved.
 */
final class LogMigration {
  private static final int GENERATION = 1;

  private final Disk disk;
  private final LogFormat format;
  private final Segments segments;
  private final int blockLength;
  private final UnsafeBuffer block;

  LogMigration(Disk disk, LogSettings settings, LogFormat format) {
    this.disk = disk;
    this.format = format;
    this.segments = new Segments(disk, settings, format);
    this.blockLength = settings.getBlockLength();
    this.block = new UnsafeBuffer(new byte[blockLength + SnapshotEncoder.MAX_STEP_LENGTH]);
  }

  /** Writes and syncs the files, which must not exist, and returns their manifest. */
  Manifest writeLog(StoredLog<?> legacyLog, BitSet damagedPartitions) throws IOException {
    List<? extends StoredReplica> replicas = legacyLog.loader.getLoadedReplicas();
    ByteBuffer log =
        ByteBuffer.allocate(
            replicas.size() * (LogRecord.HEADER_LENGTH + Checkpoint.MAX_PAYLOAD_LENGTH));
    LogRecord record = new LogRecord(log, format);
    List<Long> zeros = Collections.nCopies(legacyLog.loader.getPartitions().length, 0L);
    List<Long> appliedPositions = new ArrayList<>(zeros);
    int position = 0;
    for (StoredReplica replica : replicas) {
      int partitionId = replica.getPartitionId();
      int length =
          Checkpoint.encodePayload(record.moveTo(position), position, 0, writeSnapshot(replica));
      record.writeHeader(
          position, LogRecord.CHECKPOINT, partitionId, GENERATION, replica.getLastIndex(), length);
      position += record.getLength();
      appliedPositions.set(partitionId, (long) position);
    }
    segments.write(0, log);
    segments.syncRange(0, position);
    BitSet incompletePartitions = (BitSet) damagedPartitions.clone();
    incompletePartitions.or(legacyLog.scan.getIncompletePartitions());
    // It names the legacy ring as obsolete, so the recovery that follows deletes that.
    return new Manifest(
        disk.getBootId(),
        legacyLog.manifest.stagingId(),
        false,
        0,
        position,
        0,
        0,
        incompletePartitions,
        format.nodeId(),
        appliedPositions,
        zeros);
  }

  private SnapshotFile writeSnapshot(StoredReplica replica) throws IOException {
    SnapshotEncoder encoder = new SnapshotEncoder(replica, replica.getPartitionId());
    try (DiskFile file = disk.openFile(encoder.getFile().getName())) {
      while (!encoder.isDone()) {
        long fileOffset = encoder.getFileLength();
        int length = 0;
        while (length < blockLength && !encoder.isDone()) {
          length = encoder.encodeChunk(block, length);
        }
        file.write(fileOffset, ByteBuffer.wrap(block.byteArray(), 0, length));
      }
      file.sync();
    }
    return encoder.getFile();
  }
}
