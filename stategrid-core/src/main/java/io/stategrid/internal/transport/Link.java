package io.stategrid.internal.transport;

import org.jspecify.annotations.Nullable;

/** Another member, and the frames that wait for the next packet to its socket. */
final class Link {
  final Peer peer;

  /** Null for a sibling, which is a member on the local host. */
  final @Nullable RemoteHost host;

  final FrameBuffer frames;
  final LinkMeter meter;

  /** Whether this link is in the {@link Outbox}'s list for the next flush. */
  boolean isQueued;

  /** The send time of the newest packet from this member, on its clock. */
  long receivedSendTimeNs;

  /** The same, among the packets whose broadcasts have been forwarded. */
  long acknowledgedSendTimeNs;

  /** When this member last answered a {@link PacketFormat#REPLY_REQUESTED}. */
  long lastReplyNs = Long.MIN_VALUE;

  /** When a broadcast last came from this member's socket, although it was not its host's relay. */
  long lastBypassNs = Long.MIN_VALUE;

  Link(Peer peer, @Nullable RemoteHost host, FrameBuffer frames, LinkMeter meter) {
    this.peer = peer;
    this.host = host;
    this.frames = frames;
    this.meter = meter;
  }
}
