package io.stategrid.internal.storage;

import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import io.stategrid.internal.platform.FileLostException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The log as one byte stream that is cut into files. A record may span files. Each file is named
 * after its range of log positions. The first ones double in length, so that a short log is cheap
 * to pre-write, and all later ones are equal, so that they can be recycled.
 *
 * <p>A file may be shorter than its range, and may go on beyond the log's end with zeros or with
 * the records of its earlier use. Stateless, so any thread may use it.
 */
final class Segments {
  private static final String PREFIX = "log-";
  private static final int DIGIT_COUNT = 16;
  private static final String POSITION_PATTERN = "[0-7][0-9a-f]{15}";
  private static final Pattern LEGACY_PATTERN = Pattern.compile(PREFIX + POSITION_PATTERN);
  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + POSITION_PATTERN + "-" + POSITION_PATTERN);
  private static final int LEGACY_LENGTH = 16 << 20;

  private final Disk disk;
  private final boolean isLegacy;
  private final int firstLength;
  private final int maxLength;

  Segments(Disk disk, LogSettings settings, LogFormat format) {
    this.disk = disk;
    this.isLegacy = format.isLegacy();
    this.firstLength = isLegacy ? LEGACY_LENGTH : settings.getFirstSegmentLength();
    this.maxLength = isLegacy ? LEGACY_LENGTH : settings.segmentLength();
  }

  /** Returns whether {@code name} is that of a segment of any format. */
  static boolean isSegmentName(String name) {
    return NAME_PATTERN.matcher(name).matches() || isLegacyName(name);
  }

  static boolean isLegacyName(String name) {
    return LEGACY_PATTERN.matcher(name).matches();
  }

  /** Returns the offset of a log position in its segment. */
  int getOffset(long position) {
    return (int) (position - getSegmentStart(position));
  }

  /** Returns the length of the range of the segment that contains {@code position}. */
  int getSegmentLength(long position) {
    return Math.clamp(Long.highestOneBit(position), firstLength, maxLength);
  }

  long getSegmentStart(long position) {
    return position & -getSegmentLength(position);
  }

  long getSegmentEnd(long position) {
    return getSegmentStart(position) + getSegmentLength(position);
  }

  /** Returns the name of the segment that contains {@code position}. */
  String getName(long position) {
    String name = PREFIX + HexFormat.of().toHexDigits(getSegmentStart(position));
    return isLegacy ? name : name + "-" + HexFormat.of().toHexDigits(getSegmentEnd(position));
  }

  /** Opens or creates the segment that contains {@code position}. */
  DiskFile openSegment(long position) throws IOException {
    return disk.openFile(getName(position));
  }

  /** Returns the file length of the segment that contains {@code position}, or -1 without one. */
  long getFileLength(long position) throws IOException {
    return disk.getFileLength(getName(position));
  }

  /** Returns the start positions of the existing segments in ascending order. */
  List<Long> listSegments() throws IOException {
    return disk.listFiles().stream()
        .filter((isLegacy ? LEGACY_PATTERN : NAME_PATTERN).asMatchPredicate())
        .map(name ->
            HexFormat.fromHexDigitsToLong(name, PREFIX.length(), PREFIX.length() + DIGIT_COUNT))
        .toList();
  }

  /** Returns the position after the last byte of the last segment, or 0. */
  long getEndPosition() throws IOException {
    List<Long> starts = listSegments();
    if (starts.isEmpty()) {
      return 0;
    }
    long start = starts.getLast();
    return start + Math.clamp(getFileLength(start), 0, getSegmentLength(start));
  }

  /**
   * Throws a {@link FileLostException} unless the files for [{@code startPosition}, {@code
   * endPosition}) exist and are long enough.
   */
  void verifyRange(long startPosition, long endPosition) throws IOException {
    for (long position = startPosition;
        position < endPosition;
        position = getSegmentEnd(position)) {
      long minLength = Math.min(endPosition, getSegmentEnd(position)) - getSegmentStart(position);
      if (getFileLength(position) < minLength) {
        throw createTruncationError(getName(position));
      }
    }
  }

  static FileLostException createTruncationError(String name) {
    return new FileLostException("file %s was deleted or truncated".formatted(name));
  }

  /** Reads from an existing segment until it ends or {@code destination} is full. */
  void read(long position, ByteBuffer destination) throws IOException {
    try (DiskFile file = openSegment(position)) {
      file.read(getOffset(position), destination);
    }
  }

  /** Writes the remaining bytes of {@code source} to the log at {@code startPosition}. */
  void write(long startPosition, ByteBuffer source) throws IOException {
    long endPosition = startPosition + source.remaining();
    for (long position = startPosition;
        position < endPosition;
        position = getSegmentEnd(position)) {
      int length = (int) (Math.min(endPosition, getSegmentEnd(position)) - position);
      try (DiskFile file = openSegment(position)) {
        file.write(getOffset(position), source.slice(source.position(), length));
      }
      source.position(source.position() + length);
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
    disk.syncDirectory();
  }

  /** Deletes the segments that end at or before {@code position}, without a directory sync. */
  void deleteSegmentsBefore(long position) throws IOException {
    for (long segmentStart : listSegments()) {
      if (getSegmentEnd(segmentStart) <= position) {
        disk.deleteFile(getName(segmentStart));
      }
    }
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
}
