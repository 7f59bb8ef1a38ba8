package io.stategrid.internal.transport;

import java.util.List;

/**
 * Chooses the first hop of the cheapest route to a host. The local host measures the first link of
 * a route, and the forwarder reports the second. Equal costs prefer the default hop, then the
 * current one, and then the target itself.
 */
final class HopSelector {
  /** Which of the hosts that exchange heartbeats with a target miss them. */
  enum Outage {
    NONE,
    FEW_LINKS,
    MOST_LINKS
  }

  /** A link between hosts that are not neighbours needs one more packet in each tick. */
  private static final int EXTRA_LINK_COST = 1;

  /** A lossy link, or a forwarder that is often late. */
  private static final int DEGRADED_COST = 4;

  private static final int LATE_COST = 16;
  private static final int CUT_COST = 64;

  private static final int NEIGHBOURS_PER_LOSSY_LINK = 4;

  private final PeerTable peers;
  private final List<RemoteHost> neighbours;
  private final HostLayout layout;
  private final int localIndex;
  private boolean isLossRare;
  private long reportSkewNs;
  private long expiryNs;

  HopSelector(PeerTable peers, List<RemoteHost> neighbours, HostLayout layout, int localIndex) {
    this.peers = peers;
    this.neighbours = neighbours;
    this.layout = layout;
    this.localIndex = localIndex;
  }

  /**
   * Prepares a round of {@link #selectHop}.
   *
   * @param reportSkewNs by how much the reports of one fault may follow each other
   */
  void beginSelection(int lossyCount, long reportSkewNs) {
    this.reportSkewNs = reportSkewNs;
    expiryNs = Long.MAX_VALUE;
    // If many links are lossy, the cause is this host or an overload, which detours would worsen.
    isLossRare = lossyCount <= Math.max(1, neighbours.size() / NEIGHBOURS_PER_LOSSY_LINK);
  }

  /** Returns when a choice of this round may change, although no link does. */
  long getExpiryNs() {
    return expiryNs;
  }

  /** Returns whether no link of the route to {@code target} through {@code hop} is cut. */
  boolean canReach(RemoteHost hop, RemoteHost target) {
    return computeCost(hop, target, false) < CUT_COST;
  }

  RemoteHost selectHop(RemoteHost target, long nowNs) {
    if (computeCost(target.defaultHop, target, false) == 0) {
      target.outage = Outage.NONE;
      return target.defaultHop;
    }
    boolean isStalled = mayBeStalled(target, nowNs);
    RemoteHost best = isStalled ? target.nextHop : target.defaultHop;
    int bestCost = computeCost(best, target, isStalled);
    List<RemoteHost> hosts = peers.getHosts();
    for (int step = -2; step < hosts.size() && bestCost > 0; step++) {
      // The starting point spreads the detours of different pairs over the candidates.
      RemoteHost hop =
          switch (step) {
            case -2 -> target.nextHop;
            case -1 -> target;
            default -> hosts.get((localIndex + target.layoutIndex + step) % hosts.size());
          };
      int cost = computeCost(hop, target, isStalled);
      if (cost < Math.min(bestCost, CUT_COST)) {
        best = hop;
        bestCost = cost;
      }
    }
    return best;
  }

  /**
   * Returns whether a cut link to {@code target} may be a stall of that host, which no detour
   * helps. One report must outlast the wait for the others. If most agree, the stall is assumed
   * until the probes have timed out too, after which any host that still reaches it is a detour.
   */
  private boolean mayBeStalled(RemoteHost target, long nowNs) {
    Outage outage = classifyOutage(target);
    if (outage != target.outage) {
      target.outage = outage;
      target.outageStartNs = nowNs;
    }
    long endNs =
        target.outageStartNs
            + (outage == Outage.MOST_LINKS ? target.health.getProbeTimeoutNs() : 0)
            + reportSkewNs;
    if (outage == Outage.NONE || nowNs >= endNs) {
      return false;
    }
    expiryNs = Math.min(expiryNs, endNs);
    return true;
  }

  private Outage classifyOutage(RemoteHost target) {
    int linkCount = 0;
    int workingCount = 0;
    boolean hasCut = false;
    for (int index = 0; index < neighbours.size(); index++) {
      RemoteHost hop = neighbours.get(index);
      if (hop.equals(target) || (hasCurrentReports(hop) && isLastLinkUsed(hop, target))) {
        int faults = getLastLinkFaults(hop, target);
        linkCount++;
        workingCount += (faults & (LinkReports.CUT | LinkReports.LATE)) == 0 ? 1 : 0;
        hasCut |= (faults & LinkReports.CUT) != 0;
      }
    }
    if (!hasCut || linkCount == 1) {
      return Outage.NONE;
    }
    return 3 * workingCount < linkCount ? Outage.MOST_LINKS : Outage.FEW_LINKS;
  }

  private int computeCost(RemoteHost hop, RemoteHost target, boolean ignoresLastLink) {
    int cost = hop.equals(target) ? 0 : computeForwarderCost(hop);
    // A late forwarder has not yet reported what most others have.
    if (cost >= CUT_COST || (cost >= LATE_COST && target.outage == Outage.MOST_LINKS)) {
      return CUT_COST;
    }
    int faults = ignoresLastLink ? 0 : getLastLinkFaults(hop, target);
    // A detour avoids the loss of a direct link only if the target's other links have none.
    boolean isLossy =
        (faults & LinkReports.LOSSY) != 0
            && isLossRare
            && (!hop.equals(target) || target.health.reports.getLossyCount() <= 1);
    return cost
        + ((faults & LinkReports.CUT) != 0 ? CUT_COST : 0)
        + (isLossy ? DEGRADED_COST : 0)
        + (isLastLinkUsed(hop, target) ? 0 : EXTRA_LINK_COST);
  }

  private int computeForwarderCost(RemoteHost hop) {
    if (!hop.health.isReachable() || !layout.isForwarder(hop.layoutIndex)) {
      return CUT_COST;
    }
    int cost = isLossRare && hop.health.isLossy() ? DEGRADED_COST : 0;
    if (!hop.isNeighbour) {
      return cost + 2 * DEGRADED_COST; // Its lateness is not measured.
    }
    return cost
        + (hop.health.lateness.isLate() ? LATE_COST : 0)
        + (hop.health.lateness.isOftenLate() ? DEGRADED_COST : 0);
  }

  private static boolean hasCurrentReports(RemoteHost host) {
    return (host.getLinkFaults() & (LinkReports.CUT | LinkReports.LATE)) == 0;
  }

  /** Returns whether the last link of a route has a packet in every tick anyway. */
  private boolean isLastLinkUsed(RemoteHost hop, RemoteHost target) {
    return hop.equals(target)
        ? target.isNeighbour
        : layout.areNeighbourIndexes(hop.layoutIndex, target.layoutIndex);
  }

  private static int getLastLinkFaults(RemoteHost hop, RemoteHost target) {
    return hop.equals(target)
        ? target.getLinkFaults()
        : hop.health.reports.getFaults(target.hostInstanceId);
  }
}
