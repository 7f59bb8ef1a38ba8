package io.stategrid.internal.platform;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The argument of {@code sendmmsg} and {@code recvmmsg}: an array of {@code struct mmsghdr}, each
 * with its own address, two {@code struct iovec}, and a control message for the length of segments.
 *
 * <pre>
 * mmsghdr   0 name*, 8 nameLength u32, 16 iov*, 24 iovCount u64, 32 control*, 40 controlLength u64
 *          48 flags i32, 56 length u32
 * details   0 iovec (base*, length u64), 16 iovec, 32 sockaddr
 * control   0 length u64, 8 level i32, 12 type i32, 16 value
 * </pre>
 */
final class MessageVector {
  static final int SOL_UDP = 17;
  static final int UDP_SEGMENT = 103;
  static final int UDP_GRO = 104;

  private static final int CONTROL_HEADER_LENGTH = 16;
  private static final int CONTROL_LENGTH = 24;
  private static final int ENTRY_LENGTH = 64;
  private static final int IOVEC_LENGTH = 16;
  private static final int NAME_OFFSET = 2 * IOVEC_LENGTH;

  private final int capacity;
  private final UnsafeBuffer memory;
  private final SocketAddressCodec addressCodec = new SocketAddressCodec();

  MessageVector(int capacity) {
    this.capacity = capacity;
    this.memory =
        new UnsafeBuffer(ByteBuffer.allocateDirect(capacity * (2 * ENTRY_LENGTH + CONTROL_LENGTH)));
    for (int index = 0; index < capacity; index++) {
      long detailsAddress = memory.addressOffset() + getDetailsOffset(index);
      memory.putLong(index * ENTRY_LENGTH, detailsAddress + NAME_OFFSET);
      memory.putInt(index * ENTRY_LENGTH + 8, SocketAddressCodec.MAX_LENGTH);
      memory.putLong(index * ENTRY_LENGTH + 16, detailsAddress);
      memory.putLong(index * ENTRY_LENGTH + 24, 2);
      memory.putLong(index * ENTRY_LENGTH + 32, memory.addressOffset() + getControlOffset(index));
      memory.putLong(index * ENTRY_LENGTH + 40, CONTROL_LENGTH);
    }
  }

  /** Returns the native address of the header at {@code index}. */
  long getHeaderAddress(int index) {
    return memory.addressOffset() + (long) index * ENTRY_LENGTH;
  }

  /** Points the first or the second iovec of a message at native memory. */
  void setPart(int index, int partIndex, long address, int length) {
    int offset = getDetailsOffset(index) + partIndex * IOVEC_LENGTH;
    memory.putLong(offset, address);
    memory.putLong(offset + Long.BYTES, length);
  }

  long getPartAddress(int index, int partIndex) {
    return memory.getLong(getDetailsOffset(index) + partIndex * IOVEC_LENGTH);
  }

  int getPartLength(int index, int partIndex) {
    return (int) memory.getLong(getDetailsOffset(index) + partIndex * IOVEC_LENGTH + Long.BYTES);
  }

  /** Has the kernel cut a message into datagrams of {@code segmentLength}; 0 for one datagram. */
  void setSegmentLength(int index, int segmentLength) {
    memory.putLong(index * ENTRY_LENGTH + 40, segmentLength == 0 ? 0 : CONTROL_LENGTH);
    if (segmentLength != 0) {
      int offset = getControlOffset(index);
      memory.putLong(offset, CONTROL_HEADER_LENGTH + Character.BYTES);
      memory.putInt(offset + 8, SOL_UDP);
      memory.putInt(offset + 12, UDP_SEGMENT);
      memory.putInt(offset + CONTROL_HEADER_LENGTH, segmentLength);
    }
  }

  /**
   * Returns the length of each datagram of a message, of which the last may be shorter, or 0 if it
   * is one datagram. It also prepares the entry for the next receive. UDP_GRO is the only control
   * message that the socket has enabled.
   */
  int takeSegmentLength(int index) {
    boolean isSegmented = memory.getLong(index * ENTRY_LENGTH + 40) != 0;
    memory.putLong(index * ENTRY_LENGTH + 40, CONTROL_LENGTH);
    return isSegmented ? memory.getInt(getControlOffset(index) + CONTROL_HEADER_LENGTH) : 0;
  }

  void setPeerAddress(int index, InetSocketAddress address) {
    int length = addressCodec.encode(address, memory, getDetailsOffset(index) + NAME_OFFSET);
    memory.putInt(index * ENTRY_LENGTH + 8, length);
  }

  InetSocketAddress getPeerAddress(int index) {
    return addressCodec.decode(memory, getDetailsOffset(index) + NAME_OFFSET);
  }

  int getReceivedLength(int index) {
    return memory.getInt(index * ENTRY_LENGTH + 56);
  }

  private int getControlOffset(int index) {
    return 2 * capacity * ENTRY_LENGTH + index * CONTROL_LENGTH;
  }

  private int getDetailsOffset(int index) {
    return (capacity + index) * ENTRY_LENGTH;
  }
}
