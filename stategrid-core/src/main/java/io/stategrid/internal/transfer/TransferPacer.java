package io.stategrid.internal.transfer;

import io.stategrid.internal.platform.Capacities;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The rate that all transfers of a member share. It falls while the live traffic suffers, but never
 * to zero, so that every transfer finishes (I20).
 */
final class TransferPacer {
  private static final long ADJUSTMENT_INTERVAL_NS = 20_000_000;

  /** Unused time up to this long is made up for, since a sleep takes at least a millisecond. */
  private static final long MAX_BURST_NS = 2_000_000;

  private final Capacities.Transfers limits;
  private final AtomicLong idleTimeNs = new AtomicLong(Long.MIN_VALUE);
  private volatile long bytesPerSecond;
  private long nextAdjustmentNs = Long.MIN_VALUE;
  private boolean wasContended;

  TransferPacer(Capacities.Transfers limits) {
    this.limits = limits;
    bytesPerSecond = Math.max(limits.minBytesPerSecond(), limits.maxBytesPerSecond() / 4);
  }

  /** Accounts for a record, and returns when its transfer may handle the next. Any thread. */
  long chargeRecord(int length, long nowNs) {
    long durationNs = length * 1_000_000_000L / bytesPerSecond;
    return idleTimeNs.updateAndGet(timeNs -> Math.max(timeNs, nowNs - MAX_BURST_NS) + durationNs);
  }

  /** Takes the agent's observation of one duty cycle with running transfers. */
  void observeLoad(boolean isContended, long nowNs) {
    wasContended |= isContended;
    if (nowNs >= nextAdjustmentNs) {
      nextAdjustmentNs = nowNs + ADJUSTMENT_INTERVAL_NS;
      long rate = bytesPerSecond;
      bytesPerSecond =
          Math.clamp(
              wasContended ? rate / 2 : rate + rate / 4,
              limits.minBytesPerSecond(),
              limits.maxBytesPerSecond());
      wasContended = false;
    }
  }
}
