package io.stategrid.scenario.injection;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.WallClock;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;

/**
 * Injects network faults, slow syncs and a clock offset into one real process, below its transport.
 * Any thread may change the rules at any time.
 */
public final class FaultInjector {
  private final long clockOffsetNs;
  private volatile Set<InetSocketAddress> blockedSources = Set.of();
  private volatile Set<InetSocketAddress> blockedTargets = Set.of();
  private volatile boolean isInboundBlocked;
  private volatile boolean isOutboundBlocked;
  private volatile boolean areRingReadsBlocked;
  private volatile boolean areRingWritesBlocked;
  private volatile double lossRate;
  private volatile long delayNs;
  private volatile long bitsPerSecond = Long.MAX_VALUE;
  private volatile long syncDelayNs;

  /**
   * Creates an injector with no active fault.
   *
   * @param clockOffsetNs added to the clock, from 0 to 2^61. Processes with different offsets are
   *     different host instances, so give all processes of a host the same one
   */
  public FaultInjector(long clockOffsetNs) {
    if (clockOffsetNs < 0 || clockOffsetNs > 1L << 61) {
      throw new IllegalArgumentException(
          "clockOffsetNs=" + clockOffsetNs + " must be from 0 to 2^61");
    }
    this.clockOffsetNs = clockOffsetNs;
  }

  /** Returns a platform that applies this injector's rules to {@code platform}. */
  public Platform wrapPlatform(Platform platform) {
    Clock baseClock = platform.clock();
    long offsetNs = clockOffsetNs;
    Clock clock = () -> baseClock.getTimeNs() + offsetNs;
    return new Platform(
        clock,
        wrapWallClock(platform.wallClock()),
        platform.random(),
        new FaultyEndpoint(platform.endpoint(), this, clock, platform.random()),
        platform.resolver(),
        new FaultyRings(platform.rings(), this, clockOffsetNs),
        platform.mappings(),
        new FaultyDisk(platform.disk(), this),
        platform.memory(),
        platform.failureLatch(),
        platform.capacities());
  }

  /** A monotonic clock with another offset is that of another boot. */
  private WallClock wrapWallClock(WallClock wallClock) {
    return new WallClock() {
      @Override
      public long getTimeMs() {
        return wallClock.getTimeMs();
      }

      @Override
      public long getBootId() {
        return wallClock.getBootId() ^ clockOffsetNs;
      }
    };
  }

  /** Replaces the addresses from which, and those to which, every packet is dropped. */
  public void setBlockedPeers(
      Collection<InetSocketAddress> sources, Collection<InetSocketAddress> targets) {
    blockedSources = Set.copyOf(sources);
    blockedTargets = Set.copyOf(targets);
  }

  /** Drops all inbound or all outbound packets. The host's rings keep working. */
  public void setNetworkBlocked(boolean isInbound, boolean isOutbound) {
    isInboundBlocked = isInbound;
    isOutboundBlocked = isOutbound;
  }

  /** Loses all ring records and heartbeats from the siblings, or all those to them. */
  public void setRingsBlocked(boolean isInbound, boolean isOutbound) {
    areRingReadsBlocked = isInbound;
    areRingWritesBlocked = isOutbound;
  }

  /** Cuts the process off from the network and from its siblings, or reconnects it. */
  public void setIsolated(boolean isIsolated) {
    setNetworkBlocked(isIsolated, isIsolated);
    setRingsBlocked(isIsolated, isIsolated);
  }

  /** Sets the probability, from 0 to 1, with which each outbound packet is dropped. */
  public void setLossRate(double lossRate) {
    if (!(lossRate >= 0 && lossRate <= 1)) {
      throw new IllegalArgumentException("lossRate=" + lossRate + " must be from 0 to 1");
    }
    this.lossRate = lossRate;
  }

  /** Holds each outbound packet until the first poll or flush after {@code delay}. */
  public void setDelay(Duration delay) {
    if (delay.isNegative()) {
      throw new IllegalArgumentException("delay=" + delay + " must not be negative");
    }
    delayNs = delay.toNanos();
  }

  /** Limits the outbound packets; {@code Long.MAX_VALUE} removes the limit. */
  public void setBandwidth(long bitsPerSecond) {
    if (bitsPerSecond <= 0) {
      throw new IllegalArgumentException("bitsPerSecond=" + bitsPerSecond + " must be above 0");
    }
    this.bitsPerSecond = bitsPerSecond;
  }

  /** Adds {@code delay} to each sync of a file or of the data directory. */
  public void setSyncDelay(Duration delay) {
    syncDelayNs = delay.toNanos();
  }

  /** Ends every fault. The clock offset stays. */
  public void clearFaults() {
    setIsolated(false);
    setBlockedPeers(Set.of(), Set.of());
    setLossRate(0);
    setDelay(Duration.ZERO);
    setBandwidth(Long.MAX_VALUE);
    setSyncDelay(Duration.ZERO);
  }

  boolean blocksSource(InetSocketAddress source) {
    return isInboundBlocked || blockedSources.contains(source);
  }

  boolean blocksTarget(InetSocketAddress target) {
    return isOutboundBlocked || blockedTargets.contains(target);
  }

  boolean blocksRingReads() {
    return areRingReadsBlocked;
  }

  boolean blocksRingWrites() {
    return areRingWritesBlocked;
  }

  double getLossRate() {
    return lossRate;
  }

  long getDelayNs() {
    return delayNs;
  }

  /** Returns the time that the link needs for a packet; 0 without a bandwidth limit. */
  long getTransmissionNs(int byteCount) {
    long limit = bitsPerSecond;
    return limit == Long.MAX_VALUE ? 0 : byteCount * 8_000_000_000L / limit;
  }

  void delaySync() {
    long remainingNs = syncDelayNs;
    while (remainingNs > 0) {
      long startNs = System.nanoTime();
      Platforms.sleepNs(remainingNs);
      remainingNs -= System.nanoTime() - startNs;
    }
  }
}
