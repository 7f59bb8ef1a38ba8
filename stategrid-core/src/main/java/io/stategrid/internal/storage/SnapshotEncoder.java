package io.stategrid.internal.storage;

import static io.stategrid.internal.storage.SnapshotFile.FIRST_PAYLOAD_LENGTH;
import static io.stategrid.internal.storage.SnapshotFile.FRAME_HEADER_LENGTH;

import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Produces the bytes of one {@link SnapshotFile}, a chunk at a time. */
final class SnapshotEncoder {
  /** The most that one call of {@link #encodeChunk} writes. */
  static final int MAX_STEP_LENGTH =
      3 * FRAME_HEADER_LENGTH + FIRST_PAYLOAD_LENGTH + SnapshotCursor.MAX_CHUNK_LENGTH;

  private final int partitionId;
  private final long id;
  private final long startIndex;
  private final SnapshotCursor cursor;
  private final CRC32C checksum = new CRC32C();
  private long fileLength;
  private boolean isDone;

  /** Opens a snapshot of {@code replica}. */
  SnapshotEncoder(StoredReplica replica, long id) {
    this.partitionId = replica.getPartitionId();
    this.id = id;
    this.startIndex = replica.getLastIndex();
    this.cursor = replica.openSnapshot();
  }

  /** Writes the file's next bytes to {@code target}, which wraps an array; returns their end. */
  int encodeChunk(UnsafeBuffer target, int offset) {
    int end = offset;
    if (fileLength == 0) {
      int payloadOffset = end + FRAME_HEADER_LENGTH;
      target.putInt(payloadOffset, SnapshotFile.FORMAT_VERSION);
      target.putInt(payloadOffset + Integer.BYTES, partitionId);
      target.putLong(payloadOffset + 2 * Integer.BYTES, startIndex);
      end = finishFrame(target, end, FIRST_PAYLOAD_LENGTH);
    }
    int chunkLength = cursor.isDone() ? 0 : cursor.writeChunk(target, end + FRAME_HEADER_LENGTH);
    if (chunkLength > 0) {
      end = finishFrame(target, end, chunkLength);
    }
    isDone = cursor.isDone();
    return isDone ? finishFrame(target, end, 0) : end;
  }

  boolean isDone() {
    return isDone;
  }

  long getStartIndex() {
    return startIndex;
  }

  /** Returns the number of bytes that are encoded so far. */
  long getFileLength() {
    return fileLength;
  }

  /** Returns the file, which has a length once it is encoded whole. */
  SnapshotFile getFile() {
    return new SnapshotFile(partitionId, id, isDone ? fileLength : 0, (int) checksum.getValue());
  }

  private int finishFrame(UnsafeBuffer target, int offset, int payloadLength) {
    target.putInt(offset + Integer.BYTES, payloadLength);
    checksum.update(target.byteArray(), offset + Integer.BYTES, Integer.BYTES + payloadLength);
    target.putInt(offset, (int) checksum.getValue());
    fileLength += FRAME_HEADER_LENGTH + payloadLength;
    return offset + FRAME_HEADER_LENGTH + payloadLength;
  }
}
