package io.stategrid.internal.consensus;

import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Appends the primitives of the control formats to a growing array. See {@link WireReader}. */
public final class WireWriter {
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private int length;
  private int longestValueOffset;
  private int longestValueLength;

  /** Writes the low 8 bits of {@code value}. */
  public WireWriter writeByte(int value) {
    buffer.putByte(length++, (byte) value);
    return this;
  }

  /** Writes one byte, 0 or 1. */
  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes 8 bytes, little endian. */
  public WireWriter writeLong(long value) {
    buffer.putLong(length, value, ByteOrder.LITTLE_ENDIAN);
    length += Long.BYTES;
    return this;
  }

  /** Writes {@code value} as unsigned LEB128: 1 byte below 128, at most 10 bytes. */
  public WireWriter writeVarint(long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      writeByte((int) remaining | 0x80);
    }
    return writeByte((int) remaining);
  }

  /** Writes a varint length and the bytes. */
  public WireWriter writeBytes(byte[] value) {
    writeVarint(value.length);
    if (value.length > longestValueLength) {
      longestValueOffset = length;
      longestValueLength = value.length;
    }
    buffer.putBytes(length, value);
    length += value.length;
    return this;
  }

  /** Writes {@code value} as UTF-8 bytes. */
  public WireWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes the IP address as bytes and the port as a varint; {@code address} is resolved. */
  public WireWriter writeAddress(InetSocketAddress address) {
    return writeBytes(address.getAddress().getAddress()).writeVarint(address.getPort());
  }

  /** Writes a varint count and calls {@code elementWriter} for each element. */
  public <T> WireWriter writeList(List<T> elements, Consumer<T> elementWriter) {
    writeVarint(elements.size());
    elements.forEach(elementWriter);
    return this;
  }

  /** Discards everything written. */
  public WireWriter reset() {
    length = 0;
    longestValueOffset = 0;
    longestValueLength = 0;
    return this;
  }

  /** Returns the buffer whose first {@link #getLength} bytes have been written. */
  public DirectBuffer getBuffer() {
    return buffer;
  }

  /** Returns where the longest array that {@link #writeBytes} has written begins. */
  public int getLongestValueOffset() {
    return longestValueOffset;
  }

  public int getLength() {
    return length;
  }

  /** Returns a copy of everything written. */
  public byte[] toByteArray() {
    return Arrays.copyOf(buffer.byteArray(), length);
  }
}
