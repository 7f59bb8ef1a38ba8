package io.stategrid.internal.timing;

/**
 * Decides when the agent runs. A duty cycle starts as soon as an event arrives, and sends whatever
 * it has produced. Once those packets exceed their budget, the agent ignores events until the
 * budget has recovered or the next tick is due, so that load forms batches by itself. A timer that
 * fires late is charged too: on saturated cores, every further wake-up delays the others.
 * journal/event-driven-agent.md has the measurements.
 */
public final class CycleScheduler {
  private static final int PACKETS_PER_TICK = 16;

  /** A frame waits for the next tick and then for the next poll, which must both fit 1 ms. */
  private static final long POLL_INTERVAL_NS = 400_000;

  private static final int MAX_POLLS_PER_TICK = 4;

  /** An idle core of a virtual machine takes up to this long to wake, which is no saturation. */
  private static final long WAKE_UP_DELAY_NS = 250_000;

  /** One pause counts as no more than this, so only repeated delays add up. */
  private static final long MAX_COUNTED_LATENESS_NS = 5_000_000;

  private static final long MAX_LATENESS_DEBT_NS = 50_000_000;

  /** The debt grows while the agent is late for more than this fraction of the time. */
  private static final int TOLERATED_LATENESS_DIVISOR = 4;

  private final PacketBudget budget = new PacketBudget(PACKETS_PER_TICK);
  private long tickIntervalNs;
  private long nextTickNs = Long.MIN_VALUE;
  private long dueTimeNs = Long.MAX_VALUE;
  private long idleNs;
  private long deadlineNs = Long.MAX_VALUE;
  private long cycleStartNs;
  private long latenessDebtNs;
  private boolean isTick;
  private boolean isBatching;

  /** Starts a duty cycle, and returns whether it is a tick. */
  public boolean beginCycle(long nowNs, long tickIntervalNs) {
    this.tickIntervalNs = tickIntervalNs;
    if (nowNs > dueTimeNs) {
      budget.chargeTime(nowNs - dueTimeNs, nowNs, tickIntervalNs);
    }
    recordLateness(nowNs);
    // A tick that is nearly due saves its own wake-up.
    long toleranceNs = tickIntervalNs / 8;
    isTick = nowNs + toleranceNs >= nextTickNs;
    if (isTick) {
      nextTickNs = Math.max(nextTickNs, nowNs - toleranceNs) + tickIntervalNs;
    }
    return isTick;
  }

  /**
   * Ends a duty cycle that has sent {@code packetCount} packets.
   *
   * @param deadlineNs the latest time at which any component needs the next cycle
   * @param awaitsTick whether events should wait for the next tick, whatever the budget
   */
  public void endCycle(long nowNs, long packetCount, long deadlineNs, boolean awaitsTick) {
    if (!isTick) {
      budget.chargePackets(packetCount, nowNs, tickIntervalNs);
    }
    long resumeNs = awaitsTick ? nextTickNs : Math.min(budget.getCreditTimeNs(), nextTickNs);
    isBatching = resumeNs > nowNs && deadlineNs > nowNs;
    dueTimeNs = isBatching ? resumeNs : Math.max(deadlineNs, nowNs);
    this.deadlineNs = isBatching ? resumeNs : Math.max(deadlineNs, cycleStartNs);
    idleNs = dueTimeNs > nextTickNs ? dueTimeNs - Math.max(nextTickNs, nowNs) : 0;
  }

  /**
   * Returns 0 unless duty cycles keep starting late, because the agent or its cores are saturated.
   */
  public long getLatenessDebtNs() {
    return latenessDebtNs;
  }

  public long getNextTickNs() {
    return nextTickNs;
  }

  /** Returns when a member that receives frames should next read its deferred datagrams. */
  public long getNextPollNs(long cycleStartNs) {
    long pollCount = Math.min(Math.ceilDiv(tickIntervalNs, POLL_INTERVAL_NS), MAX_POLLS_PER_TICK);
    long intervalNs = tickIntervalNs / pollCount;
    return cycleStartNs + intervalNs + intervalNs / 4 < nextTickNs
        ? cycleStartNs + intervalNs
        : nextTickNs;
  }

  /** Returns the time at which the next duty cycle starts, unless an event precedes it. */
  public long getDueTimeNs() {
    return dueTimeNs;
  }

  /** Returns whether events wait until the due time. */
  public boolean isBatching() {
    return isBatching;
  }

  /** Returns by how much the sleep after the last duty cycle may exceed a tick. */
  public long getIdleNs() {
    return idleNs;
  }

  private void recordLateness(long nowNs) {
    long latenessNs =
        nowNs > deadlineNs
            ? Math.clamp(nowNs - deadlineNs - WAKE_UP_DELAY_NS, 0, MAX_COUNTED_LATENESS_NS)
            : 0;
    long elapsedNs =
        Math.min(nowNs - cycleStartNs, idleNs + tickIntervalNs + MAX_COUNTED_LATENESS_NS);
    latenessDebtNs =
        Math.clamp(
            latenessDebtNs + latenessNs - elapsedNs / TOLERATED_LATENESS_DIVISOR,
            0,
            MAX_LATENESS_DEBT_NS);
    cycleStartNs = nowNs;
  }
}
