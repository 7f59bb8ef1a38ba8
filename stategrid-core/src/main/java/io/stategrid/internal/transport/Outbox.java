package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Collects the frames that leave through the socket into one packet per next hop. */
final class Outbox {
  private final FrameBuffer columnBody = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final FrameBuffer rowBody = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final List<Link> queuedLinks = new ArrayList<>();
  private final DatagramEndpoint endpoint;
  private final TransportCounters counters;
  private final Router router;
  private final PacketWriter writer;
  private final RelayBypass bypass;
  private int rotation;
  private boolean hasLocalBroadcast;

  Outbox(TransportContext context, Router router, PacketWriter writer, RelayBypass bypass) {
    this.bypass = bypass;
    this.endpoint = context.endpoint();
    this.counters = context.counters();
    this.router = router;
    this.writer = writer;
  }

  /** Adds a frame to the next packet to a member's socket. */
  void addFrame(
      Link link, int kind, long source, long target, DirectBuffer buffer, int offset, int length) {
    if (!link.frames.hasRoom(length)) {
      writer.sendPacket(link, 0);
    }
    link.frames.add(kind, source, target, buffer, offset, length);
    if (!link.isQueued) {
      link.isQueued = true;
      queuedLinks.add(link);
    }
  }

  /** Adds a frame from the local host to the first hop of the current route to {@code host}. */
  void routeFrame(
      RemoteHost host,
      int kind,
      long source,
      long target,
      DirectBuffer buffer,
      int offset,
      int length) {
    if (host.nextHop.layoutIndex != host.defaultHop.layoutIndex) {
      counters.increment(Counter.MESSAGES_REROUTED);
    }
    addFrame(host.nextHop.getRelay(), kind, source, target, buffer, offset, length);
  }

  /** Sends a message of the local host to {@code target}, a member of {@code host}. */
  void routeMessage(
      RemoteHost host, Link target, long source, DirectBuffer buffer, int offset, int length) {
    long targetId = target.peer.memberId();
    if (bypass.isUsedBy(target, buffer, offset)) {
      addFrame(target, FrameBuffer.ROUTED, source, targetId, buffer, offset, length);
    } else {
      routeFrame(host, FrameBuffer.ROUTED, source, targetId, buffer, offset, length);
    }
  }

  /** Sends a broadcast to all other hosts without any detour. They must form a single column. */
  void addDirectBroadcast(long source, DirectBuffer buffer, int offset, int length) {
    addColumnBroadcast(source, buffer, offset, length);
    hasLocalBroadcast = true;
  }

  /** Sends a broadcast of the local host to all other hosts. */
  void addBroadcast(long source, DirectBuffer buffer, int offset, int length) {
    addColumnBroadcast(source, buffer, offset, length);
    addToBody(rowBody, router.rowHosts, PacketFormat.FORWARD_BODY, source, buffer, offset, length);
    for (int index = 0; index < router.reroutedHosts.size(); index++) {
      routeBroadcast(router.reroutedHosts.get(index), source, buffer, offset, length);
    }
    hasLocalBroadcast = true;
  }

  /** Sends a broadcast of the local host to the members of {@code host} only. */
  void routeBroadcast(RemoteHost host, long source, DirectBuffer buffer, int offset, int length) {
    routeFrame(host, FrameBuffer.BROADCAST, source, host.hostInstanceId, buffer, offset, length);
  }

  /** Sends a broadcast to the other hosts of the local column. */
  void addColumnBroadcast(long source, DirectBuffer buffer, int offset, int length) {
    addToBody(columnBody, router.columnHosts, 0, source, buffer, offset, length);
  }

  /** Passes all waiting frames to the endpoint, which the caller then flushes. */
  void sendPackets() {
    sendBody(rowBody, router.rowHosts, PacketFormat.FORWARD_BODY);
    sendBody(columnBody, router.columnHosts, 0);
    hasLocalBroadcast = false;
    sendQueuedLinks();
  }

  /**
   * Like {@link #sendPackets}, but forwarded broadcasts alone cause no packet: forwarding each on
   * arrival would multiply the packets of a column by the length of a row.
   */
  void sendUrgentPackets() {
    if (hasLocalBroadcast) {
      sendPackets();
    } else {
      sendQueuedLinks();
    }
  }

  private void sendQueuedLinks() {
    for (int index = 0; index < queuedLinks.size(); index++) {
      Link link = queuedLinks.get(index);
      link.isQueued = false;
      if (!link.frames.isEmpty()) {
        writer.sendPacket(link, 0);
      }
    }
    queuedLinks.clear();
  }

  private void addToBody(
      FrameBuffer body,
      List<RemoteHost> targets,
      int flags,
      long source,
      DirectBuffer buffer,
      int offset,
      int length) {
    if (targets.isEmpty()) {
      return;
    }
    if (!body.hasRoom(length)) {
      sendBody(body, targets, flags);
      endpoint.flush();
    }
    body.add(FrameBuffer.BROADCAST, source, 0, buffer, offset, length);
  }

  private void sendBody(FrameBuffer body, List<RemoteHost> targets, int flags) {
    if (body.isEmpty()) {
      return;
    }
    writer.sealBody(body);
    // The first packet of a batch has the most accurate timestamp, so each target is first in turn.
    rotation = (rotation + 1) % 65_521;
    for (int step = 0; step < targets.size(); step++) {
      int index = (rotation / 2 + step) % targets.size();
      writer.sendPacket(targets.get(index).getRelay(), flags, body);
    }
    body.clear();
  }
}
