package io.stategrid.internal.protocol;

import io.stategrid.internal.transport.Transport;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reusable sequential encoder of one outgoing message. */
public final class MessageWriter {
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Transport.MAX_MESSAGE_LENGTH]);
  private final Transport transport;
  private int position;
  private long messageCount;

  public MessageWriter(Transport transport) {
    this.transport = transport;
  }

  /** Discards the current message and starts one of {@code type}. */
  public MessageWriter begin(byte type) {
    position = 0;
    messageCount++;
    return putByte(type);
  }

  /** Returns how many messages have been started. */
  public long getMessageCount() {
    return messageCount;
  }

  /** Starts a message whose first field is a partition id. */
  public MessageWriter begin(byte type, int partitionId) {
    return begin(type).putShort(partitionId);
  }

  public MutableDirectBuffer getBuffer() {
    return buffer;
  }

  public int getPosition() {
    return position;
  }

  /** Moves the end of the message, after a codec has written to {@link #getBuffer}. */
  public void setPosition(int position) {
    this.position = position;
  }

  public int getRemainingLength() {
    return buffer.capacity() - position;
  }

  public MessageWriter putByte(byte value) {
    buffer.putByte(position, value);
    position += Byte.BYTES;
    return this;
  }

  public MessageWriter putBoolean(boolean value) {
    return putByte(value ? (byte) 1 : 0);
  }

  public MessageWriter putShort(int value) {
    buffer.putShort(position, (short) value);
    position += Short.BYTES;
    return this;
  }

  public MessageWriter putInt(int value) {
    buffer.putInt(position, value);
    position += Integer.BYTES;
    return this;
  }

  public MessageWriter putLong(long value) {
    buffer.putLong(position, value);
    position += Long.BYTES;
    return this;
  }

  public MessageWriter putBytes(DirectBuffer source, int offset, int length) {
    buffer.putBytes(position, source, offset, length);
    position += length;
    return this;
  }

  public MessageWriter putBytes(byte[] source, int length) {
    buffer.putBytes(position, source, 0, length);
    position += length;
    return this;
  }

  /** Sends the message through the relays. */
  public void send(long memberId) {
    transport.send(memberId, buffer, 0, position);
  }

  /** Sends the message on a path that does not depend on any relay. */
  public void sendDirect(long memberId) {
    transport.sendDirect(memberId, buffer, 0, position);
  }

  /** Sends the message to a member and to the other members of its host. */
  public void sendToHost(long memberId) {
    transport.sendToHost(memberId, buffer, 0, position);
  }

  public void routeToHost(long memberId) {
    transport.routeToHost(memberId, buffer, 0, position);
  }

  public void broadcast() {
    transport.broadcast(buffer, 0, position);
  }

  /** Returns a copy of the message, for sending it later. */
  public byte[] toByteArray() {
    byte[] bytes = new byte[position];
    buffer.getBytes(0, bytes);
    return bytes;
  }

  /** Replaces the current message with one that was saved. */
  public MessageWriter restore(DirectBuffer message, int offset, int length) {
    position = 0;
    return putBytes(message, offset, length);
  }
}
