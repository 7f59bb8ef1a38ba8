package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import java.util.Arrays;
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

  private static final long SLOW_HOST_MEMORY_NS = 3_000_000_000L;
  private static final long LOSS_MEMORY_NS = 5_000_000_000L;

  final StallMeter stallMeter = new StallMeter();

  private final AdaptiveTimeout neighbourTimeout =
      new AdaptiveTimeout(MIN_TIMEOUT_NS, MAX_TIMEOUT_NS, MAX_TIMEOUT_NS);
  private long[] unreachableHostIds = new long[0];
  private int unreachableCount;
  private int lossyCount;
  private long inboundLossEndNs = Long.MIN_VALUE;
  private boolean isLossy;
  private long lastHeardNs;
  private long probeIntervalNs = PROBE_INTERVAL_NS;
  private long slowUntilNs = Long.MIN_VALUE;
  private boolean isSlow;
  private boolean isHeard = true;
  private boolean hearsLocalHost = true;

  /** Returns whether the other host's heartbeats arrive. */
  boolean isHeard() {
    return isHeard;
  }

  boolean isReachable() {
    return isHeard && hearsLocalHost;
  }

  /** Returns whether the other host has lately declared itself slow. */
  boolean isSlow() {
    return isSlow;
  }

  /** Returns whether the other host has reported that it cannot reach {@code hostInstanceId}. */
  boolean reportsUnreachable(long hostInstanceId) {
    return containsHostId(hostInstanceId, unreachableCount - lossyCount);
  }

  /**
   * Returns whether the other host has reported its link to {@code hostInstanceId} as lossy or cut.
   */
  boolean reportsLoss(long hostInstanceId) {
    return containsHostId(hostInstanceId, unreachableCount);
  }

  /** Returns whether many packets were recently lost, in either direction. */
  boolean isLossy() {
    return isLossy;
  }

  /** Returns whether this is the other host's only lossy link, so that a detour would help. */
  boolean isOnlyLossyLink() {
    return isLossy && lossyCount <= 1;
  }

  boolean hasInboundLoss() {
    return lastHeardNs < inboundLossEndNs;
  }

  void recordInboundLoss(long nowNs) {
    inboundLossEndNs = nowNs + LOSS_MEMORY_NS;
  }

  private boolean containsHostId(long hostInstanceId, int endIndex) {
    for (int index = 0; index < endIndex; index++) {
      if (unreachableHostIds[index] == hostInstanceId) {
        return true;
      }
    }
    return false;
  }

  /** Chooses and returns the interval between probes, which also sets their timeout. */
  long updateProbeIntervalNs(ClockBounds bounds, long nowNs) {
    boolean isSlow = bounds.isSlowLink(SLOW_LINK_ROUND_TRIP_NS, nowNs);
    probeIntervalNs = isSlow ? SLOW_LINK_PROBE_INTERVAL_NS : PROBE_INTERVAL_NS;
    return probeIntervalNs;
  }

  /** Starts a new timeout, when heartbeats were not to be expected before {@code nowNs}. */
  void restartTimeout(long nowNs) {
    stallMeter.reset();
    lastHeardNs = nowNs;
  }

  /**
   * Records a heartbeat, and returns whether it changes anything that routes depend on.
   *
   * @param remoteNowNs the send time of a heartbeat that would arrive now with the usual delay
   */
  boolean observeHeartbeat(DirectBuffer packet, long nowNs, long remoteNowNs, boolean isNeighbour) {
    if (isNeighbour) {
      neighbourTimeout.observeGap(nowNs - lastHeardNs);
      stallMeter.observeHeartbeat(
          packet.getLong(PacketFormat.SEND_TIME_OFFSET), remoteNowNs, nowNs - lastHeardNs);
    }
    lastHeardNs = nowNs;
    boolean wasReachable = isReachable();
    isHeard = true;
    int flags = packet.getChar(PacketFormat.FLAGS_OFFSET);
    hearsLocalHost = (flags & PacketFormat.HEARS_TARGET) != 0;
    if ((flags & PacketFormat.SLOW_HOST) != 0) {
      slowUntilNs = nowNs + SLOW_HOST_MEMORY_NS;
    }
    boolean wasSlow = isSlow;
    isSlow = nowNs < slowUntilNs;
    int count = packet.getChar(PacketFormat.UNREACHABLE_COUNT_OFFSET);
    boolean wasLossy = isLossy;
    isLossy = hasInboundLoss() || (flags & PacketFormat.INBOUND_LOSS) != 0;
    int previousLossyCount = lossyCount;
    lossyCount = Math.min(packet.getChar(PacketFormat.LOSSY_COUNT_OFFSET), count);
    boolean isChanged =
        wasReachable != isReachable()
            || wasSlow != isSlow
            || wasLossy != isLossy
            || count != unreachableCount
            || lossyCount != previousLossyCount;
    if (count > unreachableHostIds.length) {
      unreachableHostIds = Arrays.copyOf(unreachableHostIds, count);
    }
    for (int index = 0; index < count; index++) {
      long hostId = packet.getLong(PacketFormat.UNREACHABLE_OFFSET + index * Long.BYTES);
      isChanged |= unreachableHostIds[index] != hostId;
      unreachableHostIds[index] = hostId;
    }
    unreachableCount = count;
    return isChanged;
  }

  /** Returns true once when the heartbeats have stopped for longer than the timeout. */
  boolean checkTimeout(long nowNs, boolean isNeighbour) {
    long timeoutNs = isNeighbour ? neighbourTimeout.getTimeoutNs() : probeIntervalNs * 7 / 2;
    if (!isHeard || nowNs - lastHeardNs <= timeoutNs) {
      return false;
    }
    isHeard = false;
    return true;
  }
}
