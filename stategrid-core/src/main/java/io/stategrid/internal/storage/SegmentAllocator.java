package io.stategrid.internal.storage;

import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Prepares the segments ahead of the {@link SegmentWriter}, so that its syncs change no metadata:
 * it renames obsolete segments, or else creates new ones and pre-writes them with zeros. Each step
 * does little I/O, because a sync of the log waits behind it.
 *
 * <p>The writer depends on none of this: it creates or extends a segment that is not prepared. This
 * object's monitor keeps the two threads from doing that to the same file at once.
 */
final class SegmentAllocator extends RetryingTask {
  private static final int PREPARED_SEGMENT_COUNT = 2;

  /** Pre-writing leaves this many segments' worth of the disk free. */
  private static final int RESERVED_SEGMENT_COUNT = 4;

  /** Longer writes create large folios, which some file systems write back as a whole. */
  private static final int PAGE_LENGTH = 4096;

  private final Disk disk;
  private final Segments segments;
  private final LogSettings settings;
  private final LogSyncer syncer;
  private final ByteBuffer zeros = ByteBuffer.allocate(PAGE_LENGTH);

  /** The start positions of the obsolete segments, in ascending order. */
  private final Deque<Long> spareStarts = new ArrayDeque<>();

  /** The directory entries of the segments before this position are synced. */
  private volatile long preparedPosition;

  private long listedPosition;
  private long prewrittenPosition;
  private long previousStepPosition;
  private long samplePosition;
  private long sampleTimeNs;

  /** Whether the log outruns the pre-writing, which would then only double the bytes written. */
  private boolean isLogFast;

  SegmentAllocator(Disk disk, Segments segments, LogSettings settings, LogSyncer syncer) {
    super("preparing the log's segments");
    this.disk = disk;
    this.segments = segments;
    this.settings = settings;
    this.syncer = syncer;
    this.previousStepPosition = syncer.getWrittenPosition();
  }

  /** Any thread: returns whether the segment's directory entry was synced, if it still exists. */
  boolean isPrepared(long position) {
    return position < preparedPosition;
  }

  @Override
  protected long tryStep(long nowNs) throws IOException {
    long position = syncer.getWrittenPosition();
    long usableLength = disk.getUsableLength();
    listSpareSegments();
    boolean hasMoreWork = deleteExcessSegments(position, usableLength);
    if (syncer.getRing() == null) {
      return hasMoreWork ? settings.writeIntervalNs() : UNTIL_WOKEN;
    }
    long limitPosition = segments.getSegmentEnd(position);
    for (int count = 0; count < PREPARED_SEGMENT_COUNT; count++) {
      limitPosition = segments.getSegmentEnd(limitPosition);
    }
    prepareSegments(limitPosition);
    if (settings.syncsBeforeSaving()) {
      sampleLogRate(position, nowNs);
      hasMoreWork |=
          !isLogFast
              && usableLength > (long) RESERVED_SEGMENT_COUNT * segments.getSegmentLength(position)
              && prewriteBlock(limitPosition);
    }
    if (hasMoreWork) {
      return settings.writeIntervalNs();
    }
    return isLogFast ? settings.syncIntervalNs() : settings.getCheckIntervalNs();
  }

  private void listSpareSegments() throws IOException {
    long limitPosition = segments.getSegmentStart(syncer.getManifest().startPosition());
    if (listedPosition < limitPosition) {
      spareStarts.clear();
      segments.listSegments().stream()
          .filter(start -> start < limitPosition)
          .forEach(spareStarts::add);
      listedPosition = limitPosition;
    }
  }

  /** Deletes one more segment than the log has started since; returns whether more are due. */
  private boolean deleteExcessSegments(long position, long usableLength) throws IOException {
    Retention retention = syncer.getSavedRetention();
    long spareLength = (long) spareStarts.size() * settings.segmentLength();
    long maxSpareLength =
        Math.min(
            retention.maxLogLength() - (position - retention.startPosition()),
            usableLength / 2 + spareLength / 2);
    long budget = 1 + Math.ceilDiv(position - previousStepPosition, settings.segmentLength());
    previousStepPosition = position;
    while (!spareStarts.isEmpty()
        && (spareLength > maxSpareLength || !isRecyclable(spareStarts.getFirst()))) {
      if (budget-- == 0) {
        return true;
      }
      deleteSpareSegment();
      spareLength -= settings.segmentLength();
    }
    return false;
  }

