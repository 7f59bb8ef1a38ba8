package io.stategrid.internal.cluster;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.transport.LinkQuality;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.internal.transport.Peer;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Delivers a message in the receiver's next duty cycle, unless the cluster drops it. */
final class FakeTransport implements Transport {
  record Datagram(long sourceMemberId, InetSocketAddress sourceAddress, DirectBuffer bytes) {}

  private static final int MAX_QUEUE_LENGTH = 5_000;

  private final FakeCluster cluster;
  private final long memberId;
  private final InetSocketAddress localAddress;
  private final long hostInstanceId;
  private final ArrayDeque<Datagram> inbox = new ArrayDeque<>();
  private List<Peer> peers = List.of();
  LinkQuality linkQuality = LinkQuality.PERFECT;
  private InetSocketAddress sourceAddress;
  private long inboxByteCount;
  long packetCount;
  long directByteCount;

  FakeTransport(
      FakeCluster cluster, long memberId, InetSocketAddress localAddress, long hostInstanceId) {
    this.cluster = cluster;
    this.memberId = memberId;
    this.localAddress = localAddress;
    this.hostInstanceId = hostInstanceId;
    cluster.transports.put(localAddress, this);
  }

  void receive(Datagram datagram) {
    int length = datagram.bytes().capacity();
    if (inbox.size() < MAX_QUEUE_LENGTH && inboxByteCount + length <= cluster.receiveBufferLength) {
      inboxByteCount += length;
      inbox.add(datagram);
    }
  }

  @Override
  public void sendToAddress(
      InetSocketAddress address, DirectBuffer buffer, int offset, int length) {
    packetCount++;
    directByteCount += length;
    cluster.deliver(address, createDatagram(buffer, offset, length));
  }

  @Override
  public void sendToHost(long memberId, DirectBuffer buffer, int offset, int length) {
    throw new UnsupportedOperationException("the control plane does not send to hosts");
  }

  @Override
  public void broadcast(DirectBuffer buffer, int offset, int length) {
    packetCount++;
    Datagram datagram = createDatagram(buffer, offset, length);
    if (!cluster.isBroadcastLost) {
      peers.forEach(peer -> cluster.deliverBroadcast(peer.address(), datagram));
    }
  }

  @Override
  public int poll(MessageHandler handler) {
    int count = inbox.size();
    for (int i = 0; i < count; i++) {
      Datagram datagram = inbox.remove();
      inboxByteCount -= datagram.bytes().capacity();
      sourceAddress = datagram.sourceAddress();
      handler.onMessage(
          datagram.sourceMemberId(), datagram.bytes(), 0, datagram.bytes().capacity());
    }
    packetCount += count;
    return count;
  }

  private Datagram createDatagram(DirectBuffer buffer, int offset, int length) {
    if (length > MAX_MESSAGE_LENGTH) {
      throw new IllegalArgumentException("length=" + length);
    }
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return new Datagram(memberId, localAddress, new UnsafeBuffer(bytes));
  }

  @Override
  public InetSocketAddress getSourceAddress() {
    return sourceAddress;
  }

  @Override
  public void setPeers(List<Peer> newPeers) {
    peers = newPeers;
  }

  @Override
  public long getHostInstanceId() {
    return hostInstanceId;
  }

  /** Loses the routed copies of consensus messages: the control plane must not depend on relays. */
  @Override
  public void send(long receiverId, DirectBuffer buffer, int offset, int length) {
    MessageType type = MessageType.values()[buffer.getByte(offset) - 1];
    if (type != MessageType.CONSENSUS && type != MessageType.MANIFEST) {
      throw new AssertionError("a message of type=" + type + " must not depend on relays");
    }
  }

  @Override
  public void sendDirect(long receiverId, DirectBuffer buffer, int offset, int length) {
    throw new AssertionError("the control plane must not depend on the peer list");
  }

  @Override
  public void flush() {}

  @Override
  public void setRelayPreferred(boolean isPreferred) {}

  @Override
  public void setRelayAvoided(boolean isAvoided) {}

  @Override
  public LinkQuality getLinkQuality() {
    return linkQuality;
  }

  @Override
  public boolean isRelay() {
    return false;
  }

  @Override
  public ClockBounds getClockBounds(long peerId) {
    return null;
  }

  @Override
  public long getRoundTripNs() {
    return 0;
  }

  @Override
  public void collectCounters(ObjLongConsumer<String> consumer) {}

  @Override
  public void close() {
    cluster.transports.remove(localAddress);
  }
}
