package io.stategrid.internal.transport;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.timing.Clock;
import io.stategrid.internal.timing.ClockBounds;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The transport that treats a host as one node of the network.
 *
 * <pre>
 * process -ring-&gt; relay -packet-&gt; [relay in the same row -packet-&gt;] relay -ring-&gt; process
 * </pre>
 *
 * <p>One process per host, chosen by {@link RelayElection}, exchanges packets with the neighbours
 * of a {@link HostLayout}. Their heads carry the heartbeats that {@link Router} needs and the
 * samples of {@link ClockBounds}. The reasons are in journal/transport.md.
 */
public final class HostTransport implements Transport {
  /** A longer sample comes from a pause of either side, and must not stretch every retry timer. */
  private static final long MAX_ROUND_TRIP_NS = 50_000_000;

  private static final long ROUND_TRIP_CACHE_NS = 10_000_000;
  private static final int LOOPBACK_CAPACITY = 16 << 20;

  private final long memberId;
  private final InetSocketAddress localAddress;
  private final TransportContext context;
  private final HostRings hostRings;
  private final PeerTable peers;
  private final Router router;
  private final SiblingRings rings;
  private final RelayElection election;
  private final HostStateExchange hostStates;
  private final FlowTable flows;
  private final PacketWriter writer;
  private final Outbox outbox;
  private final HostProber prober;
  private final AddressSender addressSender;
  private final Dispatcher dispatcher;
  private final PacketReceiver receiver;
  private final LongConsumer siblingWaker = this::wakeSibling;
  private FrameBuffer loopback = new FrameBuffer(LOOPBACK_CAPACITY);
  private FrameBuffer spareLoopback = new FrameBuffer(LOOPBACK_CAPACITY);
  private long[] roundTripsNs = new long[0];
  private long roundTripNs;
  private long roundTripExpiryNs;
  private long pollTimeNs;
  private boolean isPolling;
  private boolean isClosed;

  /** Creates a transport that owns the endpoint and the rings of {@code platform}. */
  public HostTransport(GridConfig config, long memberId, Platform platform) {
    this(config, memberId, platform.clock(), platform.endpoint(), platform.rings());
  }

  /** Creates a transport for a process that has no disk, such as an operator command. */
  public HostTransport(
      GridConfig config,
      long memberId,
      Clock clock,
      DatagramEndpoint endpoint,
      HostRings hostRings) {
    if (memberId == 0) {
      throw new IllegalArgumentException("memberId=0 is reserved");
    }
    String clusterName = config.getClusterName();
    SectionGuard guard = SectionGuard.create(config, memberId);
    long hostId = hostRings.getHostInstanceId();
    TransportCounters counters = new TransportCounters(clock);
    this.memberId = memberId;
    this.hostRings = hostRings;
    localAddress = config.getAdvertisedAddress();
    pollTimeNs = clock.getTimeNs();
    context =
        new TransportContext(
            clusterName, memberId, hostId, config.getMtu(), clock, endpoint, guard, counters);
    peers = new PeerTable(memberId, hostId);
    router = new Router(peers, hostId, config.getFanOut(), counters);
    rings = new SiblingRings(context, hostRings);
    election = new RelayElection(memberId, rings, pollTimeNs);
    hostStates = new HostStateExchange(peers, rings);
    flows = new FlowTable(context);
    writer = new PacketWriter(context, flows, election, router);
    outbox = new Outbox(context, router, writer);
    prober = new HostProber(peers, router, writer, counters);
    addressSender = new AddressSender(context, writer);
    dispatcher = new Dispatcher(context, peers, rings, election, outbox, hostStates);
    receiver =
        new PacketReceiver(
            context, peers, flows, router, election, hostStates, writer, addressSender, dispatcher);
  }

  /** Tells the frames of the change streams from other broadcasts, by their first byte. */
  public void setFrameFilter(IntPredicate frameFilter) {
    dispatcher.setFrameFilter(frameFilter);
  }

  @Override
  public void setFrameSubscriber(boolean isSubscriber) {
    rings.setFrameSubscriber(isSubscriber);
  }

  /** Lets a subscriber's frames wait in the rings until its next duty cycle, without waking it. */
  public void setBatchingFrames(boolean isBatching) {
    rings.setBatchingFrames(isBatching);
  }

  /**
   * Lengthens the timeouts of relays and links. On saturated cores every process is late, and each
   * change of a route only reorders frames.
   */
  public void setTimeoutMarginNs(long marginNs) {
    election.setTimeoutMarginNs(marginNs);
    router.setTimeoutMarginNs(marginNs);
  }

