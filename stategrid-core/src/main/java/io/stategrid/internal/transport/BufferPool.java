package io.stategrid.internal.transport;

import org.jspecify.annotations.Nullable;

/**
 * Reference-counted byte arrays whose lengths are powers of two, allocated on demand and reused.
 */
final class BufferPool {
  private static final int MIN_BUFFER_LENGTH = 256;

  private final @Nullable Buffer[] freeLists = new Buffer[Integer.SIZE];
  private final int capacity;
  private int usedLength;
  private int cachedLength;

  /** An array that returns to its pool when its last reference is released. */
  final class Buffer {
    final byte[] bytes;
    private int referenceCount;
    private @Nullable Buffer next;

    private Buffer(int length) {
      bytes = new byte[length];
    }

    Buffer retain() {
      referenceCount++;
      return this;
    }

    void release() {
      if (--referenceCount > 0) {
        return;
      }
      usedLength -= bytes.length;
      if (usedLength + cachedLength + bytes.length <= capacity) {
        int listIndex = getListIndex(bytes.length);
        next = freeLists[listIndex];
        freeLists[listIndex] = this;
        cachedLength += bytes.length;
      }
    }
  }

  BufferPool(int capacity) {
    this.capacity = capacity;
  }

  /** Returns the unused part of the capacity, which a caller checks before it acquires buffers. */
  int getFreeLength() {
    return capacity - usedLength;
  }

  /** Returns a buffer of at least {@code length} bytes, with one reference. */
  Buffer acquire(int length) {
    int listIndex = getListIndex(length);
    Buffer buffer = freeLists[listIndex];
    if (buffer == null) {
      buffer = new Buffer(1 << listIndex);
    } else {
      freeLists[listIndex] = buffer.next;
      buffer.next = null;
      cachedLength -= buffer.bytes.length;
    }
    usedLength += buffer.bytes.length;
    return buffer.retain();
  }

  private static int getListIndex(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(length, MIN_BUFFER_LENGTH) - 1);
  }
}
