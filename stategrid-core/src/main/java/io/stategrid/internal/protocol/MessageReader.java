package io.stategrid.internal.protocol;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reusable sequential decoder of one message. It never reads past the end of the message. */
public final class MessageReader {
  private final UnsafeBuffer buffer = new UnsafeBuffer(0, 0);
  private final int partitionCount;
  private int position;
  private int limit;

  public MessageReader(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Starts to decode a message, which then occupies offsets 0 to {@code length}. */
  public MessageReader wrap(DirectBuffer source, int offset, int length) {
    buffer.wrap(source, offset, length);
    position = 0;
    limit = length;
    return this;
  }

  /** Returns the buffer to which the offsets of {@link #skip} refer. */
  public DirectBuffer getBuffer() {
    return buffer;
  }

  /** Returns the offset of the next byte. */
  public int getPosition() {
    return position;
  }

  public int getRemainingLength() {
    return limit - position;
  }

  /** Consumes {@code length} bytes and returns the offset of the first. */
  public int skip(int length) {
    int offset = position;
    requireRemaining(length);
    position = offset + length;
    return offset;
  }

  /** This and {@link #skip} are short enough to be inlined; see InliningLimiter. */
  private void requireRemaining(int length) {
    if (length < 0 || length > limit - position) {
      throw createLengthError(length);
    }
  }

  private MalformedMessageException createLengthError(int length) {
    return new MalformedMessageException(
        "field of length=%d at offset=%d exceeds message length=%d"
            .formatted(length, position, limit));
  }

  public byte getByte() {
    return buffer.getByte(skip(Byte.BYTES));
  }

  public boolean getBoolean() {
    return getByte() != 0;
  }

  public int getUnsignedShort() {
    return Short.toUnsignedInt(buffer.getShort(skip(Short.BYTES)));
  }

  public int getInt() {
    return buffer.getInt(skip(Integer.BYTES));
  }

  public long getLong() {
    return buffer.getLong(skip(Long.BYTES));
  }

  /** Decodes a partition id (u16) and checks its range. */
  public int getPartitionId() {
    return checkPartitionId(getUnsignedShort());
  }

  /** Returns {@code partitionId}, which has been decoded from this message, if it is valid. */
  public int checkPartitionId(int partitionId) {
    if (partitionId >= partitionCount) {
      throw new MalformedMessageException(
          "partitionId=" + partitionId + " must be below partitionCount=" + partitionCount);
    }
    return partitionId;
  }
}
