package io.stategrid.internal.platform;

import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A UDP socket that sends and receives a batch of datagrams per system call. Where the kernel can,
 * the segments of a long packet pass through its network stack as one message (UDP_SEGMENT and
 * UDP_GRO).
 */
public final class UdpEndpoint implements DatagramEndpoint {
  private static final System.Logger LOGGER = MemberLogger.of(UdpEndpoint.class);
  private static final AtomicBoolean HAS_REPORTED_BUFFER_LIMIT = new AtomicBoolean();

  private static final int SOCK_DGRAM_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUF = 7;
  private static final int SO_RCVBUF = 8;
  private static final int REQUESTED_BUFFER_LENGTH = 16 << 20;
  private static final int SUFFICIENT_BUFFER_LENGTH = 4 << 20;
  private static final int MAX_SEND_SOCKET_COUNT = 20;
  private static final int EIO = 5;
  private static final int SEND_BATCH_SIZE = 64;
  private static final int RECEIVE_BATCH_SIZE = 16;
  private static final int SEND_BUFFER_LENGTH = 512 * 1024;

  /** Not a power of two, so that the slots' first cache lines do not share a cache set. */
  private static final int RECEIVE_SLOT_LENGTH = 65_536 + 256;

  private final Libc libc;
  private final UnsafeBuffer scratch = new UnsafeBuffer(ByteBuffer.allocateDirect(64));
  private final MessageVector outbound = new MessageVector(SEND_BATCH_SIZE);
  private final MessageVector inbound = new MessageVector(RECEIVE_BATCH_SIZE);
  private final UnsafeBuffer sendBuffer =
      new UnsafeBuffer(ByteBuffer.allocateDirect(SEND_BUFFER_LENGTH));
  private final UnsafeBuffer[] receiveSlots = new UnsafeBuffer[RECEIVE_BATCH_SIZE];
  private final int[] receivedSegmentLengths = new int[RECEIVE_BATCH_SIZE];
  private final UnsafeBuffer segment = new UnsafeBuffer(new byte[MAX_DATAGRAM_LENGTH]);
  private final IntHashSet reportedErrors = new IntHashSet();
  private final InetSocketAddress localAddress;
  private final EventWaker waker;
  private final SendSockets sendSockets;
  private int descriptor;
  private int queuedCount;
  private int sendBufferLength;
  private byte @Nullable [] copiedBody;
  private int copiedBodyOffset;
  private int copiedBodyLength;
  private boolean isSegmentationEnabled;

  // The last queued message, while further datagrams can join it.
  private @Nullable InetSocketAddress messageTarget;
  private int messageOffset;
  private int segmentLength;

  /**
   * Binds a socket; port 0 selects a free port.
   *
   * @throws GridException if the address is in use or does not belong to this machine
   */
  public UdpEndpoint(InetSocketAddress bindAddress) {
    this(bindAddress, REQUESTED_BUFFER_LENGTH, new Libc());
  }