  /** Returns whether this process relays or receives frames, and so must run at every tick. */
  public boolean hasRole() {
    return election.isRelay() || rings.isWokenByFrames();
  }

  /** Returns the local time of the next poll and flush that is needed, or Long.MAX_VALUE. */
  public long getNextDeadlineNs() {
    return Math.min(flows.getDeadlineNs(), context.endpoint().getNextFlushTimeNs());
  }

  /** Returns how many of the packets sent so far were not deferred. */
  public long getWakingPacketCount() {
    return context.counters().getCount(Counter.WAKING_PACKETS_SENT);
  }

  /**
   * Makes the siblings wake this process with a datagram when they have a record for it, until the
   * next poll. Returns false if a message is already waiting.
   */
  public boolean tryBeginSleep() {
    return !isClosed && loopback.isEmpty() && rings.tryBeginSleep();
  }

  /** Lets the messages that {@code filter} selects overtake those that wait for the network. */
  public void setUrgencyFilter(UrgencyFilter filter) {
    writer.setUrgencyFilter(filter);
    receiver.setUrgencyFilter(filter);
  }

  @Override
  public boolean isCongested(long targetId) {
    Link link = flows.activeFlows.isEmpty() ? null : peers.findLink(targetId);
    return link != null
        && (flows.hasBacklog(link)
            || (link.host != null && flows.hasBacklog(link.host.nextHop.getRelay())));
  }

  @Override
  public void send(long targetId, DirectBuffer buffer, int offset, int length) {
    route(false, targetId, buffer, offset, length);
  }

  @Override
  public void sendDeferred(long targetId, DirectBuffer buffer, int offset, int length) {
    route(true, targetId, buffer, offset, length);
  }

  private void route(
      boolean isDeferred, long targetId, DirectBuffer buffer, int offset, int length) {
    Link link = resolveTarget(FrameBuffer.ROUTED, targetId, buffer, offset, length);
    if (link == null) {
      return;
    }
    if (link.host == null) {
      rings.write(SiblingRings.LOCAL_MESSAGE, memberId, targetId, buffer, offset, length);
    } else if (election.isRelay()) {
      int kind = FrameBuffer.ROUTED | (isDeferred ? FrameBuffer.DEFERRED : 0);
      outbox.routeFrame(link.host, kind, memberId, targetId, buffer, offset, length);
    } else {
      int type = isDeferred ? SiblingRings.DEFERRED_MESSAGE : SiblingRings.OUTBOUND_MESSAGE;
      rings.write(type, memberId, targetId, buffer, offset, length);
    }
  }

  @Override
  public void sendDirect(long targetId, DirectBuffer buffer, int offset, int length) {
    sendToSocket(FrameBuffer.DIRECT, targetId, buffer, offset, length);
  }

  @Override
  public void sendDirectDeferred(long targetId, DirectBuffer buffer, int offset, int length) {
    sendToSocket(FrameBuffer.DIRECT | FrameBuffer.DEFERRED, targetId, buffer, offset, length);
  }

  private void sendToSocket(int kind, long targetId, DirectBuffer buffer, int offset, int length) {
    Link link = resolveTarget(FrameBuffer.DIRECT, targetId, buffer, offset, length);
    if (link != null) {
      outbox.addFrame(link, kind, memberId, targetId, buffer, offset, length);
    }
  }

  @Override
  public void sendWhileBlocked(long targetId, DirectBuffer buffer, int offset, int length) {
    election.setBlocked(true);
    sendDirect(targetId, buffer, offset, length);
    outbox.sendPackets();
    context.endpoint().flush();
    election.setBlocked(false);
  }

  @Override
  public void sendThroughRemoteRelay(long targetId, DirectBuffer buffer, int offset, int length) {
    RemoteHost host = findRemoteHost(targetId, length);
    if (host == null) {
      send(targetId, buffer, offset, length);
    } else {
      outbox.addFrame(
          host.getRelay(), FrameBuffer.ROUTED, memberId, targetId, buffer, offset, length);
    }
  }

  @Override
  public void sendFrameToRelay(long targetId, DirectBuffer buffer, int offset, int length) {
    RemoteHost host = findRemoteHost(targetId, length);
    if (host != null) {
      outbox.addFrame(
          host.getRelay(),
          FrameBuffer.BROADCAST,
          memberId,
          host.hostInstanceId,
          buffer,
          offset,
          length);
    } else if (!isClosed && hasDirectLink(targetId)) {
      deliverLocally(SiblingRings.LOCAL_FRAME, buffer, offset, length);
    }
  }

