package io.stategrid.internal.node;

import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.config.TimingLimits;
import io.stategrid.internal.transport.HostLayout;
import io.stategrid.internal.transport.Peer;
import io.stategrid.internal.transport.Transport;
import java.time.Duration;
import java.util.List;

/**
 * Chooses the interval between ticks. Every tick costs a wake-up and a packet to each neighbour, so
 * the interval grows when the network is slow, the cluster large or the cores few.
 */
final class TickPolicy {
  private static final long SPINNING_INTERVAL_NS = 100_000;
  private static final long MAX_ROUND_TRIP_INTERVAL_NS = 2_000_000;
  private static final long INTERVAL_PER_MEMBER_NS = 40_000;
  private static final long INTERVAL_PER_NEIGHBOUR_NS = 45_000;
  private static final int MAX_NEIGHBOUR_COUNT = 16;

  /** How often the relay and the other members receive, if that is more often than they tick. */
  private static final long RELAY_POLL_INTERVAL_NS = 1_000_000;

  private static final long SIBLING_POLL_INTERVAL_NS = 2_000_000;

  /** A longer tick makes the polls rarer too: each costs a wake-up, and saves a part of a tick. */
  private static final int MAX_RELAY_POLLS_PER_TICK = 5;

  private static final int MAX_SIBLING_POLLS_PER_TICK = 2;

  /**
   * With this much of a tick for each host, a large cluster needs no forwarders: one packet to each
   * host in every second tick is at most 4,200 a second, and takes no longer than two hops. See
   * journal/decisions/direct-fan-out.md.
   */
  private static final long WIDE_INTERVAL_PER_HOST_NS = 120_000;

  private static final int TICKS_PER_WIDE_ROUND = 2;

  private final Transport transport;
  private final FanOut configuredFanOut;
  private final long fixedIntervalNs;
  private final long fixedReleaseDelayNs;
  private final long minimumIntervalNs;
  private final long maximumIntervalNs;

  /** Until its admission a member serves nothing, and its cluster may be of any size. */
  private long sizeIntervalNs = Long.MAX_VALUE;

  private boolean isWide;

  TickPolicy(GridConfig config, Transport transport, Capacities capacities) {
    this.transport = transport;
    configuredFanOut = config.getFanOut();
    Duration fixed = config.getTickInterval();
    fixedIntervalNs = fixed == null ? 0 : fixed.toNanos();
    Duration releaseDelay = config.getReleaseDelay();
    fixedReleaseDelayNs = releaseDelay == null ? Long.MAX_VALUE : releaseDelay.toNanos();
    minimumIntervalNs = config.isBusySpin() ? SPINNING_INTERVAL_NS : capacities.minTickIntervalNs();
    maximumIntervalNs = TimingLimits.getMaxTick(config).toNanos();
  }

  void setMembers(List<Member> members) {
    long hostCount =
        members.stream()
            .filter(member -> !member.hostName().startsWith(Peer.COMMAND_HOST_NAME_PREFIX))
            .mapToLong(Member::hostInstanceId)
            .distinct()
            .count();
    sizeIntervalNs =
        Math.max(
            members.size() * INTERVAL_PER_MEMBER_NS,
            Math.min(hostCount, MAX_NEIGHBOUR_COUNT) * INTERVAL_PER_NEIGHBOUR_NS);
    isWide =
        configuredFanOut == FanOut.AUTOMATIC
            && hostCount > HostLayout.MAX_DIRECT_HOST_COUNT
            && hostCount * WIDE_INTERVAL_PER_HOST_NS <= getIntervalNs();
  }

  /** Returns whether each relay of a large cluster sends to all others, once in a round. */
  boolean isWide() {
    return isWide;
  }

  FanOut getFanOut() {
    return isWide ? FanOut.DIRECT : configuredFanOut;
  }

  /** Returns the number of ticks in a round: from one heartbeat of a primary to the next. */
  int getTicksPerRound() {
    return isWide ? TICKS_PER_WIDE_ROUND : 1;
  }

  /** Returns the longest time between two duty cycles while the agent sends only on its ticks. */
  long getPollIntervalNs(long tickIntervalNs, boolean isIdle) {
    return tickIntervalNs
        / Math.max(
            1,
            tickIntervalNs
                / Math.max(getTargetPollIntervalNs(tickIntervalNs, isIdle), minimumIntervalNs));
  }

  /**
   * A configured tick may be meant to save wake-ups, so only the relay receives in between, as in
   * an idle member. It must, because the time that a packet waits in the socket widens the clock
   * bounds.
   */
  private long getTargetPollIntervalNs(long tickIntervalNs, boolean isIdle) {
    if (fixedIntervalNs == 0 && !isIdle) {
      return transport.isRelay()
          ? Math.max(RELAY_POLL_INTERVAL_NS, tickIntervalNs / MAX_RELAY_POLLS_PER_TICK)
          : Math.max(SIBLING_POLL_INTERVAL_NS, tickIntervalNs / MAX_SIBLING_POLLS_PER_TICK);
    }
    return transport.isRelay() ? 2 * RELAY_POLL_INTERVAL_NS : tickIntervalNs;
  }

  /** Returns false if a fixed release delay lets updates take less than a tick. */
  boolean isReleaseDelayAboveTick() {
    return fixedReleaseDelayNs > getIntervalNs();
  }

  long getIntervalNs() {
    if (fixedIntervalNs != 0) {
      return fixedIntervalNs;
    }
    long intervalNs =
        Math.max(Math.min(transport.getRoundTripNs(), MAX_ROUND_TRIP_INTERVAL_NS), sizeIntervalNs);
    return Math.clamp(intervalNs, minimumIntervalNs, maximumIntervalNs);
  }
}
