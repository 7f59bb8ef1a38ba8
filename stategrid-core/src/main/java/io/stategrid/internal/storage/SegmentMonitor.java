package io.stategrid.internal.storage;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Notices that a full segment has been overwritten, or replaced by a file of the same length. */
final class SegmentMonitor {
  private final Disk disk;
  private final Segments segments;
  private final long nodeId;
  private final NavigableMap<Long, Long> versionsByStart = new TreeMap<>();

  SegmentMonitor(Disk disk, Segments segments, long nodeId) {
    this.disk = disk;
    this.segments = segments;
    this.nodeId = nodeId;
  }

  /** Records the segments that are full and synced, and forgets the obsolete ones. */
  void updateRange(long startPosition, long syncedPosition) throws IOException {
    long start = segments.getSegmentStart(startPosition);
    versionsByStart.headMap(start).clear();
    if (!versionsByStart.isEmpty()) {
      start = segments.getSegmentEnd(versionsByStart.lastKey());
    }
    for (; segments.getSegmentEnd(start) <= syncedPosition; start = segments.getSegmentEnd(start)) {
      segments.verifyRange(start, segments.getSegmentEnd(start));
      versionsByStart.put(start, disk.getFileVersion(Segments.getName(start)));
    }
  }

  /**
   * Throws a {@link FileLostException} if a segment has lost a record from {@code startPosition}
   * on. A new version alone proves nothing: a file can be touched, or restored whole.
   */
  void verifySegments(long startPosition) throws IOException {
    for (var entry : versionsByStart.tailMap(segments.getSegmentStart(startPosition)).entrySet()) {
      String name = Segments.getName(entry.getKey());
      long version = disk.getFileVersion(name);
      if (version != entry.getValue()) {
        if (!hasAllRecords(entry.getKey(), startPosition)) {
          throw new FileLostException("file " + name + " was overwritten or replaced");
        }
        entry.setValue(version);
      }
    }
  }

  private boolean hasAllRecords(long segmentStart, long startPosition) throws IOException {
    LogReader reader = new LogReader(segments, null, nodeId);
    reader.seek(Math.max(startPosition, segmentStart - LogRecord.MAX_LENGTH));
    if (reader.readRecord() == null && !reader.skipDefect(segmentStart + 1)) {
      return false;
    }
    while (reader.getEndPosition() < segments.getSegmentEnd(segmentStart)) {
      if (reader.readRecord() == null) {
        return false;
      }
    }
    return true;
  }
}
