package io.stategrid.internal.storage;

import static io.stategrid.internal.storage.SnapshotFile.FRAME_HEADER_LENGTH;

import io.stategrid.GridException;
import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Verifies {@link SnapshotFile}s and passes on their chunks. */
final class SnapshotReader {
  private static final int MAX_FRAME_LENGTH = FRAME_HEADER_LENGTH + SnapshotCursor.MAX_CHUNK_LENGTH;

  /** Receives a chunk, which is valid during the call. */
  interface ChunkHandler {
    void onChunk(DirectBuffer buffer, int offset, int length);
  }

  private final Disk disk;
  private final ByteBuffer window = ByteBuffer.allocate(2 * MAX_FRAME_LENGTH);
  private final UnsafeBuffer buffer = new UnsafeBuffer(window);

  SnapshotReader(Disk disk) {
    this.disk = disk;
  }

  /**
   * Passes on the chunks before the first defect, and returns whether the file is {@code expected}.
   *
   * @throws GridException if it has an unknown format version
   */
  boolean readChunks(SnapshotFile expected, ChunkHandler handler) throws IOException {
    if (disk.getFileLength(expected.getName()) < 0) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    window.clear().limit(0);
    try (DiskFile file = disk.openFile(expected.getName())) {
      for (long fileOffset = 0; ; ) {
        if (window.remaining() < MAX_FRAME_LENGTH) {
          window.compact();
          file.read(fileOffset + window.position(), window);
          window.flip();
        }
        int payloadOffset = window.position() + FRAME_HEADER_LENGTH;
        int length = verifyFrame(checksum);
        if (length <= 0) {
          return length == 0
              && fileOffset + FRAME_HEADER_LENGTH == expected.length()
              && (int) checksum.getValue() == expected.checksum();
        }
        if (fileOffset > 0) {
          handler.onChunk(buffer, payloadOffset, length);
        } else if (buffer.getInt(payloadOffset) != SnapshotFile.FORMAT_VERSION) {
          throw new GridException(
              "file %s has formatVersion=%d, but this release reads only formatVersion=%d"
                  .formatted(
                      expected.getName(),
                      buffer.getInt(payloadOffset),
                      SnapshotFile.FORMAT_VERSION));
        }
        window.position(payloadOffset + length);
        fileOffset += FRAME_HEADER_LENGTH + length;
      }
    }
  }

  /** Returns the payload length of the frame at the window's position, or -1 if it is invalid. */
  private int verifyFrame(CRC32C checksum) {
    int offset = window.position();
    int maxLength = Math.min(window.remaining(), MAX_FRAME_LENGTH) - FRAME_HEADER_LENGTH;
    int length = maxLength < 0 ? -1 : buffer.getInt(offset + Integer.BYTES);
    if (length < 0 || length > maxLength) {
      return -1;
    }
    checksum.update(window.array(), offset + Integer.BYTES, Integer.BYTES + length);
    return (int) checksum.getValue() == buffer.getInt(offset) ? length : -1;
  }
}
