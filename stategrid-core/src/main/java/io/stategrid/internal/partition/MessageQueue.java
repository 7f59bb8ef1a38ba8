package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.MessageReader;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The messages that wait for one partition, in their order of arrival. Each follows its length i32
 * and its sender's member id i64. Unlike a ring, the queue returns to the same cache lines whenever
 * it is empty.
 */
final class MessageQueue {
  private static final int MEMBER_ID_OFFSET = Integer.BYTES;
  static final int HEADER_LENGTH = MEMBER_ID_OFFSET + Long.BYTES;

  private final int maxIdleCapacity;
  private ExpandableArrayBuffer messages = new ExpandableArrayBuffer();
  private int headOffset;
  private int tailOffset;

  /** Creates a queue that frees a buffer of over {@code maxIdleCapacity} bytes when it is empty. */
  MessageQueue(int maxIdleCapacity) {
    this.maxIdleCapacity = maxIdleCapacity;
  }

  /** Returns the bytes of all messages and their headers. */
  int getLength() {
    return tailOffset - headOffset;
  }

  void addMessage(long memberId, DirectBuffer message) {
    if (headOffset > 0 && headOffset >= getLength()) {
      System.arraycopy(messages.byteArray(), headOffset, messages.byteArray(), 0, getLength());
      tailOffset -= headOffset;
      headOffset = 0;
    }
    messages.putInt(tailOffset, message.capacity());
    messages.putLong(tailOffset + MEMBER_ID_OFFSET, memberId);
    messages.putBytes(tailOffset + HEADER_LENGTH, message, 0, message.capacity());
    tailOffset += HEADER_LENGTH + message.capacity();
  }

  /** Returns the length, with its header, of the message {@code offset} bytes after the oldest. */
  int getMessageLength(int offset) {
    return HEADER_LENGTH + messages.getInt(headOffset + offset);
  }

  long getMemberId(int offset) {
    return messages.getLong(headOffset + offset + MEMBER_ID_OFFSET);
  }

  MessageReader wrapMessage(int offset, MessageReader reader) {
    int start = headOffset + offset;
    return reader.wrap(messages, start + HEADER_LENGTH, messages.getInt(start));
  }

  /** Removes the oldest message, and returns its length with its header. */
  int removeOldestMessage() {
    int length = getMessageLength(0);
    headOffset += length;
    if (headOffset == tailOffset) {
      headOffset = 0;
      tailOffset = 0;
      if (messages.capacity() > maxIdleCapacity) {
        messages = new ExpandableArrayBuffer();
      }
    }
    return length;
  }
}
