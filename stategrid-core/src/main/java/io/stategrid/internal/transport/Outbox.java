package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Collects the frames that leave through the socket into one packet per next hop. */
final class Outbox {
  /** The fractional part of the golden ratio, times 2^32. */
  private static final int GOLDEN_RATIO_STEP = 0x9E3779B9;

  private final FrameBuffer columnBody = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final FrameBuffer rowBody = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final List<Link> queuedLinks = new ArrayList<>();
  private final SendHistory history = new SendHistory();
  private final FrameBuffer.FrameHandler resendHandler = this::resendFrame;
  private final PeerTable peers;
  private final DatagramEndpoint endpoint;
  private final TransportCounters counters;
  private final Router router;
  private final PacketWriter writer;
  private final RelayBypass bypass;
  private @Nullable RemoteHost resendTarget;
  private int rotation;
  private boolean hasLocalBroadcast;

  Outbox(
      TransportContext context,
      PeerTable peers,
      Router router,
      PacketWriter writer,
      RelayBypass bypass) {
    this.peers = peers;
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
  private void routeFrame(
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

  /**
   * Sends a message of the local host to a member of another host or, if {@code type} is {@link
   * SiblingRings#OUTBOUND_HOST_MESSAGE}, to all members of that host.
   */
  void routeRecord(
      int type, long source, long targetId, DirectBuffer buffer, int offset, int length) {
    Link link = peers.findLink(targetId);
    if (link == null || link.host == null) {
      counters.increment(Counter.MESSAGES_DROPPED);
      return;
    }
    boolean isForHost = type == SiblingRings.OUTBOUND_HOST_MESSAGE;
    if (!isForHost && bypass.isUsedBy(link, buffer, offset)) {
      addFrame(link, FrameBuffer.ROUTED, source, targetId, buffer, offset, length);
      return;
    }
    int kind = isForHost ? FrameBuffer.BROADCAST : FrameBuffer.ROUTED;
    long target = isForHost ? link.host.hostInstanceId : targetId;
    history.addFrame(kind, source, target, buffer, offset, length);
    routeFrame(link.host, kind, source, target, buffer, offset, length);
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
      RemoteHost host = router.reroutedHosts.get(index);
      routeFrame(host, FrameBuffer.BROADCAST, source, host.hostInstanceId, buffer, offset, length);
    }
    history.addFrame(FrameBuffer.BROADCAST, source, 0, buffer, offset, length);
    hasLocalBroadcast = true;
  }

  /** Sends another host's broadcast to the local column, with the next local one or tick. */
  void forwardBroadcast(long source, DirectBuffer buffer, int offset, int length) {
    writer.setUnforwardedBroadcasts(true);
    addColumnBroadcast(source, buffer, offset, length);
  }

  /** Sends what the previous routes may still hold on the new ones, and ends the history's tick. */
  void resendOnChangedRoutes(long pollTimeNs) {
    for (int index = 0; index < router.changedHosts.size(); index++) {
      resendTarget = router.changedHosts.get(index);
      history.readFramesAfter(resendTarget.deliveredUntilNs, resendHandler);
    }
    resendTarget = null;
    router.changedHosts.clear();
    history.endTick(pollTimeNs);
  }

  private void resendFrame(
      int kind, long source, long target, DirectBuffer buffer, int offset, int length) {
    RemoteHost host = Objects.requireNonNull(resendTarget);
    boolean isBroadcast = kind == FrameBuffer.BROADCAST;
    Link link = isBroadcast ? null : peers.findLink(target);
    if (isBroadcast
        ? target == 0 || target == host.hostInstanceId
        : link != null && host.equals(link.host)) {
      counters.increment(Counter.MESSAGES_RESENT);
      routeFrame(
          host, kind, source, isBroadcast ? host.hostInstanceId : target, buffer, offset, length);
    }
  }

  private void addColumnBroadcast(long source, DirectBuffer buffer, int offset, int length) {
    addToBody(columnBody, router.columnHosts, 0, source, buffer, offset, length);
  }

  /** Passes all waiting frames to the endpoint, which the caller then flushes. */
  void sendPackets() {
    writer.setUnforwardedBroadcasts(false);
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
    // The first packets of a batch have the most accurate timestamps. Steps of the golden ratio put
    // each target among them at even intervals, so that its clock bounds drift least.
    rotation += GOLDEN_RATIO_STEP;
    int firstIndex = (int) (Integer.toUnsignedLong(rotation) * targets.size() >>> Integer.SIZE);
    for (int step = 0; step < targets.size(); step++) {
      RemoteHost target = targets.get((firstIndex + step) % targets.size());
      writer.sendPacket(target.getRelay(), target.isForwarding ? flags : 0, body);
    }
    body.clear();
  }
}
