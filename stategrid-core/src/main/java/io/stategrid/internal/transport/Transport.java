package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Unreliable messaging between members, for the agent thread only.
 *
 * <p>A message may be lost, duplicated or reordered. It is never corrupted, and never delivered to
 * another member id. Its length is 1 to {@link #MAX_MESSAGE_LENGTH}. Every method copies its
 * arguments and none blocks. A message to a member that is not a peer is dropped.
 */
public interface Transport extends AutoCloseable {
  /** The length of the longest message. */
  int MAX_MESSAGE_LENGTH = 60_000;

  /** Sends through the relays. A message to the local member is delivered by a later poll. */
  void send(long memberId, DirectBuffer buffer, int offset, int length);

  /** Sends from the local socket to the member's socket, independently of rings and relays. */
  void sendDirect(long memberId, DirectBuffer buffer, int offset, int length);

  /**
   * Transmits to the member's socket at once, without announcing this process as a relay. Another
   * thread may call this while it keeps the agent from using the transport.
   */
  default void sendWhileBlocked(long memberId, DirectBuffer buffer, int offset, int length) {
    sendDirect(memberId, buffer, offset, length);
    flush();
  }

  /** Sends to a member's socket, and from there to the other members of its host. */
  void sendToHost(long memberId, DirectBuffer buffer, int offset, int length);

  /** Sends to every member on the host of {@code memberId}, on the route of {@link #send}. */
  default void routeToHost(long memberId, DirectBuffer buffer, int offset, int length) {
    sendToHost(memberId, buffer, offset, length);
  }

  /** Sends to every member, including the local one. */
  void broadcast(DirectBuffer buffer, int offset, int length);

  /** Sends to whichever member is bound to {@code address}, for discovery and operator commands. */
  void sendToAddress(InetSocketAddress address, DirectBuffer buffer, int offset, int length);

  /** Returns the sender's address while a message that came directly or by address is handled. */
  @Nullable InetSocketAddress getSourceAddress();

  /** Delivers a bounded number of waiting messages, and returns 0 if there was no work. */
  int poll(MessageHandler handler);

  /** Transmits everything that was sent or is to be forwarded, in one datagram per next hop. */
  void flush();

  /** Replaces the membership. {@code peers} includes the local member once it is admitted. */
  void setPeers(List<Peer> peers);

  /** Makes this process the first choice as its host's relay; true where replicas are held. */
  void setRelayPreferred(boolean isPreferred);

  /** Makes this process the last choice as its host's relay; true while it is saturated. */
  void setRelayAvoided(boolean isAvoided);

  /** Returns whether this process currently forwards its host's traffic. */
  boolean isRelay();

  /** Returns the loss and the delay of this member's links. */
  LinkQuality getLinkQuality();

  /** Returns the bounds on a member's clock, or null if it is neither a peer nor local. */
  @Nullable ClockBounds getClockBounds(long memberId);

  /** Returns the id shared by the processes that have the same rings and clock as this one. */
  long getHostInstanceId();

  /** Returns the median of the least round-trip times to other hosts, or 0 if none is known. */
  long getRoundTripNs();

  /** Returns why another process last refused this one, such as a wrong cluster name, or null. */
  default @Nullable String getLastRefusal() {
    return null;
  }

  /** Passes each counter's name and value to {@code consumer}. */
  void collectCounters(ObjLongConsumer<String> consumer);

  /** Releases the socket and the rings. */
  @Override
  void close();
}
