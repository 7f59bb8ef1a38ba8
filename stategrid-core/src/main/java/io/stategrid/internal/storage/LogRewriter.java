package io.stategrid.internal.storage;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Starts a new log behind a directory's segments, with one checkpoint of each replica in memory. It
 * blocks, so it is for a start or a close. The old log stays valid until the manifest is replaced.
 */
final class LogRewriter {
  private static final int BUFFER_CAPACITY = 1 << 20;
  private static final int MAX_RING_CAPACITY = 1 << 30;

  private interface FullRingHandler {
    void freeRing() throws IOException;
  }

  private final Disk disk;
  private final LogSettings settings;
  private final Segments segments;
  private final long nodeId;
  private final PartitionLog[] partitions;
  private final BitSet incompletePartitions;
  private final AtomicLongArray appliedPositions;
  private final long startPosition;

  LogRewriter(
      Disk disk,
      LogSettings settings,
      long nodeId,
      PartitionLog[] partitions,
      BitSet incompletePartitions)
      throws IOException {
    this.disk = disk;
    this.settings = settings;
    this.nodeId = nodeId;
    this.partitions = partitions;
    this.incompletePartitions = incompletePartitions;
    segments = new Segments(disk, settings.segmentLength());
    appliedPositions = new AtomicLongArray(partitions.length);
    startPosition = segments.getSegmentEnd(segments.getEndPosition());
  }

  /**
   * Writes and syncs the new log, and returns its manifest.
   *
   * @param progressListener runs after each synced batch
   */
  Manifest writeToSegments(long stagingId, Runnable progressListener) throws IOException {
    StagingRing ring = StagingRing.createPrivate(BUFFER_CAPACITY, startPosition);
    try (SegmentWriter writer =
        new SegmentWriter(disk, segments, settings, () -> null, startPosition)) {
      writeCheckpoints(
          ring,
          () -> {
            writer.writeBatch(ring);
            // One sync of the whole log would show no progress for too long.
            segments.syncRange(ring.getSyncedPosition(), ring.getWrittenPosition());
            ring.setSyncedPosition(ring.getWrittenPosition());
            progressListener.run();
          });
      writer.writeBatch(ring);
    }
    segments.syncRange(startPosition, ring.getTailPosition());
    return createManifest(stagingId, ring.getTailPosition());
  }

  /**
   * Puts the new log into a staging ring of its own, for a disk that has no space for it, and
   * returns its manifest. Recovery writes it, once it has deleted the old log.
   */
  Manifest writeToRing(long stagingId, long liveLength) throws IOException {
    long length = liveLength + liveLength / 8 + 2L * LogRecord.MAX_LENGTH;
    int capacity =
        Math.clamp(2 * Long.highestOneBit(length), settings.ringCapacity(), MAX_RING_CAPACITY);
    try (StagingMemory memory =
        disk.createStagingMemory(stagingId, StagingRing.getMemoryLength(capacity))) {
      StagingRing ring = StagingRing.create(memory, startPosition);
      ring.setDirectory(disk);
      writeCheckpoints(
          ring,
          () -> {
            memory.delete();
            throw new IOException("the replicas exceed ringCapacity=" + capacity);
          });
      return createManifest(stagingId, startPosition).withStaging(true, ring.getTailPosition());
    }
  }

  private void writeCheckpoints(StagingRing ring, FullRingHandler handler) throws IOException {
    LogAppender appender = new LogAppender(ring, nodeId, appliedPositions);
    for (PartitionLog source : partitions) {
      if (source.replica == null) {
        continue;
      }
      PartitionLog partition = new PartitionLog(source.partitionId);
      partition.replica = source.replica;
      partition.appendedIndex = source.replica.getLastIndex();
      while (!partition.hasCheckpoint) {
        if (!appender.hasRoom(SnapshotCursor.MAX_CHUNK_LENGTH)) {
          handler.freeRing();
          appender.reportSavedRecords(appender.getTailPosition(), _ -> {});
        }
        partition.writeCheckpointRecord(appender);
      }
    }
  }

  private Manifest createManifest(long stagingId, long syncedPosition) {
    List<Long> positions =
        IntStream.range(0, partitions.length).mapToObj(appliedPositions::get).toList();
    return new Manifest(
        disk.getBootId(),
        stagingId,
        false,
        false,
        startPosition,
        syncedPosition,
        0,
        startPosition,
        incompletePartitions,
        nodeId,
        positions);
  }
}
