package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.logging.LogQueue;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread that keeps a member's promises to the application when the agent cannot: it ends
 * overdue calls, and declares the member terminated. It counts time in its own ticks, so a pause of
 * the whole process does not look like a blocked agent.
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
  private final LogQueue logQueue = new LogQueue();
  private final ExitHook exitHook;
  private final long stopTimeoutNs;
  private volatile long stallNs;
  private long lastCycleCount = -1;
  private long tickCount;
  private long stoppingNs;
  private long lastRewrittenBatchCount;
  private boolean isFailureLogged;
  private boolean hasTerminated;

  Watchdog(
      Node node,
      AgentThread agent,
      CallbackExecutor callbacks,
      CallTracker calls,
      FailureLatch failureLatch) {
    this.node = node;
    this.agent = agent;
    this.callbacks = callbacks;
    this.calls = calls;
    this.failureLatch = failureLatch;
    termination = new Termination(callbacks);
    exitHook = new ExitHook(agent, node.getCallWatchdog());
    stopTimeoutNs =
        Math.max(BLOCKED_THRESHOLD_NS, node.getContext().getConfig().getLeaveTimeout().toNanos());
  }

  /** Starts the callback threads, this thread and the agent. */
  void startThreads() {
    Thread thread = Thread.ofPlatform().name("stategrid-watchdog").daemon().unstarted(this::run);
    node.setFirstAssignmentListener(() -> LockSupport.unpark(thread));
    try {
      exitHook.register();
      logQueue.start();
      callbacks.start();
      thread.start();
      agent.start(thread, logQueue);
    } catch (RuntimeException | Error failure) {
      failureLatch.report(failure);
      exitHook.unregister();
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

  /**
   * Stops the member, and waits until it has terminated, which it does within a timeout after the
   * last progress of its final save.
   */
  void stopMember() {
    agent.requestStop();
    long batchCount;
    do {
      batchCount = node.getRewrittenBatchCount();
      termination.awaitUninterruptibly(stopTimeoutNs + BLOCKED_THRESHOLD_NS);
    } while (batchCount != node.getRewrittenBatchCount());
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

  /** Polls the running processor call meanwhile, which cannot wait for a whole tick. */
  private void awaitNextTick() {
    if (!node.mayRunProcessors()) {
      // Another wait of this thread may have consumed the permit from the ended agent.
      LockSupport.parkNanos(
          agent.hasEnded() && !hasTerminated ? CallWatchdog.POLL_INTERVAL_NS : TICK_NS);
      var _ = Thread.interrupted();
      if (!node.mayRunProcessors()) {
        return;
      }
    }
    for (long elapsedNs = 0; elapsedNs < TICK_NS; elapsedNs += CallWatchdog.POLL_INTERVAL_NS) {
      LockSupport.parkNanos(CallWatchdog.POLL_INTERVAL_NS);
      var _ = Thread.interrupted();
      if (agent.hasEnded() && !hasTerminated) {
        return;
      }
      node.getCallWatchdog().pollCall(agent);
    }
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
      calls.abortOverdueCalls();
    }
    return true;
  }

  private void checkTermination() {
    boolean hasAgentEnded = agent.hasEnded();
    if (agent.isStopRequested() || agent.isClosing()) {
      stoppingNs += TICK_NS;
    }
    long batchCount = node.getRewrittenBatchCount();
    if (batchCount != lastRewrittenBatchCount) {
      // The process may exit at the termination, and this save may hold the only copy of its rows.
      lastRewrittenBatchCount = batchCount;
      stoppingNs = 0;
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
        String cause =
            failure instanceof GridException
                ? ": " + failure.getMessage()
                : " because of an internal error";
        LOGGER.log(Level.ERROR, "the member has stopped" + cause, failure);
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
      exitHook.unregister();
      logQueue.close();
    }
    termination.complete(cause);
    hasTerminated = true;
  }
}
