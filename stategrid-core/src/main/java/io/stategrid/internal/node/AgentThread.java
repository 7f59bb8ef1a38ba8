package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.platform.ThreadScheduling;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Node} on its own thread, and lets other threads run tasks on it. */
final class AgentThread {
  private static final Logger LOGGER = System.getLogger(AgentThread.class.getName());
  private static final long WATCHDOG_INTERVAL_MS = 250;
  private static final long THREAD_RELEASE_INTERVAL_MS = 60_000;
  private static final long LIVENESS_CHECK_INTERVAL_NS = 50_000_000;

  private final Node node;
  private final CallbackExecutor callbacks;
  private final FailureLatch failureLatch;
  private final IdlePolicy idlePolicy;
  private final Thread thread;
  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final AtomicLong cycleCount = new AtomicLong();
  private volatile boolean isRunning = true;

  AgentThread(Node node, CallbackExecutor callbacks, FailureLatch failureLatch) {
    this.failureLatch = failureLatch;
    this.callbacks = callbacks;
    this.node = node;
    idlePolicy = new IdlePolicy(node.getContext());
    thread = new GuardedThread(ThreadScheduling.AGENT_THREAD_NAME, this::run);
  }

  void start() {
    callbacks.start();
    thread.start();
    Thread.ofPlatform()
        .name("stategrid-watchdog")
        .daemon()
        .uncaughtExceptionHandler(failureLatch)
        .start(this::runWatchdog);
  }

  /**
   * Runs {@code task} between two duty cycles and returns its result.
   *
   * @throws GridException if the member has stopped
   */
  <T extends @Nullable Object> T call(Supplier<T> task) {
    GuardedThread.checkCallingThread();
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread caller = Thread.currentThread();
    tasks.add(() -> {
      result.complete(task.get());
      LockSupport.unpark(caller);
    });
    while (!result.isDone() && thread.isAlive()) {
      LockSupport.parkNanos(LIVENESS_CHECK_INTERVAL_NS);
    }
    if (!result.isDone()) {
      throw new GridException("the member has closed", termination.handle((_, e) -> e).join());
    }
    return result.join();
  }

  boolean isAlive() {
    return !termination.isDone();
  }

  /** Returns a future that completes, on another thread than the agent, once the node is closed. */
  CompletableFuture<TerminationCause> getTermination() {
    return termination.handleAsync(
        (_, failure) -> {
          if (failure != null) {
            return TerminationCause.FAILED;
          }
          return node.getClusterAgent().hasStopped()
              ? TerminationCause.CLUSTER_STOPPED
              : TerminationCause.CLOSED;
        },
        Thread.ofPlatform().name("stategrid-termination").daemon(false)::start);
  }

  /** Closes the node and waits until that is done. */
  void stop() {
    isRunning = false;
    termination.exceptionally(_ -> null).join();
  }

  private void run() {
    try (node) {
      ThreadScheduling.requestShortTimeSlice();
      while (isRunning && !node.getClusterAgent().hasStopped()) {
        Throwable failure = failureLatch.getFailure();
        if (failure != null) {
          throw failure;
        }
        runDutyCycle();
      }
    } catch (Throwable failure) {
      // The application shares this process and keeps running. To the cluster, this is a crash.
      LOGGER.log(Level.ERROR, "the member has stopped because of an internal error", failure);
      termination.completeExceptionally(failure);
    }
    callbacks.close();
    termination.complete(null);
  }

  private void runDutyCycle() {
    long startNs = node.getContext().readClockNs();
    node.doWork();
    // An entry processor may have set the flag, which would close any file channel of this thread.
    var _ = Thread.interrupted();
    callbacks.flush();
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    cycleCount.setOpaque(cycleCount.getPlain() + 1);
    idlePolicy.awaitNextCycle(startNs, node.getPollIntervalNs());
  }

  /**
   * Does what the agent cannot do itself: it names a processor that does not return, and has the
   * extra callback threads released.
   */
  private void runWatchdog() {
    long lastCycleCount = -1;
    long reportedCycleCount = -1;
    for (long iteration = 1; isAlive(); iteration++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WATCHDOG_INTERVAL_MS));
      if (iteration % (THREAD_RELEASE_INTERVAL_MS / WATCHDOG_INTERVAL_MS) == 0) {
        callbacks.releaseExtraThreads();
      }
      long count = cycleCount.getOpaque();
      String name = node.getRunningProcessorName();
      if (count == lastCycleCount && count != reportedCycleCount && name != null) {
        reportedCycleCount = count;
        LOGGER.log(
            Level.ERROR,
            "processor %s has blocked this member for over %d ms"
                .formatted(name, WATCHDOG_INTERVAL_MS));
      }
      lastCycleCount = count;
    }
  }
}
