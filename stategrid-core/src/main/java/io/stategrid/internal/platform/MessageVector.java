package io.stategrid.internal.platform;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The argument of {@code sendmmsg} and {@code recvmmsg}: an array of {@code struct mmsghdr}, each
 * with its own address and two {@code struct iovec}.
 *
 * <pre>
 * mmsghdr   0 name*, 8 nameLength u32, 16 iov*, 24 iovCount u64, 48 flags i32, 56 length u32
 * details   0 iovec (base*, length u64), 16 iovec, 32 sockaddr
 * </pre>
 */
final class MessageVector {
  private static final int ENTRY_LENGTH = 64;
  private static final int IOVEC_LENGTH = 16;
  private static final int NAME_OFFSET = 2 * IOVEC_LENGTH;

  private final int capacity;
  private final UnsafeBuffer memory;
  private final SocketAddressCodec addressCodec = new SocketAddressCodec();

  MessageVector(int capacity) {
    this.capacity = capacity;
    this.memory = new UnsafeBuffer(ByteBuffer.allocateDirect(2 * capacity * ENTRY_LENGTH));
    for (int index = 0; index < capacity; index++) {
      long detailsAddress = memory.addressOffset() + getDetailsOffset(index);
      memory.putLong(index * ENTRY_LENGTH, detailsAddress + NAME_OFFSET);
      memory.putInt(index * ENTRY_LENGTH + 8, SocketAddressCodec.MAX_LENGTH);
      memory.putLong(index * ENTRY_LENGTH + 16, detailsAddress);
      memory.putLong(index * ENTRY_LENGTH + 24, 2);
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

  private int getDetailsOffset(int index) {
    return (capacity + index) * ENTRY_LENGTH;
  }
}
