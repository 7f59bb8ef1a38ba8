package io.stategrid.internal.transport;

import org.jspecify.annotations.Nullable;

/** The content of one numbered datagram, kept by a {@link SendQueue} until it is acknowledged. */
final class Segment {
  enum State {
    UNSENT,
    IN_FLIGHT,
    LOST,
    RECEIVED
  }

  State state = State.UNSENT;
  long number;

  /** The {@link PacketFormat} flags that are the same in every transmission. */
  int flags;

  /** A part of the packet's frames in plain text. Each transmission seals it again. */
  BufferPool.@Nullable Buffer head;

  int headLength;

  /** A sealed slice of a body, which the segments to all its targets share. */
  BufferPool.@Nullable Buffer body;

  /** Includes the tag. */
  int bodyLength;

  long bodySequence;

  /** When it was queued, and later when it was first sent. */
  long timeNs;

  int sendCount;

  /** The sequence of its latest datagram. */
  long lastSequence;

  /** The length of its latest datagram. */
  int datagramLength;

  void setHead(BufferPool pool, byte[] bytes, int offset, int length) {
    head = pool.acquire(length);
    headLength = length;
    System.arraycopy(bytes, offset, head.bytes, 0, length);
  }

  /** Returns what it counts against the limits of a queue, as the kernel counts its overhead. */
  int getCharge() {
    return headLength + bodyLength + PacketFormat.HOST_PART_END;
  }

  void clear() {
    if (head != null) {
      head.release();
      head = null;
    }
    if (body != null) {
      body.release();
      body = null;
    }
    headLength = 0;
    bodyLength = 0;
    bodySequence = 0;
    sendCount = 0;
  }
}
