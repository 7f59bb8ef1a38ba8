package io.stategrid.internal.runtime;

import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.logging.LogQueue;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.platform.linux.MemberThreads;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread that keeps a member's promises to the application when the agent cannot: it ends
 * overdue calls, starts delayed callbacks, and declares the member terminated. It counts time in
 * its own ticks, so a pause of the whole process does not look like a blocked agent. An agent that
 * sleeps still runs a duty cycle for each heartbeat.
 */
final class Watchdog {
  /** An agent that completes no duty cycle for this long counts as blocked. */
  static final long BLOCKED_THRESHOLD_NS = 1_000_000_000;

  private static final Logger LOGGER = MemberLogger.of(Watchdog.class);
  private static final long TICK_NS = 50_000_000;
  private static final int TICKS_PER_DEADLINE_CHECK = 5;

  private final Node node;
  private final AgentThread agent;
  private final CallbackExecutor callbacks;
  private final CallTracker calls;
  private final FailureLatch failureLatch;
  private final Termination termination;
  private final MemberThreads threads;
  private final LogQueue logQueue;
  private final long stopTimeoutNs;
  private volatile long stallNs;
  private long lastCycleCount = -1;
  private long tickCount;
  private long sinceCallPollNs;
  private long stoppingNs;
  private boolean isFailureLogged;
  private boolean hasTerminated;

  Watchdog(
      Node node,
      AgentThread agent,
      CallbackExecutor callbacks,
      CallTracker calls,
      FailureLatch failureLatch,
      MemberThreads threads) {
    this.node = node;
    this.agent = agent;
    this.callbacks = callbacks;
    this.calls = calls;
    this.failureLatch = failureLatch;
    this.threads = threads;
    logQueue = new LogQueue(threads.createFactory("stategrid-logger"));
    termination = new Termination(callbacks, threads);
    stopTimeoutNs =
        Math.max(BLOCKED_THRESHOLD_NS, node.getContext().getConfig().getLeaveTimeout().toNanos());
  }

  /** Starts the logger, this thread and the agent. */
  void startThreads() {
    Thread thread = threads.createBackgroundThread("stategrid-watchdog", this::run);
    try {
      logQueue.start();
      callbacks.setSupervisor(thread);
      node.getCallWatchdog().setPollingListener(() -> LockSupport.unpark(thread));
      thread.start();
      agent.start(threads, thread, logQueue);
    } catch (RuntimeException | Error failure) {
      failureLatch.report(failure);
      logQueue.close();
      callbacks.close();
      node.close();
      throw failure;
    }
  }

  Termination getTermination() {
    return termination;
  }

  /** Returns for how long the agent has completed no duty cycle, to within a tick. */
  long getStallNs() {
    return stallNs;
  }

  boolean isAgentBlocked() {
    return stallNs >= BLOCKED_THRESHOLD_NS;
  }

  /** Stops the member, and waits until it has terminated, which it does within a timeout. */
  void stopMember() {
    agent.requestStop();
    termination.awaitUninterruptibly(stopTimeoutNs + BLOCKED_THRESHOLD_NS);
  }

  private void run() {
    logQueue.bindCurrentThread();
    for (boolean isRunning = true; isRunning; ) {
      try {
        try {
          awaitNextTick();
        } finally {
          isRunning = runTick();
        }
      } catch (OutOfMemoryError _) {
        // Every step can be repeated.
      } catch (Throwable failure) {
        failureLatch.report(failure);
      }
    }
  }

  /** Polls the running processor call and the queued callbacks meanwhile, if there can be any. */
  private void awaitNextTick() {
    CallWatchdog callWatchdog = node.getCallWatchdog();
    for (long remainingNs = TICK_NS; remainingNs > 0; ) {
      long intervalNs = Math.min(remainingNs, callbacks.superviseTasks());
      if (callWatchdog.isPollingNeeded()) {
        intervalNs = Math.min(intervalNs, CallWatchdog.POLL_INTERVAL_NS - sinceCallPollNs);
      }
      long elapsedNs = park(intervalNs);
      remainingNs -= elapsedNs;
      if (agent.hasEnded() && !hasTerminated) {
        return;
      }
      sinceCallPollNs += elapsedNs;
      if (sinceCallPollNs >= CallWatchdog.POLL_INTERVAL_NS) {
        sinceCallPollNs = 0;
        callWatchdog.pollCall(agent);
      }
    }
  }

  /** Returns the elapsed time, without any excess over {@code timeoutNs}. */
  private static long park(long timeoutNs) {
    long startNs = System.nanoTime();
    LockSupport.parkNanos(timeoutNs);
    var _ = Thread.interrupted();
    return Math.min(timeoutNs, System.nanoTime() - startNs);
  }

  /** Returns false once nothing is left to do. */
  private boolean runTick() {
    long cycleCount = agent.getCycleCount();
    stallNs = cycleCount == lastCycleCount ? stallNs + TICK_NS : 0;
    lastCycleCount = cycleCount;
    checkTermination();
    if (hasTerminated && !calls.hasIncompleteFutures() && !callbacks.hasQueuedTasks()) {
      callbacks.close();
      return false;
    }
    if (++tickCount % TICKS_PER_DEADLINE_CHECK == 0 && !hasTerminated) {
      calls.abortOverdueFutures();
    }
    return true;
  }

  private void checkTermination() {
    boolean hasAgentEnded = agent.hasEnded();
    if (agent.isStopRequested() || agent.isClosing()) {
      stoppingNs += TICK_NS;
    }
    boolean isOverdue = stoppingNs > stopTimeoutNs;
    if (isOverdue && !hasAgentEnded && failureLatch.getFailure() == null) {
      failureLatch.report(new GridException("the agent thread did not stop within leave_timeout"));
    }
    Throwable failure = failureLatch.getFailure();
    if (failure != null) {
      node.abandonCalls();
      calls.abortAllCalls(UpdateAgent.FAILURE_ERROR);
      if (!isFailureLogged) {
        LOGGER.log(Level.ERROR, "the member has stopped because of an internal error", failure);
        isFailureLogged = true;
      }
      if (hasAgentEnded || isOverdue || (isAgentBlocked() && !agent.isClosing())) {
        agent.closeNodeIfInProcessor();
        terminate(TerminationCause.FAILED);
      }
    } else if (hasAgentEnded) {
      calls.abortAllCalls("the member has closed");
      terminate(
          node.getClusterAgent().hasStopped()
              ? TerminationCause.CLUSTER_STOPPED
              : TerminationCause.CLOSED);
    }
  }

  private void terminate(TerminationCause cause) {
    if (!hasTerminated) {
      logQueue.close();
    }
    termination.complete(cause);
    hasTerminated = true;
  }
}
