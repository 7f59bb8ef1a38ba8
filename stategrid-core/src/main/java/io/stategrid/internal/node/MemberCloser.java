package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Takes a member out of its cluster. It does so on a thread of its own, so that an interrupt can
 * end the caller's wait without turning the handover into a crash. Thread-safe.
 */
final class MemberCloser {
  private static final Logger LOGGER = MemberLogger.of(MemberCloser.class);

  private final Queue<Runnable> hooks = new ConcurrentLinkedQueue<>();
  private final Node node;
  private final AgentThread agent;
  private final Watchdog watchdog;
  private final FailureLatch failureLatch;
  private final long leaveTimeoutNs;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private final CountDownLatch closed = new CountDownLatch(1);

  MemberCloser(Node node, AgentThread agent, Watchdog watchdog, FailureLatch failureLatch) {
    this.node = node;
    this.agent = agent;
    this.watchdog = watchdog;
    this.failureLatch = failureLatch;
    leaveTimeoutNs = node.getContext().getConfig().getLeaveTimeout().toNanos();
  }

  void addHook(Runnable hook) {
    hooks.add(hook);
  }

  /** Starts the close, unless another call has, and waits for its end or an interrupt. */
  void close() {
    if (watchdog.getTermination().isDone()) {
      return;
    }
    if (!isStarted.getAndSet(true)) {
      try {
        Thread.ofPlatform().name("stategrid-close").daemon(false).start(this::closeMember);
      } catch (OutOfMemoryError _) { // The process can start no more threads.
        closeMember();
      }
    }
    try {
      closed.await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void closeMember() {
    try {
      runHooks();
      leaveCluster();
    } catch (GridException exception) {
      // Otherwise the member has stopped meanwhile, and its termination has the cause.
      if (watchdog.isAgentBlocked() && !agent.isClosing()) {
        failureLatch.report(exception);
      }
    } catch (Throwable failure) {
      failureLatch.report(failure);
    } finally {
      watchdog.stopMember();
      closed.countDown();
    }
  }

  private void runHooks() {
    for (Runnable hook; (hook = hooks.poll()) != null; ) {
      try {
        hook.run();
      } catch (Throwable failure) {
        LOGGER.log(Level.WARNING, "a close hook has failed", failure);
      }
    }
  }

  /** Lets the updates in flight finish, and then hands over the replicas and the voter role. */
  private void leaveCluster() {
    ClusterAgent cluster = node.getClusterAgent();
    long deadlineNs = System.nanoTime() + leaveTimeoutNs;
    agent.execute(node.getUpdateAgent()::refuseNewUpdates, deadlineNs);
    agent.waitUntil(node::hasNoPendingUpdates, deadlineNs);
    agent.execute(cluster::requestLeave, System.nanoTime() + leaveTimeoutNs);
    if (!awaitHandover(cluster)) {
      agent.execute(node::reportLeaveTimeout, System.nanoTime() + leaveTimeoutNs);
    }
  }

  /** Returns false if the handover has made no progress for {@code leave_timeout}. */
  private boolean awaitHandover(ClusterAgent cluster) {
    while (!cluster.hasLeft()) {
      long progressCount = cluster.getLeaveProgressCount();
      if (!agent.waitUntil(
          () -> cluster.hasLeft() || cluster.getLeaveProgressCount() != progressCount,
          System.nanoTime() + leaveTimeoutNs)) {
        return false;
      }
    }
    return !cluster.hasLeaveTimedOut();
  }
}