  UdpEndpoint(InetSocketAddress bindAddress, int sendBufferCapacity, Libc libc) {
    this.libc = libc;
    if (bindAddress.isUnresolved()) {
      throw new GridException("bindAddress=" + bindAddress + " does not resolve to an IP address");
    }
    int family = SocketAddressCodec.getFamily(bindAddress);
    descriptor = libc.invoke(SystemCall.SOCKET, family, SOCK_DGRAM_NONBLOCK_CLOEXEC, 0, 0, 0);
    if (descriptor < 0) {
      throw createBindError(bindAddress, -descriptor);
    }
    localAddress = bindSocket(bindAddress);
    try {
      waker = new EventWaker(descriptor);
    } catch (GridException failure) {
      libc.closeDescriptor(descriptor);
      throw failure;
    }
    enlargeSocketBuffer(descriptor, SO_RCVBUF, REQUESTED_BUFFER_LENGTH, "net.core.rmem_max");
    int grantedLength = enlargeSendBuffer(descriptor, sendBufferCapacity);
    sendSockets =
        new SendSockets(
            libc,
            descriptor,
            localAddress,
            Math.min(MAX_SEND_SOCKET_COUNT, SUFFICIENT_BUFFER_LENGTH / Math.max(1, grantedLength)),
            () -> {
              int added =
                  libc.invoke(SystemCall.SOCKET, family, SOCK_DGRAM_NONBLOCK_CLOEXEC, 0, 0, 0);
              if (added >= 0) {
                enlargeSendBuffer(added, sendBufferCapacity);
              }
              return added;
            });
    enableSegmentation();
    ByteBuffer slots = ByteBuffer.allocateDirect(RECEIVE_BATCH_SIZE * RECEIVE_SLOT_LENGTH);
    for (int index = 0; index < RECEIVE_BATCH_SIZE; index++) {
      UnsafeBuffer slot =
          new UnsafeBuffer(slots.slice(index * RECEIVE_SLOT_LENGTH, RECEIVE_SLOT_LENGTH));
      receiveSlots[index] = slot;
      inbound.setPart(index, 0, slot.addressOffset(), RECEIVE_SLOT_LENGTH);
    }
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The same array holds the same body until the flush.
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    if (target.isUnresolved()) {
      return;
    }
    if (queuedCount == SEND_BATCH_SIZE
        || sendBufferLength + headLength + bodyLength > SEND_BUFFER_LENGTH) {
      flush();
    }
    long baseAddress = sendBuffer.addressOffset();
    if (bodyLength == 0 && canJoinMessage(target, headLength)) {
      copyToSendBuffer(head, headLength);
      outbound.setPart(
          queuedCount - 1, 0, baseAddress + messageOffset, sendBufferLength - messageOffset);
      outbound.setSegmentLength(queuedCount - 1, segmentLength);
      return;
    }
    if (bodyLength > 0 && (body != copiedBody || bodyLength != copiedBodyLength)) {
      copiedBody = body;
      copiedBodyLength = bodyLength;
      copiedBodyOffset = copyToSendBuffer(body, bodyLength);
    }
    boolean isSegment = bodyLength == 0 && headLength >= SegmentingEndpoint.MIN_SEGMENT_LENGTH;
    messageTarget = isSegment && isSegmentationEnabled ? target : null;
    messageOffset = sendBufferLength;
    segmentLength = headLength;
    outbound.setSegmentLength(queuedCount, 0);
    outbound.setPeerAddress(queuedCount, target);
    outbound.setPart(queuedCount, 0, baseAddress + copyToSendBuffer(head, headLength), headLength);
    outbound.setPart(queuedCount, 1, baseAddress + copiedBodyOffset, bodyLength);
    queuedCount++;
  }

  @Override
  public void flush() {
    int fullCount = 0;
    int index = 0;
    while (index < queuedCount && descriptor >= 0) {
      long headers = outbound.getHeaderAddress(index);
      int result =
          libc.invoke(
              SystemCall.SENDMMSG, sendSockets.getDescriptor(), headers, queuedCount - index, 0, 0);
      if (result > 0) {
        index += result;
      } else if (result != -Libc.EINTR
          && !(result == -Libc.EWOULDBLOCK && trySwitchSendSocket(++fullCount))) {
        handleSendError(-result, index++);
      }
    }
    queuedCount = 0;
    sendBufferLength = 0;
    copiedBody = null;
    messageTarget = null;
  }

