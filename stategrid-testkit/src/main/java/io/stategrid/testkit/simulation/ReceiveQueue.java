package io.stategrid.testkit.simulation;

import java.net.InetSocketAddress;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams that are in flight to one address or waiting in its socket. It outlives a process,
 * so a delayed datagram can reach the next process that binds the address.
 */
final class ReceiveQueue {
  private static final int MAX_DATAGRAM_COUNT = 2048;

  @SuppressWarnings("ArrayRecordComponent") // Datagrams are ordered, never compared for equality.
  record Datagram(long arrivalTimeNs, long sequenceNumber, InetSocketAddress source, byte[] payload)
      implements Comparable<Datagram> {
    @Override
    public int compareTo(Datagram other) {
      return arrivalTimeNs != other.arrivalTimeNs
          ? Long.compare(arrivalTimeNs, other.arrivalTimeNs)
          : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  private final PriorityQueue<Datagram> datagrams = new PriorityQueue<>();
  private long nextSequenceNumber;

  /** Adds a datagram, or drops it if the queue is full. */
  void addDatagram(InetSocketAddress source, byte[] payload, long arrivalTimeNs) {
    if (datagrams.size() < MAX_DATAGRAM_COUNT) {
      datagrams.add(new Datagram(arrivalTimeNs, nextSequenceNumber++, source, payload));
    }
  }

  /** Returns the arrival time of the first datagram, or {@link Long#MAX_VALUE} if there is none. */
  long getNextArrivalTimeNs() {
    Datagram first = datagrams.peek();
    return first == null ? Long.MAX_VALUE : first.arrivalTimeNs;
  }

  /** Removes the first datagram if it has arrived by {@code nowNs}. */
  @Nullable Datagram pollDatagram(long nowNs) {
    return getNextArrivalTimeNs() <= nowNs ? datagrams.poll() : null;
  }

  void discardArrivedDatagrams(long nowNs) {
    while (getNextArrivalTimeNs() <= nowNs) {
      datagrams.remove();
    }
  }
}
