package io.stategrid.internal.runtime;

import io.stategrid.IdleStrategy;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.platform.linux.Platforms;
import io.stategrid.internal.protocol.MemberContext;

/** Waits between duty cycles, by the member's {@link IdleStrategy}. */
final class IdlePolicy {
  /** Spinning would take too large a share of a smaller CPU quota. */
  private static final int MIN_BACKOFF_CORE_COUNT = 4;

  private final Node node;
  private final MemberContext context;
  private final IdleStrategy strategy;
  private final SpinPolicy spinPolicy = new SpinPolicy();

  IdlePolicy(Node node) {
    this.node = node;
    context = node.getContext();
    IdleStrategy configured = context.getConfig().getIdleStrategy();
    boolean hasFewCores = Runtime.getRuntime().availableProcessors() < MIN_BACKOFF_CORE_COUNT;
    strategy = configured == IdleStrategy.BACKOFF && hasFewCores ? IdleStrategy.SLEEP : configured;
  }

  void awaitNextCycle() {
    long nowNs = context.readClockNs();
    if (strategy == IdleStrategy.SPIN) {
      do {
        Thread.onSpinWait();
      } while (node.isBatching() && context.readClockNs() < node.getDueTimeNs());
    } else if (node.isBatching()) {
      Platforms.sleepNs(node.getDueTimeNs() - nowNs);
    } else if (strategy == IdleStrategy.BACKOFF && shouldSpin(nowNs)) {
      yieldCore(nowNs);
    } else if (node.tryBeginSleep()) {
      context.getWaker().awaitEvent(node.getDueTimeNs() - nowNs);
    }
  }

  private boolean shouldSpin(long nowNs) {
    return spinPolicy.shouldSpin(nowNs, node.getUpdateEventCount(), node.isExpectingMessages())
        && !context.isSaturated();
  }

  @SuppressWarnings("ThreadPriorityCheck") // No other thread may wait behind a spinning one.
  private void yieldCore(long nowNs) {
    Thread.yield();
    spinPolicy.recordYield(nowNs, context.readClockNs());
  }
}
