package io.stategrid.internal.stream;

import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.transport.BroadcastExpander;
import io.stategrid.internal.transport.Transport;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compresses a FRAME for the network. Rows of one length mostly come from one table and differ in
 * few bytes, so each is stored as its XOR with an earlier one, without the zero bytes. No state
 * passes from one frame to the next.
 *
 * <pre>
 * PACKED_FRAME: segments, which decode to a FRAME without its type
 * segment:      length u16, distance u16 (back to the reference; 0 = none), then for each 8 bytes
 *               a mask u8 and the bytes of the XOR that are not zero
 * </pre>
 */
public final class FramePacker implements BroadcastExpander {
  private static final int MAX_LENGTH = Transport.MAX_MESSAGE_LENGTH;
  private static final int SEGMENT_HEADER_LENGTH = 4;
  private static final int REFERENCE_COUNT = 61;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long VALUE_BITS = 0x7F7F7F7F7F7F7F7FL;

  // Whole words are read and written, so both buffers extend beyond the longest message.
  private final byte[] frameBytes = new byte[MAX_LENGTH + 2 * Long.BYTES];
  private final UnsafeBuffer plain = new UnsafeBuffer(frameBytes, 1, frameBytes.length - 1);
  private final UnsafeBuffer expanded = new UnsafeBuffer(frameBytes);
  private final UnsafeBuffer packed = new UnsafeBuffer(new byte[2 * MAX_LENGTH]);

  /** The offset of the newest segment by its length modulo the array's, or 0. */
  private final int[] referenceOffsets = new int[REFERENCE_COUNT];

  /** Replaces the FRAME in {@code writer} by a PACKED_FRAME, if that is shorter. */
  void pack(MessageWriter writer) {
    int length = writer.getPosition() - 1;
    plain.putBytes(0, writer.getBuffer(), 1, length);
    Arrays.fill(referenceOffsets, 0);
    int packedLength = 0;
    int offset = 0;
    int headerLength = FramePublisher.FRAME_HEADER_LENGTH + FramePublisher.SECTION_HEADER_LENGTH;
    for (; offset < length; headerLength = FramePublisher.SECTION_HEADER_LENGTH) {
      packedLength = packSegment(offset, headerLength, 0, packedLength);
      offset += headerLength;
      for (int end = offset + plain.getChar(offset - Character.BYTES);
          offset < end;
          offset += ChangeBatch.getLength(plain, offset)) {
        packedLength = packBatch(offset, packedLength);
      }
    }
    if (packedLength < length) {
      writer.begin(MessageType.PACKED_FRAME).putBytes(packed, 0, packedLength);
    }
  }

  /**
   * Points {@code reader}, which is after the type of a PACKED_FRAME, at the body of its FRAME.
   *
   * @throws MalformedMessageException if a segment exceeds the message or refers to no earlier data
   */
  public MessageReader unpack(MessageReader reader) {
    int packedLength = reader.getRemainingLength();
    return reader.wrap(
        plain, 0, unpackSegments(reader.getBuffer(), reader.skip(packedLength), packedLength));
  }

  @Override
  public @Nullable DirectBuffer expandMessage(DirectBuffer buffer, int offset, int length) {
    if (buffer.getByte(offset) != MessageType.PACKED_FRAME) {
      return null;
    }
    try {
      expanded.wrap(frameBytes, 0, 1 + unpackSegments(buffer, offset + 1, length - 1));
      frameBytes[0] = MessageType.FRAME;
      return expanded;
    } catch (MalformedMessageException _) {
      return null; // Each member reports it when it unpacks the message itself.
    }
  }

  /** Decodes segments into the plain buffer, and returns their decoded length. */
  private int unpackSegments(DirectBuffer source, int sourceOffset, int packedLength) {
    packed.putBytes(0, source, sourceOffset, packedLength);
    int offset = 0;
    int position = 0;
    while (position < packedLength) {
      int length = packed.getChar(position);
      int distance = packed.getChar(position + Character.BYTES);
      if (offset + length >= MAX_LENGTH || distance > offset) {
        throw new MalformedMessageException(
            "segment at offset=%d has length=%d and distance=%d"
                .formatted(offset, length, distance));
      }
      position += SEGMENT_HEADER_LENGTH;
      int word = offset;
      for (offset += length; word < offset && position < packedLength; word += Long.BYTES) {
        int mask = Byte.toUnsignedInt(packed.getByte(position));
        long difference =
            Long.expand(packed.getLong(position + 1), Long.expand(mask, LOW_BITS) * 0xFF);
        plain.putLong(word, difference ^ (distance == 0 ? 0 : plain.getLong(word - distance)));
        position += 1 + Integer.bitCount(mask);
      }
      if (word < offset || position > packedLength) {
        throw new MalformedMessageException("segment exceeds message length=" + packedLength);
      }
    }
    return offset;
  }

  /** Encodes the header and each row of a batch at {@code position}, and returns the end. */
  private int packBatch(int batch, int position) {
    int end = packSimilar(batch, ChangeBatch.HEADER_LENGTH, position);
    int limit = batch + ChangeBatch.getLength(plain, batch);
    for (int row = batch + ChangeBatch.HEADER_LENGTH, length; row < limit; row += length) {
      length = RowRecord.skip(plain, ChangeBatch.getRecordOffset(plain, row)) - row;
      end = packSimilar(row, length, end);
    }
    return end;
  }

  /** Encodes one segment against the newest one of about its length. */
  private int packSimilar(int offset, int length, int position) {
    int slot = length % REFERENCE_COUNT;
    int distance = referenceOffsets[slot] == 0 ? 0 : offset - referenceOffsets[slot];
    referenceOffsets[slot] = offset;
    return packSegment(offset, length, distance, position);
  }

  /** Encodes one segment at {@code position} of the packed buffer, and returns its end. */
  private int packSegment(int offset, int length, int distance, int position) {
    packed.putChar(position, (char) length);
    packed.putChar(position + Character.BYTES, (char) distance);
    int end = position + SEGMENT_HEADER_LENGTH;
    for (int word = offset; word < offset + length; word += Long.BYTES) {
      long difference = plain.getLong(word) ^ (distance == 0 ? 0 : plain.getLong(word - distance));
      int excessLength = Math.max(0, word + Long.BYTES - offset - length);
      difference &= -1L >>> (excessLength * Byte.SIZE);
      long flags = ((((difference & VALUE_BITS) + VALUE_BITS) | difference) >>> 7) & LOW_BITS;
      packed.putByte(end, (byte) Long.compress(flags, LOW_BITS));
      packed.putLong(end + 1, Long.compress(difference, flags * 0xFF));
      end += 1 + Long.bitCount(flags);
    }
    return end;
  }
}
