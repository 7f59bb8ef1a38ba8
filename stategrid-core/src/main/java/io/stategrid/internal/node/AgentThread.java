package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.logging.LogQueue;
import io.stategrid.internal.node.CallTracker.Call;
import io.stategrid.internal.platform.ThreadScheduling;
import io.stategrid.internal.platform.ThreadUsage;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Node} on its own thread, and lets other threads run tasks on it. */
final class AgentThread implements CallWatchdog.AgentControl {
  /** More than closing a node allocates. */
  private static final int CLOSE_HEAP_LENGTH = 2 << 20;

  /** Threads that call in a loop would otherwise keep the next duty cycle from starting. */
  private static final int MAX_TASKS_PER_CYCLE = 256;

  private static final long MIN_POLL_INTERVAL_NS = 2_000_000;
  private static final long MAX_POLL_INTERVAL_NS = 100_000_000;
  private static final long HEAP_RETRY_INTERVAL_NS = 100_000_000;

  private final Node node;
  private final CallbackExecutor callbacks;
  private final CallTracker calls;
  private final FailureLatch failureLatch;
  private final IdlePolicy idlePolicy;
  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong cycleCount = new AtomicLong();
  private final AtomicBoolean hasCloseStarted = new AtomicBoolean();
  private volatile @Nullable Thread thread;
  private volatile int kernelThreadId;
  private volatile boolean isStopRequested;
  private volatile boolean isClosing;
  private volatile boolean hasEnded;

  AgentThread(Node node, CallbackExecutor callbacks, CallTracker calls, FailureLatch failureLatch) {
    this.node = node;
    this.callbacks = callbacks;
    this.calls = calls;
    this.failureLatch = failureLatch;
    idlePolicy = new IdlePolicy(node.getContext(), node.getSchedule());
  }

  /** Starts the thread, which unparks {@code watchdog} when it has ended. */
  void start(Thread watchdog, LogQueue logQueue) {
    Thread agent =
        new GuardedThread(ThreadScheduling.AGENT_THREAD_NAME, () -> run(watchdog, logQueue));
    agent.setUncaughtExceptionHandler(failureLatch);
    thread = agent;
    agent.start();
  }

  @Override
  public StackTraceElement[] getStackTrace() {
    return Objects.requireNonNull(thread).getStackTrace();
  }

  @Override
  public ThreadUsage readUsage() {
    return ThreadUsage.readUsage(kernelThreadId);
  }

  @Override
  public void interruptThread() {
    Objects.requireNonNull(thread).interrupt();
  }

  @Override
  public void failMember(GridException cause) {
    failureLatch.report(cause);
  }

  /** Frees the port and the directory of a failed member whose agent is stuck in a processor. */
  void closeNodeIfInProcessor() {
    if (node.getCallWatchdog().tryAbandonCall()) {
      closeNode();
    }
  }

  /**
   * Runs {@code task} between two duty cycles and returns its result.
   *
   * @param deadlineNs on the clock of {@link System#nanoTime}
   * @throws GridException if the deadline passes, the thread is interrupted or the member stops.
   *     The task may still run if it had been started.
   */
  <T extends @Nullable Object> T call(Supplier<T> task, long deadlineNs) {
    GuardedThread.checkCallingThread();
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable runner =
        () -> {
          try {
            deliverResult(result, task.get());
          } catch (OutOfMemoryError error) { // A query is no reason to stop the member.
            result.completeExceptionally(error);
          }
        };
    tasks.add(runner);
    node.getContext().getWaker().wake();
    return calls.await(
        new Call<>(
            result,
            deadlineNs,
            "the member's agent thread is blocked",
            error -> {
              tasks.remove(runner);
              result.completeExceptionally(new GridException(error, failureLatch.getFailure()));
            }));
  }

  /** Nobody else could close a resource, such as a scan's pin, whose caller has given up. */
  static <T extends @Nullable Object> void deliverResult(CompletableFuture<T> result, T value) {
    if (!result.complete(value) && value instanceof AutoCloseable resource) {
      CloseHelper.close(resource);
    }
  }

