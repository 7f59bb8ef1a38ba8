package io.stategrid.internal.storage;

import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A whole snapshot and the log position from which it is continued. Its CHECKPOINT record is the
 * one step that makes it replace the partition's earlier content. The record's payload:
 *
 * <pre>
 * position i64 | number of CHUNK records i32 | with a file: id i64 | length i64 | checksum i32
 * </pre>
 *
 * The first release wrote only the position.
 *
 * @param position the position from which entries are replayed over the snapshot
 * @param endPosition the end of the CHECKPOINT record
 * @param index the last index of the entries before that record
 * @param file the snapshot, or null if it is in CHUNK records
 * @param chunkPositions the positions of those records
 */
record Checkpoint(
    long position,
    long endPosition,
    int generation,
    long index,
    @Nullable SnapshotFile file,
    List<Long> chunkPositions) {
  private static final int CHUNK_COUNT_OFFSET = 8;
  private static final int FILE_ID_OFFSET = 12;
  private static final int FILE_LENGTH_OFFSET = 20;
  private static final int FILE_CHECKSUM_OFFSET = 28;
  static final int MAX_PAYLOAD_LENGTH = 32;

  /** Decodes {@code record}; {@code chunkPositions} are the partition's since its previous one. */
  static Checkpoint decode(LogRecord record, long endPosition, List<Long> chunkPositions) {
    int offset = record.getPayloadOffset();
    long position = record.getBuffer().getLong(offset);
    SnapshotFile file = null;
    if (record.getPayloadLength() >= MAX_PAYLOAD_LENGTH) {
      file =
          new SnapshotFile(
              record.getPartitionId(),
              record.getBuffer().getLong(offset + FILE_ID_OFFSET),
              record.getBuffer().getLong(offset + FILE_LENGTH_OFFSET),
              record.getBuffer().getInt(offset + FILE_CHECKSUM_OFFSET));
    }
    return new Checkpoint(
        position,
        endPosition,
        record.getGeneration(),
        record.getIndex(),
        file,
        chunkPositions.stream().filter(chunkPosition -> chunkPosition >= position).toList());
  }

  /** Returns the number of CHUNK records that {@code record} expects, or -1 if it does not say. */
  static int getChunkCount(LogRecord record) {
    return record.getPayloadLength() < FILE_ID_OFFSET
        ? -1
        : record.getBuffer().getInt(record.getPayloadOffset() + CHUNK_COUNT_OFFSET);
  }

  /** Writes the payload of {@code record}, and returns its length. */
  static int encodePayload(
      LogRecord record, long position, int chunkCount, @Nullable SnapshotFile file) {
    MutableDirectBuffer buffer = record.getBuffer();
    int offset = record.getPayloadOffset();
    buffer.putLong(offset, position);
    buffer.putInt(offset + CHUNK_COUNT_OFFSET, chunkCount);
    if (file == null) {
      return FILE_ID_OFFSET;
    }
    buffer.putLong(offset + FILE_ID_OFFSET, file.id());
    buffer.putLong(offset + FILE_LENGTH_OFFSET, file.length());
    buffer.putInt(offset + FILE_CHECKSUM_OFFSET, file.checksum());
    return MAX_PAYLOAD_LENGTH;
  }
}
