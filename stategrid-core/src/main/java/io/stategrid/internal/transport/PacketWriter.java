package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.timing.Clock;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Cuts packets into the segments of a {@link Flow}, and sends what its window and timers allow. */
final class PacketWriter {
  /** No process has this id, so a packet for it is answered with the id of its receiver. */
  private static final long UNKNOWN_MEMBER_ID = -1;

  private final FrameBuffer noFrames = new FrameBuffer(0);
  private final FrameBuffer urgentFrames = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final FrameBuffer orderedFrames = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final byte[] nakBytes = new byte[PacketFormat.MAX_NAK_LENGTH];
  private final UnsafeBuffer nak = new UnsafeBuffer(nakBytes);
  private final FrameBuffer.FrameHandler frameSorter = this::sortFrame;
  private final TransportContext context;
  private final Clock clock;
  private final FlowTable flows;
  private final DatagramWriter datagrams;
  private final SealedBody body;
  private final SealedBody noBody;
  private UrgencyFilter urgencyFilter = (_, _, _) -> false;
  private int urgentCapacity;

  PacketWriter(TransportContext context, FlowTable flows, RelayElection election, Router router) {
    this.context = context;
    this.clock = context.clock();
    this.flows = flows;
    datagrams = new DatagramWriter(context, election, router);
    body = new SealedBody(flows.sendPool, datagrams, context.guard().getTagLength());
    noBody = new SealedBody(flows.sendPool, datagrams, 0);
  }

  void setUrgencyFilter(UrgencyFilter filter) {
    urgencyFilter = filter;
  }

  /**
   * Seals {@code frames} once, and sends them as the body of a packet to the relay of each target,
   * from {@code firstIndex} on. Those frames of each link that fit go with it.
   */
  void sendBody(FrameBuffer frames, List<RemoteHost> targets, int firstIndex, int flags) {
    long nowNs = clock.getTimeNs();
    int maxLength = DatagramEndpoint.MAX_DATAGRAM_LENGTH;
    for (int index = 0; index < targets.size(); index++) {
      Flow flow = flows.getFlow(targets.get(index).getRelay(), nowNs);
      maxLength = Math.min(maxLength, flow.getMaxDatagramLength(nowNs));
    }
    body.seal(frames, maxLength);
    for (int step = 0; step < targets.size(); step++) {
      Link link = targets.get((firstIndex + step) % targets.size()).getRelay();
      boolean hasRoom =
          link.frames.getLength() + body.getLength() <= PacketFormat.MAX_FRAMES_LENGTH;
      nowNs = clock.getTimeNs();
      sendSegments(
          flows.getFlow(link, nowNs), flags, body, hasRoom ? link.frames : noFrames, nowNs);
    }
    body.clear();
  }

  /** Sends the frames of a link, and an empty packet if there are none or {@code flags} is set. */
  void sendPacket(Link link, int flags) {
    long nowNs = clock.getTimeNs();
    Flow flow = flows.getFlow(link, nowNs);
    boolean hasFrames = !link.frames.isEmpty();
    if (hasFrames) {
      sendSegments(flow, 0, noBody, link.frames, nowNs);
    }
    if (!hasFrames || flags != 0) {
      datagrams.sendEmpty(flow, flags, nowNs);
    }
  }

