package io.stategrid.testkit.simulation;

import io.stategrid.GridException;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.platform.ThreadUsage;

/**
 * A processor call that keeps its agent. The production watchdog polls it, unless the process is
 * paused. A member that the watchdog ends is killed.
 */
final class BlockedCall implements CallWatchdog.AgentControl {
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final Incarnation incarnation;
  private final SimulatedThread agent;
  private final double coreShare;
  private boolean isInterrupted;
  private boolean hasEnded;

  /** The call gets {@code coreShare} of a core, or sleeps if that is 0. */
  BlockedCall(
      Scheduler scheduler, SimulatedProcess process, Incarnation incarnation, double coreShare) {
    this.coreShare = coreShare;
    this.scheduler = scheduler;
    this.process = process;
    this.incarnation = incarnation;
    agent = incarnation.getThreads().getFirst();
  }

  /** Runs the rest of the cluster on top of the agent's stack. */
  void awaitEnd(long durationNs, boolean isInterruptible) {
    scheduler.trace(process + " is blocked in a processor");
    incarnation.setCurrentThread(null);
    scheduler.schedule(CallWatchdog.POLL_INTERVAL_NS, this::pollWatchdog);
    scheduler.runUntil(
        () -> !incarnation.isAlive() || (isInterruptible && isInterrupted), durationNs);
    hasEnded = true;
    // At its next platform call, the agent waits out a pause or unwinds if its process is dead.
    agent.interruptAfter(1, () -> {});
    incarnation.setCurrentThread(agent);
  }

  @Override
  public StackTraceElement[] getStackTrace() {
    return new StackTraceElement[0];
  }

  @Override
  public ThreadUsage readUsage() {
    return coreShare == 0
        ? ThreadUsage.BLOCKED
        : new ThreadUsage(true, (long) (coreShare * scheduler.getNowNs()));
  }

  @Override
  public void interruptThread() {
    isInterrupted = true;
  }

  @Override
  public void failMember(GridException cause) {
    process.kill();
  }

  private void pollWatchdog() {
    if (hasEnded || !incarnation.isAlive()) {
      return;
    }
    if (!agent.isPaused()) {
      incarnation.getNode().getCallWatchdog().pollCall(this);
    }
    scheduler.schedule(CallWatchdog.POLL_INTERVAL_NS, this::pollWatchdog);
  }
}
