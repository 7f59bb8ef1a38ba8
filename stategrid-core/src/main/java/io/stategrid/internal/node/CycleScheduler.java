package io.stategrid.internal.node;

/**
 * Decides when the agent runs. A duty cycle starts as soon as an event arrives, and sends whatever
 * it has produced. Once that exceeds a budget, the agent ignores events until the budget has credit
 * or the next tick is due, so that load forms batches by itself. A timer that fires late is charged
 * too: on saturated cores, every further wake-up delays the others.
 * journal/decisions/event-driven-agent.md has the measurements.
 */
final class CycleScheduler {
  /** What a duty cycle does. */
  enum CycleType {
    /** Runs every step. */
    TICK,
    /** Receives, executes and sends. */
    EVENT,
    /** Only receives and delivers, which shortens the waits in a host without any more packets. */
    POLL
  }

  /** An idle core of a virtual machine takes up to this long to wake, which is no saturation. */
  private static final long WAKE_UP_DELAY_NS = 250_000;

  /** The shortest batch, as a fraction of the tick. A shorter sleep costs more than it saves. */
  private static final int BATCHES_PER_TICK = 4;

  // These are several times the CPU time, so that events take at most about a fifth of a core.
  private static final long WAKE_UP_COST_NS = 200_000;
  private static final long DATAGRAM_COST_NS = 60_000;

  /** From 10,000 messages a second on, a host gains more from batches than from lower latency. */
  private static final long MESSAGE_COST_NS = 100_000;

  /** Makes the budget shrink as the cluster, and with it the tick, grows. */
  private static final int MAX_OPERATIONS_PER_TICK = 24;

  private static final int CLOSED_LOOP_OPERATIONS_PER_TICK = 96;

  /** A longer tick shows that packets are scarce, so no caller may raise their rate. */
  private static final long MAX_SHORT_TICK_NS = 2_000_000;

  /** With a long tick, a member that has had no activity for this long is idle. */
  private static final long IDLE_TIMEOUT_NS = 1_000_000_000;

  /** Both the largest credit and the largest debt of the budget. */
  private static final int BURST_TICK_COUNT = 4;

  /** The budget is a token bucket whose tokens are time. It has credit from this time on. */
  private long creditTimeNs = Long.MIN_VALUE;

  private long tickIntervalNs;
  private long cycleStartNs;
  private long activityCount = -1;
  private long lastActivityNs;
  private long nextTickNs = Long.MIN_VALUE;
  private long dueTimeNs = Long.MAX_VALUE;

  /** The end of the current batch, or Long.MIN_VALUE while events start duty cycles. */
  private long batchEndNs = Long.MIN_VALUE;

  /** Starts a duty cycle. */
  CycleType beginCycle(long nowNs, long tickIntervalNs) {
    this.tickIntervalNs = tickIntervalNs;
    cycleStartNs = nowNs;
    if (nowNs - WAKE_UP_DELAY_NS > dueTimeNs) {
      chargeTime(nowNs - WAKE_UP_DELAY_NS - dueTimeNs);
    }
    // A tick that is nearly due saves its own wake-up.
    long toleranceNs = tickIntervalNs / 8;
    if (nowNs + toleranceNs >= nextTickNs) {
      nextTickNs = (nowNs - toleranceNs > nextTickNs ? nowNs : nextTickNs) + tickIntervalNs;
      return CycleType.TICK;
    }
    return nowNs + toleranceNs >= batchEndNs ? CycleType.EVENT : CycleType.POLL;
  }

  /**
   * Makes this cycle a tick. The next one is half an interval late, unless this is called again.
   */
  CycleType triggerTick() {
    nextTickNs = cycleStartNs + 3 * tickIntervalNs / 2;
    return CycleType.TICK;
  }

