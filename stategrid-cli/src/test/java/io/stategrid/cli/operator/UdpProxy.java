package io.stategrid.cli.operator;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Maps a port as a container runtime's proxy does, with one upstream socket for each client. */
final class UdpProxy implements AutoCloseable {
  private interface PacketHandler {
    void onPacket(DatagramPacket packet) throws IOException;
  }

  private final DatagramSocket socket;
  private final InetSocketAddress target;
  private final Map<SocketAddress, DatagramSocket> upstreamSockets = new ConcurrentHashMap<>();
  private final AtomicLong packetCount = new AtomicLong();
  private volatile Predicate<SocketAddress> clientFilter = _ -> true;

  UdpProxy(InetSocketAddress address, InetSocketAddress target) throws IOException {
    this.target = target;
    socket = new DatagramSocket(address);
    startReceiver(socket, this::forwardToTarget);
  }

  long getPacketCount() {
    return packetCount.get();
  }

  /** Drops the packets of clients that do not pass {@code clientFilter}. */
  void setClientFilter(Predicate<SocketAddress> clientFilter) {
    this.clientFilter = clientFilter;
  }

  @Override
  public void close() {
    socket.close();
    upstreamSockets.values().forEach(DatagramSocket::close);
  }

  private void forwardToTarget(DatagramPacket packet) throws IOException {
    SocketAddress client = packet.getSocketAddress();
    if (!clientFilter.test(client)) {
      return;
    }
    DatagramSocket upstream = upstreamSockets.get(client);
    if (upstream == null) {
      upstream = new DatagramSocket(0, target.getAddress());
      upstreamSockets.put(client, upstream);
      startReceiver(
          upstream,
          reply -> {
            reply.setSocketAddress(client);
            socket.send(reply);
          });
    }
    packetCount.incrementAndGet();
    packet.setSocketAddress(target);
    upstream.send(packet);
  }

  private static void startReceiver(DatagramSocket socket, PacketHandler handler) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          byte[] buffer = new byte[65_536];
          try {
            while (true) {
              DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
              socket.receive(packet);
              handler.onPacket(packet);
            }
          } catch (IOException closed) {
            socket.close();
          }
        });
  }
}
