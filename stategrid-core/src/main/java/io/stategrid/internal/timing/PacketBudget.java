package io.stategrid.internal.timing;

/**
 * A token bucket for the packets that leave between two ticks. Its tokens are time: a packet costs
 * a fixed share of a tick, so the budget shrinks as the cluster grows.
 */
public final class PacketBudget {
  /** Both the largest credit and the largest debt. */
  private static final int BURST_TICK_COUNT = 4;

  private final int packetsPerTick;

  /** The time at which the balance is zero. */
  private long balancedNs = Long.MIN_VALUE;

  public PacketBudget(int packetsPerTick) {
    this.packetsPerTick = packetsPerTick;
  }

  /** Returns the time from which the budget has credit. */
  public long getCreditTimeNs() {
    return balancedNs;
  }

  /** Returns whether at least half of the largest credit is left. */
  public boolean hasSpareCredit(long nowNs, long tickIntervalNs) {
    return balancedNs < nowNs - BURST_TICK_COUNT * tickIntervalNs / 2;
  }

  public void chargePackets(long packetCount, long nowNs, long tickIntervalNs) {
    chargeTime(packetCount * tickIntervalNs / packetsPerTick, nowNs, tickIntervalNs);
  }

  public void chargeTime(long costNs, long nowNs, long tickIntervalNs) {
    long burstNs = BURST_TICK_COUNT * tickIntervalNs;
    balancedNs = Math.min(Math.max(balancedNs, nowNs - burstNs) + costNs, nowNs + burstNs);
  }
}