  @Override
  public int receive(DatagramHandler handler, int limit) {
    int receivedCount = 0;
    while (receivedCount < limit) {
      int batchSize = Math.min(RECEIVE_BATCH_SIZE, limit - receivedCount);
      int result =
          libc.invoke(
              SystemCall.RECVMMSG, descriptor, inbound.getHeaderAddress(0), batchSize, 0, 0);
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
  public Waker getWaker() {
    return waker;
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      waker.close();
      sendSockets.close();
      libc.closeDescriptor(descriptor);
      descriptor = -1;
    }
  }

  boolean trySwitchSendSocket(int fullCount) {
    return sendSockets.trySwitchSocket(fullCount);
  }

  /** Only the last datagram of a message may be shorter than the others. */
  private boolean canJoinMessage(InetSocketAddress target, int length) {
    int messageLength = sendBufferLength - messageOffset;
    return target.equals(messageTarget)
        && length > 0
        && length <= segmentLength
        && messageLength % segmentLength == 0
        && messageLength + length <= MAX_DATAGRAM_LENGTH;
  }

  /** Passes the datagrams of a received message to {@code handler}, and returns their count. */
  private int deliverMessage(int index, DatagramHandler handler) {
    InetSocketAddress source = inbound.getPeerAddress(index);
    int messageLength = inbound.getReceivedLength(index);
    int maxLength = receivedSegmentLengths[index];
    if (maxLength == 0) {
      handler.onDatagram(source, receiveSlots[index], messageLength);
      return 1;
    }
    for (int offset = 0; offset < messageLength; offset += maxLength) {
      int length = Math.min(maxLength, messageLength - offset);
      segment.putBytes(0, receiveSlots[index], offset, length);
      handler.onDatagram(source, segment, length);
    }
    return Math.ceilDiv(messageLength, maxLength);
  }

  /** Sends the datagrams of a refused message singly: the path's MTU may have just shrunk. */
  private void handleSendError(int errorNumber, int index) {
    int maxLength = outbound.takeSegmentLength(index);
    if (maxLength == 0 || errorNumber == Libc.EWOULDBLOCK) {
      reportSendError(errorNumber, outbound.getPeerAddress(index));
      return;
    }
    isSegmentationEnabled &= errorNumber != EIO; // The device cannot compute the checksums.
    long address = outbound.getPartAddress(index, 0);
    int messageLength = outbound.getPartLength(index, 0);
    outbound.setSegmentLength(index, 0);
    for (int offset = 0; offset < messageLength; offset += maxLength) {
      outbound.setPart(index, 0, address + offset, Math.min(maxLength, messageLength - offset));
      int result =
          libc.invoke(
              SystemCall.SENDMMSG,
              sendSockets.getDescriptor(),
              outbound.getHeaderAddress(index),
              1,
              0,
              0);
      if (result < 0) {
        reportSendError(-result, outbound.getPeerAddress(index));
      }
    }
  }

  /** A kernel without these options refuses them, and then handles each datagram by itself. */
  private void enableSegmentation() {
    scratch.putInt(0, 1);
    setUdpOption(MessageVector.UDP_GRO);
    scratch.putInt(0, 0);
    isSegmentationEnabled = setUdpOption(MessageVector.UDP_SEGMENT) == 0;
  }

  private int setUdpOption(int option) {
    return libc.invoke(
        SystemCall.SETSOCKOPT,
        descriptor,
        MessageVector.SOL_UDP,
        option,
        scratch.addressOffset(),
        Integer.BYTES);
  }

  private int copyToSendBuffer(byte[] bytes, int length) {
    int offset = sendBufferLength;
    sendBuffer.putBytes(offset, bytes, 0, length);
    sendBufferLength += length;
    return offset;
  }

  private InetSocketAddress bindSocket(InetSocketAddress bindAddress) {
    SocketAddressCodec codec = new SocketAddressCodec();
    int length = codec.encode(bindAddress, scratch, Long.BYTES);
    long nameAddress = scratch.addressOffset() + Long.BYTES;
    int result = libc.invoke(SystemCall.BIND, descriptor, nameAddress, length, 0, 0);
    if (result < 0) {
      libc.closeDescriptor(descriptor);
      throw createBindError(bindAddress, -result);
    }
    scratch.putInt(0, length);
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

  private int enlargeSendBuffer(int socket, int length) {
    return enlargeSocketBuffer(socket, SO_SNDBUF, length, "net.core.wmem_max");
  }

  /** Returns the granted length. */
  private int enlargeSocketBuffer(int socket, int option, int length, String kernelSetting) {
    long valueAddress = scratch.addressOffset();
    long lengthAddress = valueAddress + Integer.BYTES;
    scratch.putInt(0, length);
    scratch.putInt(Integer.BYTES, Integer.BYTES);
    libc.invoke(SystemCall.SETSOCKOPT, socket, SOL_SOCKET, option, valueAddress, Integer.BYTES);
    libc.invoke(SystemCall.GETSOCKOPT, socket, SOL_SOCKET, option, valueAddress, lengthAddress);
    // The kernel reports twice the granted length, to cover its own overhead.
    int grantedLength = scratch.getInt(0) / 2;
    if (grantedLength < SUFFICIENT_BUFFER_LENGTH && !HAS_REPORTED_BUFFER_LIMIT.getAndSet(true)) {
      LOGGER.log(
          Level.WARNING,
          () ->
              ("%s=%d limits the socket buffers, so bursts will lose packets;"
                      + " set net.core.rmem_max and net.core.wmem_max to %d")
                  .formatted(kernelSetting, grantedLength, REQUESTED_BUFFER_LENGTH));
    }
    return grantedLength;
  }

  private void reportSendError(int errorNumber, InetSocketAddress target) {
    if (reportedErrors.add(errorNumber)) {
      LOGGER.log(
          Level.WARNING,
          () ->
              "dropped a datagram to %s: %s; this error is logged once"
                  .formatted(target, Libc.describeError(errorNumber)));
    }
  }
}
