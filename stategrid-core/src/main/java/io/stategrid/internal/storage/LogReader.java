package io.stategrid.internal.storage;

import io.stategrid.GridException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the log in order, from the segments and then the staging ring. */
final class LogReader {
  private final Segments segments;
  private final Set<Long> segmentStarts;
  private final @Nullable StagingRing ring;

  /** Holds the log from windowPosition on, up to the buffer's position. */
  private final ByteBuffer window = ByteBuffer.allocate(2 * LogRecord.MAX_LENGTH);

  private final LogRecord record;
  private long windowPosition;
  private long recordPosition;
  private long endPosition;

  LogReader(Segments segments, @Nullable StagingRing ring, long nodeId) throws IOException {
    this.record = new LogRecord(window, nodeId);
    this.segments = segments;
    this.segmentStarts = new HashSet<>(segments.listSegments());
    this.ring = ring;
  }

  /** Makes the record at {@code position} the next one. */
  void seek(long position) {
    window.clear();
    windowPosition = position;
    endPosition = position;
  }

  /**
   * Returns the next record, or null if it is missing or corrupt.
   *
   * @throws GridException if it is intact and of an unknown version or type
   */
  @Nullable LogRecord readRecord() throws IOException {
    if (!isNextRecordValid()) {
      fillWindow();
      if (record.moveTo(0).isOfUnknownFormat(endPosition, window.position())) {
        throw new GridException(
            "its log has a record of formatVersion=%d and type=%d at position=%d, which this release cannot read"
                .formatted(record.getFormatVersion(), record.getType(), endPosition));
      }
      if (!isNextRecordValid()) {
        return null;
      }
    }
    recordPosition = endPosition;
    endPosition += record.getLength();
    return record;
  }

  /**
   * Moves from a defect to the next valid record that starts before {@code limitPosition}, or else
   * to that position. Returns whether there is such a record.
   */
  boolean skipDefect(long limitPosition) throws IOException {
    long position = endPosition + 1;
    while (position < limitPosition) {
      seek(position);
      fillWindow();
      int length = window.position();
      // Only a record that starts in the window's first half is sure to fit it.
      long offsetCount = Math.min(Math.min(length, LogRecord.MAX_LENGTH), limitPosition - position);
      for (int offset = 0; offset < offsetCount; offset++) {
        if (record.moveTo(offset).isValid(position + offset, length - offset)) {
          endPosition = position + offset;
          return true;
        }
      }
      position = length > 0 ? position + offsetCount : getNextSourcePosition(position);
    }
    seek(limitPosition);
    return false;
  }

  /** Returns the position of the last record that was read. */
  long getRecordPosition() {
    return recordPosition;
  }

  /** Returns the end position of the last record that was read. */
  long getEndPosition() {
    return endPosition;
  }

  private boolean isNextRecordValid() {
    int offset = (int) (endPosition - windowPosition);
    return record.moveTo(offset).isValid(endPosition, window.position() - offset);
  }

  /** Returns where the next segment or the ring's part of the log starts. */
  private long getNextSourcePosition(long position) {
    long segmentEnd = segments.getSegmentEnd(position);
    return ring != null && position < ring.getSyncedPosition()
        ? Math.min(segmentEnd, ring.getSyncedPosition())
        : segmentEnd;
  }

  private void fillWindow() throws IOException {
    window.flip().position((int) (endPosition - windowPosition)).compact();
    windowPosition = endPosition;
    int previousLength;
    do {
      previousLength = window.position();
      readBytes(windowPosition + previousLength);
    } while (window.position() > previousLength && window.hasRemaining());
  }

  private void readBytes(long position) throws IOException {
    long limit = segments.getSegmentEnd(position);
    if (ring != null) {
      if (position >= ring.getSyncedPosition()) {
        // The tail position has no checksum, so valid records behind it count too.
        long ringEnd = ring.getSyncedPosition() + ring.getCapacity();
        long length = Math.clamp(ringEnd - position, 0, window.remaining());
        window.put(ring.getBytes(position, length));
        return;
      }
      limit = Math.min(limit, ring.getSyncedPosition());
    }
    if (segmentStarts.contains(segments.getSegmentStart(position))) {
      window.limit(window.position() + (int) Math.min(window.remaining(), limit - position));
      segments.read(position, window);
      window.limit(window.capacity());
    }
  }
}
