package io.stategrid.internal.transport;

import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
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
 * samples of {@link ClockBounds}. An owner may use the {@link RelayBypass}. The reasons are in
 * journal/decisions/transport.md.
 */
public final class HostTransport implements Transport {
  /** A longer sample comes from a pause of either side, and must not stretch every retry timer. */
  private static final long MAX_ROUND_TRIP_NS = 50_000_000;

  private static final long ROUND_TRIP_CACHE_NS_PER_HOST = 5_000_000;
  private static final int LOOPBACK_CAPACITY = 16 << 20;

  private final long memberId;
  private final InetSocketAddress localAddress;
  private final TransportContext context;
  private final HostRings hostRings;
  private final PeerTable peers;
  private final Router router;
  private final LinkSurvey linkSurvey;
  private final SiblingRings rings;
  private final RelayElection election;
  private final HostStateExchange hostStates;
  private final Outbox outbox;
  private final RelayChannel relayChannel;
  private final HostProber prober;
  private final RelayBypass bypass;
  private final DetourClockExchange detourClocks;
  private final AddressSender addressSender;
  private final Dispatcher dispatcher;
  private final PacketReceiver receiver;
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
    String secret = config.getClusterSecret();
    String clusterName = config.getClusterName();
    SectionGuard guard =
        secret == null
            ? new ChecksumGuard(memberId)
            : new CipherGuard(secret, clusterName, memberId, AesGcm.createFactory());
    long hostId = hostRings.getHostInstanceId();
    TransportCounters counters = new TransportCounters(clock);
    this.memberId = memberId;
    this.hostRings = hostRings;
    localAddress = config.getAdvertisedAddress();
    pollTimeNs = clock.getTimeNs();
    context = new TransportContext(clusterName, memberId, hostId, clock, endpoint, guard, counters);
    peers = new PeerTable(memberId, hostId);
    router = new Router(peers, hostId, config.getFanOut(), counters);
    linkSurvey = new LinkSurvey(peers);
    rings = new SiblingRings(context, hostRings);
    election = new RelayElection(memberId, rings, pollTimeNs);
    hostStates = new HostStateExchange(peers, rings);
    PacketWriter writer = new PacketWriter(context, election, router);
    prober = new HostProber(peers, router, writer, counters);
    bypass = new RelayBypass(peers, router, election, prober, counters);
    outbox = new Outbox(context, peers, router, writer, bypass);
    relayChannel = new RelayChannel(context, peers, rings, election, outbox);
    addressSender = new AddressSender(context, writer);
    detourClocks = new DetourClockExchange(context, peers, router, outbox);
    dispatcher = new Dispatcher(context, peers, rings, outbox, hostStates, detourClocks);
    receiver =
        new PacketReceiver(
            context, peers, router, election, hostStates, writer, addressSender, dispatcher);
  }

  /**
   * Lets this member skip the broadcasts in the rings whose first byte is {@code messageType},
   * without copying them, while {@code demand} is false.
   */
  public void setStreamFilter(byte messageType, BooleanSupplier demand) {
    rings.setStreamMessageType(messageType);
    dispatcher.setStreamDemand(demand);
  }

  /**
   * Excludes the messages whose first byte is one of {@code types} from the routed count and the
   * bypass.
   */
  public void setPeriodicTypes(IntPredicate types) {
    context.counters().setPeriodicTypes(types);
  }

  /**
   * Keeps this process from yielding the relay's role because of its load, if either argument
   * holds.
   *
   * @param isHostWriter it must apply every frame anyway, so a substitute would only add a hop
   * @param isDedicated it has no other role, and precedes even the host's writer
   */
  public void setRelayRoles(boolean isHostWriter, boolean isDedicated) {
    election.setRequired(isHostWriter || isDedicated);
    election.setDedicated(isDedicated);
  }

  /** Replaces the configured fan-out. Hosts may differ in it: a source chooses the whole route. */
  public void setFanOut(FanOut fanOut) {
    router.setFanOut(fanOut, context.clock().getTimeNs());
  }

  /** Lets this member use the {@link RelayBypass}; true where replicas are held. */
  public void setBypassRequested(boolean isRequested) {
    bypass.setRequested(isRequested);
  }

  /** Sets the interval between two calls of a relay's {@link #flush}, which scales the timeouts. */
  public void setTickIntervalNs(long tickIntervalNs) {
    router.setTickIntervalNs(tickIntervalNs);
    election.setTickIntervalNs(tickIntervalNs);
  }

  /** Declares that {@code idleNs} of the time since the last poll was a planned sleep. */
  public void addIdleTime(long idleNs) {
    election.addIdleTime(idleNs);
  }

  @Override
  public void send(long targetId, DirectBuffer buffer, int offset, int length) {
    Link link = resolveTarget(FrameBuffer.ROUTED, targetId, buffer, offset, length);
    if (link == null) {
      return;
    }
    context.counters().countRoutedMessage(buffer, offset);
    if (link.host == null) {
      rings.write(SiblingRings.LOCAL_MESSAGE, memberId, targetId, buffer, offset, length);
    } else if (bypass.isUsedFor(buffer, offset)) {
      outbox.addFrame(
          link.host.getRelay(), FrameBuffer.ROUTED, memberId, targetId, buffer, offset, length);
    } else {
      relayChannel.sendMessage(SiblingRings.OUTBOUND_MESSAGE, targetId, buffer, offset, length);
    }
  }

  @Override
  public void routeToHost(long targetId, DirectBuffer buffer, int offset, int length) {
    checkMessage(length);
    Link link = isClosed ? null : peers.findLink(targetId);
    if (isClosed || (link == null && targetId != memberId)) {
      context.counters().increment(Counter.MESSAGES_DROPPED);
    } else if (link == null || link.host == null) {
      addToLoopback(FrameBuffer.LOOPBACK, buffer, offset, length);
      writeToRelay(SiblingRings.LOCAL_BROADCAST, memberId, buffer, offset, length);
    } else if (bypass.isUsedFor(buffer, offset)) {
      sendToHost(link.host.getRelay().peer.memberId(), buffer, offset, length);
    } else {
      relayChannel.sendMessage(
          SiblingRings.OUTBOUND_HOST_MESSAGE, targetId, buffer, offset, length);
    }
  }

  @Override
  public void sendDirect(long targetId, DirectBuffer buffer, int offset, int length) {
    Link link = resolveTarget(FrameBuffer.DIRECT, targetId, buffer, offset, length);
    if (link != null) {
      outbox.addFrame(link, FrameBuffer.DIRECT, memberId, targetId, buffer, offset, length);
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
    addToLoopback(FrameBuffer.LOOPBACK, buffer, offset, length);
    if (election.isRelay()) {
      rings.write(SiblingRings.LOCAL_BROADCAST, memberId, 0, buffer, offset, length);
      relayChannel.sendMessage(SiblingRings.OUTBOUND_BROADCAST, memberId, buffer, offset, length);
    } else if (bypass.isUsedFor(buffer, offset)) {
      context.counters().increment(Counter.RELAY_BYPASSES);
      writeToRelay(SiblingRings.LOCAL_BROADCAST, memberId, buffer, offset, length);
      outbox.addDirectBroadcast(memberId, buffer, offset, length);
    } else {
      relayChannel.sendMessage(SiblingRings.OUTBOUND_BROADCAST, memberId, buffer, offset, length);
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
    if (isClosed) {
      return 0;
    }
    pollTimeNs = context.clock().getTimeNs();
    rings.repairRings(pollTimeNs);
    if (election.electRelay(pollTimeNs)) {
      takeOverRelay();
    }
    bypass.updateState(pollTimeNs);
    relayChannel.resendIfRelayChanged(pollTimeNs);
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
    relayChannel.endTick(pollTimeNs);
    if (election.isRelay()) {
      router.updateRoutes(pollTimeNs);
      detourClocks.sendSamples(pollTimeNs);
    }
    outbox.resendOnChangedRoutes(pollTimeNs);
    outbox.sendPackets();
    if (election.isRelay()) {
      prober.sendHeartbeats(pollTimeNs);
      hostStates.publishIfDue(pollTimeNs);
    }
    rings.setOnlyDirectRoutes(
        election.isRelay() && election.isConnected() && router.hasOnlyDirectRoutes());
    bypass.sendProbesIfDue();
    if (election.isRelay() || !election.isConnected()) {
      prober.sendProbes(pollTimeNs);
    }
    rings.wakeTargets();
    context.endpoint().flush();
  }

  /** Transmits between two ticks. Forwarded broadcasts and probes wait for {@link #flush}. */
  public void flushUrgent() {
    if (!isClosed) {
      outbox.sendUrgentPackets();
      rings.wakeTargets();
      context.endpoint().flush();
    }
  }

  /** Returns whether this member has sent itself a message since the last poll. */
  public boolean hasLoopbackMessages() {
    return !loopback.isEmpty();
  }

  /** Asks the siblings for a wake-up until the next poll. Returns false if a record is waiting. */
  public boolean tryBeginSleep() {
    return isClosed || rings.tryBeginSleep();
  }

  /** Tells the siblings whether this member sends only on its ticks, because of its load. */
  public void setLoaded(boolean isLoaded) {
    rings.setLoaded(isLoaded);
  }

  /** Returns whether the relay is a sibling that has called {@link #setLoaded}. */
  public boolean isRelayLoaded() {
    return election.isRelayLoaded();
  }

  /** Returns how many datagrams this member has sent, including wake-ups. */
  public long getDatagramCount() {
    return context.counters().getCount(Counter.PACKETS_SENT)
        + context.counters().getCount(Counter.SIBLING_WAKE_UPS);
  }

  /** Returns how many messages of {@link #send} this member has sent, forwarded or received. */
  public long getRoutedMessageCount() {
    return context.counters().getCount(Counter.MESSAGES_ROUTED);
  }

  @Override
  public void setPeers(List<Peer> newPeers) {
    if (isClosed) {
      return;
    }
    long nowNs = context.clock().getTimeNs();
    peers.setPeers(newPeers, nowNs);
    router.updateLayout(newPeers, nowNs);
    rings.setPeers(newPeers);
    election.setHasPeers(!newPeers.isEmpty());
    hostStates.requestPublication();
  }

  @Override
  public void setRelayPreferred(boolean isPreferred) {
    election.setPreferred(isPreferred);
  }

  @Override
  public void setRelayAvoided(boolean isAvoided) {
    election.setAvoided(isAvoided);
  }

  @Override
  public LinkQuality getLinkQuality() {
    return linkSurvey.getQuality(pollTimeNs);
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
      roundTripExpiryNs = pollTimeNs + ROUND_TRIP_CACHE_NS_PER_HOST * peers.getHosts().size();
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

  private void writeToRelay(int type, long source, DirectBuffer buffer, int offset, int length) {
    rings.write(type, source, election.getRelayMemberId(), buffer, offset, length);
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
    router.invalidateRoutes();
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).health.restartTimeout(pollTimeNs);
      hosts.get(index).formerRelayAcknowledgedNs = Long.MAX_VALUE;
    }
  }
}
