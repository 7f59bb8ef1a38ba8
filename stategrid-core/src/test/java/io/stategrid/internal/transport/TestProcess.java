package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.Waker;
import io.stategrid.internal.transport.TestNetwork.Datagram;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One transport of a {@link TestNetwork}, with its socket and the messages that it received. */
final class TestProcess implements DatagramEndpoint, MessageHandler {
  final TestHost host;
  final Peer peer;
  final HostTransport transport;
  final List<Datagram> socketQueue = new ArrayList<>();
  final List<Message> messages = new ArrayList<>();
  boolean isPaused;

  /** The source address of its datagrams, which the kernel selects for a wildcard socket. */
  InetSocketAddress sourceAddress;

  private final TestNetwork network;

  record Message(long source, long value, int length, @Nullable InetSocketAddress address) {}

  TestProcess(TestNetwork network, TestHost host, GridConfig config) {
    this.network = network;
    this.host = host;
    long memberId = network.random.nextLong();
    peer =
        new Peer(
            memberId,
            host.getHostInstanceId(),
            config.getBindAddress(),
            true,
            !config.getHostName().startsWith(Peer.COMMAND_HOST_NAME_PREFIX));
    sourceAddress = peer.address();
    transport = new HostTransport(config, memberId, host.clock, this, host);
    transport.setTickIntervalNs(TestNetwork.TICK_NS);
  }

  /** Returns a message that starts with {@code value} and repeats its lowest byte. */
  static UnsafeBuffer createMessage(long value, int length) {
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[length]);
    buffer.setMemory(0, length, (byte) value);
    buffer.putLong(0, value);
    return buffer;
  }

  long getMemberId() {
    return peer.memberId();
  }

  void sendValue(TestProcess target, long value) {
    transport.send(target.getMemberId(), createMessage(value, 24), 0, 24);
  }

  void sendValueToAddress(TestProcess target, long value) {
    transport.sendToAddress(target.peer.address(), createMessage(value, 24), 0, 24);
  }

  void broadcastValue(long value) {
    transport.broadcast(createMessage(value, 24), 0, 24);
  }

  long countMessages(TestProcess source, long value) {
    long sourceId = source.getMemberId();
    return messages.stream().filter(item -> item.source == sourceId && item.value == value).count();
  }

  long getCounter(String name) {
    Map<String, Long> counters = new HashMap<>();
    transport.collectCounters(counters::put);
    return Objects.requireNonNull(counters.get("transport_" + name));
  }

  @Override
  public void onMessage(long source, DirectBuffer buffer, int offset, int length) {
    long value = buffer.getLong(offset);
    assertEquals(createMessage(value, length), new UnsafeBuffer(buffer, offset, length));
    messages.add(new Message(source, value, length, transport.getSourceAddress()));
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return peer.address();
  }

  @Override
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    byte[] bytes = Arrays.copyOf(head, headLength + bodyLength);
    System.arraycopy(body, 0, bytes, headLength, bodyLength);
    network.transmit(this, target, bytes);
  }

  @Override
  public int receive(DatagramHandler handler, int limit) {
    List<Datagram> arrived = new ArrayList<>();
    for (Iterator<Datagram> queue = socketQueue.iterator();
        queue.hasNext() && arrived.size() < limit; ) {
      Datagram datagram = queue.next();
      if (datagram.arrivalNs() <= network.timeNs) {
        queue.remove();
        arrived.add(datagram);
      }
    }
    for (Datagram datagram : arrived) {
      byte[] bytes = datagram.bytes();
      handler.onDatagram(datagram.source().sourceAddress, new UnsafeBuffer(bytes), bytes.length);
    }
    return arrived.size();
  }

  @Override
  public void flush() {}

  @Override
  public Waker getWaker() {
    return Waker.NONE;
  }

  @Override
  public void close() {
    isPaused = true;
  }
}
