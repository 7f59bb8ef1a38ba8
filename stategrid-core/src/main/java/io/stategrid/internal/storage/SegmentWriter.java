package io.stategrid.internal.storage;

import io.stategrid.internal.platform.Disk;
import io.stategrid.internal.platform.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the staging ring to the segments. In FSYNC mode it also syncs each batch, so one sync
 * covers everything that arrived during the previous one, and then wakes the agent. A batch costs
 * one write, one sync and one lookup of the path.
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
  private final SegmentAllocator allocator;
  private final long intactPosition;
  private final Runnable allocatorWaker;
  private final Runnable agentWaker;
  private @Nullable DiskFile segment;
  private long segmentStart;

  /** The segment's file has had this length, so it is truncated if it is shorter. */
  private long minFileLength;

  private boolean needsDirectorySync;

  /** The log may have gaps before {@code intactPosition}, and so its segments may be short. */
  SegmentWriter(
      Disk disk,
      Segments segments,
      LogSettings settings,
      Supplier<@Nullable StagingRing> ringSupplier,
      SegmentAllocator allocator,
      long intactPosition,
      Runnable allocatorWaker,
      Runnable agentWaker) {
    super("writing the log");
    this.disk = disk;
    this.segments = segments;
    this.settings = settings;
    this.ringSupplier = ringSupplier;
    this.allocator = allocator;
    this.intactPosition = intactPosition;
    this.allocatorWaker = allocatorWaker;
    this.agentWaker = agentWaker;
  }

  @Override
  protected long tryStep(long nowNs) throws IOException {
    StagingRing ring = ringSupplier.get();
    if (ring == null) {
      return UNTIL_WOKEN;
    }
    long startPosition = ring.getWrittenPosition();
    writeBatch(ring);
    boolean savesInRing = settings.savesInRing(ring);
    if (!savesInRing && ring.getWrittenPosition() > startPosition) {
      agentWaker.run();
    }
    if (ring.getWrittenPosition() >= segments.getSegmentEnd(startPosition)) {
      allocatorWaker.run();
    }
    return savesInRing ? settings.writeIntervalNs() : UNTIL_WOKEN;
  }

  void writeBatch(StagingRing ring) throws IOException {
    long position = ring.getWrittenPosition();
    long tailPosition = ring.getTailPosition();
    while (position < tailPosition) {
      DiskFile file = selectSegment(position);
      long limit = Math.min(tailPosition, segments.getSegmentEnd(position));
      while (position < limit) {
        position += writeBytes(file, position, ring.getBytes(position, limit - position));
      }
      if (settings.syncsBeforeSaving()) {
        file.sync();
      }
      verifySegment(file);
    }
    ring.setWrittenPosition(tailPosition);
  }

  @Override
  public void close() throws IOException {
    DiskFile file = segment;
    segment = null;
    if (file != null) {
      file.close();
    }
  }

  private int writeBytes(DiskFile file, long position, ByteBuffer bytes) throws IOException {
    int offset = segments.getOffset(position);
    int length = bytes.remaining();
    if (offset + length < minFileLength) {
      file.write(offset, bytes);
    } else {
      synchronized (allocator) {
        verifySegment(file); // This write would restore the length of a truncated file.
        file.write(offset, bytes);
      }
    }
    return length;
  }

  private void verifySegment(DiskFile file) throws IOException {
    long fileLength = file.getVerifiedLength();
    if (fileLength < minFileLength) {
      throw Segments.createTruncationError(segments.getName(segmentStart));
    }
    minFileLength = fileLength;
  }

  private DiskFile selectSegment(long position) throws IOException {
    DiskFile file = segment;
    if (file == null || segmentStart != segments.getSegmentStart(position)) {
      close();
      synchronized (allocator) {
        needsDirectorySync |=
            !allocator.isPrepared(position) || segments.getFileLength(position) < 0;
        file = segments.openSegment(position);
      }
      segment = file;
      segmentStart = segments.getSegmentStart(position);
      minFileLength = position > intactPosition ? segments.getOffset(position) : 0;
    }
    if (needsDirectorySync && settings.syncsBeforeSaving()) {
      disk.syncDirectory();
    }
    needsDirectorySync = false;
    return file;
  }
}
