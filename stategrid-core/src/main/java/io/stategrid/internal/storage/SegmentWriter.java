package io.stategrid.internal.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the staging ring to the segments. In FSYNC mode it also syncs each batch, so one sync
 * covers everything that arrived during the previous one.
 *
 * <p>A batch leaves the ring only when it has succeeded as a whole. After a failed sync the kernel
 * may have dropped the pages, so the batch is written again. A write to a file that was deleted
 * succeeds too, so the path is verified after each one.
 */
final class SegmentWriter extends RetryingTask implements Closeable {
  private final Disk disk;
  private final Segments segments;
  private final LogSettings settings;
  private final Supplier<@Nullable StagingRing> ringSupplier;
  private final long intactPosition;
  private volatile @Nullable DiskFile segment;
  private long segmentStart;

  /** The log may have gaps before {@code intactPosition}, and so its segments may be short. */
  SegmentWriter(
      Disk disk,
      Segments segments,
      LogSettings settings,
      Supplier<@Nullable StagingRing> ringSupplier,
      long intactPosition) {
    super("writing the log");
    this.disk = disk;
    this.segments = segments;
    this.settings = settings;
    this.ringSupplier = ringSupplier;
    this.intactPosition = intactPosition;
  }

  @Override
  long tryStep(long nowNs) throws IOException {
    StagingRing ring = ringSupplier.get();
    if (ring == null) {
      return UNTIL_WOKEN;
    }
    if (settings.savesInRing(ring)) {
      ring.verifyPath();
    }
    writeBatch(ring);
    return settings.savesInRing(ring) ? settings.writeIntervalNs() : UNTIL_WOKEN;
  }

  /**
   * Any thread: returns whether a restart would find the current segment. It may wait for a remote
   * disk.
   */
  boolean isSegmentInPlace() {
    DiskFile file = segment;
    if (file == null) {
      return false;
    }
    try {
      file.verifyPath();
      return true;
    } catch (IOException _) {
      return false; // The next write reports it.
    }
  }

  void writeBatch(StagingRing ring) throws IOException {
    long tailPosition = ring.getTailPosition();
    copyRecords(ring, ring.getWrittenPosition(), tailPosition);
    if (settings.syncsBeforeSaving()) {
      ring.setSyncedPosition(tailPosition); // First: a ring behind the manifest counts as invalid.
    }
    ring.setWrittenPosition(tailPosition);
  }

  /** Writes a part of the ring to the segments without changing the ring. */
  void copyRecords(StagingRing ring, long startPosition, long tailPosition) throws IOException {
    long position = startPosition;
    while (position < tailPosition) {
      long limit = Math.min(tailPosition, segments.getSegmentEnd(position));
      ByteBuffer bytes = ring.getBytes(position, limit - position);
      int length = bytes.remaining();
      DiskFile file = selectSegment(position);
      if (position > Math.max(intactPosition, segmentStart)) {
        segments.verifyLength(position - 1, file.getLength());
      }
      file.write(segments.getOffset(position), bytes);
      if (settings.syncsBeforeSaving()) {
        file.sync();
      }
      file.verifyPath();
      position += length;
    }
  }

  @Override
  public void close() throws IOException {
    DiskFile file = segment;
    segment = null;
    if (file != null) {
      file.close();
    }
  }

  private DiskFile selectSegment(long position) throws IOException {
    DiskFile current = segment;
    if (current != null && segmentStart == segments.getSegmentStart(position)) {
      return current;
    }
    close();
    DiskFile file = segments.openSegment(position);
    segment = file;
    segmentStart = -1;
    if (settings.syncsBeforeSaving()) {
      disk.syncDirectory();
    }
    segmentStart = segments.getSegmentStart(position);
    return file;
  }
}
