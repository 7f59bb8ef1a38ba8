package io.stategrid.internal.node;

import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.ThreadScheduling;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;

/**
 * Chooses how the agent waits between duty cycles. It sleeps until an event, or spins briefly if
 * the {@link SpinPolicy} expects one and a closed-loop caller gains from it.
 *
 * <p>With {@code poll_when_pinned}, a primary that is executing requests and has been pinned to one
 * core also polls between its batches. That halves the median update latency under load on a fast
 * network. With {@code busy_spin} the agent never sleeps, which cuts it to about a third. Both are
 * off by default because they take a whole core, and starve any other thread on it. Turn one on
 * when a core is reserved for the agent. journal/decisions/polling.md has the measurements.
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

  /** Spinning would take too large a share of a smaller CPU quota. */
  private static final int MIN_SPINNING_CORE_COUNT = 4;

  private final MemberContext context;
  private final Schedule schedule;
  private final boolean maySpin;
  private final SpinPolicy spinPolicy = new SpinPolicy();
  private long rateStartNs;
  private long rateStartCount;
  private long updatesPerMs;
  private long affinityCheckNs;
  private boolean isPinned;

  IdlePolicy(MemberContext context, Schedule schedule) {
    this.context = context;
    this.schedule = schedule;
    maySpin =
        context.getConfig().isAdaptiveSpin()
            && Runtime.getRuntime().availableProcessors() >= MIN_SPINNING_CORE_COUNT;
  }

  /** Waits for the duty cycle after the one that began at {@code startNs}. */
  void awaitNextCycle(long startNs) {
    long nowNs = context.readClockNs();
    if (context.getConfig().isBusySpin()) {
      schedule.endBatch();
      Thread.onSpinWait();
    } else if (context.getConfig().isPollWhenPinned() && isPolling(nowNs)) {
      long cycleNs = Math.max(MIN_POLLING_CYCLE_NS, updatesPerMs * CYCLE_NS_PER_UPDATE_PER_MS);
      long endNs = Math.min(startNs + cycleNs, schedule.getDueTimeNs());
      while (schedule.isBatching() && context.readClockNs() < endNs) {
        Thread.onSpinWait();
      }
      schedule.endBatch();
    } else if (schedule.isBatching()) {
      if (nowNs < schedule.getDueTimeNs()) {
        Platforms.sleepNs(schedule.getDueTimeNs() - nowNs);
      }
    } else if (maySpin
        && schedule.hasClosedLoopCaller()
        && spinPolicy.shouldSpin(
            nowNs, schedule.getUpdateEventCount(), schedule.isExpectingMessages())) {
      yieldCore(nowNs);
    } else {
      schedule.awaitEvent(nowNs);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // No other thread may wait behind a spinning one.
  private void yieldCore(long nowNs) {
    Thread.yield();
    spinPolicy.recordYield(nowNs, context.readClockNs());
  }

  private boolean isPolling(long nowNs) {
    measureRate(nowNs);
    return updatesPerMs > 0 && context.getTickIntervalNs() < MAX_POLLING_TICK_NS && isPinned(nowNs);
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
