package io.stategrid.internal.transport;

import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Lets an owner exchange the messages of updates with the relays of the other hosts, without its
 * own relay. A request, a result and a frame then each wait for one agent less.
 *
 * <p>Only the relay knows detours. So an owner bypasses it only while it reports a direct route to
 * every host, and while every other relay answers the owner's probes. A relay sends to the socket
 * of an owner only while broadcasts arrive from there. Periodic messages, which include those of
 * the membership, always take the relays. See journal/decisions/relay-bypass.md.
 */
final class RelayBypass {
  private static final long PROBE_INTERVAL_NS = 50_000_000;

  /** Covers the loss of two probes. */
  private static final long REPLY_TIMEOUT_NS = 7 * PROBE_INTERVAL_NS / 2;

  /** Exceeds two of the longest ticks, each of which has a frame. */
  private static final long BROADCAST_TIMEOUT_NS = 50_000_000;

  private final PeerTable peers;
  private final Router router;
  private final RelayElection election;
  private final HostProber prober;
  private final TransportCounters counters;

  private boolean isRequested;
  private boolean isActive;
  private long pollTimeNs;
  private long nextProbeNs = Long.MIN_VALUE;

  RelayBypass(
      PeerTable peers,
      Router router,
      RelayElection election,
      HostProber prober,
      TransportCounters counters) {
    this.peers = peers;
    this.router = router;
    this.election = election;
    this.prober = prober;
    this.counters = counters;
  }

  void setRequested(boolean isRequested) {
    this.isRequested = isRequested;
  }

  /** Chooses the route until the next poll. It follows the election of the relay. */
  void updateState(long pollTimeNs) {
    this.pollTimeNs = pollTimeNs;
    isActive = isAllowed() && hasAllReplies();
  }

  /** Returns whether this member sends the message at {@code offset} to other hosts itself. */
  boolean isUsedFor(DirectBuffer buffer, int offset) {
    return isActive && !counters.isPeriodicMessage(buffer, offset);
  }

  /** Returns whether the relay sends the message at {@code offset} to the socket of its target. */
  boolean isUsedBy(Link target, DirectBuffer buffer, int offset) {
    return pollTimeNs - BROADCAST_TIMEOUT_NS < target.lastBypassNs
        && router.hasOnlyDirectRoutes()
        && !counters.isPeriodicMessage(buffer, offset);
  }

  void sendProbesIfDue() {
    if (isAllowed() && pollTimeNs >= nextProbeNs) {
      nextProbeNs = pollTimeNs + PROBE_INTERVAL_NS;
      List<RemoteHost> hosts = peers.getHosts();
      for (int index = 0; index < hosts.size(); index++) {
        prober.sendProbe(hosts.get(index).getRelay(), PacketFormat.REPLY_REQUESTED);
      }
    }
  }

  /** This member's layout can differ from its relay's, whose broadcasts it would replace. */
  private boolean isAllowed() {
    return isRequested && router.rowHosts.isEmpty() && election.hasRelayOnlyDirectRoutes();
  }

  private boolean hasAllReplies() {
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      if (hosts.get(index).getRelay().lastReplyNs < pollTimeNs - REPLY_TIMEOUT_NS) {
        return false;
      }
    }
    return true;
  }
}
