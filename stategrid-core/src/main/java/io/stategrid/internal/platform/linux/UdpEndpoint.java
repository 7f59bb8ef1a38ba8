package io.stategrid.internal.platform.linux;

import io.stategrid.GridException;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.linux.Libc.SystemCall;
import java.lang.System.Logger.Level;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A UDP socket that sends and receives a batch of datagrams per system call, and never fragments
 * one. Where the kernel can, consecutive datagrams of one length to one target pass through its
 * network stack as one message (UDP_SEGMENT and UDP_GRO).
 *
 * <p>Deferred datagrams arrive on a second socket with the same port, on which no thread waits.
 */
public final class UdpEndpoint implements DatagramEndpoint {
  private static final System.Logger LOGGER = MemberLogger.of(UdpEndpoint.class);
  private static final AtomicBoolean HAS_REPORTED_BUFFER_LIMIT = new AtomicBoolean();

  private static final int SOCK_DGRAM_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final int PMTUDISC_DO = 2;

  /** Assumed while the kernel has no route, so that no datagram is sent anyway. */
  private static final int DEFAULT_MTU = 1500;

  /** The most datagrams in one message that every kernel with UDP_SEGMENT accepts. */
  private static final int MAX_SEGMENT_COUNT = 64;

  private static final int REQUESTED_BUFFER_LENGTH = 16 << 20;
  private static final int SUFFICIENT_BUFFER_LENGTH = 4 << 20;
  private static final int SEND_BATCH_SIZE = 64;
  private static final int RECEIVE_BATCH_SIZE = 16;
  private static final int SEND_BUFFER_LENGTH = 512 * 1024;

  /** Not a power of two, so that the slots' first cache lines do not share a cache set. */
  private static final int RECEIVE_SLOT_LENGTH = 65_536 + 256;

  private final Libc libc = new Libc();
  private final UnsafeBuffer scratch = new UnsafeBuffer(ByteBuffer.allocateDirect(64));
  private final MessageVector outbound = new MessageVector(SEND_BATCH_SIZE);
  private final MessageVector inbound = new MessageVector(RECEIVE_BATCH_SIZE);
  private final UnsafeBuffer sendBuffer =
      new UnsafeBuffer(ByteBuffer.allocateDirect(SEND_BUFFER_LENGTH));
  private final UnsafeBuffer[] receiveSlots = new UnsafeBuffer[RECEIVE_BATCH_SIZE];
  private final UnsafeBuffer segment = new UnsafeBuffer(new byte[0]);
  private final SocketAddressCodec codec = new SocketAddressCodec();
  private final IntHashSet reportedErrors = new IntHashSet();
  private final int[] receivedSegmentLengths = new int[RECEIVE_BATCH_SIZE];
  private final InetSocketAddress localAddress;
  private final InetSocketAddress routeSourceAddress;
  private int descriptor;
  private int deferredDescriptor = -1;
  private int queuedCount;
  private int sendBufferLength;
  private boolean isSegmentationEnabled;

  // The last queued message, while further datagrams can join it.
  private @Nullable InetSocketAddress messageTarget;
  private boolean isMessageDeferred;
  private int messageOffset;
  private int segmentLength;
  private int segmentCount;

