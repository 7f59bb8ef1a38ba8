package io.stategrid.internal.platform;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Adds send buffers to a bound socket, by opening further sockets on its port when it is full.
 *
 * <p>The kernel keeps up to 208 KiB for each address that it cannot resolve, and charges them to
 * the sending socket for 3 s. Two dead hosts thus fill a buffer of the default size, and would stop
 * the traffic to all others. The first socket still receives everything.
 */
final class SendSockets {
  private static final int SOL_SOCKET = 1;
  private static final int SO_REUSEPORT = 15;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

  /** The classic BPF instruction {@code ret #0}, which selects the first socket of the port. */
  private static final long RETURN_ZERO_INSTRUCTION = 0x06;

  private static final int PROGRAM_LENGTH = 16;
  private static final int ARGUMENT_OFFSET = PROGRAM_LENGTH + Long.BYTES;

  private final UnsafeBuffer scratch = new UnsafeBuffer(ByteBuffer.allocateDirect(64));
  private final IntArrayList descriptors = new IntArrayList();
  private final Libc libc;
  private final InetSocketAddress localAddress;
  private final IntSupplier socketFactory;
  private int maxCount;
  private int currentIndex;

  /** {@code socketFactory} returns the descriptor of an unbound socket, or a negative number. */
  SendSockets(
      Libc libc,
      int firstDescriptor,
      InetSocketAddress localAddress,
      int maxCount,
      IntSupplier socketFactory) {
    this.libc = libc;
    this.localAddress = localAddress;
    this.maxCount = maxCount;
    this.socketFactory = socketFactory;
    descriptors.addInt(firstDescriptor);
  }

  int getDescriptor() {
    return descriptors.getInt(currentIndex);
  }

  /**
   * Selects another socket, after {@code fullCount} have been found full in turn. Returns false if
   * all are full and no further one can be opened.
   */
  boolean trySwitchSocket(int fullCount) {
    if (fullCount < descriptors.size()) {
      currentIndex = (currentIndex + 1) % descriptors.size();
      return true;
    }
    if (descriptors.size() < maxCount && tryOpenSocket()) {
      currentIndex = descriptors.size() - 1;
      return true;
    }
    maxCount = descriptors.size();
    return false;
  }

  /** Closes all sockets but the first. */
  void close() {
    while (descriptors.size() > 1) {
      libc.closeDescriptor(descriptors.removeAt(descriptors.size() - 1));
    }
    currentIndex = 0;
  }

  /** The first socket was bound without SO_REUSEPORT, so no other member can have its port. */
  private boolean tryOpenSocket() {
    int descriptor = socketFactory.getAsInt();
    if (descriptor < 0) {
      return false;
    }
    if (enablePortSharing(descriptors.getInt(0))
        && enablePortSharing(descriptor)
        && bindSocket(descriptor)
        && directInputToFirstSocket()) {
      descriptors.addInt(descriptor);
      return true;
    }
    libc.closeDescriptor(descriptor);
    return false;
  }

  private boolean enablePortSharing(int descriptor) {
    scratch.putInt(0, 1);
    return setOption(descriptor, SO_REUSEPORT, Integer.BYTES);
  }

  private boolean bindSocket(int descriptor) {
    int length = new SocketAddressCodec().encode(localAddress, scratch, ARGUMENT_OFFSET);
    long address = scratch.addressOffset() + ARGUMENT_OFFSET;
    return libc.invoke(SystemCall.BIND, descriptor, address, length, 0, 0) == 0;
  }

  /** Writes a {@code sock_fprog}, followed by its one instruction. */
  private boolean directInputToFirstSocket() {
    scratch.putLong(0, 1);
    scratch.putLong(Long.BYTES, scratch.addressOffset() + PROGRAM_LENGTH);
    scratch.putLong(PROGRAM_LENGTH, RETURN_ZERO_INSTRUCTION);
    return setOption(descriptors.getInt(0), SO_ATTACH_REUSEPORT_CBPF, PROGRAM_LENGTH);
  }

  private boolean setOption(int descriptor, int option, int length) {
    long address = scratch.addressOffset();
    return libc.invoke(SystemCall.SETSOCKOPT, descriptor, SOL_SOCKET, option, address, length) == 0;
  }
}