  @Override
  public void sendToHost(long targetId, DirectBuffer buffer, int offset, int length) {
    Link link = resolveTarget(FrameBuffer.DIRECT, targetId, buffer, offset, length);
    if (link != null) {
      long hostId = link.peer.hostInstanceId();
      outbox.addFrame(link, FrameBuffer.BROADCAST, memberId, hostId, buffer, offset, length);
    }
  }

  @Override
  public void broadcast(DirectBuffer buffer, int offset, int length) {
    checkMessage(length);
    if (isClosed) {
      return;
    }
    boolean isFrame = dispatcher.isFrame(buffer, offset);
    if (election.isRelay()) {
      deliverLocally(
          isFrame ? SiblingRings.LOCAL_FRAME : SiblingRings.LOCAL_BROADCAST,
          buffer,
          offset,
          length);
      outbox.addBroadcast(memberId, buffer, offset, length);
    } else {
      deliverLocally(
          isFrame ? SiblingRings.OUTBOUND_FRAME : SiblingRings.OUTBOUND_BROADCAST,
          buffer,
          offset,
          length);
    }
  }

  @Override
  public void sendToAddress(
      InetSocketAddress address, DirectBuffer buffer, int offset, int length) {
    checkMessage(length);
    if (!isClosed) {
      addressSender.sendMessage(address, buffer, offset, length);
    }
  }

  @Override
  public @Nullable InetSocketAddress getSourceAddress() {
    return dispatcher.getSourceAddress();
  }

  @Override
  public int poll(MessageHandler handler) {
    return poll(handler, 0);
  }

  /** Polls after a sleep that was meant to exceed a tick by {@code idleNs}. */
  public int poll(MessageHandler handler, long idleNs) {
    if (isClosed) {
      return 0;
    }
    pollTimeNs = context.clock().getTimeNs();
    rings.repairRings(pollTimeNs);
    if (election.electRelay(pollTimeNs, idleNs)) {
      takeOverRelay();
    }
    dispatcher.setHandler(handler);
    isPolling = true;
    try {
      // The socket comes first: after a pause it holds older packets than the substitute's ring.
      int messageCount = receiver.poll(pollTimeNs) + rings.poll(dispatcher) + pollLoopback();
      if (rings.hadBacklog()) {
        election.markBacklog(pollTimeNs);
      }
      return messageCount;
    } finally {
      isPolling = false;
      if (isClosed) {
        releaseResources();
      }
    }
  }

  @Override
  public void flush() {
    if (isClosed) {
      return;
    }
    if (peers.getHosts().isEmpty()) {
      election.markConnected(pollTimeNs);
    }
    election.checkConnection(pollTimeNs);
    outbox.sendPackets();
    rings.wakeReaders(siblingWaker);
    writer.serveFlows(pollTimeNs);
    if (election.isRelay()) {
      router.updateRoutes(pollTimeNs);
      prober.sendHeartbeats(pollTimeNs);
      hostStates.publishIfDue(pollTimeNs);
    }
    if (election.isRelay() || !election.isConnected()) {
      prober.sendProbes(pollTimeNs);
    }
    context.endpoint().flush();
  }

  @Override
  public void setPeers(List<Peer> newPeers) {
    if (isClosed) {
      return;
    }
    long nowNs = context.clock().getTimeNs();
    peers.setPeers(newPeers, nowNs);
    router.updateLayout(nowNs);
    rings.setPeers(newPeers);
    election.setHasPeers(!newPeers.isEmpty());
    hostStates.requestPublication();
  }

  @Override
  public void setRelayPreferred(boolean isPreferred) {
    election.setPreferred(isPreferred);
  }

  @Override
  public void setRelayPriorityLow(boolean isLow) {
    election.setPriorityLow(isLow);
  }

  @Override
  public boolean isHostSlow() {
    return election.isRelay() && router.needsHandoff();
  }

  @Override
  public boolean hasDirectLink(long targetId) {
    Link link = peers.findLink(targetId);
    return link == null || link.host == null || isReachable(link.host);
  }

  @Override
  public boolean isRelay() {
    return election.isRelay();
  }

  @Override
  public @Nullable ClockBounds getClockBounds(long peerMemberId) {
    return peers.findClockBounds(peerMemberId);
  }