  /**
   * Binds a socket; port 0 selects a free port.
   *
   * @throws GridException if the address is in use or does not belong to this machine
   */
  public UdpEndpoint(InetSocketAddress bindAddress) {
    if (bindAddress.isUnresolved()) {
      throw new GridException("bindAddress=" + bindAddress + " does not resolve to an IP address");
    }
    int family = SocketAddressCodec.getFamily(bindAddress);
    descriptor = libc.invoke(SystemCall.SOCKET, family, SOCK_DGRAM_NONBLOCK_CLOEXEC, 0, 0, 0);
    if (descriptor < 0) {
      throw createBindError(bindAddress, -descriptor);
    }
    localAddress = bindSocket(bindAddress);
    routeSourceAddress = new InetSocketAddress(localAddress.getAddress(), 0);
    enlargeSocketBuffer(SocketOption.SO_RCVBUF, "net.core.rmem_max");
    openDeferredSocket(family);
    enlargeSocketBuffer(SocketOption.SO_SNDBUF, "net.core.wmem_max");
    // An IPv6 socket also sends to IPv4 addresses, and an IPv4 socket refuses the second option.
    setOption(descriptor, SocketOption.IP_MTU_DISCOVER, PMTUDISC_DO);
    setOption(descriptor, SocketOption.IPV6_MTU_DISCOVER, PMTUDISC_DO);
    setOption(descriptor, SocketOption.UDP_GRO, 1);
    isSegmentationEnabled = getOption(descriptor, SocketOption.UDP_SEGMENT) >= 0;
    ByteBuffer slots = ByteBuffer.allocateDirect(RECEIVE_BATCH_SIZE * RECEIVE_SLOT_LENGTH);
    for (int index = 0; index < RECEIVE_BATCH_SIZE; index++) {
      UnsafeBuffer slot =
          new UnsafeBuffer(slots.slice(index * RECEIVE_SLOT_LENGTH, RECEIVE_SLOT_LENGTH));
      receiveSlots[index] = slot;
      inbound.setData(index, slot.addressOffset(), RECEIVE_SLOT_LENGTH);
    }
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  /** Connects a second socket, which sends nothing, so that the kernel selects the route. */
  @Override
  public int getMtu(InetSocketAddress target) {
    if (target.isUnresolved()) {
      return DEFAULT_MTU;
    }
    int family = SocketAddressCodec.getFamily(target);
    int routeDescriptor =
        libc.invoke(SystemCall.SOCKET, family, SOCK_DGRAM_NONBLOCK_CLOEXEC, 0, 0, 0);
    if (routeDescriptor < 0) {
      return DEFAULT_MTU;
    }
    if (family == SocketAddressCodec.getFamily(localAddress)) {
      // The route can depend on the source address.
      invokeWithAddress(SystemCall.BIND, routeDescriptor, routeSourceAddress);
    }
    int mtu = invokeWithAddress(SystemCall.CONNECT, routeDescriptor, target);
    if (mtu == 0) {
      boolean isIpv6 = target.getAddress() instanceof Inet6Address;
      mtu = getOption(routeDescriptor, isIpv6 ? SocketOption.IPV6_MTU : SocketOption.IP_MTU);
    }
    libc.closeDescriptor(routeDescriptor);
    return mtu > 0 ? mtu : DEFAULT_MTU;
  }

  @Override
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    if (target.isUnresolved()) {
      return;
    }
    int length = headLength + bodyLength;
    if (queuedCount == SEND_BATCH_SIZE || sendBufferLength + length > SEND_BUFFER_LENGTH) {
      flush();
    }
    // The kernel may steer a whole message by its first datagram.
    boolean isDeferred = DatagramEndpoint.isDeferred(head, headLength);
    if (isDeferred == isMessageDeferred && canJoinMessage(target, length)) {
      outbound.setSegmentLength(queuedCount - 1, segmentLength);
    } else {
      messageTarget = target;
      isMessageDeferred = isDeferred;
      messageOffset = sendBufferLength;
      segmentLength = length;
      segmentCount = 0;
      outbound.setPeerAddress(queuedCount, target);
      outbound.setSegmentLength(queuedCount++, 0);
    }
    segmentCount++;
    sendBuffer.putBytes(sendBufferLength, head, 0, headLength);
    sendBuffer.putBytes(sendBufferLength + headLength, body, 0, bodyLength);
    sendBufferLength += length;
    outbound.setData(
        queuedCount - 1,
        sendBuffer.addressOffset() + messageOffset,
        sendBufferLength - messageOffset);
  }

  @Override
  public void flush() {
    int index = 0;
    while (index < queuedCount && descriptor >= 0) {
      long headers = outbound.getHeaderAddress(index);
      int result = libc.invoke(SystemCall.SENDMMSG, descriptor, headers, queuedCount - index, 0, 0);
      if (result > 0) {
        index += result;
      } else if (result != -Libc.EINTR) {
        handleSendError(-result, index++);
      }
    }
    queuedCount = 0;
    sendBufferLength = 0;
    messageTarget = null;
  }

  @Override
  public int receive(DatagramHandler handler, int limit) {
    // A deferred datagram is usually older than the one that has ended the sleep.
    int deferredCount =
        deferredDescriptor < 0 ? 0 : receiveFrom(deferredDescriptor, handler, limit);
    return deferredCount + receiveFrom(descriptor, handler, limit);
  }

