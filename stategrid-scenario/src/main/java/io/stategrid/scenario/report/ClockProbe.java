package io.stategrid.scenario.report;

import io.stategrid.scenario.history.ClockMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checker's own measurement of the clocks of a run's machines, independent of the grid's. Each
 * host probes the first three, so that one reference is left if hosts are destroyed. It sends only
 * to the listed addresses, and ignores datagrams from any other.
 *
 * <pre>
 * 0 magic "SGC1" i32 | 4 isReply i32 | 8 requester's send time i64 | 16 responder's time i64
 * </pre>
 */
public final class ClockProbe implements AutoCloseable {
  private static final int REFERENCE_COUNT = 3;
  private static final long PROBE_INTERVAL_NS = 30_000_000;
  private static final int MAGIC = 0x53474331;
  private static final int IS_REPLY = 4;
  private static final int SEND_TIME = 8;
  private static final int RESPONDER_TIME = 16;
  private static final int LENGTH = 24;
  private static final System.Logger LOG = System.getLogger(ClockProbe.class.getName());

  private final List<InetSocketAddress> addresses;
  private final int hostIndex;
  private final DatagramSocket socket;
  private final List<ClockEstimator> estimators;
  private final ByteBuffer buffer = ByteBuffer.allocate(LENGTH + 1);
  private final long startNs = System.nanoTime();

  private ClockProbe(List<InetSocketAddress> addresses, int hostIndex, DatagramSocket socket) {
    this.addresses = List.copyOf(addresses);
    this.hostIndex = hostIndex;
    this.socket = socket;
    estimators =
        Stream.generate(ClockEstimator::new)
            .limit(Math.min(REFERENCE_COUNT, addresses.size()))
            .toList();
    Thread.ofPlatform().name("clock-probe").daemon().start(this::runUntilClosed);
  }

  /** Binds {@code addresses.get(hostIndex)}, and probes and answers until it is stopped. */
  public static ClockProbe start(List<InetSocketAddress> addresses, int hostIndex) {
    try {
      return new ClockProbe(addresses, hostIndex, new DatagramSocket(addresses.get(hostIndex)));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot bind clock probe address=" + addresses.get(hostIndex), e);
    }
  }

  /** Stops probing, and returns mappings that hold from {@code fromNs} until now. */
  public ClockMeasurement stop(long fromNs) {
    close();
    List<ClockMapping> mappings = new ArrayList<>();
    synchronized (estimators) {
      for (ClockEstimator estimator : estimators) {
        mappings.add(
            mappings.size() == hostIndex
                ? ClockMapping.IDENTITY
                : estimator.computeMapping(fromNs, System.nanoTime()));
      }
      return new ClockMeasurement(
          mappings, estimators.stream().mapToLong(ClockEstimator::getRoundTripNs).max().orElse(0));
    }
  }

  @Override
  public void close() {
    socket.close();
  }

  /** Returns whether host {@code referenceIndex} has answered a probe. */
  boolean hasReply(int referenceIndex) {
    synchronized (estimators) {
      return estimators.get(referenceIndex).getRoundTripNs() > 0;
    }
  }

  private void runUntilClosed() {
    long nextProbeNs = startNs;
    int referenceIndex = 0;
    while (!socket.isClosed()) {
      try {
        long waitNs = nextProbeNs - System.nanoTime();
        if (waitNs > 0) {
          socket.setSoTimeout((int) (waitNs / 1_000_000) + 1);
          receiveDatagram();
        } else {
          nextProbeNs = System.nanoTime() + PROBE_INTERVAL_NS;
          referenceIndex = (referenceIndex + 1) % estimators.size();
          if (referenceIndex != hostIndex) {
            buffer.putInt(0, MAGIC).putInt(IS_REPLY, 0).putLong(SEND_TIME, System.nanoTime());
            socket.send(new DatagramPacket(buffer.array(), LENGTH, addresses.get(referenceIndex)));
          }
        }
      } catch (SocketTimeoutException _) {
        // The next probe is due.
      } catch (IOException e) {
        LOG.log(System.Logger.Level.DEBUG, "clock probe failed; the next one follows", e);
      }
    }
  }

  private void receiveDatagram() throws IOException {
    DatagramPacket packet = new DatagramPacket(buffer.array(), buffer.capacity());
    socket.receive(packet);
    long nowNs = System.nanoTime();
    int sourceIndex = addresses.indexOf(packet.getSocketAddress());
    if (sourceIndex < 0 || packet.getLength() != LENGTH || buffer.getInt(0) != MAGIC) {
      return;
    }
    long sentNs = buffer.getLong(SEND_TIME);
    if (buffer.getInt(IS_REPLY) == 0) {
      buffer.putInt(IS_REPLY, 1).putLong(RESPONDER_TIME, nowNs);
      socket.send(packet);
    } else if (sourceIndex < estimators.size() && startNs <= sentNs && sentNs < nowNs) {
      synchronized (estimators) {
        estimators.get(sourceIndex).addProbe(sentNs, buffer.getLong(RESPONDER_TIME), nowNs);
      }
    }
  }
}
