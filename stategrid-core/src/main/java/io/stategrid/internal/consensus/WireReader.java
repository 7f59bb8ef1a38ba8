package io.stategrid.internal.consensus;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Reads what {@link WireWriter} wrote. Every method throws {@link WireFormatException} for invalid
 * input, and allocates no more than is proportional to the input's length.
 */
public final class WireReader {
  private static final int MAX_PORT = 65_535;

  private ByteBuffer buffer;

  /** Reads {@code bytes} from the start, without copying them. */
  public WireReader(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Starts to read a copy of these bytes, which overwrites this reader's array if it fits. */
  public WireReader reset(DirectBuffer source, int offset, int length) {
    if (buffer.capacity() < length) {
      buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }
    source.getBytes(offset, buffer.array(), 0, length);
    buffer.clear().limit(length);
    return this;
  }

  /** Returns whether unread bytes remain. */
  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    requireRemaining(1);
    return Byte.toUnsignedInt(buffer.get());
  }

  /** Reads a byte that must be the format's {@code expectedVersion}. */
  public void readFormatVersion(int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new WireFormatException(
          "formatVersion=" + version + " differs from expected=" + expectedVersion);
    }
  }

  /** Reads the version of a stored format, and fails unless it is within the given bounds. */
  public int readFormatVersion(int oldestVersion, int newestVersion) {
    int version = readByte();
    if (version < oldestVersion || version > newestVersion) {
      throw new WireFormatException(
          "formatVersion=%d is not between %d and %d"
              .formatted(version, oldestVersion, newestVersion));
    }
    return version;
  }

  /** Reads one byte as a flag. */
  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads 8 bytes. */
  public long readLong() {
    requireRemaining(Long.BYTES);
    return buffer.getLong();
  }

  /** Reads an unsigned LEB128 number. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new WireFormatException("varint before offset=" + buffer.position() + " is too long");
  }

  /** Reads a varint from 0 to {@code limit - 1}. */
  public int readIndex(int limit) {
    long value = readVarint();
    if (value < 0 || value >= limit) {
      throw new WireFormatException("value=" + value + " is not below limit=" + limit);
    }
    return (int) value;
  }

  /** Reads a varint that fits a non-negative int. */
  public int readInt() {
    return readIndex(Integer.MAX_VALUE);
  }

  /** Reads a varint and returns the element of {@code choices} at that index. */
  public <T> T readChoice(List<T> choices) {
    return choices.get(readIndex(choices.size()));
  }

  /** Reads a varint length and that many bytes. */
  public byte[] readBytes() {
    int length = readInt();
    requireRemaining(length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  /** Reads UTF-8 bytes. */
  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  /** Reads an IP address and a port, with no name lookup. */
  public InetSocketAddress readAddress() {
    byte[] bytes = readBytes();
    try {
      return new InetSocketAddress(InetAddress.getByAddress(bytes), readIndex(MAX_PORT + 1));
    } catch (UnknownHostException e) {
      throw new WireFormatException("addressLength=" + bytes.length + " is not 4 or 16");
    }
  }

  /** Reads a varint count and that many elements, each at least one byte long. */
  public <T> List<T> readList(Supplier<T> elementReader) {
    int count = readInt();
    requireRemaining(count);
    List<T> elements = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  private void requireRemaining(int length) {
    if (length > buffer.remaining()) {
      throw new WireFormatException(
          "length=" + length + " exceeds remainingLength=" + buffer.remaining());
    }
  }
}