  private int receiveFrom(int socket, DatagramHandler handler, int limit) {
    int receivedCount = 0;
    while (receivedCount < limit) {
      int batchSize = Math.min(RECEIVE_BATCH_SIZE, limit - receivedCount);
      int result =
          libc.invoke(SystemCall.RECVMMSG, socket, inbound.getHeaderAddress(0), batchSize, 0, 0);
      // All entries are prepared first, since a handler may throw.
      for (int index = 0; index < result; index++) {
        receivedSegmentLengths[index] = inbound.takeSegmentLength(index);
      }
      for (int index = 0; index < result; index++) {
        receivedCount += deliverMessage(index, handler);
      }
      if (result < batchSize) {
        break;
      }
    }
    return receivedCount;
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      libc.closeDescriptor(descriptor);
      descriptor = -1;
    }
    if (deferredDescriptor >= 0) {
      libc.closeDescriptor(deferredDescriptor);
      deferredDescriptor = -1;
    }
  }

  int getDescriptor() {
    return descriptor;
  }

  /** Only the last datagram of a message may be shorter than the others. */
  private boolean canJoinMessage(InetSocketAddress target, int length) {
    int messageLength = sendBufferLength - messageOffset;
    return isSegmentationEnabled
        && length <= segmentLength
        && length > 0
        && segmentCount < MAX_SEGMENT_COUNT
        && messageLength == segmentCount * segmentLength
        && messageLength + length <= MAX_DATAGRAM_LENGTH
        && target.equals(messageTarget);
  }

  /** Passes the datagrams of a received message to {@code handler}, and returns their count. */
  private int deliverMessage(int index, DatagramHandler handler) {
    InetSocketAddress source = inbound.getPeerAddress(index);
    int messageLength = inbound.getReceivedLength(index);
    int datagramCount = 0;
    int offset = 0;
    do {
      int length = Math.min(receivedSegmentLengths[index], messageLength - offset);
      segment.wrap(receiveSlots[index], offset, length);
      handler.onDatagram(source, segment, length);
      offset += length;
      datagramCount++;
    } while (offset < messageLength);
    return datagramCount;
  }

  private int invokeWithAddress(SystemCall call, int socket, InetSocketAddress address) {
    int length = codec.encode(address, scratch, Long.BYTES);
    return libc.invoke(call, socket, scratch.addressOffset() + Long.BYTES, length, 0, 0);
  }

  private void setOption(int socket, SocketOption option, int value) {
    scratch.putInt(0, value);
    long address = scratch.addressOffset();
    libc.invoke(SystemCall.SETSOCKOPT, socket, option.level, option.number, address, Integer.BYTES);
  }

  /** Returns the value of an option or the negated error number. */
  private int getOption(int socket, SocketOption option) {
    scratch.putInt(Integer.BYTES, Integer.BYTES);
    long address = scratch.addressOffset();
    int result =
        libc.invoke(
            SystemCall.GETSOCKOPT,
            socket,
            option.level,
            option.number,
            address,
            address + Integer.BYTES);
    return result < 0 ? result : scratch.getInt(0);
  }

  /**
   * The first socket was bound without SO_REUSEPORT, as that of any other member is, so a port
   * still has one member. Without the second socket, every datagram wakes the receiver.
   */
  private void openDeferredSocket(int family) {
    int socket = libc.invoke(SystemCall.SOCKET, family, SOCK_DGRAM_NONBLOCK_CLOEXEC, 0, 0, 0);
    if (socket < 0) {
      return;
    }
    setOption(descriptor, SocketOption.SO_REUSEPORT, 1);
    setOption(socket, SocketOption.SO_REUSEPORT, 1);
    setOption(socket, SocketOption.SO_RCVBUF, REQUESTED_BUFFER_LENGTH);
    setOption(socket, SocketOption.UDP_GRO, 1);
    if (invokeWithAddress(SystemCall.BIND, socket, localAddress) == 0
        && SocketSteering.attachProgram(libc, socket)) {
      deferredDescriptor = socket;
    } else {
      libc.closeDescriptor(socket);
    }
  }

  private InetSocketAddress bindSocket(InetSocketAddress bindAddress) {
    int result = invokeWithAddress(SystemCall.BIND, descriptor, bindAddress);
    if (result < 0) {
      libc.closeDescriptor(descriptor);
      throw createBindError(bindAddress, -result);
    }
    scratch.putInt(0, SocketAddressCodec.MAX_LENGTH);
    long nameAddress = scratch.addressOffset() + Long.BYTES;
    libc.invoke(SystemCall.GETSOCKNAME, descriptor, nameAddress, scratch.addressOffset(), 0, 0);
    return codec.decode(scratch, Long.BYTES);
  }

  private static GridException createBindError(InetSocketAddress bindAddress, int errorNumber) {
    return new GridException(
        "cannot bind a UDP socket to bindAddress=%s:%d: %s%s"
            .formatted(
                bindAddress.getHostString(),
                bindAddress.getPort(),
                Libc.describeError(errorNumber),
                errorNumber == Libc.EADDRINUSE ? "; each member needs its own port" : ""));
  }

  private void enlargeSocketBuffer(SocketOption option, String kernelSetting) {
    setOption(descriptor, option, REQUESTED_BUFFER_LENGTH);
    // The kernel reports twice the granted length, to cover its own overhead.
    int grantedLength = getOption(descriptor, option) / 2;
    if (grantedLength < SUFFICIENT_BUFFER_LENGTH && !HAS_REPORTED_BUFFER_LIMIT.getAndSet(true)) {
      LOGGER.log(
          Level.WARNING,
          () ->
              ("%s=%d limits the socket buffers, so bursts will lose packets;"
                      + " set net.core.rmem_max and net.core.wmem_max to %d")
                  .formatted(kernelSetting, grantedLength, REQUESTED_BUFFER_LENGTH));
    }
  }

  /** The message is lost, which its flow detects and repairs like any loss. */
  private void handleSendError(int errorNumber, int index) {
    boolean isSegmented = outbound.isSegmented(index);
    // Older kernels report a segment length above the MTU as EINVAL.
    boolean exceedsMtu =
        errorNumber == Libc.EMSGSIZE || (isSegmented && errorNumber == Libc.EINVAL);
    if (isSegmented && errorNumber == Libc.EIO) {
      // The device computes no checksums, or the route has IPsec.
      isSegmentationEnabled = false;
    } else if (!exceedsMtu && reportedErrors.add(errorNumber)) {
      InetSocketAddress target = outbound.getPeerAddress(index);
      LOGGER.log(
          Level.WARNING,
          () ->
              "dropped a datagram to %s: %s; this error is logged once"
                  .formatted(target, Libc.describeError(errorNumber)));
    }
  }
}
