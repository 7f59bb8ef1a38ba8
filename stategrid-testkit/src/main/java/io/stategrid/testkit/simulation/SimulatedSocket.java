package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamWorker;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Its segments pass the rules, links and losses of the network like
 * datagrams. A lost one is sent again after a timeout, and holds back those behind it.
 */
final class SimulatedSocket implements StreamSocket {
  /** The bytes that have been written and that the peer has not read. */
  private static final int WINDOW_LENGTH = 16 << 10;

  /** Divides no record, so that headers and records arrive in parts. */
  private static final int MAX_SEGMENT_LENGTH = 1_201;

  private static final long MIN_RETRANSMISSION_TIMEOUT_NS = 5_000_000;
  private static final long MAX_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  /** What the peer does when a segment of {@code length} bytes arrives. */
  private record Segment(int length, Runnable delivery) {}

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final ArrayDeque<Segment> unsentSegments = new ArrayDeque<>();
  private final ArrayDeque<ByteBuffer> receivedSegments = new ArrayDeque<>();
  private SimulatedSocket peer = this;
  private @Nullable Incarnation owner;
  private @Nullable StreamWorker waitingWorker;
  private long retransmissionTimeoutNs = MIN_RETRANSMISSION_TIMEOUT_NS;
  private long lastArrivalNs;
  private int unreadLength;
  private boolean isClosed;
  private boolean isReset;
  private boolean hasPeerClosed;

  private SimulatedSocket(SimulatedCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.process = process;
  }

  /** Returns the connecting end. The process that runs when its first segment arrives accepts. */
  static SimulatedSocket connect(
      SimulatedCluster cluster, SimulatedProcess source, SimulatedProcess target) {
    SimulatedSocket client = new SimulatedSocket(cluster, source);
    SimulatedSocket server = new SimulatedSocket(cluster, target);
    client.peer = server;
    server.peer = client;
    client.sendSegment(
        0,
        () -> {
          if (!target.offerConnection(server)) {
            server.reset();
          }
        });
    return client;
  }

  void setOwner(Incarnation incarnation) {
    owner = incarnation;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public InetAddress getRemoteAddress() {
    return peer.process.getAddress().getAddress();
  }

  @Override
  public int read(ByteBuffer destination, StreamWorker worker) throws IOException {
    beginCall(worker);
    ByteBuffer segment = receivedSegments.peek();
    if (segment == null) {
      if (hasPeerClosed) {
        throw new EOFException("the peer closed the connection");
      }
      return 0;
    }
    int length = Math.min(segment.remaining(), destination.remaining());
    destination.put(segment.array(), segment.position(), length);
    if (!segment.position(segment.position() + length).hasRemaining()) {
      receivedSegments.remove();
    }
    peer.unreadLength -= length;
    peer.wakeWorker();
    waitingWorker = null;
    return length;
  }

  @Override
  public int write(ByteBuffer source, StreamWorker worker) throws IOException {
    beginCall(worker);
    int length =
        Math.min(source.remaining(), Math.min(MAX_SEGMENT_LENGTH, WINDOW_LENGTH - unreadLength));
    if (length > 0) {
      byte[] bytes = new byte[length];
      source.get(bytes);
      unreadLength += length;
      process.addTraffic(TrafficMetric.SENT_STREAM_BYTES, length);
      sendSegment(length, () -> peer.receiveSegment(bytes));
      waitingWorker = null;
    }
    return length;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      sendSegment(0, () -> peer.hasPeerClosed = true);
    }
  }

  /** Discards what is unsent or unread, and fails every later call of both ends. */
  void reset() {
    if (!isReset) {
      isReset = true;
      wakeWorker();
      unsentSegments.clear();
      sendSegment(0, () -> peer.isReset = true);
    }
  }

  private void beginCall(StreamWorker worker) throws IOException {
    if (!Objects.requireNonNull(owner).beginPlatformCall() || isReset || isClosed) {
      throw new SocketException("Connection reset");
    }
    waitingWorker = worker;
  }

  private void receiveSegment(byte[] bytes) {
    if (isClosed) {
      reset();
    } else {
      receivedSegments.add(ByteBuffer.wrap(bytes));
    }
  }

  private void wakeWorker() {
    if (waitingWorker != null) {
      waitingWorker.wake();
      waitingWorker = null;
    }
  }

  private void sendSegment(int length, Runnable delivery) {
    unsentSegments.add(new Segment(length, delivery));
    if (unsentSegments.size() == 1) {
      transmitSegments();
    }
  }

  private void transmitSegments() {
    Scheduler scheduler = cluster.getScheduler();
    while (!unsentSegments.isEmpty() && !(peer.isClosed && isClosed)) {
      Segment segment = unsentSegments.element();
      long delayNs =
          cluster.getNetwork().routeSegment(new Packet(process, peer.process, segment.length));
      if (delayNs < 0) {
        scheduler.schedule(retransmissionTimeoutNs, this::transmitSegments);
        retransmissionTimeoutNs =
            Math.min(2 * retransmissionTimeoutNs, MAX_RETRANSMISSION_TIMEOUT_NS);
        return;
      }
      unsentSegments.remove();
      retransmissionTimeoutNs = MIN_RETRANSMISSION_TIMEOUT_NS;
      lastArrivalNs = Math.max(lastArrivalNs, scheduler.getNowNs() + delayNs);
      scheduler.schedule(
          lastArrivalNs - scheduler.getNowNs(),
          () -> {
            segment.delivery.run();
            peer.wakeWorker();
          });
    }
  }
}
