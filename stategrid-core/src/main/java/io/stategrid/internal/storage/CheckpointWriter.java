package io.stategrid.internal.storage;

import static io.stategrid.internal.storage.SnapshotFile.FIRST_PAYLOAD_LENGTH;
import static io.stategrid.internal.storage.SnapshotFile.FRAME_HEADER_LENGTH;

import io.stategrid.internal.storage.SnapshotWriter.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The agent thread's part of a checkpoint: encodes the snapshot into blocks for the {@link
 * SnapshotWriter}, and logs the CHECKPOINT record once the file is written.
 *
 * <p>Two cases need no new file. A snapshot that is shorter than a disk page goes into the log, so
 * a new cluster does not wait for a file per partition. An unchanged replica keeps its file.
 */
final class CheckpointWriter {
  private record PendingFile(PartitionLog partition, OpenSnapshot snapshot) {}

  private final LogPipeline pipeline;
  private final LogSettings settings;
  private final Runnable completionHandler;
  private final Queue<PendingFile> pendingFiles = new ArrayDeque<>();

  // The block that is being filled.
  private @Nullable UnsafeBuffer buffer;
  private @Nullable OpenSnapshot blockSnapshot;
  private int blockLength;

  private long nextSnapshotId;
  private long completedCount;

  CheckpointWriter(
      LogPipeline pipeline, LogSettings settings, long nextSnapshotId, Runnable completionHandler) {
    this.pipeline = pipeline;
    this.settings = settings;
    this.nextSnapshotId = nextSnapshotId;
    this.completionHandler = completionHandler;
  }

  long getNextSnapshotId() {
    return nextSnapshotId;
  }

  long getCompletedCount() {
    return completedCount;
  }

  /** Logs the checkpoints whose files are written. */
  void pollWrittenFiles(LogAppender appender) {
    for (PendingFile pending; (pending = pendingFiles.peek()) != null; pendingFiles.remove()) {
      OpenSnapshot snapshot = pending.snapshot();
      if (snapshot.isCancelled) {
        continue;
      }
      if (!snapshot.isWritten || !appender.hasRoom(Checkpoint.MAX_PAYLOAD_LENGTH)) {
        return;
      }
      SnapshotFile file = snapshot.encoder.getFile();
      if (!snapshot.isSyncedByWriter) {
        pipeline.requestFileSync(file, appender.getTailPosition());
      }
      completeSnapshot(appender, pending.partition(), snapshot, file, List.of());
    }
  }

  /**
   * Encodes the partition's next chunk. The ring must have room for a chunk.
   *
   * @return the number of bytes, or -1 if all buffers are waiting for the disk
   */
  int writeChunk(LogAppender appender, PartitionLog partition) {
    SnapshotFile unchangedFile = findUnchangedFile(partition);
    if (unchangedFile != null) {
      logCheckpoint(appender, partition, appender.getTailPosition(), unchangedFile, List.of());
      return 0;
    }
    if (blockSnapshot != null && !blockSnapshot.equals(partition.openSnapshot)) {
      submitBlock(blockSnapshot);
    }
    UnsafeBuffer target = buffer != null ? buffer : pipeline.pollSnapshotBuffer();
    if (target == null) {
      return -1;
    }
    buffer = target;
    OpenSnapshot snapshot = getOrOpenSnapshot(appender, partition);
    blockSnapshot = snapshot;
    int startOffset = blockLength;
    int endOffset = snapshot.encoder.encodeChunk(target, startOffset);
    blockLength = endOffset;
    if (!snapshot.encoder.isDone()) {
      if (blockLength >= settings.getBlockLength()) {
        submitBlock(snapshot);
      }
    } else if (blockLength == snapshot.encoder.getFileLength()
        && blockLength <= settings.getMaxLoggedSnapshotLength()) {
      completeSnapshot(appender, partition, snapshot, null, logChunks(appender, partition, target));
    } else {
      submitBlock(snapshot);
      pendingFiles.add(new PendingFile(partition, snapshot));
    }
    return endOffset - startOffset;
  }

  private @Nullable SnapshotFile findUnchangedFile(PartitionLog partition) {
    Checkpoint checkpoint = partition.checkpoint;
    if (checkpoint == null
        || !partition.hasCheckpoint
        || partition.openSnapshot != null
        || partition.snapshotIndex != partition.appendedIndex) {
      return null;
    }
    partition.isSnapshotSynced |= pipeline.isSyncedIntact(checkpoint);
    return partition.isSnapshotSynced ? checkpoint.file() : null;
  }

  private OpenSnapshot getOrOpenSnapshot(LogAppender appender, PartitionLog partition) {
    if (partition.openSnapshot == null) {
      partition.openSnapshot =
          new OpenSnapshot(
              new SnapshotEncoder(Objects.requireNonNull(partition.replica), nextSnapshotId++),
              appender.getTailPosition(),
              !pipeline.hasUnsyncedEnd());
    }
    return partition.openSnapshot;
  }

  private void submitBlock(OpenSnapshot snapshot) {
    pipeline.submitSnapshotBlock(
        new Block(
            snapshot,
            snapshot.encoder.getFileLength() - blockLength,
            Objects.requireNonNull(buffer),
            blockLength,
            snapshot.encoder.isDone()));
    buffer = null;
    clearBlock();
  }

  private void clearBlock() {
    blockSnapshot = null;
    blockLength = 0;
  }

  /** Logs the chunks of the whole file in {@code source}, and returns their positions. */
  private List<Long> logChunks(LogAppender appender, PartitionLog partition, UnsafeBuffer source) {
    List<Long> positions = new ArrayList<>();
    int offset = FRAME_HEADER_LENGTH + FIRST_PAYLOAD_LENGTH;
    for (int length; (length = source.getInt(offset + Integer.BYTES)) > 0; offset += length) {
      offset += FRAME_HEADER_LENGTH;
      positions.add(appender.getTailPosition());
      LogRecord record = appender.getNextRecord();
      record.getBuffer().putBytes(record.getPayloadOffset(), source, offset, length);
      appender.publishRecord(LogRecord.CHUNK, partition, length);
    }
    clearBlock();
    return positions;
  }

  private void completeSnapshot(
      LogAppender appender,
      PartitionLog partition,
      OpenSnapshot snapshot,
      @Nullable SnapshotFile file,
      List<Long> chunkPositions) {
    partition.snapshotIndex = snapshot.encoder.getStartIndex();
    partition.isSnapshotSynced = snapshot.isSyncedByWriter;
    partition.snapshotLength = snapshot.encoder.getFileLength();
    logCheckpoint(appender, partition, snapshot.position, file, chunkPositions);
  }

  private void logCheckpoint(
      LogAppender appender,
      PartitionLog partition,
      long position,
      @Nullable SnapshotFile file,
      List<Long> chunkPositions) {
    int length =
        Checkpoint.encodePayload(appender.getNextRecord(), position, chunkPositions.size(), file);
    appender.publishRecord(LogRecord.CHECKPOINT, partition, length);
    partition.setCheckpoint(
        new Checkpoint(
            position,
            appender.getTailPosition(),
            partition.generation,
            partition.appendedIndex,
            file,
            chunkPositions));
    completedCount++;
    completionHandler.run();
  }
}
