package io.stategrid.internal.transport;

import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Received content in a pooled buffer: a segment that waits for a gap, or a growing packet. */
final class StoredContent {
  long arrivalNs;

  private final PacketContent content = new PacketContent();
  private final UnsafeBuffer view = new UnsafeBuffer(new byte[0]);
  private BufferPool.@Nullable Buffer buffer;

  boolean isEmpty() {
    return buffer == null;
  }

  /** Starts empty content of up to {@code capacity} bytes. Returns false if the pool is full. */
  boolean tryStart(BufferPool pool, int capacity, int flags) {
    clear();
    if (pool.getFreeLength() < capacity) {
      return false;
    }
    buffer = pool.acquire(capacity);
    view.wrap(buffer.bytes, 0, capacity);
    content.buffer = view;
    content.flags = flags;
    content.bodyLength = 0;
    content.headOffset = 0;
    content.headLength = 0;
    return true;
  }

  /** Appends a segment, unless it exceeds the capacity or continues the body after the head. */
  boolean tryAppend(PacketContent segment) {
    if (content.getLength() + segment.getLength() > view.capacity()
        || (segment.bodyLength > 0 && content.headLength > 0)) {
      return false;
    }
    view.putBytes(content.bodyLength, segment.buffer, segment.bodyOffset, segment.bodyLength);
    content.bodyLength += segment.bodyLength;
    content.headOffset = content.bodyLength;
    view.putBytes(content.getLength(), segment.buffer, segment.headOffset, segment.headLength);
    content.headLength += segment.headLength;
    return true;
  }

  /** Returns the content, which stays readable after {@link #clear} until the pool is next used. */
  PacketContent getContent() {
    return content;
  }

  void clear() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }
}
