package io.stategrid.internal.transport;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes packets in the {@link PacketFormat} and passes them to the endpoint. */
final class PacketWriter {
  private final byte[] headBytes = new byte[DatagramEndpoint.MAX_DATAGRAM_LENGTH];
  private final UnsafeBuffer head = new UnsafeBuffer(headBytes);
  private final FrameBuffer noFrames = new FrameBuffer(0);
  private final long hostInstanceId;
  private final Clock clock;
  private final DatagramEndpoint endpoint;
  private final SectionGuard guard;
  private final RelayElection election;
  private final Router router;
  private final TransportCounters counters;
  private long lastSequence;
  private long bodySequence;
  private boolean hasUnforwardedBroadcasts;

  PacketWriter(TransportContext context, RelayElection election, Router router) {
    this.hostInstanceId = context.hostInstanceId();
    this.clock = context.clock();
    this.endpoint = context.endpoint();
    this.guard = context.guard();
    this.counters = context.counters();
    this.election = election;
    this.router = router;
    head.putShort(0, PacketFormat.MAGIC);
    head.putByte(PacketFormat.VERSION_OFFSET, PacketFormat.VERSION);
    head.putByte(PacketFormat.KIND_OFFSET, guard.getPacketKind());
    head.putInt(PacketFormat.CLUSTER_OFFSET, PacketFormat.hashClusterName(context.clusterName()));
    head.putLong(PacketFormat.SOURCE_OFFSET, context.memberId());
  }

  /** While this is true, packets repeat their previous acknowledgement. */
  void setUnforwardedBroadcasts(boolean hasUnforwardedBroadcasts) {
    this.hasUnforwardedBroadcasts = hasUnforwardedBroadcasts;
  }

  /** Seals a body in place. It must be sent to all its targets before the next one is sealed. */
  void sealBody(FrameBuffer body) {
    bodySequence = ++lastSequence;
    guard.seal(Section.BODY, bodySequence, body.getBytes(), 0, body.getLength());
  }

  /** Sends a sealed or empty body, and those frames of the link that fit beside it. */
  void sendPacket(Link link, int flags, FrameBuffer body) {
    boolean hasRoom = link.frames.getLength() + body.getLength() <= PacketFormat.MAX_FRAMES_LENGTH;
    FrameBuffer frames = hasRoom ? link.frames : noFrames;
    writeEcho(link.host);
    if (!hasUnforwardedBroadcasts) {
      link.acknowledgedSendTimeNs = link.receivedSendTimeNs;
    }
    head.putLong(PacketFormat.ACKNOWLEDGEMENT_OFFSET, link.acknowledgedSendTimeNs);
    long sendTimeNs =
        transmit(
            link.peer.address(), link.peer.memberId(), flags, link.host, link.meter, frames, body);
    if (link.host != null && link.host.getRelay().peer.memberId() == link.peer.memberId()) {
      link.host.health.lateness.observeSend(sendTimeNs);
    }
  }

  /** Sends the frames of a link, even if there are none. */
  void sendPacket(Link link, int flags) {
    sendPacket(link, flags, noFrames);
  }

  /** Sends frames to a process that need not be a peer; {@code memberId} is 0 if it is unknown. */
  void sendToAddress(InetSocketAddress address, long addressId, long memberId, FrameBuffer frames) {
    writeAddressId(addressId);
    transmit(address, memberId, PacketFormat.BY_ADDRESS, null, null, frames, noFrames);
  }

  /**
   * Tells {@code memberId} the local member id, for the address that it calls {@code addressId}.
   */
  void sendIdentity(InetSocketAddress address, long addressId, long memberId) {
    writeAddressId(addressId);
    transmit(address, memberId, PacketFormat.IDENTITY, null, null, noFrames, noFrames);
  }

