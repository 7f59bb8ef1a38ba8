package io.stategrid.internal.platform;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;

/** A bound, non-blocking datagram socket, for one thread. */
public interface DatagramEndpoint extends AutoCloseable {
  /** The largest UDP payload over IPv4. */
  int MAX_DATAGRAM_LENGTH = 65_507;

  /** The length of the IP and UDP headers, which count toward the MTU. */
  int IPV4_HEADER_LENGTH = 28;

  int IPV6_HEADER_LENGTH = 48;

  /** The MTU of a path that limits nothing. */
  int MAX_MTU = 65_535;

  /**
   * A datagram whose byte at this offset is odd is <em>deferred</em>: it need not wake its
   * receiver, and can wait for the next {@link #receive}, which passes it on before the others.
   */
  int DEFERRAL_OFFSET = 16;

  /** Receives the datagrams of {@link #receive}. */
  @FunctionalInterface
  interface DatagramHandler {
    /**
     * Handles the datagram in {@code [0, length)} of {@code buffer}, which wraps a whole byte array
     * or a part of a ByteBuffer and is valid only during the call. The handler may send and flush.
     */
    void onDatagram(InetSocketAddress source, DirectBuffer buffer, int length);
  }

  /** Returns whether the datagram that starts with {@code length} of {@code bytes} is deferred. */
  static boolean isDeferred(byte[] bytes, int length) {
    return length > DEFERRAL_OFFSET && bytes[DEFERRAL_OFFSET] % 2 != 0;
  }

  /** Returns the length of the IP and UDP headers of a datagram to {@code target}. */
  static int getHeaderLength(InetSocketAddress target) {
    return target.getAddress() instanceof Inet6Address ? IPV6_HEADER_LENGTH : IPV4_HEADER_LENGTH;
  }

  /**
   * Returns the MTU of the route to {@code target}, as far as it is known. It costs system calls.
   */
  int getMtu(InetSocketAddress target);

  /** Returns the address that the socket is bound to. */
  InetSocketAddress getLocalAddress();

  /**
   * Sends one datagram, at once or by the next {@link #flush}: the first {@code headLength} bytes
   * of {@code head}, then the first {@code bodyLength} bytes of {@code body}. A datagram that
   * cannot be sent, or that exceeds the MTU, is dropped. Both arrays are copied.
   */
  void send(InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength);

  /** Transmits the datagrams that {@link #send} has queued. */
  void flush();

  /** Returns when {@link #flush} must be called for a datagram that is being held back. */
  default long getNextFlushTimeNs() {
    return Long.MAX_VALUE;
  }

  /**
   * Passes waiting datagrams to {@code handler}, and returns their count. It exceeds {@code limit}
   * only by deferred datagrams, and by those that the kernel has coalesced.
   */
  int receive(DatagramHandler handler, int limit);

  /** Releases the socket. Closing it again has no effect. */
  @Override
  void close();
}
