package io.stategrid.internal.transport;

import io.stategrid.FanOut;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the first hop to each host: that of the {@link HostLayout}, unless {@link HopSelector}
 * finds a better one. See journal/decisions/late-forwarders.md.
 */
final class Router {
  /** The neighbours in the local column, which get local and forwarded broadcasts. */
  final List<RemoteHost> columnHosts = new ArrayList<>();

  /** The neighbours that get local broadcasts and forward them to their columns. */
  final List<RemoteHost> rowHosts = new ArrayList<>();

  final List<RemoteHost> neighbours = new ArrayList<>();

  /** The hosts whose links have a fault; neighbours come first. */
  final List<RemoteHost> reportedHosts = new ArrayList<>();

  /** The hosts whose next hop is not the default; each needs its own copy of local broadcasts. */
  final List<RemoteHost> reroutedHosts = new ArrayList<>();

  /** The hosts whose next hop, or its relay, has changed since the {@link Outbox} last resent. */
  final List<RemoteHost> changedHosts = new ArrayList<>();

  private final LatenessMonitor latenessMonitor = new LatenessMonitor();
  private final PeerTable peers;
  private final long localHostId;
  private final TransportCounters counters;
  private FanOut fanOut;
  private List<Peer> allPeers = List.of();
  private HopSelector selector;
  private long tickIntervalNs;
  private long routeExpiryNs;
  private boolean hasCutLink;

  Router(PeerTable peers, long localHostId, FanOut fanOut, TransportCounters counters) {
    this.peers = peers;
    this.localHostId = localHostId;
    this.fanOut = fanOut;
    this.counters = counters;
    selector =
        new HopSelector(peers, neighbours, new HostLayout(List.of(), localHostId, fanOut), 0);
  }

  void setFanOut(FanOut newFanOut, long nowNs) {
    if (fanOut != newFanOut) {
      fanOut = newFanOut;
      updateLayout(allPeers, nowNs);
    }
  }

  void setTickIntervalNs(long tickIntervalNs) {
    this.tickIntervalNs = tickIntervalNs;
    latenessMonitor.setTickIntervalNs(tickIntervalNs);
  }

  long getTickIntervalNs() {
    return tickIntervalNs;
  }

  /** Arranges the hosts of {@code allPeers}, which the peer table has just received. */
  void updateLayout(List<Peer> allPeers, long nowNs) {
    this.allPeers = allPeers;
    HostLayout layout = new HostLayout(allPeers, localHostId, fanOut);
    int localIndex = layout.getIndex(localHostId);
    selector = new HopSelector(peers, neighbours, layout, localIndex);
    changedHosts.clear();
    List<RemoteHost> hosts = peers.getHosts();
    RemoteHost[] hostsByIndex = new RemoteHost[hosts.size() + 1];
    for (RemoteHost host : hosts) {
      host.layoutIndex = layout.getIndex(host.hostInstanceId);
      hostsByIndex[host.layoutIndex] = host;
    }
    columnHosts.clear();
    rowHosts.clear();
    neighbours.clear();
    for (RemoteHost host : hosts) {
      int hopIndex = layout.getFirstHop(localIndex, host.layoutIndex);
      RemoteHost previousDefault = host.defaultHop;
      host.defaultHop = hostsByIndex[hopIndex];
      if (!host.defaultHop.equals(previousDefault)
          || !host.nextHop.equals(peers.findHost(host.nextHop.hostInstanceId))) {
        host.nextHop = host.defaultHop;
      }
      if (hopIndex == host.layoutIndex) {
        (layout.isSameColumn(localIndex, hopIndex) ? columnHosts : rowHosts).add(host);
      }
      boolean wasNeighbour = host.isNeighbour;
      host.isNeighbour = layout.areNeighbourIndexes(localIndex, host.layoutIndex);
      if (host.isNeighbour) {
        neighbours.add(host);
        if (!wasNeighbour) {
          host.health.restartTimeout(nowNs);
        }
      }
    }
    computeRoutes(nowNs);
  }

