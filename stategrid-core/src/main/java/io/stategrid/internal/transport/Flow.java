package io.stategrid.internal.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The state of the datagrams that this socket exchanges with that of one other process. */
final class Flow {
  final long memberId;
  final PathMtu pathMtu;
  final SendQueue sendQueue;
  final ReceiveWindow receiveWindow;

  /** Where datagrams are sent. */
  InetSocketAddress address;

  /** Where the last datagram came from, or null. */
  @Nullable InetSocketAddress sourceAddress;

  /** Null for a sibling, and for a process that is not a peer. */
  @Nullable RemoteHost host;

  long lastUseNs;

  /** From this time on, the next datagram wakes the target even if it could be deferred. */
  long nextWakeUpNs = Long.MIN_VALUE;

  /** Whether it is in the {@link FlowTable}'s list of flows with a timer. */
  boolean isActive;

  Flow(
      TransportContext context,
      long memberId,
      InetSocketAddress address,
      long firstNumber,
      BufferPool sendPool,
      BufferPool receivePool) {
    RoundTripEstimator roundTrip = new RoundTripEstimator();
    this.memberId = memberId;
    this.address = address;
    pathMtu = new PathMtu(context);
    sendQueue = new SendQueue(firstNumber, sendPool, roundTrip, pathMtu, context.counters());
    receiveWindow = new ReceiveWindow(receivePool, roundTrip, context.counters());
  }

  int getMaxDatagramLength(long nowNs) {
    return pathMtu.getMaxLength(address, nowNs);
  }

  long getDeadlineNs() {
    return Math.min(sendQueue.getDeadlineNs(), receiveWindow.getDeadlineNs());
  }
}
