package io.stategrid.internal.transport;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A bounded sequence of frames that grows on demand. A frame is a message with its addressing.
 *
 * <pre>
 * 0 payloadLength u16, 2 kind u16, 4 sourceMemberId i64, 12 target i64, 20 payload
 * </pre>
 */
final class FrameBuffer {
  /** From socket to socket. The target is a member id, or 0 for whichever member receives it. */
  static final int DIRECT = 1;

  /** Through the relays. The target is a member id. */
  static final int ROUTED = 2;

  /**
   * For every member of one host. The target is the host instance id; unused in a packet's body.
   */
  static final int BROADCAST = 3;

  /** Added to the kind by an intermediate host, so that no frame takes more than two hops. */
  static final int FORWARDED = 4;

  /** A sample of {@link DetourClockExchange}. The target is a host instance id. */
  static final int CLOCK_SAMPLE = 8;

  /** A copy of a broadcast for its own sender. */
  static final int LOOPBACK = 16;

  /** Lengthens a packet of {@link HostProber}, and is ignored. */
  static final int PADDING = 32;

  static final int HEADER_LENGTH = 20;

  private final int capacity;
  private final UnsafeBuffer buffer;
  private byte[] bytes = new byte[0];
  private int length;

  FrameBuffer(int capacity) {
    this.capacity = capacity;
    this.buffer = new UnsafeBuffer(bytes);
  }

  /** Receives the frames of {@link #readFrames}. */
  @FunctionalInterface
  interface FrameHandler {
    void onFrame(int kind, long source, long target, DirectBuffer buffer, int offset, int length);
  }

  /** Returns whether {@code [offset, limit)} consists of whole frames with valid lengths. */
  static boolean isValid(DirectBuffer frames, int offset, int limit) {
    int position = offset;
    while (position + HEADER_LENGTH <= limit) {
      int payloadLength = frames.getChar(position);
      if (payloadLength == 0 || payloadLength > Transport.MAX_MESSAGE_LENGTH) {
        return false;
      }
      position += HEADER_LENGTH + payloadLength;
    }
    return position == limit;
  }

  /** Passes the valid frames in {@code [offset, limit)} to a handler, and returns their count. */
  static int readFrames(DirectBuffer frames, int offset, int limit, FrameHandler handler) {
    int frameCount = 0;
    for (int position = offset; position < limit; frameCount++) {
      int payloadLength = frames.getChar(position);
      handler.onFrame(
          frames.getChar(position + 2),
          frames.getLong(position + 4),
          frames.getLong(position + 12),
          frames,
          position + HEADER_LENGTH,
          payloadLength);
      position += HEADER_LENGTH + payloadLength;
    }
    return frameCount;
  }

  boolean hasRoom(int payloadLength) {
    return length + HEADER_LENGTH + payloadLength <= capacity;
  }

  /** Appends a frame for which {@link #hasRoom} is true. */
  void add(
      int kind, long source, long target, DirectBuffer payload, int offset, int payloadLength) {
    int end = length + HEADER_LENGTH + payloadLength;
    if (end + SectionGuard.MAX_TAG_LENGTH > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(2 * end, capacity) + SectionGuard.MAX_TAG_LENGTH);
      buffer.wrap(bytes);
    }
    buffer.putChar(length, (char) payloadLength);
    buffer.putChar(length + 2, (char) kind);
    buffer.putLong(length + 4, source);
    buffer.putLong(length + 12, target);
    buffer.putBytes(length + HEADER_LENGTH, payload, offset, payloadLength);
    length = end;
  }

  DirectBuffer getBuffer() {
    return buffer;
  }

  /** Returns the backing array, which has room for a tag after the last frame. */
  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  boolean isEmpty() {
    return length == 0;
  }

  void clear() {
    length = 0;
  }
}