  @Override
  public long getHostInstanceId() {
    return context.hostInstanceId();
  }

  @Override
  public long getRoundTripNs() {
    if (roundTripNs == 0 || pollTimeNs > roundTripExpiryNs) {
      roundTripNs = computeRoundTripNs();
      roundTripExpiryNs = pollTimeNs + ROUND_TRIP_CACHE_NS;
    }
    return roundTripNs;
  }

  private long computeRoundTripNs() {
    List<RemoteHost> hosts = peers.getHosts();
    if (roundTripsNs.length < hosts.size()) {
      roundTripsNs = new long[hosts.size()];
    }
    int knownCount = 0;
    for (int index = 0; index < hosts.size(); index++) {
      ClockBounds bounds = hosts.get(index).clockBounds;
      if (bounds.isKnown()) {
        // The width at the time of the older sample does not grow while a host is silent.
        long timeNs = Math.min(bounds.getLowSampleLocalNs(), bounds.getHighSampleLocalNs());
        roundTripsNs[knownCount++] =
            Math.clamp(bounds.getHighNs(timeNs) - bounds.getLowNs(timeNs), 0, MAX_ROUND_TRIP_NS);
      }
    }
    Arrays.sort(roundTripsNs, 0, knownCount);
    return knownCount == 0 ? 0 : roundTripsNs[knownCount / 2];
  }

  @Override
  public @Nullable String getLastRefusal() {
    return receiver.getLastRefusal();
  }

  @Override
  public void collectCounters(ObjLongConsumer<String> consumer) {
    context.counters().collect(consumer);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      // A handler may close the transport while a ring's memory is still being read.
      if (!isPolling) {
        releaseResources();
      }
    }
  }

  private void releaseResources() {
    election.resign();
    context.endpoint().close();
    hostRings.close();
  }

  /** Returns the link to send on, or null if the message is local or has been dropped. */
  private @Nullable Link resolveTarget(
      int kind, long targetId, DirectBuffer buffer, int offset, int length) {
    checkMessage(length);
    if (targetId == memberId) {
      addToLoopback(kind, buffer, offset, length);
      return null;
    }
    Link link = isClosed ? null : peers.findLink(targetId);
    if (link == null) {
      context.counters().increment(Counter.MESSAGES_DROPPED);
    }
    return link;
  }

  /** Returns the host of another member, unless it is the local one or its link is down. */
  private @Nullable RemoteHost findRemoteHost(long targetId, int length) {
    checkMessage(length);
    Link link = isClosed ? null : peers.findLink(targetId);
    return link == null || link.host == null || !isReachable(link.host) ? null : link.host;
  }

  private boolean isReachable(RemoteHost host) {
    return election.isRelay() ? host.health.isReachable() : host.isReachableForRelay;
  }

  /** Passes a broadcast to this process and its siblings. */
  private void deliverLocally(int recordType, DirectBuffer buffer, int offset, int length) {
    if (rings.isFrameSubscriber() || !dispatcher.isFrame(buffer, offset)) {
      addToLoopback(FrameBuffer.ROUTED, buffer, offset, length);
    }
    rings.write(recordType, memberId, 0, buffer, offset, length);
  }

  /** An empty packet ends a sleep in the same system call as any other packet does. */
  private void wakeSibling(long siblingId) {
    Link link = peers.findLink(siblingId);
    if (link != null) {
      context.counters().increment(Counter.SIBLING_WAKE_UPS);
      writer.sendPacket(link, 0);
    }
  }

  private static void checkMessage(int length) {
    if (length < 1 || length > MAX_MESSAGE_LENGTH) {
      throw new IllegalArgumentException(
          "message length=" + length + " must be from 1 to " + MAX_MESSAGE_LENGTH);
    }
  }

  private void addToLoopback(int kind, DirectBuffer buffer, int offset, int length) {
    if (loopback.hasRoom(length)) {
      loopback.add(kind, memberId, memberId, buffer, offset, length);
    } else {
      context.counters().increment(Counter.MESSAGES_DROPPED);
    }
  }

  private int pollLoopback() {
    FrameBuffer frames = loopback;
    int length = frames.getLength();
    loopback = spareLoopback;
    spareLoopback = frames;
    frames.clear();
    return dispatcher.dispatchFrames(localAddress, frames.getBuffer(), 0, length);
  }

  private void takeOverRelay() {
    context.counters().increment(Counter.RELAY_TAKEOVERS);
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).health.restartTimeout(pollTimeNs);
    }
  }
}
