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
  private @Nullable DiskFile segment;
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
    writeBatch(ring);
    return settings.savesInRing(ring) ? settings.writeIntervalNs() : UNTIL_WOKEN;
  }

  void writeBatch(StagingRing ring) throws IOException {
    ring.setWrittenPosition(copyRecords(ring));
  }

  /** Writes what the segments lack without changing the ring, and returns the end position. */
  long copyRecords(StagingRing ring) throws IOException {
    long position = ring.getWrittenPosition();
    long tailPosition = ring.getTailPosition();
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
    return tailPosition;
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
    if (segment != null && segmentStart == segments.getSegmentStart(position)) {
      return segment;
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
