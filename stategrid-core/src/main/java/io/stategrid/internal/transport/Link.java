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

  Link(Peer peer, @Nullable RemoteHost host, FrameBuffer frames, LinkMeter meter) {
    this.peer = peer;
    this.host = host;
    this.frames = frames;
    this.meter = meter;
  }
}
