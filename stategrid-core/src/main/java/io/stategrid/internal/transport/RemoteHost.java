package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import java.util.ArrayList;
import java.util.List;

/** What this process knows about another host instance: its members, relay, clock and route. */
final class RemoteHost {
  final long hostInstanceId;
  final ClockBounds clockBounds;
  final LinkHealth health = new LinkHealth();
  final ResendBudget resendBudget = new ResendBudget();

  /** Never empty; members that are up come first. */
  final List<Link> members = new ArrayList<>();

  /** The first hop in the layout; this host if it is a neighbour. */
  RemoteHost defaultHop = this;

  /** The first hop that currently works. */
  RemoteHost nextHop = this;

  /** The previous {@link #nextHop} has passed on what was sent up to this time. */
  long deliveredUntilNs;

  /** What its previous relay had acknowledged; Long.MAX_VALUE once the rest has been resent. */
  long formerRelayAcknowledgedNs = Long.MAX_VALUE;

  HopSelector.Outage outage = HopSelector.Outage.NONE;
  long outageStartNs;

  /** Whether some host's route uses this one as its default hop. */
  boolean isForwarding;

  int layoutIndex;
  boolean isNeighbour;

  /** Until when the {@link LinkMeter} of some member is active. */
  long activeUntilNs = Long.MIN_VALUE;

  long nextProbeNs;
  int unansweredProbeCount;

  private int relayIndex;
  private long relayMemberId;
  private long relayClaimNs;

  RemoteHost(long hostInstanceId, ClockBounds clockBounds) {
    this.hostInstanceId = hostInstanceId;
    this.clockBounds = clockBounds;
  }

  /** Returns the member last known to be the relay, or a guess; any member can act as one. */
  Link getRelay() {
    return members.get(relayIndex);
  }

  /** Returns the {@link LinkReports} flags of the link between the local host and this one. */
  int getLinkFaults() {
    return (health.isReachable() ? 0 : LinkReports.CUT)
        | (isNeighbour && health.lateness.isLate() ? LinkReports.LATE : 0)
        | (health.isReachable() && health.isLossy() ? LinkReports.LOSSY : 0);
  }

  long getRelayMemberId() {
    return relayMemberId;
  }

  long getRelayClaimNs() {
    return relayClaimNs;
  }

  /** Records that {@code memberId} was the relay at {@code claimNs} on this host's clock. */
  void observeRelay(long memberId, long claimNs) {
    if (memberId != 0 && claimNs > relayClaimNs) {
      relayClaimNs = claimNs;
      if (memberId != relayMemberId) {
        if (relayMemberId != 0 && resendBudget.tryCharge(claimNs)) {
          formerRelayAcknowledgedNs =
              Math.min(formerRelayAcknowledgedNs, health.lateness.getAcknowledgedNs());
        }
        relayMemberId = memberId;
        locateRelay();
      }
    }
  }

  /** Finds the relay among the members, after either has changed. */
  void locateRelay() {
    relayIndex = 0;
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).peer.memberId() == relayMemberId) {
        relayIndex = index;
      }
    }
  }
}
