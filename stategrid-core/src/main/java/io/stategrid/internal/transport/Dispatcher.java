package io.stategrid.internal.transport;

import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Passes each received frame and ring record on: to the handler, to the siblings, or to the next
 * host. A process does this for every packet that reaches it, whether or not it is the relay.
 */
final class Dispatcher implements RingReader.RecordHandler {
  private final TransportContext context;
  private final PeerTable peers;
  private final SiblingRings rings;
  private final Outbox outbox;
  private final HostStateExchange hostStates;
  private final DetourClockExchange detourClocks;
  private final FrameBuffer.FrameHandler headFrameHandler = this::onHeadFrame;
  private final FrameBuffer.FrameHandler bodyFrameHandler = this::onBodyFrame;
  private MessageHandler handler = (_, _, _, _) -> {};

  private BooleanSupplier streamDemand = () -> true;
  private @Nullable InetSocketAddress packetAddress;
  private boolean isDirectMessage;
  private boolean isBodyForwarded;

  Dispatcher(
      TransportContext context,
      PeerTable peers,
      SiblingRings rings,
      Outbox outbox,
      HostStateExchange hostStates,
      DetourClockExchange detourClocks) {
    this.context = context;
    this.peers = peers;
    this.rings = rings;
    this.outbox = outbox;
    this.hostStates = hostStates;
    this.detourClocks = detourClocks;
  }

  void setStreamDemand(BooleanSupplier streamDemand) {
    this.streamDemand = streamDemand;
  }

  void setHandler(MessageHandler handler) {
    this.handler = handler;
    isDirectMessage = false;
  }

  @Nullable InetSocketAddress getSourceAddress() {
    return isDirectMessage ? packetAddress : null;
  }

  /** Dispatches the individually addressed frames from {@code address}, and returns their count. */
  int dispatchFrames(InetSocketAddress address, DirectBuffer frames, int offset, int limit) {
    packetAddress = address;
    return FrameBuffer.readFrames(frames, offset, limit, headFrameHandler);
  }

  void dispatchBody(DirectBuffer frames, int offset, int limit, boolean isForwarded) {
    isBodyForwarded = isForwarded;
    FrameBuffer.readFrames(frames, offset, limit, bodyFrameHandler);
  }

  @Override
  public boolean acceptsRecord(int type, long target) {
    return switch (type) {
      case SiblingRings.LOCAL_MESSAGE,
          SiblingRings.OUTBOUND_MESSAGE,
          SiblingRings.OUTBOUND_HOST_MESSAGE ->
          target == context.memberId();
      default ->
          (type & SiblingRings.STREAM_FLAG) == 0
              || target == context.memberId()
              || streamDemand.getAsBoolean();
    };
  }

  @Override
  public void onRecord(int type, long source, long target, DirectBuffer buffer, int length) {
    switch (type & ~SiblingRings.STREAM_FLAG) {
      case SiblingRings.LOCAL_MESSAGE -> {
        context.counters().countRoutedMessage(buffer, 0);
        handler.onMessage(source, buffer, 0, length);
      }
      case SiblingRings.LOCAL_BROADCAST -> handler.onMessage(source, buffer, 0, length);
      case SiblingRings.OUTBOUND_MESSAGE, SiblingRings.OUTBOUND_HOST_MESSAGE ->
          routeMessage(type, source, buffer, length);
      case SiblingRings.OUTBOUND_BROADCAST -> {
        if (target == context.memberId()) {
          outbox.addBroadcast(source, buffer, 0, length);
        }
        handler.onMessage(source, buffer, 0, length);
      }
      case SiblingRings.HOST_STATE -> hostStates.applyRecord(buffer, length);
      default -> countDrop();
    }
  }

  private void routeMessage(int type, long targetId, DirectBuffer buffer, int length) {
    if (type == SiblingRings.OUTBOUND_MESSAGE) {
      context.counters().countRoutedMessage(buffer, 0);
    }
    outbox.routeRecord(type, rings.getPolledMemberId(), targetId, buffer, 0, length);
  }

  private void onBodyFrame(
      int kind, long source, long target, DirectBuffer buffer, int offset, int length) {
    if (isBodyForwarded) {
      context.counters().increment(Counter.MESSAGES_FORWARDED);
      outbox.forwardBroadcast(source, buffer, offset, length);
    }
    deliverBroadcast(source, buffer, offset, length);
  }

  private void onHeadFrame(
      int kind, long source, long target, DirectBuffer buffer, int offset, int length) {
    int baseKind = kind & ~FrameBuffer.FORWARDED;
    if (baseKind == FrameBuffer.ROUTED) {
      context.counters().countRoutedMessage(buffer, offset);
    }
    if (baseKind == FrameBuffer.LOOPBACK) {
      handler.onMessage(source, buffer, offset, length);
    } else if (baseKind == FrameBuffer.DIRECT && (target == context.memberId() || target == 0)) {
      isDirectMessage = true;
      handler.onMessage(source, buffer, offset, length);
      isDirectMessage = false;
    } else if (baseKind == FrameBuffer.ROUTED && target == context.memberId()) {
      handler.onMessage(source, buffer, offset, length);
    } else if (baseKind == FrameBuffer.ROUTED) {
      Link link = peers.findLink(target);
      if (link != null && link.host == null) {
        rings.write(SiblingRings.LOCAL_MESSAGE, source, target, buffer, offset, length);
      } else {
        forwardFrame(link == null ? null : link.host, kind, source, target, buffer, offset, length);
      }
    } else if (baseKind == FrameBuffer.BROADCAST && target == context.hostInstanceId()) {
      deliverBroadcast(source, buffer, offset, length);
    } else if (baseKind == FrameBuffer.CLOCK_SAMPLE && target == context.hostInstanceId()) {
      detourClocks.onSample(buffer, offset, length);
    } else if (baseKind == FrameBuffer.BROADCAST || baseKind == FrameBuffer.CLOCK_SAMPLE) {
      forwardFrame(peers.findHost(target), kind, source, target, buffer, offset, length);
    } else if (baseKind != FrameBuffer.PADDING) {
      countDrop();
    }
  }

  private void deliverBroadcast(long source, DirectBuffer buffer, int offset, int length) {
    rings.write(SiblingRings.LOCAL_BROADCAST, source, 0, buffer, offset, length);
    handler.onMessage(source, buffer, offset, length);
  }

  private void forwardFrame(
      @Nullable RemoteHost host,
      int kind,
      long source,
      long target,
      DirectBuffer buffer,
      int offset,
      int length) {
    if (host == null || (kind & FrameBuffer.FORWARDED) != 0) {
      countDrop();
      return;
    }
    context.counters().increment(Counter.MESSAGES_FORWARDED);
    outbox.addFrame(
        host.getRelay(), kind | FrameBuffer.FORWARDED, source, target, buffer, offset, length);
  }

  private void countDrop() {
    context.counters().increment(Counter.MESSAGES_DROPPED);
  }
}