  /** Runs {@code task}, and throws as {@link #waitUntil} does. */
  void execute(Runnable task, long deadlineNs) {
    waitUntil(
        () -> {
          task.run();
          return true;
        },
        deadlineNs);
  }

  /**
   * Evaluates {@code condition} on the agent thread until it holds, or returns false at the
   * deadline. It throws as {@link #call} does, but not for an agent that is only a little late.
   */
  boolean waitUntil(Supplier<Boolean> condition, long deadlineNs) {
    long startNs = System.nanoTime();
    while (!call(condition, deadlineNs + Watchdog.BLOCKED_THRESHOLD_NS)) {
      if (Thread.currentThread().isInterrupted()) {
        throw new GridException(CallTracker.INTERRUPT_ERROR);
      }
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      // Each poll costs a duty cycle, so a long wait polls rarely.
      long elapsedNs = System.nanoTime() - startNs;
      LockSupport.parkNanos(Math.clamp(elapsedNs / 64, MIN_POLL_INTERVAL_NS, MAX_POLL_INTERVAL_NS));
    }
    return true;
  }

  /** Makes the thread close the node after its current duty cycle. */
  void requestStop() {
    isStopRequested = true;
    node.getContext().getWaker().wake();
  }

  boolean isStopRequested() {
    return isStopRequested;
  }

  long getCycleCount() {
    return cycleCount.getOpaque();
  }

  /** Returns whether the last duty cycle has ended. */
  boolean isClosing() {
    return isClosing;
  }

  /** Returns whether the node is closed, as far as that was possible. */
  boolean hasEnded() {
    return hasEnded;
  }

  private void run(Thread watchdog, LogQueue logQueue) {
    try {
      logQueue.bindCurrentThread();
      kernelThreadId = ThreadScheduling.getCurrentThreadId();
      while (!isStopRequested
          && failureLatch.getFailure() == null
          && !node.getClusterAgent().hasStopped()) {
        runDutyCycle();
      }
    } catch (Throwable failure) {
      // The application shares this process and keeps running. To the cluster, this is a crash.
      failureLatch.report(failure);
    }
    isClosing = true;
    try {
      if (closeNode()) {
        node.releaseAddressSpace(); // Never for an abandoned call, which may be reading a row.
      }
    } catch (Throwable failure) {
      failureLatch.report(failure);
    }
    hasEnded = true;
    LockSupport.unpark(watchdog);
    if (failureLatch.getFailure() != null && node.getCallWatchdog().hasReportedPermanentCall()) {
      LateReturnReporter.reportReturn(node.getContext().getConfig(), node.getCallWatchdog());
    }
  }

  private void runDutyCycle() {
    long startNs = node.getContext().readClockNs();
    node.doWork();
    callbacks.flush();
    int taskCount = 0;
    for (Runnable task;
        taskCount < MAX_TASKS_PER_CYCLE && (task = tasks.poll()) != null;
        taskCount++) {
      task.run();
    }
    cycleCount.setOpaque(cycleCount.getPlain() + 1);
    if (taskCount > 0) {
      node.getContext().getWaker().wake(); // A task may have left work, and more may be queued.
    }
    if (!isStopRequested) {
      idlePolicy.awaitNextCycle(startNs);
    }
  }

  /** Returns false if another thread has started to close the node. */
  private boolean closeNode() {
    if (hasCloseStarted.getAndSet(true)) {
      return false;
    }
    var _ = Thread.interrupted();
    if (failureLatch.getFailure() != null) {
      node.abandonCalls();
      awaitFreeHeap();
    }
    node.close();
    callbacks.flush();
    return true;
  }

  /** A close that failed halfway would keep the port and the data directory from a new member. */
  @SuppressWarnings("ReachabilityFenceUsage") // The fence only keeps the allocation.
  private static void awaitFreeHeap() {
    while (true) {
      try {
        Reference.reachabilityFence(new byte[CLOSE_HEAP_LENGTH]);
        return;
      } catch (OutOfMemoryError _) {
        LockSupport.parkNanos(HEAP_RETRY_INTERVAL_NS);
      }
    }
  }
}
