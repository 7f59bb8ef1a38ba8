package io.stategrid.internal.storage;

import io.stategrid.GridException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The end of the log, between the agent thread (the producer) and the {@link SegmentWriter} (the
 * consumer). In staging memory it survives a process kill, so a record is saved by one store to the
 * tail position.
 *
 * <pre>
 * offset   0  format version i64
 *          8  the id of the data directory i64, or 0 if it is unknown
 *        128  tail position i64: the end of the last whole record
 *        256  written position i64: a record boundary up to which the segments hold the log
 *        384  capacity bytes: log position p is at p modulo capacity
 *             overflow area
 * </pre>
 *
 * A record that wraps around is built contiguously, ending in the overflow area. That part is then
 * copied to the start.
 */
final class StagingRing {
  private static final long FORMAT_VERSION = 1;
  private static final int DIRECTORY_OFFSET = 8;
  private static final int TAIL_OFFSET = 128;
  private static final int WRITTEN_OFFSET = 256;
  private static final int DATA_OFFSET = 384;

  private final UnsafeBuffer buffer;
  private final ByteBuffer consumerView;
  private final LogRecord producerRecord;
  private final int capacity;
  private volatile boolean survivesKill;

  private StagingRing(ByteBuffer memory, int capacity, boolean survivesKill) {
    this.buffer = new UnsafeBuffer(memory);
    this.consumerView = memory.duplicate();
    this.producerRecord = new LogRecord(memory);
    this.capacity = capacity;
    this.survivesKill = survivesKill;
  }

  static int getMemoryLength(int capacity) {
    return DATA_OFFSET + capacity + LogRecord.MAX_LENGTH;
  }

  /** Creates an empty ring whose next record is at {@code position}. */
  static StagingRing create(ByteBuffer memory, int capacity, boolean survivesKill, long position) {
    StagingRing ring = new StagingRing(memory, capacity, survivesKill);
    ring.buffer.putLong(0, FORMAT_VERSION);
    ring.buffer.putLong(TAIL_OFFSET, position);
    ring.setWrittenPosition(position);
    return ring;
  }

  /** Returns whether {@code memory} holds the ring of another directory than the given one. */
  static boolean isOfOtherDirectory(ByteBuffer memory, long directoryId) {
    long ownerId = readHeaderField(memory, DIRECTORY_OFFSET);
    return ownerId != 0 && ownerId != directoryId;
  }

  /**
   * Returns the ring that a killed process left in {@code memory}, or null if it is invalid.
   *
   * @throws GridException if it has an unknown format version
   */
  static @Nullable StagingRing recover(ByteBuffer memory, int capacity, long minPosition) {
    long version = readHeaderField(memory, 0);
    if (version > FORMAT_VERSION && version <= Byte.MAX_VALUE) {
      throw new GridException(
          "its staging ring has formatVersion=%d, but this release reads only formatVersion=%d"
              .formatted(version, FORMAT_VERSION));
    }
    if (memory.capacity() != getMemoryLength(capacity)) {
      return null;
    }
    StagingRing ring = new StagingRing(memory, capacity, true);
    boolean isValid =
        version == FORMAT_VERSION
            && ring.getWrittenPosition() >= minPosition
            && ring.getTailPosition() >= ring.getWrittenPosition()
            && ring.getTailPosition() - ring.getWrittenPosition() <= capacity;
    return isValid ? ring : null;
  }

  boolean survivesKill() {
    return survivesKill;
  }

  /** Records that a later process would not find this ring. */
  void markDeleted() {
    survivesKill = false;
  }

  void setDirectoryId(long directoryId) {
    buffer.putLong(DIRECTORY_OFFSET, directoryId);
  }

  long getTailPosition() {
    return buffer.getLongVolatile(TAIL_OFFSET);
  }

  long getWrittenPosition() {
    return buffer.getLongVolatile(WRITTEN_OFFSET);
  }

  /** Consumer: lets the producer overwrite everything below {@code position}. */
  void setWrittenPosition(long position) {
    buffer.putLongRelease(WRITTEN_OFFSET, position);
  }

  /** Producer: returns a flyweight that is valid until the producer's next call. */
  LogRecord getRecord(long position) {
    return producerRecord.moveTo(getOffset(position));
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
    return consumerView.limit(offset + length).position(offset);
  }

  private static long readHeaderField(ByteBuffer memory, int offset) {
    return memory.capacity() < DATA_OFFSET ? 0 : new UnsafeBuffer(memory).getLong(offset);
  }

  private int getOffset(long position) {
    return DATA_OFFSET + (int) (position & (capacity - 1));
  }
}
