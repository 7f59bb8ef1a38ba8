package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Owns each process's advertised address, and forwards its datagrams to its bind address. They
 * leave from the sender's advertised address, so that replies pass through the proxy too.
 */
final class NetworkProxy implements AutoCloseable {
  /** Decides by process indexes. */
  interface LinkFilter {
    boolean isBlocked(int sourceIndex, int targetIndex);
  }

  /** A datagram is dropped with probability {@code rate}; independently, a late copy follows. */
  record Disturbance(double rate, int maxDelayMs) {
    static final Disturbance NONE = new Disturbance(0, 1);
  }

  private static final int BUFFER_LENGTH = 1 << 16;

  private final List<DatagramChannel> channels = new ArrayList<>();
  private final List<InetSocketAddress> advertisedAddresses = new ArrayList<>();
  private final List<InetSocketAddress> bindAddresses = new CopyOnWriteArrayList<>();

  /** Stands for the latest sender that is not a process of the run: the creator of the cluster. */
  private final int operatorIndex;

  private final ScheduledExecutorService delays = Executors.newSingleThreadScheduledExecutor();
  private volatile LinkFilter filter = (_, _) -> false;
  private volatile Disturbance disturbance = Disturbance.NONE;

  NetworkProxy(int processCount) throws IOException {
    InetAddress address = LoopbackAddresses.drawHostAddress();
    for (int index = 0; index <= processCount; index++) {
      bindAddresses.add(new InetSocketAddress(address, 21_000 + index));
      advertisedAddresses.add(new InetSocketAddress(address, 22_000 + index));
      channels.add(
          DatagramChannel.open(StandardProtocolFamily.INET)
              .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
              .bind(advertisedAddresses.get(index)));
    }
    operatorIndex = processCount;
    for (int index = 0; index <= processCount; index++) {
      int targetIndex = index;
      Thread.ofPlatform().daemon().start(() -> forwardDatagrams(targetIndex));
    }
  }

  /** Returns the settings that route a process's traffic through this proxy. */
  List<String> getSettings(int index) {
    return List.of(
        "bind_address=" + LoopbackAddresses.formatAddress(bindAddresses.get(index)),
        "advertised_address=" + LoopbackAddresses.formatAddress(advertisedAddresses.get(index)),
        advertisedAddresses.stream()
            .limit(operatorIndex)
            .map(LoopbackAddresses::formatAddress)
            .collect(Collectors.joining(",", "seeds=", "")));
  }

  void setFilter(LinkFilter filter) {
    this.filter = filter;
  }

  void setDisturbance(Disturbance disturbance) {
    this.disturbance = disturbance;
  }

  void clearFaults() {
    filter = (_, _) -> false;
    disturbance = Disturbance.NONE;
  }

  @Override
  public void close() throws IOException {
    for (DatagramChannel channel : channels) {
      channel.close();
    }
    delays.shutdownNow();
  }

  private void forwardDatagrams(int targetIndex) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_LENGTH);
    try {
      while (true) {
        var source = (InetSocketAddress) channels.get(targetIndex).receive(buffer.clear());
        int sourceIndex = bindAddresses.indexOf(source);
        if (sourceIndex < 0) {
          sourceIndex = operatorIndex;
          bindAddresses.set(operatorIndex, source);
        }
        forwardDatagram(sourceIndex, targetIndex, buffer.flip());
      }
    } catch (ClosedChannelException _) {
      // The proxy was closed.
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void forwardDatagram(int sourceIndex, int targetIndex, ByteBuffer datagram)
      throws IOException {
    Disturbance current = disturbance;
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextDouble() < current.rate()) {
      ByteBuffer copy = ByteBuffer.allocate(datagram.remaining()).put(datagram.duplicate()).flip();
      var _ =
          delays.schedule(
              () -> sendDatagram(sourceIndex, targetIndex, copy),
              random.nextInt(current.maxDelayMs()),
              TimeUnit.MILLISECONDS);
    }
    if (random.nextDouble() >= current.rate()) {
      sendDatagram(sourceIndex, targetIndex, datagram);
    }
  }

  private int sendDatagram(int sourceIndex, int targetIndex, ByteBuffer datagram)
      throws IOException {
    return Math.max(sourceIndex, targetIndex) < operatorIndex
            && filter.isBlocked(sourceIndex, targetIndex)
        ? 0
        : channels.get(sourceIndex).send(datagram, bindAddresses.get(targetIndex));
  }
}
