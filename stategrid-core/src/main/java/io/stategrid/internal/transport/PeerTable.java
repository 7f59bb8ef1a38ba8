package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The other members, grouped by host instance. */
final class PeerTable {
  private static final Comparator<Peer> PEER_ORDER =
      Comparator.comparingLong(Peer::hostInstanceId)
          .thenComparing(peer -> !peer.isUp())
          .thenComparingLong(Peer::memberId);

  /**
   * A pending call may keep the bounds of a host that leaves and is admitted again. Each command is
   * a new host, so only this many are remembered.
   */
  static final int MAX_FORMER_HOST_COUNT = 1024;

  private final long localMemberId;
  private final long localHostId;
  private final ClockBounds localBounds = ClockBounds.createExact();

  /** In the order in which the hosts were last present. */
  private final LinkedHashMap<Long, ClockBounds> boundsByHostId = new LinkedHashMap<>();

  private Long2ObjectHashMap<Link> linksByMemberId = new Long2ObjectHashMap<>();
  private Long2ObjectHashMap<RemoteHost> hostsById = new Long2ObjectHashMap<>();
  private List<RemoteHost> hosts = new ArrayList<>();

  PeerTable(long localMemberId, long localHostId) {
    this.localMemberId = localMemberId;
    this.localHostId = localHostId;
  }

  void setPeers(List<Peer> peers, long nowNs) {
    Long2ObjectHashMap<Link> oldLinks = linksByMemberId;
    Long2ObjectHashMap<RemoteHost> oldHosts = hostsById;
    linksByMemberId = new Long2ObjectHashMap<>();
    hostsById = new Long2ObjectHashMap<>();
    hosts = new ArrayList<>();
    for (Peer peer : peers.stream().sorted(PEER_ORDER).toList()) {
      if (peer.memberId() == localMemberId) {
        continue;
      }
      long hostId = peer.hostInstanceId();
      RemoteHost host = hostsById.get(hostId);
      if (host == null && hostId != localHostId) {
        host = addHost(hostId, oldHosts.get(hostId), nowNs);
      }
      Link oldLink = oldLinks.get(peer.memberId());
      FrameBuffer frames =
          oldLink != null ? oldLink.frames : new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
      Link link = new Link(peer, host, frames, oldLink != null ? oldLink.meter : new LinkMeter());
      if (oldLink != null) {
        link.receivedSendTimeNs = oldLink.receivedSendTimeNs;
        link.acknowledgedSendTimeNs = oldLink.acknowledgedSendTimeNs;
        link.lastReplyNs = oldLink.lastReplyNs;
        link.lastBypassNs = oldLink.lastBypassNs;
      }
      linksByMemberId.put(peer.memberId(), link);
      if (host != null) {
        host.members.add(link);
      }
    }
    hosts.forEach(RemoteHost::locateRelay);
    while (boundsByHostId.size() > hosts.size() + MAX_FORMER_HOST_COUNT) {
      boundsByHostId.pollFirstEntry();
    }
  }

  /** Returns the other hosts in the order of their ids. */
  List<RemoteHost> getHosts() {
    return hosts;
  }

  @Nullable Link findLink(long memberId) {
    return linksByMemberId.get(memberId);
  }

  @Nullable RemoteHost findHost(long hostInstanceId) {
    return hostsById.get(hostInstanceId);
  }

  @Nullable ClockBounds findClockBounds(long memberId) {
    Link link = findLink(memberId);
    if (link == null) {
      return memberId == localMemberId ? localBounds : null;
    }
    return link.host == null ? localBounds : link.host.clockBounds;
  }

  private RemoteHost addHost(long hostId, @Nullable RemoteHost oldHost, long nowNs) {
    RemoteHost host = oldHost;
    if (host == null) {
      host = new RemoteHost(hostId, boundsByHostId.computeIfAbsent(hostId, _ -> new ClockBounds()));
      host.health.restartTimeout(nowNs);
    }
    boundsByHostId.putLast(hostId, host.clockBounds);
    host.members.clear();
    hostsById.put(hostId, host);
    hosts.add(host);
    return host;
  }
}
