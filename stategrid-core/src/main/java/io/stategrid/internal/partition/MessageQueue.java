package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.MessageReader;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Messages that wait for a primary, in their order of arrival. Each follows its length i32, its
 * sender's member id i64 and its expiry time i64. Unlike a ring, the queue returns to the same
 * cache lines whenever it is empty.
 */
final class MessageQueue {
  private static final int MEMBER_ID_OFFSET = Integer.BYTES;
  private static final int EXPIRY_TIME_OFFSET = MEMBER_ID_OFFSET + Long.BYTES;
  static final int HEADER_LENGTH = EXPIRY_TIME_OFFSET + Long.BYTES;

  private final int maxIdleCapacity;
  private ExpandableArrayBuffer messages = new ExpandableArrayBuffer();
  private int headOffset;
  private int tailOffset;

  /** The sequence at which the service of the oldest message was interrupted, or 0. */
  long resumeSequence;

  /** Creates a queue that frees a buffer of over {@code maxIdleCapacity} bytes when it is empty. */
  MessageQueue(int maxIdleCapacity) {
    this.maxIdleCapacity = maxIdleCapacity;
  }

  /** Returns the bytes of all messages and their headers. */
  int getLength() {
    return tailOffset - headOffset;
  }

  void addMessage(long memberId, long expiryTimeNs, DirectBuffer message) {
    if (headOffset > 0 && headOffset >= getLength()) {
      System.arraycopy(messages.byteArray(), headOffset, messages.byteArray(), 0, getLength());
      tailOffset -= headOffset;
      headOffset = 0;
    }
    messages.putInt(tailOffset, message.capacity());
    messages.putLong(tailOffset + MEMBER_ID_OFFSET, memberId);
    messages.putLong(tailOffset + EXPIRY_TIME_OFFSET, expiryTimeNs);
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

  long getOldestExpiryTimeNs() {
    return messages.getLong(headOffset + EXPIRY_TIME_OFFSET);
  }

  MessageReader wrapMessage(int offset, MessageReader reader) {
    int start = headOffset + offset;
    return reader.wrap(messages, start + HEADER_LENGTH, messages.getInt(start));
  }

  /** Moves the messages of {@code memberId} to a new queue. This one must have messages. */
  MessageQueue extractMessages(long memberId) {
    MessageQueue target = new MessageQueue(maxIdleCapacity);
    if (getMemberId(0) == memberId) {
      target.resumeSequence = resumeSequence;
      resumeSequence = 0;
    }
    int keptLength = 0;
    for (int offset = 0; offset < getLength(); ) {
      int length = getMessageLength(offset);
      byte[] bytes = messages.byteArray();
      if (getMemberId(offset) == memberId) {
        target.messages.putBytes(target.tailOffset, bytes, headOffset + offset, length);
        target.tailOffset += length;
      } else {
        System.arraycopy(bytes, headOffset + offset, bytes, headOffset + keptLength, length);
        keptLength += length;
      }
      offset += length;
    }
    tailOffset = headOffset + keptLength;
    return target;
  }

  /** Removes the oldest message, and returns its length with its header. */
  int removeOldestMessage() {
    int length = getMessageLength(0);
    headOffset += length;
    resumeSequence = 0;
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
