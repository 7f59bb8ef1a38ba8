package io.stategrid.internal.platform;

import java.lang.invoke.VarHandle;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A ring with one writer and any number of readers, none of which can block or corrupt another.
 *
 * <pre>
 * buffer    0 version i32
 *          64 heartbeatDeadlineNs i64, status i32
 *         128 claimedPosition i64, publishedPosition i64
 *         256 records, aligned to 8 bytes; their capacity is a power of two
 * record    0 length i32, type i32 (0 = padding up to the end), source i64, target i64, payload
 * </pre>
 *
 * <p>The writer raises claimedPosition before it overwrites bytes and publishedPosition afterwards.
 * A reader copies a record and then checks claimedPosition, as with a seqlock. It uses nothing that
 * it has read, not even a length, to advance before that check; see journal/decisions/transport.md.
 */
public final class BroadcastRing {
  /** The smallest capacity that holds the longest message. */
  public static final int MIN_CAPACITY = 128 * 1024;

  private static final int VERSION = 3;
  private static final int DEADLINE_OFFSET = 64;
  private static final int STATUS_OFFSET = 72;
  private static final int CLAIMED_OFFSET = 128;
  private static final int PUBLISHED_OFFSET = 136;
  private static final int RECORDS_OFFSET = 256;
  private static final int TYPE_OFFSET = 4;
  private static final int SOURCE_OFFSET = 8;
  private static final int TARGET_OFFSET = 16;
  private static final int PAYLOAD_OFFSET = 24;
  private static final int PADDING_TYPE = 0;

  private BroadcastRing() {}

  /** Returns the length of the buffer for {@code capacity} bytes of records, a power of two. */
  public static int getBufferLength(int capacity) {
    return RECORDS_OFFSET + capacity;
  }

  /** Formats a zeroed buffer and returns its writer. */
  public static RingWriter createWriter(AtomicBuffer ring) {
    return new Writer(ring);
  }

  /**
   * Returns a reader that starts after the last record.
   *
   * @throws IllegalArgumentException if {@code ring} has another length or version than a writer's
   */
  public static RingReader createReader(AtomicBuffer ring) {
    return new Reader(ring);
  }

  private static int getCapacity(AtomicBuffer ring) {
    int capacity = ring.capacity() - RECORDS_OFFSET;
    if (!BitUtil.isPowerOfTwo(capacity)) {
      throw new IllegalArgumentException("ring capacity=" + capacity + " must be a power of two");
    }
    return capacity;
  }

  private static int getRecordLength(int payloadLength) {
    return BitUtil.align(PAYLOAD_OFFSET + payloadLength, Long.BYTES);
  }

  private static final class Writer implements RingWriter {
    private final AtomicBuffer ring;
    private final int capacity;
    private long position;

    Writer(AtomicBuffer ring) {
      this.ring = ring;
      this.capacity = getCapacity(ring);
      ring.putIntRelease(0, VERSION);
    }

    @Override
    public void write(
        int type, long source, long target, DirectBuffer buffer, int offset, int length) {
      int recordLength = getRecordLength(length);
      int index = (int) position & (capacity - 1);
      int paddingLength = index + recordLength > capacity ? capacity - index : 0;
      position += paddingLength + recordLength;
      ring.putLongRelease(CLAIMED_OFFSET, position);
      VarHandle.storeStoreFence();
      if (paddingLength > 0) {
        ring.putInt(RECORDS_OFFSET + index + TYPE_OFFSET, PADDING_TYPE);
        index = 0;
      }
      int start = RECORDS_OFFSET + index;
      ring.putInt(start, length);
      ring.putInt(start + TYPE_OFFSET, type);
      ring.putLong(start + SOURCE_OFFSET, source);
      ring.putLong(start + TARGET_OFFSET, target);
      ring.putBytes(start + PAYLOAD_OFFSET, buffer, offset, length);
      ring.putLongRelease(PUBLISHED_OFFSET, position);
    }

    @Override
    public void writeHeartbeat(long deadlineNs, int status) {
      ring.putIntRelease(STATUS_OFFSET, status);
      ring.putLongRelease(DEADLINE_OFFSET, deadlineNs);
    }
  }

  private static final class Reader implements RingReader {
    private final AtomicBuffer ring;
    private final int capacity;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[0]);
    private long position;
    private long lapCount;

    Reader(AtomicBuffer ring) {
      this.ring = ring;
      this.capacity = getCapacity(ring);
      int version = ring.getIntVolatile(0);
      if (version != VERSION) {
        throw new IllegalArgumentException("ring version=" + version + " must be " + VERSION);
      }
      this.position = ring.getLongVolatile(PUBLISHED_OFFSET);
    }

    @Override
    public int poll(RecordHandler handler, int byteLimit) {
      long limit = Math.min(ring.getLongVolatile(PUBLISHED_OFFSET), position + byteLimit);
      int deliveredCount = 0;
      while (position < limit) {
        int index = (int) position & (capacity - 1);
        int start = RECORDS_OFFSET + index;
        int type = ring.getInt(start + TYPE_OFFSET);
        int length = ring.getInt(start);
        boolean isPadding = type == PADDING_TYPE;
        boolean isInBounds = length >= 0 && length <= capacity - index - PAYLOAD_OFFSET;
        boolean isAccepted = false;
        long source = 0;
        long target = 0;
        if (!isPadding && isInBounds) {
          source = ring.getLong(start + SOURCE_OFFSET);
          target = ring.getLong(start + TARGET_OFFSET);
          isAccepted = handler.acceptsRecord(type, target);
          if (isAccepted) {
            copyPayload(start + PAYLOAD_OFFSET, length);
          }
        }
        VarHandle.loadLoadFence();
        boolean isOverwritten = ring.getLongVolatile(CLAIMED_OFFSET) - position > capacity;
        if (isOverwritten || !(isPadding || isInBounds)) {
          lapCount++;
          position = ring.getLongVolatile(PUBLISHED_OFFSET);
          break;
        }
        position += isPadding ? capacity - index : getRecordLength(length);
        if (isAccepted) {
          deliveredCount++;
          handler.onRecord(type, source, target, payload, length);
        }
      }
      return deliveredCount;
    }

    @Override
    public boolean hasUnreadRecords() {
      return ring.getLongVolatile(PUBLISHED_OFFSET) > position;
    }

    private void copyPayload(int offset, int length) {
      if (length > payload.capacity()) {
        payload.wrap(new byte[BitUtil.findNextPositivePowerOfTwo(length)]);
      }
      payload.putBytes(0, ring, offset, length);
    }

    @Override
    public long getHeartbeatDeadlineNs() {
      return ring.getLongVolatile(DEADLINE_OFFSET);
    }

    @Override
    public int getStatus() {
      return ring.getIntVolatile(STATUS_OFFSET);
    }

    @Override
    public long getLapCount() {
      return lapCount;
    }
  }
}
