package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.timing.ClockBounds;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and seals single datagrams in the {@link PacketFormat}, and passes them to the socket.
 */
final class DatagramWriter {
  private static final byte[] NO_BYTES = new byte[0];

  /** Only a datagram that is read on arrival tightens the clock bounds. */
  private static final long MAX_WAKE_UP_INTERVAL_NS = 50_000_000;

  private final byte[] headBytes = new byte[DatagramEndpoint.MAX_DATAGRAM_LENGTH];
  private final UnsafeBuffer head = new UnsafeBuffer(headBytes);
  private final long hostInstanceId;
  private final DatagramEndpoint endpoint;
  private final SectionGuard guard;
  private final int tagLength;
  private final RelayElection election;
  private final Router router;
  private final TransportCounters counters;
  private long lastSequence;

  // The datagram that is being written.
  private int flags;
  private int position;

  DatagramWriter(TransportContext context, RelayElection election, Router router) {
    this.hostInstanceId = context.hostInstanceId();
    this.endpoint = context.endpoint();
    this.guard = context.guard();
    this.tagLength = guard.getTagLength();
    this.counters = context.counters();
    this.election = election;
    this.router = router;
    head.putShort(0, PacketFormat.MAGIC);
    head.putByte(PacketFormat.VERSION_OFFSET, PacketFormat.VERSION);
    head.putByte(PacketFormat.KIND_OFFSET, guard.getPacketKind());
    head.putInt(PacketFormat.CLUSTER_OFFSET, PacketFormat.hashClusterName(context.clusterName()));
    head.putLong(PacketFormat.SOURCE_OFFSET, context.memberId());
    head.putChar(PacketFormat.KEY_ID_OFFSET, guard.getKeyId());
  }

  /** Returns the room for a segment's frames and sealed body in a datagram of {@code maxLength}. */
  int getSegmentCapacity(int maxLength) {
    return maxLength - PacketFormat.HOST_PART_OFFSET - tagLength;
  }

  /** Returns the room for the frames of {@link #sendUnnumbered} and {@link #sendByAddress}. */
  int getUnnumberedCapacity(int maxLength) {
    return maxLength - PacketFormat.HOST_PART_END - tagLength;
  }

  /** Seals a slice of a body in place, and returns its sequence. */
  long sealSlice(byte[] bytes, int length) {
    guard.seal(Section.BODY, ++lastSequence, bytes, 0, length);
    return lastSequence;
  }

  /** Transmits a segment that fits {@code maxLength}, with the host part if that fits too. */
  void sendSegment(Flow flow, Segment segment, int maxLength, long nowNs) {
    begin(flow.memberId, flow, segment.number, segment.flags, nowNs);
    int contentLength = segment.headLength + segment.bodyLength + tagLength;
    if (!PacketFormat.hasSuccessor(segment.flags)) {
      appendHostPart(flow, flow.host, maxLength - contentLength, nowNs);
    }
    if (flow.sendQueue.recordSend(segment, lastSequence + 1, position + contentLength, nowNs)) {
      flags |= PacketFormat.ACK_REQUESTED;
      flags &= ~PacketFormat.DEFERRED;
      alignSequence();
      segment.lastSequence = lastSequence + 1;
    }
    head.putLong(PacketFormat.BODY_SEQUENCE_OFFSET, segment.bodySequence);
    append(segment.head == null ? NO_BYTES : segment.head.bytes, segment.headLength);
    transmit(
        flow.address, segment.body == null ? NO_BYTES : segment.body.bytes, segment.bodyLength);
  }

  /**
   * Transmits frames or a NAK outside the order and the window of the flow, and never repairs it.
   */
  void sendUnnumbered(Flow flow, int flags, byte[] bytes, int length, long nowNs) {
    begin(flow.memberId, flow, flow.sendQueue.getSendNumber(), flags, nowNs);
    appendHostPart(flow, flow.host, flow.getMaxDatagramLength(nowNs) - length - tagLength, nowNs);
    append(bytes, length);
    transmit(flow.address, NO_BYTES, 0);
  }

  void sendEmpty(Flow flow, int flags, long nowNs) {
    sendUnnumbered(flow, flags, NO_BYTES, 0, nowNs);
  }

  /** Transmits a datagram that has {@code addressId} in place of an echo. */
  void sendByAddress(
      InetSocketAddress address,
      long addressId,
      long memberId,
      @Nullable Flow flow,
      int flags,
      FrameBuffer frames,
      long nowNs) {
    begin(memberId, flow, flow == null ? 0 : flow.sendQueue.getSendNumber(), flags, nowNs);
    appendHostPart(null, null, PacketFormat.HOST_PART_END, nowNs);
    head.putLong(PacketFormat.ADDRESS_ID_OFFSET, addressId);
    append(frames.getBytes(), frames.getLength());
    transmit(address, NO_BYTES, 0);
  }

  /** Transmits an empty datagram to {@code address}, which echoes one from {@code echoHostId}. */
  void sendEcho(
      InetSocketAddress address,
      Flow flow,
      long echoHostId,
      long echoSendTimeNs,
      long receiveTimeNs,
      long nowNs) {
    begin(flow.memberId, flow, flow.sendQueue.getSendNumber(), 0, nowNs);
    appendHostPart(null, flow.host, flow.getMaxDatagramLength(nowNs) - tagLength, nowNs);
    writeEcho(echoHostId, echoSendTimeNs, receiveTimeNs);
    transmit(address, NO_BYTES, 0);
  }