  /** A file with another name is set aside, or is part of a backup. */
  private boolean isRecyclable(long start) throws IOException {
    return segments.getFileLength(start) == settings.segmentLength()
        && disk.getLinkCount(segments.getName(start)) == 1;
  }

  private void deleteSpareSegment() throws IOException {
    disk.deleteFile(segments.getName(spareStarts.getFirst()));
    spareStarts.removeFirst();
  }

  private void prepareSegments(long limitPosition) throws IOException {
    if (preparedPosition < limitPosition) {
      for (long start =
              Math.max(preparedPosition, segments.getSegmentStart(syncer.getWrittenPosition()));
          start < limitPosition;
          start = segments.getSegmentEnd(start)) {
        prepareSegment(start, !spareStarts.isEmpty() && isRecyclable(spareStarts.getFirst()));
      }
      disk.syncDirectory();
      preparedPosition = limitPosition;
    }
  }

  private synchronized void prepareSegment(long start, boolean hasSpareSegment) throws IOException {
    // A missing segment that was written to is lost, which a replacement would hide.
    if (start < syncer.getWrittenPosition() || segments.getFileLength(start) >= 0) {
      return;
    }
    if (hasSpareSegment) {
      disk.renameFile(segments.getName(spareStarts.getFirst()), segments.getName(start));
      spareStarts.removeFirst();
    } else {
      segments.openSegment(start).close();
    }
  }

  private void sampleLogRate(long position, long nowNs) {
    long elapsedNs = nowNs - sampleTimeNs;
    if (sampleTimeNs == 0 || elapsedNs >= settings.syncIntervalNs()) {
      long blockCount = (position - samplePosition) / settings.getBlockLength();
      isLogFast = sampleTimeNs != 0 && blockCount > elapsedNs / settings.writeIntervalNs() * 3 / 4;
      samplePosition = position;
      sampleTimeNs = nowNs;
    }
  }

  /** Extends the first segment that is short, and returns whether there may be another. */
  private boolean prewriteBlock(long limitPosition) throws IOException {
    prewrittenPosition = Math.max(prewrittenPosition, syncer.getWrittenPosition());
    while (prewrittenPosition < limitPosition) {
      long fileLength = segments.getFileLength(prewrittenPosition);
      if (fileLength >= segments.getSegmentLength(prewrittenPosition)) {
        prewrittenPosition = segments.getSegmentEnd(prewrittenPosition);
      } else if (fileLength < segments.getOffset(prewrittenPosition)) {
        return false; // Zeros would hide the loss.
      } else {
        try (DiskFile file = segments.openSegment(prewrittenPosition)) {
          appendZeros(file);
          file.sync();
        }
        return true;
      }
    }
    return false;
  }

  private void appendZeros(DiskFile file) throws IOException {
    long start = segments.getSegmentStart(prewrittenPosition);
    long limit =
        Math.min(
            segments.getSegmentLength(start), file.getVerifiedLength() + settings.getBlockLength());
    while (prewrittenPosition < start + limit) {
      // The writer waits for one page at most.
      synchronized (this) {
        long offset = file.getVerifiedLength();
        if (start + offset < Math.max(prewrittenPosition, syncer.getWrittenPosition())) {
          return; // The writer has left the segment, or zeros would hide its truncation.
        }
        if (offset < limit) {
          long length = Math.min(PAGE_LENGTH - offset % PAGE_LENGTH, limit - offset);
          file.write(offset, zeros.clear().limit((int) length));
          offset += length;
        }
        prewrittenPosition = start + Math.min(offset, limit);
      }
    }
  }
}
