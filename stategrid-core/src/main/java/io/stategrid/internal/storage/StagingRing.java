package io.stategrid.internal.storage;

import io.stategrid.GridException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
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
 *         16  checksum i32: CRC-32C of the bytes before it, XOR a hash of the node id
 *        128  tail position: the end of the last whole record
 *        256  written position: a record boundary up to which the segments hold the log
 *        384  capacity bytes: log position p is at p modulo capacity
 *             overflow area
 * </pre>
 *
 * A position must change in one store together with its checksum, so its i64 holds the low 40 bits
 * and a 24-bit hash of all 64. Version 1 has plain positions and no checksum.
 *
 * <p>A record that wraps around is built contiguously, ending in the overflow area. That part is
 * then copied to the start.
 */
final class StagingRing {
  private static final int DIRECTORY_OFFSET = 8;
  private static final int CHECKSUM_OFFSET = 16;
  private static final int TAIL_OFFSET = 128;
  private static final int WRITTEN_OFFSET = 256;
  private static final int DATA_OFFSET = 384;
  private static final long POSITION_MASK = (1L << 40) - 1;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final UnsafeBuffer buffer;
  private final ByteBuffer consumerView;
  private final LogFormat format;
  private final LogRecord producerRecord;
  private final int capacity;
  private volatile long writtenPosition;
  private volatile boolean survivesKill;

  private StagingRing(ByteBuffer memory, LogFormat format, boolean survivesKill) {
    this.buffer = new UnsafeBuffer(memory);
    this.consumerView = memory.duplicate();
    this.format = format;
    this.producerRecord = new LogRecord(memory, format);
    this.capacity = memory.capacity() - getMemoryLength(0);
    this.survivesKill = survivesKill;
  }

  static int getMemoryLength(int capacity) {
    return DATA_OFFSET + capacity + LogRecord.MAX_LENGTH;
  }

  /** Creates an empty ring whose next record is at {@code position}. */
  static StagingRing create(
      ByteBuffer memory, LogFormat format, long directoryId, boolean survivesKill, long position) {
    StagingRing ring = new StagingRing(memory, format, survivesKill);
    ring.buffer.putLong(0, format.version());
    ring.buffer.putLong(DIRECTORY_OFFSET, directoryId);
    ring.buffer.putInt(CHECKSUM_OFFSET, ring.computeHeaderChecksum());
    ring.buffer.putLong(TAIL_OFFSET, ring.encodePosition(position));
    ring.setWrittenPosition(position);
    return ring;
  }

  /** Returns whether {@code memory} holds the ring of another directory than the given one. */
  static boolean isOfOtherDirectory(ByteBuffer memory, long directoryId) {
    long ownerId = readHeaderField(memory, DIRECTORY_OFFSET);
    return ownerId != 0 && ownerId != directoryId;
  }

  /**
   * Returns the ring that a killed process left in {@code memory}, or null if it is invalid or its
   * written position is below {@code minPosition}.
   *
   * @throws GridException if it has an unknown format version
   */
  static @Nullable StagingRing recover(ByteBuffer memory, LogFormat format, long minPosition) {
    int capacity = memory.capacity() - getMemoryLength(0);
    long version = readHeaderField(memory, 0);
    if (version > LogFormat.CURRENT_VERSION && version <= Byte.MAX_VALUE) {
      throw new GridException(
          "its staging ring has formatVersion=%d, but this release reads only versions up to %d"
              .formatted(version, LogFormat.CURRENT_VERSION));
    }
    if (version != format.version() || capacity <= 0 || Integer.bitCount(capacity) != 1) {
      return null;
    }
    StagingRing ring = new StagingRing(memory, format, true);
    ring.writtenPosition = ring.readPosition(WRITTEN_OFFSET, minPosition);
    long tailPosition = ring.getTailPosition();
    boolean isValid =
        (format.isLegacy() || ring.buffer.getInt(CHECKSUM_OFFSET) == ring.computeHeaderChecksum())
            && ring.buffer.getLong(WRITTEN_OFFSET) == ring.encodePosition(ring.writtenPosition)
            && ring.buffer.getLong(TAIL_OFFSET) == ring.encodePosition(tailPosition)
            && tailPosition - ring.writtenPosition <= capacity;
    return isValid ? ring : null;
  }

  int getCapacity() {
    return capacity;
  }

  boolean survivesKill() {
    return survivesKill;
  }

  /** Records that a later process would not find this ring. */
  void markDeleted() {
    survivesKill = false;
  }

  long getTailPosition() {
    return readPosition(TAIL_OFFSET, writtenPosition);
  }

  long getWrittenPosition() {
    return writtenPosition;
  }

  /** Consumer: lets the producer overwrite everything below {@code position}. */
  void setWrittenPosition(long position) {
    buffer.putLongRelease(WRITTEN_OFFSET, encodePosition(position));
    writtenPosition = position;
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
    buffer.putLongRelease(TAIL_OFFSET, encodePosition(position + length));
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

  private long encodePosition(long position) {
    long hash = (position ^ format.nodeId()) * HASH_MULTIPLIER;
    return format.isLegacy() ? position : (hash & ~POSITION_MASK) | (position & POSITION_MASK);
  }

  /** Returns the first position from {@code minPosition} on that has the field's low bits. */
  private long readPosition(int offset, long minPosition) {
    return minPosition + ((buffer.getLongVolatile(offset) - minPosition) & POSITION_MASK);
  }

  private int computeHeaderChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(consumerView.clear().limit(CHECKSUM_OFFSET));
    return (int) checksum.getValue() ^ Long.hashCode(format.nodeId());
  }

  private int getOffset(long position) {
    return DATA_OFFSET + (int) (position & (capacity - 1));
  }
}
