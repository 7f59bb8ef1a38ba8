package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** The socket of one start of a process. */
final class SimulatedEndpoint implements DatagramEndpoint {
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final BooleanSupplier platformCall;
  private final BooleanSupplier isAlive;
  private final SimulatedWaker waker;
  private final UnsafeBuffer receiveBuffer = new UnsafeBuffer(new byte[0]);

  /** {@code platformCall} precedes each send, which it prevents by returning false. */
  SimulatedEndpoint(
      SimulatedCluster cluster,
      SimulatedProcess process,
      BooleanSupplier platformCall,
      BooleanSupplier isAlive) {
    this.cluster = cluster;
    this.process = process;
    this.platformCall = platformCall;
    this.isAlive = isAlive;
    waker = new SimulatedWaker(cluster.getScheduler(), process.getReceiveQueue());
    cluster.getNetwork().addProcess(process);
    process.getReceiveQueue().discardArrivedDatagrams(cluster.getScheduler().getNowNs());
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return process.getAddress();
  }

  @Override
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    int length = headLength + bodyLength;
    if (length > MAX_DATAGRAM_LENGTH) {
      throw new IllegalArgumentException(
          "datagram length=" + length + " exceeds " + MAX_DATAGRAM_LENGTH);
    }
    if (!platformCall.getAsBoolean()) {
      return;
    }
    if (length == 0) {
      cluster.getNetwork().sendWakeUp(process, target);
    } else {
      byte[] payload = Arrays.copyOf(head, length);
      System.arraycopy(body, 0, payload, headLength, bodyLength);
      process.addTraffic(TrafficMetric.SENT_PACKETS, 1);
      process.addTraffic(TrafficMetric.SENT_BYTES, length);
      cluster.getNetwork().send(process, target, payload);
    }
  }

  @Override
  public void flush() {
    // send() transmits at once, so that a crash can separate the datagrams of one batch.
  }

  @Override
  public int receive(DatagramHandler handler, int limit) {
    int receivedCount = 0;
    while (receivedCount < limit && isAlive.getAsBoolean()) {
      ReceiveQueue.Datagram datagram =
          process.getReceiveQueue().pollDatagram(cluster.getScheduler().getNowNs());
      if (datagram == null) {
        break;
      }
      receivedCount++;
      process.addTraffic(TrafficMetric.RECEIVED_PACKETS, 1);
      process.addTraffic(TrafficMetric.RECEIVED_BYTES, datagram.payload().length);
      receiveBuffer.wrap(datagram.payload());
      handler.onDatagram(datagram.source(), receiveBuffer, datagram.payload().length);
    }
    return receivedCount;
  }

  @Override
  public SimulatedWaker getWaker() {
    return waker;
  }

  @Override
  public void close() {
    // The receive queue belongs to the address.
  }
}
