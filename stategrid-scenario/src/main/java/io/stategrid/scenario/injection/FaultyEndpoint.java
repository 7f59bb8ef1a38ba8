package io.stategrid.scenario.injection;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.Waker;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** Drops and delays datagrams as a {@link FaultInjector} says. Only a delayed one allocates. */
final class FaultyEndpoint implements DatagramEndpoint {
  /** Like a router's queue, the delay queue drops what does not fit. */
  private static final long MAX_DELAYED_BYTE_COUNT = 64 << 20;

  /** A link with a bandwidth limit drops the packets that would wait longer for it. */
  private static final long MAX_QUEUEING_NS = 100_000_000;

  private final DatagramEndpoint delegate;
  private final FaultInjector faults;
  private final Clock clock;
  private final RandomGenerator random;
  private final ArrayDeque<DelayedDatagram> delayedDatagrams = new ArrayDeque<>();
  private final DatagramHandler filter = this::filterDatagram;
  private final Waker waker = new DelayAwareWaker();
  private DatagramHandler handler = (_, _, _) -> {};
  private long delayedByteCount;
  private long linkBusyUntilNs;

  FaultyEndpoint(
      DatagramEndpoint delegate, FaultInjector faults, Clock clock, RandomGenerator random) {
    this.delegate = delegate;
    this.faults = faults;
    this.clock = clock;
    this.random = random;
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return delegate.getLocalAddress();
  }

  @Override
  public void send(
      InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
    if (headLength + bodyLength == 0) {
      delegate.send(target, head, 0, body, 0); // A sibling's wake-up does not leave the host.
      return;
    }
    double lossRate = faults.getLossRate();
    if (faults.blocksTarget(target) || (lossRate > 0 && random.nextDouble() < lossRate)) {
      return;
    }
    long delayNs = faults.getDelayNs();
    long transmissionNs = faults.getTransmissionNs(headLength + bodyLength);
    if (delayNs == 0 && transmissionNs == 0 && delayedDatagrams.isEmpty()) {
      delegate.send(target, head, headLength, body, bodyLength);
    } else if (delayedByteCount < MAX_DELAYED_BYTE_COUNT) {
      long nowNs = clock.getTimeNs();
      if (transmissionNs > 0 && linkBusyUntilNs - nowNs > MAX_QUEUEING_NS) {
        return;
      }
      linkBusyUntilNs = Math.max(linkBusyUntilNs, nowNs) + transmissionNs;
      byte[] bytes = Arrays.copyOf(head, headLength + bodyLength);
      System.arraycopy(body, 0, bytes, headLength, bodyLength);
      delayedDatagrams.add(new DelayedDatagram(linkBusyUntilNs + delayNs, target, bytes));
      delayedByteCount += bytes.length;
    }
  }

  @Override
  public void flush() {
    while (getRemainingDelayNs() <= 0) {
      DelayedDatagram datagram = delayedDatagrams.remove();
      delayedByteCount -= datagram.bytes.length;
      delegate.send(datagram.target, datagram.bytes, datagram.bytes.length, datagram.bytes, 0);
    }
    delegate.flush();
  }

  @Override
  public int receive(DatagramHandler handler, int limit) {
    if (getRemainingDelayNs() <= 0) {
      flush();
    }
    this.handler = handler;
    return delegate.receive(filter, limit);
  }

  @Override
  public Waker getWaker() {
    return waker;
  }

  @Override
  public void close() {
    delegate.close();
  }

  private long getRemainingDelayNs() {
    DelayedDatagram next = delayedDatagrams.peek();
    return next == null ? Long.MAX_VALUE : next.releaseTimeNs - clock.getTimeNs();
  }

  private void filterDatagram(InetSocketAddress source, DirectBuffer buffer, int length) {
    if (!faults.blocksSource(source)) {
      handler.onDatagram(source, buffer, length);
    }
  }

  /** Ends a sleep when a delayed datagram is due. */
  private final class DelayAwareWaker implements Waker {
    @Override
    public void wake() {
      delegate.getWaker().wake();
    }

    @Override
    public void reset() {
      delegate.getWaker().reset();
    }

    @Override
    public void awaitEvent(long timeoutNs) {
      delegate.getWaker().awaitEvent(Math.min(timeoutNs, getRemainingDelayNs()));
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record DelayedDatagram(long releaseTimeNs, InetSocketAddress target, byte[] bytes) {}
}