  /** Makes the next {@link #updateRoutes} compute the routes again. */
  void invalidateRoutes() {
    routeExpiryNs = 0;
  }

  /** Judges the links. Every packet that arrived before {@code pollTimeNs} has been read. */
  void updateRoutes(long pollTimeNs) {
    for (int index = 0; index < neighbours.size(); index++) {
      RemoteHost neighbour = neighbours.get(index);
      checkTimeout(neighbour, pollTimeNs);
      if (neighbour.formerRelayAcknowledgedNs != Long.MAX_VALUE) {
        markRoutesThrough(neighbour);
      }
    }
    if (latenessMonitor.updateStates(neighbours, pollTimeNs) || pollTimeNs >= routeExpiryNs) {
      computeRoutes(pollTimeNs);
    }
  }

  /** Returns whether every host is reachable, and in one hop. */
  boolean hasOnlyDirectRoutes() {
    return rowHosts.isEmpty() && reroutedHosts.isEmpty() && !hasCutLink;
  }

  /** Returns whether the link to {@code host} is down, while its next hop reaches it. */
  boolean isReachedOnlyByDetour(RemoteHost host) {
    return !host.health.isReachable() && selector.canReach(host.nextHop, host);
  }

  void checkTimeout(RemoteHost host, long pollTimeNs) {
    if (host.health.checkTimeout(pollTimeNs, host.isNeighbour)) {
      counters.increment(Counter.LINK_TIMEOUTS);
      invalidateRoutes();
    }
  }

  private void computeRoutes(long nowNs) {
    listFaultyLinks();
    reroutedHosts.clear();
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).isForwarding = false;
    }
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      RemoteHost hop = selector.selectHop(host, nowNs);
      if (!hop.equals(host.nextHop)) {
        changeHop(host, hop, nowNs);
      }
      if (!hop.equals(host.defaultHop)) {
        reroutedHosts.add(host);
      } else if (!hop.equals(host)) {
        hop.isForwarding = true;
      }
    }
    routeExpiryNs = selector.getExpiryNs();
  }

  private void changeHop(RemoteHost host, RemoteHost hop, long nowNs) {
    counters.increment(Counter.ROUTE_CHANGES);
    // Only a neighbour acknowledges in every tick.
    markChanged(
        host,
        host.nextHop.isNeighbour
            ? host.nextHop.health.lateness.getAcknowledgedNs()
            : nowNs - latenessMonitor.getTimeoutNs());
    host.nextHop = hop;
  }

  private void markRoutesThrough(RemoteHost hop) {
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      if (hosts.get(index).nextHop.equals(hop)) {
        markChanged(hosts.get(index), hop.formerRelayAcknowledgedNs);
      }
    }
    hop.formerRelayAcknowledgedNs = Long.MAX_VALUE;
  }

  private void markChanged(RemoteHost host, long deliveredUntilNs) {
    if (changedHosts.contains(host)) {
      host.deliveredUntilNs = Math.min(host.deliveredUntilNs, deliveredUntilNs);
    } else {
      host.deliveredUntilNs = deliveredUntilNs;
      changedHosts.add(host);
    }
  }

  private void listFaultyLinks() {
    reportedHosts.clear();
    hasCutLink = false;
    int lossyCount = 0;
    for (int index = 0; index < neighbours.size(); index++) {
      int faults = neighbours.get(index).getLinkFaults();
      if (faults != 0) {
        reportedHosts.add(neighbours.get(index));
        hasCutLink |= (faults & LinkReports.CUT) != 0;
        lossyCount += (faults & LinkReports.LOSSY) != 0 ? 1 : 0;
      }
    }
    selector.beginSelection(lossyCount, 3 * latenessMonitor.getTimeoutNs() / 4);
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      if (!host.isNeighbour && !host.health.isReachable()) {
        reportedHosts.add(host);
      }
    }
  }
}
