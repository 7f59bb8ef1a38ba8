package io.stategrid.internal.transport;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A view of the plain text of a packet, or of one segment: its body and the frames of its head. */
final class PacketContent {
  DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  int flags;
  int bodyOffset;
  int bodyLength;
  int headOffset;
  int headLength;

  int getLength() {
    return bodyLength + headLength;
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  /** Returns whether it is a packet by itself. */
  boolean isWhole() {
    return !hasFlag(PacketFormat.HAS_PREDECESSOR | PacketFormat.HAS_SUCCESSOR);
  }

  boolean hasValidFrames() {
    return FrameBuffer.isValid(buffer, bodyOffset, bodyOffset + bodyLength)
        && FrameBuffer.isValid(buffer, headOffset, headOffset + headLength);
  }
}
