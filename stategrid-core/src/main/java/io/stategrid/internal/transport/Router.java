package io.stategrid.internal.transport;

import io.stategrid.FanOut;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the first hop to each host: that of the {@link HostLayout} while both its links work,
 * otherwise another common neighbour, or any neighbour if there is none, otherwise the host itself.
 * A host that is slow, or has a lossy link on the route, forwards only if no other can.
 */
final class Router {
  /** The overdue share from which a detour around this host pays; see {@link StallMeter}. */
  private static final double DETOUR_SHARE = 0.025;

  private static final int NEIGHBOURS_PER_LOSSY_LINK = 4;

  /** The neighbours in the local column, which get local and forwarded broadcasts. */
  final List<RemoteHost> columnHosts = new ArrayList<>();

  /** The neighbours that get local broadcasts and forward them to their columns. */
  final List<RemoteHost> rowHosts = new ArrayList<>();

  final List<RemoteHost> neighbours = new ArrayList<>();
  final List<RemoteHost> unreachableNeighbours = new ArrayList<>();
  final List<RemoteHost> lossyNeighbours = new ArrayList<>();

  /** The hosts whose next hop is not the default; each needs its own copy of local broadcasts. */
  final List<RemoteHost> reroutedHosts = new ArrayList<>();

  private final PeerTable peers;
  private final long localHostId;
  private final TransportCounters counters;
  private FanOut fanOut;
  private HostLayout layout;
  private int localIndex;
  private boolean isOutdated;
  private boolean needsDetour;

  Router(PeerTable peers, long localHostId, FanOut fanOut, TransportCounters counters) {
    this.peers = peers;
    this.localHostId = localHostId;
    this.fanOut = fanOut;
    this.counters = counters;
    this.layout = new HostLayout(new long[] {localHostId}, fanOut);
  }

  void setFanOut(FanOut newFanOut, long nowNs) {
    if (fanOut != newFanOut) {
      fanOut = newFanOut;
      updateLayout(nowNs);
    }
  }

  /** Arranges the hosts of the peer table, after it has changed. */
  void updateLayout(long nowNs) {
    List<RemoteHost> hosts = peers.getHosts();
    LongStream remoteIds = hosts.stream().mapToLong(host -> host.hostInstanceId);
    layout =
        new HostLayout(LongStream.concat(remoteIds, LongStream.of(localHostId)).toArray(), fanOut);
    localIndex = layout.getIndex(localHostId);
    columnHosts.clear();
    rowHosts.clear();
    neighbours.clear();
    for (RemoteHost host : hosts) {
      host.layoutIndex = layout.getIndex(host.hostInstanceId);
      int hopIndex = layout.getFirstHop(localIndex, host.layoutIndex);
      host.defaultHop = hosts.get(hopIndex < localIndex ? hopIndex : hopIndex - 1);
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
    computeRoutes();
  }

  /** Makes the next {@link #updateRoutes} compute the routes again. */
  void invalidateRoutes() {
    isOutdated = true;
  }

  /** Times out silent links. Every packet that arrived before {@code pollTimeNs} has been read. */
  void updateRoutes(LinkQuality quality, long pollTimeNs) {

    for (int index = 0; index < neighbours.size(); index++) {
      checkTimeout(neighbours.get(index), pollTimeNs);
    }
    needsDetour = isLocalHostStalling() || quality.delayMs() >= LinkQuality.HIGH_DELAY_MS;
    if (isOutdated) {
      computeRoutes();
    }
  }

  /** Returns whether other hosts should not send through this one. */
  boolean needsDetour() {
    return needsDetour;
  }

  /** Returns whether every host is reachable, and in one hop. */
  boolean hasOnlyDirectRoutes() {
    return rowHosts.isEmpty() && reroutedHosts.isEmpty() && unreachableNeighbours.isEmpty();
  }

  /** Returns whether the link to {@code host} is down, while its next hop reaches it. */
  boolean isReachedOnlyByDetour(RemoteHost host) {
    return !host.health.isReachable() && canReach(host.nextHop, host, true);
  }

  /** If most links of a two-hop layout stall, the cause is on this host. */
  private boolean isLocalHostStalling() {
    int stalledCount = 0;
    for (int index = 0; index < neighbours.size(); index++) {
      stalledCount +=
          neighbours.get(index).health.stallMeter.getOverdueShare() > DETOUR_SHARE ? 1 : 0;
    }
    return !rowHosts.isEmpty() && 3 * stalledCount > 2 * neighbours.size();
  }

  void checkTimeout(RemoteHost host, long pollTimeNs) {
    if (host.health.checkTimeout(pollTimeNs, host.isNeighbour)) {
      counters.increment(Counter.LINK_TIMEOUTS);
      isOutdated = true;
    }
  }

  private void computeRoutes() {
    isOutdated = false;
    unreachableNeighbours.clear();
    reroutedHosts.clear();
    lossyNeighbours.clear();
    for (int index = 0; index < neighbours.size(); index++) {
      RemoteHost host = neighbours.get(index);
      if (!host.health.isReachable()) {
        unreachableNeighbours.add(host);
      } else if (host.health.isLossy()) {
        lossyNeighbours.add(host);
      }
    }
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      host.nextHop = selectNextHop(host);
      if (host.nextHop.layoutIndex != host.defaultHop.layoutIndex) {
        reroutedHosts.add(host);
      }
    }
  }

