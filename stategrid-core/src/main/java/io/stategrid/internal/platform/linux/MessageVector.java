package io.stategrid.internal.platform.linux;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The argument of {@code sendmmsg} and {@code recvmmsg}: an array of {@code struct mmsghdr}, each
 * with its own address, one {@code struct iovec} and one control message for the segment length.
 *
 * <pre>
 * mmsghdr   0 name*, 8 nameLength u32, 16 iov*, 24 iovCount u64, 32 control*, 40 controlLength u64
 *          48 flags i32, 56 length u32
 * details   0 iovec (base*, length u64), 16 cmsghdr (length u64, level i32, type i32, value)
 *          40 sockaddr
 * </pre>
 */
final class MessageVector {
  private static final int HEADER_LENGTH = 64;
  private static final int DETAILS_LENGTH = 72;
  private static final int CONTROL_OFFSET = 16;
  private static final int CONTROL_HEADER_LENGTH = 16;
  private static final int CONTROL_SPACE = 24;
  private static final int NAME_OFFSET = CONTROL_OFFSET + CONTROL_SPACE;

  private final int capacity;
  private final UnsafeBuffer memory;
  private final SocketAddressCodec addressCodec = new SocketAddressCodec();

  MessageVector(int capacity) {
    this.capacity = capacity;
    memory =
        new UnsafeBuffer(ByteBuffer.allocateDirect(capacity * (HEADER_LENGTH + DETAILS_LENGTH)));
    for (int index = 0; index < capacity; index++) {
      long detailsAddress = memory.addressOffset() + getDetailsOffset(index);
      memory.putLong(index * HEADER_LENGTH, detailsAddress + NAME_OFFSET);
      memory.putInt(index * HEADER_LENGTH + 8, SocketAddressCodec.MAX_LENGTH);
      memory.putLong(index * HEADER_LENGTH + 16, detailsAddress);
      memory.putLong(index * HEADER_LENGTH + 24, 1);
      memory.putLong(index * HEADER_LENGTH + 32, detailsAddress + CONTROL_OFFSET);
      memory.putLong(index * HEADER_LENGTH + 40, CONTROL_SPACE);
    }
  }

  /** Returns the native address of the header at {@code index}. */
  long getHeaderAddress(int index) {
    return memory.addressOffset() + (long) index * HEADER_LENGTH;
  }

  /** Points a message at native memory. */
  void setData(int index, long address, int length) {
    memory.putLong(getDetailsOffset(index), address);
    memory.putLong(getDetailsOffset(index) + Long.BYTES, length);
  }

  /** Has the kernel cut a message into datagrams of {@code segmentLength}; 0 for one datagram. */
  void setSegmentLength(int index, int segmentLength) {
    memory.putLong(index * HEADER_LENGTH + 40, segmentLength == 0 ? 0 : CONTROL_SPACE);
    if (segmentLength != 0) {
      int offset = getDetailsOffset(index) + CONTROL_OFFSET;
      memory.putLong(offset, CONTROL_HEADER_LENGTH + Character.BYTES);
      memory.putInt(offset + 8, SocketOption.UDP_SEGMENT.level);
      memory.putInt(offset + 12, SocketOption.UDP_SEGMENT.number);
      memory.putChar(offset + CONTROL_HEADER_LENGTH, (char) segmentLength);
    }
  }

  boolean isSegmented(int index) {
    return memory.getLong(index * HEADER_LENGTH + 40) != 0;
  }

  /**
   * Returns the length of each datagram that a received message holds, of which the last may be
   * shorter, and prepares the entry for the next call. UDP_GRO is the only control message enabled.
   */
  int takeSegmentLength(int index) {
    int segmentLength =
        isSegmented(index)
            ? memory.getInt(getDetailsOffset(index) + CONTROL_OFFSET + CONTROL_HEADER_LENGTH)
            : getReceivedLength(index);
    memory.putLong(index * HEADER_LENGTH + 40, CONTROL_SPACE);
    return segmentLength;
  }

  void setPeerAddress(int index, InetSocketAddress address) {
    int length = addressCodec.encode(address, memory, getDetailsOffset(index) + NAME_OFFSET);
    memory.putInt(index * HEADER_LENGTH + 8, length);
  }

  InetSocketAddress getPeerAddress(int index) {
    return addressCodec.decode(memory, getDetailsOffset(index) + NAME_OFFSET);
  }

  int getReceivedLength(int index) {
    return memory.getInt(index * HEADER_LENGTH + 56);
  }

  private int getDetailsOffset(int index) {
    return capacity * HEADER_LENGTH + index * DETAILS_LENGTH;
  }
}
