package io.stategrid.internal.node;

import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.ThreadScheduling;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;

/**
 * Chooses how the agent waits between duty cycles. It normally sleeps. With {@code
 * poll_when_pinned}, a primary that is executing requests and has been pinned to one core polls
 * instead. That halves the update latency on a fast network (journal/decisions/polling.md). It is
 * off by default because it starves any other thread on that core; turn it on when the core is
 * reserved for the agent.
 */
final class IdlePolicy {
  /** Each duty cycle sends a packet to each neighbour for which anything is waiting. */
  private static final long MIN_POLLING_CYCLE_NS = 100_000;

  /** Those packets cost their receivers too, so a busier cluster waits for larger batches. */
  private static final long CYCLE_NS_PER_UPDATE_PER_MS = 2_000;

  /** A longer tick limits packets or CPU time, which polling would defeat. */
  private static final long MAX_POLLING_TICK_NS = 1_000_000;

  private static final long RATE_INTERVAL_NS = 4_000_000;
  private static final long AFFINITY_CHECK_INTERVAL_NS = 100_000_000;

  private final MemberContext context;
  private long rateStartNs;
  private long rateStartCount;
  private long updatesPerMs;
  private long affinityCheckNs;
  private boolean isPinned;

  IdlePolicy(MemberContext context) {
    this.context = context;
  }

  /**
   * Waits for the next duty cycle, which is due {@code intervalNs} after {@code startNs} at most.
   */
  void awaitNextCycle(long startNs, long intervalNs) {
    measureRate(startNs);
    if (context.getConfig().isBusySpin()) {
      Thread.onSpinWait();
    } else if (updatesPerMs > 0
        && context.getConfig().isPollWhenPinned()
        && context.getTickIntervalNs() < MAX_POLLING_TICK_NS
        && isPinned(startNs)) {
      long cycleNs = Math.max(MIN_POLLING_CYCLE_NS, updatesPerMs * CYCLE_NS_PER_UPDATE_PER_MS);
      while (context.readClockNs() - startNs < Math.min(cycleNs, intervalNs)) {
        Thread.onSpinWait();
      }
    } else {
      long remainingNs = startNs + intervalNs - context.readClockNs();
      if (remainingNs > 0) {
        Platforms.sleepNs(remainingNs);
      }
    }
  }

  private void measureRate(long nowNs) {
    if (nowNs - rateStartNs >= RATE_INTERVAL_NS) {
      long count = context.getCount(Counter.UPDATES_EXECUTED);
      updatesPerMs = (count - rateStartCount) * 1_000_000 / (nowNs - rateStartNs);
      rateStartCount = count;
      rateStartNs = nowNs;
    }
  }

  private boolean isPinned(long nowNs) {
    if (nowNs - affinityCheckNs >= AFFINITY_CHECK_INTERVAL_NS) {
      affinityCheckNs = nowNs;
      isPinned = ThreadScheduling.getAllowedCores().size() == 1;
    }
    return isPinned;
  }
}
