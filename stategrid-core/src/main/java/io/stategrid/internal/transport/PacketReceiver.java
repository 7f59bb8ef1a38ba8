package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the socket, learns clocks, relays and link states from each head, and dispatches frames.
 */
final class PacketReceiver implements DatagramEndpoint.DatagramHandler {
  private static final int BATCH_SIZE = 16;
  private static final int POLL_PACKET_LIMIT = 512;
  private static final int POLL_BYTE_LIMIT = 2 << 20;
  private static final int DETOUR_LOSS_PERCENT = 15;
  private static final long MAX_SOCKET_WAIT_NS = 10_000_000;

  private final TransportContext context;
  private final PacketValidator validator;
  private final PeerTable peers;
  private final Router router;
  private final RelayElection election;
  private final HostStateExchange hostStates;
  private final PacketWriter writer;
  private final AddressSender addressSender;
  private final Dispatcher dispatcher;
  private int polledByteCount;

  /** The start of the last poll that left the socket empty. */
  private long drainTimeNs;

  PacketReceiver(
      TransportContext context,
      PeerTable peers,
      Router router,
      RelayElection election,
      HostStateExchange hostStates,
      PacketWriter writer,
      AddressSender addressSender,
      Dispatcher dispatcher) {
    this.context = context;
    this.validator = new PacketValidator(context);
    this.peers = peers;
    this.router = router;
    this.election = election;
    this.hostStates = hostStates;
    this.writer = writer;
    this.addressSender = addressSender;
    this.dispatcher = dispatcher;
  }

  @Nullable String getLastRefusal() {
    return validator.getLastRefusal();
  }

  /** Handles a bounded number of waiting packets, and returns their count. */
  int poll(long pollTimeNs) {
    polledByteCount = 0;
    int packetCount = 0;
    int batchCount;
    do {
      batchCount = context.endpoint().receive(this, BATCH_SIZE);
      packetCount += batchCount;
    } while (batchCount >= BATCH_SIZE
        && packetCount < POLL_PACKET_LIMIT
        && polledByteCount < POLL_BYTE_LIMIT);
    drainTimeNs = batchCount < BATCH_SIZE ? pollTimeNs : drainTimeNs;
    context.counters().add(Counter.PACKETS_RECEIVED, packetCount);
    context.counters().add(Counter.BYTES_RECEIVED, polledByteCount);
    return packetCount;
  }

  @Override
  public void onDatagram(InetSocketAddress address, DirectBuffer datagram, int length) {
    if (length == 0 && election.hasSiblings()) {
      return; // A sibling's wake-up.
    }
    // Read after the packet has arrived: an earlier reading would make the clock sample false.
    long nowNs = context.clock().getTimeNs();
    polledByteCount += length;
    DirectBuffer packet = validator.openPacket(address, datagram, length);
    if (packet == null) {
      return;
    }
    long source = datagram.getLong(PacketFormat.SOURCE_OFFSET);
    int flags = packet.getChar(PacketFormat.FLAGS_OFFSET);
    boolean isByAddress = (flags & PacketFormat.BY_ADDRESS) != 0;
    if (!addressSender.isLocalTarget(packet.getLong(PacketFormat.TARGET_OFFSET))) {
      context.counters().increment(Counter.MISADDRESSED_PACKETS);
      if (isByAddress) {
        writer.sendIdentity(address, packet.getLong(PacketFormat.ADDRESS_ID_OFFSET), source);
      }
      return;
    }
    if (!context.guard().acceptSequence(source, datagram.getLong(PacketFormat.SEQUENCE_OFFSET))) {
      context.counters().increment(Counter.REPLAYED_PACKETS);
      return;
    }
    addressSender.recordMemberId(address, source);
    if ((flags & PacketFormat.IDENTITY) != 0) {
      addressSender.recordIdentity(packet.getLong(PacketFormat.ADDRESS_ID_OFFSET), source);
    }
    Link link = peers.findLink(source);
    RemoteHost host = link == null ? null : link.host;
    if (link != null
        && host != null
        && host.hostInstanceId == packet.getLong(PacketFormat.SOURCE_HOST_OFFSET)) {
      observeHead(host, packet, flags, nowNs);
      link.receivedSendTimeNs =
          Math.max(link.receivedSendTimeNs, packet.getLong(PacketFormat.SEND_TIME_OFFSET));
      if ((flags & PacketFormat.REPLY) != 0) {
        link.lastReplyNs = nowNs;
      } else if ((flags & PacketFormat.FROM_RELAY) == 0
          && packet.getLong(PacketFormat.BODY_SEQUENCE_OFFSET) != 0) {
        link.lastBypassNs = nowNs;
      }
      if ((flags & PacketFormat.HAS_PACKET_COUNTS) != 0) {
        measureLink(host, link.meter, packet, length, nowNs);
      }
    }
    if ((flags & PacketFormat.REPLY_REQUESTED) != 0) {
      writer.sendReply(address, source, host, packet, nowNs);
    }
    int headEnd = datagram.getInt(PacketFormat.HEAD_END_OFFSET);
    int tagLength = context.guard().getTagLength();
    int framesOffset = PacketValidator.getFramesOffset(packet);
    // The change stream precedes the results, so that a caller finds its update in the copy.
    dispatcher.dispatchBody(
        packet, headEnd, length - tagLength, (flags & PacketFormat.FORWARD_BODY) != 0);
    dispatcher.dispatchFrames(address, packet, framesOffset, headEnd - tagLength);
  }

  private void measureLink(
      RemoteHost host, LinkMeter meter, DirectBuffer packet, int length, long nowNs) {
    meter.observePacket(packet, length, nowNs);
    if (meter.getInboundLossPercent() >= DETOUR_LOSS_PERCENT) {
      host.health.recordInboundLoss(nowNs);
    }
    // The packet has arrived since drainTimeNs, so its wait in the socket is not counted.
    if (nowNs - drainTimeNs <= MAX_SOCKET_WAIT_NS && host.clockBounds.isKnown()) {
      long sendTimeNs = packet.getLong(PacketFormat.SEND_TIME_OFFSET);
      meter.observeDelay(
          host.clockBounds.getHighNs(nowNs) - sendTimeNs - (nowNs - drainTimeNs), nowNs);
      host.activeUntilNs = Math.max(host.activeUntilNs, meter.getActiveUntilNs());
    }
  }

  private void observeHead(RemoteHost host, DirectBuffer packet, int flags, long nowNs) {
    election.observeAcknowledgement(packet.getLong(PacketFormat.ACKNOWLEDGEMENT_OFFSET), nowNs);
    long sendTimeNs = packet.getLong(PacketFormat.SEND_TIME_OFFSET);
    host.observeRelay(packet.getLong(PacketFormat.RELAY_OFFSET), sendTimeNs);
    ClockBounds bounds = host.clockBounds;
    boolean wasKnown = bounds.isKnown();
    bounds.observeRemoteTime(sendTimeNs, nowNs);
    // After a reboot, an echo of the previous host instance refers to another clock.
    if (packet.getLong(PacketFormat.ECHO_HOST_OFFSET) == context.hostInstanceId()) {
      bounds.observeEcho(
          packet.getLong(PacketFormat.ECHO_SEND_TIME_OFFSET),
          packet.getLong(PacketFormat.ECHO_RECEIVE_TIME_OFFSET));
    }
    if (!wasKnown && bounds.isKnown()) {
      hostStates.requestPublication();
    }
    if ((flags & PacketFormat.FROM_RELAY) != 0
        && host.health.observeHeartbeat(packet, nowNs, host.isNeighbour)) {
      router.invalidateRoutes();
    }
  }
}
