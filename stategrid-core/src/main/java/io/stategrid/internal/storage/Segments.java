package io.stategrid.internal.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The log as one byte stream that is cut into files of equal length. A record may span files. Each
 * file is named after the log position of its first byte. Stateless, so any thread may use it.
 */
final class Segments {
  private static final String PREFIX = "log-";
  private static final int REWRITE_BUFFER_LENGTH = 256 << 10;
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "[0-7][0-9a-f]{15}");

  private final Disk disk;
  private final int segmentLength;

  Segments(Disk disk, int segmentLength) {
    this.disk = disk;
    this.segmentLength = segmentLength;
  }

  /** Returns the offset of a log position in its segment. */
  int getOffset(long position) {
    return (int) (position % segmentLength);
  }

  long getSegmentStart(long position) {
    return position - getOffset(position);
  }

  long getSegmentEnd(long position) {
    return getSegmentStart(position) + segmentLength;
  }

  /** Opens or creates the segment that contains {@code position}. */
  DiskFile openSegment(long position) throws IOException {
    return disk.openFile(getName(getSegmentStart(position)));
  }

  /** Returns the start positions of the existing segments in ascending order. */
  List<Long> listSegments() throws IOException {
    return disk.listFiles().stream()
        .filter(NAME_PATTERN.asMatchPredicate())
        .map(name -> HexFormat.fromHexDigitsToLong(name, PREFIX.length(), name.length()))
        .toList();
  }

  /** Returns the position after the last byte of the last segment, or 0. */
  long getEndPosition() throws IOException {
    List<Long> starts = listSegments();
    return starts.isEmpty()
        ? 0
        : starts.getLast()
            + Math.clamp(disk.getFileLength(getName(starts.getLast())), 0, segmentLength);
  }

  /**
   * Throws a {@link FileLostException} unless the files for [{@code startPosition}, {@code
   * endPosition}) exist and are long enough.
   */
  void verifyRange(long startPosition, long endPosition) throws IOException {
    for (long position = startPosition;
        position < endPosition;
        position = getSegmentEnd(position)) {
      long fileLength = disk.getFileLength(getName(getSegmentStart(position)));
      verifyLength(Math.min(endPosition, getSegmentEnd(position)) - 1, fileLength);
    }
  }

  /** Throws a {@link FileLostException} unless a segment of that length holds {@code position}. */
  void verifyLength(long position, long fileLength) throws FileLostException {
    if (fileLength <= getOffset(position)) {
      throw new FileLostException(
          "file %s was deleted or truncated".formatted(getName(getSegmentStart(position))));
    }
  }

  /** Reads from an existing segment until it ends or {@code destination} is full. */
  void read(long position, ByteBuffer destination) throws IOException {
    try (DiskFile file = openSegment(position)) {
      file.read(getOffset(position), destination);
    }
  }

  /** Makes the written log in [{@code startPosition}, {@code endPosition}) survive a power loss. */
  void syncRange(long startPosition, long endPosition) throws IOException {
    for (long position = startPosition;
        position < endPosition;
        position = getSegmentEnd(position)) {
      try (DiskFile file = openSegment(position)) {
        file.sync();
      }
    }
    boolean hasNewSegment = getSegmentStart(endPosition - 1) >= startPosition;
    if (startPosition < endPosition && hasNewSegment) {
      disk.syncDirectory();
    }
  }

  /**
   * Writes the bytes of a range again, and syncs them. The pages of a failed sync stay readable,
   * but no later sync writes them.
   */
  void rewriteRange(long startPosition, long endPosition) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.min(segmentLength, REWRITE_BUFFER_LENGTH));
    for (long position = startPosition; position < endPosition; ) {
      long limit = Math.min(endPosition, getSegmentEnd(position));
      try (DiskFile file = openSegment(position)) {
        while (position < limit) {
          int length = (int) Math.min(buffer.capacity(), limit - position);
          file.read(getOffset(position), buffer.clear().limit(length));
          file.write(getOffset(position), buffer.flip());
          position += length;
        }
        file.sync();
      }
    }
    disk.syncDirectory();
  }

  /**
   * Deletes the segments that end at or before {@code position}, oldest first.
   *
   * @return false if some remain, because {@code maxLength} bytes have been deleted
   */
  boolean deleteBefore(long position, long maxLength) throws IOException {
    long deletedLength = 0;
    for (long segmentStart : listSegments()) {
      if (segmentStart < getSegmentStart(position)) {
        if (deletedLength >= maxLength) {
          return false;
        }
        disk.deleteFile(getName(segmentStart));
        deletedLength += segmentLength;
      }
    }
    return true;
  }

  /**
   * Removes everything from {@code position} on, durably: after a power loss, an old record must
   * not reappear behind a new one.
   */
  void truncate(long position) throws IOException {
    for (long segmentStart : listSegments()) {
      if (segmentStart >= position) {
        disk.deleteFile(getName(segmentStart));
      } else if (segmentStart == getSegmentStart(position)) {
        try (DiskFile file = openSegment(position)) {
          file.truncate(getOffset(position));
          file.sync();
        }
      }
    }
    disk.syncDirectory();
  }

  static String getName(long segmentStart) {
    return PREFIX + HexFormat.of().toHexDigits(segmentStart);
  }
}
