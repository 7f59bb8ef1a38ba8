package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import org.agrona.DirectBuffer;

/** Whether packets pass in both directions between this relay and the relay of one other host. */
final class LinkHealth {
  /** The longest time for which a relay sends nothing to a neighbour. */
  static final long HEARTBEAT_INTERVAL_NS = 4_000_000;

  /** The same for a host that is not a neighbour. */
  static final long PROBE_INTERVAL_NS = 100_000_000;

  /** The same on a slow link, where the drift in this time is small beside the round trip. */
  private static final long SLOW_LINK_PROBE_INTERVAL_NS = 400_000_000;

  private static final long SLOW_LINK_ROUND_TRIP_NS = 1_000_000;

  private static final long MIN_TIMEOUT_NS = 12_000_000;
  private static final long MAX_TIMEOUT_NS = 350_000_000;

  private static final long LOSS_MEMORY_NS = 5_000_000_000L;

  final LinkLateness lateness = new LinkLateness();
  final LinkReports reports = new LinkReports();

  private final AdaptiveTimeout neighbourTimeout =
      new AdaptiveTimeout(MIN_TIMEOUT_NS, MAX_TIMEOUT_NS, MAX_TIMEOUT_NS);
  private long inboundLossEndNs = Long.MIN_VALUE;
  private boolean isLossy;
  private long lastHeardNs;
  private long probeIntervalNs = PROBE_INTERVAL_NS;
  private boolean isHeard = true;
  private boolean hearsLocalHost = true;

  /** Returns whether the other host's heartbeats arrive. */
  boolean isHeard() {
    return isHeard;
  }

  boolean isReachable() {
    return isHeard && hearsLocalHost;
  }

  /** Returns whether many packets were recently lost, in either direction. */
  boolean isLossy() {
    return isLossy;
  }

  boolean hasInboundLoss() {
    return lastHeardNs < inboundLossEndNs;
  }

  void recordInboundLoss(long nowNs) {
    inboundLossEndNs = nowNs + LOSS_MEMORY_NS;
  }

  /** Chooses and returns the interval between probes, which also sets their timeout. */
  long updateProbeIntervalNs(ClockBounds bounds, long nowNs) {
    boolean isSlow = bounds.isSlowLink(SLOW_LINK_ROUND_TRIP_NS, nowNs);
    probeIntervalNs = isSlow ? SLOW_LINK_PROBE_INTERVAL_NS : PROBE_INTERVAL_NS;
    return probeIntervalNs;
  }

  /** Returns the silence after which a host that is not a neighbour is unreachable. */
  long getProbeTimeoutNs() {
    return probeIntervalNs * 7 / 2;
  }

  /** Starts a new timeout, when heartbeats were not to be expected before {@code nowNs}. */
  void restartTimeout(long nowNs) {
    lateness.restart(nowNs);
    lastHeardNs = nowNs;
  }

  /** Records a heartbeat, and returns whether it changes anything that routes depend on. */
  boolean observeHeartbeat(DirectBuffer packet, long nowNs, boolean isNeighbour) {
    if (isNeighbour) {
      neighbourTimeout.observeGap(nowNs - lastHeardNs);
    }
    lastHeardNs = nowNs;
    boolean wasReachable = isReachable();
    isHeard = true;
    int flags = packet.getChar(PacketFormat.FLAGS_OFFSET);
    lateness.observeAcknowledgement(packet.getLong(PacketFormat.ACKNOWLEDGEMENT_OFFSET));
    // After a local stall, the other host misses heartbeats although none was lost.
    hearsLocalHost =
        (flags & PacketFormat.HEARS_TARGET) != 0
            || (hearsLocalHost && !lateness.hasPendingPacketBefore(nowNs - MIN_TIMEOUT_NS));
    boolean wasLossy = isLossy;
    isLossy = hasInboundLoss() || (flags & PacketFormat.INBOUND_LOSS) != 0;
    return reports.readReports(packet) || wasReachable != isReachable() || wasLossy != isLossy;
  }

  /** Returns true once when the heartbeats have stopped for longer than the timeout. */
  boolean checkTimeout(long nowNs, boolean isNeighbour) {
    long timeoutNs = isNeighbour ? neighbourTimeout.getTimeoutNs() : getProbeTimeoutNs();
    if (!isHeard || nowNs - lastHeardNs <= timeoutNs) {
      return false;
    }
    isHeard = false;
    return true;
  }
}