  private void begin(long targetMemberId, @Nullable Flow flow, long number, int flags, long nowNs) {
    this.flags = flags;
    if (flow != null && ((flags & PacketFormat.DEFERRED) == 0 || nowNs >= flow.nextWakeUpNs)) {
      this.flags &= ~PacketFormat.DEFERRED;
      flow.nextWakeUpNs = nowNs + MAX_WAKE_UP_INTERVAL_NS;
    }
    alignSequence();
    position = PacketFormat.HOST_PART_OFFSET;
    long oldestNumber = flow == null ? number : flow.sendQueue.getOldestNumber();
    long ackNumber = flow == null ? 0 : flow.receiveWindow.getExpectedNumber();
    long ackDelayNs = flow == null ? 0 : flow.receiveWindow.takeAcknowledgementDelayNs(nowNs);
    head.putChar(PacketFormat.OLDEST_DISTANCE_OFFSET, (char) (number - oldestNumber));
    head.putLong(PacketFormat.TARGET_OFFSET, targetMemberId);
    head.putLong(PacketFormat.NUMBER_OFFSET, number);
    head.putLong(PacketFormat.ACK_OFFSET, PacketFormat.encodeAck(ackNumber, ackDelayNs));
    head.putLong(PacketFormat.BODY_SEQUENCE_OFFSET, 0);
  }

  /**
   * Appends as much of the host part as ends by {@code limit}. With {@code heartbeatFlow}, the
   * datagram replaces the next heartbeat to its host.
   */
  private void appendHostPart(
      @Nullable Flow heartbeatFlow, @Nullable RemoteHost host, int limit, long nowNs) {
    if (limit < PacketFormat.HOST_PART_END) {
      return;
    }
    flags |= PacketFormat.HAS_HOST_PART;
    position = PacketFormat.HOST_PART_END;
    int unreachableCount = 0;
    if (host == null) {
      writeEcho(0, 0, 0);
    } else {
      ClockBounds bounds = host.clockBounds;
      writeEcho(host.hostInstanceId, bounds.getLowSampleRemoteNs(), bounds.getLowSampleLocalNs());
      List<RemoteHost> unreachableHosts = router.unreachableNeighbours;
      int count = Math.min(unreachableHosts.size(), PacketFormat.MAX_UNREACHABLE_COUNT);
      // A shortened list would make the target's routes change with each datagram's length.
      boolean isComplete = position + count * Long.BYTES <= limit;
      if (isComplete && election.isRelay() && election.isConnected()) {
        flags |= PacketFormat.FROM_RELAY;
        flags |= host.health.isInboundUp() ? PacketFormat.HEARS_TARGET : 0;
        flags |= router.isExcludedFromForwarding() ? PacketFormat.SLOW_HOST : 0;
        for (; unreachableCount < count; unreachableCount++, position += Long.BYTES) {
          head.putLong(position, unreachableHosts.get(unreachableCount).hostInstanceId);
        }
      }
      if (isComplete
          && heartbeatFlow != null
          && host.getRelay().peer.memberId() == heartbeatFlow.memberId) {
        host.lastSendNs = nowNs;
      }
    }
    head.putLong(PacketFormat.SOURCE_HOST_OFFSET, hostInstanceId);
    head.putLong(PacketFormat.RELAY_OFFSET, election.getAnnouncedRelayId());
    head.putLong(PacketFormat.SEND_TIME_OFFSET, nowNs);
    head.putChar(PacketFormat.UNREACHABLE_COUNT_OFFSET, (char) unreachableCount);
  }

  /** Makes the next sequence odd if the datagram is deferred, and otherwise even. */
  private void alignSequence() {
    boolean isDeferred = (flags & PacketFormat.DEFERRED) != 0;
    lastSequence += isDeferred == (lastSequence % 2 == 0) ? 0 : 1;
  }

  private void writeEcho(long echoHostId, long sendTimeNs, long receiveTimeNs) {
    head.putLong(PacketFormat.ECHO_HOST_OFFSET, echoHostId);
    head.putLong(PacketFormat.ECHO_SEND_TIME_OFFSET, sendTimeNs);
    head.putLong(PacketFormat.ECHO_RECEIVE_TIME_OFFSET, receiveTimeNs);
  }

  private void append(byte[] bytes, int length) {
    System.arraycopy(bytes, 0, headBytes, position, length);
    position += length;
  }

  private void transmit(InetSocketAddress address, byte[] body, int bodyLength) {
    int headEnd = position + tagLength;
    head.putLong(PacketFormat.SEQUENCE_OFFSET, ++lastSequence);
    head.putChar(PacketFormat.HEAD_END_OFFSET, (char) headEnd);
    head.putChar(PacketFormat.FLAGS_OFFSET, (char) flags);
    guard.seal(Section.HEAD, lastSequence, headBytes, PacketFormat.HEAD_OFFSET, position);
    endpoint.send(address, headBytes, headEnd, body, bodyLength);
    counters.increment(Counter.PACKETS_SENT);
    // The segments of one packet share a system call and a wake-up.
    boolean isWaking = (flags & (PacketFormat.DEFERRED | PacketFormat.HAS_PREDECESSOR)) == 0;
    counters.add(Counter.WAKING_PACKETS_SENT, isWaking ? 1 : 0);
    counters.add(Counter.BYTES_SENT, headEnd + bodyLength);
  }
}
