package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.timing.ClockBounds;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the socket, learns clocks, relays and link states from each head, and dispatches the frames
 * of the packets that each flow completes.
 */
final class PacketReceiver
    implements DatagramEndpoint.DatagramHandler, ReceiveWindow.PacketHandler {
  private static final int BATCH_SIZE = 16;
  private static final int POLL_PACKET_LIMIT = 512;
  private static final int POLL_BYTE_LIMIT = 2 << 20;

  private final TransportContext context;
  private final PacketValidator validator;
  private final PeerTable peers;
  private final Router router;
  private final RelayElection election;
  private final HostStateExchange hostStates;
  private final PacketWriter writer;
  private final AddressSender addressSender;
  private final Dispatcher dispatcher;
  private final FlowTable flows;
  private UrgencyFilter urgencyFilter = (_, _, _) -> false;
  private InetSocketAddress sourceAddress;
  private int polledByteCount;

  PacketReceiver(
      TransportContext context,
      PeerTable peers,
      FlowTable flows,
      Router router,
      RelayElection election,
      HostStateExchange hostStates,
      PacketWriter writer,
      AddressSender addressSender,
      Dispatcher dispatcher) {
    this.context = context;
    this.validator = new PacketValidator(context);
    this.peers = peers;
    this.flows = flows;
    this.sourceAddress = context.endpoint().getLocalAddress();
    this.router = router;
    this.election = election;
    this.hostStates = hostStates;
    this.writer = writer;
    this.addressSender = addressSender;
    this.dispatcher = dispatcher;
  }

  void setUrgencyFilter(UrgencyFilter filter) {
    urgencyFilter = filter;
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
    } while ((batchCount >= BATCH_SIZE || (batchCount > 0 && isNakDue(pollTimeNs)))
        && packetCount < POLL_PACKET_LIMIT
        && polledByteCount < POLL_BYTE_LIMIT);
    context.counters().add(Counter.PACKETS_RECEIVED, packetCount);
    context.counters().add(Counter.BYTES_RECEIVED, polledByteCount);
    for (int index = 0; index < flows.activeFlows.size(); index++) {
      Flow flow = flows.activeFlows.get(index);
      sourceAddress = flow.sourceAddress == null ? flow.address : flow.sourceAddress;
      flow.receiveWindow.skipExpiredGaps(this, pollTimeNs);
    }
    flows.removeIdleFlows(pollTimeNs);
    return packetCount;
  }

  @Override
  public void onDatagram(InetSocketAddress address, DirectBuffer datagram, int length) {
    // Read after the packet has arrived: an earlier reading would make the clock sample false.
    long nowNs = context.clock().getTimeNs();
    polledByteCount += length;
    PacketContent content = validator.openPacket(address, datagram, length);
    if (content == null) {
      return;
    }
    DirectBuffer head = content.buffer;
    long source = datagram.getLong(PacketFormat.SOURCE_OFFSET);
    if (!addressSender.isLocalTarget(head.getLong(PacketFormat.TARGET_OFFSET))) {
      context.counters().increment(Counter.MISADDRESSED_PACKETS);
      if (content.hasFlag(PacketFormat.BY_ADDRESS)) {
        writer.sendIdentity(address, head.getLong(PacketFormat.ADDRESS_ID_OFFSET), source);
      }
      return;
    }
    long sequence = datagram.getLong(PacketFormat.SEQUENCE_OFFSET);
    if (!context.guard().acceptSequence(source, sequence)) {
      context.counters().increment(Counter.REPLAYED_PACKETS);
      return;
    }
    Link link = peers.findLink(source);
    Flow flow = link == null ? flows.getFlow(source, address, nowNs) : flows.getFlow(link, nowNs);
    if (content.hasFlag(PacketFormat.BY_ADDRESS) || !address.equals(flow.sourceAddress)) {
      flow.sourceAddress = address;
      addressSender.recordMemberId(address, source);
    }
    if (content.hasFlag(PacketFormat.IDENTITY)) {
      addressSender.recordIdentity(head.getLong(PacketFormat.ADDRESS_ID_OFFSET), source);
    }
    RemoteHost host = link == null ? null : link.host;
    if (host != null
        && content.hasFlag(PacketFormat.HAS_HOST_PART)
        && host.hostInstanceId == head.getLong(PacketFormat.SOURCE_HOST_OFFSET)) {
      observeHead(host, head, content.flags, nowNs);
    }
    if (content.hasFlag(PacketFormat.REPLY_REQUESTED)) {
      writer.sendReply(address, flow, head, nowNs);
    }
    sourceAddress = address;
    updateFlow(flow, sequence, content, nowNs);
  }

  /** The body comes first: a result in the head may refer to a frame of the change stream in it. */
  @Override
  public void onPacket(PacketContent packet, boolean wasHeld) {
    dispatcher.dispatchBody(
        packet.buffer,
        packet.bodyOffset,
        packet.bodyOffset + packet.bodyLength,
        packet.hasFlag(PacketFormat.FORWARD_BODY));
    if (wasHeld) {
      dispatchByUrgency(packet, false);
    } else {
      dispatcher.dispatchFrames(
          sourceAddress, packet.buffer, packet.headOffset, packet.headOffset + packet.headLength);
    }
  }

  @Override
  public void onEarlyPacket(PacketContent packet) {
    dispatchByUrgency(packet, true);
  }

  /** The missing datagram may have reached the other of the endpoint's two queues meanwhile. */
  private boolean isNakDue(long pollTimeNs) {
    for (int index = 0; index < flows.activeFlows.size(); index++) {
      if (flows.activeFlows.get(index).receiveWindow.isNakDue(pollTimeNs)) {
        return true;
      }
    }
    return false;
  }

  private void dispatchByUrgency(PacketContent packet, boolean isUrgent) {
    int limit = packet.headOffset + packet.headLength;
    for (int offset = packet.headOffset; offset < limit; ) {
      int payloadOffset = offset + FrameBuffer.HEADER_LENGTH;
      int payloadLength = packet.buffer.getChar(offset);
      if (urgencyFilter.isUrgent(packet.buffer, payloadOffset, payloadLength) == isUrgent) {
        dispatcher.dispatchFrames(
            sourceAddress, packet.buffer, offset, payloadOffset + payloadLength);
      }
      offset = payloadOffset + payloadLength;
    }
  }

  private void updateFlow(Flow flow, long sequence, PacketContent content, long nowNs) {
    DirectBuffer head = content.buffer;
    long ack = head.getLong(PacketFormat.ACK_OFFSET);
    long ackNumber = PacketFormat.decodeAckNumber(ack);
    flow.sendQueue.onAcknowledgement(ackNumber, PacketFormat.decodeAckDelayNs(ack), nowNs);
    if (content.hasFlag(PacketFormat.NAK)) {
      flow.sendQueue.onNak(
          ackNumber, head, content.headOffset, content.headOffset + content.headLength, nowNs);
      content.headLength = 0;
      if (ackNumber < flow.sendQueue.getOldestNumber()) {
        // Any datagram tells the source that it waits for an expired segment.
        flow.receiveWindow.requestAcknowledgement();
      }
    }
    long number = head.getLong(PacketFormat.NUMBER_OFFSET);
    long oldestNumber = number - head.getChar(PacketFormat.OLDEST_DISTANCE_OFFSET);
    flow.receiveWindow.onDatagram(sequence, number, oldestNumber, content, this, nowNs);
    flows.updateActivity(flow);
  }

  private void observeHead(RemoteHost host, DirectBuffer packet, int flags, long nowNs) {
    election.markConnected(nowNs);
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
        && host.health.observeHeartbeat(packet, nowNs, bounds, host.isNeighbour)) {
      router.invalidateRoutes();
    }
  }
}