  /**
   * Sends frames to a process that need not be a peer, and clears them. Frames that need a flow are
   * lost until the process is known.
   *
   * @param memberId the process last known at {@code address}, or 0
   * @param isTargetIdRequired false if any process at {@code address} may accept a single datagram
   */
  void sendToAddress(
      InetSocketAddress address,
      long addressId,
      long memberId,
      boolean isTargetIdRequired,
      FrameBuffer frames) {
    long nowNs = clock.getTimeNs();
    Flow flow = memberId == 0 ? null : flows.getFlow(memberId, address, nowNs);
    int maxLength = PathMtu.MIN_LENGTH;
    if (frames.getLength() > datagrams.getUnnumberedCapacity(maxLength)) {
      maxLength =
          flow == null
              ? PathMtu.queryRouteLength(context, address)
              : Math.min(PathMtu.SAFE_LENGTH, flow.pathMtu.getMaxLength(address, nowNs));
    }
    int flags = PacketFormat.BY_ADDRESS;
    if (frames.getLength() <= datagrams.getUnnumberedCapacity(maxLength)) {
      long targetId = isTargetIdRequired ? memberId : 0;
      datagrams.sendByAddress(address, addressId, targetId, null, flags, frames, nowNs);
    } else {
      if (flow != null) {
        flow.address = address;
        sendSegments(flow, 0, noBody, frames, nowNs);
      }
      long targetId = flow == null ? UNKNOWN_MEMBER_ID : memberId;
      datagrams.sendByAddress(address, addressId, targetId, flow, flags, noFrames, nowNs);
    }
    frames.clear();
  }

  /**
   * Tells {@code memberId} the local member id, for the address that it calls {@code addressId}.
   */
  void sendIdentity(InetSocketAddress address, long addressId, long memberId) {
    datagrams.sendByAddress(
        address, addressId, memberId, null, PacketFormat.IDENTITY, noFrames, clock.getTimeNs());
  }

  /** Answers {@code request} with an empty packet that echoes it, whether or not from a peer. */
  void sendReply(InetSocketAddress address, Flow flow, DirectBuffer request, long receiveTimeNs) {
    datagrams.sendEcho(
        address,
        flow,
        request.getLong(PacketFormat.SOURCE_HOST_OFFSET),
        request.getLong(PacketFormat.SEND_TIME_OFFSET),
        receiveTimeNs,
        clock.getTimeNs());
  }

  /**
   * Sends the repairs, backlogs, probes and answers that are due. Every datagram that arrived
   * before {@code pollTimeNs} has been read, so no timer expires because this process was paused.
   */
  void serveFlows(long pollTimeNs) {
    for (int index = 0; index < flows.activeFlows.size(); index++) {
      serveFlow(flows.activeFlows.get(index), pollTimeNs, clock.getTimeNs());
    }
  }

  private void serveFlow(Flow flow, long pollTimeNs, long nowNs) {
    SendQueue queue = flow.sendQueue;
    queue.expireSegments(pollTimeNs);
    int maxLostLength = queue.detectLosses(pollTimeNs);
    if (maxLostLength > 0) {
      flow.pathMtu.recordLossRound(flow.address, maxLostLength, nowNs);
    }
    sendBacklog(flow, nowNs);
    if (queue.isProbeDue(pollTimeNs)) {
      Segment segment = queue.startProbe(nowNs);
      if (segment == null) {
        datagrams.sendEmpty(flow, PacketFormat.ACK_REQUESTED, nowNs);
      } else {
        sendSegment(flow, segment, nowNs);
      }
    }
    if (flow.receiveWindow.isNakDue(pollTimeNs)) {
      context.counters().increment(Counter.NAKS_SENT);
      int length = flow.receiveWindow.writeNak(nak, nowNs);
      datagrams.sendUnnumbered(flow, PacketFormat.NAK, nakBytes, length, nowNs);
    } else if (flow.receiveWindow.isAcknowledgementDue()) {
      context.counters().increment(Counter.ACKNOWLEDGEMENTS_SENT);
      datagrams.sendEmpty(flow, 0, nowNs);
    }
  }

