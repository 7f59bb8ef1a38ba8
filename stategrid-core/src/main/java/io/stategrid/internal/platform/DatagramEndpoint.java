package io.stategrid.internal.platform;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;

/** A bound, non-blocking datagram socket, for one thread. */
public interface DatagramEndpoint extends AutoCloseable {
  /** The largest UDP payload over IPv4. */
  int MAX_DATAGRAM_LENGTH = 65_507;

  /** Receives the datagrams of {@link #receive}. */
  @FunctionalInterface
  interface DatagramHandler {
    /**
     * Handles the datagram in {@code [0, length)} of {@code buffer}, which wraps a whole byte array
     * or a whole ByteBuffer and is valid only during the call. The handler may send and flush.
     */
    void onDatagram(InetSocketAddress source, DirectBuffer buffer, int length);
  }

  /** Returns the address that the socket is bound to. */
  InetSocketAddress getLocalAddress();

  /**
   * Sends one datagram, at once or by the next {@link #flush}: the first {@code headLength} bytes
   * of {@code head}, then the first {@code bodyLength} bytes of {@code body}. A datagram that
   * cannot be sent is dropped. An empty one only wakes a process on the same host.
   *
   * <p>{@code head} is copied. The caller does not modify {@code body} until the next flush, so
   * that datagrams can share one copy of it.
   */
  void send(InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength);

  /** Transmits the datagrams that {@link #send} has queued. */
  void flush();

  /**
   * Passes waiting datagrams to {@code handler}, and returns their count. That exceeds {@code
   * limit} only by datagrams that the kernel has joined.
   */
  int receive(DatagramHandler handler, int limit);

  /** Returns the waker that waits for this socket. It closes with the endpoint. */
  Waker getWaker();

  /** Releases the socket. Closing it again has no effect. */
  @Override
  void close();
}
