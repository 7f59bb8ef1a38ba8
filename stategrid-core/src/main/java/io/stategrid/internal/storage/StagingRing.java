package io.stategrid.internal.storage;

import io.stategrid.GridException;
import io.stategrid.internal.libc.NativeMemory;
import io.stategrid.internal.logging.MemberLogger;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The end of the log, between the agent thread (the producer) and the {@link SegmentWriter} (the
 * consumer). In staging memory it survives a process kill, so a record is saved by one store to the
 * tail position. A record stays until it is synced, so it can be written again after a failed sync.
 *
 * <pre>
 * offset   0  format version i64
 *          8  the id of the data directory i64, or 0 if it is unknown
 *         16  its mount-independent id i64, or 0
 *        128  tail position i64: the end of the last whole record
 *        256  synced position i64: a record boundary up to which the segments hold the log. Up to
 *             directory version 2, they may not have been synced.
 *        384  capacity bytes: log position p is at p modulo capacity
 *             overflow area
 * </pre>
 *
 * A record that wraps around is built contiguously, ending in the overflow area. That part is then
 * copied to the start.
 */
final class StagingRing {
  private static final System.Logger LOGGER = MemberLogger.of(StagingRing.class);
  private static final long FORMAT_VERSION = 1;
  private static final int DIRECTORY_OFFSET = 8;
  private static final int MOUNT_INDEPENDENT_ID_OFFSET = 16;
  private static final int TAIL_OFFSET = 128;
  private static final int SYNCED_OFFSET = 256;
  private static final int DATA_OFFSET = 384;

  private final UnsafeBuffer buffer;
  private final ByteBuffer memory;
  private final int capacity;
  private final @Nullable StagingMemory file;
  private volatile boolean survivesKill;
  private volatile long writtenPosition;

  private StagingRing(ByteBuffer memory, @Nullable StagingMemory file) {
    this.file = file;
    this.buffer = new UnsafeBuffer(memory);
    this.memory = memory;
    this.capacity = Integer.highestOneBit(memory.capacity());
    this.survivesKill = file != null;
    this.writtenPosition = getSyncedPosition();
  }

  static int getMemoryLength(int capacity) {
    return DATA_OFFSET + capacity + LogRecord.MAX_LENGTH;
  }

  /** Creates an empty ring in {@code file} whose next record is at {@code position}. */
  static StagingRing create(StagingMemory file, long position) {
    return initializeRing(new StagingRing(file.getBuffer(), file), position);
  }

  /** Creates an empty ring that ends with this process. */
  static StagingRing createPrivate(int capacity, long position) {
    ByteBuffer memory =
        NativeMemory.ALLOCATOR.allocate(getMemoryLength(capacity), Long.BYTES).asByteBuffer();
    return initializeRing(new StagingRing(memory, null), position);
  }

  private static StagingRing initializeRing(StagingRing ring, long position) {
    ring.buffer.putLong(0, FORMAT_VERSION);
    ring.setTailPosition(position);
    ring.setSyncedPosition(position);
    ring.setWrittenPosition(position);
    return ring;
  }

  /**
   * Returns whether {@code memory} is known to hold the ring of this directory, not of its
   * original.
   */
  static boolean isOfDirectory(ByteBuffer memory, Disk disk) {
    return readHeaderField(memory, DIRECTORY_OFFSET) == disk.getDirectoryId()
        || readHeaderField(memory, MOUNT_INDEPENDENT_ID_OFFSET) == disk.getMountIndependentId()
        || readHeaderField(memory, 0) == 0; // Its creation was interrupted.
  }

  /**
   * Returns the ring that a killed process left in {@code file}, or null if it is invalid.
   *
   * @throws GridException if it has an unknown format version
   */
  static @Nullable StagingRing recover(StagingMemory file, long minPosition) {
    ByteBuffer memory = file.getBuffer();
    long version = readHeaderField(memory, 0);
    if (version > FORMAT_VERSION && version <= Byte.MAX_VALUE) {
      throw new GridException(
          "its staging ring has formatVersion=%d, but this release reads only formatVersion=%d"
              .formatted(version, FORMAT_VERSION));
    }
    int capacity = Integer.highestOneBit(memory.capacity());
    if (memory.capacity() != getMemoryLength(capacity)) {
      return null;
    }
    StagingRing ring = new StagingRing(memory, file);
    boolean isValid =
        version == FORMAT_VERSION
            && ring.getSyncedPosition() >= minPosition
            && ring.getTailPosition() >= ring.getSyncedPosition()
            && ring.getTailPosition() - ring.getSyncedPosition() <= capacity;
    return isValid ? ring : null;
  }

  int getCapacity() {
    return capacity;
  }

  boolean survivesKill() {
    return survivesKill;
  }

  /** Clears {@link #survivesKill} if a later process would not find this ring. */
  void verifyPath() throws IOException {
    try {
      Objects.requireNonNull(file).verifyPath();
    } catch (FileLostException e) {
      survivesKill = false;
      LOGGER.log(Level.WARNING, "{0}, so updates wait for log syncs", e.getMessage());
    }
  }

  void setDirectory(Disk disk) {
    buffer.putLong(DIRECTORY_OFFSET, disk.getDirectoryId());
    buffer.putLong(MOUNT_INDEPENDENT_ID_OFFSET, disk.getMountIndependentId());
  }

  long getTailPosition() {
    return buffer.getLongVolatile(TAIL_OFFSET);
  }

  /** For a ring that has no producer yet. */
  void setTailPosition(long position) {
    buffer.putLongRelease(TAIL_OFFSET, position);
  }

  /** Returns the record boundary up to which this process has written the segments. */
  long getWrittenPosition() {
    return writtenPosition;
  }

  void setWrittenPosition(long position) {
    writtenPosition = position;
  }

  long getSyncedPosition() {
    return buffer.getLongVolatile(SYNCED_OFFSET);
  }

  /** Lets the producer overwrite everything below {@code position}. */
  void setSyncedPosition(long position) {
    buffer.putLongRelease(SYNCED_OFFSET, position);
  }

  /** Returns a flyweight for the producer, to be moved to {@link #getOffset}. */
  LogRecord createRecordView(long nodeId) {
    return new LogRecord(memory, nodeId);
  }

  /** Producer: publishes the record that was built at the tail position. */
  void publishRecord(long position, int length) {
    int overflowLength = getOffset(position) + length - DATA_OFFSET - capacity;
    if (overflowLength > 0) {
      buffer.putBytes(DATA_OFFSET, buffer, DATA_OFFSET + capacity, overflowLength);
    }
    // The release store orders the record before the tail, for the consumer and for a successor.
    buffer.putLongRelease(TAIL_OFFSET, position + length);
  }

  /** Consumer: returns the bytes from {@code position}, up to the ring's end at most. */
  ByteBuffer getBytes(long position, long maxLength) {
    int offset = getOffset(position);
    int length = (int) Math.min(maxLength, DATA_OFFSET + capacity - offset);
    return memory.slice(offset, length);
  }

  private static long readHeaderField(ByteBuffer memory, int offset) {
    return memory.capacity() < DATA_OFFSET ? 0 : new UnsafeBuffer(memory).getLong(offset);
  }

  int getOffset(long position) {
    return DATA_OFFSET + (int) (position & (capacity - 1));
  }
}