  private RemoteHost selectNextHop(RemoteHost target) {
    RemoteHost hop = findHop(target, false);
    if (hop == null) {
      hop = findHop(target, true);
    }
    if (hop != null) {
      return hop;
    }
    return target.health.isReachable() ? target : target.defaultHop;
  }

  private @Nullable RemoteHost findHop(RemoteHost target, boolean allowsSlowHop) {
    if (canReach(target.defaultHop, target, allowsSlowHop)) {
      return target.defaultHop;
    }
    if (target.isNeighbour && canReach(target, target, allowsSlowHop)) {
      return target;
    }
    // Only a common neighbour reports whether it reaches the target, so any other is a last resort.
    boolean allowsAnyNeighbour = target.isNeighbour && !hasReachableCommonNeighbour(target);
    for (int step = 0; step < neighbours.size(); step++) {
      // The starting point spreads the detours of different pairs over the candidates.
      RemoteHost candidate =
          neighbours.get((localIndex + target.layoutIndex + step) % neighbours.size());
      if ((allowsAnyNeighbour
              || layout.areNeighbourIndexes(candidate.layoutIndex, target.layoutIndex))
          && canReach(candidate, target, allowsSlowHop)) {
        return candidate;
      }
    }
    return null;
  }

  private boolean hasReachableCommonNeighbour(RemoteHost target) {
    for (int index = 0; index < neighbours.size(); index++) {
      RemoteHost host = neighbours.get(index);
      if (host.health.isReachable()
          && layout.areNeighbourIndexes(host.layoutIndex, target.layoutIndex)) {
        return true;
      }
    }
    return false;
  }

  private boolean canReach(RemoteHost hop, RemoteHost target, boolean allowsSlowHop) {
    return hop.health.isReachable()
        && (allowsSlowHop || !isDegradedHop(hop, target))
        && !hop.health.reportsUnreachable(target.hostInstanceId);
  }

  /** If many links are lossy, the cause is this host or an overload, which detours would worsen. */
  private boolean isDegradedHop(RemoteHost hop, RemoteHost target) {
    boolean isLossRare =
        lossyNeighbours.size() <= Math.max(1, neighbours.size() / NEIGHBOURS_PER_LOSSY_LINK);
    if (hop.layoutIndex == target.layoutIndex) {
      return isLossRare && hop.health.isOnlyLossyLink();
    }
    return hop.health.isSlow()
        || (isLossRare && (hop.health.isLossy() || hop.health.reportsLoss(target.hostInstanceId)));
  }
}
