package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import java.util.ArrayList;
import java.util.List;

/** What this process knows about another host instance: its members, relay, clock and route. */
final class RemoteHost {
  final long hostInstanceId;
  final ClockBounds clockBounds;
  final LinkHealth health = new LinkHealth();

  /** Never empty; members that are up come first. */
  final List<Link> members = new ArrayList<>();

  /** The first hop in the layout, which broadcasts always take; this host if it is a neighbour. */
  RemoteHost defaultHop = this;

  /** The first hop that currently works. */
  RemoteHost nextHop = this;

  int layoutIndex;
  boolean isNeighbour;
  long lastSendNs;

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