  /** Answers {@code request} with an empty packet that echoes it, whether or not from a peer. */
  void sendReply(
      InetSocketAddress address,
      long memberId,
      @Nullable RemoteHost host,
      DirectBuffer request,
      long receiveTimeNs) {
    writeEcho(
        request.getLong(PacketFormat.SOURCE_HOST_OFFSET),
        request.getLong(PacketFormat.SEND_TIME_OFFSET),
        receiveTimeNs);
    head.putLong(
        PacketFormat.ACKNOWLEDGEMENT_OFFSET, request.getLong(PacketFormat.SEND_TIME_OFFSET));
    transmit(address, memberId, PacketFormat.REPLY, host, null, noFrames, noFrames);
  }

  private void writeAddressId(long addressId) {
    writeEcho(null);
    head.putLong(PacketFormat.ACKNOWLEDGEMENT_OFFSET, 0);
    head.putLong(PacketFormat.ADDRESS_ID_OFFSET, addressId);
  }

  private void writeEcho(@Nullable RemoteHost host) {
    if (host == null) {
      writeEcho(0, 0, 0);
    } else {
      ClockBounds bounds = host.clockBounds;
      writeEcho(host.hostInstanceId, bounds.getLowSampleRemoteNs(), bounds.getLowSampleLocalNs());
    }
  }

  private void writeEcho(long echoHostId, long sendTimeNs, long receiveTimeNs) {
    head.putLong(PacketFormat.ECHO_HOST_OFFSET, echoHostId);
    head.putLong(PacketFormat.ECHO_SEND_TIME_OFFSET, sendTimeNs);
    head.putLong(PacketFormat.ECHO_RECEIVE_TIME_OFFSET, receiveTimeNs);
  }

  /** Completes the head, sends the packet, clears {@code frames} and returns the send time. */
  private long transmit(
      InetSocketAddress address,
      long targetMemberId,
      int flags,
      @Nullable RemoteHost host,
      @Nullable LinkMeter meter,
      FrameBuffer frames,
      FrameBuffer body) {
    int allFlags = flags;
    int reportCount = 0;
    if (host != null && election.isRelay() && election.isConnected()) {
      allFlags |= PacketFormat.FROM_RELAY | (host.health.isHeard() ? PacketFormat.HEARS_TARGET : 0);
      allFlags |= host.health.hasInboundLoss() ? PacketFormat.INBOUND_LOSS : 0;
      reportCount = LinkReports.writeReports(router.reportedHosts, head);
    }
    int offset = PacketFormat.getReportOffset(reportCount);
    System.arraycopy(frames.getBytes(), 0, headBytes, offset, frames.getLength());
    int tagOffset = offset + frames.getLength();
    frames.clear();
    int headEnd = tagOffset + guard.getTagLength();
    int bodyLength = body.isEmpty() ? 0 : body.getLength() + guard.getTagLength();
    if (meter != null) {
      allFlags |= PacketFormat.HAS_PACKET_COUNTS;
      meter.writeHead(head, headEnd + bodyLength);
    }
    long sendTimeNs = clock.getTimeNs();
    head.putLong(PacketFormat.SEQUENCE_OFFSET, ++lastSequence);
    head.putInt(PacketFormat.HEAD_END_OFFSET, headEnd);
    head.putChar(PacketFormat.FLAGS_OFFSET, (char) allFlags);
    head.putChar(PacketFormat.REPORT_COUNT_OFFSET, (char) reportCount);
    head.putLong(PacketFormat.TARGET_OFFSET, targetMemberId);
    head.putLong(PacketFormat.SOURCE_HOST_OFFSET, hostInstanceId);
    head.putLong(PacketFormat.RELAY_OFFSET, election.getAnnouncedRelayId());
    head.putLong(PacketFormat.SEND_TIME_OFFSET, sendTimeNs);
    head.putLong(PacketFormat.BODY_SEQUENCE_OFFSET, body.isEmpty() ? 0 : bodySequence);
    guard.seal(Section.HEAD, lastSequence, headBytes, PacketFormat.HEAD_OFFSET, tagOffset);
    endpoint.send(address, headBytes, headEnd, body.getBytes(), bodyLength);
    counters.increment(Counter.PACKETS_SENT);
    counters.add(Counter.BYTES_SENT, headEnd + bodyLength);
    return sendTimeNs;
  }
}