  /**
   * Charges a duty cycle to the budget.
   *
   * @param wakeUpCount 1 if the agent has slept before a cycle between two ticks
   * @param datagramCount the datagrams that were sent between two ticks
   * @param messageCount the requests and results of any cycle, which measure the load
   */
  void chargeCycle(
      int wakeUpCount, long datagramCount, long messageCount, boolean hasClosedLoopCaller) {
    if (hasClosedLoopCaller && tickIntervalNs <= MAX_SHORT_TICK_NS) {
      long operationCount = wakeUpCount + datagramCount + messageCount;
      chargeTime(operationCount * tickIntervalNs / CLOSED_LOOP_OPERATIONS_PER_TICK);
      return;
    }
    long minCostNs = tickIntervalNs / MAX_OPERATIONS_PER_TICK;
    chargeTime(
        wakeUpCount * Math.max(minCostNs, WAKE_UP_COST_NS)
            + datagramCount * Math.max(minCostNs, DATAGRAM_COST_NS)
            + messageCount * Math.max(minCostNs, MESSAGE_COST_NS));
  }

  /** Records a number that changes with each step of an update, a transfer or a failover. */
  void observeActivity(long count) {
    if (count != activityCount) {
      activityCount = count;
      lastActivityNs = cycleStartNs;
    }
  }

  /**
   * Returns whether only heartbeats arrive, in a cluster with a long tick. Waking for each would
   * cost several times the ticks, and speed up only the first update.
   */
  boolean isIdle() {
    return tickIntervalNs > MAX_SHORT_TICK_NS && cycleStartNs - lastActivityNs > IDLE_TIMEOUT_NS;
  }

  /**
   * Ends a duty cycle of a member that must run on each tick.
   *
   * @param deadlineNs the latest time at which any component needs the next cycle
   * @param pollIntervalNs the longest time between two cycles of a batch
   * @param awaitsTick whether events wait for the next tick, whatever the budget
   */
  void scheduleNextCycle(long nowNs, long deadlineNs, long pollIntervalNs, boolean awaitsTick) {
    if (!awaitsTick && hasCredit(nowNs)) {
      awaitEvents(nowNs, Math.min(deadlineNs, nextTickNs));
      return;
    }
    long minEndNs = nowNs + tickIntervalNs / BATCHES_PER_TICK;
    batchEndNs = awaitsTick ? nextTickNs : Math.min(Math.max(creditTimeNs, minEndNs), nextTickNs);
    long pollNs = cycleStartNs + pollIntervalNs;
    dueTimeNs = Math.max(nowNs, pollNs + pollIntervalNs / 2 < batchEndNs ? pollNs : batchEndNs);
  }

  /** Ends a duty cycle, after which the first event or {@code deadlineNs} starts the next. */
  void awaitEvents(long nowNs, long deadlineNs) {
    endBatch();
    dueTimeNs = Math.max(nowNs, deadlineNs);
  }

  /** Lets the next duty cycle send, whenever it starts. */
  void endBatch() {
    batchEndNs = Long.MIN_VALUE;
  }

  /** Returns the time at which the next duty cycle starts, unless an event precedes it. */
  long getDueTimeNs() {
    return dueTimeNs;
  }

  boolean hasCredit(long nowNs) {
    return creditTimeNs <= nowNs;
  }

  long getNextTickNs() {
    return nextTickNs;
  }

  /** Returns whether events wait until the due time. */
  boolean isBatching() {
    return batchEndNs != Long.MIN_VALUE;
  }

  /** Returns whether the debt is near its limit, so that no event cycle will run for a while. */
  boolean isLoaded() {
    return creditTimeNs > cycleStartNs + (BURST_TICK_COUNT - 1) * tickIntervalNs;
  }

  private void chargeTime(long costNs) {
    long burstNs = BURST_TICK_COUNT * tickIntervalNs;
    creditTimeNs =
        Math.min(Math.max(creditTimeNs, cycleStartNs - burstNs) + costNs, cycleStartNs + burstNs);
  }
}