  /** Queues a packet behind the flow's backlog, sends what the window admits, and clears frames. */
  private void sendSegments(
      Flow flow, int flags, SealedBody packetBody, FrameBuffer frames, long nowNs) {
    SendQueue queue = flow.sendQueue;
    queue.expireSegments(nowNs);
    sendBacklog(flow, nowNs);
    FrameBuffer queuedFrames = frames;
    if (queue.hasBacklog() || !queue.hasRoom(packetBody.getLength() + frames.getLength(), nowNs)) {
      sendUrgentFrames(flow, frames, nowNs);
      queuedFrames = orderedFrames;
    }
    int length = packetBody.getLength() + queuedFrames.getLength();
    if (length > 0 && queue.hasRoom(length, nowNs)) {
      int deferral = queuedFrames.needsWakeUp() ? 0 : PacketFormat.DEFERRED;
      queueSegments(flow, flags | deferral, packetBody, queuedFrames, nowNs);
      sendBacklog(flow, nowNs);
    } else if (length > 0) {
      context.counters().increment(Counter.PACKETS_DISCARDED);
    }
    frames.clear();
    orderedFrames.clear();
    flows.updateActivity(flow);
  }

  /** The body comes first, and the frames begin in the room that its last slice leaves. */
  private void queueSegments(
      Flow flow, int flags, SealedBody packetBody, FrameBuffer frames, long nowNs) {
    int capacity = datagrams.getSegmentCapacity(flow.getMaxDatagramLength(nowNs));
    int sliceCount = packetBody.getSliceCount();
    int offset = 0;
    boolean hasSuccessor = true;
    for (int index = 0; hasSuccessor; index++) {
      Segment segment = flow.sendQueue.claimSegment();
      if (index < sliceCount) {
        packetBody.attachSlice(index, segment);
      }
      int length = Math.min(capacity - segment.bodyLength, frames.getLength() - offset);
      if (index >= sliceCount - 1 && length > 0) {
        segment.setHead(flows.sendPool, frames.getBytes(), offset, length);
        offset += length;
      }
      hasSuccessor = index < sliceCount - 1 || offset < frames.getLength();
      flow.sendQueue.commitSegment(
          flags
              | PacketFormat.NUMBERED
              | (index > 0 ? PacketFormat.HAS_PREDECESSOR : 0)
              | (hasSuccessor ? PacketFormat.HAS_SUCCESSOR : 0),
          nowNs);
    }
  }

  private void sendBacklog(Flow flow, long nowNs) {
    for (Segment segment = flow.sendQueue.findSendable();
        segment != null;
        segment = flow.sendQueue.findSendable()) {
      sendSegment(flow, segment, nowNs);
    }
  }

  private void sendSegment(Flow flow, Segment segment, long nowNs) {
    int maxLength = flow.getMaxDatagramLength(nowNs);
    if (segment.headLength + segment.bodyLength <= datagrams.getSegmentCapacity(maxLength)) {
      datagrams.sendSegment(flow, segment, maxLength, nowNs);
    } else {
      // The MTU has fallen, and a sealed slice cannot be cut. The protocols above repair the loss.
      flow.sendQueue.clear();
    }
  }

  /** Sends the urgent frames at once, and leaves the others in {@link #orderedFrames}. */
  private void sendUrgentFrames(Flow flow, FrameBuffer frames, long nowNs) {
    urgentCapacity =
        datagrams.getUnnumberedCapacity(
            Math.min(PathMtu.SAFE_LENGTH, flow.getMaxDatagramLength(nowNs)));
    FrameBuffer.readFrames(frames.getBuffer(), 0, frames.getLength(), frameSorter);
    if (!urgentFrames.isEmpty()) {
      datagrams.sendUnnumbered(flow, 0, urgentFrames.getBytes(), urgentFrames.getLength(), nowNs);
      urgentFrames.clear();
    }
  }

  /** One datagram for each packet bypasses the window, so urgent messages cannot flood a path. */
  private void sortFrame(
      int kind, long source, long target, DirectBuffer buffer, int offset, int length) {
    boolean isUrgent =
        urgentFrames.getLength() + FrameBuffer.HEADER_LENGTH + length <= urgentCapacity
            && urgencyFilter.isUrgent(buffer, offset, length);
    (isUrgent ? urgentFrames : orderedFrames).add(kind, source, target, buffer, offset, length);
  }
}
